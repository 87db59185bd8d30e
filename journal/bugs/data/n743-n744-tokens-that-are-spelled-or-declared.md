# N743 and N744: an end of a turn that the template spells, and added tokens beside `tokenizer.json`

**How they showed.** An independent tester of the fixes of [N729](../models/n729-the-end-of-a-turn-in-an-export.md) and [N728](../models/n728-added-tokens-with-other-numbers.md) used `--separator` with a template that spells `<|im_end|>`, and `generate` never stopped (N743).
`init.path` accepted data with two added tokens swapped, if only the folder's `tokenizer_config.json` declared them (N744).

**Cause.** The data set kept the tokenizer's `eos_token` only if the template had that word. The folder's added tokens were read from `tokenizer.json` alone.

**Fix.** It is also kept if the template has its text. The tokens of `added_tokens_decoder`, or else of `added_tokens.json`, are compared too.

**Tests.** `test_generation_stops_at_the_end_of_a_turn_that_the_template_spells` and `test_weights_are_refused_if_the_files_beside_their_tokenizer_have_other_numbers` in `python/tests/test_tokenizer_folders.py`.

**Cost.** Such conversations must be prepared again for their exports to stop. Jobs that were admitted before are not judged again.
