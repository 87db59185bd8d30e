# KN2, KN3. A table in one JSON object was told by sizes

**Found by** an independent tester of connectors, a model.

**How it showed.** A table of pandas beside a picture or a second table was trained as raw JSON (KN2). A folder of code with a large `package-lock.json` was refused (KN3), which the fix of CT12 had caused.

**Cause.** Sizes and neighbours decided whether an object was a table.

**Fix.** Its shape decides: a column or rows with the text's field, numbered columns or rows, or rows under `data`. Sizes no longer matter, though an object of any shape that is the whole source is still refused.

**Test.** `an_object_is_a_table_by_its_shape_whatever_lies_beside_it`.

**Cost.** Each JSON file that is one object is read once more.
