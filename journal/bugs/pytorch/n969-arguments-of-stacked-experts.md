# N969: stacked experts kept the arguments of their first call

**How it showed.** An independent tester passed `width=8` to a module of stacked experts in every fifth step. The job ended as done, with losses 1.2 to 1.8 from plain PyTorch's.

**Cause.** An expert is run with the call that was traced when the model was built. A pass's other arguments were dropped.

**Fix.** A pass notes them. If they are not the traced ones, some experts of each layer are run with both, and a difference fails the job before that step is saved. The trial does the same. An argument that makes no difference may change.

**Tests.** `test_stacked_experts_are_not_run_with_other_arguments_than_a_pass_gave` in `python/tests/test_what_a_job_gives.py`.

**Cost.** There is none for the classes of transformers that pass only the three tensors. Each new set of arguments costs a worker two tries of up to 16 experts of each layer on four rows, and of one after the first 16 sets.
