# OU9, OU10. transformers 4 and vLLM computed another model from an export

**Found by** a study of other people's systems, by a model.

**How it showed.** transformers 4.57 gave an upcycled SmolLM2 a loss of 3.198 in place of 3.128, with no warning. By its source, vLLM takes softmax gates without a bias for a new DeepSeek-V3, and normalizes the gate of a top-1 ERNIE.

**Cause.** An export had only the keys that transformers 5 reads. The others pass over those that they do not know, and assume a default for their own.

**How the kind was searched.** The default configuration of each of the 26 MoE classes that both versions of transformers have was saved by one and compared with the other's. Besides RoPE's keys, only Qwen3-MoE's count of experts has another name.
The keys that vLLM 0.36's classes of six built-in families read were listed from its source. It has no class of its own for OLMoE. vLLM was not run.

**Fix.** One function repeats the settings under the other names, in the exports of both engines and in upcycled folders: `rope_theta`, `rope_scaling`, `partial_rotary_factor`, `torch_dtype`, `num_experts`, `scoring_func` and `topk_method`.
It runs after the base's keys have been merged in. Writing them with the family's own keys was rejected, since a base's table could then disagree with them, and the PyTorch engine would get none.

vLLM has no key for three settings: ERNIE's gates that are not normalized, and DeepSeek's RoPE if that is not interleaved or has another scaling than YaRN. No file can mend those, so `export` warns.

**Measured.** Twelve random models of six families, with every kind of RoPE, were loaded by transformers 4.57. As transformers 5 saves them, their logits were off by 2.1 to 6.3, and the two of Qwen3-MoE did not load. As exports they were within 3e-6.
The two random Granites have widths that transformers 4 refuses.

**Test.** `python/tests/test_other_readers.py`.

**Cost.** RoPE's base is now in a file twice, and whoever edits it must change both.
