//! Where attention's activations lie between its projections and its heads, with each head's rows together.

use std::ops::Range;

use trimtab_numerics::{Matrix, SavedMatrix, View, ViewMut, tiles};

use crate::model::Model;

/// What each head has for each token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Part {
    Query,
    Key,
    Value,
    Result,
}

impl Part {
    /// Its number of heads, and their width.
    fn shape(self, Model { config, .. }: &Model) -> (usize, usize) {
        match self {
            Self::Query => (config.heads, config.head_dim()),
            Self::Key => (config.kv_heads(), config.head_dim()),
            Self::Value => (config.kv_heads(), config.value_head_dim()),
            Self::Result => (config.heads, config.value_head_dim()),
        }
    }
}

/// One sequence's activations or their gradients. Each part is `[head, position, width]`.
#[derive(Default)]
pub(super) struct Heads([SavedMatrix; 4]);

impl Heads {
    pub fn reshape(&mut self, model: &Model) {
        for part in [Part::Query, Part::Key, Part::Value, Part::Result] {
            let (heads, width) = part.shape(model);
            self.0[part as usize].reshape(model.precision, heads * model.config.seq_len, width);
        }
    }

    /// Writes `rows` from `position` on. Their columns are the heads from `first_head` on.
    pub fn write(&mut self, model: &Model, part: Part, first_head: usize, position: usize, rows: View) {
        for (head, columns) in (first_head..).zip(tiles(rows.width(), part.shape(model).1)) {
            self.0[part as usize].write(
                model.path(),
                head * model.config.seq_len + position,
                rows.columns(columns),
            );
        }
    }

    /// Reads some positions of some heads into `room`.
    pub fn read<'a>(
        &self,
        model: &Model,
        part: Part,
        heads: Range<usize>,
        positions: Range<usize>,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        let (_, width) = part.shape(model);
        let mut rows = room.shaped(positions.len(), heads.len() * width);
        for (head, columns) in heads.zip(tiles(rows.width(), width)) {
            let first = head * model.config.seq_len + positions.start;
            self.0[part as usize].read(model.path(), first, rows.columns_mut(columns));
        }
        rows
    }

    /// The same for all heads.
    pub fn read_all<'a>(
        &self,
        model: &Model,
        part: Part,
        positions: Range<usize>,
        room: &'a mut Matrix,
    ) -> ViewMut<'a> {
        self.read(model, part, 0..part.shape(model).0, positions, room)
    }
}
