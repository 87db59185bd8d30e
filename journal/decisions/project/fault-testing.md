# Fault testing

The fault tests were written by someone who had not written the runtime, from its promises.
[docs/internals/testing.md](../../../docs/internals/testing.md) says what they check and how to run them.

## Decisions

**One tokio runtime for each simulated process, not turmoil, and not one runtime for all.** With one runtime, a
process cannot be frozen: its spawned tasks keep running, and the frozen coordinator is the fault that fencing exists
for. turmoil has a runtime for each process but ticks them all every millisecond; a seed simulates 46 s on average,
mostly spent waiting for timeouts, so that would be 46,000 ticks for each of 5 to 9 processes. It also has no record
store, and the runtime already had traits for the network and the disk. So each process has a paused runtime that gets
a turn when an event reaches it, and every 25 ms otherwise. That is 90 lines. turmoil was not built for comparison.

**One nemesis for both harnesses.** Faults are written once, against a `Testbed` trait. The simulator tries a fault
thousands of times, and the real runner then shows that its model of sockets, disks and etcd was not too kind. The two
agree on what faults cost, as the table below shows.

**Routing rules, not a proxy, for partitions.** A proxy's own kernel acknowledges every packet, so a one-way cut
through it is not one. A rule that drops packets between two namespaces is.

**Look inside at the swap, too.** We expected clients' histories to catch every planted bug. But the runtime rebuilds
a store that has gone back, so it also repairs a record that an unfenced coordinator has overwritten, and nothing
guarantees that a client looks in between. The simulator therefore also checks each swap as it happens.

**Replay needs two things that we did not guess.** `tokio::sync::watch` wakes its receivers in a random order, and
seeding that needs `--cfg tokio_unstable`; hence `.cargo/config.toml`. And a runtime drops its tasks in an order that
depends on their ids, which count up across the whole program: a seed replayed alone, but not beside other seeds. A
dead process's connections are now closed by the simulator, oldest first.

## Bugs found in the system

All seven were found by the simulator; none gave a wrong digest. Five need the store to lose its memory, which is
where to look for more.

| Seeds | How often | What happened | Fix |
|---|---|---|---|
| 24; now 20, 91 | 23 of 1,500 | A write was cut short between `rename` and the folder's `fsync`. The next epoch saw the name in a listing, counted it as a copy, and committed the step. A loss of power could have taken that copy back. | An inventory syncs the folder before it answers. |
| 910; now 940, 2389, 4307 | 3 of 5,000 | The store was lost while the newest manifest was out of reach. `status` showed the step that the disks proved, 8, to a client who had seen 9. | While the record is behind the disks, `status` and `steps` give the reason and no number. `queue` still lists the job, with a lower bound and no digest. |
| 53 | 1 of about 2,000 | The store was lost, and connections were reset during the survey. The last step could not be checked, so the record was rebuilt at the step before, and shown. | A step that was begun is passed over only if it is known to be unfinished. |
| 7390 | 1 of 10,000 | The store went back by one commit, within one beat of the lease, just as the job ended. No later swap failed, so nobody noticed. | The leader rereads a record once it has come to rest. |
| 24,747 | 1 of 20,000 | A kept step was saved while one rack was down. When it came back, repair took that step, still the newest, for one about to be replaced. Then the other rack was destroyed. | A step that will be kept is repaired at once. |
| 1,009,114 and 1,009,560 | 2 of 10,000 harsh | The store went back, and every copy of one shard was away. The step passed for unfinished, and was computed again. | Beside a manifest with all its copies, a missing shard is lost, and the job waits for it. |
| 1,010,989 | 1 of 10,000 harsh | The store went back by one step, and half the hosts dropped out of the new leader's survey. It showed the old step. The outside audit found the same with a server that came back before its hosts. | A leader answers for a job only once it has seen a disk that could know better. |

A seed is tied to the code and to the list of faults, which has grown since. So we took each fix out again and searched:
the seeds after "now" failed without their fix, as did those of the last four rows just before it. For seed 53's bug, 8,000 seeds found no replacement, so that
fix has no test that is known to fail without it.

Two more faults and a fifth variant later, a review took five of these fixes out again, and the seeds caught none: each now drew another
scenario. They keep their old lists since (`Scenario::among`), and with those caught three. Those for seeds 7390 and 24,747 hang on timing that has changed,
so each now has a test that needs no seed and fails without its fix: `a_last_write_that_the_store_lost_is_made_again`, and
`the_newest_step_of_a_fast_job_is_repaired_only_if_it_will_be_kept`.

**One failure in 372** of `after_sigkill_of_every_process…` left no log. Reading found a race that would give it. If `run` is killed just after it has
spawned its supervisor, the next `run` may look before that one has signed in, and spawn a second; the loser exits after 2 s and takes the command
with it. Holding the first supervisor at its start gave that failure in both of two tries, and in neither once the supervisor inherits the folder's lock until it has
signed in. Whether it was *the* failure cannot be known.

## Bugs found in the tests

Each change was reviewed by the runtime's author, and changed no limit, timing, workload or seed.

