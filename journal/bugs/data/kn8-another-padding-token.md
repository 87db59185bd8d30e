# KN8. A repeated `data prepare` ignored a new padding token

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** It exited with 0, and exports lacked the token.

**Cause.** The test for the same data set left out the named tokens.

**Fix.** They are compared where both have recorded them, so the folder is refused as another data set's. A data set of `1e2aad9c` has not recorded them, so its `dataset.json` is written again, with the same digest. An unfinished upload is no longer reused for other names.

**Test.** `a_data_set_with_another_padding_token_is_another_data_set`, `an_earlier_data_set_that_is_prepared_again_gets_its_padding_token` and `test_an_export_has_the_padding_token_of_its_own_data_set`.

**Cost.** Later exports of the jobs on such a data set name its padding token too. With keys that may only read S3, it stays as it is, with a warning.
