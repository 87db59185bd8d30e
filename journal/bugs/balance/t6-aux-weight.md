# T6: A loss mask multiplied the weight of the auxiliary loss

**How it showed.** On the same tokens, the balance term's gradient was 27 times as large if only the answers had a loss.

**Cause.** The term's coefficients were multiplied by the tokens, and the whole gradient was then divided by the targets.

**Fix.** They are also multiplied by the share of targets, which is now counted before the pass ([T1](../arithmetic/t1-few-targets.md)). The ratio is now 1.00.

**Test.** `a_loss_mask_does_not_change_the_weight_of_the_auxiliary_loss` in `crates/train/tests/step/rounding.rs`. Before, its norm was 10 times too large.

**Cost.** Such jobs get other bits ([T4](../arithmetic/t4-numerics-version.md)).
