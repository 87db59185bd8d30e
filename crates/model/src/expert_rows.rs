//! The rows of one call to an expert, which an engine may take tile by tile.
//!
//! Rows wait in their compact form from the wire. As `f32`, an expert chunk's would not fit in the cache.
//!
//! Invariant: an engine takes each row exactly once, in any order and on any thread.

use std::collections::BTreeMap;
use std::ops::Range;

use parking_lot::Mutex;

/// Where an expert's rows come from, and where its results go.
pub trait ExpertRows: Sync {
    /// The number of rows.
    fn count(&self) -> usize;

    /// Calls `work` once with some of them, and then takes in what it has written.
    fn with_tile(&self, rows: Range<usize>, work: &mut dyn FnMut(ExpertTile));
}

/// Some consecutive rows.
pub struct ExpertTile<'a> {
    /// The expert's inputs.
    pub inputs_rd: &'a [f32],
    /// Room for the outputs, or the `d_rows_rd` of [`crate::Engine::expert_backward`].
    pub rows_rd: &'a mut [f32],
    /// Empty in the forward pass.
    pub gates_r: &'a mut [f32],
}

/// Rows that are `f32` already.
pub struct PlainRows<'a> {
    count: usize,
    hidden: usize,
    /// What has not been taken yet, by first row.
    parts: Mutex<BTreeMap<usize, ExpertTile<'a>>>,
}

impl<'a> PlainRows<'a> {
    /// The slices are as in an [`ExpertTile`], with `hidden` values in a row.
    pub fn new(hidden: usize, inputs_rd: &'a [f32], rows_rd: &'a mut [f32], gates_r: &'a mut [f32]) -> Self {
        let count = inputs_rd.len() / hidden;
        assert!(inputs_rd.len() == rows_rd.len() && [0, count].contains(&gates_r.len()));
        Self { count, hidden, parts: Mutex::new([(0, ExpertTile { inputs_rd, rows_rd, gates_r })].into()) }
    }

    fn split(&self, tile: ExpertTile<'a>, rows: usize) -> [ExpertTile<'a>; 2] {
        let (values, gates) = (rows * self.hidden, rows.min(tile.gates_r.len()));
        let (inputs, rows, gates) = (
            tile.inputs_rd.split_at(values),
            tile.rows_rd.split_at_mut(values),
            tile.gates_r.split_at_mut(gates),
        );
        [
            ExpertTile { inputs_rd: inputs.0, rows_rd: rows.0, gates_r: gates.0 },
            ExpertTile { inputs_rd: inputs.1, rows_rd: rows.1, gates_r: gates.1 },
        ]
    }
}

impl ExpertRows for PlainRows<'_> {
    fn count(&self) -> usize {
        self.count
    }

    fn with_tile(&self, rows: Range<usize>, work: &mut dyn FnMut(ExpertTile)) {
        let mut parts = self.parts.lock();
        let first = parts.range(..=rows.start).next_back().map(|(&first, _)| first);
        let (first, part) =
            first.and_then(|first| parts.remove_entry(&first)).expect("a part begins at row 0");
        let [before, rest] = self.split(part, rows.start - first);
        let [tile, after] = self.split(rest, rows.len());
        parts.extend([(first, before), (rows.end, after)]);
        drop(parts);
        work(tile);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_rows_give_the_right_tiles_in_any_order() {
        let inputs_rd = Vec::from_iter((0..14).map(|it| it as f32));
        let (mut rows_rd, mut gates_r) = ([0.0; 14], [0.0; 7]);
        let rows = PlainRows::new(2, &inputs_rd, &mut rows_rd, &mut gates_r);
        for range in [2..4, 6..7, 0..2, 4..6] {
            rows.with_tile(range.clone(), &mut |tile| {
                tile.rows_rd.copy_from_slice(tile.inputs_rd);
                tile.gates_r.fill(range.end as f32);
            });
        }
        drop(rows);
        assert_eq!((&rows_rd[..], gates_r), (&inputs_rd[..], [2.0, 2.0, 4.0, 4.0, 6.0, 6.0, 7.0]));
    }
}
