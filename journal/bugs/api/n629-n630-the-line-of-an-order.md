# N629, N630: a job's log lost the line that says who gave an order

**How it showed.** An independent tester of the core killed the leader just after it had confirmed a `pause`, and the log did not say who had paused the job (N629). Lines were also missing after the store had been lost or had gone back (N630).

**Cause.** Lines waited in the server's memory for up to half a second, and are then kept in the metadata store alone.

**Fix (N629).** The server writes the job's log before it answers a submission, a fork, a pause, a resumption or a cancellation. If the store refuses that write or takes over 2 s, the order is still confirmed,
since it has taken effect, and the line is written later.

**Fix (N630).** Each write of a log is [copied to two hosts](../../../crates/coordinator/src/api/log_copies.rs), as a file of a new kind. The server first merges every copy that it can read into the store's log, and the result replaces those copies.
It therefore never has to decide which is newer, even if the store goes back under a running leader. The repairer's pass finds the copies, has a log written again that has too few or several versions, and removes those of deleted jobs.
A host is not drained while only draining hosts have a log. Neither the store nor a revision holds a byte more.

Keeping the last orders in the job's submission was the other choice. That would have left out the faults and the waits, and made the record longer, which is written for every step.

**Limits.** An order is confirmed even if no two disks take its line within 1.5 s, as when they are full, and the line is then copied later. If the store has lost a line and both of its hosts are away, the log lacks it until one returns.
The log of a job that ended under an earlier version is copied when it is first read.

**Tests.** `the_line_of_a_confirmed_order_outlives_the_leader` covers N629. `the_line_of_a_confirmed_order_outlives_the_store`, `a_store_that_goes_back_takes_no_line_from_a_log_and_repeats_none`
and `the_copies_of_a_log_leave_hosts_that_are_drained_and_go_with_their_job` all fail without the copies.

**Cost.** Each order waits for two more reads and a write of the store, and for a small synced write on two hosts, for 2 s at most. Each job that is not deleted keeps one more file on two hosts, as long as its log.
The new kind of file is part of protocol 11, and earlier versions ignore it on a disk.
