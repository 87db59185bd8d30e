# N361: one damaged revision stopped a pool's upgrade

**How it showed.** In an attack on the fix of [N110](bug-n110-an-unmarked-folder-of-another-pool.md). One bit of a revision was flipped on one host of a pool of `4fcd48e`. After the upgrade the leader refused that host as perhaps another pool's.
An upgraded pool waits for every host, so it answered nothing until the host was started with `--former-pool none`.

**Cause.** The leader took a revision that it could not fetch for one that it did not know.

**Fix.** A damaged revision can tell the pool only its number, so it is admitted unless that is later than the pool's own.

**Test.** `a_damaged_revision_does_not_keep_a_folder_with_no_identity_out_of_its_own_pool`.

**Cost.** None.
