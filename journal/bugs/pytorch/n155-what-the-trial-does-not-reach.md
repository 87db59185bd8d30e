# N155: what began after the trial's steps, or hid from the guard, was trained wrongly

**How it showed.** Four models were accepted and differed from plain PyTorch: one had a weight that no token of a step used, one set a closure's variable in step 4, one mixed
sequences in steps 4 to 6 of 8, and one had an optimizer that divided by the norm of all gradients from step 4 on.

**Cause.** The trial runs the first three steps and the last two. The guard saw attributes, buffers and global variables, and no computation. An update could not tell a gradient of zero from none.

**Fix.**

- *The unused weight.* A worker names the tensors to which a unit gave a gradient, in the experts too. That set travels with the sums to the chunk's owner, and the update skips the
  rest. The saved state notes whether a tensor has ever been updated. This replaces the guess from one traced pass, and the guard that stopped a schedule which detaches a weight.
- *The closure.* When the model is built, the collector finds every function of the user's files. Their cells, mutable default arguments and attributes then count as global variables do, in the trial
  and in the guard. An item that a pass adds to any of these may be a log's or a setting. So the worker runs the next two steps, the last and an evaluation on a short sequence, with it and without, and fails if they differ.
- *Mixing.* If the model asks for the step, one token chunk of every step is followed by short passes with the real weights (`_worker/short_passes.py`). Two sequences must give the same values and gradients together
  as one by one. A difference counts if eight batches in a row show it, without randomness and in float32. The trial does the same for the last step.
- *The optimizer.* Unless it is purely `torch.optim`'s, the smallest chunk of each optimizer, and of up to four kinds of group, is in every step also updated beside two different copies of itself,
  with its real state. The results must have the same bits. The trial does the same for the last step.

Finding the steps at which the code behaves anew was considered and not built. A subclass of `int` sees comparisons, but not `range`, indexing or `math`, and an optimizer may go by a count of its own.

**Tests.** The cases of `LATE` in `python/tests/test_research_late.py`. In `test_own_models_at_length.py`, `test_a_weight_that_a_schedule_detaches_is_skipped_in_those_steps` and
`test_a_weight_has_no_state_until_its_first_gradient_even_if_that_is_zero`. In `test_trial.py`, `schedule_in_a_closure_of_the_experts`, `count_in_a_default_argument` and `late_mixing_beside_a_term_of_each_chunk`.

**Cost.** These are processor times for an OLMoE of 8 layers, width 128 and 16 experts, whose dense part took 173 ms for a token chunk of 512 tokens.

| Guard | Who pays | Cost |
|---|---|---|
| Trained tensors | Every own model | 8 bytes, and 2 for each tensor, in a chunk's gradient on the wire. 8 bytes of state for each tensor. |
| Closures | A model that has any | 0.4 s when it is built. One variable took 0.01 ms in a pass. |
| Added items | A model whose variable grows | 0.4 s, once in each worker for each kind of item. |
| Mixing | A model that calls `current_step` | 170 ms in each step, on one thread of one host. 460 ms if it has dropout or rounds. |
| Coupling | An optimizer with code of the user's | 5.8 ms for a chunk whose update takes 1.0 ms. One chunk of 137 was watched. |

As with a global variable, the guard now stops a model that changes a closure's variable only in steps that the trial does not try, even if no result depends on it. In a fork of a job from before the guard,
an optimizer's state of all zeros stands for none. What is still not seen is [N241](n241-what-no-check-sees.md).

**Attack.** Weights that steps and experts skip kept their digests on one host and three, with AdamW, Muon and an own optimizer under clipping, and in a fork; the last also with spill, a killed worker and a killed host.
Its four models fail their tests on a program from before the fix. Neighbouring models found [N380](n380-state-in-a-class.md), [N381, N382](n381-n382-what-the-checks-of-each-step-missed.md), [N383](n383-an-expert-that-uses-no-weight.md) and [N385](n384-n385-correct-models-that-were-stopped.md).
