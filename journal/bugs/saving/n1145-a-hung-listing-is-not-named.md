# N1145: a job that waited for a host whose listing hung did not name that host

**How it showed.** It was a lead against the fix of [N890](../archive/n859-n890-a-restore-while-hosts-are-away.md), which a developer confirmed in the simulator.

**Cause.** A job in the place of a lost one waits until every host has listed its files, but its reason named only the hosts that were down.

**Fix.** It also names those that are up and have not answered the latest inventory. The wait itself is right, since such a host may have a later step.

**Test.** `a_restored_job_names_the_host_whose_listing_it_waits_for`.

**Cost.** None.