- A real round ended half a second after a disk was corrupted, and `verify` rightly named a damaged spare copy. The test
  had demanded that it find nothing. It may now name damage that the nemesis did, and must be clean 30 s later (b3c992a).
- Seed 1,000,247: the nemesis corrupted a file that was still being written, did not count that, and later corrupted
  the only other copy (5ec4609).

## What no test demands

If the store goes back while every host that knows the newest step is away, and the present hosts hold the old step,
nothing that was left could know better, and the nemesis kept those two faults apart. We let them overlap once, for 2,000 seeds
and before the last three fixes: in 3, `status` went back for a while. Every job still finished, with the right digests and
no record changed. Since then hosts keep a register, and the two faults overlap: [an-old-store.md](../store/an-old-store.md).

Also untested: the simulator has at most 9 hosts and no HTTP API; its fastest jobs end before their faults do, which then
fall on a finished job; and the real runner cannot lose unsynced writes. For real machines see
[real-machines.md](../step/real-machines.md).

## Planted bugs

| Bug | First seed that catches it | How |
|---|---|---|
| Commit before the second copy | 0 | `EnoughCopies`, at the swap |
| No `fsync` | 0, and 12 | `EnoughCopies`; and after a loss of power the step is really gone |
| No fencing | 16 | `NeverGoesBack`: the record went from epoch 3, step 5 to epoch 2, step 2 |
| Controller state not restored | 0 | `SameAsCleanRun`, at the first step after a recovery |
| A repeated row | 0 | The runtime refuses the step itself, so the job fails: `Finishes` |
| An old store is trusted | 30 | A paused job runs again |
| An old lease is trusted | 4 | `NeverGoesBack`: step 12 after step 24 |

## Results

At 9885563, after the last fix:

- **10,000 seeds pass**, with 44,604 faults and 128 simulated hours, in 291 s on 10 busy cores (`sim --count 10000`, trace
  `78d5ab76c869c071`). So do 2,000 harsh seeds. Earlier, 2,000 passed with the two-hop exchange.
- **210 real faults pass**, six of each kind, and all 5,404 steps equal one host's (`faults --rounds 6 --parallel 6`). No
  killed process printed another phase marker after the one that it was killed for.
- **Every host wiped in turn**: `steps`, `drops` (2,109 of them) and `export` are unchanged, for a running and a finished job
  on five hosts (`trial wipe`).

Seconds from a fault until two more steps were saved, while the fault lasted. Simulated steps are slower.

| Fault | Real: median, worst of 6 | Simulated: median, worst |
|---|---|---|
| Host killed in dispatch | 0.3, 0.4 | 1.9, 5.5 |
| Host frozen | 4.0, 4.2 | 5.5, 8.7 |
| Leading server killed | 4.3, 4.8 | 6.3, 9.2 |
| One link cut one way | 6.9, 7.3 | 8.2, 12.4 |
| The store's answers cut as a commit takes effect | 11.9, 12.0 | 10.9, 14.0 |
| Store lost | 3.9, 4.7 | 3.2, 8.0 |
| Disk full | 0.8, 1.0 | 2.1, 5.4 |

The rest was measured on the reference job, at 4a5a67d or shortly before.

**From the loss of a host to the next step saved without it**, 20 times each with no spare, on a quiet 8-core machine
(`trial recovery`). A killed host costs about one step, since its sockets close at once. A silent one costs the 4 s timeout too.

| | A step | Killed: median, worst | Frozen: median, worst |
|---|---|---|---|
| tide-8 | 0.9 s | 0.86 s, 0.97 s | 4.70 s, 5.08 s |
| tide-32 | 2.0 to 2.5 s | 1.95 s, 2.55 s | 6.11 s, 6.56 s |

**Three of nine hosts lost** one by one, then 100 steps on six: the busiest host of any window had 1.013x the mean, and all
123 steps equal one host's (`trial attrition`).

**Goodput on tide-8 for 10 minutes**, with a host killed each minute and restarted 5 s later. The goal is 85%. It took three
tries to measure, and they disagree:

| Method | Clean, with faults (tokens/s) | Ratio | Step, clean: median, 99%, worst | With faults |
|---|---|---|---|---|
| At once, sharing 8 cores | 222k, 289k | 130% | 1.15, 1.61, 1.74 s | 0.88, 1.73, 2.11 s |
| One after the other, on one virtual machine | 405k, 335k | **82.7%** | 0.64, 0.88, 0.94 s | 0.76, 1.38, 1.80 s |
| At once, on 8 cores each of a busy machine | 287k, 267k | **93.1%** | 0.85, 2.07, 2.28 s | 0.90, 2.32, 3.25 s |

The first is void: we had given each restarted host a session of its own, and Linux shares out cores by session. The second
misses the goal. There the *median* step, which no fault touches, was 19% slower; we suspect the machine drifted between the
runs, but did not prove it. The third cancels drift, and is what `trial goodput` now does. Its figures were worked out from the saved records, because the
runner was newer than the program and could not read its manifests. In it the median step is still 6% slower with faults, and
we do not know why. Digests equalled the clean run's in all three.
