# PT3. A fork that added a capacity gave tokens the gate of another expert

**Found by** an independent tester of users' own models, a model.

**How it showed.** In the fork's first step, 10.8% of the tokens had a wrong gate.

**Cause.** The trial checked gates and rounded rows only if its own job needed that, and a fork has no trial.

**Fix.** It always makes those checks, and notes what the model bears. A fork that needs anything else is refused.

**Test.** `a_fork_asks_nothing_of_its_own_model_that_the_trial_has_not_found_sound` and `test_the_trial_of_a_job_without_a_capacity_says_whether_a_fork_may_have_one`.

**Cost.** Such a fork of an earlier release's job is refused even if it is sound, unless the job runs a stock class.
