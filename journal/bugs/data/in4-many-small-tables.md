# IN4 again. Five or more small JSON tables were read as text

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** The tokens were those of the raw JSON.

**Cause.** Every sure shape of a table needed two rows. A table with named rows and no `text` column has no sure shape at all.

**Fix.** One numbered row, or one row under a header, now makes a table.

**Test.** `many_tables_of_one_row_are_refused`.

**Cost.** A folder that is mostly documents of just those shapes is refused.

**Named rows.** `{"en": {"title": ..., "body": ...}, "fr": {...}}` is both a translated document and what pandas writes for named rows, byte for byte, so this first stayed open.
But the shape need not be guessed: it is now refused, with the remedy for each reading, and so are columns that are lists. Only keys that are languages still make it a document, which keeps IN5's translations.
Comparing the rows' names between files was rejected, since shards may repeat them. The test is `many_small_tables_with_named_rows_and_no_text_column_are_refused`.
