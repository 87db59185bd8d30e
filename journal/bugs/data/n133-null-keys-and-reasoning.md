# N133: Null keys and reasoning reached a chat template otherwise than in transformers

**How it showed.** An attack on the fixes of C9 and C13 gave 220 published templates two conversations, with null keys as Parquet makes them, and with a `reasoning` key.
In 78 cases the text differed from that of `apply_chat_template`, with exit status 0. Qwen3's template, for one, left the reasoning out.

**Cause.** Before it renders, transformers drops a message's null keys, and copies its reasoning to `reasoning_content` and `thinking`. `data prepare` did neither.

**Fix.** It now does both (`normalized` in `template.rs`).

**Test.** `test_null_keys_and_reasoning_reach_a_template_as_in_transformers` in `python/tests/test_data.py`, which failed before.

**Cost.** Such conversations get other tokens, so `docs/guide/data.md` lists them among the data sets to prepare again.
