# No step was saved on 128 machines, because sound hosts seemed cut off

**How it showed.** abyss ran on whole layers on 128 VMs. Between 6 and 11 s after its first step had ended, a host reported that it could not reach another, and the generation ended before the commit.
That happened at all four turns of a step that we saw on those machines, and probably at the one of an earlier run. It never happened on 32 machines. The leader's probes then set up to five sound hosts aside, which were taken back within two seconds.
With one host out, the next generation ran the missing microbatches in 150 s, and failed in the same way. With four or five out, the step began again.

**Cause.** At a step's turn the save begins, and so does the broadcast of the next weights. Where the cuts have moved, a host gets a whole layer from 127 owners at once. In each case one of the two hosts took in 100 to 310 MB/s for many seconds, often with a quarter of its cores stolen.
Each sender limits what it has in the network, but nothing limits their sum at a receiver. Both the mesh and the client that stores a save's files gave a peer up after 6 s without a byte, and both report that in the same words.
**That it was the file client is an inference,** from the two trials below. We captured no packets, and the hosts' logs drop the reason.

**Two wrong guesses.**

1. We first gave the mesh's calls more time. A probe from 16 machines then showed that no connection took over 1.1 s to open during a turn, and no host logged a failed call.
2. We then suspected the mesh's silence, and ran again with `--heartbeat-timeout 20`, which gives the mesh 30 s. The report still came 7 s after the step. The only other limit of 6 s that leads to it is the file client's, which no flag changes.

**Fix.** In a job of over 64 hosts, both wait longer for a silent peer, up to 30 s from 128 on. The mesh's share of that is a precaution, since its connections cross the same links. The leader still notices a dead or frozen host after 4 s.

**Test.** `a_very_large_mesh_waits_longer_for_a_silent_peer` fails after 6.5 s without the fix. The file client uses the same function, and has no test of its own.
With the fix, abyss with 524,288 tokens a step saved its first step on 128 Zen 4 VMs, 40 of them stable, after 301 s and with no host set aside. **That is one turn, on other machines** than those that failed four times.
The second step was at 99% after another 197 s, when the machines were given back.

**Cost.** In such a job, a link that really is cut between two live hosts holds up its microbatches for 30 s, so that fault breaks the promise of 30 s. Idle links are also pinged a fifth as often.

**What is left.** The congestion itself remains. A receiver should ask for its weights a few owners at a time. The leader's probes should not judge links while the job's traffic fills them, and a failed write should be tried again before it ends a generation.
