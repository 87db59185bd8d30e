# Saving every Nth step

Saving every step is the default because it is cheap for the jobs that trimtab was built for. It is not cheap when the model is large for its batch.
These runs used two hosts of one thread on a busy machine, once each, and compare all CPU seconds with `save.every = 1` against saving only the last step.

| Job | Every step | Only the last | Measured cost | What `--dry-run` says |
|---|---|---|---|---|
| tide, 262,144 tokens a step | 22.6 | 22.7 | within the noise | 1% |
| tide, 8,192 tokens a step | 22.0 | 14.3 | 35% | 22% |
| 25 million parameters, 1,024 tokens a step | 17.6 | 7.6 | 57% | 63% |

The digests were equal in each pair. The advice uses fixed rates, two of which come from the last row: 670 MB saved for each CPU second, and 18 ns a step for each parameter. The
disk's 500 MB/s is an assumption. It tells a cheap job from a dear one, and can be off by a factor of two. Our first model left out the cost of the update, and put the last row at 94%.

## What a file proves

A lost store is rebuilt from the rule that a file of step n proves the commit of step n − 1. With skipped steps that is false, and a leader would wait for ever for a step that was never saved.

| Option | Verdict |
|---|---|
| Work the previous saved step out from the job file | Wrong once the job is submitted again with another interval, and the advice invites just that. |
| Forbid changing the interval | Safe, but a job that runs for weeks needs to. |
| **Put the previous saved step in the name** | `job.000000020_after_10...`. It needs no job file, and names without skipped steps are as before. |

Files of the old format are read through a copy of its layout, tested on a manifest that `ea8e7e9` wrote.

## The steps between

Each still sends its chunks' hashes and its accounting to rank 0, so it is checked and has its digest, and only the writes and the commit are skipped. Their records share the
`saved_at` of the saved step, because that is when they were saved. Everything that shows speed divided by the gaps between those times, so records also carry `save_delay_seconds`.

A pause or a preemption does not wait for the next save. It fences the job at once, as before, and the unsaved steps are computed again. Waiting would let a job with a long interval hold
on to its hosts for as long as it liked.

## A bug that this found

The first 50 simulator seeds with skipped steps broke a promise in one: a client saw step 12, and later step 10. The interval was not the cause. The store had lost its last commit, one copy of
that step's manifest was damaged, and the host with the other was cut off. The leader reasoned that a single absent host cannot hide a file with two copies, and went on from step 10. Now a later manifest that
could not be adopted keeps its job unconfirmed while any host is absent. With that change the same seed passed on the same commit, and a unit test holds the case.
