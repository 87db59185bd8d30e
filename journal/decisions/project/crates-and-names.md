# Crates, names and the coordinator's structure

**The problem.** A review of the code at `ea8e7e9` found three obstacles for a new contributor. Some forty concepts had names of
our own, and "epoch" means something else to every ML reader. The `runtime` crate held the step, the host and the coordinator
together. And 17 of the coordinator's 22 modules formed one import cycle around `Term`, so its two subtlest decisions, whether
the metadata store is current and which step to restore, could be tested only by running a cluster.

None of this work was to change a digest, a promise, or anything that is stored.

## Crates

`exchange` became `net` and `collectives`; `store` became `checkpoint` and `metastore`; `runtime` became `train`, `protocol`,
`host` and `coordinator`; the launcher left `cli`. `protocol` exists so that the host and the coordinator do not depend on each
other. The tests that need both are in `coordinator/tests`, with `host` as a development dependency.

New features then took `coordinator` and `pool` past our limit of 6,000 lines for a crate. The pure part of each became a crate of its
own: `recovery` and `scheduler`.

The cost is that items which were private to one crate are now public. In `protocol`, `recovery` and `launcher` many such fields and
accessors have no comment. We allow that rather than add comments that repeat the name.

The coordinator still depends on `train`, for the step record and for `verify`, which recomputes a step.

## Names

| Before | Now | Before | Now |
|---|---|---|---|
| epoch | generation | keeper | repairer |
| piece | chunk | survey | inventory |
| record store | metadata store | shelf | blob store |
| card | submission | scribe | manifest writer |
| wish | desired state | receipt | commit ack |
| halt | stop marker | roster | membership |
| edition | revision | standing | backoff |
| vouched for | current | seat | last rank |
| patience, silence | timeout | switchboard | mesh listener |
| door | cluster lock | tether | parent watch |

The review proposed "spec" for a card. `JobSpec` already exists and a card contains one, so the code would have read
`record.spec.job.spec`. The launcher's `Engine` (local, Slurm or Ray) became `Backend`, because an engine now owns a model.

**Stored names did not change.** Records in the metadata store, the register, the archive's index and the `.card` file extension
keep the old words, through `serde` renames. The alternative was to write new names and accept both. That would have changed the
hash of every submission and revision, which are content-addressed files that the leader re-encodes and compares.

The renames were made by a script. **It renamed the file `records.db` to `store.db` too,** and the test that opens that file by name
was renamed with it, so no test could have failed. We found it by reading every string literal in the diff. Afterwards we ran a job
for 6 steps with the old program and to step 60 with the new one. It ended with the digest of an uninterrupted run of the old program.

The step's own words went when the step was rewritten: waves, districts, zones, packs and blocks are now microbatches, expert-parallel
groups, batch partitions, token chunks and expert chunks. A last script then replaced these:

| Before | Now | Before | Now |
|---|---|---|---|
| books, tally | token accounting, assignment sum | slice | routing round |
| ledger | drop log | nudge | update rule |
| portion | segment | rivals | baselines |
| loan | shadow expert | home | holder |

The fault tests came last. Their witness is now the recorder, an errand a workload, a blow a disruption, and an ambush a trigger. The register's
"currency" is now `staleness`, and a doubted host is in backoff.

The job keys `balance.slices`, `balance.steer.nudge` and `numerics.factors` keep their names, because saved jobs contain them. So does the
`.ledgers` file extension. The audit's recorded results keep the old names of two checks. The
[glossary](../../../docs/reference/glossary.md) has the terms that remain.

## The coordinator

`Term` both defined the shared state and started the tasks that use it, which was most of the cycle. `server.rs` now starts them.
Seven of its 17 fields were each used by only one or two modules. Three of those did the same thing, which was to remember a key's last value and
serialize its compare-and-swaps; they are now one type, `TermStore`. Neither the modules nor the folders have an import cycle.

| Option for the shared state | Verdict |
|---|---|
| An actor for each of hosts, jobs and the register | Starting a generation reads the grant and sends the assignments at one instant. With actors that would need a protocol. |
| A lock for each | The same problem, plus a lock order. |
| **One lock, with the decisions taken out of it** | Chosen. The tasks gather a snapshot, call a pure function and apply its answer. |

The pure decisions are `register/staleness` (is the store current), `jobs/adoption.rs` (which step to restore) and `jobs/blame.rs`
(which host to leave out, and whether the job has failed). Their unit tests include the cases that
[simulator seeds once found](../store/an-old-store.md). Every write of a job's record now asserts that its step, generation and version do not go
down, and that a saved step does not change.

**The register stays.** The review proposed to replace it with an explicit `trimtab recover`. That would give up two promises: that a
lost store is rebuilt without an operator, and that a rolled-back store cannot revive a paused job or a revoked token. Its rule and its
limit are now the first two paragraphs of `register/mod.rs`.

**This did not make the coordinator smaller.** Separating a decision from its I/O adds a snapshot type and the code that fills it,
and every new file has its own imports. We also looked for options to remove from the host, the server and the launcher, and found none:
each flag is used by a benchmark, by the launcher itself or by a documented deployment. [A later entry](how-much-code.md) counts the lines.
