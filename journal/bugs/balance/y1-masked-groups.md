# Y1: with DeepSeek-V2's published routing, assignments got a gate of zero and no drop was published

**How it showed.** A stock `DeepseekV2ForCausalLM` with `topk_method="group_limited_greedy"` gave 43% of its assignments a gate of exactly 0.

**Cause.** That router ranks groups by their best expert, and the job knew only DeepSeek-V3's best two. It found no group limit, took the masked scores for the
scores, and let the bias choose masked experts.

**Fix.** `GroupLimit` has both rules, and the probe says which one the router uses. The job now answers the router's choice of groups too, so the router's own mask
never hides a chosen expert. For any other mask, the trial makes the choices of a large bias, and refuses the job if a gate is then zero. The table of classes also tries
each family's published routing.

**Tests.** `test_groups_that_are_ranked_by_their_best_expert_give_no_gate_of_zero` and `test_a_mask_that_a_bias_would_lift_is_refused` in
`python/tests/test_own_models_at_length.py`, and `choices_match_masking_and_a_stable_sort`.

**Cost.** Two more short forward passes in the trial, and a field in the probe. For a job with this routing that an earlier version saved, see
[N150](../upgrades/n150-old-job-with-groups-could-not-be-forked.md). `steer` still refuses this routing.

**The table.** All 63 classes were run again. Qwen4Moe keeps its earlier row: this time its third loss differed from the plain loop's by 4e-4, with the same digits under `4fcd48e`, so its other
two tests did not run. In that step two of a token's scores lie 3e-8 apart, which rounding can reorder. With those two swapped, the plain loop has the job's loss to 6e-7. It passes the trial.
[N501](../pytorch/n501-plain-pytorch-differs-from-itself.md) has since confirmed the tie.
