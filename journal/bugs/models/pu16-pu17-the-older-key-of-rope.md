# PU16, PU17. `rope_scaling` was missing where it was needed, and present where it did harm

**Found by** an independent tester of other people's files, a model.

**How it showed.** transformers 4.57 stretched the RoPE of a new gpt-oss by 32, with a loss of 1.510 for 1.426. In an export of Qwen3.5, the edit that its model card prescribes for YaRN did nothing.

**Cause.** The key was written if the table had anything but defaults. Its absence means YaRN to one older class, and in transformers 5 its presence hides `rope_parameters`.

**Fix.** A class that transformers 4 has always gets the key, as null if nothing is scaled. No other class gets it. That list is closed, since 4.57 was the last release. It was made by comparing the default configurations of both versions.

**Measured.** Nine exports of each of the nine built-in families that both versions have were loaded in 4.57.6 and 5.27.1, with every kind of RoPE, top-1 and tied heads. Of the 81, 69 had the same logits within 6e-6, and the same tokens and stop tokens.
Six Granites with a `head_dim` of their own fail to load in version 4. Six gpt-oss models differ by up to 2.9, because version 4 has a fixed `swiglu_limit`. No file can mend that, so `export` now warns.

**Test.** `test_transformers_4_is_told_that_gpt_oss_has_no_scaling_and_its_user_of_another_limit` and `test_qwen_3_5_keeps_its_stop_token_and_heeds_an_edit_of_its_rope`. CI has no transformers 4.

**Cost.** In a scaled model of an older class, `rope_scaling` is still the table to edit.
