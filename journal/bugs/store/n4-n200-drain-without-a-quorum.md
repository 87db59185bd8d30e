# N4, N200: a drain that was given without a quorum was in the store alone

**How it showed.** A leader that had heard too few hosts confirmed a drain. When the store was lost before it had heard enough, the host trained again. In seed 7002 of `audit/orders.py --faults triple`, on `570433e`,
a mere change of leader undid a confirmed `drain --undo`, since the newest revision still listed the drain (N200). It undid a drain too, if the store had gone back before that was given.

**Cause.** No revision can be written without a quorum.

**Fix.** Such an order goes to a file of its own on every present host, and is confirmed once two have it. A leader that finds the file obeys it, unless the register has a later order for that host, and removes it once a revision
has taken it in. Each order has a time, which is later than that of every order that its leader knew. Refusing such drains would have been simpler, but a test demands that they work.

**Tests.** `a_drain_that_was_given_without_a_quorum_outlives_the_store`, `a_drain_that_was_given_without_a_quorum_to_an_old_store_outlives_its_leader`,
`a_drain_that_was_given_without_a_quorum_gives_way_to_a_later_order` and `a_drain_that_was_ended_without_a_quorum_stays_ended_under_the_next_leader`.

**Cost.** There is a new kind of file, and a revision has a time for each host that was ever drained. Without a quorum, a drain gets 503 unless two hosts are present. Between two leaders that heard nothing of each other, their clocks decide
which order was the later. A leader that hears none of the hosts with the file learns of the order when one returns.

**Attacked.** Other hosts being away under the next leader, and forgetting the drained host, broke it, which is [N321](n321-drains-that-came-back.md).
