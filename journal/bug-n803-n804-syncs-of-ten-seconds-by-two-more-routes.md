# N803, N804: a job still waits for two hosts whose syncs take 10 s

Both are open, and break P91 and P102. An independent tester of [N599](bug-n599-syncs-of-ten-seconds.md)'s fix found them, with six hosts as real processes and syncs delayed by a preloaded library.
No data was lost: `verify` was sound once the disks had recovered.

## N803: after a change of leader

**How it showed.** The syncs of the two hosts with the job's manifest began to take 10 s, and the server was restarted. In three runs of three there was no step and no status for the whole 75 s. Without the restart, a step came after 9 s.
`trimtab queue` showed the job as `unconfirmed`, and advised starting or forgetting hosts that were down, though both were running and served reads. The same wait follows an old or empty store.

**Likely cause,** by reading. `Inventory::fill` asks a slow host just to name its files only if the inventory is of one job. A new leader finds jobs current from an inventory of all jobs, which therefore has no such names.

**Test.** `a_new_leader_starts_a_job_whose_manifest_is_only_on_hosts_whose_syncs_take_ten_seconds` in `chaos/tests/liveness.rs` is expected to fail.
The job still waits after 120 s. It goes on within 30 s without the restart, or with syncs of 3 s.

## N804: a job on two hosts

**How it showed.** The syncs of both of a job's hosts began to take 10 s, while four healthy hosts were idle. In two runs of two it saved one step in 75 s, where a step had taken 0.1 s, and was never moved.
A pause before the fault and a resume during it moved the job in 12 s. A pause during the fault was not tried. N322 differs, since its pool has no fast third disk.

**Likely cause.** The job's hosts are compared only with each other, so they count as slow alike, although its third witness has a fast disk.

**Test.** `a_job_on_two_hosts_whose_syncs_take_ten_seconds_moves_to_idle_ones`, in the same file, is expected to fail.
The job also stays with syncs of 3 s. If only one of its hosts is slow, it moves after a wait of 12 s.

## What was tried

No fix was tried for either, for lack of time. Neither cause has been confirmed by a change to the runtime.
