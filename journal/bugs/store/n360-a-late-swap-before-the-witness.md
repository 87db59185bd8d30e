# N360: an order that found its job unwitnessed did not stop an earlier leader's swap

**How it showed.** In an attack on the fix of [N300](n300-a-late-swap.md). A new leader had not yet witnessed a paused job's record, and confirmed a further `pause`. An earlier leader's swap that resumes the job then still succeeded.

**Cause.** An order that changes nothing never wrote a record that waited to be witnessed. It witnessed that record, and was confirmed.

**Fix.** If an earlier term wrote the record, such an order counts as a change. Like any other, it is refused with 503 until the repairer has witnessed the record, and its next attempt is written.

**Test.** `a_pause_that_finds_its_job_unwitnessed_also_stops_the_swap_of_an_earlier_leaders_resume`.

**Cost.** Just after a change of leader, such an order may need another attempt.
