//! The innermost step of a product of integers, on each path.
//!
//! It is in assembly because the compiler, free to reorder exact sums, runs out of registers, and splits
//! `vpdpwssd` in two. Safety of every block here: [`multiply`] names a type only on a path that has its
//! instructions, and the assembly touches only the registers that it lists.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use super::pieces;
use crate::path::{self, Instructions, Portable};
use crate::product::factors::Factor;
use crate::{Path, Rounding, Vector, ViewMut};

pub(super) trait Multiplier {
    type V: Vector;
    /// Unrolled, a portable kernel takes a minute to compile.
    const IS_UNROLLED: bool = true;
    /// If a word holds four bytes, how their sums are kept.
    const BYTES: Option<ByteSums> = None;
    /// Which of a tile's sums go by Winograd's form, with four bits for each row. The best share keeps every port busy.
    const CROSSED: u16 = 0;
    /// Whether only Zen 4 and its successors choose it.
    const IS_FOR_AMD: bool = false;

    /// Runs an `#[inline(always)]` closure as a function of its own, with the instructions that this needs.
    #[inline(always)]
    fn enter(kernel: impl FnOnce()) {
        path::run_portable(kernel)
    }

    /// As [`Vector::add_word_products`]. Of bytes, those of `a` are unsigned.
    #[inline(always)]
    fn add(sum: Self::V, a: Self::V, b: Self::V) -> Self::V {
        sum.add_word_products(a, b)
    }

    /// What a sum starts from.
    #[inline(always)]
    fn add_offsets(a: Self::V, b: Self::V) -> Self::V {
        a.add_integers(b)
    }

    /// A finished sum as an `i32`.
    #[inline(always)]
    fn whole(sum: Self::V) -> Self::V {
        sum
    }

    /// An integer sum times its row's scale.
    #[inline(always)]
    fn times_scale(sum: Self::V, scale: Self::V) -> Self::V {
        sum.integers_as_floats() * scale
    }

    /// Adds `(a[0] + b[1]) * (a[1] + b[0])`, for a word from each run of a block.
    fn add_crossed(_sum: Self::V, _a: [Self::V; 2], _b: [Self::V; 2]) -> Self::V {
        unreachable!("no sum is crossed")
    }
}

impl Multiplier for Portable {
    type V = Self;
    const IS_UNROLLED: bool = false;
}

/// How [`multiply`] keeps a sum of bytes, and so what form its offsets must have.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ByteSums {
    /// As two `i16`, and so is an offset.
    Halves,
    /// As an `i32`, and so is an offset.
    Whole,
    /// As an `i32`, with some sums in Winograd's form. The halves of an offset are the sum of the signed run, and that of
    /// the products of both runs without their bias.
    Crossed,
}

impl ByteSums {
    pub fn on(path: Path, rounding: Rounding) -> Self {
        match path.instructions() {
            _ if rounding == Rounding::Int8 => Self::Whole,
            Instructions::Avx2 | Instructions::Avx512 => Self::Halves,
            Instructions::Avx512Bf16 => Self::Crossed,
            _ => Self::Whole,
        }
    }
}

/// Multiplies bytes as `i16`. A signed byte stays the high one, so a sum is 256 times too large until it is finished.
pub(super) struct PortableBytes;

impl Multiplier for PortableBytes {
    type V = Portable;
    const IS_UNROLLED: bool = false;
    const BYTES: Option<ByteSums> = Some(ByteSums::Whole);

    #[inline(always)]
    fn add(sum: Portable, a: Portable, b: Portable) -> Portable {
        const LOW: u32 = 0x00ff_00ff;
        sum.add_word_products(a.shifted::<0, 0>(LOW), b.shifted::<8, 0>(!LOW))
            .add_word_products(a.shifted::<0, 8>(LOW), b.shifted::<0, 0>(!LOW))
    }

    #[inline(always)]
    fn add_offsets(a: Portable, b: Portable) -> Portable {
        a.add_integers(b).shifted::<8, 0>(!0)
    }

    #[inline(always)]
    fn whole(sum: Portable) -> Portable {
        sum.shifted::<0, 8>(!0)
    }
}

