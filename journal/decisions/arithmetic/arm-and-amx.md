# A path for Arm, and a design for AMX

**The problem.** Arm had only the portable path, which on x86-64 takes nine times as long as the fastest. Spot fleets also have Intel processors with AMX, whose matrix units we leave idle.

**The choice.** The path `neon` has real vector code and the same bits. It needs `sdot`, which Neoverse N1 and all later server cores have. AMX is not built, since no machine at hand has it and QEMU 7.2 refuses its instructions.
**No Arm processor was timed.** The path has run only under QEMU.

## Arm

A vector of sixteen lanes is four registers, so the tiles are those of AVX2. Only `vector/neon.rs` and the innermost step of a product are new. Every layer, packer and check is the code that x86-64 runs.

| Format | Innermost step | Vector instructions for 256 multiply-adds, as compiled |
|---|---|---|
| 7 bits | `sdot`. With its bias such a byte is below 128, so it can be read as signed. | 16 |
| 8 bits | `sdot` on bytes less 128, and one more for what that took away. `usdot` would need a second path, for a format that is no default. | 44 |
| 16 bits | `smlal` in Winograd's form, since only half of a Neoverse core's vector pipes multiply. The halves of words are taken apart once for all rows. | About 85, of which 32 multiply |
| Floats | `fmla`. `bfdot` rounds differently in 31% of 40,000 cases. | 64, and all of it twice |

`smmla` would do twice the work of `sdot`. But it leaves 2 × 2 sums in a register and wants eight bytes of a column side by side, so it needs its own tile and layout. It was not built.

`crates/numerics/test-on-arm.sh` runs the tests under QEMU. All 42 of `trimtab-numerics` pass there, and so did the trainer's four tests of golden digests, in 23 minutes on a crowded machine. That was before the rules of cheaper arithmetic got their digest. `./test.sh` does not run it, so run it after changing `vector/` or a multiplier.

## AMX

Its sums of bytes are exact, so it can keep every bit. A tile is 16 rows of 64 bytes, and a factor's run is just that: 16 words of each row on the left, and 16 rows of 16 columns' words on the right.

- **Bytes need no new layout,** except that a left factor that was packed as a right one must be transposed word by word. A block's first run takes `tdpbusd` and its second `tdpbsud`, and the offsets are those of `ByteSums::Whole`.
- **16 bits are four products of signed bytes,** of high and low halves that packing must store apart. A scalar model of that gave the same 160,000 sums.
- **The seam is `Kernel::run` in `pieces.rs`.** AMX would compute 2 × 2 tiles into a spare matrix, and the present code would scale and check them from there. Scaling a span of 128 would take about twice as long as multiplying it, so spans of 512 matter most there.
- A process must first ask Linux for the tiles' state with `arch_prctl`, and should run a trial product at start-up, as it does for `vdpbf16ps`.

From Intel's published rates we model 1.7 to 2.4 times for a layer of abyss.
