# PU6, PU7: the bounds of packed samples

**Found by** a model that tested `data prepare` with files in the shapes of other trainers.

**How it showed.** NeMo's `loss_mask` is about the next token, so the end token never had a loss (PU6). Under `model.document_mask`, attention spanned 21 tokens of TRL's packed samples of 7, and 42 of rows without an end token (PU7).

**Cause.** Only masks with listed names were read, and a row's end was not recorded anywhere.

**Fix.** `seq_lengths` and `position_ids` split a row. Any other list is refused if it tells the tokens with a loss apart, or if it adds up or counts up to the row's length. That refuses NeMo's files, since we could not tell by their values whether every writer shifts the mask. A mask that always excludes the end token gets a warning.

A source whose rows no token sets apart is marked, and a new job with a document mask is refused on it. We did not pack such rows like conversations, which would keep their bounds, since that cuts the ends off long documents in every job.

**Tests.** `packed_samples_are_set_apart_or_refused`, `rows_that_no_token_ends_and_masks_that_never_teach_it_are_told`, and `test_random_records.py`.