pub fn multiply(path: Path, left: Factor, right: Factor, out: ViewMut, resume: bool) {
    let rounding = left.shape.rounding;
    let kernel = match (path.instructions(), rounding.is_to_bytes().then(|| ByteSums::on(path, rounding))) {
        #[cfg(target_arch = "x86_64")]
        (instructions, sums) if path != Path::PORTABLE => x86::kernel_for(instructions, sums),
        #[cfg(target_arch = "aarch64")]
        (Instructions::Neon, _) => arm::kernel_for(rounding),
        (_, Some(_)) => pieces::multiply::<PortableBytes>,
        (_, None) => pieces::multiply::<Portable>,
    };
    kernel(left, right, out, resume);
}

/// Defines [`Multiplier::enter`].
#[allow(unused_macros)]
macro_rules! enter {
    ($with:ident) => {
        #[inline(always)]
        fn enter(kernel: impl FnOnce()) {
            unsafe { $with(kernel) }
        }
    };
}

#[cfg(target_arch = "aarch64")]
mod arm {
    use super::super::bytes::flip_signs;
    use super::{ByteSums, Factor, Multiplier, pieces};
    use crate::path::arm::{Neon, with_neon};
    use crate::{Rounding, Vector, ViewMut};

    pub fn kernel_for(rounding: Rounding) -> fn(Factor, Factor, ViewMut, bool) {
        match rounding {
            Rounding::Int8 => pieces::multiply::<Bytes<true>>,
            _ if rounding.is_to_bytes() => pieces::multiply::<Bytes<false>>,
            _ => pieces::multiply::<Neon>,
        }
    }

    /// Only half of a Neoverse core's vector pipes can multiply 16-bit integers.
    impl Multiplier for Neon {
        type V = Self;
        const CROSSED: u16 = !0;
        enter!(with_neon);

        /// Words are taken apart before they are added, so that all rows of a tile share that work.
        #[inline(always)]
        fn add_crossed(sum: Self, [a0, a1]: [Self; 2], [b0, b1]: [Self; 2]) -> Self {
            sum.add_products_of_halves(a0.halves().add(b1.halves()), a1.halves().add(b0.halves())).opaque()
        }
    }

    pub struct Bytes<const HAS_EIGHT_BITS: bool>;

    impl<const HAS_EIGHT_BITS: bool> Multiplier for Bytes<HAS_EIGHT_BITS> {
        type V = Neon;
        const BYTES: Option<ByteSums> = Some(ByteSums::Whole);
        enter!(with_neon);

        /// With its bias, a byte of 7 bits is still below 128, so it can be read as signed. One of 8 first loses 128.
        #[inline(always)]
        fn add(sum: Neon, a: Neon, b: Neon) -> Neon {
            unsafe {
                if !HAS_EIGHT_BITS {
                    return sum.add_signed_byte_products(a, b);
                }
                let lost = Neon::splat(0.0).add_signed_byte_products(flip_signs(Neon::splat(0.0)), b);
                sum.add_signed_byte_products(flip_signs(a), b).add_integers(lost.negate_integers())
            }
        }
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::asm;
    use std::arch::x86_64::{__m256, __m512};

    use super::super::bytes::halves;
    use super::{ByteSums, Factor, Instructions, Multiplier, pieces};
    use crate::path::x86::{Avx2, Avx512, with_avx2, with_avx512, with_avx512_vnni};
    use crate::{Vector, ViewMut};

    /// Ten sums of sixteen, spread evenly, which makes 22 multiplications and 20 additions.
    const CROSSED_ON_AMD: u16 = 0x7575;

    pub fn kernel_for(
        instructions: Instructions,
        sums: Option<ByteSums>,
    ) -> fn(Factor, Factor, ViewMut, bool) {
        match (instructions, sums) {
            (Instructions::Avx2, None) => pieces::multiply::<Avx2>,
            (Instructions::Avx512, None) => pieces::multiply::<Avx512>,
            (Instructions::Avx512Vnni, None) => pieces::multiply::<Vnni>,
            (Instructions::Avx512Bf16, None) => pieces::multiply::<CrossedVnni>,
            (Instructions::Avx2, Some(ByteSums::Halves)) => pieces::multiply::<Seven<Avx2>>,
            (Instructions::Avx512, Some(ByteSums::Halves)) => pieces::multiply::<Seven<Avx512>>,
            (Instructions::Avx2 | Instructions::Avx512, Some(_)) => pieces::multiply::<Eight>,
            (Instructions::Avx512Bf16, Some(ByteSums::Crossed)) => {
                pieces::multiply::<VnniBytes<CROSSED_ON_AMD>>
            }
            (Instructions::Avx512Vnni | Instructions::Avx512Bf16, Some(_)) => {
                pieces::multiply::<VnniBytes<0>>
            }
            (Instructions::Portable | Instructions::Neon, _) => unreachable!("it has its own kernels"),
        }
    }

