# RN6, RN7. A fork misread the phases that it inherited

**Found by** an independent tester of data and forks, a model.

**How it showed.** A source with 75% of the tokens kept 10% of the sequences. After skipped batches, appending a phase sent a fork back to the first.

**Cause.** A fork that changed the batch wrote the default shares out, and the next took them for a user's. Phases moved by the skipped batches only if the list was unchanged.

**Fix.** Shares that equal the old data's sizes are the default again, which also mends the forks of stored forks. A list that extends the parent's counts batches as that does.

**Test.** `the_default_mixture_follows_the_data_after_a_fork_that_changed_the_batch` and `phases_that_extend_the_parents_count_its_skipped_batches` in `crates/job/tests/fork_data.rs`.

**Cost.** New forks of these kinds read other batches than before.
