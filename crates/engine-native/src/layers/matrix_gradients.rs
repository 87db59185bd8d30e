//! The products that make matrices' gradients from their packed factors, block by block, now or later.
//!
//! Invariants:
//! - A block has the same bits whenever and wherever it is computed.
//! - A bit that flips in a postponed factor ends its last addition with [`WrongValues`](trimtab_numerics::WrongValues).

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::RwLock;
use trimtab_model::{Addition, Claim, UnitGradient, preemption_point};
use trimtab_numerics::{Checksum, Matrix, Products, Right, share, tiles, with_room};

use super::linear::Place;
use crate::waiting::{Checksummed, Waiting, add_parts};

/// The rows and columns of a matrix's gradient that are computed, and added to the sums while they are in the cache.
const BLOCK: [usize; 2] = [128, 512];
/// Of one postponed addition. Most expert chunks are then a single one, since threads that add to the same sums wait for
/// each other, and a large dense stage is some dozens.
const ADDITION_MACS: usize = 1 << 33;

/// A matrix for each sequence, or for each unit.
pub(super) type Factor = Arc<Vec<RwLock<Right>>>;

/// The gradient `d_outputs^T * inputs`.
pub(super) struct MatrixGradient {
    /// In that order.
    pub factors: [Factor; 2],
    pub shape: [usize; 2],
    /// The matrices of each factor that belong to one unit.
    pub per_unit: usize,
    pub place: Place,
}

/// A matrix by its index, and some of its rows and columns.
type Block = (usize, Range<usize>, Range<usize>);

/// Adds `matrices`, which are sums over so many tokens, to each unit's gradient. A single unit may postpone that.
pub(super) fn add_matrix_gradients(
    products: Products,
    matrices: Vec<MatrixGradient>,
    tokens: usize,
    gradients: &[UnitGradient],
) {
    // Several units come back to the same sums, which must outlast all their factors in the cache.
    let block = if gradients.len() > 1 { BLOCK.map(|it| it / 2) } else { BLOCK };
    let (mut blocks, mut macs) = (Vec::new(), 0);
    for (index, &MatrixGradient { shape: [height, width], .. }) in matrices.iter().enumerate() {
        macs += tokens * height * width;
        for rows in tiles(height, block[0]) {
            blocks.extend(tiles(width, block[1]).map(|columns| (index, rows.clone(), columns)));
        }
    }
    let matrices: Arc<[MatrixGradient]> = matrices.into();
    if let [gradient] = gradients
        && !blocks.is_empty()
    {
        let bytes = || distinct_factors(&matrices).map(|it| it.read().held_bytes()).sum();
        let runs = blocks.chunks(blocks.len().div_ceil(macs.div_ceil(ADDITION_MACS).max(1)));
        if gradient.try_postpone(bytes, |claim| additions(products, matrices.clone(), runs, claim)) {
            return;
        }
    }
    share(macs, &blocks, |block| {
        preemption_point();
        add_block(products, &matrices, block, gradients);
    });
}

fn add_block(products: Products, matrices: &[MatrixGradient], block: &Block, gradients: &[UnitGradient]) {
    let (index, rows, columns) = block;
    let MatrixGradient { factors: [d_outputs, inputs], per_unit, place, .. } = &matrices[*index];
    with_room(|room: &mut Matrix| {
        let mut block = room.shaped(rows.len(), columns.len());
        let mut factors = d_outputs.iter().zip(inputs.iter());
        let offset = place.offset + rows.start * place.stride + columns.start;
        gradients[0].prefetch(place.vector, offset, place.stride, [rows.len(), columns.len()]);
        for gradient in gradients {
            for (sequence, (d_outputs, inputs)) in factors.by_ref().take(*per_unit).enumerate() {
                let (d_outputs, inputs) = (d_outputs.read(), inputs.read());
                let (left, right) = (d_outputs.columns(rows.clone()), inputs.columns(columns.clone()));
                products.accumulate(left.transposed(), right, block.view_mut(), sequence > 0);
            }
            gradient.add(place.vector, offset, place.stride, block.view());
        }
    });
}

/// Each packed matrix once, though several gradients share a factor.
fn distinct_factors(matrices: &[MatrixGradient]) -> impl Iterator<Item = &RwLock<Right>> {
    let mut seen = BTreeSet::new();
    let factors = matrices.iter().flat_map(|it| &it.factors);
    factors.filter(move |it| seen.insert(Arc::as_ptr(it))).flat_map(|it| it.iter())
}

impl Checksummed for Arc<[MatrixGradient]> {
    fn add_to(&self, checksum: &mut Checksum) {
        let parts = Vec::from_iter(distinct_factors(self));
        add_parts(&parts, |it| it.read().held_bytes(), |it, checksum| it.read().add_to(checksum), checksum);
    }
}

