# N942: any user could take a lost job whose owner was not listed, and `fork` did not ask

**How it showed.** The first part was the remainder of [N831](n831-another-user-claims-a-lost-job.md): a job that an earlier version had listed, or whose register was lost too, went to whoever submitted its job file.
An independent tester found the second: `fork --id` gave a user another's lost fork, which `submit` had refused.

**Cause.** An unknown owner counted as no owner, and only `submit` had the check.

**Fix.** Both routes make one check. If a lost job has saved steps and its owner is not known, only an administrator may use its id.

**Tests.** `only_an_administrator_gets_the_steps_of_a_lost_job_whose_owner_is_not_known` and `a_fork_does_not_take_the_steps_of_another_users_lost_job`.

**Cost.** The true owner of such a job must ask an administrator, who then owns it.
