# TK3. A hand-over waited for each of its receivers' syncs

**Found by** an independent tester, a model, on real processes.

**How it showed.** With syncs of 4 s on the staying hosts, two leavers lost the kept steps among 0.8 MB. With syncs of 0.1 s they lost 1,138 of 3,012 small files. Their links were idle.

**Cause.** A copy held one of its sender's eight slots, and everything less urgent, until its target had synced twice.

**Fix.** The target says at once when a last copy has arrived with the right hash. That frees the slot and the link, with or without a leader. A sender may have 64 such copies open.

**Test.** `slow_syncs_of_the_receivers_leave_no_link_idle`.

**Cost.** A receiver may sync 128 files at once, within the same bound on its memory.
