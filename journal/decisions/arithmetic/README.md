# Arithmetic: decisions

| Entry | Decision |
|---|---|
| [reproducible-arithmetic](reproducible-arithmetic.md) | One vector type and fixed orders of addition give the same bits on every processor. |
| [kernels](kernels.md) | The kernels are our own, tiled for small matrices. |
| [integer-products](integer-products.md) | Products with weights take scaled 16-bit integers. |
| [products-of-bytes](products-of-bytes.md) | Backward products can take rotated factors of 7 bits. |
| [arranging-weights](arranging-weights.md) | The engine reads the working copies directly, so a replica can take six bytes a parameter. |
| [forward-products-of-bytes](forward-products-of-bytes.md) | Forward products keep 16 bits by default, and may take bytes. |
| [native-engine-speed](native-engine-speed.md) | For large models, keep the innermost loop and change what surrounds it. |
| [speed](speed.md) | Outside the kernels, time went to page faults and the page cache. |
| [silent-data-corruption](silent-data-corruption.md) | State in memory has checksums, and a sample of the arithmetic is done twice. |
| [checked-products](checked-products.md) | Every integer product has an exact checksum, and a host that fails one marks its jobs. |
| [sampled-head](sampled-head.md) | The head's backward pass takes an unbiased sample of each token's words. |
| [loss-of-cheaper-arithmetic](loss-of-cheaper-arithmetic.md) | Paired runs from scratch, at length and in tuning decide which arithmetic is the default. |
| [cheaper-formats](cheaper-formats.md) | Wide jobs keep gate and up values as bytes and take them from 7 bits, with integers in attention and longer spans. |
| [around-the-kernels](around-the-kernels.md) | The kernels are at their limit, so experts keep values in spare memory, and short chunks go together. |
| [waiting-for-memory](waiting-for-memory.md) | Products prefetch for the short loops, and updates stay in the cache. tide still pays for the checksums. |
| [cost-of-the-checks](cost-of-the-checks.md) | The same checks go through memory less often. Jobs are still much slower than without second runs. |
| [one-checksum-and-long-spans](one-checksum-and-long-spans.md) | Factors store weighted sums, second runs compare as they write, and 7 bits can share a scale among 256 values. |
| [second-runs-without-copies](second-runs-without-copies.md) | A kernel that works in place needs no copy, and rows go in bands. tide, reef and ocean are still slower than without the checks. |
| [longer-spans](longer-spans.md) | Wide jobs share a scale among 512 values, which the kernel takes in slices. It has the roofline of a layer of abyss. |
| [tuning-on-zen-5](tuning-on-zen-5.md) | Ten of sixteen sums go by Winograd's form. The tiles are bound by the vector ports, so a layer gains only a few percent. |
| [narrow-jobs](narrow-jobs.md) | On a Zen 5, padded rows win 1 to 2% for tide and reef. Prefetching and shorter chains win nothing. |
| [a-longer-study-of-the-rules](a-longer-study-of-the-rules.md) | After 17 million tokens the cheaper rules cost 0.17 ± 0.18% of held-out loss. That passes, on weak evidence. |
| [arm-and-amx](arm-and-amx.md) | Arm has vector code with the same bits, tested under QEMU. AMX has only a design. |
| [cost-of-muon](cost-of-muon.md) | Muon goes by tiles that threads share, and is now bound by its products. |
