# SZ2: sound hosts were set aside for links that the job itself filled

**Found by** an independent tester of large states, a model.

**How it showed.** Three hosts trained beside a spare, all at 100 Mbit/s and with no fault. Five were set aside in four minutes, and no step was saved for over a minute.

**Cause.** Round trips were compared without regard to the bytes on a link. A host in two copysets has the longest queue, and so has each newcomer that reads its state. A host that only keeps copies was
likewise blamed for a link that a recovery filled. We found that second case in the simulator, where it made one loss cost five generations and 162 s.

**Fix.** Hosts now report the bytes that they send and receive. When a link looks slow and carries at least 250 kB/s, the leader times a transfer between two other hosts. The seconds in which a link carried a third of the best such
result do not count against it. Comparing with what the others *carry* was not built: they wait for a narrow link, and so carry no more than it does.

**Tests.** `a_newcomer_is_not_blamed_for_the_link_that_its_state_fills` in `crates/chaos/tests/narrow_links.rs` fails without the fix, and `a_link_that_becomes_narrow_among_full_ones_is_blamed` guards the other side.
The tester's case holds, with a step every 4 to 5 s throughout.

**Cost.** Each heartbeat has two more numbers. A test moves half a second's traffic, up to 16 MiB, at intervals that double from 3 s to 13 minutes. A full link that is less than three times as narrow as the others now keeps its place.
Hosts of protocol 14 report no bytes, and are judged as before.
