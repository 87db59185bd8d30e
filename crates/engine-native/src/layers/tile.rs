//! The pieces into which a token chunk's work is cut, for the cache and for the threads that share it.

use std::ops::Range;

use parking_lot::Mutex;
use trimtab_model::preemption_point;
use trimtab_numerics::sharing::has_idle_help;
use trimtab_numerics::{Matrix, View, ViewMut, share, tiles, with_room};

use super::linear::TILE_ROWS;
use crate::model::Model;

const BLOCK_COLUMNS: usize = 512;

/// Neighbouring tokens of one sequence. An expert chunk counts as one sequence.
#[derive(Clone)]
pub(super) struct Tile {
    pub sequence: usize,
    pub positions: Range<usize>,
}

impl Tile {
    pub fn height(&self) -> usize {
        self.positions.len()
    }
}

impl Model {
    /// The tiles of a token chunk, in order.
    pub(super) fn tiles_of(&self, tokens: usize) -> impl Iterator<Item = Tile> {
        let seq_len = self.config.seq_len;
        (0..tokens / seq_len).flat_map(move |sequence| {
            tiles(seq_len, TILE_ROWS).map(move |positions| Tile { sequence, positions })
        })
    }

    /// The same, each with its rows of `values_td`.
    pub(super) fn by_tile<'a>(
        &self,
        values_td: &'a mut [f32],
    ) -> impl Iterator<Item = (Tile, &'a mut [f32])> {
        let hidden = self.config.hidden;
        let tiles = self.tiles_of(values_td.len() / hidden);
        let sequences = values_td.chunks_mut(self.config.seq_len * hidden);
        tiles.zip(sequences.flat_map(move |sequence| sequence.chunks_mut(TILE_ROWS * hidden)))
    }

    /// Where a tile lies in its token chunk.
    pub(super) fn tokens_of(&self, Tile { sequence, positions }: &Tile) -> Range<usize> {
        let first = sequence * self.config.seq_len;
        first + positions.start..first + positions.end
    }
}

/// Has `fill` write `outputs` block by block of columns, each value a sum of `depth` products. Once a thread is idle
/// the remaining blocks are shared, which costs a copy. So a few tiles, or the last ones, keep all threads busy.
pub(super) fn by_columns(mut outputs: ViewMut, depth: usize, fill: &(dyn Fn(Range<usize>, ViewMut) + Sync)) {
    let (height, width) = (outputs.height(), outputs.width());
    let macs_from = |columns: &Range<usize>| height * depth * (width - columns.start);
    let mut blocks = tiles(width, BLOCK_COLUMNS).peekable();
    while let Some(columns) = blocks.next_if(|it| it.end == width || !has_idle_help(macs_from(it))) {
        preemption_point();
        fill(columns.clone(), outputs.columns_mut(columns));
    }
    let outputs = Mutex::new(outputs);
    share(blocks.peek().map_or(0, macs_from), blocks, |columns| {
        with_room(|room: &mut Matrix| {
            preemption_point();
            let mut block = room.shaped(height, columns.len());
            fill(columns.clone(), block.view_mut());
            copy(block.view(), outputs.lock().columns_mut(columns));
        });
    });
}

pub(super) fn copy(from: View, mut to: ViewMut) {
    for row in (0..from.height()).filter(|_| from.width() > 0) {
        to.row_mut(row).copy_from_slice(from.row(row));
    }
}
