# N242: the plan left out the finer sums of a user's own model

**How it showed.** By reading. A model of 659,000 dense parameters then sent 4.81 MB a step on two hosts, with 256 tokens. Without its rows, that is about 6 bytes for each parameter. The plan counted 4.3,
or 5.3 with an optimizer of the model's own.

**Cause.** [N151](../arithmetic/n151-gradient-rounded-by-its-neighbour.md) made those sums up to 17 bits finer, and `finer_gradient_bytes` knew only Muon's 8.

**Fix.** It counts two more bytes for any own model. The choice of groups and the memory for the wire use that. The estimate of disk needs no change, since such a job keeps no gradient log.

**Test.** `the_finer_sums_of_a_users_own_model_count_among_the_bytes_on_the_wire` in `crates/job/src/placement/cost.rs`.

**Cost.** A host of such a job is planned with up to two more bytes of memory for each parameter that it sends.
