# TC6: the third host to fail a checksum in one job got no probation

**How it showed.** An independent tester, a model, had three hosts each fail one checksum. The third had no finding, and an earlier job that it had computed was not marked for it (3 of 3).

**Cause.** The limit on what one job may quarantine applied to probation too.

**Fix.** It applies only to quarantines. The limit is for a job whose results are not reproducible, whereas a failed checksum of the built-in model is a host's word against itself.

**Test.** `one_job_quarantines_few_hosts_but_puts_any_number_on_probation`.

**Cost.** A bug that fails checksums on sound hosts would put all of a job's hosts on probation, where it used to be two.
