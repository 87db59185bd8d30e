# N984: the trial of an optimizer crashed on a frozen dataclass, and refused a memoised schedule

**How it showed.** An independent tester kept a pass's statistics in a frozen dataclass with slots, and let the pass and the optimizer share a schedule that is memoised by step. The fix of [N973](n973-an-optimizer-that-reads-a-pass.md) caused both, and no release had them.

**Cause.** The trial scaled every number that the passes had left, by a plain assignment.

**Fix.** A slot is assigned past the class's `__setattr__`. An item of a dictionary is not scaled if an update that misses it puts the same value there.

**Tests.** `test_a_model_is_stopped_only_if_a_job_would_compute_otherwise` in `python/tests/test_sound_models.py`, in the cases of frozen statistics and `memoised_schedule`.

**Cost.** Such a trial takes one more update of each chunk.
