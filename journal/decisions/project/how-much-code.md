# How much code there is, and why it grew

**The problem.** The [restructuring](crates-and-names.md) that followed `ea8e7e9` was meant to leave less code than it found. Features were
added at the same time, and the total rose by more than two fifths. We wanted to know which part was the restructuring's, and whether the
new code held anything that could go.

**How we counted.** A line counts if it is in `crates/*/src`, a `build.rs` or `python/trimtab`, and is not blank, a comment, a docstring or a test.
The simulator counts, and `audit/` and `bench/` do not. Each commit's change was assigned to the purpose in its title, so a commit that
did two things is counted under one.

| | Lines |
|---|---:|
| **At `ea8e7e9`** | **32,108** |
| Removing [the heartbeat relays](../scheduling/removing-the-sentries.md) | −476 |
| Keeping [one rig for real faults](one-fault-rig.md) | −789 |
| Splitting crates, renaming, pure decisions in the coordinator, and etcd's public interfaces | +446 |
| The `Engine` trait | +285 |
| The streaming step | +1,481 |
| Faster kernels | +514 |
| Dead links, a new leader's schedule, memory and disk limits, `save.every`, and fixes | +2,105 |
| Silent data corruption | +1,434 |
| Token files, conversations, S3, job logs and trackers | +2,248 |
| Published models, Muon, and steering in PyTorch | +1,332 |
| Forks | +824 |
| **At `c4d6911`** | **41,512** |
| Users' own PyTorch models, and their sandbox | +4,687 |
| Fixes to faults and placement, and faster kernels | +376 |
| The search described below | +7 |
| **Once that search was over** | **46,582** |

The restructuring, which is the first four changes, removed 534 lines in all. That figure flatters it: most of the second rig was written
again in Python under `audit/`, which is not counted. Without that move, the restructuring made the code slightly larger.
**So the aim of less code was missed.**

## The search for code to remove

We expected that code written so quickly would have much that is dead or repeated. That guess was wrong.

| We looked for | We found |
|---|---|
| Public items and fields that only tests use, or nothing | One: an index in the spill plan, which was built for every microbatch and never read |
| Unused dependencies | Five entries, and no library that could go altogether |
| Runs of six or more lines with the same shape | 98 pairs. Nearly all are lists of constants, fields of structs, or the signatures of a trait's implementations. |
| Repeated logic | The lookup of a job in eleven request handlers, the end of a feed of steps in three commands, and a few constructors. Merging them saved 39 lines. |
| Flags that nothing uses or documents | None |
| A second copy of a calculation | The estimate of what saving costs had formulas of its own for the built-in model and AdamW. It now reads the model's description. |

Ending the import cycles in the coordinator, the host and the file service added those lines back, because each new file has its own imports.

What could still go is whole features. The largest that the core promises do not need are data on S3, conversations, the archive, the
dashboard, and reading jobs that `ea8e7e9` saved. We kept them, because users were promised each.
