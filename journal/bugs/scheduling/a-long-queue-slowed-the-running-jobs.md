# Submissions to a long queue slowed the running jobs

**Narrowed, and not removed.** An order still costs in proportion to the pool's jobs.

**Found by** an independent tester of the limits, a model. By 1,600 queued jobs, a running one had a sixth of its pace while more were submitted.

**Cause.** Commits wait while the leader looks at all jobs. Each submission caused two decisions, and built a view of every job to count its user's. The sweeps' trimmer built those views each second too.

**Fix.** In a pool of over 128 jobs, a decision is followed by a rest of fifteen times its length, up to a second, and a new job waits for the next. Faults and other orders still cause one at once. A user's jobs are counted without views, and the trimmer asks only for those of sweeps.

**Measured** on three hosts that shared four cores with the server, in the test profile, once each. A tiny job saved 47 steps a second in the empty pool, and eight clients submitted jobs that could not run.

| Queued jobs | Submissions a second, before | After | Steps a second meanwhile, before | After | Steps a second at rest, before | After |
|---|---|---|---|---|---|---|
| 160 | 48 | 50 | 28 | 29 | 48 | 46 |
| 1,600 | 8 | 19 | 8 | 15 | 39 | 44 |

The changes were not measured one by one.

**What remains.** By a profile, most of the rest is the register's list of jobs, which is copied and compared for each order. That is also why [deleted jobs wear a pool out](../api/n546-room-that-is-never-freed.md), and needs the same change.

**Test.** None, since the gain is one of speed alone.

**Cost.** In such a pool a new job may start, or show why it waits, up to a second later.
