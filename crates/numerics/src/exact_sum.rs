//! Sums of floating-point numbers that do not depend on the order of adding.

/// Limbs of 32 bits, from 2^-96 to 2^288: enough for the squared norm of any `f32` gradient.
const LIMBS: usize = 12;
const LIMB: f64 = (1u64 << 32) as f64;
const POINT: f64 = LIMB * LIMB * LIMB;

/// The spare bits of each limb take the carries, so limbs can go through an all-reduce as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ExactSum(pub [i64; LIMBS + 1]);

impl ExactSum {
    /// Adds `value`, without its bits below 2^-96.
    pub fn add(&mut self, value: f64) {
        let mut unit = (1..LIMBS).fold(1.0, |unit, _| unit * LIMB);
        let mut rest = value * POINT;
        if rest.is_nan() || rest.abs() >= unit * LIMB {
            // The last word counts the values that do not fit.
            self.0[LIMBS] += 1;
            return;
        }
        for limb in self.0[..LIMBS].iter_mut().rev() {
            let whole = (rest / unit).trunc();
            *limb += whole as i64;
            rest -= whole * unit;
            unit /= LIMB;
        }
    }

    /// Not a number if any value was not finite.
    pub fn value(&self) -> f64 {
        let sum = self.0[..LIMBS].iter().rev().fold(0.0, |sum, &limb| sum * LIMB + limb as f64) / POINT;
        if self.0[LIMBS] == 0 { sum } else { f64::NAN }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_values_survive_beside_large_ones_that_cancel() {
        let mut sum = ExactSum::default();
        [1e70, 0.375, -1e70, 2f64.powi(-40)].into_iter().for_each(|value| sum.add(value));
        assert_eq!(sum.value(), 0.375 + 2f64.powi(-40));
        sum.add(f64::INFINITY);
        assert!(sum.value().is_nan());
    }
}
