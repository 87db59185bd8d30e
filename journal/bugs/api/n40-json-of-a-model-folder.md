# N40: a model folder's JSON could take gigabytes of a server's memory

**How it showed.** By reading, while X10 was fixed. A `config.json`, an index or a tokenizer may have 100 MB, and `[{"":0},{"":0},…]` takes dozens of times its length once it is parsed.

**Cause.** Admission and the export of `tokenizer_config.json` parsed those files whole.

**Fix.** A model folder's JSON is refused if it would take more than 256 MiB, by an estimate from its punctuation. Of a tokenizer, admission parses only the vocabulary,
and an export only the added tokens, the post-processor and one entry.

**Test.** `a_config_that_would_take_far_more_memory_than_its_text_is_refused`. The tokenizer's part has no test of its memory.

**Cost.** None for a vocabulary of up to a million tokens.
