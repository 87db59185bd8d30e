# CP6, G4. Copies that were on time were sent again, and then none was

**Found by** an independent tester, a model, on real processes.

**How it showed.** A step that needed 18 s of two links took 32 s beside a tiny second job, and one that needed 22 s took up to 33 s with one staying host. In G4, one idle host of the previous release let a running job keep the links for 30 s.

**Cause.** A copy that shared its link with seven others was compared with a small one that had had it alone. After half of the notice, every copy to a single target was repeated over the partner's link, which was just as full. And one earlier host anywhere in the pool made all copies count as arrived.

**Fix.** `rescues.rs` measures each sender's bytes a second over all its copies. Nothing is repeated while that pace will do, and then only over a link that has carried four times as much as it does now, or over an untried route. Only a copy to an earlier host goes without reports, and it is trusted for a sixth of the time.

**Wrong guesses.** The simulator refuted four first versions. A copy that a new leader joins reports all its bytes at once, which looked like a wide link. A copy that was given up still takes its share, so the link seemed to have room for the next, and all were repeated three times. A leader that is cut off sees every copy stand still. And a hedged copy receives more bytes than its file has, so capping the count made it stand still.

**Tests.** `no_copy_is_sent_twice_while_its_sender_is_on_time_or_no_link_has_room` and `the_silence_of_an_earlier_release_puts_a_host_behind_only_after_a_while`.

**Cost.** A narrow receiver is put up with if it will just do. A job gives up its unsaved steps if earlier hosts have finished too little after a sixth of the time.
