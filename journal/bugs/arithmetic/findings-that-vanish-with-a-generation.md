# Evidence of wrong arithmetic could vanish, and unchecked work could count

**Found by** a reviewer of the design, a model, from reading. We then reproduced both halves, in the simulator and in a test of the step, each with its fix switched off. Neither was shown on real processes.

**How it showed.**

- A host that was always wrong was caught just after a loss had ended its generation. Nobody was quarantined, and the doubt lived only in its checkers' memory.
- Both neighbours of such a newcomer in the ring died before its first sample. The next generation counted all shares, and **the step had a wrong digest.** The loss of its checker alone was not enough, by our reading because it then disputes the samples that it checks itself.

**Cause.** A finding was a generation's fault like any other. A host reported only its first, the leader dropped those of an ended generation, and a lost host hid those that it had.
Lots counted only from a host that had been checked, but shares had no such condition. A newcomer's first unit was also a sample only if it fell in its generation's first pass.

**Fix.**

- A host reports a finding apart from its generation, and repeats it to every leader until it is in the job's record and the register. The job gets a driver for that even if it has no hosts.
- Every assignment carries a count of the job's findings, and a host drops all work from before it changed. Hosts likewise count the discards for a mere doubt, so one that was away cannot bring doubted work back.
- The host whose sample is disputed has doubts too, and a disputed sample no longer counts as a check.
- A host is sampled from its first unit until one has been checked. A token chunk that has passed its hidden states on is a sample even if no gradient comes back.
- The steward ends a pass as soon as an unchecked host that has taken work, or its checker, is out. Shares name the hosts that were unchecked at the pass's end, and count only if each of those vouches for itself in its own share.

The reviewer proposed to leave out only the unchecked host's share. That is not enough on whole layers, where its hidden states and gradients are in the sums of every other layer.
Mending the ring would save those passes, but a host that has ended its samples would have to begin again for a new checker. We did not build it.

**Tests.** `no_work_counts_that_has_passed_a_host_which_was_never_checked` in `crates/train/tests/step/replay.rs`, `a_host_that_is_caught_between_two_generations_is_quarantined` in `crates/chaos/tests/progress.rs`, and unit tests of the shares, the offers and the leader.

**Cost.** A report, an order and a field of protocol 17. A pass begins again if it loses a newcomer or its checker before the newcomer's first sample is settled, which is early in that pass. In a job's first step every host is such a newcomer.
