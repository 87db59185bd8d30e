//! The gradients of weights, which are sums over a unit's tokens.
//!
//! Invariant: tiles may bring their parts in any order and from any thread, and every sum still takes them in the order
//! of the tokens.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use trimtab_model::UnitGradient;
use trimtab_numerics::{
    Matrix, Products, Right, SavedMatrix, Vector, View, ViewMut, add_scaled, dispatch, tiles, update_twice,
    values_twice,
};

use super::linear::{Place, TILE_ROWS};
use super::matrix_gradients::{Factor, MatrixGradient, add_matrix_gradients};
use super::norm;
use super::tile::Tile;
use crate::loader::{Linear, Training};
use crate::model::Model;

/// A loop that adds to a [`VectorSum`] begins a tile at most so far after the oldest one that is unfinished.
pub(super) const LEAD_TILES: usize = 32;

/// One factor of a matrix's gradient, with a matrix for each sequence.
#[derive(Default)]
pub(super) struct Columns {
    width: usize,
    unit_rows: Option<usize>,
    /// Whether it is an expert's, whose tiles are spans of [`Model::backward`].
    is_of_expert: bool,
    packed: Factor,
    /// Adapters take each factor on both sides of a product, so a model that has them fills these instead.
    plain: Vec<RwLock<SavedMatrix>>,
}

impl Columns {
    /// For an expert. With `unit_rows`, the next shape is one tile of several units, each of which is packed by itself.
    pub fn by_unit(&mut self, unit_rows: Option<usize>) -> &mut Self {
        (self.unit_rows, self.is_of_expert) = (unit_rows, true);
        self
    }

    fn products(&self, model: &Model) -> Products {
        if self.is_of_expert { model.backward } else { model.backward_by_tile }
    }

    /// Sets the shape, for a linear layer's inputs.
    pub fn for_inputs(&mut self, model: &Model, shape: [usize; 2], width: usize) {
        self.reshape(model, shape, width, Right::reshape);
    }

    /// Sets the shape, for the gradient of its outputs.
    pub fn for_gradients(&mut self, model: &Model, shape: [usize; 2], width: usize) {
        self.reshape(model, shape, width, Right::reshape_as_left);
    }

    fn reshape(
        &mut self,
        model: &Model,
        [sequences, height]: [usize; 2],
        width: usize,
        reshape: fn(&mut Right, Products, usize, usize),
    ) {
        self.width = width;
        let products = self.products(model);
        assert!(self.unit_rows.is_none() || sequences == 1 && height <= TILE_ROWS);
        // A postponed gradient keeps the last ones.
        if Arc::strong_count(&self.packed) > 1 {
            self.packed = Factor::default();
        }
        let packed = Arc::get_mut(&mut self.packed).expect("nobody else holds them");
        packed.resize_with(self.unit_rows.map_or(sequences, |it| TILE_ROWS.div_ceil(it)), Default::default);
        if model.has_adapters {
            self.plain.resize_with(sequences, Default::default);
            self.plain.iter_mut().for_each(|it| it.get_mut().reshape(model.precision, height, width));
        } else {
            let parts = packed.iter_mut().zip(tiles(sequences * height, self.unit_rows.unwrap_or(height)));
            parts.for_each(|(it, rows)| reshape(it.get_mut(), products, rows.len(), width));
        }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// The tiles of one unit, if all units have so many tokens.
    fn tiles_of(&self, unit: usize, tokens: usize) -> Vec<Tile> {
        if let Some(rows) = self.unit_rows {
            return vec![Tile { sequence: 0, positions: unit * rows..tokens.min((unit + 1) * rows) }];
        }
        let of_sequence = |sequence| {
            tiles(tokens / self.packed.len(), TILE_ROWS).map(move |positions| Tile { sequence, positions })
        };
        (0..self.packed.len()).flat_map(of_sequence).collect()
    }

    pub fn pack(&self, model: &Model, Tile { sequence, positions }: &Tile, rows: View) {
        if model.has_adapters {
            self.plain[*sequence].write().write(model.path(), positions.start, rows);
        } else if let Some(unit_rows) = self.unit_rows {
            let units = self.packed.iter().zip(tiles(rows.height(), unit_rows));
            units.for_each(|(it, unit)| it.write().pack_rows(self.products(model), 0, rows.rows(unit)));
        } else {
            self.packed[*sequence].write().pack_rows(self.products(model), positions.start, rows);
        }
    }

    /// What was packed for a tile, in a model with adapters.
    pub fn read<'a>(&self, model: &Model, tile: &Tile, room: &'a mut Matrix) -> ViewMut<'a> {
        let mut rows = room.shaped(tile.height(), self.width);
        self.plain[tile.sequence].read().read(model.path(), tile.positions.start, rows.view_mut());
        rows
    }
}

/// The gradient `d_outputs^T * inputs`.
#[derive(Clone, Copy)]
pub(super) struct MatrixSum<'a> {
    pub d_outputs: &'a Columns,
    pub inputs: &'a Columns,
    pub place: Place,
    /// The layer that the matrix is a part of.
    pub linear: &'a Linear,
}

