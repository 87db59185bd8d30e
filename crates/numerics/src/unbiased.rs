//! Rounding for weights that began on a grid, as published ones in bfloat16, fp8 or MXFP4 do.
//!
//! The nearest value is no fair guess for those. A weight on the coarser grid ignores its updates until they add up to half
//! a step, and one halfway between two values turns the least update into half a step. So each weight rounds up at a
//! threshold of its own. See journal/bugs/arithmetic/rs1-rs4-weights-on-a-grid.md.
//!
//! Invariants:
//! - A threshold depends only on the weight's index, so a weight that does not change keeps its rounded value.
//! - A value that needs no rounding stays as it is.
//! - The two roundings have unrelated thresholds, since a weight may meet one after the other.

use crate::Path;

/// 16 uniform bits. Unlike [`Random`](crate::Random), this vectorises in lanes of 32 bits.
#[inline(always)]
fn draw(index: u32, salt: u32) -> u32 {
    let bits = (index ^ salt).wrapping_mul(0x9e37_79b1);
    let bits = (bits ^ bits >> 15).wrapping_mul(0x85eb_ca6b);
    (bits ^ bits >> 13).wrapping_mul(0xc2b2_ae35) >> 16
}

/// What to add to the weight at `index` before it is rounded to the nearest integer. It lies strictly between -0.5 and 0.5.
#[inline(always)]
pub(crate) fn offset(index: u32) -> f32 {
    (draw(index, 0x5bd1_e995) as i32 as f32 - 32_767.5) / 65_536.0
}

/// Rounds each of `weights` to one of the two bfloat16 around it. The first has the index `first`.
pub fn round_to_bf16_unbiased(path: Path, first: usize, weights: &mut [f32]) {
    path.run(
        #[inline(always)]
        || {
            for (at, weight) in weights.iter_mut().enumerate() {
                let added = draw((first as u32).wrapping_add(at as u32), 0xa511_e9b3);
                let rounded = f32::from_bits(weight.to_bits().wrapping_add(added) & 0xffff_0000);
                *weight = if weight.is_finite() { rounded } else { *weight };
            }
        },
    );
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: f32 = 1.0 / 128.0;

    #[test]
    fn an_update_far_below_a_step_survives_in_the_mean() {
        for steps in [-0.3, 0.01, 0.5] {
            let mut weights = vec![1.5 + steps * STEP; 1 << 18];
            round_to_bf16_unbiased(Path::chosen(), 77, &mut weights);
            let moves = Vec::from_iter(weights.iter().map(|weight| (weight - 1.5) / STEP));
            assert!(moves.iter().all(|&it| it == 0.0 || it == steps.signum()));
            let mean = moves.iter().sum::<f32>() / moves.len() as f32;
            assert!((mean / steps - 1.0).abs() < 0.1, "{steps}: {mean}");
        }
    }

    #[test]
    fn neither_the_path_nor_the_cut_changes_a_bit_and_exact_values_stay() {
        let exact = [0.0, -0.0, 1.0 + STEP, f32::INFINITY, f32::from_bits(0x7f80_0001)];
        let weights = Vec::from_iter(exact.into_iter().chain((0..100).map(|at| 0.013 * at as f32)));
        let bits = |values: &[f32]| Vec::from_iter(values.iter().map(|it| it.to_bits()));
        let mut expected = weights.clone();
        round_to_bf16_unbiased(Path::PORTABLE, 0, &mut expected);
        assert_eq!(bits(&expected[..exact.len()]), bits(&exact));
        for path in Path::available() {
            let mut found = weights.clone();
            round_to_bf16_unbiased(path, 0, &mut found[..37]);
            round_to_bf16_unbiased(path, 37, &mut found[37..]);
            assert_eq!(bits(&found), bits(&expected));
        }
    }
}
