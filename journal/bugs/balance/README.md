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
| [SU17](su17-drop-records-filled-the-memory.md) | An unsteered job was admitted, and failed for the memory of its drop records. |
| [SP2, SP4, SP5](sp2-sp4-sp5-hosts-had-no-ceiling.md) | Within a layer, some hosts had no ceiling. |
| [SP3](sp3-cuts-ignored-drops.md) | A pipeline's cuts ignored what its layers dropped. |
| [RN23](rn23-a-ramp-was-planned-once.md) | A ramp's smallest batch limited the groups of the whole job. |
| [E48, E62, E66](e48-e62-e66-load-was-judged-loosely.md) | The load was judged more loosely than it is promised. |
| [KN9](kn9-a-router-ignored-a-key.md) | `Router` accepted `leaves_full_groups` and ignored it. |
| [KN9, the rest](kn9-kernels-rerouted-otherwise.md) | With groups, the Triton kernels rerouted otherwise than the CPU, which could pass the limit on groups. |
| [RS2, RS3](experts-that-run-away.md) | Absorbing the bias made the routers' rows grow without end, which ruined long jobs. |
| [Megatron's padding](padding-in-megatrons-capacity.md) | Padding pushed real tokens out of Megatron's capacity. |
| [Stock checkpoints](stock-checkpoints-of-other-trainers.md) | A steered model of another trainer cannot load a stock checkpoint (open). |
| [RP3, G55](rp3-g55-a-full-replica-and-whole-visits.md) | On whole layers, hosts passed 1.3 times the mean load with no fault. |
| [G56](g56-each-generation-forgot-the-drops.md) | A pipeline that restarted every few steps was uneven. |
