# C10: A tokenizer in the style of Llama 2 got a space every 64 KiB

**How it showed.** `▁the ▁header` was stored as `▁the ▁ ▁header` wherever the text had been cut into pieces, even in short documents.

**Cause.** Each piece was encoded as the start of a text, to which such a tokenizer adds a mark.

**Fix.** A cut moves back to the end of a document if the piece has one, so only documents of over 32 KiB are cut. A piece that continues a document is encoded after
one more character, whose tokens are then left out. That needs no knowledge of how a tokenizer marks a start. The sample for training a BPE is cut as before, and
a data set of three sources with `--vocab 2000` kept its digest.

**Test.** `test_cutting_text_into_pieces_changes_no_token_where_a_tokenizer_marks_the_start` in `python/tests/test_data.py`, with a normalizer and with a pre-tokenizer.

**Cost.** Such data sets should be prepared again. A run of over 32 KiB with no white space is still cut, and no token spans that cut.
