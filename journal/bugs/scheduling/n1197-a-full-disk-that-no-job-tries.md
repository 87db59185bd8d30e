# N1197: a full disk still starved a job while a small job ran elsewhere

**How it showed.** An independent tester added a seventh host and a third user's job of one host to the scene of [N1186](n1186-a-full-disk-in-the-shares.md). The first job starved as before.

**Cause.** The small job never tried the full host, which therefore seemed to suit it, and was counted.

**Fix.** A job with full disks may take hosts from a job behind it, unless that one would be moved onto those disks, which was N11.
A first attempt left such a host out of the shares, and brought N11 back.

**Test.** `a_full_disk_that_no_other_job_would_try_starves_no_job`.

**Cost.** None.
