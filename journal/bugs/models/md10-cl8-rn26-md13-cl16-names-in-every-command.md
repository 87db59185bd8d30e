# MD10, CL8, RN26, MD13, CL16. A name on the hub was refused by `sweep`, and with `[torch]` keys

**Found by** an independent tester of published models, a model, and by those of the clients and of runs.

**How it showed.** Both gave status 2 for a job that trained from the same model as a folder.

**Cause.** Only `run` and `submit` fetched, and they first validated the job without its model.

**Fix.** All three take the name before validating. `submit` and `sweep` share one fallback, so a folder that only the pool has still comes first.

**Test.** `test_every_command_takes_a_name_with_the_keys_that_its_folder_may_have`.

**Cost.** A job with an invalid value may ask the hub before it is refused.
