//! [`Vector`] in plain Rust. This is the definition that the other back ends must match.

use std::ops::{Add, Div, Mul, Sub};

use bytemuck::must_cast;

use super::{LANES, LEAST_FACTOR_BITS, Vector};
use crate::precision::to_bf16;

#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Portable([f32; LANES]);

impl Portable {
    #[inline(always)]
    fn each(lane: impl Fn(usize) -> f32) -> Self {
        let mut values = [0.0; LANES];
        for (index, value) in values.iter_mut().enumerate() {
            *value = lane(index);
        }
        Self(values)
    }

    /// Shifts each lane's bits left by `LEFT` and then right by `RIGHT` with their sign, and keeps those of `mask`.
    #[inline(always)]
    pub(crate) fn shifted<const LEFT: u32, const RIGHT: u32>(self, mask: u32) -> Self {
        let mut lanes: [i32; LANES] = must_cast(self.0);
        for lane in &mut lanes {
            *lane = *lane << LEFT >> RIGHT & mask as i32;
        }
        Self(must_cast(lanes))
    }

    #[inline(always)]
    fn reduce(mut self, join: impl Fn(f32, f32) -> f32) -> f32 {
        for distance in [8, 4, 2, 1] {
            for lane in 0..distance {
                self.0[lane] = join(self.0[lane], self.0[lane + distance]);
            }
        }
        self.0[0]
    }
}

macro_rules! operator {
    ($name:ident, $method:ident) => {
        impl $name for Portable {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self::each(|lane| self.0[lane].$method(other.0[lane]))
            }
        }
    };
}
operator!(Add, add);
operator!(Sub, sub);
operator!(Mul, mul);
operator!(Div, div);

fn larger(a: f32, b: f32) -> f32 {
    if a > b { a } else { b }
}

#[inline(always)]
fn word(low: f32, high: f32) -> f32 {
    f32::from_bits(low.to_bits() & 0xffff | high.to_bits() << 16)
}

/// Left to the compiler, this runs several times slower than the instructions that every such processor has.
#[inline(always)]
#[allow(unsafe_code, unreachable_code)]
fn add_four_word_products(sums: [i32; 4], a: [i32; 4], b: [i32; 4]) -> [i32; 4] {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE2.
    return must_cast(unsafe {
        use std::arch::x86_64::{_mm_add_epi32, _mm_madd_epi16};
        _mm_add_epi32(must_cast(sums), _mm_madd_epi16(must_cast(a), must_cast(b)))
    });
    std::array::from_fn(|lane| {
        let (low, high) = ((a[lane] << 16 >> 16) * (b[lane] << 16 >> 16), (a[lane] >> 16) * (b[lane] >> 16));
        sums[lane].wrapping_add(low).wrapping_add(high)
    })
}

impl Vector for Portable {
    const MANY_REGISTERS: bool = false;

    #[inline(always)]
    fn splat(value: f32) -> Self {
        Self([value; LANES])
    }

    #[inline(always)]
    fn load(values: &[f32; LANES]) -> Self {
        Self(*values)
    }

    #[inline(always)]
    fn store(self, values: &mut [f32; LANES]) {
        *values = self.0;
    }

    fn load_partial(values: &[f32]) -> Self {
        Self::each(|lane| values.get(lane).copied().unwrap_or(0.0))
    }

    fn store_partial(self, values: &mut [f32]) {
        values.iter_mut().zip(self.0).for_each(|(value, lane)| *value = lane);
    }

    #[inline(always)]
    fn mul_add(mut self, factor: Self, addend: Self) -> Self {
        for lane in 0..LANES {
            self.0[lane] = self.0[lane].mul_add(factor.0[lane], addend.0[lane]);
        }
        self
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        Self::each(|lane| larger(self.0[lane], other.0[lane]))
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        Self::each(|lane| if self.0[lane] < other.0[lane] { self.0[lane] } else { other.0[lane] })
    }

    #[inline(always)]
    fn if_greater(self, other: Self, yes: Self, no: Self) -> Self {
        Self::each(|lane| if self.0[lane] > other.0[lane] { yes.0[lane] } else { no.0[lane] })
    }

    #[inline(always)]
    fn first_or(self, count: usize, other: Self) -> Self {
        Self::each(|lane| if lane < count { self.0[lane] } else { other.0[lane] })
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        self.reduce(f32::add)
    }

    #[inline(always)]
    fn largest(self) -> f32 {
        self.reduce(larger)
    }

