//! The gradients of weights, which are sums over a unit's tokens.
//!
//! Invariant: tiles may bring their parts in any order and from any thread, and every sum still takes them in the order
//! of the tokens.

use std::collections::BTreeMap;

use parking_lot::{Mutex, RwLock};
use trimtab_model::{UnitGradient, preemption_point};
use trimtab_numerics::{Matrix, Right, Vector, View, add_scaled, dispatch, share, tiles, with_room};

use super::linear::Place;
use super::norm;
use super::tile::Tile;
use crate::model::Model;

/// The rows and columns of a matrix's gradient that are computed, and added to the sums while they are in the cache.
const BLOCK: [usize; 2] = [128, 512];
/// A loop that adds to a [`VectorSum`] begins a tile at most so far after the oldest one that is unfinished.
pub(super) const LEAD_TILES: usize = 32;

/// One factor of a matrix's gradient, with a packed matrix for each sequence.
#[derive(Default)]
pub(super) struct Columns(Vec<RwLock<Right>>);

impl Columns {
    /// Sets the shape, for a linear layer's inputs.
    pub fn for_inputs(&mut self, model: &Model, [sequences, height]: [usize; 2], width: usize) {
        self.resized(sequences).for_each(|it| it.reshape(model.backward, height, width));
    }

    /// Sets the shape, for the gradient of its outputs.
    pub fn for_gradients(&mut self, model: &Model, [sequences, height]: [usize; 2], width: usize) {
        self.resized(sequences).for_each(|it| it.reshape_as_left(model.backward, height, width));
    }

    fn resized(&mut self, sequences: usize) -> impl Iterator<Item = &mut Right> {
        self.0.resize_with(sequences, Default::default);
        self.0.iter_mut().map(RwLock::get_mut)
    }

    pub fn pack(&self, model: &Model, tile: &Tile, rows: View) {
        self.0[tile.sequence].write().pack_rows(model.backward, tile.positions.start, rows);
    }
}

/// The gradient `d_outputs^T * inputs`.
#[derive(Clone, Copy)]
pub(super) struct MatrixSum<'a> {
    pub d_outputs: &'a Columns,
    pub inputs: &'a Columns,
    pub place: Place,
}

impl<'a> MatrixSum<'a> {
    /// For a whole matrix, which lies at `offset` of a stage.
    pub fn new([d_outputs, inputs]: [&'a Columns; 2], stage: usize, offset: usize) -> Self {
        Self { d_outputs, inputs, place: Place { vector: stage, offset, stride: inputs.0[0].read().width() } }
    }

    fn shape(&self) -> [usize; 2] {
        [self.d_outputs, self.inputs].map(|columns| columns.0[0].read().width())
    }
}

impl Model {
    /// Computes `sums` over so many tokens, and adds them to `gradient`.
    pub(super) fn add_matrix_sums(&self, sums: &[MatrixSum], tokens: usize, gradient: &UnitGradient) {
        let (mut blocks, mut macs) = (Vec::new(), 0);
        for sum in sums {
            let [height, width] = sum.shape();
            macs += tokens * height * width;
            for rows in tiles(height, BLOCK[0]) {
                blocks.extend(tiles(width, BLOCK[1]).map(|columns| (sum, rows.clone(), columns)));
            }
        }
        share(macs, blocks, |(MatrixSum { d_outputs, inputs, place }, rows, columns)| {
            with_room(|room: &mut Matrix| {
                preemption_point();
                let mut block = room.shaped(rows.len(), columns.len());
                for (sequence, (d_outputs, inputs)) in d_outputs.0.iter().zip(&inputs.0).enumerate() {
                    let (d_outputs, inputs) = (d_outputs.read(), inputs.read());
                    let left = d_outputs.columns(rows.clone()).transposed();
                    self.backward.accumulate(
                        left,
                        inputs.columns(columns.clone()),
                        block.view_mut(),
                        sequence > 0,
                    );
                }
                let offset = place.offset + rows.start * place.stride + columns.start;
                gradient.add(place.vector, offset, place.stride, block.view());
            });
        });
    }
}

/// The gradient of a bias, or of a norm's weight. A tile that comes early leaves a copy of its terms, and does not wait.
pub(super) struct VectorSum(Mutex<PartialSum>);

struct PartialSum {
    values: Vec<f32>,
    /// Those that have been added.
    tokens: usize,
    /// By first token: the number of tokens, and the fields of their [`Terms`].
    early: BTreeMap<usize, (usize, [Vec<f32>; 3])>,
}

/// One tile's terms, with a row for each token.
#[derive(Clone, Copy)]
pub(super) struct Terms<'a> {
    pub d_outputs: View<'a>,
    /// A norm's inputs and their scales. A bias has none.
    pub normed: Option<(View<'a>, &'a [f32])>,
}

impl VectorSum {
    pub fn new(len: usize) -> Self {
        Self(Mutex::new(PartialSum { values: vec![0.0; len], tokens: 0, early: BTreeMap::new() }))
    }

    pub fn add(&self, model: &Model, tile: &Tile, terms: Terms) {
        let (tokens, mut sum) = (model.tokens_of(tile), self.0.lock());
        if sum.tokens == tokens.start {
            dispatch!(model.path(), add_terms(terms, &mut sum));
        } else {
            drop(sum);
            let flat = |rows: View| Vec::from_iter((0..rows.height()).map(|row| rows.row(row))).concat();
            let (inputs, scales) = terms.normed.map(|it| (flat(it.0), it.1.to_vec())).unwrap_or_default();
            let copies = [flat(terms.d_outputs), inputs, scales];
            sum = self.0.lock();
            sum.early.insert(tokens.start, (tokens.len(), copies));
        }
        let sum = &mut *sum;
        while let Some((height, [d_outputs, inputs, scales])) = sum.early.remove(&sum.tokens) {
            let normed =
                (!inputs.is_empty()).then(|| (View::new(&inputs, inputs.len() / height), &scales[..]));
            let terms = Terms { d_outputs: View::new(&d_outputs, d_outputs.len() / height), normed };
            dispatch!(model.path(), add_terms(terms, sum));
        }
    }

    /// Adds the whole to `offset` of a stage.
    pub fn finish(self, stage: usize, offset: usize, gradient: &UnitGradient) {
        let PartialSum { values, early, .. } = self.0.into_inner();
        assert!(early.is_empty());
        gradient.add(stage, offset, values.len(), View::new(&values, values.len()));
    }
}

#[inline(always)]
fn add_terms<V: Vector>(Terms { d_outputs, normed }: Terms, sum: &mut PartialSum) {
    sum.tokens += d_outputs.height();
    if let Some((inputs, scales)) = normed {
        return norm::add_weight_gradient::<V>(inputs, scales, d_outputs, &mut sum.values);
    }
    for row in 0..d_outputs.height() {
        add_scaled::<V>(&mut sum.values, 1.0, d_outputs.row(row));
    }
}
