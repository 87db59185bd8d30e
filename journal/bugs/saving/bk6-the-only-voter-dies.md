# BK6: the death of the only host that is not drained stops the pool (not fixed)

**How it showed.** An independent tester of the fixes to hand-overs, a model, drained two hosts of three and killed the third. The pool answered 503, although the two still ran. It had answered on `1e2aad9c`.

**Cause.** Since SV11, the last stable host that stays becomes the only voter before another is released.

**Why both cannot hold.** After the drain of b and c, a leader must be able to take over with a alone, since they may be switched off without a word.
To b and c, a host a that has died looks like one that is cut off with such a leader and a copy of the store. If they answered too, two leaders would confirm orders, which was [N1182](../store/n1182-two-stores-at-once.md).
So either the pool stops when drained hosts are switched off, which takes no fault, or it stops when its only other host dies. Only an operator can tell a dead host from one that is cut off.

**The way out.** The 503 names it: start the host, or forget it. `they_can_once_that_one_is_forgotten` in `crates/chaos/tests/drained_voters.rs` shows that the drained hosts then return to service.

**Test.** `drained_hosts_can_return_to_service_while_the_only_other_one_is_down` is expected to fail.
