# A stable host left with the only good copy, since nobody had reread the other

**How it showed.** A review found that a hand-over counts any copy which its host lists as intact. In the simulator, a paused job lost its step when the shards of one holder were overwritten at their full length, and the other holder got a notice and lost its disk.

**Cause.** A stable host with a notice may only be restarting, so no file that another stable host has is copied. Spot hosts and drains are not affected, since they wait for a fresh copy, whose receiver checks the hash.

**Options.**

- Copying every file would move a whole disk at each restart.
- Rereading every staying copy has no bound. A third of a 260 GB state takes three minutes at 500 MB/s, which is longer than most notices, and leaves no time to copy what is found.
- Chosen: the staying hosts reread the copies that will be alone, each job's newest first, for a third of the time that is left and at most 10 s. What they find is marked, so the next inventory shows a last copy, which is handed over as usual. Last copies that are known go first.

That shifted the timing of `a_join_discards_nothing_of_a_step_that_is_overdue`, which showed a fault of its own: a successor was given up after 15 s although its hosts were only slow over their step. That was fixed first.

**Test.** `a_copy_whose_damage_nobody_has_found_lets_no_host_leave` in `crates/chaos/tests/stable_copies.rs`.

**Cost and limit.** A stable host's restart takes up to 10 s longer, and one more inventory. What cannot be reread in that time still counts unread. Losing it takes two faults of one file's two holders, which `save.copies = 2` never covered. `drain` a host whose disk will not return.

## Closing that limit

With a partner whose reads hang, the same scene still lost the step. Now no deadline lets a stable host go while a copy that it leaves alone is unconfirmed. The partner rereads without a limit, and the leaver sends its own copy of what
the partner's mean pace will not reach within half of the notice. A copy that was seen to arrive needs no rereading, since its receiver has checked the hash.

Our first version sent everything once the partner was late. Both then worked on the same first files, and the sending added nothing unless the reads hung.

**Cost.** A stable host with more than its partners can reread takes its whole notice to restart, and makes copies that are surplus afterwards. The tests are `nor_does_one_that_cannot_be_reread_within_the_notice`, which fails without this,
and `a_leaver_sends_only_what_its_partner_will_not_have_reread_in_time`.
