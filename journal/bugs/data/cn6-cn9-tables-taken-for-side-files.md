# CN6, CN9. A table was taken for text or for a side file

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** The file of pandas' `to_json()` was trained on as raw JSON. A small CSV shard with a malformed first row was skipped whole.

**Cause.** Any single object counted as text, and any error in the first row as a missing field.

**Fix.** An object by itself, or a large one among objects, counts as a table without the field. A header that has the field makes a table.

**Test.** `a_table_in_the_form_of_one_object_is_refused` and `a_small_shard_whose_first_row_is_malformed_is_refused`.

**Cost.** Several such tables of under 64 KiB each still pass for a folder of JSON documents.
