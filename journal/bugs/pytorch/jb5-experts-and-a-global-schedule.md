# JB5. A saved job whose experts read a global schedule could not go on

**Found by** an independent tester of jobs, a model.

**How it showed.** Each pass set a global variable from the step, and the experts read it through a function. After the upgrade, the job saved a step with a gradient norm of 1.492 in place of 1.424.

**Cause.** The fix of [PT1](pt1-e14-passes-shared-global-variables.md) hid a pass's variables from the experts. Before it, they saw whatever their worker's last pass had left, which was right only if every worker ran a pass before its experts.

**Fix.** The hosts tell a worker the step of each expert chunk. If passes assign variables, the worker finds that step's values with one short pass, and gives them to the experts. A real pass with other values fails if the experts depend on them.

The first fix only stopped such a job. Leaving saved jobs without turns was rejected, since they would keep PT1, and hosts with several threads would still give experts stale values.

**Test.** `test_experts_follow_a_global_schedule_in_workers_that_run_no_pass`, `test_experts_read_what_a_pass_of_their_step_assigns_in_a_worker_that_has_run_none` and `test_experts_that_read_what_only_some_passes_of_a_step_assign_are_stopped`.

**Cost.** In such a job, each worker runs one more short forward pass in each step, and copies the variables twice for each expert chunk.
