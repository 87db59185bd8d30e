# IN8. Offline, a model that `1e2aad9c` had cached served no new job

**Found by** an independent tester of the fixes to inputs, a model.

**How it showed.** `run` and `data prepare` failed for a missing `additional_chat_templates/tool_use.jinja`.

**Cause.** That release did not fetch the file, and this one needed it for every use.

**Fix.** Offline, such a template is left out with a warning. Only a conversation with tools is then refused, since its tokens would be wrong.

**Test.** `test_offline_only_tools_need_the_template_that_an_earlier_release_left_out`.

**Cost.** Data sets and models that are made so lack the template, as those of `1e2aad9c` do. A model with an adapter or without a `tokenizer.json` still needs one use online.
