# N1194: a job that asked for more hosts than there are kept its steps in the disks' reserve

**How it showed.** An independent tester of [N1191](n1190-n1191-two-ways-into-the-reserve.md) submitted a job again with `save.keep_every = 1` and `hosts = 96`, in a pool of two. It was accepted, and took 14 MiB of each disk's reserve of 15.

**Cause.** Admission shared the kept steps among the hosts that the job asked for. Each host let it hold the estimate for the hosts that it had. To lower `hosts` afterwards was not checked either.

**Fix.** If a job lacks more than one of the hosts that it asks for, its kept steps may take a reserve only up to the figure with which they were admitted. A second submission with fewer hosts is checked like one that keeps steps more often.

**Test.** `a_job_that_asks_for_more_hosts_than_there_are_keeps_no_step_in_the_reserve`.

**Cost.** A job that keeps steps on far fewer hosts than it asks for now waits for room when it reaches the reserve.
