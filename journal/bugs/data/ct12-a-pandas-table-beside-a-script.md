# CT12. A table of pandas beside a script was trained as raw JSON

**Found by** an independent tester of clients, a model.

**How it showed.** A `train.json` of 1 MB beside a script of 14 bytes was prepared as text.

**Cause.** An object was taken for a table only if the source had no text at all.

**Fix.** It is enough that it outweighs the text.

**Test.** `a_table_of_pandas_beside_a_script_is_refused`.

**Cost.** None was measured.
