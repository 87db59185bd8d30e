# E49: a slight delay was blamed when all processors slowed down

**Found by** a review of [L17](l17-blamed-for-a-shared-slowdown.md), which left this part open.

**How it showed.** A host whose link gained 45 ms was left out if every processor became twice as slow at the same time.

**Cause.** The job's lateness was charged to any mild symptom. Only the disks had a measure that showed a shared slowdown.

**Fix.** The leader now remembers, with each timed run of steps, how starved the median host's threads were and how late its timers. A wait for another host raises neither. While one is 1.35 times its usual value,
and for 5 s more, no lateness is charged to a mild symptom.

**Test.** `a_delay_that_begins_when_all_processors_slow_down_is_not_blamed_for_it` in `crates/chaos/tests/liveness.rs` was expected to fail, and passes unchanged.

**Cost.** A mildly slow host is found later on machines whose load keeps changing. Severe symptoms count as before.

**Limits.** Clocks that fall alike on all machines show in neither measure. The row's other half, [N322](../scheduling/n322-no-fast-third-disk.md), stays open.
