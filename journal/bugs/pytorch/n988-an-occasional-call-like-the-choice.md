# N988: an occasional `topk` before a router's choice is taken for it

**How it showed.** The author, while fixing [N970](n970-a-ranking-for-a-metric.md). An independent tester then wrote a metric that uses `max` in training and that `topk` in evaluation, which the numbering of `b61307be` happened to fit.

**Cause.** A call must be answered when it is made, before it is known whether its indices reach the experts. Calls that could each be the choice are told apart only by their order.

**What was tried.** Numbering the calls by kind fixed all other kinds of call. It is kept, since an occasional `max` is far more common, and gave a wrong metric.

Knowing the choice by its place in the code was tried too, and undone. It refused sound routers that `70367e43` trains ([N1201](n1201-a-router-that-chooses-in-an-earlier-line.md)), and could not work under `torch.compile`.

**Test.** `test_a_router_may_make_the_same_call_as_its_choice_in_only_some_passes` in `python/tests/test_sound_models.py` is expected to fail.
So is `test_a_compiled_router_may_make_the_same_call_as_its_choice_in_only_some_passes` in `python/tests/test_compiled_passes.py`.
