# N681: sound models failed for a change that no later pass reads

**How it showed.** An independent tester of the fix of [N564](bug-n564-n565-a-function-in-a-class-and-a-zero-expert.md) had three models that the release before had trained correctly, and that now failed in step 4 or 5. Two chose a function in every pass
before they called it, and chose another only in steps that the trial does not try. The third had a decorator that counted calls.

**Cause.** The trial takes a global variable to be made anew only if it sees another object there. Any other change failed the job, whether or not anything reads it.

**Fix.** The guard lets a change pass if the user's source shows that its name is dead: each read follows an unconditional assignment in the same call, or only counts it up (`liveness.py`). Since another package might read it,
the first such change is also tried as an added item is, against a worker that lacks it. Trying alone was rejected, because it covers four passes, and a value that only a fifth reads would give wrong steps.
Passes of different steps take turns in one worker, so each now finds such a variable as it left it.

**Tests.** `function_of_a_class_that_every_pass_assigns`, `global_function_that_every_pass_assigns` and `count_that_nothing_reads` in `python/tests/test_research_late.py`, where
`global_function_that_is_read_before_it_is_assigned` must still fail its job. `test_passes_that_take_turns_each_read_the_global_variable_that_they_assigned` in `python/tests/test_trial.py`.

**Cost.** A worker parses the user's files when it starts. The proof is narrow on purpose: a job still fails, with the variable's name, if one function assigns it and another reads it, if a count is printed,
or if the code uses `vars`, `globals` or the like. For a class's function or a decorator's attribute, the release before let those pass, as it did the ones that gave wrong steps.
