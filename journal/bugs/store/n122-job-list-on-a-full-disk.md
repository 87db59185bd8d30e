# N122: a disk at its `--disk-mib` refused the register's list of jobs

**How it showed.** It was found by reading, and then shown by its test. With most disks at their limit, no new checkpoint of the list could be written,
and a revision has room for the changes of only 1,024 jobs.

**Cause.** [D15's fix](../saving/d15-surplus-copies.md) lets only the files that record orders and commits pass a disk's capacity. The checkpoint came with
[K4's fix](k4-only-256-jobs.md), and was not among them.

**Fix.** It is now.

**Test.** `the_files_that_record_orders_and_commits_may_pass_the_capacity` fails without the fix.

**Cost.** A host may pass `--disk-mib` by the size of that list.