    #[inline(always)]
    fn low_bits_as_exponent(self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits() << 23))
    }

    #[inline(always)]
    fn round_factor(self) -> Self {
        Self::each(|lane| {
            let bits = u32::from(to_bf16(self.0[lane])) << 16;
            if bits & 0x7fff_ffff < LEAST_FACTOR_BITS { 0.0 } else { f32::from_bits(bits) }
        })
    }

    #[inline(always)]
    fn zip(self, other: Self) -> [Self; 2] {
        [0, LANES / 2].map(|half| Self::each(|lane| [&self, &other][lane % 2].0[half + lane / 2]))
    }

    #[inline(always)]
    fn swap_neighbours(self) -> Self {
        Self::each(|lane| self.0[lane ^ 1])
    }

    #[inline(always)]
    fn sum_and_difference_of_halves(self) -> Self {
        Self::each(
            |lane| if lane < 8 { self.0[lane] + self.0[lane + 8] } else { self.0[lane - 8] - self.0[lane] },
        )
    }

    // Inlined, it is no longer vectorised, and takes minutes to compile.
    #[inline(never)]
    fn byte_products(self, signed: Self) -> Self {
        let [mut pairs, signed]: [[i16; 2 * LANES]; 2] = must_cast([self.0, signed.0]);
        for (pair, signed) in pairs.iter_mut().zip(signed) {
            *pair = ((*pair & 0xff) * (signed << 8 >> 8)).wrapping_add((*pair >> 8 & 0xff) * (signed >> 8));
        }
        Self(must_cast(pairs))
    }

    #[inline(always)]
    fn sqrt(self) -> Self {
        Self::each(|lane| self.0[lane].sqrt())
    }

    #[inline(always)]
    fn words_across(self, high: Self) -> Self {
        Self::each(|lane| word(self.0[lane], high.0[lane]))
    }

    #[inline(always)]
    fn words_along(self, next: Self) -> Self {
        let both = [self.0, next.0];
        Self::each(|lane| word(both.as_flattened()[2 * lane], both.as_flattened()[2 * lane + 1]))
    }

    #[inline(always)]
    fn join_high_halves(self, other: Self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits() | other.0[lane].to_bits() >> 16))
    }

    #[inline(always)]
    fn split_high_halves(self) -> [Self; 2] {
        [
            Self::each(|lane| f32::from_bits(self.0[lane].to_bits() & !0xffff)),
            Self::each(|lane| f32::from_bits(self.0[lane].to_bits() << 16)),
        ]
    }

    #[inline(always)]
    fn add_word_products(self, a: Self, b: Self) -> Self {
        let [mut sums, a, b]: [[[i32; 4]; LANES / 4]; 3] = must_cast([self.0, a.0, b.0]);
        for quarter in 0..LANES / 4 {
            sums[quarter] = add_four_word_products(sums[quarter], a[quarter], b[quarter]);
        }
        Self(must_cast(sums))
    }

    #[inline(always)]
    fn load_bytes(bytes: &[u8; LANES]) -> Self {
        Self::each(|lane| f32::from(bytes[lane] as i8))
    }

    #[inline(always)]
    fn store_low_bytes(self, bytes: &mut [u8; LANES]) {
        *bytes = self.0.map(|lane| lane.to_bits() as u8);
    }

    #[inline(always)]
    fn largest_bits(self) -> u32 {
        self.0.into_iter().map(f32::to_bits).fold(0, u32::max)
    }

    #[inline(always)]
    fn sign_bits(self) -> u16 {
        self.0.iter().rfold(0, |bits, lane| bits << 1 | u16::from(lane.is_sign_negative()))
    }

    #[inline(always)]
    fn nearest_integers(self) -> Self {
        Self::each(|lane| {
            let value = self.0[lane];
            let integer =
                if value.abs() < 2_147_483_648.0 { value.round_ties_even() as i32 } else { i32::MIN };
            f32::from_bits(integer as u32)
        })
    }

    #[inline(always)]
    fn max_magnitude(self, other: Self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits().max(other.0[lane].abs().to_bits())))
    }

    #[inline(always)]
    fn integers_as_floats(self) -> Self {
        Self::each(|lane| self.0[lane].to_bits() as i32 as f32)
    }

    #[inline(always)]
    fn add_integers(self, other: Self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits().wrapping_add(other.0[lane].to_bits())))
    }

    #[inline(always)]
    fn multiply_integers(self, other: Self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits().wrapping_mul(other.0[lane].to_bits())))
    }

    #[inline(always)]
    fn add_words(self, other: Self) -> Self {
        let [mut sums, other]: [[i16; 2 * LANES]; 2] = must_cast([self.0, other.0]);
        for (sum, other) in sums.iter_mut().zip(other) {
            *sum = sum.wrapping_add(other);
        }
        Self(must_cast(sums))
    }

    #[inline(always)]
    fn add_bytes(self, other: Self) -> Self {
        const HIGHEST: u32 = 0x8080_8080;
        Self::each(|lane| {
            let (a, b) = (self.0[lane].to_bits(), other.0[lane].to_bits());
            f32::from_bits(((a & !HIGHEST) + (b & !HIGHEST)) ^ (a ^ b) & HIGHEST)
        })
    }

    #[inline(always)]
    fn or_difference(self, a: Self, b: Self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits() | a.0[lane].to_bits() ^ b.0[lane].to_bits()))
    }

    #[inline(always)]
    fn opaque(self) -> Self {
        std::hint::black_box(self)
    }

    #[inline(always)]
    fn rotate_bits(self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits().rotate_left(7)))
    }

    #[inline(always)]
    fn negate_integers(self) -> Self {
        Self::each(|lane| f32::from_bits(self.0[lane].to_bits().wrapping_neg()))
    }
}
