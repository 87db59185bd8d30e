# KN7. An upcycled or exported Llama tokenizer padded on the other side

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** `LlamaTokenizer` pads on the left, and the new folder padded on the right, which spoils a batched `generate`.

**Cause.** Both write the generic class, which lacks the first one's default.

**Fix.** The table of classes has that default, and both write it out. The tester also named RoBERTa's post-processor and GPT-NeoX's padding token, which were not looked into.

**Test.** `test_every_route_to_a_model_gives_the_tokens_of_transformers` now compares the side too.

**Cost.** Submission reads the folder's tokenizer once more. Jobs that have stored their settings keep them.
