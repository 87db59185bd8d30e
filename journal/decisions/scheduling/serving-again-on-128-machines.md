# Serving again within 30 s on 128 machines

## The question

On 128 machines of one core, experts served 23 to 86 s after single faults. Where does that time go, and do the shorter timeouts fire on sound machines?
One machine cannot say: its hosts share cores and a disk, and its links never starve a connection. The job is `deep.toml`, abyss at a tenth of its size, so that machines of one core suffice.

## The runs

There were 16 stable and 112 spot VMs of one core and 4 GB, and one more for the server. They ran development builds, and their traffic passed a tunnel on that same core. A clean step took about 45 s. **Each figure is from one event,** and what a fault costs depends on where in the step it strikes.
The first column is an independent tester's, a model's, on other machines and with a release build. The clock runs from the fault to the log's line that every expert has processed tokens again.

| Fault | `4a595146` | `75726842` | `173d8541`, less the changes to the pool's bounds | By its log | Microbatches run again, of 128 |
|---|---|---|---|---|---|
| A spot machine loses power | 30 s | 6 s | 8 s | 8.4 s | 26 |
| A stable machine loses power | 23 s | | 5 s | 5.1 s | 34 |
| Rank 0 loses power | 36 s | | **64 s** | 63.9 s | 128 |
| The link between two hosts is cut | 57 s | 44 s | **37 s** | 30.6 s | 18 |
| One link is capped at 20 Mbit/s | 40 s | 63 s | 13 s | 7.4 s | 25 |
| A stable disk is capped at 5 MiB/s | 86 s | 114 s | **89 s** | 22.4 s | 28, and 128 of the next step |
| Twelve spot hosts get 25 s of notice | No line | | No line; the next generation began after 5 s | | 80, where it was all |
| The only server stands still for 6 s | 42 s | 19 s | 20 s | 20.1 s | None, and **128 of the next step** |

All 19 steps of the last run had the digests of a run without faults, and so had the 10 and the 8 of two earlier runs. Over those 19 the busiest host had 1.26 times the mean load. All 128 microbatches of a step are in flight together, so the 80 are within that bound, but it says little.
The three runs with faults and the two without took about 165 core-hours.

## What still misses 30 s

- **The cut link.** The two hosts first needed it 7 s after the cut, at the end of their pass. Silence and probes took 10 s. The microbatches that ran again then needed 19 s for new weights and for all 28 layers.
  The probes could run beside the next generation, which would gain 3 s. The rest is the depth of the line.
- **The slow disk.** Its first large write came long after the cap, and in this run ended in the disk's own timeout after 69 s. In two others the host stayed until the next step had been computed. The experts were at work for most of that time.
  A late write should go to another stable disk. See [the entry](../../bugs/scheduling/ma1-a-narrow-link-on-whole-layers.md).
- **A fault during a save discards the next step's pass.** Only the pass of the step after the saved one outlives its generation. The server's pause struck about 10 s into such a pass, and the record counts all of its 128 microbatches, although few had begun.
- **Rank 0.** The step begins again. Its figure ends only with that step, since a pass that starts afresh still waits for each replica to have used each expert.
- **A returning fleet that is used in part (MA7)** was neither tried nor fixed.

## Wrong guesses

We expected the time after a fault to go into loading and into the new generation's start. That took 0.3 to 2 s, and the roll call 0.1 s. Nearly all of it went into finding the fault, and into a measure that waited for idle replicas.
No sound host was set aside in 48 steps with the shorter limits, but this job's turns move a tenth of abyss's bytes.

## A thousand hosts as processes

They need about 53 GB and all cores, so they ran on one VM of 32 cores, with the same build: `bench/pool/many_hosts.py --hosts 1000 --minutes 5 --tokens 8192000`. That job spreads its experts, and has no whole layers.
With one loss and one join a minute it kept 84% of its clean goodput, with steps of 34 s and 9.6 s for each loss and join. No host was set aside, and all 9 digests that were compared were equal. That is one run of five minutes.
