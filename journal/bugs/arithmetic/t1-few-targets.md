# T1: On chat data with short answers, rounding swamped the gradient

**How it showed.** With prompts of 1,400 tokens and answers of 2, held-out loss after 40 steps was 1.837, against 1.511 in the same job at `f32`.
`gradient_norm` was off by up to 31%.

**Cause.** The integer sums are of the summed loss's gradient, and their scales assumed that at least a sixteenth of a masked step's tokens have a loss.

**Fix.** If the data has a mask, the hosts count the step's targets before the pass, in one short all-reduce, and shift all scales by their share.
The guess of a sixteenth is gone. The pass counts the targets again, and a step is refused if the two counts differ.
That job now ends at 1.514, and its norm is within 0.2%.

**Test.** `the_norm_is_right_at_the_first_attempt_when_few_tokens_have_a_loss` in `crates/train/tests/step/rounding.rs`. Before, its norm was 5% too large.

**Cost.** Jobs with a mask get other bits ([T4](t4-numerics-version.md)). Each of their steps reads its sequences twice, has one more all-reduce,
and copies the owners' working copies once. That time was not measured.
