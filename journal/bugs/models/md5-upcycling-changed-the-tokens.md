# MD5. `upcycle` changed how text is split

**Found by** an independent tester of published models, a model.

**How it showed.** With SmolLM2, 228 of 800 texts got other tokens.

**Cause.** The files were copied, but transformers chooses a tokenizer's class by the model's type too.

**Fix.** Both folders are read as `data prepare` reads them. If they differ, the new one gets the dense class's rules and tokens in its own files. Templates now also see the tokens that only a class names.

**Test.** `test_every_route_to_a_model_gives_the_tokens_of_transformers`, on 24 random folders.

**Cost.** A tokenizer that `data prepare` refuses can no longer be upcycled.
