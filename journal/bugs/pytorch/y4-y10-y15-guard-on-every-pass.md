# Y4, Y10, Y15: what a pass changed stayed in one worker, or was lost

**How it showed.** An EMA teacher never moved, a pruning mask and a switch that were set in step 5 held for that step alone, experts missed
their schedule, and merged LoRA weights crashed the job (Y4). Weights that a schedule froze went on being trained (Y10). A metric in a
module's dictionary depended on the hosts' threads (Y15).

**Cause.** The trial looked at versions, which `.data` does not raise, and at few kinds of object. Nothing looked after the trial. Passes
that take turns shared the modules' dictionaries and lists.

**Fix.** One guard (`_worker/guard.py`) judges every pass before its last answer, in the trial and on the hosts. It compares the weights'
addresses, the parameters, submodules and `requires_grad`, the buffers, the user's global variables, and at any depth the attributes that
the trial saw read before they were assigned. What the trial saw made anew in every pass, such as a cache, is exempt; the probe's `observed`
carries those names. In a model that asks for the step, a weight that has a gradient in step 1 must have one in every pass. A write to the
host's read-only weights is reported with the weight's name, and the trial refuses any operation that writes to one. Each pass has the
modules' dictionaries, lists and objects for itself, and the trial refuses a metric that changes when passes take turns.

**Since then.** A job [skips a weight without a gradient](n155-what-the-trial-does-not-reach.md), so a schedule that detaches one is carried out.

**Tests.** The cases of `python/tests/test_trial.py`, which also has models that must be accepted, and in
`python/tests/test_own_models_at_length.py` `test_what_the_trial_cannot_see_fails_the_job_by_name_before_its_step_is_saved`,
`test_a_schedule_and_a_periodic_metric_in_attributes_pass_the_guard` and `test_each_pass_has_the_dictionaries_of_its_modules_for_itself`.

**Cost.** For an OLMoE of 8 layers, width 128 and 16 experts, the guard took 3.7 ms of processor time in a pass of 512 tokens, whose dense
part took about 150 ms. It adds 1 to 4 kB to the probe of a stock class. A schedule that freezes weights is refused, and not carried out.
The guard cannot know whether a later pass would read a change, so it also stops a model that sets such an attribute in some middle steps
and puts it back itself. Forks of jobs from before the guard have only their weights and buffers guarded.
