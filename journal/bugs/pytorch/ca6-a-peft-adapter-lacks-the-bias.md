# CA6. A PEFT adapter of a steered model lacks the bias

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** After saving and loading the adapter, logits differed by up to 0.34.

**Cause.** PEFT saves only tensors with its own names.

**Fix.** None yet. It is a known issue. The merged model keeps the bias. Writing the routers' state beside the adapter is untried, and needs a hook in PEFT's `save_pretrained`.

**Test.** `test_a_steered_model_with_adapters_is_saved_with_its_bias`, an expected failure.

**Cost.** None was measured.
