# N629, N630: a job's log lost the line that says who gave an order

**N630 is open.** The order itself is kept, and the server's own log has the line.

**How it showed.** An independent tester of the core killed the leader just after it had confirmed a `pause`, and the log did not say who had paused the job (N629). Lines were also missing after the store had been lost or had gone back (N630).

**Cause.** Lines waited in the server's memory for up to half a second, and are then kept in the metadata store alone.

**Fix (N629).** The server writes the job's log before it answers a submission, a fork, a pause, a resumption or a cancellation. If the store refuses that write or takes over 2 s, the order is still confirmed,
since it has taken effect, and the line is written later.

**What stays open (N630).** To outlive the store, the log would have to be copied to the hosts' disks, as the register is. That was not tried.

**Tests.** `the_line_of_a_confirmed_order_outlives_the_leader` passes, and `the_line_of_a_confirmed_order_outlives_the_store` is expected to fail.

**Cost.** Each order waits for one more read and write of the store.
