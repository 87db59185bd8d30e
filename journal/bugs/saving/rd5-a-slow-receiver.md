# RD5: one staying host with a narrow link made a hand-over lose the job

**How it showed.** An independent tester of the fixes to saving, a model, found it. One of three receivers had 2 Mbit/s. The notice ran out, although the hand-over took 1.1 s when that host was dead.

**Cause.** Receivers took files in turn, and a copy that was slow never failed, so it was never made again.

**Fix.** A last copy goes to the receiver with the least on its way. It is also sent to another once it has taken a second, and four times as long as other copies suggest, or half of the time that was left. That receiver then gets no more.
A fixed limit alone was not used, because it would double the load of a sender whose own link is narrow.

**Test.** `a_receiver_with_a_narrow_link_costs_no_hand_over` in `crates/chaos/tests/departures.rs`.

**Cost.** Some files are sent twice.
