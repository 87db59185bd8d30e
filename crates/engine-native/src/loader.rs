//! How weights are arranged from the working copies: block by block, and either once or at each use.
//!
//! Invariants:
//! - No `f32` copy of a whole matrix is made.
//! - An adapter is added to its matrix here, so only its gradient concerns the layers.
//! - What is arranged for one use is compared afterwards with a second arrangement, like all weights in use.

use std::sync::OnceLock;

use trimtab_model::{Adapter, Directions, Layout, Parameters};
use trimtab_numerics::{
    Checksum, Matrix, Products, Right, Rounding, SPAN, ViewMut, WrongProduct, round_to_bf16_unbiased, tiles,
    with_room,
};

use crate::model::Model;
use crate::waiting::Checksummed;

/// The rows and columns of a matrix that are read, and then packed for both directions while they are in the cache.
const BLOCK: [usize; 2] = [SPAN, 8 * SPAN];

/// Arranges parts of one flat vector.
#[derive(Clone, Copy)]
pub(crate) struct Loader<'a> {
    pub model: &'a Model,
    pub layout: &'a Layout,
    pub parameters: &'a Parameters,
    pub directions: Directions,
}

/// A linear layer `y = x W^T`. It is empty in a direction for which it was not loaded.
#[derive(Default)]
pub(crate) struct Linear {
    /// `W^T`.
    pub forward: Right,
    /// `W`, since `dx = dy W`.
    pub backward: Right,
    pub training: Training,
}

/// What gets a gradient in a linear layer.
#[derive(Default)]
pub(crate) enum Training {
    #[default]
    Matrix,
    Adapter(LoadedAdapter),
    Nothing,
}

pub(crate) struct LoadedAdapter {
    pub adapter: Adapter,
    pub values: Vec<f32>,
}

impl Linear {
    pub fn add_to(&self, checksum: &mut Checksum) {
        self.forward.add_to(checksum);
        self.backward.add_to(checksum);
        if let Training::Adapter(adapter) = &self.training {
            checksum.add(&adapter.values);
        }
    }
}

impl<'a> Loader<'a> {
    pub fn new(
        model: &'a Model,
        layout: &'a Layout,
        parameters: &'a Parameters,
        directions: Directions,
    ) -> Self {
        assert_eq!(parameters.count(), layout.parameters());
        Self { model, layout, parameters, directions }
    }

    /// The `[outputs, inputs]` matrix at `offset`.
    pub fn linear(self, offset: usize, outputs: usize, inputs: usize) -> Linear {
        self.linear_for([self.model.forward, self.model.backward], offset, outputs, inputs)
    }

    pub fn linear_for(
        self,
        [forward, backward]: [Products; 2],
        offset: usize,
        outputs: usize,
        inputs: usize,
    ) -> Linear {
        let mut linear = Linear::default();
        if self.directions == Directions::Neither {
            return linear;
        }
        linear.training = self.training_at(offset);
        linear.forward.reshape(forward, inputs, outputs);
        if self.directions == Directions::Both {
            linear.backward.reshape(backward, outputs, inputs);
        }
        with_room(|room: &mut Matrix| {
            for rows in tiles(outputs, BLOCK[0].max(backward.rounding.span())) {
                for columns in tiles(inputs, BLOCK[1]) {
                    let mut block = room.shaped(rows.len(), columns.len());
                    let first = offset + rows.start * inputs + columns.start;
                    self.read(first, inputs, block.view_mut());
                    if let Training::Adapter(LoadedAdapter { adapter, values }) = &linear.training {
                        adapter.add_to(self.model.path(), values, first, block.view_mut());
                    }
                    if self.model.rounds_without_bias && forward.rounding == Rounding::Bf16 {
                        for row in 0..block.height() {
                            round_to_bf16_unbiased(forward.path, first + row * inputs, block.row_mut(row));
                        }
                    }
                    linear.forward.pack_part_transposed(forward, [columns.start, rows.start], block.view());
                    if self.directions == Directions::Both {
                        linear.backward.pack_part(backward, [rows.start, columns.start], block.view());
                    }
                }
            }
        });
        linear
    }

