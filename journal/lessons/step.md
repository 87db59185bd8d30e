# The step: lessons

- **Only the slowest host and the slowest message count.** A model with mean latencies [predicted 19 s for a step of 31](../decisions/step/hiding-the-exchange.md). A pipeline likewise [runs at its slowest pair](../decisions/step/hosts-for-each-layer.md), so its stages must be wide.
- **The number of microbatches in flight matters more than their order.** We tried [five orders](../decisions/step/hiding-the-exchange.md) before we saw that, and [priorities](../decisions/step/priorities.md) gained less than we expected.
- **Idle time on shared machines is mostly their noise.** [No schedule removed it](../decisions/step/idle-time.md), and [shares that follow speed](../decisions/step/streaming-step.md) come a step late.
- **One machine hides the network.** Paths that open on first use, and ranks that shift after a loss, showed only on [real machines](../decisions/step/real-machines.md).
- **Each new freedom of placement can break the load promise.** Groups [broke it four times](../decisions/step/placement.md), so the promise comes before what a job asks for.
- **Test that a plan is useful.** Our test asked only [whether some plan fits](../decisions/step/planning-for-memory.md).
