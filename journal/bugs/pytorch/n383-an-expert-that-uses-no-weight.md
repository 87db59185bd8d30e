# N383: the weights of an expert that used none of them were decayed

**How it showed.** One expert of a layer copied its rows, as in MoE++. Plain PyTorch skips its weights, and the job applied weight decay to them.

**Cause.** An expert that named no trained tensor was taken for an idle one, which has a gradient of zero.

**Fix.** An expert's backward pass always names the number after its last tensor's, so only an idle expert names none.

**Test.** `expert_that_uses_none_of_its_weights` in `python/tests/test_research_late.py`.

**Cost.** Two bytes in an expert's gradient on the wire.

**Attacked.** An expert that returns zeros was [refused](n564-n565-a-function-in-a-class-and-a-zero-expert.md).
