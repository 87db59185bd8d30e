# N200: a drain that is given or undone without a quorum does not outlive its leader

**How it showed.** In seed 7002 of `audit/orders.py --faults triple`, on `570433e`, a leader that had not yet heard enough hosts confirmed `drain --undo`, and showed the host as idle.
Its term ended 0.1 s later, and the next term showed the host as drained. Unlike in [N4](bug-n4-drain-without-a-quorum.md), the store lost nothing after the order.

**Cause.** Without a quorum no revision is written, and the order is confirmed all the same. That it outranks the newest revision is noted only in the term's memory (`has_drain_order`), since the store's list of hosts
has no revision number for a drain. The next term's `add_hosts_of_revision` therefore drains every host that the revision lists as draining. If the store had gone back before the order, it also returns every other host to service.

**Tests.** The cases `N200` and `N200_old_store` in `audit/known_issues/faults.py`, which are expected to fail. In the first, no disk loses anything.

**What is left to try.** The leader could refuse such orders until it has a quorum, or the store's list could keep the revision that each drain was given at, as it does for a forgotten host. **This is open, and neither has been tried.**
