# A running job was never archived

**Found by** a review of the defaults, by a model.

**How it showed.** With `--archive` and default keys, the archive had no file of a job after 69 to 143 saved steps. `restore` failed, and `status` had said nothing.

**Cause.** Only a kept step, an end or a mark brought a copy, and `save.keep_every` is 0 by default.

**Fix.** [`newest.rs`](../../../crates/archive/src/newest.rs) makes a copy due 20 s after a job's first own save, and five hours after the newest index. A status has that step and its time, and a report warns of a copy that failed.

| Option | Verdict |
|---|---|
| A default for `save.keep_every` | Steps are no measure of time, and kept steps stay on the hosts' disks for good. |
| A timer in the leader's memory | A leader that changes more often than it fires would never copy, or would copy every job at each change. |
| The time in the job's record | It adds a commit, and goes on claiming a step after the pool is given another archive. |
| The `saved_at` of the archived step | It needs the job's history, which cannot be read just when the archive matters. |
| **The date of the newest index in the archive** | Chosen, and the only one built. It comes with the listing. A date in the future counts as now. |

Five hours leave one for the copy. The 20 s spare a trial of a few seconds a second copy. A fork, or a job that is restored under another id, is not copied for this reason until it has trained.

A copy pins a step on the hosts, and a folder's writes have no timeout, so a hung mount would have kept that step for good. An update now ends after an hour without a file.

That hour was too short for one file. Most have 16 MiB, so a state of 260 GB was never dropped for its total. But a chunk is not split, and one of 4 GiB on a link below about 1.2 MB/s was dropped in every attempt.
A write now counts as progress for as long as it would take at 25 kB/s, which is S3's own limit here. A mount that hangs on such a file thus pins its step for two days. Writing in parts would show real progress, and was not built.
`one_file_may_take_hours_only_if_it_is_large` tests it.

Each round went through the jobs by id. It now begins with those that have no copy, and then the oldest. Copying several at once would share the same link, and end none sooner. The order has no test.

**Tests.** `a_running_job_is_archived_at_first_and_then_within_six_hours_whoever_leads`, with a gradient log, and `a_copy_is_given_up_if_it_hangs_but_not_if_it_is_long`.

**Cost.** Two whole states in the archive for each copy, until a prune. A new leader lists each job's folder once more. Jobs are copied one after another, so many large ones can overrun the hour.

**The first copy still had a timer in the leader's memory,** so leaders that each died within 20 s never made it. A job that is older than the leader's term now counts those 20 s from its submission.
To count so for every job would be simpler, but would copy each short trial twice that had waited in the queue. `a_new_leader_does_not_begin_the_wait_for_a_first_copy_again` tests the rule. A leader must still live long enough to finish the copy.
