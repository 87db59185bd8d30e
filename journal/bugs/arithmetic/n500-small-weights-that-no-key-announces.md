# N500, N640, N641: Muon was fed rounding by small weights that no key announces

The author found all three, by reading and by testing, after fixing [N265](n265-gradients-below-the-floor.md).

**How they showed.**

- **N500.** As N265, if the small weights came from a user's own model, or from an `init.path` whose `config.json` gives a usual `initializer_range`. Only `model.init_std` turned `numerics.tiny_gradients` on.
- **N640.** Binding set that key also for a job that was saved without it. So `run` refused to resume such a job, and its unchanged fork got other bits.
- **N641.** The key did not cure an own model. From weights of 0.0001, OLMoE's second update of `q_proj` was off by 108%, with the key or without. The floor follows a chunk's largest gradient,
  and an own model's chunk can hold the queries and the embedding, whose gradient was over 10^7 times theirs.

**Fix.** A new job whose optimizer scales small gradients up gets the key unless it draws its own weights at a usual size. So does a fork that lowers `optimizer.eps` below 1e-8.
`Job::bind_again` leaves it out where the spec goes on with a job that lacks it: in `run`, in a repeated submission and in a fork.

With the key, a step of an own model is also redone if a matrix outside the experts has sums of 1 to 11 bits, with finer scales for that matrix alone. That follows the measured sums, so it needs no history and need not know which tensor is an embedding.
A floor for each tensor from its history was not built: a tensor whose gradient jumps would overflow, and coarsen the rest of its chunk. Chunks cannot be cut anew either, since they count in the fingerprint.

Jobs without the key have the bits that they had, so the version of the arithmetic stays.

**Tests.** In `python/tests/test_default_precision.py`, `test_muon_is_not_fed_rounding_by_small_weights_that_no_key_announces` was expected to fail and now passes.
`test_muon_is_not_fed_rounding_by_the_small_weights_of_an_own_model` shows N641. `test_a_job_that_was_saved_without_those_integers_is_run_and_submitted_again_as_it_is` and, in `crates/job/tests/job_file.rs`,
`a_saved_job_and_its_forks_go_on_without_finer_integers` show N640. By hand, `27ee6b40` began a job with Muon and `init.path`. Resumed after step 2 and forked at step 1, it had that version's digest at step 150.

**Cost.** An own model's step takes another pass while some matrix has no gradient above about 10^-8. It also does when a chunk whose gradients had all decayed below 2^-22, such as unused rows of an embedding, gets a usual one again. Neither was timed.
A job that was saved without the key keeps its rounding; fork it with `numerics.tiny_gradients = true` to end that. To repeat it as a new job with the same digests, set the key to `false`.

[N642](n642-unlike-tensors-share-a-block.md) remained, and was fixed later.
