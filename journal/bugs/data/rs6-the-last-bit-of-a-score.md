# RS6: the last bit of a Unigram score

**Found by** a model that tested the program as a researcher.

**How it showed.** With t5-small's tokenizer, 440 of 7,521 tokens of a text of dashes differed from `AutoTokenizer`'s, and up to 0.08% of real text.

**Cause.** A class of transformers reads the scores exactly, and the wheel of `tokenizers` up to a bit off. Our encoder copies the wheel on purpose. The older one, which encodes conversations, is exact in our build, so it had the opposite mistake for a folder without a class.

**Fix.** `scores.rs` spells the scores anew for whichever encoder would read them otherwise than transformers. The stored file stays as it is.

We first gave all such text to the older encoder, which took 43.8 processor seconds for 24 MB in place of 2.8. It remains only for a score that has no spelling, and none of t5-small's 32,100 lacks one.

**Test.** `test_ties_between_unigram_splits_fall_as_in_transformers`, two of whose four cases failed before.

**What remains (FL11).** A model that tested this fix found that an export names no class, so its tokenizer reads the scores rounded, and now breaks ties otherwise than its data. The stored file could have scores that both kinds of reader take exactly, but that changes the digest of such data sets, and we have not checked that every score has such a spelling. `test_an_export_breaks_the_ties_of_a_unigram_class_as_its_data_does` is expected to fail.
