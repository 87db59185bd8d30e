# N420: Without spill, hosts were not level if a partition had too few tokens to steer by

**How it showed.** In an attack on the fix of [N261](n261-tiny-steps-without-spill.md), a job on repetitive text had four experts, top-1, 64 tokens a step, `parallelism.partition_tokens = 2`,
no capacity and `balance.spill = false`. Over 100 steps the busiest of its four hosts had 1.41 times the mean. With eight experts, hosts and tokens in a partition, it had 1.39.

**Cause.** That fix counted an expert's share of the whole step, but each partition steers by its own counts.

**Fix.** The share is that of a partition. Those jobs now have 1.02 and 1.03.

**Test.** `hosts_spill_if_a_partition_has_too_few_tokens_to_steer_by` in `crates/job/tests/level_hosts.rs`.

**Cost.** Such jobs borrow weights although they asked not to. No bit changes, and a job with the default partitions is not affected.

**Attacked.** Four jobs on two real hosts, with shares of 16 and 32 assignments in a partition, had at most 1.03 times the mean.
