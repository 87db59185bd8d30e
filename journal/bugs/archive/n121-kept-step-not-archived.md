# N121: a kept step was not archived if `save.keep_every` was raised first

**How it showed.** A job with `save.keep_every=10` was paused at step 50, and submitted again at once with 50000. The archive stayed empty, although it
should get the job after every kept step.

**Cause.** The leader worked out the step that is due from the present setting alone. The archive also ignored [D10's note](../saving/d10-keep-every-raised.md)
when it decided whether an index may be replaced.

**Fix.** That note is now the newest step that an earlier setting kept, whether or not it is the saved one, and the archive goes by it in both places.

**Test.** `a_kept_step_is_archived_even_if_fewer_steps_are_to_be_kept_by_then` fails without the fix. The case that first showed it holds on real processes.

**Cost.** None.
