# Balance: bugs

| Ids | What went wrong |
|---|---|
| [K10](k10-loss-above-an-auxiliary-loss.md) | Held-out loss is up to 3% above that of an auxiliary loss. |
| [N132](n132-hindered-steering-without-spill.md) | Without spill, hosts were not level if steering was hindered. |
| [N261](n261-tiny-steps-without-spill.md) | Without spill, hosts were not level if a step had too few tokens to steer by. |
| [N420](n420-tiny-partitions-without-spill.md) | Without spill, hosts were not level if a partition had too few tokens to steer by. |
| [N600](n600-bias-under-fsdp.md) | Under FSDP, `steer` lost a bias that its class keeps in a parameter. |
| [N726 and N733](n726-n733-steering-that-was-removed-or-left-empty.md) | `train()` removed `steer` from a loaded model, and `to_empty` left its state uninitialised. |
| [N739 and N745](n739-n745-steering-lost-between-calls.md) | Two more ways to lose what `steer` had set up. |
| [T2](t2-level-hosts.md) | Over 100 steps, the busiest host passed 1.3 times the mean. |
| [T5](t5-swings.md) | Experts' demand swings between 3 and 0.2 shares. |
| [T6](t6-aux-weight.md) | A loss mask multiplied the weight of the auxiliary loss. |
| [Y1](y1-masked-groups.md) | With DeepSeek-V2's published routing, assignments got a gate of zero and no drop was published. |
| [Y8](y8-batch-passed-twice.md) | Under `steer`, a batch that was passed twice was recomputed with the wrong routes. |
| [Y16](y16-steer-after-saving.md) | `steer` did not go on exactly after saving. |
| [Y17](y17-projected-vector.md) | `project_routers` projected the wrong vector. |
| [SP6](sp6-choices-kept-each-other-in-a-full-group.md) | With groups of experts, assignments were dropped while many experts had room. |
