# N343: a late attempt without a sequencer can undo a later order

**How it showed.** This is what is left of [N82](bug-n82-a-late-attempt.md). A `resume` over plain HTTP lay unread in a frozen standby, and its connection stayed open. The client repeated it at the leader, and paused the job.
Once the standby ran again, the `resume` took effect. When the client had closed the connection, none of 85 such attempts did.

**Cause.** A server adds a sequencer when it reads the request, and cannot tell how long that was on its way.

**Why it is open.** An attempt that was held up in the network has the same bytes as a new order, so a server must take both or neither. Taking neither would refuse every client of an earlier version, and every script that uses `curl`.
The kernel's time of receipt could expose the wait in a frozen process, but not one in the network or in a frozen machine. That was not tried.

**Test.** `an_attempt_without_a_sequencer_that_no_server_had_read_undoes_no_later_order` is expected to fail.
