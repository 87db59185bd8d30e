# CA10. In Megatron-Core, `steer` changed the choice of groups at a bias of zero

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** 13% of the tokens got other experts in eval mode.

**Cause.** With its softmax after the top-k, Megatron ranks groups by sums of logits, and the steering router by sums of probabilities.

**Fix.** `steer` refuses that combination, like other routers that choose in their own way.

**Test.** `test_an_adapter_on_two_ranks[megatron]`.

**Cost.** Such a model needs another score function to be steered.
