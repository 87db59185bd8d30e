# KN6. A time in nanoseconds from Parquet was trained as an integer

**Found by** an independent tester of connectors, a model.

**How it showed.** A tool call's `timestamp[ns]` became `1704153600000000000`, and an infinite number `null`.

**Cause.** Times were told by the library's value, in which nanoseconds are a plain integer.

**Fix.** The column's type decides. A number that is not finite is refused, as it is in JSON.

**Test.** `a_value_that_json_cannot_spell_is_refused`.

**Cost.** None was measured.