    /// Defines `sum + (a[0] + b[1]) * (a[1] + b[0])`, given the instructions that multiply `x` by `y` and add.
    macro_rules! crossed {
        ($name:ident, $features:literal, $vector:ty, $class:ident, $add:literal, $($multiply_add:literal),*) => {
            #[inline]
            #[target_feature(enable = $features)]
            fn $name(mut sum: $vector, a: [$vector; 2], b: [$vector; 2]) -> $vector {
                // Without a type, LLVM gives an unused output the wrong class of register.
                let (_x, _y): ($vector, $vector);
                unsafe {
                    asm!(
                        concat!($add, " {x}, {a0}, {b1}"), concat!($add, " {y}, {a1}, {b0}"), $($multiply_add),*,
                        sum = inout($class) sum, x = out($class) _x, y = out($class) _y,
                        a0 = in($class) a[0], a1 = in($class) a[1], b0 = in($class) b[0], b1 = in($class) b[1],
                        options(nomem, nostack, preserves_flags),
                    );
                }
                sum
            }
        };
    }
    crossed!(
        crossed_avx2,
        "avx2",
        __m256,
        ymm_reg,
        "vpaddw",
        "vpmaddwd {x}, {x}, {y}",
        "vpaddd {sum}, {sum}, {x}"
    );
    crossed!(
        crossed_avx512,
        "avx512bw",
        __m512,
        zmm_reg,
        "vpaddw",
        "vpmaddwd {x}, {x}, {y}",
        "vpaddd {sum}, {sum}, {x}"
    );
    crossed!(crossed_vnni, "avx512bw,avx512vnni", __m512, zmm_reg, "vpaddw", "vpdpwssd {sum}, {x}, {y}");
    crossed!(crossed_bytes, "avx512bw,avx512vnni", __m512, zmm_reg, "vpaddb", "vpdpbusd {sum}, {x}, {y}");

    macro_rules! dot_product {
        ($name:ident) => {
            #[inline]
            #[target_feature(enable = "avx512vnni")]
            fn $name(mut sum: __m512, a: __m512, b: __m512) -> __m512 {
                unsafe {
                    asm!(
                        concat!(stringify!($name), " {}, {}, {}"), inout(zmm_reg) sum, in(zmm_reg) a, in(zmm_reg) b,
                        options(nomem, nostack, preserves_flags),
                    );
                }
                sum
            }
        };
    }
    dot_product!(vpdpwssd);
    dot_product!(vpdpbusd);

    impl Multiplier for Avx2 {
        type V = Self;
        const CROSSED: u16 = !0;
        enter!(with_avx2);

        #[inline(always)]
        fn add_crossed(sum: Self, [a0, a1]: [Self; 2], [b0, b1]: [Self; 2]) -> Self {
            unsafe {
                Self(
                    crossed_avx2(sum.0, [a0.0, a1.0], [b0.0, b1.0]),
                    crossed_avx2(sum.1, [a0.1, a1.1], [b0.1, b1.1]),
                )
            }
        }
    }

    impl Multiplier for Avx512 {
        type V = Self;
        const CROSSED: u16 = !0;
        enter!(with_avx512);

        #[inline(always)]
        fn add_crossed(sum: Self, [a0, a1]: [Self; 2], [b0, b1]: [Self; 2]) -> Self {
            unsafe { Self(crossed_avx512(sum.0, [a0.0, a1.0], [b0.0, b1.0])) }
        }
    }

    /// For Intel, whose two wide ports can both multiply.
    pub struct Vnni;

    impl Multiplier for Vnni {
        type V = Avx512;
        enter!(with_avx512_vnni);

        #[inline(always)]
        fn add(sum: Avx512, a: Avx512, b: Avx512) -> Avx512 {
            unsafe { Avx512(vpdpwssd(sum.0, a.0, b.0)) }
        }
    }

    /// For AMD, which has two more that can only add.
    pub struct CrossedVnni;

    impl Multiplier for CrossedVnni {
        type V = Avx512;
        const CROSSED: u16 = CROSSED_ON_AMD;
        const IS_FOR_AMD: bool = true;
        enter!(with_avx512_vnni);

