//! Scores of a few tokens, turned so that each expert's lie side by side.
//!
//! With tokens in a vector's lanes, routing needs no branch and no operation across lanes, and is
//! as fast for 4 experts as for 4,000.

use trimtab_numerics::{LANES, Vector, transpose_square};

/// Tokens in a tile: as many as one 512-bit register has bytes.
pub(crate) const TILE_ROWS: usize = 64;

/// One value for each token of a tile.
pub(crate) type Column<T> = [T; TILE_ROWS];

/// Turns `[rows][experts]` into a column for each expert. Rows past the last are zeros.
#[inline(always)]
pub(crate) fn transpose<V: Vector>(scores: &[f32], columns: &mut [Column<f32>]) {
    let experts = columns.len();
    for first_row in (0..TILE_ROWS).step_by(LANES) {
        let rows = scores.get(first_row * experts..).unwrap_or_default();
        for first_expert in (0..experts).step_by(LANES) {
            // Lanes past a row's end hold the next row's scores, and are never stored.
            let mut square = [V::splat(0.0); LANES];
            for (row, vector) in square.iter_mut().enumerate() {
                *vector = V::read(rows, row * experts + first_expert);
            }
            for (column, vector) in columns[first_expert..].iter_mut().zip(transpose_square(square)) {
                vector.write(column, first_row);
            }
        }
    }
}
