# N381 and N382: the checks of each step missed late mixing of the experts' output, and a shared trust ratio

**How it showed.** One model scaled an MoE layer's output by its mean square over the batch in steps 4 to 6 (N381). One optimizer used the median of its tensors' ratios of weight to gradient from step 4 on (N382). Both jobs ended as done.

**Cause.** In the short passes the experts answered zeros, and any product of those is the same in every batch. The other tensors beside a watched chunk had their weights and gradients scaled by one factor, which kept their ratio.

**Fix.** The experts answer with a function of each token's row. The weights and the gradients are scaled by two factors.

**Tests.** `output_of_the_experts_mixed_in_some_steps` and `optimizer_that_shares_a_trust_ratio_later` in `python/tests/test_research_late.py`.

**Cost.** One `tanh` for each layer of a short pass.

**Attacked.** A maximum over the batch of the experts' output, and the least of the trust ratios, were both stopped.
