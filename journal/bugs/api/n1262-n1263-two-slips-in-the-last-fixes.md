# N1262, N1263: two slips in the last fixes

**How it showed.** Independent testers found both on `f95ed55`, before it was released.

- **N1262.** No job with `model.code` could start, since its workers lacked `trimtab._folders`. The audit and CI failed in the same way.
- **N1263.** A job that was submitted again could store a job file of twice the limit.

**Cause.** The fix of N1241 imported that module in a file that the program embeds, and was tested without rebuilding the program (N1262). The size was checked before the fix of N1200 put the first probe back (N1263).

**Fix.** The module is imported only where an export is loaded. The size is checked last.

**Tests.** Every test that trains a user's own model shows N1262. `the_first_probe_counts_toward_the_size_of_a_job_that_is_submitted_again` shows N1263.

**Cost.** None.
