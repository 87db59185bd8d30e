# AR11: `verify` did not read the whole forms of a step

**How it showed.** An independent tester of the archive, a model, damaged both copies of one, and `verify` passed.

**Cause.** It read only the files that manifests name.

**Fix.** It also reads the whole forms that the hosts have. One that is yet to be written is no problem.

**Test.** `verify_reads_the_whole_forms_of_a_paused_step`.

**Cost.** `verify` reads up to one more state for each step with a gradient log.
