# PU5, PU13: Kimi K2 Thinking's template

**Found by** a model that tested `data prepare` with files in the shapes of other trainers.

**How it showed.** Each answer with reasoning was trained as an empty thought, a second thought and its text (PU5). Every conversation with a call was refused (PU13).

**Cause.** Reasoning was moved into the content for any template that has `</think>`, and this one prints an empty thought itself. It also prints a call's `id` and not its name, which alone had a tracer.

**Fix.** A spelling is not taken if the template adds a tag that the spelling has added too, so such a record is refused. The comparison with published templates found the same mistake under those of DeepSeek-V3.1, Laguna and SmolLM3. A name counts as kept if the rendered `id` has it.

**Test.** `kimis_template_gets_no_second_thought_and_may_name_a_call_by_its_id`.
