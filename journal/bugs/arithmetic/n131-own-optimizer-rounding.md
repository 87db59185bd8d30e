# N131: Muon as a model's own optimizer still got gradients that were rounded for AdamW

**How it showed.** A `model.py` whose `optimizer` returns `torch.optim.Muon` was trained on four partitions. Its second update was 27 to 153% of its norm away from that of the same job at `f32`.

**Cause.** The fix of [T3](t3-muon-rounding.md) looked only at `optimizer.kind`, which such a job does not set.

**Fix.** The probe records whether the model has its own optimizer. Nothing tells what that does with a gradient's weakest directions, so the job rounds at least as finely as with Muon.
Since [N151](n151-gradient-rounded-by-its-neighbour.md), every own model has finer steps than that. An own optimizer still adds Muon's lower floor, its stricter test of a step's resolution, and the second try of the first step.

**Test.** `test_muon_as_a_models_own_optimizer_is_not_fed_rounding` in `python/tests/test_default_precision.py`. Before, its first matrix was off by 36%. Now none is off by more than 2.4%.

**Cost.** Every job with its own optimizer, AdamW included, computes its first step twice. That time was not measured. Beside N151's sums it sends little more:
4.95 MB a step against 4.81 MB, for the model of [N242](../step/n242-estimate-of-an-own-models-bytes.md).
