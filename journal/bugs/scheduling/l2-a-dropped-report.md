# L2: a job that printed hung for good after a short pause of the server

**How it showed.** A PyTorch job with a `print` and `save.every = 10` saved no more steps after its server had been stopped for 2 s.

**Cause.** What a job printed went through its driver's inbox, which has room only for the few reports that a generation needs. A burst filled it,
and the report of a prepared step was dropped in silence. Rank 0 then waited for a commit that never came, and nothing ended an overdue step.

**Fix.** Printed lines go straight to the job's log. If the inbox is ever full all the same, the host's session ends, and with it the generation.
For the whole class, `deadline::deadlock` ends a generation in which no host has computed or used its disk for 60 s and three usual steps.
Hosts do not measure the bytes that they send each other, so the limit doubles until a step is saved, and it is longer while a host loads.
A simulated host seemed to compute while it waited, because its trainer was polled with every report. It is now polled only when woken, as on a real host.

**Tests.** `what_a_job_prints_takes_no_room_from_other_reports_and_none_is_lost_in_silence` in `term/tests.rs`, and
`a_generation_in_which_every_host_waits_is_tried_again` in `chaos/tests/liveness.rs`, which loses the report on purpose.
The case that first showed it was run again on real processes, and held.

**Cost.** A step that only sends, for over a minute and three usual steps, is begun again. A deadlock of an unknown cause still costs more than 30 s.
