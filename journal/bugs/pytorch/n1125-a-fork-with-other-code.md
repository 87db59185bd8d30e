# N1125: a fork that named other code trained its parent's

**How it showed.** An independent tester ran `fork --set model.code=OTHER`. It succeeded, trained the parent's code, and showed the other folder in its job file.

**Cause.** That path is no part of the result, so it was not among the changes that a fork refuses.

**Fix.** A new fork refuses it, as it does the model's other keys.

**Test.** `test_a_fork_cannot_be_given_other_code` in `python/tests/test_own_models.py`.

**Cost.** It is refused even if the folder has the same code. A fork that was made so earlier goes on with its parent's code, and its command still finds it.
