# Two wrong tests failed full runs

**Found by** full runs of `./test.sh` at `63d58d43`. Neither is a fault of the product, and neither fix has a cost.

**A global variable that changes late.** `global_switch_at_a_late_step` of `test_research_schedules.py` failed in every run.
`f0d056a5` had let such a job go on, and had changed the case to expect that. `34822642` undid the product's change, since it
[gave wrong results](../pytorch/tr1-a-late-schedule-of-experts.md), but missed this case, and its author did not run that file.
The case is again as it was before `f0d056a5`: it demands the stop, its step and its advice.

**A host's row.** `test_a_lost_host_shows_without_reloading` failed once. It clicked the link to the hosts and at once looked for the one row
that names `h2`. The job's page was still there, with two such rows, and Playwright does not retry a locator that matches twice.
The test now waits until the job's page is gone, and then asserts the same.
