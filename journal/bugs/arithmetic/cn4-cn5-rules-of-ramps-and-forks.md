# CN4, CN5. A ramp and a fork got the wrong arithmetic

**Found by** an independent tester of clients, a model.

**How it showed.** The first step of a wide job's ramp had another digest than a job of only that size. A fork that grew its batch gained rule 512, although it and its parent had both declined that by naming `numerics.forward_factors`.

**Cause.** Rule 512 holds for all of a job's steps, but its largest size decided. Rule 4096 had the same fault. A fork gained whatever its changes made matter, and binding hides which keys a job file has named.

**The options.** To apply each rule by the step's own size, every arrangement of weights would have to know its step. A chain of forks would still differ from a ramp that shrinks again, since forks keep their rules.
Storing the refusal would have needed a new key, which saved jobs lack.

**Fix.** A new job's first size decides both rules. A fork never gains rule 512, and does not gain rule 4096 from a new size. Nor does it gain any cheaper arithmetic if it or its parent names `numerics.factors`.
A saved ramp keeps its rules when it is submitted again, also if only its steps are left.

**Cost.** A ramp that begins below 32,768 tokens, and a fork that grows beyond that, do without rule 512 unless they name `rules`. By itself, that rule [made the passes 8% faster](../../decisions/arithmetic/cheaper-formats.md#what-each-gains) in one noisy run.

**Tests.** `a_ramp_has_the_arithmetic_of_its_first_size_and_so_has_a_fork_for_each_size`, `a_fork_never_gains_the_arithmetic_that_its_parent_has_declined` and `a_ramp_that_was_saved_with_the_rules_of_its_largest_size_keeps_them_even_if_it_is_lost`.
