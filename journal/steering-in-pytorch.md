# Steering in PyTorch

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

- **The Rust controller, on the CPU.** A port to torch operations would stay on the device, but would be
  a second controller to keep equal to the first. The price is a copy of the scores and a wait in each
  layer. On CPUs, on a busy machine, runs with the first form took about 10% longer than the sign rule's.
  We had no accelerator to measure on.
- **A forward hook,** so the stock class, its names and its checkpoints stay as they are.
- **Recomputed passes.** Under activation checkpointing the bias has moved by the time a layer runs
  again, so merely not counting would give other routes, and wrong gradients. The first routes are kept,
  and found again by the sums of their scores, since several passes may be waiting for backward.
- **Few sequences.** With fewer sequences than slices, slices are runs of positions, which is as causal.
