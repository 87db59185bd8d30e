# N680: a pass could replace a global function, a `partial`, a property or `__call__` unseen

**How it showed.** An independent tester attacked the fix of [N564](n564-n565-a-function-in-a-class-and-a-zero-expert.md). A model gave its global `sharpen` another function in step 4. Only the workers that had seen that step
kept it, so after a fork or a lost host the job ended as done with wrong steps. The author, by reading, found the same for a global object that is replaced by one of another class.

**Cause.** The guard did not list a function among the global variables, left out a class's special methods, and knew an object that it does not look into by its type alone.

**Fix.** Every global name and every method is watched. A value that is not looked into has changed if an object that is neither the same nor equal has taken its place, which is how the trial already
found what passes make anew. An object's class and a function's plain default arguments count too.

**Tests.** `global_function`, `partial_in_a_class`, `property_of_a_class`, `special_method_of_a_class` and `object_of_another_class` in `python/tests/test_research_late.py`.

**Cost.** Each pass marks the global functions and imports too, which was not timed. A job now also fails if a step that the trial did not try replaces such an object with one that behaves alike.
A job that an earlier release began [is judged in another way](../upgrades/n720-n721-the-guard-in-earlier-jobs.md) for its global functions and its classes' methods. Its trial did not note which of those passes make anew, so a sound job
would have failed after the upgrade, as the fix of N564 alone made it do (`test_a_job_whose_trial_did_not_see_methods_may_still_choose_one_late`).
