//! Scores of a few tokens, turned so that each expert's lie side by side.
//!
//! With tokens in a vector's lanes, routing needs no branch and no operation across lanes, and is
//! as fast for 4 experts as for 4,000.

use trimtab_numerics::{LANES, Vector};

/// Tokens in a tile: as many as one 512-bit register has bytes.
pub(crate) const TILE_ROWS: usize = 64;

/// One value for each token of a tile.
pub(crate) type Column<T> = [T; TILE_ROWS];

/// Turns `[rows][experts]` into a column for each expert from `first` on. Rows past the last are zeros.
#[inline(always)]
pub(crate) fn transpose<V: Vector>(
    scores: &[f32],
    experts: usize,
    first: usize,
    columns: &mut [Column<f32>],
) {
    for first_row in (0..TILE_ROWS).step_by(LANES) {
        let rows = scores.get(first_row * experts + first..).unwrap_or_default();
        for first_expert in (0..columns.len()).step_by(LANES) {
            let whole = rows.get(first_expert..first_expert + (LANES - 1) * experts + LANES);
            if let (Some(rows), Some(columns)) = (whole, columns[first_expert..].first_chunk_mut::<LANES>()) {
                // With lengths that the compiler knows, the square stays in registers.
                let mut square = [V::splat(0.0); LANES];
                for (row, vector) in square.iter_mut().enumerate() {
                    *vector = V::read(&rows[row * experts..][..LANES], 0);
                }
                for (column, vector) in columns.iter_mut().zip(&V::transpose(square)) {
                    vector.write(&mut column[first_row..first_row + LANES], 0);
                }
                continue;
            }
            // Lanes past a row's end hold the next row's scores, and are never stored.
            let mut square = [V::splat(0.0); LANES];
            for (row, vector) in square.iter_mut().enumerate() {
                *vector = V::read(rows, row * experts + first_expert);
            }
            for (column, vector) in columns[first_expert..].iter_mut().zip(V::transpose(square)) {
                vector.write(column, first_row);
            }
        }
    }
}
