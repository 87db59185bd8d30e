# CT13, CT16. `--from` still lost a BOS token, and kept a replaced template for tools

**Found by** an independent tester of the clients, a model.

**How it showed.** Conversations that were added to an earlier release's text lacked their BOS token, if that was also the separator (CT13). After `--from` with `--chat-template`, tools got the old `tool_use` template (CT16).

**Cause.** A tokenizer whose only added token is the separator was taken for one that was trained here. Only one of the two templates was replaced.

**Fix.** Such a token counts only as the `eos_token`, and a trained tokenizer records that it names none. Both templates are replaced.

**Test.** `the_only_special_token_of_an_earlier_data_set_may_also_have_been_its_bos_token` and `a_template_that_is_given_with_more_text_also_replaces_the_one_for_tools`.

**Cost.** An earlier data set with a trained BPE is refused too if the template uses `bos_token`, since nothing tells the two apart.
