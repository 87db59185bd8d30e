//! [`Vector`] in four of Arm's registers.
//!
//! Safety of every block here: only [`crate::dispatch!`] names this type, after it has found NEON. Loads and stores
//! touch the array that they are given, and transmutes are between vectors of one size.
#![allow(
    unsafe_code,
    clippy::undocumented_unsafe_blocks,
    clippy::missing_transmute_annotations,
    clippy::useless_transmute
)]

use std::arch::aarch64::*;
use std::mem::transmute;
use std::ops::{Add, Div, Mul, Sub};

use super::{LANES, LEAST_FACTOR_BITS, Vector};

#[doc(hidden)]
#[derive(Clone, Copy)]
pub struct Neon([float32x4_t; 4]);

/// `each!(|a = x, b = y| body)` is the vector of `body` for each register of `x` and `y`, read as the type that `body` needs.
macro_rules! each {
    (|$($name:ident = $vector:ident),*| $body:expr) => {
        unsafe {
            Neon([
                { $(let $name = transmute($vector.0[0]);)* transmute($body) },
                { $(let $name = transmute($vector.0[1]);)* transmute($body) },
                { $(let $name = transmute($vector.0[2]);)* transmute($body) },
                { $(let $name = transmute($vector.0[3]);)* transmute($body) },
            ])
        }
    };
}

/// The low halves of a vector's words, and then their high halves, eight to a register.
#[derive(Clone, Copy)]
pub(crate) struct Halves([[int16x8_t; 2]; 2]);

impl Halves {
    /// Wraps.
    #[inline(always)]
    pub fn add(self, other: Self) -> Self {
        let (Self([[a, b], [c, d]]), Self([[e, f], [g, h]])) = (self, other);
        unsafe { Self([[vaddq_s16(a, e), vaddq_s16(b, f)], [vaddq_s16(c, g), vaddq_s16(d, h)]]) }
    }
}

impl Neon {
    #[inline(always)]
    pub(crate) fn halves(self) -> Halves {
        unsafe {
            let [a, b, c, d]: [int16x8_t; 4] = transmute(self.0);
            Halves([[vuzp1q_s16(a, b), vuzp1q_s16(c, d)], [vuzp2q_s16(a, b), vuzp2q_s16(c, d)]])
        }
    }

    /// As [`Vector::add_word_products`].
    #[inline(always)]
    pub(crate) fn add_products_of_halves(self, Halves(a): Halves, Halves(b): Halves) -> Self {
        unsafe {
            let mut sums: [[int32x4_t; 2]; 2] = transmute(self.0);
            for (half, side) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
                let ([first, second], a, b) = (sums[side], a[half][side], b[half][side]);
                sums[side] =
                    [vmlal_s16(first, vget_low_s16(a), vget_low_s16(b)), vmlal_high_s16(second, a, b)];
            }
            Self(transmute(sums))
        }
    }

    /// Adds to each `i32` the products of the four signed bytes of `a` and `b`.
    ///
    /// # Safety
    ///
    /// The processor has `sdot`.
    #[inline(always)]
    pub(crate) unsafe fn add_signed_byte_products(self, a: Self, b: Self) -> Self {
        each!(|sum = self, a = a, b = b| sdot(sum, a, b))
    }

    /// With the tree of [`Vector::sum`].
    #[inline(always)]
    fn reduce(self, join: impl Fn(float32x4_t, float32x4_t) -> float32x4_t) -> f32 {
        let Self([a, b, c, d]) = self;
        let four = join(join(a, c), join(b, d));
        unsafe {
            let two = join(four, vextq_f32::<2>(four, four));
            vgetq_lane_f32::<0>(join(two, vextq_f32::<1>(two, two)))
        }
    }
}

/// Stable Rust has no intrinsic for it.
#[inline]
#[target_feature(enable = "dotprod")]
fn sdot(mut sum: int32x4_t, a: int8x16_t, b: int8x16_t) -> int32x4_t {
    unsafe {
        std::arch::asm!(
            "sdot {:v}.4s, {:v}.16b, {:v}.16b",
            inout(vreg) sum, in(vreg) a, in(vreg) b, options(pure, nomem, nostack, preserves_flags),
        );
    }
    sum
}

#[inline(always)]
fn opaque(mut value: float32x4_t) -> float32x4_t {
    unsafe { std::arch::asm!("/* {:v} */", inout(vreg) value, options(nostack, preserves_flags)) };
    value
}

#[inline(always)]
fn of_integers(lanes: [u32; LANES]) -> Neon {
    Neon::load(&bytemuck::must_cast(lanes))
}

