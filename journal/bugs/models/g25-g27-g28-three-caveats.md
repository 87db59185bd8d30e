# G25, G27, G28. Three caveats that got another attempt

**Found by** a reader of the project's records, a model.

**G27. Adapters of a rounded base were exported in silence once its folder was gone.** The warning came only from reading that folder. Now the job's keys stand in: it has asked for rounding, or a release without that choice began it from a folder that declares f32 or f16.
The test is `test_an_adapter_with_a_base_that_is_finer_than_bfloat16_is_the_merged_model`, which covers the first of those. A folder in f32 whose values all fit bfloat16 can get a needless warning. The adapters still fit only the rounded base, which no file of PEFT's can say.

**G25. vLLM normalizes the gate of a top-1 ERNIE, and stays open.** No second expert can undo that, since its probability would have to be the sum of all others. So we tried `glm4_moe`, which vLLM reads rightly, as the default for top-1.
The jobs had 2 layers of width 64, 16 experts of width 128 and 500 steps of 4,096 tokens of this journal.

| Seed | ERNIE | GLM |
|---|---|---|
| 1 | 3.036 | 3.072 |
| 2 | 3.035 | 3.069 |
| 3 | 3.022 | 3.055 |

Every top-1 user would pay 1.1% of held-out loss for those who serve with vLLM, so the default stays. `test_vllm_has_every_setting_of_a_new_top_1_model` is expected to fail. vLLM was not run.

**G28. A job that is submitted while a host of protocol 15 is in the pool gets no warning of earlier data, and stays open.** The warning is a key of the job, which that host cannot read. The server could read the data again for each report, but no test in CI can start such a host, so that was not built.
