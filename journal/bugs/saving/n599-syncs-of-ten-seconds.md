# N599: a job waited while the hosts with both copies of a file took 8 to 18 s for a sync

**How it showed.** An independent tester of N522's fix made the syncs of two such hosts take 10 s. The job saved nothing for the 70 s that this lasted, though four healthy hosts were free. `27ee6b4` does the same.

**Cause.** A listing waits for a sync of the folder. The leader waits 8 s for a listing, and the host gives up the sync and lists without it only after 18 s.

**Fix.** A host that has not listed a job's files after a second is also asked just to name them, which takes no sync. If its listing does not come, those files are read as a last resort, and checked by their hashes as always.
The host still counts as not having answered. So its files are no copies, prove nothing about any step, and do not end its backoff (N461).

**Test.** `a_job_starts_from_a_step_whose_only_copies_are_on_hosts_whose_syncs_take_ten_seconds` in `chaos/tests/liveness.rs` failed before. With syncs of 8.5 to 25 s and six other seeds, two of them with a gradient log,
the job waited 8 to 11 s, and `verify` found nothing once the disks had recovered.

**Cost.** The file service has a new request, and a slow disk reads its folder twice. A host that takes over 8 s for a sync still cannot train or take new copies, so a job that cannot do without it waits, as for a hung disk.
