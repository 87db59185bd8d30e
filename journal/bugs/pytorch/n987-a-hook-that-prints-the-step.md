# N987: a hook on stacked experts is refused even if it only prints the step

**How it showed.** An independent tester logged a gradient's norm in every hundredth step. The fix of [N974](n974-the-step-in-a-hook-of-stacked-experts.md) refuses that. `b61307be` trained it, and told the hook that the step was 0.

**Cause.** The trial refuses a hook that asks for the step, whatever it does with it.

**What was tried.** No change was made. The trial cannot run a hook in every step, so it would miss one that changes the gradient in a few. That wrong answer is worse than the refusal. A fix must tell the experts' backward pass its step.
That step would also have to be in the recordings by which hosts check each other's expert chunks, which changes the protocol.

**Test.** `test_a_hook_on_stacked_experts_may_ask_for_the_step_to_print_it` in `python/tests/test_sound_models.py` is expected to fail.
