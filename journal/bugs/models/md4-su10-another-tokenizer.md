# MD4, SU10. A job took data with another tokenizer than its model

**Found by** an independent tester of published models, a model, and by one of suspected bugs.

**How it showed.** A folder with only `vocab.json` and `merges.txt` took any data. Data without any of the model's merges was taken too.

**Cause.** Only the vocabulary of `tokenizer.json` was compared, and a missing file counted as agreement.

**Fix.** A new job also compares merges, the normalizer, the pre-tokenizer and the model's options. The rules of the file and those of its class both pass. The older files of a BPE are read, and other forms are refused.

**Test.** `test_a_job_takes_only_the_tokens_of_its_model` and `test_a_tokenizer_that_cannot_be_read_is_not_taken_on_trust`.

**Cost.** A folder with only `tokenizer.model` must be converted first, unless the data is token files without a tokenizer.
