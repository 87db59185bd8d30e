# PU4, PU10: the mask was found by comparing prefixes

**Found by** a model that tested `data prepare` with files in the shapes of other trainers.

**How it showed.** All 100 of Gemma's `tool_responses` got a loss (PU4). Gemma 4's generation prompt ends in an empty thought, so neither a thought's opening nor an answer's leading `<` had one (PU10). Calls with reasoning or before a later question were refused under the templates of gpt-oss, Qwen3.6, Gemma 4 and GLM-4.7.

**Cause.** An answer ran from where the prompt and the whole text parted to where the conversation so far ended. That needs each to be a prefix of the whole, and nothing foreign within a turn.

**Fix.** `turns.rs` finds each text by its tracers, and compares only the template's own words after the last of them. See [the decision](../../decisions/data/accounting-for-records.md).

**Tests.** `accounts.rs`, from `a_tools_result_has_no_loss_within_an_answer` to `a_template_that_looks_at_the_end_of_a_text_gets_its_mask`.
