# E19. Losses lowered the share of work that was checked

**Found by** a reader of the project's records, a model.

**How it showed.** It did not show on real processes in 230 losses. In the test below, one loss leaves samples that no host ever checks, although their work is carried over.

**Cause.** A group that is cut off goes on computing, but its samples cannot reach the next rank. Those that were under way are lost too.

**Fix.** A host counts the samples that were due and have not been settled, across generations. It makes up for them with further samples in later passes, at no more than twice the usual rate.
A plan has memory for one unit in 32, so a job with `checks.one_in` below 64 makes up for none.

The lost samples themselves stay unchecked. Carrying them would keep their recordings and their experts' weights beside the next generation, for which no plan has room.
Refusing their lots would throw away nearly all work of a group that goes on alone.

**Tests.** `samples_that_a_loss_leaves_unchecked_are_made_up_for` and `unchecked_samples_are_made_up_for_at_no_more_than_twice_the_rate`.

**Cost.** Nothing without a loss. After one, a host has at most as many further units checked as it had lost samples.
