# Balance: decisions

| Entry | Decision |
|---|---|
| [controller](controller.md) | Correct the router's bias several times within a step, from histograms of margins. **Partly gone:** the rule on plain counts. |
| [routing-rounds](routing-rounds.md) | A routing round takes a run of positions from every sequence, so that it is a fair sample. |
| [capacity-and-spill](capacity-and-spill.md) | An expert has one capacity for the whole batch, and a busy host's work spills to others. |
| [hot-experts](hot-experts.md) | **Gone.** Microbatches share a borrowed expert, so a hot one travels about once in a pass. |
| [capacity-scope](capacity-scope.md) | Skip the capacity's messages in calm steps, and redo a step if that was wrong. **Partly gone:** allowances for each partition. |
| [rerouting](rerouting.md) | An assignment whose expert is full goes to the token's best expert with room. |
| [group-limited-routing](group-limited-routing.md) | The bias also steers the choice of groups of experts. |
| [loss-against-deepspeed](loss-against-deepspeed.md) | Most of the gap in loss was the schedule, and a real 1% remained. |
| [softmax-gates](softmax-gates.md) | Softmax gates and a wider start for the router are the default, to close that gap. |
| [router-projection](router-projection.md) | Each update projects the mean input out of the router, and top-1 gates are scaled. |
| [router-for-other-trainers](router-for-other-trainers.md) | Other trainers get a `Router` that takes scores and returns indices. |
| [steering-in-pytorch](steering-in-pytorch.md) | **Gone.** The first `steer(model)`, a hook for each family of models. |
| [lower-loss](lower-loss.md) | The bias on logits and the lazy bias are options. Experts that learn together and a whitened router are still on trial. |
| [measurements](measurements.md) | Drops, loss, swings and hosts' loads, by commit. |
