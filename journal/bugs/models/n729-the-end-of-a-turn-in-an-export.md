# N729: `generate` did not stop after conversations that were prepared with `--separator`

**How it showed.** An independent tester prepared conversations with a line break as the separator. The export's `eos_token_id` was null.

**Cause.** `config.json` got only the token that follows each document, and not the chat template's `eos_token`.

**Fix.** It gets both, as a list if they differ. Some classes take only one, so for a job's own model the list is `trimtab.end_of_text`, and goes into a `generation_config.json` as in [N723](n723-a-class-that-computes-with-its-eos-token.md).

**Test.** `test_generation_stops_at_the_end_of_a_turn_whatever_the_separator` in `python/tests/test_tokenizer_folders.py`.

**Cost.** The `eos_token_id` of such an export may be a list.
