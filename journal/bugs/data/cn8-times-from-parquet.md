# CN8. A date in a tool call from Parquet was trained in another spelling

**Found by** an independent tester of clients and connectors, a model.

**How it showed.** `2024-03-05` became `2024-03-05 00:00:00.000 +00:00`.

**Cause.** pyarrow had inferred a timestamp, which the library prints in its own way.

**Fix.** Times and decimals in a conversation are refused, with their key.

**Test.** `a_time_in_a_conversation_from_parquet_is_refused`.

**Cost.** Such files must be converted again.
