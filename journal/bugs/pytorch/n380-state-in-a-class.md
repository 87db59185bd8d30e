# N380: state in a class, a slot or a function's first attribute was trained wrongly

**How it showed.** A model set `Settings.scale = 3.0` in step 4, where `Settings` is a class. Its losses were up to 0.36 off those of plain PyTorch, or it failed as "not reproducible" after step 4 had been saved.
So did one that used a dataclass with slots, and one that gave a function its first attribute. A schedule that experts read from a class was accepted, and trained wrongly.

**Cause.** The guard left classes out of the global variables, looked only into an object's `__dict__`, and watched a function's attributes only if it had some when the model was built.

**Fix.** The user's classes and the slots of their objects are looked into like dictionaries (`Members` in `_code.py`), in the trial and in the guard. All the user's functions are watched.

**Tests.** `state_in_a_class`, `state_in_a_slot` and `first_attribute_of_a_function` in `python/tests/test_research_late.py`. In `test_trial.py`, `schedule_in_a_class_that_the_experts_read` and `classes_of_every_kind_and_a_cache_in_one`.

**Cost.** Every model now pays for the collection that N155 measured at 0.4 s when it is built. The marks in each pass were not timed. An `Enum` class is not looked into, and nor is a local class that no closure names.

**Attacked.** It held for a module's own class, a class's tensor that is changed in place, and a harmless counter and cache, but not for [a function](n564-n565-a-function-in-a-class-and-a-zero-expert.md).
