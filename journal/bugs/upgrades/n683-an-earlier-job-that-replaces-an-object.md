# N683: a sound job of an earlier release failed after the upgrade if it replaced an object

**How it showed.** An independent tester of the fix of [N680](../pytorch/n680-a-replaced-function.md) had a model that put a new `datetime` in a global variable in every fifth step, only to print it.
The release before trained it. After the upgrade, the resumed job and an unchanged fork both failed.

**Cause.** That fix counts another, unequal object as a change. The rule also applied to jobs that had been admitted without it, and whose code can no longer be changed.

**Fix.** For a job whose trial did not note `sees_methods`, the guard compares marks alone, as it did before.

**Test.** `test_only_a_job_whose_trial_did_not_see_methods_may_replace_an_object_with_its_like` in `python/tests/test_trial.py`.

**Cost.** Such a job could still replace an object with another of its type unseen, as under the release that began it. That change [is now tried](n720-n721-the-guard-in-earlier-jobs.md).
