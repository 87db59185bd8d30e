# EX7, EX8. Conversations from Parquet had other text than from JSONL

**Found by** an independent tester of other people's files, a model.

**How it showed.** Tool calls had other tools' arguments as `null`, and a value of the JSON type was trained as a quoted string.

**Cause.** Rows were converted without their schema, and nulls were removed only at the top of a message.

**Fix.** `parquet_json.rs` walks the schema with the row.

**Test.** `a_parquet_struct_does_not_have_the_keys_of_other_rows` and `parquets_json_type_is_json_at_any_depth`, which failed before the fix.

**Cost.** An argument that really is null is left out too, since a struct cannot tell the two apart. The JSON type keeps it.
