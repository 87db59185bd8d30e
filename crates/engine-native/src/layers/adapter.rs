//! The gradients of an adapter, which the loader has added to its frozen matrix.
//!
//! For inputs `X` and the outputs' gradient `dY`, they are `dA = scale (dY B)^T X` and `dB^T = scale (X A^T)^T dY`. So the
//! matrix's own gradient is never made.
//!
//! Invariant: a sum takes the pieces of a matrix, and then the tokens, in order.

use std::collections::BTreeMap;

use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{Left, Matrix, Products, Right, ViewMut, share, update_twice, with_room};

use super::linear::TILE_ROWS;
use super::tile::Tile;
use super::token_sums::{Columns, MatrixSum};
use crate::loader::LoadedAdapter;
use crate::model::Model;

/// The pieces of `X` or of `dY`, by their first column.
type Pieces<'a> = BTreeMap<usize, &'a Columns>;

#[derive(Default)]
struct Room {
    rows: Matrix,
    sum: Matrix,
    left: Left,
    right: Right,
}

impl Model {
    /// Adds to `gradient` that of the adapter whose matrix the rectangles of `sums` cover.
    pub(super) fn add_adapter_gradient(
        &self,
        LoadedAdapter { adapter, values }: &LoadedAdapter,
        sums: &[MatrixSum],
        tiles: &[Tile],
        gradient: &UnitGradient,
    ) {
        let (mut inputs, mut d_outputs) = (Pieces::new(), Pieces::new());
        for sum in sums {
            let [row, column] = adapter.corner_at(sum.place.offset);
            d_outputs.insert(row, sum.d_outputs);
            inputs.insert(column, sum.inputs);
        }
        let (products, [a, b], rank) = (self.adapter_products(), adapter.factors(values), adapter.rank);
        let (vector, tokens) = (sums[0].place.vector, tiles.iter().map(Tile::height).sum::<usize>());
        let narrow_inputs =
            self.narrow(tiles, &inputs, &|right, at| right.pack_transposed(products, a.columns(at)));
        let d_narrow = self.narrow(tiles, &d_outputs, &|right, at| _ = right.pack(products, b.rows(at)));

        let pieces =
            inputs.iter().map(|piece| (true, piece)).chain(d_outputs.iter().map(|piece| (false, piece)));
        share(tokens * values.len(), pieces, |(is_of_a, (&first, piece))| {
            with_room(|Room { rows, sum, right, .. }| {
                let mut sum = sum.zeroed(rank, piece.width());
                for (tile, narrow) in tiles.iter().zip(if is_of_a { &d_narrow } else { &narrow_inputs }) {
                    preemption_point();
                    let wide = right.pack(products, piece.read(self, tile, rows).view());
                    products.multiply_add(narrow.transposed(), wide, sum.view_mut());
                }
                update_twice([sum.view_mut()], |[mut sum]| {
                    (0..rank).for_each(|row| sum.row_mut(row).iter_mut().for_each(|it| *it *= adapter.scale));
                });
                if is_of_a {
                    gradient.add(vector, adapter.values.start + first, adapter.inputs, sum.view());
                } else {
                    // As one long row, it is rounded in whole vectors.
                    let d_b = rows.flat(piece.width() * rank);
                    for row in 0..rank {
                        d_b[row..]
                            .iter_mut()
                            .step_by(rank)
                            .zip(sum.row(row))
                            .for_each(|(to, &value)| *to = value);
                    }
                    let (offset, count) = (adapter.values.start + (adapter.inputs + first) * rank, d_b.len());
                    gradient.add(vector, offset, count, ViewMut::new(d_b, count).view());
                }
            });
        });
    }

    /// For each tile, the product of its rows with a matrix of the adapter. `pack` gives the rows of that for some columns.
    fn narrow(
        &self,
        tiles: &[Tile],
        pieces: &Pieces,
        pack: &dyn Fn(&mut Right, std::ops::Range<usize>),
    ) -> Vec<Right> {
        let (products, mut factors) = (self.adapter_products(), vec![Right::default(); pieces.len()]);
        for ((&first, piece), factor) in pieces.iter().zip(&mut factors) {
            pack(factor, first..first + piece.width());
        }
        let (rank, width) = (factors[0].width(), pieces.values().map(|piece| piece.width()).sum::<usize>());
        let mut narrow = vec![Right::default(); tiles.len()];
        share(tiles.len() * TILE_ROWS * width * rank, tiles.iter().zip(&mut narrow), |(tile, narrow)| {
            with_room(|Room { rows, sum, left, .. }| {
                preemption_point();
                let mut sum = sum.zeroed(tile.height(), rank);
                for (piece, factor) in pieces.values().zip(&factors) {
                    let wide = left.pack(products, piece.read(self, tile, rows).view());
                    products.multiply_add(wide, factor.all(), sum.view_mut());
                }
                narrow.pack(products, sum.view());
            });
        });
        narrow
    }

    /// Products this narrow would spend longer on rounding their factors to integers than that saves.
    fn adapter_products(&self) -> Products {
        Products { rounding: self.precision.rounding_by_value(), ..self.products }
    }
}
