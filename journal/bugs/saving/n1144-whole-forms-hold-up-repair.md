# N1144: storing the whole forms of a paused job held up all repair

**How it showed.** It was a lead from reading, which a developer confirmed in the simulator. A job with a gradient log and 253 chunks was paused, and one disk had syncs of 4 s. A manifest that then lost a copy waited 92 s for another.

**Cause.** A pass of the repairer stored the whole forms of all jobs before it ended, and only the next pass sees a new loss.

**Fix.** A pass begins no whole form after 1.5 s, as it begins no copy. The next pass follows at once and goes on from there, so whole forms that always fail keep no others from their turn.

**Test.** `whole_forms_that_are_slow_to_store_keep_no_lost_copy_waiting`.

**Cost.** A large job's whole forms take longer, since an inventory comes between every two batches. A pass still waits for the 16 chunks that it may have begun.
