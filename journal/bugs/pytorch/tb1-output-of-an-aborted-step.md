# TB1. What an unsaved step had printed was shown as a saved step's

**Found by** an independent tester of the core, a model.

**How it showed.** A job with `save.every = 100` was in step 26 when a host froze. It began again and was paused at step 2, and its log had a line of step 26 without a mark.

**Cause.** Output gets its step when it is taken. A generation that the leader ends takes nothing more, so the warm engine kept those lines for the next one's first step.

**Fix.** Every trainer but an engine's first drops what has been left, just before its first step. That covers a successor on a host that was once left out.

**Test.** `test_what_a_step_printed_before_the_leader_ended_it_is_not_shown_with_an_earlier_one` in `python/tests/test_reporting.py`.

**Cost.** A line is missing if only microbatches printed it that were carried over from an interrupted step.
