# E12. An update or a choice of experts that was always wrong passed every check

**Found by** a reader of the project's records, a model.

**How it showed.** In a test, one host of three decayed its weights too much, and the step was saved although every unit was checked.

**Cause.** Both were computed twice, but with the same instructions on the same host.

**Fix.** No bit of any job changes.

- Before an update, the next rank computes it too, from the chunk's state and gradient (`state/repeated.rs`). If they differ, the rank after that decides, by the rule for units.
  That covers the mean gradient, the optimizer and the working copy, for both engines. It is done with a `checks.one_in` below 32, on probation, and in a step that confirms a divergence or a dispute.
- For one run of tokens in `checks.one_in`, the second choice of experts uses the portable instructions. That needs no second host.

**Tests.** `checking_every_unit_finds_an_update_that_is_always_wrong` was an expected failure. `a_host_whose_updates_are_always_wrong_is_named_if_there_is_a_third` and
`choices_of_experts_that_are_always_wrong_are_found_even_on_one_host` are new. The last spoils the fast instructions' results through a hook, so it does not show that a real fault would spare the portable ones.

**Cost.** An update that is checked is computed four times in place of two, and about 14 bytes travel for each of its weights. Other jobs send nothing more. The time was not measured.

**What remains.** At the default share no update travels. One chunk can have gigabytes, so a sample would stall a step on a narrow link. The sample of units finds a processor that also errs there.

## The arithmetic between the units

The correction of the bias, the ranking of groups, rerouting, the rounding and adding of rows, and the norm still had no second host, even with `checks.one_in = 1`.

**Fix.** No bit of any job changes, and the verdict is that of units.

| Work | How another host repeats it | Share by default |
|---|---|---|
| A correction of the bias | A new kind of sample in the cross-check's ring ([`calculation.rs`](../../../crates/train/src/sampling/calculation.rs)): the steering's progress and the round's statistics | 1 in 64 |
| A choice under a group limit | The same, with the scores of up to 128 tokens | 1 in 64 |
| Rerouting | The same, with the scores and the room that each rerouted token of a run met | 1 in 64 |
| The sums of rows | The same, with the rows and factors of 128 tokens | 1 in 4,096 |
| The rounding of rows | It is now part of a token chunk's recording, so no further values travel | 1 in 64 |
| The gradient's norm | With the update, whose message has the gradient already | Only where updates are repeated |

Each kind's first calculation after a start is a sample, so a host that is always wrong in one gets no step saved. The bias that a leader sends also has a checksum now.

**Options.** Rows at the units' share would send 1/64 of all returned rows again, about a hundredth of the tokens' traffic, hence the square. Having every token holder correct the bias too would send each of them all statistics, in the path that every round waits for.
Neither was built. A checked calculation does not vouch for a lot, since a host can be right in those and spoil every unit.

**A wrong guess.** We took `checking_every_unit_finds_a_bias_that_is_always_wrong` for a test of the correction. It spoils the leader's message, after the correction, so it is the checksum that makes it pass.

**Test.** `a_host_that_is_always_wrong_between_the_units_is_named` spoils each of the six through a hook. The norm is tested with `checks.one_in = 1`, and the others with 64 as well.

**Cost.** By the shares above, about 1/64 of the routing's statistics and 1/4,096 of the returned rows travel once more. With `checks.one_in = 1` all of them do. The time was not measured.

**What remains.** No other host repeats the held-out loss, which changes no saved step, the `aux` controller's coefficients, or the adding of integers. Those were not attempted.
