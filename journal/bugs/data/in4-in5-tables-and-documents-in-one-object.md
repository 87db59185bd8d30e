# IN4, IN5. A table in one JSON object was trained as text, and small documents were refused as tables

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** A table with a NaN, with named rows or with lists for its columns was trained as raw JSON (IN4). A folder of small documents with a list under `data`, or of translations with `messages`, was refused, although `1e2aad9c` took it (IN5).

**Cause.** The test of a shape could not parse NaN, and wanted numbered rows. It also judged each file alone, although tables and documents share some shapes.

**Fix.** A shape is that of a table, of a document or of either. Rows count only if they are most of the object. Five or more small files of an unclear shape are documents.

**Test.** `an_object_is_a_table_by_its_shape_whatever_lies_beside_it` and `many_small_objects_are_documents_unless_only_a_table_has_their_shape`.

**Cost.** It remains a guess. Up to four documents of an unclear shape are refused, and five small shards of such a shape are read as text, as in `1e2aad9c`.
