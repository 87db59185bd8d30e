# A fleet was stopped on an old count of its copies

**Found by** `a_fleet_that_stops_or_restarts_leaves_both_copies_on_its_stable_hosts`, once, on a crowded machine. A spot host was killed just after a short job had ended, and `cluster down` left some of its shards with one copy.

**Probable cause,** from reading. The leader stops once no job is short of copies, by the count of the last repair pass. That pass may be ten seconds old, and so older than the job's files.

**Fix.** It first asks for repair passes, and trusts only a count from one that began after the stop did. That test shows it, though not in every run.

**Cost.** Stopping a pool whose spot hosts are evacuated takes two passes longer.
