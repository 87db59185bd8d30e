# OR6. A prune ignored its sequencer

**Found by** an independent tester of orders, a model.

**How it showed.** With the last leader's sequencer, or with `junk`, a prune got 200 and removed files.

**Cause.** Each handler had to check its own sequencer, and this one did not.

**Fix.** The layer that demands a sequencer of every order now also checks that this leader has issued it.

**Test.** `every_order_is_refused_with_another_leaders_sequencer`, which takes its routes from the OpenAPI description.

**Cost.** None.
