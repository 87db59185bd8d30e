# The dashboard listed one fault twice

**Found by** a tester of the dashboard, a model.

**How it showed.** With `save.every = 50`, a killed host gave two rows. The one that named the host said "No fault is on record". A frozen host or server did the same.

**Cause.** The records show a recovery at the first step that was computed after it, such as 51. The leader notes it at the last step of the next save, such as 100. The two were matched by their step.

**Fix.** They are matched by `saved_at`, which all steps of one save share. Rounding the step up to a multiple of `save.every` was not built: kept steps, pauses and notices save in between, and the key can change.
On real processes, a killed host, a frozen host and a frozen server each gave one row with its cause.

**Test.** `test_a_fault_between_two_saves_is_listed_once_with_its_cause`, in a browser.

**Cost.** None.
