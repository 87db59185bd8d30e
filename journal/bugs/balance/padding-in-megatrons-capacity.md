# Padding pushed real tokens out of Megatron's capacity (TB2)

**Found by** an independent tester of the connectors, a model.

**How it showed.** With `moe_expert_capacity_factor = 1.0` and padded sequences, Megatron dropped 0.9 to 1.1% of the real assignments, and 0.5% at 1.1. The router's own counts showed none of it.

**Cause.** Padding was dealt round all experts whatever their load. The real tokens' capacity and the padding's share are each rounded up, so their sum passed Megatron's capacity.

**Fix.** Padding is spread over the room that the real tokens have left, without a synchronisation with the host. The tester's five shapes now drop nothing.

**Test.** `only_in_megatron`, in `test_an_adapter_on_two_ranks`, has three such batches at a factor of 1.0.

**Cost.** A few more small operations in each padded pass, which were not timed.
