# E30. Without bubblewrap, an administrator's code ran unconfined

**Found by** the project's own notes.

**How it showed.** A host without `bwrap` trained an administrator's job with its own rights, and said so only in its log. So did one whose sandbox had stopped working after its start.

**Cause.** A host took an administrator's trust in the code for its operator's consent.

**Fix.** It now needs `--allow-unconfined-code`. Otherwise it is left out of the job, with that reason. `cluster up` and `run` take the flag and keep it, and `run` refuses at once without it.
The trial in `submit` runs with its user's own rights if it has no sandbox, since that is their own code on their own machine, which need not have bubblewrap.
We followed every caller of that trial: each packs the folder of a local job file, and a hub's model is built without `trust_remote_code`. A fork or `verify` runs another user's code only on hosts.

**A wrong guess.** At first the launcher always passed the flag, since its hosts run as the pool's administrator. But a pool can have other administrators, its hosts can be on other machines, and a model's code is often a stranger's.

**Tests.** `test_an_administrators_code_runs_without_a_sandbox_only_if_its_host_allows_that`, and `test_a_local_cluster_runs_no_code_without_a_sandbox_unless_it_is_told_to`.

**Cost.** A pool in default containers, as with the Helm chart, must add the flag for its PyTorch jobs to go on. The changelog says so.
