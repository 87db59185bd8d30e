//! What the layers' products with weights have in common: their tiles, and how a weight's gradient is made.

use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{Matrix, Products, Right, SPAN, tiles};

/// Tokens that go through a layer's products together, so that what lies between products stays in the cache. A
/// weight's gradient sums over tokens, so its factors can only be packed in whole spans of them.
pub(super) const TILE_ROWS: usize = SPAN;
/// About so many values of a weight's gradient are computed and then added to the sums while they are in the cache.
const BAND_VALUES: usize = 1 << 15;

/// Where a matrix, or a rectangle of one, lies among a unit's gradients.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub vector: usize,
    pub offset: usize,
    pub stride: usize,
}

/// Which of a unit's runs of tokens is at hand, since a unit may add to each parameter only once.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Run {
    pub first: bool,
    pub last: bool,
}

impl Run {
    pub const ONLY: Self = Self { first: true, last: true };

    pub fn new(index: usize, runs: usize) -> Self {
        Self { first: index == 0, last: index + 1 == runs }
    }
}

/// Computes one run's part of the gradient `d_outputs^T * inputs`. Earlier runs wait in `sum`, and the last adds the
/// whole to `gradient`.
pub(super) fn add_weight_gradient(
    products: Products,
    [d_outputs, inputs]: [&Right; 2],
    (run, sum): (Run, &mut Matrix),
    place: Place,
    gradient: &UnitGradient,
) {
    let (height, width, only) = (d_outputs.width(), inputs.width(), run == Run::ONLY);
    let band_rows = (BAND_VALUES / width).max(1).next_multiple_of(2 * Right::PANEL);
    let mut sum = sum.shaped(if only { band_rows.min(height) } else { height }, width);
    for band in tiles(height, band_rows) {
        preemption_point();
        let mut sum = sum.rows_mut(if only { 0..band.len() } else { band.clone() });
        let offset = place.offset + band.start * place.stride;
        if run.last {
            gradient.prefetch(place.vector, offset, place.stride, [band.len(), width]);
        }
        products.accumulate(
            d_outputs.columns(band.clone()).transposed(),
            inputs.all(),
            sum.view_mut(),
            !run.first,
        );
        if run.last {
            gradient.add(place.vector, offset, place.stride, sum.view());
        }
    }
}
