# S6: a swap that arrived after the store went back took a shown step away

**How it showed.** A leader's swap for a pause at step 3 was delayed. The next leader showed step 4, the store went back, and the swap landed. Clients
saw step 3, and after `resume` the job's history was removed as unsaved.

**Cause.** A manifest of a lower generation than the record's was taken for abandoned work.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). The register or a witness names the committed manifest, and that wins over any generation's
number. No file of such a step is removed as unsaved.

**Tests.** `a_swap_that_arrives_after_the_store_went_back_takes_no_step_away`, in `crates/chaos/tests/forgotten/`.

**Cost.** None beyond that of witnessed records.
