# C12: With OLMo 3's chat template, the end of every answer but the last had no loss

**How it showed.** That template ends the last turn with `eos_token` and the others with `<|im_end|>`, which was never a target. An answer that opened a conversation had no loss at all.

**Cause.** To allow for Phi's template, the end-of-text token was stripped from a rendered turn, and what remained was taken for the whole turn.

**Fix.** A turn that is written differently when it is the last is always rendered as history, by adding a user's turn and cutting that off again. An opening answer starts after
the generation prompt. Where either is unclear, the conversation is refused.

**Test.** `test_every_answer_has_a_loss_to_the_end_of_its_turn` in `python/tests/test_data.py`. Its templates are reduced ones; the published ones were not run.

**Cost.** Such data sets should be prepared again. A conversation that the assistant opens is now refused if its template can neither render an empty one nor has a generation prompt.
