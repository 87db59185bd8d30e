# N300: an earlier leader's `resume` could reach the store after a confirmed `pause`

**How it showed.** By reading, during the fix of [N82](bug-n82-a-late-attempt.md). A leader's swap that resumes a paused job is held up on its way to the store. The next leader confirms a `pause`, which changes nothing.
The swap then arrives and succeeds, and the leader after that runs the job.

**Cause.** An order that changed nothing wrote the record only while some host had not reported. Otherwise the record kept the value that the late swap expected.

**Fix.** Such an order also writes the record if an earlier term wrote it last.

**Test.** `a_pause_that_changes_nothing_still_stops_the_swap_of_an_earlier_leaders_resume`.

**Cost.** The first order on a job in each term is written even if it changes nothing, and so needs two hosts' disks.
