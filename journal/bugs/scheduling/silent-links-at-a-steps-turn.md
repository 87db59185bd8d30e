# No step was saved on 128 machines, because sound links seemed silent

**How it showed.** abyss ran on whole layers on 128 VMs. Between 6 and 11 s after its first step had ended, a host reported that it could not reach another, and the generation ended before the commit.
That happened at all four turns of a step that we saw, in two pools and one earlier run. It never happened on 32 machines. The leader's probes then set up to five sound hosts aside, which were taken back within two seconds.
With one host out, the next generation ran the missing microbatches in 150 s, and failed in the same way. With four or five out, the step began again.

**Cause.** At a step's turn the save begins, and so does the broadcast of the next weights. Where the cuts have moved, a host gets a whole layer from 127 owners at once. In each case one end of the link took in 170 to 260 MB/s, which was all that it could, for 12 s or more.
Each sender limits what it has in the network, but nothing limits their sum at a receiver. A link that carries no byte for 6 s counts as cut. We did not capture packets, so that single connections starve is an inference from those rates and from the timing.

**A wrong guess.** The message is the same for a silent link and for a failed call, and we first gave calls more time. A probe from 16 machines then showed that no connection took over 1.1 s to open during a turn, and no host logged a failed call.

**Fix.** A mesh of over 64 hosts waits longer for a silent peer, up to 30 s from 128 on. The leader still notices a dead or frozen host after 4 s.

**Test.** `a_very_large_mesh_waits_longer_for_a_silent_peer`. On machines only the same patience was tried, through `--heartbeat-timeout 20` and the earlier build; see [the run](../../decisions/step/where-the-time-goes.md#with-replay-on-a-spot-fleet).

**Cost.** In such a job, a link that really is cut between two live hosts holds up its microbatches for 30 s, so that fault breaks the promise of 30 s. Idle links are also pinged a fifth as often.

**What is left.** The congestion itself remains. A receiver should ask for its weights a few owners at a time. The leader's probes should also not judge links while the job's traffic fills them.
