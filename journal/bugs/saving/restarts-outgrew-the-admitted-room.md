# Restarts outgrew the room that admission had asked for

**How it showed.** After the fix of [ST2 and ST3](st2-st3-second-copies-filled-the-stable-disks.md), a job with a gradient log on 16 spot hosts still stood for good in 2 of 2 runs, once all of them had vanished. Its three stable disks of 172 MiB had 1.1 times the admitted room. They held 147, 117 and 80 MiB: 145 MiB of snapshots, 48 MiB of logs, and 145 MiB of the same step's whole forms. A third run got through, on only two stable hosts at a time.

**Causes.** Admission asks for a sum over the stable disks, with each file once. Five things did not keep to that. The first two were read from the code, and the others were seen in the simulator.

1. A log could go on only on hosts that had all of it and were in the new generation's copysets. Otherwise the chunk was stored again, although a stable host had it. That happened if the first spot hosts to return were too few to use every stable host, if a stable host was left out as full, and if the mover had parted the log's files. Such a second form can go only after two more commits.
2. Each trainer wrote to one stable host, whatever its room. One trainer put everything on one disk.
3. Full hosts came back one by one, each after its own 3 s. A save that needs them all was tried on each in turn, for good.
4. A full host stayed out until it had twice an owner's whole save free. With few trainers that never happens, so the job waited for a retry, which takes 30 s and doubles at each loss.
5. Nothing moved while somebody read the job. One open reader kept it standing for good.

By calculation the figure was also short by one save's snapshots: a generation that goes on from whole forms, as after a pause, saves twice before the log is given up.

**Wrong guess.** The parted logs had been taken for the likely cause. They are one of three ways to the first. The simulator also ignores a `save.snapshot_every` among a script's settings, so the earlier test had run no log at all. The first version of the new test had the same mistake, and thereby showed causes 3 and 4, which need whole saves.

**Options.**

- A larger figure alone would refuse jobs that fit, and leaves causes 2 to 5.
- Moving a log's files together does not help a log on a host that the generation does not write to.
- Going on from whole forms that are stored already was in place, and fails in the same three ways.
- Always copying logs, and never sending whole forms, would be one mechanism fewer. It sends a third more bytes, and later, which the limit of 30 s on narrow links has no slack for. It was not measured.
- Chosen: where a stable disk lacks the room for all that a generation may bring it, logs are planned like frozen files, by the same code (`state/jobs/stable_room.rs`). They stay on the hosts that have them, and a holder copies what it lacks. A surplus copy can be removed at once. Each trainer then gets up to eight copysets, whose stable hosts are dealt by room. The mover keeps a log's files together. Full stable hosts come back together, and as soon as the mover has finished. State may leave a crowded disk under a reader if the job lacks room, and the reader then lists the disks again.

**Result.** The tester's case holds in 3 of 3 runs, on disks of 179 MiB by the new figure. After each of its three losses they hold 64 to 81 MiB. In the run that got through before, two held 105 to 153 MiB, and one nothing. In the simulator a job with a log met no full disk in five losses on 1.05 times the admitted room. With that room split 3:5:7, the smallest disk cost it four restarts.

**Tests.** `a_job_goes_on_in_the_admitted_room_however_often_all_spot_hosts_are_lost`, `a_job_that_was_paused_and_stored_whole_goes_on_in_the_admitted_room` and `a_reader_keeps_no_job_from_its_room_and_finds_the_files_that_have_moved` in `crates/chaos/tests/stable_copies.rs`. The changes were not measured one by one.

**Cost and limits.**

- Admission asks for an eighth of the state more if there is a log, which is under 5% of its figure.
- Tight disks get more and smaller files.
- The first save after a loss of all spot hosts may still meet a disk that second copies have filled, which costs a restart or a few.
- A job without a log holds three whole steps, so it has no slack in the admitted room. On 1.11 times that, the simulator's job restarted about 20 times in five losses, and in another run stood for 121 s, since the wait for a retry doubles and is never reset. The next section has the fix.
- A `verify` or a fork could miss a copy that was moving, which [was fixed later](a-reader-missed-a-moving-copy.md).

## A job without a log

Its next save begins before the oldest of its three steps has been removed, so admission now asks for a fourth. The wait of a job that has no hosts is now its own, and begins anew at 15 s once a step has been saved.
Resetting each disk's wait would have been wrong, since that also keeps a job which runs well from restarting for a disk that is too small.

| In `a_job_without_a_log_goes_on_in_the_admitted_room` | Generations, of at most 20 |
|---|---|
| Neither | 36 |
| The new wait | 33 |
| A fourth step | 12 |
| Both | 12 |

These are one run each, and the job stood for 30 s in none. So the room is the fix, and that test's disks grow with it, since they are a share of what is admitted. The wait serves the jobs that were admitted earlier, and has a test of its own.
**Cost.** Admission asks for up to a third more for such a job.
