# N265: Muon magnified the rounding of gradients that are near the floor

**How it showed.** It is what the fix of [N260](n260-tiny-gradients.md) left. From `model.init_std = 0.002`, Muon's second update of `q_proj` was off by 20% at `f32`. From 0.001 it was off by 60% at the default precision.

**Cause.** No step of the integers was finer than 2^-38 of the mean gradient, so that a row of the embedding which has long been unused does not overflow by much. Muon scales up far smaller gradients.

**Fix.** With `numerics.tiny_gradients`, the floor of a chunk outside the embedding is at most 2^-16 of its largest block's root mean square, and at least 2^-62. Binding sets that key if the optimizer scales small gradients up and
`model.init_std` is below 0.005. That also covers an `init.path` whose `config.json` gives such a value.

It is a key so that the version of the arithmetic need not rise. Every job without it has the bits that it had, and the key counts in the fingerprint, so no job changes its bits when it resumes.

**Tests.** `test_muon_is_not_fed_rounding_however_small_its_weights_are` in `python/tests/test_default_precision.py` was expected to fail. It now passes, also at `f32` and from 0.0001.
`a_job_that_was_saved_without_finer_integers_is_not_taken_for_one_with_them` checks the fingerprints, and the golden jobs of `late_counts_and_tiny_gradients` the bits with and without the key.

**Cost.** A job with such settings that an earlier version saved goes on in its pool with the old floor. So do `trimtab run` on its folder and its forks, since N640.
Servers and hosts of earlier versions cannot read a job that has the key, so finish an upgrade before you submit one. With the key, an expert's first gradient in steps 2 to 4 overflows, and that step is redone.

[N500 and N640](n500-small-weights-that-no-key-announces.md) extend this fix.
