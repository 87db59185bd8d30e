# The shape of a step

This entry describes the step up to `05e93cc`. [streaming-step.md](streaming-step.md) says why and how it was replaced.

**Problem.** One step must give the same bits on any hosts, threads and plan, catch any row that is lost or
repeated, and still read from top to bottom (`crates/train/src/step.rs`). Most choices here were made by
reasoning, not by building both; where there is a measurement it is given.

**One seating for four exchanges.** A layer trades rows four times between the same pairs of hosts. The sender works
out once which row sits where in which parcel, and tells the receiver each row's slot with the first exchange. After
that both sides turn parcels into a table of slices, one a row, and kernels read and write through it. Threads get
disjoint runs of the table, so there is no `unsafe` and no second copy, and a dropped row is an empty slice. The
alternative, runs of consecutive places in a header, saves 3% of one exchange of four with 512 experts and nothing
with 4,000, where a run is two rows long.

**Every row carries its assignment's number**, 4 bytes in 132. Without it the ledger would tally what the plan says
should have arrived, and could not fail. A test loses, adds and overwrites a row in each of a step's eight
exchanges, and all 24 are refused: by a parcel's size, by slots that do not fill exactly, by a returning row's tag,
or by the books.

**The books close at rank 0, not in the all-reduce.** Hosts report their tallies with their shards. The dropped side
is then tallied from the very records that get published, which an all-reduce of counts could not vouch for. The same
report carries a hash of the host's dense weights and controllers, taken after the update, because only one host saves
each of those pieces. Encoding the state and this hash take 1–2 ms of a tide-8 step.

**A value out of range does not stop a host.** It finishes the step and puts its first fault in a word of its own in
the all-reduce. Stopping at once would look to the others like a dead host, and the job would be retried for ever.
Faults sort in the order of the backward pass, so every number of hosts names the same tensor, and it is the cause
rather than one of the NaNs that follow.

**Pieces are dealt round the hosts** (`piece % hosts`), not cut into runs. With runs, the same hosts would hold the odd
expert of every layer. The price is that nearly every expert moves when a host is lost: 5 MB a host in tide.

**The last slice's statistics** at first had a round of their own, though nothing in the wave waits for them. They now travel with the scan of
the counts (`74426dc`).
