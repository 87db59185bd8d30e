# E3, E4, E6: three faults that come from outside the pool (not fixed)

**How it showed.** The project's records named them: a power cut during a restore of every holder's folder (E3), a store and disks that go back unnoticed (E4), and an earlier release that is started on a later pool (E6).

**What was tried.** Each proposed fix was thought through, and none was built.

- **E3.** A command that restores folders safely would not help those who use `cp` or `rsync`, and is `sync` for the others. [K2](../saving/k2-restore-and-power-cut.md) shows that no program can help once a tool has removed every copy.
- **E4, with one old disk.** The leader sees the same store and disks as after a power cut in which one machine of three has died. So any rule answers in both histories or in neither. Letting rebooted hosts abstain is the rule that answers in neither, and breaks the promise that a pool outlasts the loss of one host.
- **E4, with a snapshot of every machine.** The pool is bit for bit an earlier one. A counter in the archive would show that only if every confirmation waited for the archive, which is optional and may be down. A client that outlives the restore already gets a refusal.
- **E6.** An independent tester of suspected bugs, a model, ran `14289529` on a later pool. It showed an empty queue and removed no file, and the jobs passed `verify` afterwards. That case still holds.

**Test.** E3 and E4 keep their tests that are expected to fail, which the known issues name.
