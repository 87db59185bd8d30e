# ST4, ST5: spot hosts stood in for the stable hosts that three copies need

**How it showed.** An independent tester of spot fleets, a model, made two of three stable hosts slow under a job with `save.copies = 3`. Both were set aside, and the job saved on one stable host and two spot hosts. The spot hosts then vanished and that disk was lost, which three copies are meant to survive. Backoff after standstills of the server had the same effect.

**Cause.** Two rules were in use. Placement wanted `save.copies - 1` stable holders, but chose among the hosts that it was offered. The scheduler, the choice of a generation's hosts, repair, drains, forks and adoption each asked only for one. So every reason to leave a stable host out silently lowered the number of stable copies: backoff, slowness, a dead link, a full disk, quarantine, a notice or a restart.

**Options.**

- The tester proposed to keep a slow stable host as a trainer if the job needs it for copies. A slow processor would then set the pace of every step. Holding copies does not need that, so such a host still stops training, and stays as a holder.
- Counting only the stable hosts that are connected and have room would keep more jobs running. But a full disk would then weaken a step that is shown as saved, which is the same fault again.
- Chosen: one function, `stable_copies_owed`, of `save.copies` and of the stable hosts that are not draining, present or not. The scheduler, the planner of a generation and the inventory's `are_too_few` all use it. A stable host in backoff is taken while the copies lack one, and gets the full time for its listing. If too few can take copies, the job waits and says so.

**A wrong guess.** Dead links seemed to follow from the same rule, since the choice of whom to leave out already asks whether the job keeps its holders. With two stable hosts cut off from three spot hosts, the job then saved nothing in ten simulated minutes: each investigation gave up one stable host, counting on the other. A holder that is known to be cut off no longer counts there, and the spot ends may all go together.

**Tests.** The first five in `crates/chaos/tests/stable_copies.rs`.

**Cost.** A job with three copies saves at the pace of its second best stable disk, and stands while only one has room.
