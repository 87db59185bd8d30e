# C9: Conversations from Parquet had their keys sorted

**How it showed.** Tools and tool calls got other tokens than in transformers, and a binary `content` column was trained as base64.

**Cause.** The library's `Row::to_json_value` sorts keys, and writes bytes as base64.

**Fix.** The row's JSON is written in the schema's order. Bytes are read as UTF-8, and refused if they are not.

**Test.** `test_a_conversation_from_parquet_keeps_the_order_of_its_keys_and_its_bytes` in `python/tests/test_data.py`.

**Cost.** Such data sets should be prepared again.
