# MD8 in exports. `--dtype bf16` rounded the routers

**Found by** the project's own notes on an earlier fix.

**How it showed.** Such an export of DeepSeek-V3 had other routers than transformers gets from the f32 export with `dtype="bfloat16"`. A bias that routers had absorbed was rounded too.

**Cause.** Only the selection bias stayed in f32, and transformers also keeps the routers of ERNIE, GLM and DeepSeek so.

**Fix.** Each run of an export has its own type, and routers stay in f32 in every family.

**Test.** `test_an_export_in_bfloat16_is_rounded_as_in_pytorch_but_for_the_routers`.

**Cost.** Two more bytes for each weight of a router. transformers itself still rounds the routers of the other families if it loads them in bfloat16. A hand-written model's router is recognised only under the name `gate` or `router`.
