# Y18: the Python client dropped values

**How it showed.** `None` in `model.args` gave the model its default, `inf` there was refused with a wrong cause, and `Pool.queue()` lacked
the columns that its first row lacked.

**Cause.** `None` was skipped, `Infinity` is not JSON, and a table took its columns from one row.

**Fix.** `None` under `model.args` is refused by name. Numbers that are not finite are written as transformers writes them. A table has the
columns of all rows.

**Tests.** `test_an_argument_may_be_infinite_and_cannot_be_none` and `test_a_table_has_the_columns_of_all_its_rows` in
`python/tests/test_own_models_at_length.py`.

**Cost.** None that was measured.
