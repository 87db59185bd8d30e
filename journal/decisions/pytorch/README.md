# Users' PyTorch models: decisions

| Entry | Decision |
|---|---|
| [pytorch-engine](pytorch-engine.md) | A user's unchanged model runs on a thread that sleeps at each MoE layer. |
| [pytorch-engine-speed](pytorch-engine-speed.md) | Stock experts and AdamW skip most of their Python, and the host keeps the projection that was repeated. |
| [adapting-pytorch-models](adapting-pytorch-models.md) | How a user's model is taken apart and steered, and checked against its untouched self. |
| [sandbox](sandbox.md) | Users' code runs under bubblewrap with a seccomp filter. |
| [order-of-tables](order-of-tables.md) | A job stores the order of the tables in `model.args` beside them. |
