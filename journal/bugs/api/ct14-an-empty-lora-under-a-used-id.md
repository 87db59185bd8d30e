# CT14. Python answered a job with adapters with one that trained all weights

**Found by** an independent tester of clients, a model.

**How it showed.** Under a used id, a job with `"lora": {}` returned the earlier job.

**Cause.** After a refusal, `submit` tries the settings of an old version, which dropped that table.

**Fix.** That second attempt differs only within `model.args`.

**Test.** `test_an_empty_lora_section_trains_adapters`.

**Cost.** None was measured.
