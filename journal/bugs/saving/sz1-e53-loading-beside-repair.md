# SZ1 and E53: loading and repair shared the one link to a lost host's state

**Found by** an independent tester of large states, a model.

**How it showed.** One of four spot hosts was killed, with links of 100 Mbit/s. The experts served after 32 to 35 s. With a kill every 35 s, no step was saved.

**Cause.** The host's one partner sent about 200 MB to the new owners, and the same to repair. TCP gave each half, so both ended only after 35 s.

**Fix.** A load that takes three quarters of its bytes from one holder, and would need over 20 s, says so in its reads. That holder then holds back other reads of state, for up to 28 s and never after a notice.
In the tester's case the experts serve after 19.6 s.

**What failed.** Six times as many reads at once gave 25 s in the simulator, but 30 to 37 s with real TCP, which favours repair's long transfers. A rest of 3 s after each 256 KiB of a copy was too little on the simulator's links, so a copy now halts. Loading from repair's new copies was not built, since its eight files
at a time mostly arrive together at the end. More partners would add pairs of hosts whose loss is fatal.

**Tests.** `experts_serve_within_30_s_although_repair_shares_the_only_link_to_their_state` in `crates/chaos/tests/narrow_links.rs`, and those in `crates/checkpoint/src/files/precedence.rs`.

**Cost.** A read has one more byte. Repair's bytes pass later, partly beside the first step. If the load is late for its own processor or link, repair waits up to 28 s in vain.

**E53 is open.** With a kill every 35 s the experts now serve after 24, 27 and 30 s, but only one of three periods had a saved step. A save needs a second copy of the lost state, which must also pass that link or be sent again.
`a_step_is_saved_within_30_s_although_the_lost_state_passes_one_link_twice` is expected to fail.
