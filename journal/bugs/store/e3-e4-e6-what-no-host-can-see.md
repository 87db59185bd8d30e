# E3, E4, E6: three faults that come from outside the pool (not fixed)

**How it showed.** The project's records named them: a power cut during a restore of every holder's folder (E3), a store and disks that go back unnoticed (E4), and an earlier release that is started on a later pool (E6).

## E3

Nothing was built. [K2](../saving/k2-restore-and-power-cut.md) shows that no program can help once a tool has removed every copy. A command that restores folders safely would not help those who use `cp` or `rsync`, and is `sync` for the others.

## E4, with one old disk

Abstention was built and withdrawn. In `head_is_newest`, a host without a revision in its memory had no vote until all hosts were present.
`one_old_disk_of_three_takes_no_step_away_while_the_other_two_change_places` then showed no wrong answer. But 16 of the other 107 tests in `crates/chaos/tests/forgotten` failed, and passed again with the rule off.
Most of them waited in vain for a status, an order or a step.

No narrower rule exists for that test. Its leader sees the same store and disks as after a power cut in which one machine of three has died, so it answers in both histories or in neither.
To answer in neither stops a pool after an ordinary fault, in order to guard against two restores that bypass the seals.

## E4, with a snapshot of every machine

A counter outside the pool was tried on real processes, as a prototype. It kept the highest revision and sent it with each request, through the header `Trimtab-Revision`. It was not stored in the archive.
The folders of a pool of two hosts were copied at step 30 and revision 34. The job was paused at step 101 and revision 106, and the copies were put back.

The pool then gave 409, but the paused job ran. Within 12 s its revisions had passed the counter, and it answered as if nothing had happened.
A server that read the counter before it led would go on refusing, but nothing brings the pause or the steps back, since no disk has them. The pool would never start after the restore of a whole backup, which the manual promises,
unless an operator overrode it. Every confirmation would also have to wait for the archive, which is optional and may be down. That was not built.

## E6

`14289529` checks no format. Two files that it does read were changed, and both earlier releases were started on the pool.

| Change | Outcome |
|---|---|
| The store's `lock` becomes a folder. | Both fail with "Is a directory", which names no cause. A pool with etcd has no such file. |
| `control/layout.json` gets a value that they do not know. | Both call it damaged, and advise deleting it, which removes the guard. Only pools of `cluster up` have it. |

Neither was kept. Its third check, of a host's identity, advises emptying the folder, and was not tried.
An independent tester of suspected bugs, a model, had run `14289529` on a later pool. It showed an empty queue and removed no file, and the jobs passed `verify` afterwards.

**Test.** E3 and E4 keep their tests that are expected to fail, which the known issues name. The case `E6` shows the empty queue if it is given the earlier program, which CI does not have.
