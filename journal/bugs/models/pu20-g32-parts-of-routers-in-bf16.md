# PU20, G32. `--dtype bf16` rounded parts of routers

**Found by** an independent tester of other people's files, a model, and by the note on [an earlier fix](md8-routers-in-a-bf16-export.md).

**How it showed.** gpt-oss's `router.bias` was rounded. So were Gemma 4's two scales, and a hand-written router with another name.

**Cause.** A router was a matrix of one shape with one of two names.

**Fix.** The built-in model's layout gives all tensors of a router's module, and the vectors of linear attention, which are published in f32. An own model's router is the module beside the experts that has one of those names, or else a row for each expert.
Taking the names from the trial was rejected: its description is part of a job's fingerprint, so saved jobs could not have been submitted again.

**Test.** `test_bfloat16_rounds_no_part_of_a_router`. It also lets a job that began from an earlier export take today's.

**Cost.** A module of an own model whose width equals the number of experts may stay in f32 too. A job that began from an export which 75726842 rounded without bias refuses that export once it is made again, and needs the first one.
