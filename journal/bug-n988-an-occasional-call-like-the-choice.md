# N988: an occasional `topk` before a router's choice is taken for it

**How it showed.** The author, while fixing [N970](bug-n970-a-ranking-for-a-metric.md). An independent tester then wrote a metric that uses `max` in training and that `topk` in evaluation, which the numbering of `b61307be` happened to fit.

**Cause.** A call must be answered when it is made, before it is known whether its indices reach the experts. Calls that could each be the choice were told apart only by their order.

**Fix.** Building the model notes where in the code the choice is made. A call in that place is the choice. A call from which the router cannot return without getting to that place is not, which its bytecode shows.
Any other is still judged by its order, so a router may choose in another line in later steps or in an evaluation.

**Tests.** `test_a_router_may_make_the_same_call_as_its_choice_in_only_some_passes` and the two after it, in `python/tests/test_sound_models.py`.

**Cost.** Each such call looks at a few frames. That was not measured.

**What is open.** A compiled pass has no frames, and to leave the graph for them would change the bits of compiled jobs. So with `torch.compile` the order still decides, and the job fails in the first step in which that gives other choices.
`test_a_compiled_router_may_make_the_same_call_as_its_choice_in_only_some_passes` in `python/tests/test_compiled_passes.py` is expected to fail.
