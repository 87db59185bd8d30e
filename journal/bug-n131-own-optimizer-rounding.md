# N131: Muon as a model's own optimizer still got gradients that were rounded for AdamW

**How it showed.** A `model.py` whose `optimizer` returns `torch.optim.Muon` was trained on four partitions. Its second update was 27 to 153% of its norm away from that of the same job at `f32`.

**Cause.** The fix of [T3](bug-t3-muon-rounding.md) looked only at `optimizer.kind`, which such a job does not set.

**Fix.** The probe records whether the model has its own optimizer. Nothing tells what that does with a gradient's weakest directions, so the job rounds as finely as with Muon.

**Test.** `test_muon_as_a_models_own_optimizer_is_not_fed_rounding` in `python/tests/test_default_precision.py`. Before, its first matrix was off by 36%. Now none is off by more than 2.4%.

**Cost.** Every job with its own optimizer, AdamW included, sends about one more byte for each parameter, and computes its first step twice. That time was not measured.
