# Steering in PyTorch

This entry is about the first form. [A later one](router-for-other-trainers.md) replaced its hook, its rounds and its saved state.

**Question.** Does the controller do for a stock transformers model what it does in the runtime?
`bench/torch_router.py` trains one on two gloo ranks: tide's model and data, 32 experts, 160 steps of
16,384 tokens. transformers drops nothing, so the loss shows the cost of balancing and none of its gain.

Seeds 1 to 7, at 63f4146. Eight slices is the default; 0.001 is the sign rule's published rate.

| Rule | Over capacity 1.25, mean | Worst seed | Held-out loss, mean |
|---|---|---|---|
| sign, rate 0.001 | 36.970% | 40.769% | 3.601 |
| sign, rate 0.01 | 7.255% | 7.886% | 3.589 |
| steer, 4 slices | 0.025% | 0.038% | 3.595 |
| steer, 8 slices | 0.002% | 0.005% | 3.591 |

Paired by seed, the default's loss differs from the published rule's by -0.009 ± 0.008, and from the
faster rule's by +0.002 ± 0.005 (standard errors). So the loss is the same as far as these runs
can tell, and a cost of up to about 0.01 against a tuned sign rule is not ruled out.

**What went wrong first.** With the controller's first form, three seeds gave 3.613 against the faster
sign rule's 3.593, and two slices did better than eight. That form saved the bias that the last slice
had left, and a slice here is only 16 sequences. The controller has since been reworked, and saves a
mean over slices. We did not isolate which of its changes closed the gap.

## Choices

- **The Rust controller on CPUs, and Triton kernels on CUDA devices.** At first there was only the Rust controller, so that there
  would be no second one to keep equal to it. But it took 3 to 16 ms a layer for 16,384 tokens (64 to 256 experts), during which a GPU
  would wait. Counting on the device and updating on the host would still empty the device's queue after every round, and plain torch
  operations would need dozens of launches a round; neither was built. The kernels need two launches a round. A test holds them to
  99.5% of the Rust controller's choices without dither; the rest is float32 against float64.
- **A forward hook,** so the stock class, its names and its checkpoints stay as they are.
- **Recomputed passes.** Under activation checkpointing the bias has moved by the time a layer runs
  again, so merely not counting would give other routes, and wrong gradients. The first routes are kept,
  and found again by the sums of their scores, since several passes may be waiting for backward.
- **Few sequences.** With fewer sequences than slices, slices are runs of positions, which is as causal.
- **Routers without a bias** (Qwen3-MoE, OLMoE, Mixtral, GraniteMoe) get one in the `Steering` module. It cannot be folded into the
  router's weights, because it is added after the softmax.

## Detecting batches that are not mixed

Steering on batches sorted by source cost 3.5% and 7.1% in loss in a first study, against 0.8% and 0.5% on mixed batches. The bias's own
movement cannot reveal this, because a router that learns moves it just as much. Token ids do not depend on training, so the check
compares the token frequencies of consecutive batches with what the spread between their sequences predicts. The table gives the range of
that ratio over ten windows of 16 steps on the reference corpus. The warning comes above 3.

| Batch | Shuffled | Sources mixed, each read in order | One source in each batch |
|---|---|---|---|
| 128 sequences of 128 | 0.7 to 1.0 | 1.9 to 4.6 | 26 to 32 |
| 6 sequences of 4,096 | 0.6 to 0.8 | 0.5 to 0.7 | 3.9 to 6.8 |
| 2 sequences of 4,096 | 0.8 to 1.2 | 0.5 to 1.8 | 2.0 to 3.7 |
