# N972: a switch on the experts that a pass put back was not stopped

**How it showed.** An independent tester turned the experts' adapters off around the layer's call in one step, as peft's `disable_adapter()` does. The job ended 1.6 from plain PyTorch, and its digest depended on the number of threads.

**Cause.** The guard compared attributes only at the end of a pass, and the experts run while it is suspended.

**Fix.** It also compares the watched attributes of a layer's experts when the pass hands over its rows. If one differs, up to 16 experts of each layer are run with it and as built, and a difference fails the job before that step is saved.

**Tests.** `test_what_experts_updates_and_views_would_miss_is_stopped_if_it_matters` in `python/tests/test_what_a_job_gives.py`, in its first three cases.

**Cost.** Each pass marks the experts' attributes three times instead of twice, which was not timed. A switch that is set and put back within one compiled graph is not seen.
