# A host whose disk could not sync left at once with the last content of its files

**How it showed.** A review suspected that a hand-over counts damaged copies on the hosts that stay. It does not: a test with cut shards on the partner passed unchanged. The opposite was true. A paused job lost its step when one holder came back empty, and the other, whose syncs failed, got a notice.

**Cause.** A disk that cannot sync lists its files as damaged, though they can be read. The hand-over looked only at leavers with intact copies, so it let this one go before the repairer had read it.

**Fix.** If no host has an intact copy and a leaver's is only unsynced, the leaver waits for the repairer, which knows how to read such files.

**Tests.** `a_host_whose_disk_cannot_sync_leaves_with_no_last_copy` and `a_copy_that_is_known_to_be_damaged_lets_no_host_leave` in `crates/chaos/tests/stable_copies.rs`.

**Cost.** Such a host stays until the repair or its notice ends. Damage that nobody has found yet has [its own entry](a-leaver-trusted-an-unread-copy.md).
