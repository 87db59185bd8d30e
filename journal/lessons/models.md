# Models, imports and exports: lessons

- **Let a round trip decide what is valid.** A model belongs to a [family](../decisions/models/families.md) if its `config.json` reads back as the same model, so no third list can disagree.
- **Refuse what you do not understand.** Passing over [a key of `rope_scaling`](../bugs/models/n725-rope-scaling-with-more-keys.md), or reading [a null as the default](../bugs/models/n710-null-in-place-of-a-default.md), silently trained another model.
- **An export is more than weights.** It has gone wrong in its [first token](../bugs/models/c11-bos-in-exports.md), its [stop tokens](../bugs/models/n729-the-end-of-a-turn-in-an-export.md), its [tokenizer's class](../bugs/models/n604-tokenizer-of-qwen-exports.md) and its [buffers](../bugs/models/y3-unsaved-buffers.md).
- **Run a control before blaming the arithmetic.** transformers in `f32` [drifts nearly as far](../decisions/models/families.md) from `f64` as we do, and one near tie of a router looks like a bug.
- **Make the stock class right.** A bias that a class cannot store is [absorbed into its router](../decisions/models/absorbing-the-bias.md). Teach it through the gradient, since what bypasses the optimizer has no bound.
