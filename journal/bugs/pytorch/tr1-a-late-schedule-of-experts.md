# TR1. A late schedule that experts read was silently ignored

**Found by** an independent tester of the fixes of own models, a model.

**How it showed.** A job whose experts clamp their rows in steps 5 to 7 ended with the digests of the model without that schedule.

**Cause.** A fix of E39 cleared a late change if 16 experts gave nearly the same on four random rows. Such a sample cannot show that nothing reads a variable.

**Fix.** That fix is undone, and the guard stops the job by name, as before. Excepting only the variables that the experts' code names would miss those that it reads through a function.

**Test.** `test_a_late_change_is_still_stopped_if_it_is_read[by_experts_with_little_effect]`.

**Cost.** Sound models with such a variable fail again.
