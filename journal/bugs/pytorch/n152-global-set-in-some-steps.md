# N152: a global variable that only some steps set was accepted

**How it showed.** A model set `SETTINGS["scale"]` in even steps, and read it in all. One job matched plain PyTorch. Another failed after step 4 as "not reproducible", since a worker that had run no pass of
that step still had the older value.

**Cause.** The trial ran all its steps in one process, as the plain loop does, and the guard allows a global variable that the trial saw change.

**Fix.** In the trial, each step and the evaluation begin with the global variables as they were built, as in a new worker. Such a model then differs from the plain loop, and is refused.
The refusal names an attribute or a variable that passes change. Before, a temperature that only training assigns was refused with no more than "the choices differ".

**Tests.** `global_refreshed_on_some_steps` and `temperature_set_only_in_training` in `python/tests/test_research_schedules.py`.

**Cost.** None that was measured. A global variable that every pass assigns, and that changes only in steps that the trial does not try, still fails the job there by name. The message now says to use a module's attribute.

**Attack.** The same state in a class or a slot was [not seen](n380-state-in-a-class.md).

With the fix switched off, `global_refreshed_on_some_steps` fails. `temperature_set_only_in_training` fails without the new words of the refusal.
