# T4: Bits changed under one version of the arithmetic

**How it showed.** A job that `c29676d` had saved resumed silently under `4fcd48e`, and ended at a digest that neither build gives alone. `verify` failed its sound steps.

**Cause.** `ce97d98` changed the last bits of the gradient's norm, and left `NUMERICS_VERSION` at 5. The golden jobs were too few to notice, and their digests
had been edited in place before.

**Fix.** The version is 6, which also covers [T1](t1-few-targets.md), [T3](t3-muon-rounding.md), [T6](../balance/t6-aux-weight.md) and [T8](t8-stale-scales.md).
The golden digests are keyed by version, and an entry is never edited. Six golden jobs are new: one clips at a hidden size of 256, and the others use Muon,
have a loss mask and an auxiliary loss, overflow, round nothing, or follow a fall of the gradient. Three of them change if the four fixes above are taken out.
They were not run on `c29676d`.

**Tests.** `golden::digests` in `crates/train/tests/step`, and `a_job_of_the_last_arithmetic_is_exported_and_forked_from_its_gradient_log_but_never_resumed` in
`crates/cli/tests/end_to_end/old_version.rs`, on a folder that `4fcd48e` saved.

**Cost.** No job of version 5 resumes. It can be read, exported and forked, and a fork with no changes [carries it over](../../../docs/guide/forks.md#after-an-upgrade).
`verify` checks its files, but neither recomputes its steps nor replays its log. Hosts and servers must be upgraded together.
