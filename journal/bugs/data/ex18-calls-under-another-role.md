# EX18 again. Turns with the role `function_call` or `agent` had no loss

**Found by** an independent tester of clients, a model, as a lead.

**How it showed.** Such a turn was accepted beside an `assistant` turn, and was not trained.

**Cause.** [The first fix](ex18-other-roles.md) knew only names for plain answers.

**Fix.** The spellings of a tool's call, `agent`, `llm` and roles that begin with the word `assistant` or `gpt` are refused too, unless the template marks the turn. Refusing every unknown role was rejected, since `observation` and `context` are prompts.

**Test.** `a_call_or_an_answer_under_another_role_is_refused_beside_an_assistant_too`.

**Cost.** Such files must have their roles renamed. A role that nothing suggests to be the assistant's is still a prompt.