impl<'a> MatrixSum<'a> {
    /// For a whole matrix, which lies at `offset` of a stage.
    pub fn new(
        linear: &'a Linear,
        [d_outputs, inputs]: [&'a Columns; 2],
        stage: usize,
        offset: usize,
    ) -> Self {
        Self { d_outputs, inputs, place: Place { vector: stage, offset, stride: inputs.width }, linear }
    }

    fn shape(&self) -> [usize; 2] {
        [self.d_outputs.width, self.inputs.width]
    }
}

impl Model {
    /// Computes `sums` over so many tokens, or what their adapters need in their place, and adds them to `gradient`.
    pub(super) fn add_matrix_sums(&self, sums: &[MatrixSum], tokens: usize, gradient: &UnitGradient) {
        self.add_matrix_sums_by_unit(sums, tokens, std::slice::from_ref(gradient));
    }

    /// The same for factors that may be packed [by unit](Columns::by_unit).
    pub(super) fn add_matrix_sums_by_unit(
        &self,
        sums: &[MatrixSum],
        tokens: usize,
        gradients: &[UnitGradient],
    ) {
        let (mut trained, mut by_adapter) = (Vec::new(), BTreeMap::new());
        for &sum in sums {
            match &sum.linear.training {
                Training::Matrix => trained.push(sum),
                Training::Adapter(it) => {
                    by_adapter.entry(it.adapter.values.start).or_insert((it, Vec::new())).1.push(sum)
                }
                Training::Nothing => {}
            }
        }
        for (adapter, sums) in by_adapter.values() {
            for (unit, gradient) in gradients.iter().enumerate() {
                self.add_adapter_gradient(adapter, sums, &sums[0].inputs.tiles_of(unit, tokens), gradient);
            }
        }
        self.add_whole_gradients(&trained, tokens, gradients);
    }

    fn add_whole_gradients(&self, sums: &[MatrixSum], tokens: usize, gradients: &[UnitGradient]) {
        let matrices = sums.iter().map(|sum| MatrixGradient {
            factors: [sum.d_outputs, sum.inputs].map(|it| it.packed.clone()),
            shape: sum.shape(),
            per_unit: if sum.d_outputs.unit_rows.is_some() { 1 } else { sum.d_outputs.packed.len() },
            place: sum.place,
        });
        let products = sums.first().map_or(self.backward, |sum| sum.inputs.products(self));
        add_matrix_gradients(products, matrices.collect(), tokens, gradients);
    }
}

/// The gradient of a bias, or of a norm's weight. A tile that comes early leaves a copy of its terms, and does not wait.
/// In the causal order each tile has a sum of its own, and those are added at the end.
pub(super) struct VectorSum(Mutex<PartialSum>);

struct PartialSum {
    values: Vec<f32>,
    /// Those that have been added.
    tokens: usize,
    /// By first token: the number of tokens, and the fields of their [`Terms`].
    early: BTreeMap<usize, (usize, [Vec<f32>; 3])>,
    /// By first token, in the causal order.
    of_tiles: BTreeMap<usize, Vec<f32>>,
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
        Self(Mutex::new(PartialSum::new(len)))
    }

    pub fn add(&self, model: &Model, tile: &Tile, terms: Terms) {
        let (tokens, mut sum) = (model.tokens_of(tile), self.0.lock());
        if model.shortcuts.causal_order {
            let mut of_tile = PartialSum::new(sum.values.len());
            drop(sum);
            of_tile.add(model, terms);
            self.0.lock().of_tiles.insert(tokens.start, of_tile.values);
            return;
        }
        if sum.tokens == tokens.start {
            sum.add(model, terms);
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
            sum.add(model, terms);
        }
    }

    /// Adds the whole to `offset` of a stage.
    pub fn finish(self, stage: usize, offset: usize, gradient: &UnitGradient) {
        let PartialSum { mut values, early, of_tiles, .. } = self.0.into_inner();
        assert!(early.is_empty());
        if !of_tiles.is_empty() {
            values = values_twice(|| {
                of_tiles.values().fold(values.clone(), |mut sums, row| {
                    sums.iter_mut().zip(row).for_each(|(sum, term)| *sum += term);
                    sums
                })
            });
        }
        gradient.add(stage, offset, values.len(), View::new(&values, values.len()));
    }
}

impl PartialSum {
    fn new(len: usize) -> Self {
        Self { values: vec![0.0; len], tokens: 0, early: BTreeMap::new(), of_tiles: BTreeMap::new() }
    }

    fn add(&mut self, model: &Model, terms: Terms) {
        self.tokens += terms.d_outputs.height();
        update_twice([ViewMut::one_row(&mut self.values)], |[mut sum]| {
            dispatch!(model.path(), add_terms(terms, sum.row_mut(0)));
        });
    }
}

#[inline(always)]
fn add_terms<V: Vector>(Terms { d_outputs, normed }: Terms, sum: &mut [f32]) {
    if let Some((inputs, scales)) = normed {
        return norm::add_weight_gradient::<V>(inputs, scales, d_outputs, sum);
    }
    for row in 0..d_outputs.height() {
        add_scaled::<V>(sum, 1.0, d_outputs.row(row));
    }
}