        #[inline(always)]
        fn add(sum: Avx512, a: Avx512, b: Avx512) -> Avx512 {
            Vnni::add(sum, a, b)
        }

        #[inline(always)]
        fn add_crossed(sum: Avx512, [a0, a1]: [Avx512; 2], [b0, b1]: [Avx512; 2]) -> Avx512 {
            unsafe { Avx512(crossed_vnni(sum.0, [a0.0, a1.0], [b0.0, b1.0])) }
        }
    }

    /// `sum` plus the products of the unsigned bytes `a` and the signed ones `b`. Zen 3 is 8% faster with both
    /// multiplications first.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn bytes_avx2(Avx2(mut low, mut high): Avx2, a: Avx2, b: Avx2) -> Avx2 {
        let (_x, _y): (__m256, __m256);
        unsafe {
            asm!(
                "vpmaddubsw {x}, {a0}, {b0}", "vpmaddubsw {y}, {a1}, {b1}", "vpaddw {low}, {low}, {x}", "vpaddw {high}, {high}, {y}",
                low = inout(ymm_reg) low, high = inout(ymm_reg) high, x = out(ymm_reg) _x, y = out(ymm_reg) _y,
                a0 = in(ymm_reg) a.0, a1 = in(ymm_reg) a.1, b0 = in(ymm_reg) b.0, b1 = in(ymm_reg) b.1,
                options(nomem, nostack, preserves_flags),
            );
        }
        Avx2(low, high)
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn bytes_avx512(Avx512(mut sum): Avx512, a: Avx512, b: Avx512) -> Avx512 {
        let _x: __m512;
        unsafe {
            asm!(
                "vpmaddubsw {x}, {a}, {b}", "vpaddw {sum}, {sum}, {x}",
                sum = inout(zmm_reg) sum, x = out(zmm_reg) _x, a = in(zmm_reg) a.0, b = in(zmm_reg) b.0,
                options(nomem, nostack, preserves_flags),
            );
        }
        Avx512(sum)
    }

    /// Adds 7 bits in the halves of a word.
    pub struct Seven<V>(V);

    macro_rules! seven {
        ($vector:ident, $with:ident, $add:ident) => {
            impl Multiplier for Seven<$vector> {
                type V = $vector;
                const BYTES: Option<ByteSums> = Some(ByteSums::Halves);
                enter!($with);

                #[inline(always)]
                fn add(sum: $vector, a: $vector, b: $vector) -> $vector {
                    unsafe { $add(sum, a, b) }
                }

                #[inline(always)]
                fn add_offsets(a: $vector, b: $vector) -> $vector {
                    a.add_words(b)
                }

                #[inline(always)]
                fn whole(sum: $vector) -> $vector {
                    $vector::splat(0.0).add_word_products(sum, halves(1, 1))
                }
            }
        };
    }
    seven!(Avx2, with_avx2, bytes_avx2);
    seven!(Avx512, with_avx512, bytes_avx512);

    /// Widens each product of 8 bits.
    pub struct Eight;

    impl Multiplier for Eight {
        type V = Avx2;
        const BYTES: Option<ByteSums> = Some(ByteSums::Whole);
        enter!(with_avx2);

        #[inline(always)]
        fn add(sum: Avx2, a: Avx2, b: Avx2) -> Avx2 {
            sum.add_word_products(a.byte_products(b), halves(1, 1)).opaque()
        }
    }

    /// Only 7 bits allow any `CROSSED` sums.
    pub struct VnniBytes<const CROSSED: u16>;

    impl<const CROSSED: u16> Multiplier for VnniBytes<CROSSED> {
        type V = Avx512;
        const BYTES: Option<ByteSums> = Some(if CROSSED > 0 { ByteSums::Crossed } else { ByteSums::Whole });
        const CROSSED: u16 = CROSSED;
        const IS_FOR_AMD: bool = CROSSED > 0;
        enter!(with_avx512_vnni);

        #[inline(always)]
        fn add(sum: Avx512, a: Avx512, b: Avx512) -> Avx512 {
            unsafe { Avx512(vpdpbusd(sum.0, a.0, b.0)) }
        }

        #[inline(always)]
        fn add_crossed(sum: Avx512, [a0, a1]: [Avx512; 2], [b0, b1]: [Avx512; 2]) -> Avx512 {
            unsafe { Avx512(crossed_bytes(sum.0, [a0.0, a1.0], [b0.0, b1.0])) }
        }
    }
}
