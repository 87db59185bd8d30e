# N1180, N1181: copies that could not succeed held up two more kinds of repair

**How it showed.** An independent tester of [N998](n995-n996-n998-repair-that-cannot-succeed.md) pointed to both by reading, and a developer showed them in the simulator. In each, one host reached the leader and no other host.

- **N1180.** That host had the only copy of the first file of a job that had lost its record. The job's other files stayed at one copy, beside idle hosts.
- **N1181.** That host had the emptiest disk. The surplus copies of a job were not removed, since each pass spent its time on moving another job's history there.

**Cause.** Both lists were worked through in a fixed order, with a deadline, and neither remembered a failure.

**Fix.** Both now use the record of failed copies that N998 began. Files whose holders have just failed to send come last, and a host to which a copy has just failed is given no history.

**Tests.** `files_of_a_lost_job_that_cannot_be_sent_hold_up_none_of_its_others` and `moves_to_a_host_that_reaches_no_other_keep_no_surplus_copy_from_going`.

**Cost.** After a cut has healed, history can wait up to a minute longer for its move.
