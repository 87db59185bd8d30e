# N1186: one full disk starved a job, while another user's job took all the good hosts

**How it showed.** An independent tester ran two users' jobs on three hosts each. The first needed three, and one of its disks filled up. The second then grew to all five good hosts, and the first saved nothing more.
If that host was killed instead, the first job ran again within seconds.

**Cause.** The shares counted the full host, so each job deserved three of six. The second job's surplus of two was too little for the first, and since [N11](n11-changing-places-with-a-full-disk.md) a job with full disks takes no more than that.

**Fix.** A host that suits no job is not counted in the shares.

**Test.** `a_disk_that_is_full_for_every_job_is_part_of_no_share`.

**Cost.** None.
