//! Where attention's activations lie between its projections and its heads, with each head's rows together.

use std::ops::Range;

use parking_lot::RwLock;
use trimtab_numerics::{Checksum, Matrix, SavedMatrix, View, ViewMut, tiles};

use super::linear::TILE_ROWS;
use super::tile::Tile;
use crate::model::Model;
use crate::waiting::add_parts;

/// What each head has for each token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Query,
    Key,
    Value,
    Result,
    /// The logits of the results' gates.
    Gate,
}

impl Part {
    /// Its number of heads, and their width.
    pub fn shape(self, Model { config, .. }: &Model) -> (usize, usize) {
        match self {
            Self::Query => (config.heads, config.head_dim()),
            Self::Key => (config.kv_heads(), config.head_dim()),
            Self::Value => (config.kv_heads(), config.value_head_dim()),
            Self::Result | Self::Gate => (config.heads, config.value_head_dim()),
        }
    }
}

/// A token chunk's activations or their gradients. Each part of each tile is `[head, position, width]`, and is
/// allocated by the first thread that writes to it.
#[derive(Default)]
pub(super) struct Heads(Vec<[RwLock<SavedMatrix>; 5]>);

impl Heads {
    pub fn reshape(&mut self, model: &Model, tokens: usize) {
        self.0.resize_with(model.tiles_of(tokens).count(), Default::default);
    }

    pub fn add_to(&self, checksum: &mut Checksum) {
        let parts = self.0.as_flattened();
        add_parts(parts, |it| it.read().held_bytes(), |it, checksum| it.read().add_to(checksum), checksum);
    }

    /// The matrix that holds some positions of one tile, the rows that it has for each head, and the first position's.
    fn place(&self, model: &Model, part: Part, tile: &Tile) -> (&RwLock<SavedMatrix>, usize, usize) {
        let (seq_len, index) = (model.config.seq_len, tile.positions.start / TILE_ROWS);
        let (height, first) = (TILE_ROWS.min(seq_len - index * TILE_ROWS), tile.positions.start % TILE_ROWS);
        assert!(first + tile.height() <= height);
        (&self.0[tile.sequence * seq_len.div_ceil(TILE_ROWS) + index][part as usize], height, first)
    }

    /// The columns of `rows` are the heads from `first_head` on.
    pub fn write(&self, model: &Model, part: Part, first_head: usize, tile: &Tile, rows: View) {
        let ((heads, width), (saved, height, first)) = (part.shape(model), self.place(model, part, tile));
        let mut saved = saved.write();
        saved.reshape(model.precision, heads * height, width);
        for (head, columns) in (first_head..).zip(tiles(rows.width(), width)) {
            saved.write(model.path(), head * height + first, rows.columns(columns));
        }
    }

    /// The inverse of [`Self::write`].
    pub fn read_into(&self, model: &Model, part: Part, first_head: usize, tile: &Tile, mut rows: ViewMut) {
        let (saved, height, first) = self.place(model, part, tile);
        let saved = saved.read();
        for (head, columns) in (first_head..).zip(tiles(rows.width(), part.shape(model).1)) {
            saved.read(model.path(), head * height + first, rows.columns_mut(columns));
        }
    }

    /// Has the next products fetch some heads of a tile, if there is such a tile.
    pub fn prefetch(&self, model: &Model, part: Part, heads: Range<usize>, sequence: usize, position: usize) {
        let (seq_len, index) = (model.config.seq_len, position / TILE_ROWS);
        let height = TILE_ROWS.min(seq_len - index * TILE_ROWS);
        let tile = self.0.get(sequence * seq_len.div_ceil(TILE_ROWS) + index);
        if let Some(saved) = tile.and_then(|parts| parts[part as usize].try_read()) {
            saved.prefetch_during_products(heads.start * height..heads.end * height);
        }
    }

    /// Reads some heads into `room`.
    pub fn read<'a>(
        &self,
        model: &Model,
        part: Part,
        heads: Range<usize>,
        tile: &Tile,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        let mut rows = room.shaped(tile.height(), heads.len() * part.shape(model).1);
        self.read_into(model, part, heads.start, tile, rows.view_mut());
        rows
    }

    /// The same for all heads. The next tile is expected to follow.
    pub fn read_all<'a>(&self, model: &Model, part: Part, tile: &Tile, room: &'a mut Matrix) -> ViewMut<'a> {
        let (heads, seq_len, end) = (0..part.shape(model).0, model.config.seq_len, tile.positions.end);
        self.prefetch(model, part, heads.clone(), tile.sequence + end / seq_len, end % seq_len);
        self.read(model, part, heads, tile, room)
    }
}
