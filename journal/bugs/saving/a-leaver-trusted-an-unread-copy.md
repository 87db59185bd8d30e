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