    fn training_at(self, offset: usize) -> Training {
        match self.layout.adapters().iter().find(|adapter| adapter.matrix.contains(&offset)) {
            Some(adapter) => {
                let values = self.parameters.part(adapter.values.start, adapter.values.len());
                Training::Adapter(LoadedAdapter { adapter: adapter.clone(), values })
            }
            None if self.layout.is_frozen_at(offset) => Training::Nothing,
            None => Training::Matrix,
        }
    }

    /// Fills `block` with rows that are `stride` apart.
    pub fn read(self, offset: usize, stride: usize, mut block: ViewMut) {
        (0..block.height()).for_each(|row| self.parameters.read(offset + row * stride, block.row_mut(row)));
    }
}

/// An expert, or a part of a stage, whose matrices can be arranged at each use.
pub(crate) trait Part: Checksummed + Sized {
    /// Which one, if the model has several.
    type Index: Copy;

    /// Whether it has gate and up matrices, which an evaluation may arrange otherwise.
    const HAS_MLP: bool;

    fn layout(model: &Model, index: Self::Index) -> &Layout;

    fn load(loader: Loader, index: Self::Index) -> Self;
}

/// A part that is kept arranged for some directions, and is arranged for others at each use.
pub(crate) struct Held<P: Part> {
    /// It has its norms, biases and router in any case.
    pub kept: P,
    directions: Directions,
    parameters: Parameters,
    index: P::Index,
    /// For the forward direction, for both, and for an evaluation.
    reference_checksums: [OnceLock<u64>; 3],
}

impl<P: Part> Held<P> {
    pub fn load(loader @ Loader { parameters, directions, .. }: Loader, index: P::Index) -> Self {
        let (kept, parameters) = (P::load(loader, index), parameters.clone());
        Self { kept, directions, parameters, index, reference_checksums: Default::default() }
    }

    /// # Panics
    ///
    /// With [`WrongProduct`], if it has arranged the part and then finds it changed.
    pub fn with<Output>(
        &self,
        model: &Model,
        directions: Directions,
        work: impl FnOnce(&P) -> Output,
    ) -> Output {
        let (layout, is_finer) = (P::layout(model, self.index), P::HAS_MLP && model.is_finer_than_weights);
        let load = || P::load(Loader { model, layout, parameters: &self.parameters, directions }, self.index);
        let lent = (is_finer || directions > self.directions).then(|| {
            // Waiting for another thread's result could deadlock, since this thread may have preempted that one's work.
            let kind = if is_finer { 2 } else { usize::from(directions == Directions::Both) };
            let known = &self.reference_checksums[kind];
            let reference = known.get().copied().unwrap_or_else(|| load().checksum());
            (*known.get_or_init(|| reference), load())
        });
        let output = work(lent.as_ref().map_or(&self.kept, |(_, part)| part));
        // Both arrangements would agree in a bit that had flipped in a working copy, which no other check need reach in time.
        let is_source_wrong = is_finer && self.parameters.check().is_err();
        if is_source_wrong || lent.is_some_and(|(reference, part)| part.checksum() != reference) {
            std::panic::resume_unwind(Box::new(WrongProduct));
        }
        output
    }
}

/// The start of a flat vector, as far as passes still read it.
pub(crate) struct Unarranged {
    pub parameters: Parameters,
    count: usize,
}

impl Unarranged {
    /// `count` of them are read even if everything is kept arranged.
    pub fn new(Loader { parameters, directions, .. }: Loader, count: usize) -> Self {
        let count = if directions == Directions::Both { count } else { parameters.count() };
        Self { parameters: parameters.clone(), count }
    }

    pub fn add_to(&self, checksum: &mut Checksum) {
        let mut values = [0.0; 4096];
        for run in tiles(self.count, values.len()) {
            self.parameters.read(run.start, &mut values[..run.len()]);
            checksum.add(&values[..run.len()]);
        }
    }
}
