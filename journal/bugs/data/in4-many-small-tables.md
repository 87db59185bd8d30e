# IN4 again. Five or more small JSON tables were read as text (partly open)

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** The tokens were those of the raw JSON.

**Cause.** Every sure shape of a table needed two rows. A table with named rows and no `text` column has no sure shape at all.

**Fix.** One numbered row, or one row under a header, now makes a table.

**Test.** `many_tables_of_one_row_are_refused`.

**Cost.** A folder that is mostly documents of just those shapes is refused.

**What stays open.** `{"en": {"title": ..., "body": ...}, "fr": {...}}` is both a translated document and what pandas writes for named rows, byte for byte. Refusing it would bring IN5 back.
Columns that are lists are as unclear. The expected failure is `many_small_tables_with_named_rows_and_no_text_column_are_refused`.
