# N1233: with GLM's `{% generation %}` templates, an export ran on past a tool call

**How it showed.** An independent tester fine-tuned with TRL's `glm4moe_training.jinja`. The mask was right, but the export did not stop at `<|observation|>` or `<|user|>`.

**Cause.** The fix of N1127 looked for such tokens only in templates without blocks.

**Fix.** If a user's text directly follows a block, the special tokens that end the blocks of an answer and of a tool call are listed as `turn_openers`.

**Test.** `test_generation_stops_where_a_generation_block_opens_the_next_turn` in `python/tests/test_tokenizer_folders.py`.

**Cost.** Such data sets must be prepared again, in a new folder, for their exports to stop there. Their tokens, masks and digests stay the same.
