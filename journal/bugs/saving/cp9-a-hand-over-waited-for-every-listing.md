# CP9. No copy began until every host had listed its files

**Found by** an independent tester, a model, on real processes.

**How it showed.** An idle spot host could not be dialled. The leavers sent nothing for 8 s, and a step that needed 20 s of their 25 was lost.

**Cause.** Every inventory of a hand-over waited for all hosts, for up to a third of the notice.

**Fix.** Once a leaver and a receiver have answered, the first inventory gives other hosts a thirty-second of the time, and other leavers an eighth (`stragglers.rs`). Later ones wait for the leavers, and once for each host that may have their files.

**Test.** `a_host_that_cannot_be_called_delays_no_hand_over`.

**Cost.** If a partner is slow to list its files, a leaver begins up to eight copies that were not needed.
