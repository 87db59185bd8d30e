# SV11, OR3. `drain` released voters that the pool needed

**Found by** independent testers of saving and of orders, which were models.

**How it showed.** Two of three stable hosts were drained beside spot hosts. Once they were stopped, the pool answered 503.

**Cause.** Draining hosts keep their votes to make three, and a release did not look at votes.

**Fix.** A host is shown as drained only while the present hosts that stay are a majority of every set of voters that a new leader would need. If only one stable host stays, it becomes the only voter, by a joint revision, once another is otherwise ready to go. Merely keeping such hosts draining would have made a drain that used to end wait for good.

**Test.** `crates/chaos/tests/drained_voters.rs` and `the_last_host_that_stays_votes_alone_once_another_is_drained`.

**Cost.** Such a drain takes two more revisions. One whose host stands in for an absent voter waits, and says so.
