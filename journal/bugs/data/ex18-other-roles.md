# EX18. Answers with the role `gpt` had no loss

**Found by** an independent tester of other people's files, a model.

**How it showed.** Only 200 of 400 answers had a loss, with no message.

**Cause.** Only other spellings of `assistant` were caught.

**Fix.** The assistant's usual other names are refused, and so is any unknown role in a conversation with no answer, unless the template marks the turn.

**Test.** `an_answer_whose_role_would_leave_it_without_a_loss_is_refused`, which failed before the fix.

**Cost.** Such files must have their roles renamed.
