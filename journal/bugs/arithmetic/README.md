# Arithmetic: bugs

| Ids | What went wrong |
|---|---|
| [K11](k11-one-wrong-result.md) | A processor that computes wrongly can get a wrong step saved. |
| [N130](n130-muon-small-gradients.md) | Muon's updates were still made of rounding where gradients are very small. |
| [N131](n131-own-optimizer-rounding.md) | Muon as a model's own optimizer still got gradients that were rounded for AdamW. |
| [N151](n151-gradient-rounded-by-its-neighbour.md) | A small tensor's gradient was rounded by the size of its neighbour's. |
| [N260](n260-tiny-gradients.md) | Tiny gradients were still rounded away where the optimizer scales them up. |
| [N265](n265-gradients-below-the-floor.md) | Muon magnified the rounding of gradients that are near the floor. |
| [N500, N640, N641](n500-small-weights-that-no-key-announces.md) | Muon was fed rounding by small weights that no key announces. |
| [N642](n642-unlike-tensors-share-a-block.md) | Muon was fed rounding where two unlike tensors of an own model shared a block. |
| [T1](t1-few-targets.md) | On chat data with short answers, rounding swamped the gradient. |
| [T3](t3-muon-rounding.md) | Muon's updates were largely made of rounding noise. |
| [T4](t4-numerics-version.md) | Bits changed under one version of the arithmetic. |
| [T8](t8-stale-scales.md) | After the gradient had fallen, old scales inflated its norm. |
| [MD9](md9-an-evaluation-with-rounded-rows.md) | A trained model's held-out loss was not that of its export. |
| [E17](e17-muon-and-the-sampled-head.md) | The default arithmetic put Muon's update outside our tolerance. |
| [E11, E12, E13](e11-e12-e13-unchecked-arithmetic.md) | Arithmetic outside the integer products, and values that waited, had no check. |
| [E19](e19-samples-that-a-loss-leaves-unchecked.md) | Losses lowered the share of work that was checked. |
| [E12](e12-errors-that-repeat-outside-the-units.md) | An update or a choice of experts that was always wrong passed every check. |
| [E13](e13-errors-that-cancel.md) | Wrong multiplications that cancelled passed a product's checksum. |
| [RS1, RS4](rs1-rs4-weights-on-a-grid.md) | A job that tuned published weights computed with other weights than it exported. |
| [CN4, CN5](cn4-cn5-rules-of-ramps-and-forks.md) | A ramp and a fork got the wrong arithmetic. |
| [Findings that vanish](findings-that-vanish-with-a-generation.md) | Evidence of wrong arithmetic could vanish with its generation, and unchecked work could count. |
| [G22](g22-one-set-of-weights.md) | A lasting fault that cancelled in one product's checksum did so in all. |
