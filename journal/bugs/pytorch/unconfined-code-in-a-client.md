# `submit` ran a model's code without a sandbox, unasked (G53)

**Found by** a model that listed the project's known faults. [Hosts and `run`](e30-unconfined-code-of-an-administrator.md) already needed a flag.

**Cause.** The trial fell back to no isolation wherever bubblewrap did not work. `run` did so too if bubblewrap started but could not run the chosen Python.

**Fix.** The one function that makes the trial refuses without a sandbox. `submit`, `sweep` and `restore --job-file` take `--allow-unconfined-code`, or `TRIMTAB_ALLOW_UNCONFINED_CODE` for Python, and a local cluster that was given the flag counts too. A class of transformers needs neither, since it is installed code.

**Test.** `test_nor_does_a_client`.

**Cost.** A client in a default container needs the flag to submit its own model.

**What a tester of the fix found.** A model named a folder `transformers:auto/`. Paths compare equal without their last slash, so its code passed for that of transformers (TD1). The trial now compares the code itself, and the test uses that name.
