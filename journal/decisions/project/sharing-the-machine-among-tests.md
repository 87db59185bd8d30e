# How the parts of `test.sh` share a machine

## The problem

Six of eight submissions were refused for one failing test, and a run took up to 1,800 s. At `79db17ff`:

- Up to 32 clusters, 10 pytest processes, 32 simulator threads and 32 compilers ran beside `faults` and `audit`, which have deadlines. One study saw a load of 150.
- Where `kernel.sched_autogroup_enabled` is 1, Linux shares the cores among sessions first. Each `cluster up` has its own, while the nodes of `faults` and `audit` shared one with the compilers.
  A process with its own session got nine times the time of one in the crowd, and `nice 19` changed nothing.
- Most crates were built three times in a row, since the features `sabotage` and tokio's `test-util` differ between `cargo build`, pip's build and `cargo test`.
- `cargo test` ran its 61 programs one after another.
- A failure's message could be thousands of lines from the end, which is all that CI shows.

## What was done

Figures are from four cores of a crowded Zen 5 machine, or from all 32 for the cold builds.

| Change | Gain by itself |
|---|---|
| The programs are built together with an example, which brings in the tests' features. | One build of the upper crates less. `faults` can begin before the tests are compiled. |
| pip and clippy build in folders of their own, beside that. | They no longer wait for cargo's lock. The cold build of the tests took 321 s with only 14 cores busy, pip's 312 s after it, and clippy 86 s. |
| pip installs without compiling, and `compileall` then uses every core. | Not measured. The cold install took 330 s on one core. |
| `faults` and `audit` have six cores, and each step has a session. | Not measured. |
| nextest schedules all programs in one pool, with the longest tests first. | Not measured. One test of `witnessed.rs` takes 170 s by itself. |
| The simulator plays a clean run when it is first needed. | A process starts without 5.5 s of them. Under nextest each of some 400 tests would have paid that. |
| pytest collects without the garbage collector, and then freezes what it has. | Each process takes 12.6 s in place of 18.1 s before its first test. |

No test's limit, timing, workload or seed has changed. The tests of Ray took turns by a mutex, and now lock a file. No other state is shared between tests: ports are reserved by bound sockets.

## What it costs

- `faults` and `audit` now run the program that has the feature `sabotage`, as the end-to-end tests always did. Nothing in that program can plant a bug. The Python tests run the one that users get.
- pip's and clippy's folders compile the dependencies again, on cores that were idle then.
- nextest ends a test after 45 minutes, so that a hang has a name.

## The first whole runs

**The aim of 20 minutes is missed.** These are seconds from the start on 32 cores, with a cold build and warm Python packages.

| Step | `b2bb9b3e`, beside other work at a load of 100 to 276 | `6dcae936`, on a machine that was idle after the first minutes |
|---|---|---|
| The programs are built. | 247 | 317 |
| The wheel and the tests' programs are built. | 813 | 618 |
| `faults` has passed. | 932 | 970 |
| The Python tests have passed. | 2,224 | A third had passed after 1,140. |

- In the first run all 1,320 Rust tests outside the simulator and all Python tests passed under that load. We ended the simulator's step by hand, to free the cores.
- The second half of the build leaves most cores idle, at a load of 12. The tests that follow then overload them, at 160 to 220. Starting each test program as soon as it is built would even that out.
- The programs took longer on the quieter machine. We suspect [the compilation of `trimtab-numerics`](../arithmetic/cost-of-the-checks.md#what-remains-and-its-floor), and have not timed it.
- The simulator's 480 tests take 177 s on 20 cores by themselves. Two of them failed on commits whose authors had run them only before a rebase, since any change shifts their draws.

## Rejected

- **One build for pip too.** It would give the shipped program the tests' features, or leave the packaging untested.
- **Stopping the tests' clock when the machine pauses.** That hides what real machines do.
- **Importing `torch._dynamo` only for compiled jobs.** It takes 1.4 to 2.4 s of a worker's start, beside 2.1 to 2.7 s for `torch`. But PyTorch 2.13 imports it by itself at the first call of a custom
  operator, of a dispatch mode or of an optimizer's constructor, and for a module on the meta device. Every pass calls `trimtab::choose`, so each forked worker would import it, where now their parent does so once.
  A gain needs an uncompiled path without custom operators, and the trial would still not share it.

## Two later failures of whole runs

- On `2dc8e8fb`, the test of units failed. It hashes the batch layout as printed, which had gained a field that changes no bit. The field was moved out, and the digest is unchanged.
- On `958b2e00`, the step `known` failed, since a new line of the known issues named no expected failure. That limit now stands in the issue on slow recoveries, which has one.
- On `958b2e00`, `a_sweep_is_trimmed_by_the_pool_and_cancelled_with_one_command` also failed. The diverged run was cancelled, but the one with a tiny rate was not within 240 s, and the log shows no fault.
  A run can fall behind only those that have come as far, as the guide says. That run had a step's lead at the change of leader, and probably kept ahead of the good one on the crowded cores. The log has no later steps, so this is an inference.
  If so, the test assumes an order that nothing ensures. It had passed on `2dc8e8fb`, and 22 further runs on a quiet machine did not repeat the failure.
  Either the test must let the good run get ahead, or a run that leads must be judged at the newest step that a rival has reached.
  We tried a form of the test that pauses the bad run while it leads. Only 2 of 30 copies at once had ended after 130 s, where the old form took 22 s, so it was dropped without finding out why.
  A reviewer, a model, agreed that the old test is wrong, and noted that the bad run could overtake again after one pause.
  **We changed the rule, and left the test as it was,** since a user's hopeless run could escape in the same way. A run that leads in steps now stops if it was behind a rival at that rival's newest step, and its own newest loss still is.
  The first condition spares a run that only overfits as the rival will, and the second one that has caught up.
