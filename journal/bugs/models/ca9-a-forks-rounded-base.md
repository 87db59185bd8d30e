# CA9. The export of a fork's adapters did not see that its base was rounded

**Found by** an independent tester of clients and launchers, a model.

**How it showed.** PEFT's logits were up to 2.5 off the merged export's, with no message.

**Cause.** The check opened `[init]`, which a fork lacks.

**Fix.** It opens the folder that the adapters name.

**Test.** `test_an_adapter_with_a_base_that_is_finer_than_bfloat16_is_the_merged_model`.

**Cost.** None was measured.
