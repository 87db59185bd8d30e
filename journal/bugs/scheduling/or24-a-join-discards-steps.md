# OR24. The first host of a second rack discarded all unsaved steps when it joined

**Found by** an independent tester of orders, a model.

**How it showed.** With `save.every = 1000`, the job began again at step 0.

**Cause.** A spare in a further rack ends a generation at once, so that no more steps are saved in one rack. That suits a rack that returns, but it also caught hosts that were new.

**Fix.** For a host that has joined the pool during the generation, the job makes an ordinary hand-over. A first draft only ordered a save and restarted, which still repeated two steps. Two more routes were found by reading: a join, or a notice that would outlast the step, ended a generation at once if its step was merely overdue. Both now wait.

**Test.** `the_first_host_of_a_new_rack_discards_no_step_whether_it_trains_or_only_keeps_copies`, `a_join_discards_nothing_of_a_step_that_is_overdue` and `nor_does_a_notice_that_outlasts_such_a_step`.

**Cost.** The steps up to that change are saved in one rack, as all before them were, and repair then copies the last.
