# Backward products of bytes

**Problem.** A step is bound by the multipliers, and the 16-bit kernel is at 80% of their limit. Only narrower factors can give much.

**Choice.** With `numerics.backward_factors`, both backward products take rotated bytes. For 128 × 1,024 × 1,024 on a Zen 5, 7 bits are 1.84 times as fast as 16 with AVX-512, and 1.72 times with AVX2. For 8 bits the figures are 1.48 and 1.11.
