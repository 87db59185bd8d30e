# N265: Muon still magnifies the rounding of gradients that are near the floor

**This is open.** It is what the fix of [N260](bug-n260-tiny-gradients.md) left. From `model.init_std = 0.002`, Muon's second update of `q_proj` is off by 20% at `f32`. From 0.001 it is off by 60% at the default precision.

**Cause.** No step of the integers is finer than 2^-38 of the mean gradient, so that a row of the embedding which has long been unused does not overflow by much. Muon scales up a gradient of any size.

**What is left to try.** Only the embedding needs that floor, so Muon's matrices could have a lower one. That has not been tried.

**Test.** `test_muon_is_not_fed_rounding_however_small_its_weights_are` is expected to fail.
