# FL1 to FL10: what the new method got wrong

**Found by** a model that had half an hour to break [the accounting of records](../../decisions/data/accounting-for-records.md) with files of its own. FL1, FL2, FL7, FL9 and FL10 came with that change.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| FL1 | A row with an empty `text` was stored as the id in its column `conversation`. | Any candidate with a value was the fallback. | Such a field is one only where the record has no other candidate. |
| FL2 | Padding that only `position_ids` marked was trained on. | Each pad was a sample, and a sample's first token counts for no mask. | Samples of one token are dropped, since nothing in them is predicted. |
| FL3 | A `test.jsonl` under a card's `data_dir` named `training_data` was trained on. | The folder's name decided the split. | Names count from that folder on. |
| FL4 | The folder of one subset lost the splits of its card. | Only the source's own card was read. | A card up to three folders above counts too, though not on S3. |
| FL5 | Masks within objects, with nulls, as roles or as a batch of one passed beside token ids, and `skip` was inverted. | Only flat lists of numbers were judged, by other rules than a conversation's. | Any value is judged, and `keys.rs` has the words for both. |
| FL6 | A message's `images`, a record's `image_path` and a mask within `metadata` passed. | The same | The same |
| FL7 | The metadata of WildChat, OASST and OpenHermes was refused, and so was an empty answer in CSV. | One word of a key sufficed, as did any four words of a value. | All of a key's words must speak of the loss, unless one is `mask` or `loss`. A flag must tell answers apart, and keys such as `source` only describe. |
| FL8 | Sources that `--from` added broke a Unigram tokenizer's ties otherwise. | The data set did not record how its scores were read. | It does, outside its digest. |
| FL9 | A fork to new data and a new length was refused for a mixture that nobody had set. | An earlier fork had written out the shares of the old length. | They are recognized by the parent's length, and forgotten with it. |
| FL10 | Under Gemma 4's template, an empty last result had a loss. | The results ended with the last one that had a tracer. | They end with the last message of a tool. |

FL7 shows that values alone cannot tell a flag from metadata. So there is a list of words that describe, but a word that it lacks leads to a refusal and not to a wrong token.

**Tests.** Five of `accounts.rs`, from `published_metadata_passes_and_a_mask_or_an_image_within_it_does_not` on, with `a_result_without_words_has_no_loss_either`; `default_shares_that_a_fork_wrote_out_follow_a_new_length`; and `test_ties_between_unigram_splits_fall_as_in_transformers`.
