# What a pipeline of large experts waits for

## Questions for separate machines

1. abyss, cut to six layers, waited for 70 s of a step of 145 s, and sent half as much again as planned. Are spill and the cross-check the cause? Slow
   pairs exist only between machines. The smallest cluster with abyss's stages of eight hosts, and a cut between them, has 16 machines and seven layers.
2. Of the 9 s for which ocean-16 waits, how much is due to unequal speeds, to slow pairs, to the chain of routing rounds, and to the step's two ends?
   The rig was fitted only to their sum. The same 16 machines answer that.
3. The first trace showed hosts that wait because too few microbatches are in flight for their latency. What do a shorter chain and more microbatches gain?
   The same run rehearses the loss of a machine that holds 4 GB of state, and `verify`, before 64 machines are borrowed for the whole model.
