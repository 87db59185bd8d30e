# `verify` and forks missed the copies that moved while they ran

**Cause.** State [may leave a crowded disk under a reader](restarts-outgrew-the-admitted-room.md). Reads then listed the disks again, but the checks of `verify` and the links of a fork used the first listing alone.
So `verify` reported a missing copy, and a fork had to be repeated.

**Fix.** `verify` lists the disks again if a file is short, and checks it again if it has a new holder. A fork links such a file where it now lies. Keeping the copies in place was no option, since a reader must not keep a job from its room.

**Tests.** `verify_finds_the_copies_that_move_while_it_runs` and `so_does_a_fork` in `crates/chaos/tests/stable_copies.rs` move every shard by hand at four stages of the request. Both fail without the fix.
The first passed without it at first, because it counted its delay from before the client had begun.
