//! The innermost step of a product of integers, on each path.
//!
//! It is in assembly because the compiler, free to reorder exact sums, runs out of registers, and splits
//! `vpdpwssd` in two. Safety of every block here: [`multiply`] names a type only on a path that has its
//! instructions, and the assembly touches only the registers that it lists.
#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use super::kernel;
use crate::path::{self, Portable};
use crate::product::factors::Factor;
use crate::{Path, Vector, ViewMut};

pub(super) trait Multiplier {
    type V: Vector;
    /// How many of a tile's four rows go by Winograd's form. The best share keeps every port busy.
    const CROSSED_ROWS: usize = 0;

    /// As [`Vector::add_word_products`].
    #[inline(always)]
    fn add(sum: Self::V, a: Self::V, b: Self::V) -> Self::V {
        sum.add_word_products(a, b)
    }

    /// An integer sum times its row's scale.
    #[inline(always)]
    fn times_scale(sum: Self::V, scale: Self::V) -> Self::V {
        sum.integers_as_floats() * scale
    }

    /// Adds `(a[0] + b[1]) * (a[1] + b[0])`, for a word from each run of a block.
    fn add_crossed(_sum: Self::V, _a: [Self::V; 2], _b: [Self::V; 2]) -> Self::V {
        unreachable!("no row is crossed")
    }
}

impl Multiplier for Portable {
    type V = Self;
}

pub fn multiply(path: Path, left: Factor, right: Factor, out: ViewMut, resume: bool) {
    macro_rules! by {
        ($multiplier:ty) => {
            path::inlined_once(
                #[inline(always)]
                || kernel::multiply::<$multiplier>(left, right, out, resume),
            )
        };
    }
    match path.instructions() {
        #[cfg(target_arch = "x86_64")]
        path::Instructions::Avx2 => unsafe { path::x86::with_avx2(by!(path::x86::Avx2)) },
        #[cfg(target_arch = "x86_64")]
        path::Instructions::Avx512 => unsafe { path::x86::with_avx512(by!(path::x86::Avx512)) },
        #[cfg(target_arch = "x86_64")]
        path::Instructions::Avx512Vnni => unsafe { path::x86::with_avx512_vnni(by!(x86::Vnni)) },
        #[cfg(target_arch = "x86_64")]
        path::Instructions::Avx512Bf16 => unsafe { path::x86::with_avx512_vnni(by!(x86::CrossedVnni)) },
        _ => path::run_portable(by!(Portable)),
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::asm;
    use std::arch::x86_64::{__m256, __m512};

    use super::Multiplier;
    use crate::path::x86::{Avx2, Avx512};

    /// Defines `sum + (a[0] + b[1]) * (a[1] + b[0])`, given the instructions that multiply `x` by `y` and add.
    macro_rules! crossed {
        ($name:ident, $features:literal, $vector:ty, $class:ident, $($multiply_add:literal),*) => {
            #[inline]
            #[target_feature(enable = $features)]
            fn $name(mut sum: $vector, a: [$vector; 2], b: [$vector; 2]) -> $vector {
                // Without a type, LLVM gives an unused output the wrong class of register.
                let (_x, _y): ($vector, $vector);
                unsafe {
                    asm!(
                        "vpaddw {x}, {a0}, {b1}", "vpaddw {y}, {a1}, {b0}", $($multiply_add),*,
                        sum = inout($class) sum, x = out($class) _x, y = out($class) _y,
                        a0 = in($class) a[0], a1 = in($class) a[1], b0 = in($class) b[0], b1 = in($class) b[1],
                        options(nomem, nostack, preserves_flags),
                    );
                }
                sum
            }
        };
    }
    crossed!(crossed_avx2, "avx2", __m256, ymm_reg, "vpmaddwd {x}, {x}, {y}", "vpaddd {sum}, {sum}, {x}");
    crossed!(
        crossed_avx512,
        "avx512bw",
        __m512,
        zmm_reg,
        "vpmaddwd {x}, {x}, {y}",
        "vpaddd {sum}, {sum}, {x}"
    );
    crossed!(crossed_vnni, "avx512bw,avx512vnni", __m512, zmm_reg, "vpdpwssd {sum}, {x}, {y}");

    #[inline]
    #[target_feature(enable = "avx512vnni")]
    fn vpdpwssd(mut sum: __m512, a: __m512, b: __m512) -> __m512 {
        unsafe {
            asm!(
                "vpdpwssd {}, {}, {}", inout(zmm_reg) sum, in(zmm_reg) a, in(zmm_reg) b,
                options(nomem, nostack, preserves_flags),
            );
        }
        sum
    }

    impl Multiplier for Avx2 {
        type V = Self;
        const CROSSED_ROWS: usize = 4;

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
        const CROSSED_ROWS: usize = 4;

        #[inline(always)]
        fn add_crossed(sum: Self, [a0, a1]: [Self; 2], [b0, b1]: [Self; 2]) -> Self {
            unsafe { Self(crossed_avx512(sum.0, [a0.0, a1.0], [b0.0, b1.0])) }
        }
    }

    /// For Intel, whose two wide ports can both multiply.
    pub struct Vnni;

    impl Multiplier for Vnni {
        type V = Avx512;

        #[inline(always)]
        fn add(sum: Avx512, a: Avx512, b: Avx512) -> Avx512 {
            unsafe { Avx512(vpdpwssd(sum.0, a.0, b.0)) }
        }
    }

    /// For AMD, which has two more that can only add.
    pub struct CrossedVnni;

    impl Multiplier for CrossedVnni {
        type V = Avx512;
        const CROSSED_ROWS: usize = 2;

        #[inline(always)]
        fn add(sum: Avx512, a: Avx512, b: Avx512) -> Avx512 {
            Vnni::add(sum, a, b)
        }

        #[inline(always)]
        fn add_crossed(sum: Avx512, [a0, a1]: [Avx512; 2], [b0, b1]: [Avx512; 2]) -> Avx512 {
            unsafe { Avx512(crossed_vnni(sum.0, [a0.0, a1.0], [b0.0, b1.0])) }
        }
    }
}
