# N81: a step was adopted after `pause` had answered

**How it showed.** In seed 5014 of `audit/orders.py --faults store`, on `8b6c3d9`, a job was paused at step 8 while step 9 was on the disks and not committed. It was resumed, and stayed queued.
The store was then lost. The next leader confirmed another `pause` at step 8, and a second later adopted step 9.

A scripted case showed it on `8b6c3d9`, `c72f7d4` and `a73c25c`. It needs the uncommitted step to be the first of its generation.

**Cause.** The rebuilt record had the generation of its last committed step, so the second pause did not raise it past that of the leftover manifest.

**Fix.** A job that has a stop marker adopts no step that was not witnessed. The register also lists every job's generation, and no step of an earlier one is adopted. The scripted case then held.

**Test.** `a_step_that_a_pause_cut_off_is_not_adopted_after_the_store_is_lost` in `crates/chaos/tests/forgotten/`.

**Cost.** One number for each job in the register.

**Attacked.** It held for a pause and a cancel, with and without a resume before, and with an old store or none.
