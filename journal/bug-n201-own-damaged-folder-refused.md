# N201: a pool refuses its own host if the identity and a revision on its disk are both damaged

**How it showed.** In seeds 7109, 7115 and 7121 of `audit/orders.py --faults disks`, on `c8d1541`, a host came back with a corrupt disk and was refused for the rest of the run. Its good copies could not be used,
and the files of deleted jobs stayed on it. In seed 7109 the store then went back, and the leader waited for that host and listed no job. No answer was wrong.

**Cause.** It came with the fix of [N110](bug-n110-an-unmarked-folder-of-another-pool.md). A folder whose identity is damaged names no pool, so the leader reads each of its revisions.
`news`, in `membership/unclaimed.rs`, takes one that cannot be read for one that the pool does not know. Only an admitted host is repaired, so the refusal never ends.

**Test.** The case `N201` in `audit/known_issues/faults.py`, which is expected to fail. It shows the bug on `c8d1541`, and not on `570433e`.

**What is left to try.** A damaged file can tell the pool nothing, so the leader could pass over a revision that the host reports as damaged. **This is open, and that has not been tried.**
