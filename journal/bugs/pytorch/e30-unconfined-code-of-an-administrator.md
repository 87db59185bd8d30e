# E30. Without bubblewrap, an administrator's code ran unconfined

**Found by** the project's own notes.

**How it showed.** A host without `bwrap` trained an administrator's job with its own rights, and said so only in its log. So did one whose sandbox had stopped working after its start.

**Cause.** A host took an administrator's trust in the code for its operator's consent.

**Fix.** It now needs `--allow-unconfined-code`. Otherwise it is left out of the job, with that reason. The launcher passes the flag, since its hosts run as the pool's administrator, and `trimtab run` must work in a default container. The trial in `submit` likewise runs with its user's own rights if it has no sandbox.

**Test.** `test_an_administrators_code_runs_without_a_sandbox_only_if_its_host_allows_that`.

**Cost.** A pool in default containers, as with the Helm chart, must add the flag for its PyTorch jobs to go on. The changelog says so.
