# A cut beside a normalized end-of-text token changed a few tokens

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** Documents of over 64 KiB that spell `</s>` differed from transformers by three tokens.

**Cause.** A cut was checked and then moved before the token. A piece that ended with its spelling was also taken to end a document.

**Fix.** Places in and just after the token are no candidates, and only a marked end is one.

**Test.** `test_a_cut_beside_a_normalized_end_of_text_token_changes_no_token`.

**Cost.** Such text gets other tokens than before.
