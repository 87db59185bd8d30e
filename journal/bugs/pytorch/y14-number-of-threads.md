# Y14: `torch.set_num_threads(2)` in model.py hung every host

**How it showed.** The job stayed at step 0 until its timeout.

**Cause.** The process that builds the model then used OpenMP's threads, which do not survive a fork.

**Fix.** The call does nothing in a job. A model that changes the number in another way is refused.

**Tests.** `test_a_model_cannot_change_its_number_of_threads` in `python/tests/test_own_models_at_length.py`.

**Cost.** None.