/// One addition for each of the `runs` of blocks. The last to end checks the factors, and frees them.
fn additions<'a>(
    products: Products,
    matrices: Arc<[MatrixGradient]>,
    runs: impl Iterator<Item = &'a [Block]>,
    claim: Claim,
) -> Vec<Addition> {
    let shared = Arc::new((Waiting::new(matrices), claim));
    let addition = |run: &[Block]| {
        let (mut blocks, mut shared) = (Vec::from(run).into_iter(), Some(shared.clone()));
        Box::new(move |gradient: &UnitGradient| {
            if let Some(((matrices, _), block)) = shared.as_deref().zip(blocks.next()) {
                add_block(products, matrices.unchecked(), &block, std::slice::from_ref(gradient));
                return false;
            }
            if let Some((matrices, _claim)) = shared.take().and_then(Arc::into_inner) {
                matrices.into_checked();
            }
            true
        }) as Addition
    };
    runs.map(addition).collect()
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use trimtab_model::{Allowance, GradientSums, Postponed, SCALE_BLOCK};
    use trimtab_numerics::{Path, Random, Rounding, View, WrongValues};

    use super::*;

    const TOKENS: usize = 128;
    /// Two blocks each way.
    const SHAPE: [usize; 2] = [192, 576];

    fn products() -> Products {
        Products { path: Path::chosen(), rounding: Rounding::Int7 }
    }

    fn fill(factor: &Factor, seed: u64) {
        let (mut right, random) = (factor[0].write(), Random::new(seed, "factor"));
        let values = Vec::from_iter((0..TOKENS * right.width()).map(|at| random.normal(at as u64)));
        right.pack_rows(products(), 0, View::new(&values, values.len() / TOKENS));
    }

    fn factors() -> [Factor; 2] {
        let [mut d_outputs, mut inputs] = [Right::default(), Right::default()];
        d_outputs.reshape_as_left(products(), TOKENS, SHAPE[0]);
        inputs.reshape(products(), TOKENS, SHAPE[1]);
        let factors = [d_outputs, inputs].map(|it| Arc::new(vec![RwLock::new(it)]));
        factors.iter().zip(0..).for_each(|(factor, seed)| fill(factor, seed));
        factors
    }

    /// One unit adds the same matrix twice, one after the other in a single chunk.
    fn add(factors: &[Factor; 2], allowance: &Arc<Allowance>) -> (Arc<GradientSums>, Vec<Postponed>) {
        let size = SHAPE[0] * SHAPE[1];
        let exponents = vec![-8; (2 * size).div_ceil(SCALE_BLOCK)];
        let sums = [Arc::new(GradientSums::new([(2 * size, &exponents[..])]))];
        let ((), postponed) =
            UnitGradient::postponing(&sums, 7 << 60, Default::default(), allowance, |unit| {
                for offset in [0, size] {
                    let place = Place { vector: 0, offset, stride: SHAPE[1] };
                    let matrix =
                        MatrixGradient { factors: factors.clone(), shape: SHAPE, per_unit: 1, place };
                    add_matrix_gradients(products(), vec![matrix], TOKENS, std::slice::from_ref(unit));
                }
            });
        (sums[0].clone(), postponed)
    }

    #[test]
    fn sums_and_bounds_are_the_same_however_much_is_postponed_and_however_often_it_yields() {
        let factors = factors();
        let bytes = factors.iter().map(|it| it[0].read().held_bytes() as u64).sum::<u64>();
        let expected = add(&factors, &Allowance::new(0)).0.take(0);
        for (allowed_bytes, count) in [(bytes - 1, 0), (bytes, 1), (2 * bytes, 2)] {
            let allowance = Allowance::new(allowed_bytes);
            let (sums, mut postponed) = add(&factors, &allowance);
            assert_eq!(postponed.len(), count);
            while !postponed.is_empty() {
                postponed = postponed.into_iter().filter_map(|it| it.add_until(|| true)).collect();
            }
            assert!(sums.take(0) == expected, "with {count} postponed");
            assert_eq!(allowance.left_bytes(), allowed_bytes);
        }
    }

    #[test]
    fn a_factor_that_changes_while_it_waits_is_caught() {
        for changed in 0..2 {
            let factors = factors();
            let postponed = add(&factors, &Allowance::new(u64::MAX)).1.remove(0);
            fill(&factors[changed], 9);
            let outcome = catch_unwind(AssertUnwindSafe(|| postponed.add_until(|| false).is_none()));
            assert!(outcome.unwrap_err().is::<WrongValues>());
        }
    }
}
