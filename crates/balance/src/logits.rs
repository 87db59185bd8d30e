//! The bias on logits: experts are ranked by the logarithm of their score, plus the bias.
//!
//! A sharp router gives its second choice a tiny probability, and the least error of a bias on probabilities outweighs
//! that. On logarithms the same error moves every choice alike.
//!
//! Invariant: the logarithm takes only operations that IEEE 754 rounds exactly, so it has the same bits on any processor.

use std::borrow::Cow;

use trimtab_numerics::{Path, Vector, dispatch};

/// A bias of 1 is worth so many logits. The limits of the bias, of the dither and of the margins then suit both scales.
pub const LOGITS_PER_BIAS: f32 = 32.0;
/// `m + BULGE * m * (1 - m)` is within 0.008 of `log2(1 + m)`, and rises throughout `0..1`.
const BULGE: f32 = 0.3466;

/// What the bias is added to: the `scores` themselves, or their logarithms over [`LOGITS_PER_BIAS`].
pub fn on_scale_of_bias(path: Path, is_on_logits: bool, scores: &[f32]) -> Cow<'_, [f32]> {
    if !is_on_logits {
        return scores.into();
    }
    let mut values = scores.to_vec();
    dispatch!(path, take_logarithms(&mut values));
    values.into()
}

/// Zero and NaN count as the least normal number.
#[inline(always)]
#[expect(clippy::extra_unused_type_parameters, reason = "the compiler vectorises it for each path")]
fn take_logarithms<V: Vector>(values: &mut [f32]) {
    for value in values {
        let bits = if *value > f32::MIN_POSITIVE { *value } else { f32::MIN_POSITIVE }.to_bits() as i32;
        let (exponent, mantissa) = ((bits >> 23) - 127, (bits & 0x7f_ffff) as f32 / (1 << 23) as f32);
        let log2 = exponent as f32 + (mantissa + BULGE * mantissa * (1.0 - mantissa));
        *value = log2 * (std::f32::consts::LN_2 / LOGITS_PER_BIAS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_path_has_the_same_logarithms_which_are_close_and_finite() {
        let scores = Vec::from_iter((0..4000).map(|at| (-0.02 * at as f32).exp()).chain([0.0, f32::NAN]));
        let expected = on_scale_of_bias(Path::PORTABLE, true, &scores);
        for (score, value) in scores.iter().zip(&*expected) {
            assert!((value * LOGITS_PER_BIAS - score.max(f32::MIN_POSITIVE).ln()).abs() < 0.006, "{score}");
        }
        assert!(expected.is_sorted_by(|a, b| a >= b));
        for path in Path::available() {
            assert_eq!(on_scale_of_bias(path, true, &scores), expected);
        }
    }
}
