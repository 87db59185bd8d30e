# OU3 to OU8. Conversations were trained wrongly in silence

**Found by** a study of other people's files, made by a model.

**How it showed.** `data prepare` ended with status 0. Yet questions were missing (`human`, text parts, a null `content`), reasoning was dropped, arguments were encoded twice,
answers with `"weight": 0` had a loss, and a record's `system` was ignored. With the template of ERNIE 4.5 Thinking, the loss ran on over the opening of a second answer.

**Cause.** We took transformers' text for right, and transformers checks nothing. Of a record, only `messages` and `tools` were kept.

**Fix.** [Tracers and other spellings](../../decisions/data/whole-conversations.md) cover the lost text. `dialogue.rs` heeds or refuses the keys of other trainers.

**The trailing prompt.** Texts alone cannot say where it starts: a turn's closing and the prompt are both in every common suffix of two probes. So the renderer notes where its last loop ended.
What follows is cut off if it starts as an answer does, and further than it starts as a question does. That keeps Phi's closing token. A prompt that is printed within the loop is refused.
The rule also found a second published case, which TRL ships as `llama3_1_v2`. We could not get ERNIE's own file. The test's template has the ending that Unsloth's tests quote from it.

**Test.** `crates/data/tests/whole_conversations.rs`.

**Cost.** Records that lost text are now refused, such as reasoning under Qwen2.5's template or a call under Phi's. Their tokens change where a spelling repairs them.
