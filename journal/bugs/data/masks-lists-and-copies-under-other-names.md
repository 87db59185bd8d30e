# Masks, lists and copies under other names

**Found by** a model that tested `data prepare` as a user. Each case trained wrongly, with status 0 and no warning.

| How it showed | Cause | Fix |
|---|---|---|
| A record with `text`, `input_ids` and `labels` had a loss on its prompt. | `datasets` keeps the old columns when it tokenizes, and `text` came first. | It is refused until `--field` chooses. So is a conversation beside such tokens, which the first fix had missed. |
| A `prompt` or `completion` with a list of messages as JSON or Python text was trained as that text. | Only `messages` was checked for it. | It is refused. An answer may still be a dialogue, unless that begins with an answer. |
| An answer with `loss_weight` of 0, or one that a record's `loss_mask` excludes, had a loss. | Those keys were not listed. | The message's keys are heeded, and the record's are refused if they exclude an answer. |
| `shift_labels`, `response_mask` and the like were ignored beside `input_ids`. | Only listed names were read. | Any key whose name speaks of a mask, labels, weights or targets is refused if it excludes a token that the known keys train. |
| `data (1).jsonl` was read beside `data.jsonl`, so held-out text was trained on. | Only suffixes such as `.bak` marked a copy. | Such a name is refused if the size and the first mebibyte are the other file's. |
| A last answer under `answer` was lost, and `held_out.jsonl` was trained on. | Those names were not listed. | They are now. |
| Alpaca's original table, which also has a `text`, was trained whole although `--chat-template` was given. | `text` comes first. | It still is, but with a warning. A template may also be given only so that exports have it. |

The first refusal goes by the columns' names, since Parquet would otherwise fetch every token only to learn that no mask excludes one. So a corpus with harmless `labels` beside its text now needs `--field text` too.

An unknown mask is refused and not heeded, because its name does not say whether it is shifted by one token. It passes if either reading agrees with the known keys.

**What remains.** Data that was prepared from such files before is not marked, since nothing in it tells them apart. The names of other trainers' keys are from memory.

**Tests.** The last four of `whole_conversations.rs`, the last three of `ordinary_files.rs`, and `a_chat_template_that_meets_no_conversation_is_warned_of`.