macro_rules! operator {
    ($name:ident, $method:ident, $intrinsic:ident) => {
        impl $name for Neon {
            type Output = Self;
            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                each!(|a = self, b = other| $intrinsic(a, b))
            }
        }
    };
}
operator!(Add, add, vaddq_f32);
operator!(Sub, sub, vsubq_f32);
operator!(Mul, mul, vmulq_f32);
operator!(Div, div, vdivq_f32);

impl Vector for Neon {
    const MANY_REGISTERS: bool = false;

    #[inline(always)]
    fn splat(value: f32) -> Self {
        unsafe { Self([vdupq_n_f32(value); 4]) }
    }

    #[inline(always)]
    fn load(values: &[f32; LANES]) -> Self {
        let start = values.as_ptr();
        unsafe {
            Self([
                vld1q_f32(start),
                vld1q_f32(start.add(4)),
                vld1q_f32(start.add(8)),
                vld1q_f32(start.add(12)),
            ])
        }
    }

    #[inline(always)]
    fn store(self, values: &mut [f32; LANES]) {
        for quarter in 0..4 {
            unsafe { vst1q_f32(values.as_mut_ptr().add(4 * quarter), self.0[quarter]) };
        }
    }

    fn load_partial(values: &[f32]) -> Self {
        let (mut line, count) = ([0.0; LANES], values.len().min(LANES));
        line[..count].copy_from_slice(&values[..count]);
        Self::load(&line)
    }

    fn store_partial(self, values: &mut [f32]) {
        let (mut line, count) = ([0.0; LANES], values.len().min(LANES));
        self.store(&mut line);
        values[..count].copy_from_slice(&line[..count]);
    }

    #[inline(always)]
    fn mul_add(self, factor: Self, addend: Self) -> Self {
        each!(|a = self, b = factor, sum = addend| vfmaq_f32(sum, a, b))
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        self.if_greater(other, self, other)
    }

    #[inline(always)]
    fn min(self, other: Self) -> Self {
        other.if_greater(self, self, other)
    }

    #[inline(always)]
    fn if_greater(self, other: Self, yes: Self, no: Self) -> Self {
        each!(|a = self, b = other, yes = yes, no = no| vbslq_f32(vcgtq_f32(a, b), yes, no))
    }

    #[inline(always)]
    fn first_or(self, count: usize, other: Self) -> Self {
        let (lanes, count) =
            (of_integers([0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15]), count.min(LANES) as u32);
        each!(|lanes = lanes, a = self, b = other| vbslq_f32(vcltq_u32(lanes, vdupq_n_u32(count)), a, b))
    }

    #[inline(always)]
    fn sum(self) -> f32 {
        self.reduce(|a, b| unsafe { vaddq_f32(a, b) })
    }

    #[inline(always)]
    fn largest(self) -> f32 {
        self.reduce(|a, b| unsafe { vbslq_f32(vcgtq_f32(a, b), a, b) })
    }

    #[inline(always)]
    fn low_bits_as_exponent(self) -> Self {
        each!(|bits = self| vshlq_n_u32::<23>(bits))
    }

    #[inline(always)]
    fn round_factor(self) -> Self {
        each!(|bits = self| {
            let odd = vandq_u32(vshrq_n_u32::<16>(bits), vdupq_n_u32(1));
            let raised = vaddq_u32(vaddq_u32(bits, vdupq_n_u32(0x7fff)), odd);
            let kept = vcgeq_u32(vandq_u32(raised, vdupq_n_u32(u32::MAX >> 1)), vdupq_n_u32(LEAST_FACTOR_BITS));
            vandq_u32(kept, vandq_u32(raised, vdupq_n_u32(!0xffff)))
        })
    }

    #[inline(always)]
    fn zip(self, other: Self) -> [Self; 2] {
        let (Self([a, b, c, d]), Self([e, f, g, h])) = (self, other);
        unsafe {
            [
                Self([vzip1q_f32(a, e), vzip2q_f32(a, e), vzip1q_f32(b, f), vzip2q_f32(b, f)]),
                Self([vzip1q_f32(c, g), vzip2q_f32(c, g), vzip1q_f32(d, h), vzip2q_f32(d, h)]),
            ]
        }
    }

    #[inline(always)]
    fn swap_neighbours(self) -> Self {
        each!(|a = self| vrev64q_f32(a))
    }

    #[inline(always)]
    fn sum_and_difference_of_halves(self) -> Self {
        let Self([a, b, c, d]) = self;
        unsafe { Self([vaddq_f32(a, c), vaddq_f32(b, d), vsubq_f32(a, c), vsubq_f32(b, d)]) }
    }

    #[inline(always)]
    fn sqrt(self) -> Self {
        each!(|a = self| vsqrtq_f32(a))
    }

    #[inline(always)]
    fn words_across(self, high: Self) -> Self {
        each!(|low = self, high = high| vtrn1q_u16(low, high))
    }

