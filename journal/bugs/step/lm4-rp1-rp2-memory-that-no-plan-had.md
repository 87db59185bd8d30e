# LM4, LM4B, RP1, RP1b, RP2: a job passed its memory limit with no fault

**Seen.** Two testers, both models, ran jobs on little more than their least memory. A host passed its limit when a save outlasted the next pass (LM4), after one late loss (LM4B), in a step that was redone with finer scales (RP1, and RP1b in replica groups), and on rank 0 with a large batch (RP2).
A review, by a model too, added that heirs took stripes and new owners loaded state without a look at their room.

**Causes.**

- No plan had a term for a share, a stripe, a load beside the pass or the steward's book.
- A share was packed beside the sums that it was made of. Its buffers had doubled as they grew, so sums of 29 bits took 5 bytes for each weight.
- Replays after a late loss began new sums beside the sealed share.
- The book was encoded into a second copy.

**Fix.** [One budget](../../decisions/step/one-budget-for-memory.md) has the design. In short, a share takes the place of its sums, and becomes sums again for replays. All else is charged to the pass's budget before it is held, and the plan counts the book.

**Found on the way.** Only a microbatch that had never ended could overdraw a room. Once rooms can shrink to nothing, a pass that had only replays left stood still. The test of heirs showed it, and the oldest replay may now overdraw too.

**Tests.** `crates/train/tests/step/no_room.rs`, `crates/chaos/tests/tight_memory.rs`, and `what_is_set_aside_takes_kept_values_then_stored_activations_and_then_rooms`. None of these counts allocations. The testers' cases do.

**Cost.** A leaver asks each heir first, which takes a round trip. The least memory for abyss on whole layers rose from 15,863 to 16,075 MiB on 128 hosts, and from 20,203 to 23,098 MiB with Muon. Admission is unchanged.
