# More keys, masks and splits were trained on wrongly

**Found by** an independent test (`git show 4a595146:audit/reports/data-and-exports.md`) of the fixes for [conversations](ou3-ou8-conversations-trained-wrongly.md) and [files](ou11-ou14-files-that-are-not-the-corpus.md), made by a model.

**How it showed.** `data prepare` ended with status 0 in each of these cases.

| Input | What was trained | Now |
|---|---|---|
| `context` beside `instruction`, or `input` or `instruction` beside `query` or `prompt` | Answers without a part of their question | Refused, unless the question has that text |
| `system_prompt` | Answers without it | Read as `system` |
| Messages that end with a question, and its answer under `response`, `completion` or `output` | All but the last answer | Refused |
| A completion with `label` 0, `kto_tag` or `weight` 0, or a `label` of `[0, 1]` | The rejected answers | Refused |
| ShareGPT's `bing` and `bard` | Those answers had no loss | Read as answers |
| A `refusal` beside an empty `content` | An empty answer | The refusal |
| `documents` | The template did not get them | It does |
| Token ids with `label`, `assistant_mask` or `label_mask` | The prompts too | Masked |
| `labels.npy` or `attention_mask.npy` beside the tokens | Prompts and padding, with a warning that the file is skipped | Refused if it excludes a token |
| `split=test/` and `testset.jsonl` | The test split | Skipped |
| `train.jsonl` beside `train.parquet` | Everything twice, and so also what is held out | Refused if their first records are equal |

**Cause.** The tracers check that the messages reach the rendering, but only a list of names says what reaches the messages. The same holds for masks and splits.

**Options.** None has a figure, and only the last of each was built.

- Refusing every key that is not known would end the whole kind. But most published records have an id, a source or a score, so it would refuse ordinary data.
- A `context` could be joined to its question. Trainers put it before or after that, and some data sets keep there the page from which a question was made. So it is refused.
  The test for text that the question has already is there because many tables keep a `prompt` beside the columns from which it was built.
- A `label` of 0 beside `messages` stays accepted, since it usually names a class. One beside a `completion` is TRL's verdict.
- Masks in arrays could be applied. That needs rules for pairing files and for where a sequence ends, which records have already.
- Two files with one stem could always be refused. Comparing their first records spares those that only share a name.

**A mistake on the way.** The first fix refused records that had worked, if a key that it now read held `-Infinity` or bytes. Those count only where a template can get them, as `test_a_value_that_no_template_gets_may_be_infinite_or_binary` checks.

**Left as it is.** A template that prints no `tools`, as that of DeepSeek-V3, gives the text that it also gives when the model is served. Text before a lone `</think>` in an earlier answer counts as reasoning,
since data for DeepSeek-R1 has no opening tag either. A set of shards with a gap is read, since people fetch subsets on purpose. A key that no list has is still ignored. NeMo's `answer_start_idx` was the last such key that we knew a trainer to read, and is now heeded.

**Tests.** `no_text_beside_a_question_is_left_out_in_silence`, `rarer_keys_and_roles_give_the_text_of_the_usual_ones`, `an_example_that_a_number_marks_as_bad_is_refused`,
`token_arrays_are_refused_beside_a_mask_that_excludes_some` and `a_table_beside_its_copy_in_another_format_is_refused`, and further cases in the tests of splits and token ids.

**Cost.** A mask that excludes nothing is read once, and Parquet files of conversations have up to seven more columns read.
