# A test of compiled models depended on the tests before it

**How it showed.** `test_a_switch_within_one_compiled_graph_is_stopped` passed alone, and failed every time after `test_compiled_passes.py` in one process, with `module 'model' has no attribute 'IT'`.
Which files share a process depends on timing, so a whole run could fail by chance.

**Cause.** Dynamo caches modules by name, and a reset leaves that cache alone. Every test's model is a new module named `model`. A real worker loads only one, so jobs are not affected.

**Fix.** After each test, the cache is cleared, and so are the aliases that dynamo has left in our modules, which it would otherwise refuse to bind again. That order of tests now passes.
