# RS6: the last bit of a Unigram score

**Found by** a model that tested the program as a researcher.

**How it showed.** With t5-small's tokenizer, 440 of 7,521 tokens of a text of dashes differed from `AutoTokenizer`'s, and up to 0.08% of real text.

**Cause.** A class of transformers reads the scores exactly, and the wheel of `tokenizers` up to a bit off. Our encoder copies the wheel on purpose. The older one, which encodes conversations, is exact in our build, so it had the opposite mistake for a folder without a class.

**Fix.** `scores.rs` spells the scores anew for whichever encoder would read them otherwise than transformers. The stored file stays as it is.

We first gave all such text to the older encoder, which took 43.8 processor seconds for 24 MB in place of 2.8. It remains only for a score that has no spelling, and none of t5-small's 32,100 lacks one.

**What remains.** A data set does not record the class, so sources that `--from` adds have the scores of the stored file as the wheel reads it.

**Test.** `test_ties_between_unigram_splits_fall_as_in_transformers`, two of whose four cases failed before.
