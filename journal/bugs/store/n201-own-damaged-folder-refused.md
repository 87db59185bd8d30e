# N201, N361: a pool refused its own host if that had no sound identity and a damaged revision

**How it showed.** In seeds 7109, 7115 and 7121 of `audit/orders.py --faults disks`, on `c8d1541`, a host came back with a corrupt disk and was refused for the rest of the run. Its good copies could not be used,
and the files of deleted jobs stayed on it. In seed 7109 the store then went back, and the leader waited for that host and listed no job. No answer was wrong.
Likewise one flipped bit in a revision stopped the upgrade of a pool of `4fcd48e`, whose folders have no identity, and which waits for every host (N361).

**Cause.** It came with the fix of [N110](n110-an-unmarked-folder-of-another-pool.md). A folder whose identity is damaged names no pool, so the leader reads each of its revisions.
`news`, in `membership/unclaimed.rs`, took one that could not be read for one that the pool did not know. Only an admitted host is repaired, so the refusal never ended.

**Fix.** A damaged revision can tell the pool only its number, so it is admitted unless that is later than the pool's own. A revision that the disk fails to read at all still gets its host refused, until it is started with `--former-pool none`.

**Test.** `a_damaged_revision_does_not_keep_a_folder_with_no_identity_out_of_its_own_pool` replaces the case `N201` that was expected to fail. That case and the upgrade were run again, and held. The three seeds were not.

**Cost.** None.

**Attack on N361.** A real pool of `4fcd48e` was upgraded with empty revisions on one host, and truncated revisions and submissions on another. All hosts joined, and the job was whole.
