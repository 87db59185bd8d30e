# S1, A1: orders were confirmed that were on no disk

**How it showed.** With one slow or frozen host, a cancel, pause, resume, deletion, submission, new setting or fork was confirmed. The store was then
lost, and the order with it. A fork also lost its files. Seed 34651 was this. A leader that reached no host confirmed orders too.

**Cause.** The leader ignored whether the submission had been copied, and gave up after 2 s. It wrote to one host after another, so one silent host
left no copy at all.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). An order gets 503 until its submission has two copies and a revision lists it. The copies go to
several hosts at once if the first ones are late. The register lists each job's newest order, so its state also outlives every copy of the submission.

**Tests.** The eight tests named `…_outlives_the_store_…` with a slow disk or a frozen host, and
`an_order_outlives_the_store_and_every_copy_of_its_submission`, in `crates/chaos/tests/forgotten/`. `witnessed.rs` shows that an order which was
refused hides nothing and undoes nothing.

**Cost.** A pool that has fewer than two hosts with room refuses orders, unless it has only one host. An order takes two rounds of syncs.
