# CN1, CN2, CN3. Settings changed the tables that `model()` gets

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** `--set 'model={seq_len=32}'` and `sweep --vary` sorted the keys in `model.args`, so another model was built. Python ignored an empty `model.args`.

**Cause.** The fix of MD14 merged tables but the order of keys still replaced them. A sweep printed its values anew. Python's list of empty tables lacked this one.

**Fix.** The order follows the parser's `is_replaced`, a sweep keeps the text of such a table, and Python passes it on.

**Test.** The unit tests of `key_order.rs` and `grid.rs`, and `test_empty_arguments_of_a_model_replace_those_of_the_file`.

**Cost.** None.
