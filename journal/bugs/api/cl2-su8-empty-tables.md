# CL2, SU8. Python dropped empty tables that have a meaning

**Found by** an independent tester of clients, and another of suspected bugs, each, a model.

**How it showed.** `{"lora": {}}` trained every weight, and a fork with `{"spikes": {}}` went on skipping updates.

**Cause.** Dictionaries were flattened to their leaves.

**Fix.** The four tables that mean something when empty are passed on.

**Test.** `python/tests/test_settings.py`. It was not run without the fix.

**Cost.** None was measured.
