# E17. The default arithmetic put Muon's update outside our tolerance

**Found by** a reader of the project's records, a model. No comparison with PyTorch had a model that was wide enough to get the default.

**How it showed.** At a width of 256, with 4,096 words and 8,192 tokens, these were the worst tensor's differences from PyTorch in the second update. The tolerance is 15%.

| Arithmetic | Difference |
|---|---|
| The default | 15.4% |
| The sampled head alone | 15.4% |
| 7 bits alone | 3.5% |
| `int16` | 1.7% |

**Cause.** Muon makes a gradient's weakest directions as strong as any, and the sampled head's noise fills those.

**Fix.** A new job with Muon gets `int16` and the whole head. The study of loss has passed the two cheaper forms only together, so 7 bits go too.

**Test.** The jobs `wide-muon` and `wide-adamw` in `python/tests/test_default_precision.py`.

**Cost.** Such jobs lose all that the [sampled head](../../decisions/arithmetic/sampled-head.md) and [bytes](../../decisions/arithmetic/products-of-bytes.md) had gained in speed. That was not measured again.

**AdamW keeps the default.** [Three paired seeds at this width](../../decisions/arithmetic/loss-of-cheaper-arithmetic.md#at-a-width-that-gets-the-default) cost 0.07 ± 0.18% of held-out loss, against a limit of 0.3%.
