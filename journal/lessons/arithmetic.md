# Arithmetic: lessons

- **Equal bits everywhere pay for themselves.** With [fixed orders of addition](../decisions/arithmetic/reproducible-arithmetic.md) and integer sums, one host is the oracle of every fault test, and a [gradient log](../decisions/saving/gradient-log.md) can stand for the weights.
- **The compiler is the hazard, and no test sees it.** The bits stayed right while a head ran [12 times slower](../decisions/arithmetic/kernels.md), and while a new profile [halved the integer kernel](../decisions/project/build-time.md). Time every path after touching a kernel or a profile.
- **Without link-time optimisation, small library functions may stay calls.** One `zip` or `from_fn` [put the sums in memory](../decisions/arithmetic/sampled-head.md), or made packing [19 times slower](../decisions/arithmetic/products-of-bytes.md).
- **Sweep other shapes.** Slow edges [did not show in the reference job](../decisions/arithmetic/integer-products.md).
- **Rounding that suits AdamW does not suit everything.** It swamped the gradient with [few targets](../bugs/arithmetic/t1-few-targets.md), with [Muon](../bugs/arithmetic/t3-muon-rounding.md), with [a user's optimizer](../bugs/arithmetic/n131-own-optimizer-rounding.md) and with [tiny gradients](../bugs/arithmetic/n260-tiny-gradients.md).
- **Pin digests for each version.** Bits once [changed under one number](../bugs/arithmetic/t4-numerics-version.md).
