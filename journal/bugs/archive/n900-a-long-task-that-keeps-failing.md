# N900: `delete` never ended while the archive's server was down

**How it showed.** The audit stopped the archive's S3 server, and `trimtab delete` was still running after 400 s. It should have been refused after a minute. Nothing was lost.

**Cause.** The task failed after a few seconds, by when the server had answered 202. The client got 503 and asked again, the server began the task again, and its next 202 gave the client a new minute.
`archive`, `restore`, `verify` and `fork` did the same.

**Fix.** The client's transport now follows a 202 itself, in place of two loops around it, and counts how often a task that was running has failed. It gives up at the fifth failure or a later one, once the first is a whole timeout ago.
Time alone would not do, since two changes of leader in a task of hours would then end it.

**Tests.** `a_long_task_that_fails_each_time_it_is_begun_is_given_up` fails without the fix. `a_long_task_outlasts_the_timeout_and_a_few_changes_of_leader` guards the other side.

**Cost.** A command ends with an error if its task is cut short by five faults, and must be given again.
