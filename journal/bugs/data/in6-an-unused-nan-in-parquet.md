# IN6. A NaN that no template reads had conversations from Parquet refused

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** `1e2aad9c` gave the right tokens for such a file, and also for an unused time.

**Cause.** The reader refused such values before the template saw them.

**Fix.** Such a row is rendered twice, with the largest and the smallest number in place of those values. It is refused only if the texts or the masks differ. A value that fails when it is read was rejected, since every operation of the template language would have to know it.

**Test.** `a_value_from_parquet_that_has_no_spelling_is_refused_only_if_it_is_rendered`. The time in `a_time_in_a_conversation_from_parquet_is_refused` is now one that the template prints.

**Cost.** Such rows take twice as long. A template that only asks whether a decimal equals some number, or is zero, is told that it is not.
