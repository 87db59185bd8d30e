# Fewer crates, fewer keys, and a quick part of the tests

`a3b4286` has everything that this entry removes.

**The problem.** A limit of 6,000 lines on a crate had left 27 crates. Splitting had made private items public, and two dependencies pointed the
wrong way: the protocol needed the training step, and the job file needed both engines and the sandbox. So every change to a kernel rebuilt the
servers. The job file had grown to 97 keys, and the tests had no part that a contributor could run before each commit.

## Crates

There are now 18, on 7 levels. [The architecture](../../../docs/internals/architecture.md#crates) lists them.

| What | Where it went | Why there |
|---|---|---|
| `engine`, `weights`, and both engines' keys, layouts and sizes | `model` | A job is checked and planned from these, with no arithmetic. |
| `placement`, the step's record, and the export of saved chunks | `job` | They are pure functions of a job, which the servers need too. |
| `wire` | `numerics` | The review proposed `train`. But `wire` needs the dev profile's `opt-level = 3` without overflow checks, and `train` should keep those checks. |
| `collectives`, and the part of `Platform` that servers use | `net` | The rest is a host's `Machine`. The review proposed `host` for all of it, but the leader also runs long work on threads of its own. |
| `sandbox` | `engine-torch` | Nothing else starts one. |
| `launcher` | `cli` | Nothing else uses it. Its items are private again. |
| `recovery`, `scheduler` and `metastore` | `coordinator` | They were its pure parts. |

The cost is that the built-in model's memory estimate, in `model/src/native.rs`, now lies in another crate than the allocations that it describes, and that the
offsets of `ModelLayout` are public.

**The leader replayed gradient logs,** for `export` and the archive, which needed the optimizer. It could have been handed a function for that. Instead a host that holds
the chunk's snapshot replays it, as hosts already did for forks and `verify`. The leader checks the hash of what it gets, and one chunk travels in place of a snapshot and its log.

Messages within a step were named by a kind and a bare array such as `[microbatch, layer, 0]`. They now have an `Address`, whose tags on the wire are unchanged.

## Keys

There are now 85, counted as the rows of [the reference](../../../docs/reference/job-file.md).

| Removed | Why |
|---|---|
| `balance.steer.nudge`, `kp`, `ki` and `kd` | With 512 experts the `counts` rule dropped 0.045% and had a held-out loss of 2.8970, against 0.009% and 2.8889 for `margins`. With counts two steps late it was 0.509% and 2.8677, against 0.310% and 2.8587 (at `4e27161`). |
| `balance.capacity_scope` | Since [speculation](../balance/capacity-scope.md), `partition` was at most a little faster. It dropped two to five times as much, and every checker needed a second, looser rule for it. |
| `balance.pid.kd` | Only a test set it. The controller still saves two past errors, because they are part of a digest. |
| `torch.device`, and the sandbox's CUDA paths | Only `"cpu"` was accepted, so those paths had never run. |
| `init.job` and `init.step` | `fork`, or `export` with `init.path`, does this. The server no longer writes weights into a data folder, which had taken two rounds of [security fixes](../store/what-a-pool-confirms.md). |
| `model.digest`, `torch.probe` and `init.digest` | The program fills them in. A job file may no longer set them: the server computes both digests, and the probe is a field of the request. A saved job still shows them. |

The review also listed `balance.group_tokens`. It stays, because scripts may rely on its name.

A saved job keeps its fingerprint, which counted the removed keys. If it had changed one, hosts refuse to train it, since they would compute something else
under the same fingerprint. A test pins four fingerprints that `a3b4286` computed.

## Other things that went

- **Reading steps that `ea8e7e9` saved,** which took a second manifest format and a conversion of chunks. This withdraws a promise. The error names `a3b4286`, which can export or fork them.
- **The emulator,** `bench/emulate.py`. It was never [calibrated](../step/idle-time.md), and every published figure is from real machines.

**What failed.** The error first named `e16754d`. A new test then showed that a pool writes each job's submission again in its own words, with keys that `e16754d` refuses.
So the advice was wrong as soon as this version had been started on the folder. Removed keys are now written back in their old places, and we checked by hand that `a3b4286` then
exports the same bytes. The same test took two minutes, because clients retried that error as if the pool were unavailable. It is now final.

## Adding a controller and an optimizer

We added a controller on the log of the load, and sign descent as an optimizer, each with a test, and then discarded both. Each took three files, and a row in the reference would be the fourth.
Two things had been in the way. A baseline's rule and its dispatch were in different files, and the PyTorch engine would have taken any new `optimizer.kind` for AdamW. Whoever tried it knew the code, so it says little about the documents.

## The tests

`./test.sh quick` runs all Rust tests but the end-to-end ones. On 8 cores of a machine with a load of about 120 it took 374 s and 667 CPU-seconds, of which the simulator's seeds took 172 s. With three groups side by side, as it now runs them, it took 189 s at a load of about 90.

The Python tests were the longest part of the whole suite, and now run one file to a worker. Five workers took 11 minutes for tests whose times add up to 50, at a load of 100 or more. The longest file took 509 s.
No fault test's limits, seeds or workload changed for this.

That run failed two tests that trained on the text of this journal. In one, an edit had left two experts' scores 6e-8 apart, so trimtab and plain PyTorch chose differently. The other needed an expert to fill, and none did. Both now train on the licence.

## Lines of code

Counted [as before](how-much-code.md), there were 57,674 lines at `a3b4286` and 57,557 at `faa6b85`, which includes the fixes that were made meanwhile. The merges, the removals and the typed addresses
above took away about 370. That is under 1%: removed keys need a table of their own, so that saved jobs stay readable.
