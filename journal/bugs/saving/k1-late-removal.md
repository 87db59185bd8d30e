# K1: a late removal took the files of a fork that was confirmed

**How it showed.** A sweep's removal was held up in the network for a whole change of leader. The next leader made the fork again under the same
names, and the removal then arrived.

**Cause.** Only the sender checked whether it still led.

**Fix.** Each listing has a fencing token, and a removal carries that of the listing that it was decided from. The inventory that comes before an
import's record, and that of each repair pass, make every host change its token, and wait for a removal that is under way. So no removal that was
decided earlier, by any leader, takes a copy that has been counted since. The hosts issue the tokens, because a term's number could go back with the
store.

**Tests.** `a_removal_that_the_network_holds_up_does_not_take_the_files_of_the_next_attempt` in `crates/chaos/tests/fork.rs`. It also checks that the
files are lost without the token.

**Cost.** Two fields in the file service's messages. A removal that is fenced off is made again in the next pass.

**Attacked.** A late removal of unsaved files still took a step that the next leader adopted, which is [N323](../store/n323-late-removal-of-an-adopted-step.md).
