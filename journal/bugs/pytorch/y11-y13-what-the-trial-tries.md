# Y11, Y13: the trial did not try what the job does

**How it showed.** One operation in bfloat16 made it accept a gradient that was 6% off (Y11). It missed other choices in every fifth step,
sequences that mix beyond position 64, a dictionary of steps under `torch.compile`, and optimizer state that appears in step 8 (Y13).

**Cause.** Any 16-bit result loosened every tolerance. The trial had three steps of 64 tokens with an integer for the step, and nothing
compared the choices later.

**Fix.** A model that computes in 16 bits is compared again with those operations in float32, at the tight tolerances. One step has the
job's own length, if that takes at most 2^37 multiply-adds and fits the memory; otherwise `status` says so. If the job compiles, the trial's
step is a tensor too, which refuses to be a key. The user's optimizer takes up to 2,000 steps on its smallest tensor, both as in a job and
as one object that is kept. Every real pass compares its choices. The trial still does not run the compiler itself.

**Tests.** The cases `gradient_injected_beside_autocast`, `mixing_beyond_a_short_sequence`, `compiled_step_as_a_key` and `optimizer_…` of
`python/tests/test_trial.py`, and `choices` of `test_what_the_trial_cannot_see_fails_the_job_by_name_before_its_step_is_saved`.

**Cost.** With the guard's observations, the trial of an OLMoE of 8 layers, width 128 and 256 positions took 4.5 s of processor time, and
3.0 s before.
