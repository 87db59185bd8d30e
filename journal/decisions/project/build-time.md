# The time of a build

## The problem

A clean release build of `14289529` took 3,470 CPU-seconds on 32 cores, and gave a program of 103 MB. The last crate, `cli`, took 122 of about 200 s by the clock,
although little of the code is its own.

## The causes

- **Everything was optimised two or three times.** Thin link-time optimisation (LTO) goes over all code again, for each of the two programs. Even `lto = false` does so within
  each crate that has several codegen units. Only `"off"` does not.
- **Each codegen unit has its own copies** of drop glue and inline functions, and there were sixteen for each crate.
- **At levels 2 and 3, a crate does not reuse the generic code that its dependencies have compiled.** That includes the bodies of async functions, so `cli` compiled
  much of the coordinator and the HTTP server again. In the dev profile it fell from 301 to 83 CPU-seconds at level `"s"` or 1. Those levels saved `coordinator`, `pool` and `host` under a fifth.
- **`BTreeMap` is a third of the coordinator's unoptimised code,** and slices, with their sorting, are another eighth. The simulator needs ordered maps, so they stay.

## The options

Each is one clean build of `6b24855e`, which already had the crates `metastore`, `launcher` and `archive`. The *control crates* are those three, `coordinator`, `pool`, `chaos` and `cli`.

| LTO | Codegen units | Control crates | Boxed futures | CPU s | Clock s | Stripped MB |
|---|---|---|---|---|---|---|
| Thin | 16 | Like the rest | No | 3,394 | 194 | 75.4 |
| Thin | 16 | Like the rest | Yes | 2,716 | 160 | 68.0 |
| Thin | 1 | `"s"`, 8 units | No | 2,087 | 168 | 49.1 |
| Within each crate | 16 | `"s"` | No | 1,734 | 127 | 58.6 |
| Off | 1 | Level 2, 4 units | Yes | 1,407 | 152 | 50.2 |
| Off | 4 | Like the rest | Yes | 1,358 | 145 | 54.7 |
| Off | 1 | `"s"`, 8 units | No | 1,334 | 147 | 50.8 |
| **Off** | **1** | **`"s"`, 8 units** | **Yes** | **1,281** | **143** | **48.5** |

Moving code into the three crates saved only 2% by itself. Boxing the futures that `cli` takes from other crates saved 20% by itself, and 4% on top of the rest.
We chose the last row. With the new features, `9f7478ef` took 1,423 CPU-seconds against 3,470 on the same machine, which is 41%, and its program has 51.6 MB.
`bf9a1bd8` took 1,685 against 3,441 in one run on a Zen 3, which is 49%, and has 57.2 MB. Without the simulator's program, `e45e0bf7` took 61%.
The coordinator is about a tenth of that time and no dependency over 4%, so we left the dependencies' settings alone.

## What went wrong

- **The integer kernel ran at half its speed.** With its new checksums, one round of optimisation left a loop over two rows, whose sums lived in memory. We had compared the options by the time of a whole run of five steps,
  before the checksums existed, and that varied from 29 to 36 s with no pattern. The fault showed only in [a run on machines](../saving/repair-on-machines.md), in the records' seconds for dense layers.
  The rows are now unrolled by hand. After changing a profile or a kernel, run `bench/step_cost.py` on release builds.
- **Two smaller loops lost their inlining too;** see [the checksums' entry](../arithmetic/checked-products.md). Before that was mended, three alternating runs of `bench/step_cost.py` on a quiet machine gave
  2.98 to 3.22 s at ocean's widths against 2.47 to 2.85 s for `14289529`, and 40 steps of tide-8 took 45 to 53 s against 44 to 50 s.
- **Tokenizing costs more.** `data prepare` took 43, 52 and 52 CPU-seconds, in turn with 44, 39 and 46 for `14289529`. By the clock it took 2.9 to 3.4 s against 3.0 to 4.3 s. We did not look for the cause.
- **A package's override does not inherit `strip`,** so the program at first kept its symbols.
- **Level 0 compiles the control crates six times as fast,** but the simulator then takes three times as long, and a fork overflows its thread's stack.

## The tests

The dev profile has the same settings, with two codegen units. `cargo test` runs one test program after another, so the simulated suites, which only compute, kept the end-to-end tests,
which mostly wait, from starting for over ten minutes. They now run side by side, with the simulated ones at a lower priority.
