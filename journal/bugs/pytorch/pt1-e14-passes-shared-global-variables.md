# PT1, E14. Passes read each other's global variables, and wrong steps were saved

**Found by** an independent tester of users' own models, a model.

**How it showed.** A model kept a random attention window in a global variable. Step 2 was saved with a loss of 6.46364 in place of 6.46648.

**Cause.** A worker put back only the modules' attributes when a pass woke.

**Fix.** `turns.py` gives each pass its own global variables, closures, containers and renewed arrays. Its changes reach others only when it ends. At first the trial then no longer named a variable that experts read, so it now asks the guard. The first version also removed the names that the compiler adds to a file, which an existing test showed.

An independent tester of jobs, a model, then found JB2: experts silently missed a global switch that a pass set around their call and put back. The guard now tries the experts whenever a variable differs at their call, as `test_a_global_switch_around_the_experts_is_stopped` shows.

They also found [JB5](jb5-experts-and-a-global-schedule.md).

**Test.** `test_passes_that_take_turns_each_read_the_global_variable_that_they_assigned`.

**Cost.** Those containers are copied twice in each turn. A global count of passes now misses those that overlapped.
