# UP7. Steps that `14289529` had sealed had two values of `busiest_host`

**Found by** an independent tester of upgrades, a model.

**How it showed.** For 339 of 450 steps, the figure changed if `layers` was asked for too.

**Cause.** Its formula had changed, and the format of the sealed summaries had not.

**Fix.** That format is now 2. For an earlier file, the figure and the summaries are worked out from the records.

**Test.** `the_busiest_host_of_an_earlier_format_is_not_used`.

**Cost.** For steps that an earlier release sealed, that field and the dashboard's plots read the whole records, and not about 1% of them.
