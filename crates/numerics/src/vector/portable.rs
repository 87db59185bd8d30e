//! [`Vector`] in plain Rust. This is the definition that the other back ends must match.

use std::ops::{Add, Div, Mul, Sub};

use super::{INTEGER_SHIFTER, LANES, LEAST_FACTOR_BITS, Vector};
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
    fn add_as_integers(self, scale: f32, sums: &mut [i64; LANES]) {
        for (sum, value) in sums.iter_mut().zip(self.0) {
            let shifted = f64::from(value * scale) + INTEGER_SHIFTER;
            *sum = sum.wrapping_add(shifted.to_bits().wrapping_sub(INTEGER_SHIFTER.to_bits()) as i64);
        }
    }

    #[inline(always)]
    fn exceeds(self, limit: f32) -> bool {
        !self.0.iter().all(|value| value.abs() <= limit)
    }

    #[inline(always)]
    fn zip(self, other: Self) -> [Self; 2] {
        [0, LANES / 2].map(|half| Self::each(|lane| [&self, &other][lane % 2].0[half + lane / 2]))
    }
}
