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

## The other limits on that path

We then read the path of a turn, a save, a commit and a burst of losses for other fixed limits. **None of these was seen to fire on machines.** All but the last two are unchanged for jobs of up to 64 hosts.

| Limit | What it cost | On 128 hosts now |
|---|---|---|
| The file client dialled once, and a dial ends after 10 s whatever the patience. No failed request was repeated. | The generation, and one end of the link with its share | A request is tried again for 24 s after its first failure. All requests are idempotent. |
| Only the save's writes had the longer patience. Loading a lost host's chunks beside the pass, a successor's late chunks and the open history still had 6 s. | The same, just after a loss | They use the same client. |
| A probe had 3 s, while the interrupted pass still filled the links. | Several sound hosts, and so perhaps a whole layer | 15 s |
| A call to a member of the last mesh had 6 s. | The generation that follows a loss | 30 s |
| The listing before a new generation had 8 s. | The host that was late | 40 s |
| A severely slow link was left out once the job had stood still for 8 s, although a silent one had 30. | That host | 32 s |
| A process had 4 s to stop before it was killed, and a large model's tasks take seconds. | Its share, on every host that was late | 20 s |
| A generation in which all were idle for 60 s was a deadlock. That must be longer than the limits above. | The whole step | 180 s |
| The mesh of a hand-over was as large as the highest rank that a host trades with, so low ranks had no longer patience. | The hand-over | It has the successor's size. |
| When a host killed its job's process for 4 s of silence, all others were told to stop. | The whole step | That counts as the loss of one host. |

**Tests.** `crates/chaos/tests/large_jobs.rs` simulates 128 hosts on whole layers, 40 of them stable, with a tiny model. In one test a stable host hears nothing for 20 s of a turn, and two writes to it succeed only when repeated.
In another a link is dead while four hosts need 5 s for a connection, and only one host is left out. In the third a step loses a host and has a notice, the next loses 13 within 5 s, and both are finished from their shares with the clean digests.
The calls, the slow link, the deadlock and the killed process have tests of their rules alone. The loads, the listing, the stop and the hand-over's mesh have none of their own, and no test was run against the earlier code.

**A wrong first form.** We ran the third scene with random victims and times. A host that loaded a chunk then asked a leaver again and again, although another holder had it. A read now asks all holders with the usual patience first, which `a_late_host_is_tried_again_and_one_that_has_left_delays_no_read` tests.
All 29 such runs, which came before that fix, had the clean digests. Of their 58 disturbed steps 57 went on, and one began again, since its burst came while the weights were sent.

**Cost.** With a link that really is dead, the simulated job's experts served again after 52 s, of which the probes took 15. A dead link that only files cross takes 60 s to be reported, by calculation.

**What is left.** The congestion itself remains, so a receiver should ask for its weights a few owners at a time. The leader's heartbeats cross the same links, and still get 4 s unless `--heartbeat-timeout` gives more.
A process that crashes or passes its memory limit still costs the whole step, since that casts doubt on the others' work.
A machine that vanishes can look choked in its last seconds. The leader then also leaves out live hosts that have a severe symptom or a busy disk, to spare a second restart. On whole layers that costs more than it spares, but in those runs it named only dead hosts.
