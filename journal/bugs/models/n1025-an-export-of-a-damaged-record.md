# N1025: an export took its `config.json` from a damaged record

**How it showed.** It was found by reading the fix of [N816](../saving/n816-a-fork-of-a-damaged-record.md), and then shown on real processes. With `top_k = 2` turned into `3` in a record without a checksum, `export` succeeded, and wrote a model that computes something else.

**Cause.** The configuration is made from the record, which was not compared with the manifest's fingerprint.

**Fix.** The server makes that comparison, and refuses `config.json` and `tokenizer_config.json`. `export` writes the weights alone, says why, and ends with status 1.

**Test.** `an_export_of_a_job_whose_record_is_damaged_has_the_weights_and_no_config`.

**Cost.** The folder's other files must come from the export of a job with the same model and data, even if the damaged key is none of theirs.
