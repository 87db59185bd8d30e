# N564 and N565: a class's function could be replaced unseen, and an expert that returns zeros was refused

**How it showed.** In an attack on the fixes of [N380](n380-state-in-a-class.md) and [N383](n383-an-expert-that-uses-no-weight.md). One model gave `Settings.sharpen` another function in step 4, and its job
ended as done (N564). Another had an expert that returns zeros, as in MoE++, and was refused with a traceback from autograd (N565).

**Cause.** The guard left out a class's functions, and knew any function by its name alone. An expert's backward pass assumed that its output is part of a graph.

**Fix.** A class's functions are watched like its other attributes, and a function is known by its name and its first line. A constant output gives its rows a gradient of zero, and its weights none.

**Tests.** `function_in_a_class` and `expert_that_returns_zeros` in `python/tests/test_research_late.py`.

**Cost.** Each pass marks the methods of the user's classes too, which was not timed. See also [N680](n680-a-replaced-function.md) and [N681](n681-changes-that-nothing-reads.md).
