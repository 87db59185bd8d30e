# N81: a step was adopted after `pause` had answered

**How it showed.** In seed 5014 of `audit/orders.py --faults store`, on `8b6c3d9`, a job was paused at step 8 while step 9 was on the disks and not committed. It was resumed, and stayed queued.
The store was then lost. The next leader confirmed another `pause` at step 8, and a second later adopted step 9.

The case `N81` in `audit/known_issues/` does the same on purpose, and showed it in its one run on each of `8b6c3d9`, `c72f7d4` and `a73c25c`. It needs the uncommitted step to be the first of its generation.

**Likely cause.** The rebuilt record has the generation of its last committed step, so the second pause does not raise it past that of the leftover manifest.
