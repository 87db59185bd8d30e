# Y20: on chat data, a term of `add_loss` was trained with other weights than it was reported with

**How it showed.** A router's z-loss gave it a gradient that was 0.7% off.

**Cause.** Each token chunk's term was weighed by the chunk's targets, so a chunk of prompts trained none of it.

**Fix.** A pass is told the step's share of targets, and weighs the term by its tokens times that. A `loss()` that is not zero where the target is -100 fails the job in the first step that has
one. The trial masks no targets, since such a loss is right on data without a mask.

**Tests.** `test_a_term_of_the_loss_is_a_mean_over_all_tokens_where_few_are_targets` and `test_a_loss_where_there_is_no_target_fails_the_job` in `python/tests/test_own_models_at_length.py`.

**Cost.** One more number in the recording of a sampled pass, and other bits for such jobs.
