# D11: `trimtab restore` of a job with lost files reported success and restored nothing

**How it showed.** A finished, archived job lost both copies of a shard. `trimtab restore`, which the message prescribes, exited with 0, and the shard still had no copy.

**Cause.** `Archive::restore` took any job that was in the pool at the archived step for an earlier attempt that had succeeded.

**Fix.** For such a job it now lists the files that the manifests name and no present host has, finds them in the archive by their hashes, and stores them again. It repeats that, since a manifest may be among them.
If any file is still missing it fails, and names `--id`. The archive has no gradient logs and no later steps, so those losses still need `--id`.

**Test.** `restoring_a_job_that_is_in_the_pool_puts_back_its_lost_files_or_fails`.

**Cost.** Repeating a restore takes an inventory, and reads the job's manifests.
