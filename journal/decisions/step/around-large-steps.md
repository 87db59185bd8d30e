# Around a large step

**Problem.** Mixtral was refused for its experts, and GLM-4.5-Air for its dense weights. We read all that relied on those limits, and all that assumed steps of seconds.

## Sizes

| What relied on small chunks | Now |
|---|---|
| A file had at most 2 GiB, and one of Mixtral's experts takes 1.97. | 5 GiB, which is also S3's limit for one upload or copy. That allows experts of 440 million weights. |
| Files were hashed in one call, on the thread that sends heartbeats. | In pieces of 32 MiB. |
| Four replays, four archived files or eight exported chunks were in memory at once. | As many as fit in 1 GiB, and at least one. |
| The place of a gradient that is not finite had 27 bits. | 29. |
| Dense chunks had 65,536 weights, so GLM-4.5-Air's manifests would list over 100,000. | Above 2^31 dense weights, chunks grow. No saved job has so many. |
| Admission read all of `init.path` within a request's minute. | With a ticket it is a long task. |

Cutting an expert into several chunks would remove its limit. But a chunk is also the unit of replicas, spill and Muon, and no published model of the built-in families needs it, so it was not built.

One expert of 176 million weights trained for three steps on two hosts of a busy machine, with files in memory. After the loss of a host and its disk, 4.5 GiB were repaired in 19 s. The export took 14 s, and `verify` got the digest.
The server's peak was 2.5 GB. A host that replayed the expert reached 6.0 GB, which is outside the job's limit.

## `verify`

It recomputed a step on one host, and skipped that for a large model.

| Option | Verdict |
|---|---|
| One host, which loads layer after layer | It would take as many times longer as the job has hosts. |
| A generation that saves nothing | It would touch the job's record and the scheduler, for a request that only reads. |
| **A team of idle hosts, with a mesh of their own** | Kept. It is the same request and the same process as for one host, with a placement. A job that needs one of them ends it. |

## Deadlines

All but the second were found by reading. Their rules have unit tests.

- A first step was `stalled` after 60 s if any task had lasted 2 s. A large model's tasks do. It now takes a task of 30 s, and the job also gets time for its state.
- That was not enough: on 16 machines a healthy first step was called stalled after 232 s, probably for one host's symptom. A large job's wait now counts only from its last progress. That has not been run on machines.
- With steps of ten minutes, a deadlock lasted 30 minutes and an endless task 15. Both now end after 3.
- While a pipeline fills, most hosts wait and their links are idle. That is the picture of a job which stands still for one slow link, and a healthy host would have been left out after 8 s.

Hosts now count their microbatches' visits to their layers, and send that with their vitals. It tells when a pipeline fills or drains, and it is the progress that users see.
Counting finished microbatches would show nothing while a pipeline fills.
