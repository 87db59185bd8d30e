# The `rules` in the report of an earlier job did not repeat it

**Found by** an independent test (`git show 4a595146:audit/reports/data-and-exports.md`), made by a model.

**How it showed.** The manual says to repeat a job by giving a new one the `rules` of its report. For 12 of 14 jobs of `79db17ff`, that gave other digests.

**Cause.** Their reports said `rules = 0`, and named the rules by the earlier keys, in five other sections. The whole report did repeat a job, which is what the test had checked.

**Fix.** A report's number is now the sum of all rules that the job follows.

**Options.** The keys could leave the report. But a fork's `job_file` may be submitted again, and a key that is `false` keeps it from gaining that rule, which the number cannot say.

**Test.** `a_job_of_79db17ff_keeps_any_mix_of_its_keys`.

**Cost.** None. What is stored stays as it was.
