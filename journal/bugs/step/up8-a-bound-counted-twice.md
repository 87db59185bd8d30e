# UP8. A model with a shared expert gave other bits on two hosts

**Found by** an independent tester of upgrades, a model.

**How it showed.** One random job of 89 had other digests than on one host.

**Cause.** With several hosts, the shared experts' backward pass was a call of its own, which added a second maximum to the gradient's bound. A step that was computed again then got other scales.

**Fix.** A unit counts once. Protocol 15 keeps the two rules out of one generation, and `verify` tries the earlier rule before it reports a difference.

**Test.** `crates/train/tests/step/bounds.rs`.

**Cost.** The protocol is 15, and `verify` may compute a step twice.

**Stored steps.** `test_old_pools.py` verifies, forks and replays steps of `1e2aad9c` that have such bounds.

**Elsewhere.** Deliveries and carried work add whole bounds, the overlapping update reads none, and the PyTorch engine makes the same calls on any hosts.

**Measured later, together with the other fixes up to `ffe6ef0b`.** `examples/quickstart.toml` ran on 8 hosts of a 32-core machine, with a shared expert and 300 steps of 65,536 tokens. The median of five runs was 26.3 s (25.9 to 29.1), against 26.6 s (25.9 to 29.6) for `1e2aad9c`. The digests were equal.
