# N803, N804: a job still waited for two hosts whose syncs take 10 s

Both broke P91 and P102. An independent tester of [N599](n599-syncs-of-ten-seconds.md)'s fix found them, with six hosts as real processes and syncs delayed by a preloaded library.
No data was lost: `verify` was sound once the disks had recovered.

## N803: after a change of leader

**How it showed.** The syncs of the two hosts with the job's manifest began to take 10 s, and the server was restarted. In three runs of three there was no step and no status for the whole 75 s. Without the restart, a step came after 9 s.
`trimtab queue` showed the job as `unconfirmed`, and advised starting or forgetting hosts that were down, though both were running and served reads. The same wait follows an old or empty store.

**Cause.** A new leader confirms a running job only if a holder of its manifests has answered an inventory of all jobs. Only an inventory of one job asked a slow host just to name its files.

**Fix.** Until every job is confirmed, an inventory of all jobs asks slow hosts to name their submissions and manifests. A holder that has done so will do, if the record has the newest commit that the witnesses know and no name proves a later one.
While a store is being rebuilt, a named submission is read if the register lists its version. Hosts that miss such an inventory are left out until they list their files, so that each job does not wait 8 s for them again.

A host that only names its files is still no witness and no voter, since a name does not show whether its disk has gone back. [N922](../store/n922-witnesses-whose-syncs-take-ten-seconds.md) is about the leader that needs it as one.

**Tests.** `a_new_leader_starts_a_job_whose_manifest_is_only_on_hosts_whose_syncs_take_ten_seconds` in `chaos/tests/liveness.rs` was expected to fail, and passes unchanged.
`a_store_is_rebuilt_from_files_that_are_only_on_hosts_whose_syncs_take_ten_seconds` covers old and empty stores, and fails without the fix.

The tester's case now saves a step after 10 s.

**Cost.** The request for names has changed, so the protocol is now 12. A slow disk reads its folder twice in each pass while a job is unconfirmed.

## N804: a job on two hosts

**How it showed.** The syncs of both of a job's hosts began to take 10 s, while four healthy hosts were idle. In two runs of two it saved one step in 75 s, where a step had taken 0.1 s, and was never moved.
A pause before the fault and a resume during it moved the job in 12 s. A pause during the fault was not tried. N322 differs, since its pool has no fast third disk.

**Cause.** A job's disks were compared only with each other, so none stood out if most were slow. The same held for a job on one host, or for two slow hosts of three.

**Fix.** If most of a job's syncs take 0.2 s or more, and it mostly waits for them, up to three idle hosts take a test of their disks every 2 s (`health/spare_disks.rs`).
A disk of the job has a severe symptom while one of its syncs takes five times as long as most of those would need for a whole save. The usual rules then leave it out and take it back.
An idle host's latest sync was not used in place of a test, since it may be older than a fault that has struck all disks.

**Tests.** `a_job_on_two_hosts_whose_syncs_take_ten_seconds_moves_to_idle_ones`, in the same file, was expected to fail, and passes unchanged. `a_job_leaves_its_slow_disks_if_they_are_most_of_its_own` has other sizes and delays,
and fails without the fix. `a_job_does_not_move_to_idle_hosts_whose_disks_are_as_slow` shows the limit. The tester's case now saves a step after 17 s.

**Cost.** Each test writes up to 16 MiB on each of those hosts. One that shows no faster disks doubles the pause, up to about 9 minutes. A job whose disks all stall for about 15 s now restarts on others.
