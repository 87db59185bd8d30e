# S8, A6: a step was added after `pause` had answered, and later taken back

**How it showed.** A job was paused at step 3, with step 4 durable and not committed. The store went back while the hosts with the pause were away,
and the job was then paused at step 4. After another loss it was at step 3.

**Cause.** The leader adopted the durable step although the register listed a submission that its record lacked.

**Fix.** [Witnessed records](../../decisions/store/witnessed-records.md). No step that was not witnessed is adopted until the record has every order that the register
lists.

**Tests.** `a_pause_that_turns_up_late_neither_adds_a_step_nor_takes_one_away`, in `crates/chaos/tests/forgotten/`.

**Cost.** None beyond that of witnessed records.
