# N384 and N385: the guards stopped a model with a growing set, and one that samples

**How it showed.** A global set that grew beyond 1,024 items failed the job with "SEEN changes in step 5" (N384). A model that called `torch.multinomial` in steps 4 and 5 was told that it mixes sequences (N385).

**Cause.** The fix of N240 covered lists and dictionaries, but no sets. Passes without randomness had no value for `multinomial`, so its draws depended on a token's place in the batch.

**Fix.** A large shared set is not looked at. Without randomness, `multinomial` gives the likeliest choices.

**Tests.** `set_that_grows_large` and `tokens_drawn_in_some_steps` in `python/tests/test_research_late.py`.

**Cost.** A change of such a set's size is no longer noticed. `randperm` is left as it is, because the identity would hide a shuffle of the batch, so a model that permutes each sequence's positions anew may still be told that it mixes sequences.

**Attacked.** A growing set in a class, and draws from `Categorical`, both matched plain PyTorch.
