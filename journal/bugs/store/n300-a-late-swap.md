# N300: an earlier leader's order could reach the store after a later one was confirmed

**How it showed.** By reading, during the fix of [N82](../api/n82-a-late-attempt.md). A leader's swap that resumes a paused job is held up on its way to the store. The next leader confirms a `pause`, which changes nothing.
The swap then arrives and succeeds, and the leader after that runs the job. Likewise a leader that was frozen with a `drain` in hand could write it after the next had repeated and undone it.

**Cause.** An order that changed nothing wrote the record only while some host had not reported. Otherwise the record kept the value that the late swap expected. The list of hosts named no term, so it could return to that value.

**Fix.** Such an order also writes the record if an earlier term wrote it last. The list of hosts ends with its writer's term, and every order for a host writes it.

**Tests.** `a_pause_that_changes_nothing_still_stops_the_swap_of_an_earlier_leaders_resume` and `a_drain_that_is_undone_stops_the_swap_of_an_earlier_leaders_drain`.

**Cost.** The first order on a job in each term is written even if it changes nothing, and so needs two hosts' disks.
An earlier version cannot read the new list of hosts, and takes it for lost.

**Attacked.** An order that came while the new leader had yet to witness the job's record was still confirmed without a write ([N360](n360-a-late-swap-before-the-witness.md)).
