# N921: a finished job that asked for more copies than the pool had hosts kept all of them from being drained

**How it showed.** An independent tester of the operator's tools submitted a finished job again, as an ordinary user, with `save.copies = 16` in a pool of four. No host could be drained from then on, and no command named the job.

**Cause.** The change was admitted although the pool could never meet it. [N581](n581-a-deleted-job-blocks-a-drain.md)'s fix covers only jobs without steps.

**Fix.** Once a job has saved a step, its `save.copies` cannot be raised above the number of the pool's hosts. A job may still want as many copies as there are hosts, and a drain must not take a copy that was promised.
So that drain still waits, but `hosts` and `drain` now name the job, its owner and the remedies.

**Test.** `a_finished_job_cannot_ask_for_more_copies_than_hosts_and_is_named_if_it_holds_up_a_drain` in `coordinator/tests/cluster/main.rs` fails without the fix.

**Cost.** Hosts must be added before the copies are raised, and not after.
