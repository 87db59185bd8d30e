# SP2, SP4, SP5. Within a layer, some hosts had no ceiling

**Found by** an independent tester of the step, a model.

**How it showed.** The busiest host had 1.46 times the mean beside a slow host of its stage, 1.4 in a wide stage without steering, and 1.365 with `balance.spill = false`.

**Cause.** A pipeline's ceiling was computed from all of a microbatch's rows, so it never bound, and its hosts did not take turns at a remainder. Without spill, only a prediction kept hosts level.

**Fix.** `Leeway` has a ceiling for each host, from its even share of the counted rows and from what the cuts and the schedule leave of 1.25. A plan that would pass it is levelled, and if whole chunks prevent that, the hosts take turns.
Pipelines and jobs without spill share that one path. No bit changes.

**Tests.** `crates/train/tests/step/level_hosts.rs`, which also compares digests with one host, and `with_leeway_no_speeds_and_no_chunks_keep_a_host_above_its_ceiling`.

**Cost.** A stage with a very slow host is slower, since the others take less from it. Such jobs lend more weights. A ceiling covers one routing leader's microbatches in one step, so small jobs without spill also lend what would have cancelled later. None of this was timed.
