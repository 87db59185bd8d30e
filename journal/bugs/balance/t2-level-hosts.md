# T2: Over 100 steps, the busiest host passed 1.3 times the mean

**How it showed.** It was 1.33 with default keys on 62 hosts, 1.60 with five microbatches on four hosts, 1.50 with `balance.spill = false` and four experts on three hosts,
and 1.50 with `min_hosts = 6` and 32 tokens.

**Cause.** Groups take whole microbatches and spill moves whole expert chunks, and the remainder fell on the same hosts in every step. Where no plan could level one step, the planner took
the least bad one. Nothing bounded the load without spill, or with a `min_hosts` above what the job could use.

**Fix.** No bit of any result changes.

- If spill leaves a host above 1.25 times the mean, its group shares the rows by systematic sampling instead (`Plan::in_turns`). Each host then has exactly an even share on average,
  and the remainder moves from step to step.
- If no plan keeps the bound in every step, the planner takes one whose groups' shares are within 1.2 times the mean. A single group always is.
  Where `min_hosts` is above what the job could use, the limit is 1.1.
- A job gets no more hosts than a step keeps expert chunks, or three. A new job is refused if its `min_hosts` is above that, or above both 8 and what it could use anyway.
  A first version allowed one host for each chunk however many they were, and chance then put random jobs at 1.30 to 1.33 on 46 to 115 hosts.
- With `balance.spill = false`, hosts spill all the same where nothing else can keep them level: without steering, or if one holds over 1.2 times its share of the experts.
  Granting fewer hosts cannot do that. A job with 16 experts is level on 16 hosts, and after one loss would have to fall to 9, and without steering no two hosts are level.

The four jobs now have 1.17, 1.20, 1.00 and 1.03, on the same numbers of hosts as before. Dry runs of the built-in jobs of `audit/jobs` and of the simulator, in 388 combinations
with a number of hosts, gave the same hosts and groups as before.

**Tests.** `over_a_hundred_steps_hosts_are_level_even_if_no_step_can_be` in `crates/train/tests/step/accounting.rs` trains three such jobs. `crates/job/tests/level_hosts.rs` feeds made-up demand to the real
planner, schedule and spill plan, for fixed and random jobs on every number of equal hosts from 2 to 130 that they may have. `TRIMTAB_JOBS` sets how many are random.
`without_spill_and_with_threads` expected no spill of seven experts on five hosts, which is a load of 1.43. It now expects none on four hosts, and some on five.

**Cost.** A job with few expert chunks for its hosts may run in fewer groups and borrow more weights, and single steps of it are still uneven. That time was not measured.
`balance.spill = false` no longer gives a baseline with uneven hosts, such as `sign` in `bench/time_to_loss.py`.

`bench/time_to_loss.py` has since been deleted. Commit `4a595146` still has it.
