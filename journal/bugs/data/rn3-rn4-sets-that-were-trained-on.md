# RN3, RN4. One of `eval.sets` scored conversations that the job had trained on

**Found by** an independent tester of data and forks, a model.

**How it showed.** A set scored 1.93 on random answers, where the job's held-out loss was 4.77.

**Cause.** Wrapping and packing hold out different conversations. A fork to text forgot that its parent wrapped, and a set without an index was wrapped for a job that packs. A job saved without `data.packing` had the same fault.

**Fix.** `JobSpec::wraps` decides for every set, and a fork remembers it. A set that cannot be packed is refused to a job that may have packed, unless it was admitted before.

**Test.** `a_set_is_scored_on_what_the_job_and_its_parents_held_out` and `a_set_that_cannot_be_packed_is_refused_to_a_job_that_packs` in `crates/job/tests/fork_data.rs`.

**Cost.** A fork of a job that wrapped also wraps the conversations of later data. A fork to text that `1e2aad9c` made has forgotten its parent's packing for good.
