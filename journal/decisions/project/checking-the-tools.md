# Checking the tools that check

## A fresh machine

The README's two commands were run in a new clone with an empty home directory, and with etcd, protoc, Chromium, Slurm,
promtool and every Python package hidden by a private mount namespace. On 4 cores of a Zen 5 VM, the quick start took
259 s, nearly all of it compiling. `./test.sh` installed all that it needed and passed in 1,592 s, sharing those cores
with other builds.

## The time of `./test.sh`

**Problem.** One part after another, it took 1,041 s on 32 cores, most of which were idle: the fault round mostly waits.

| Option | |
|---|---|
| A target folder for each part, all at once | Not built: it compiles the dependencies four times, which a 2-core machine cannot afford |
| All at once in one folder | Not built: each build replaces `target/debug/trimtab`, under tests that are starting it |
| **Build in turn, run side by side** | The two parts that want other features take a copy of the program, and go first |

No test's limits, timing, workload or seeds changed. With all five parts forced to overlap on 4 cores, and the
dependencies built, the whole took 774 s and every fault test passed. The time on 32 cores is not measured here.

**What I missed at first.** The Python oracle test ran `cargo build -p`, whose features differ from the workspace's, so it
compiled everything a third time: 384 s, counting its wait for cargo's lock. And an interrupt left the fault round running,
because `unshare` ignores it.

**What the load found.** In a second such run the embedded store once refused to reopen. Its lock was released by closing
the file, which does nothing while a child that another thread is starting still shares it. It is now unlocked outright.

## The timeline

`TRIMTAB_TRACE` was valid JSON, and had never been opened. Perfetto (v52) **dropped 453 of its 2,703 laps**. A lap's start was
worked out from two readings of the clock, so neighbours overlapped by a microsecond or so, and Perfetto discards a slice that
overlaps another without nesting in it. A lap now starts no earlier than the last one ended. A check of the format would
not have found this, so the test opens the real page and reads back its error counters.

## Resolving 2% on a machine that drifts

Runs of one build, taken in turn, differed by 10 to 18%, so three rounds said nothing of what saving costs. `--side-by-side`
runs the contenders at the same moment, which is meant to cancel drift, and swaps their cores each round, which cancels a
slow core. The standard error is taken over whole swaps, and is printed so that nobody need trust the method.

## A change of bits that no test saw

The golden digest is of one small job, but the units of a job (waves, zones, packs, blocks) follow from its size. Twice a default changed for large jobs
alone, for three waves and for zones, and `NUMERICS_VERSION` stayed: a saved job would have resumed into other bits without a word. A golden digest for each
size would take minutes, so `crates/train/tests/units.rs` pins the units themselves, for 544 job files, beside the version.

## The benchmark suite

`bench/suite.sh` takes an hour of 32 cores, so it had only ever been run in parts. `SMALL=1` runs the same commands at a toy size. That showed that the peers' fixed
port can be taken, which failed a part; they now take any free one. It does not try the parts' running at once, each on its own cores.

`bench/suite.sh` has since been deleted. Commit `4a595146` still has it.