    #[inline(always)]
    fn words_along(self, next: Self) -> Self {
        unsafe { Self(transmute([self.halves().0[0], next.halves().0[0]])) }
    }

    #[inline(always)]
    fn join_high_halves(self, other: Self) -> Self {
        each!(|a = self, b = other| vorrq_u32(a, vshrq_n_u32::<16>(b)))
    }

    #[inline(always)]
    fn split_high_halves(self) -> [Self; 2] {
        [
            each!(|bits = self| vandq_u32(bits, vdupq_n_u32(!0xffff))),
            each!(|bits = self| vshlq_n_u32::<16>(bits)),
        ]
    }

    #[inline(always)]
    fn add_word_products(self, a: Self, b: Self) -> Self {
        self.add_products_of_halves(a.halves(), b.halves())
    }

    #[inline(always)]
    fn byte_products(self, signed: Self) -> Self {
        each!(|a = self, b = signed| {
            let (low, high) = (transmute(vandq_u16(a, vdupq_n_u16(0xff))), transmute(vshrq_n_u16::<8>(a)));
            vmlaq_s16(vmulq_s16(low, vshrq_n_s16::<8>(vshlq_n_s16::<8>(b))), high, vshrq_n_s16::<8>(b))
        })
    }

    #[inline(always)]
    fn add_integers(self, other: Self) -> Self {
        each!(|a = self, b = other| vaddq_s32(a, b))
    }

    #[inline(always)]
    fn negate_integers(self) -> Self {
        each!(|a = self| vsubq_s32(vdupq_n_s32(0), a))
    }

    #[inline(always)]
    fn multiply_integers(self, other: Self) -> Self {
        each!(|a = self, b = other| vmulq_s32(a, b))
    }

    #[inline(always)]
    fn add_words(self, other: Self) -> Self {
        each!(|a = self, b = other| vaddq_s16(a, b))
    }

    #[inline(always)]
    fn add_bytes(self, other: Self) -> Self {
        each!(|a = self, b = other| vaddq_s8(a, b))
    }

    #[inline(always)]
    fn rotate_bits(self) -> Self {
        each!(|bits = self| vsriq_n_u32::<25>(vshlq_n_u32::<7>(bits), bits))
    }

    #[inline(always)]
    fn or_difference(self, a: Self, b: Self) -> Self {
        each!(|bits = self, a = a, b = b| vorrq_u32(bits, veorq_u32(a, b)))
    }

    #[inline(always)]
    fn opaque(self) -> Self {
        let Self([a, b, c, d]) = self;
        Self([opaque(a), opaque(b), opaque(c), opaque(d)])
    }

    #[inline(always)]
    fn integers_as_floats(self) -> Self {
        each!(|a = self| vcvtq_f32_s32(a))
    }

    #[inline(always)]
    fn load_bytes(bytes: &[u8; LANES]) -> Self {
        unsafe {
            let bytes = vld1q_s8(bytes.as_ptr().cast());
            let (low, high) = (vmovl_s8(vget_low_s8(bytes)), vmovl_high_s8(bytes));
            let integers = [
                vmovl_s16(vget_low_s16(low)),
                vmovl_high_s16(low),
                vmovl_s16(vget_low_s16(high)),
                vmovl_high_s16(high),
            ];
            Self(transmute(integers)).integers_as_floats()
        }
    }

    #[inline(always)]
    fn store_low_bytes(self, bytes: &mut [u8; LANES]) {
        unsafe {
            let [first, second] = transmute(self.halves().0[0]);
            vst1q_u8(bytes.as_mut_ptr(), vuzp1q_u8(first, second));
        }
    }

    #[inline(always)]
    fn largest_bits(self) -> u32 {
        unsafe {
            let [a, b, c, d] = transmute(self.0);
            vmaxvq_u32(vmaxq_u32(vmaxq_u32(a, b), vmaxq_u32(c, d)))
        }
    }

    #[inline(always)]
    fn sign_bits(self) -> u16 {
        let places =
            of_integers([1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 1024, 2048, 4096, 8192, 16384, 32768]);
        each!(|a = self, places = places| vandq_u32(vcltzq_s32(a), places)).sum_of_integers() as u16
    }

    #[inline(always)]
    fn nearest_integers(self) -> Self {
        each!(|a = self| vbslq_s32(vcaltq_f32(a, vdupq_n_f32(2_147_483_648.0)), vcvtnq_s32_f32(a), vdupq_n_s32(i32::MIN)))
    }

    #[inline(always)]
    fn max_magnitude(self, other: Self) -> Self {
        each!(|a = self, b = other| vmaxq_u32(a, vandq_u32(b, vdupq_n_u32(u32::MAX >> 1))))
    }
}
