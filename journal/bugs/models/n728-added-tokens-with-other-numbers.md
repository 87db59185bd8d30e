# N728: `init.path` accepted data that gives the added tokens other numbers

**How it showed.** An independent tester swapped `<|user|>` and `<|assistant|>` in the data's tokenizer. The job was accepted, and its held-out loss was 2.89 in place of 0.08.

**Cause.** Only the two vocabularies were compared, and added tokens need not be in those.

**Fix.** A new job is refused if both tokenizers have an added token under different numbers. A token that only one has is allowed, since reserved tokens are often renamed.

**Test.** `test_weights_are_refused_for_data_that_gives_added_tokens_other_numbers` in `python/tests/test_tokenizer_folders.py`.

**Cost.** None for jobs that were admitted before, which [are not judged again](../upgrades/n713-admitted-job-refused-for-its-init-folder.md).
