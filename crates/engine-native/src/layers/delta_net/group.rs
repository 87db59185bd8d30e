//! One group of linear attention on its way through one sequence, and back.
//!
//! A tile begins with a *memory* of the earlier ones: its heads' states, and the last rows that its convolution sees. Only that
//! waits for the backward pass, which computes the tile again.
//!
//! Invariant: all arithmetic of a tile runs twice, from inputs that it does not change.

use std::ops::Range;

use trimtab_model::{LinearAttention, preemption_point};
use trimtab_numerics::{Checksum, Matrix, View, ViewMut, dispatch, dot, math, scale, tiles, twice};

use super::{elementwise, rule};
use crate::layers::heads::{Heads, Part};
use crate::layers::linear::TILE_ROWS;
use crate::layers::sinks::dots_by_head;
use crate::layers::tile::{Tile, copy};
use crate::model::Model;

/// A decay whose logarithm is below this clears the state, which keeps subnormals out of it.
const LEAST_LOG_DECAY: f64 = -30.0;
/// From here on, softplus is the identity to all digits of an f32.
const SOFTPLUS_IS_LINEAR: f64 = 20.0;

#[derive(Clone, Copy)]
pub(super) struct Group<'a> {
    pub model: &'a Model,
    pub sizes: LinearAttention,
    /// As in [`super::DeltaNet`].
    pub vectors: &'a [f32],
    pub heads: &'a Heads,
    pub sequence: usize,
    pub index: usize,
    /// For each position, the first that it sees.
    pub starts: &'a [u32],
}

#[derive(Default)]
pub(super) struct Room {
    /// With the rows before the tile that the convolution sees.
    fields: Matrix,
    d_fields: Matrix,
    /// Or their gradient.
    results: Matrix,
    /// What a tile's backward pass leaves for the one before it.
    carried: Vec<f32>,
    work: Work,
}

#[derive(Default)]
struct Work {
    /// The queries, keys and values, their convolution's slopes, and their gradient.
    mixed: [Matrix; 3],
    /// One head's errors, deltas and outputs.
    forward: [Matrix; 3],
    /// The gradients of its outputs, its deltas and what it has recalled.
    backward: [Matrix; 3],
    d_queries: Matrix,
    state: Vec<f32>,
    strip: Matrix,
}

/// One head's numbers for each token of a tile.
#[derive(Default)]
struct Rates {
    decays: Vec<f32>,
    betas: Vec<f32>,
    /// The logarithm of the decay, and its slope along the field that it comes from.
    logs: Vec<[f32; 2]>,
}

impl Rates {
    fn of_tokens<'a>(&'a self, mixed: &'a ViewMut, key_dim: usize) -> rule::Tokens<'a> {
        let (queries, keys) = (mixed.columns(0..key_dim), mixed.columns(key_dim..2 * key_dim));
        rule::Tokens { queries, keys, decays: &self.decays, betas: &self.betas }
    }
}

impl Group<'_> {
    /// Of the memories of all its tiles.
    pub fn saved_values(self) -> usize {
        self.starts.len().div_ceil(TILE_ROWS) * self.memory_values()
    }

    /// Writes the results, and the memory that each tile begins with.
    pub fn forward(self, saved: &mut [f32], Room { fields, results, work, .. }: &mut Room) {
        let mut memory = vec![0.0; self.memory_values()];
        for (tile, saved) in self.tiles().zip(saved.chunks_mut(memory.len())) {
            saved.copy_from_slice(&memory);
            let (fields, (states, rows)) =
                (self.read_fields(&tile, saved, fields), memory.split_at_mut(self.state_values()));
            let mut results = results.shaped(tile.height(), self.model.config.value_head_dim());
            twice(|| {
                states.copy_from_slice(&saved[..states.len()]);
                self.tile_forward(&tile, fields.view(), states, results.view_mut(), work);
                [results.view(), View::one_row(states)].map(Checksum::of_rows)
            });
            self.heads.write(self.model, Part::Result, self.index, &tile, results.view());
            for (row, last) in rows.chunks_mut(self.sizes.start_of(3)).zip(tile.height()..) {
                row.copy_from_slice(&fields.row(last)[..row.len()]);
            }
        }
    }

    /// Writes the gradient of the fields. `later` is empty, and gets those of its vectors and of the memory.
    pub fn backward(self, saved: &[f32], d_heads: &Heads, later: &mut Vec<f32>, room: &mut Room) {
        let (Room { fields, d_fields, results, carried, work }, earlier) = (room, self.earlier_rows());
        later.resize(self.vectors.len() + self.memory_values(), 0.0);
        for (tile, memory) in self.tiles().rev().zip(saved.chunks(self.memory_values()).rev()) {
            let fields = self.read_fields(&tile, memory, fields);
            let d_results =
                d_heads.read(self.model, Part::Result, self.index..self.index + 1, &tile, results);
            let mut d_fields = d_fields.shaped(fields.height(), fields.width());
            twice(|| {
                carried.clone_from(later);
                let inputs = ([fields.view(), d_results.view()], &memory[..self.state_values()]);
                self.tile_backward(&tile, inputs, carried, d_fields.view_mut(), work);
                [d_fields.view(), View::one_row(carried)].map(Checksum::of_rows)
            });
            d_heads.write(
                self.model,
                Part::Query,
                self.index,
                &tile,
                d_fields.rows(earlier..d_fields.height()),
            );
            later.copy_from_slice(carried);
        }
    }

    fn tile_forward(
        self,
        tile: &Tile,
        fields: View,
        states: &mut [f32],
        mut results: ViewMut,
        work: &mut Work,
    ) {
        let (LinearAttention { key_dim, value_dim, .. }, path, height) =
            (self.sizes, self.model.path(), tile.height());
        let [mut mixed, mut slopes, _] =
            work.mixed.each_mut().map(|it| it.shaped(height, self.sizes.start_of(3)));
        self.convolve(tile, fields, [mixed.view_mut(), slopes.view_mut()]);
        let own = fields.rows(self.earlier_rows()..fields.height());
        for (head, state) in states.chunks_mut(key_dim * value_dim).enumerate() {
            preemption_point();
            let (rates, values) = (self.rates(tile, own, head), mixed.columns(self.columns(2, head)));
            let mut rows = work.forward.each_mut().map(|it| it.shaped(height, value_dim));
            let (tokens, state) = (rates.of_tokens(&mixed, key_dim), ViewMut::new(state, value_dim));
            self.apply_rule(tokens, values, state, &mut rows, &mut work.strip);
            let (inputs, results) = (
                [rows[2].view(), own.columns(self.columns(3, head))],
                results.columns_mut(self.columns(0, head)),
            );
            dispatch!(path, elementwise::gated_norm(self.norm(), inputs, results));
        }
    }

    /// `carried` has the gradients of the vectors, and of the next tile's memory, which becomes that of this one's.
    fn tile_backward(
        self,
        tile: &Tile,
        ([fields, d_results], states): ([View; 2], &[f32]),
        carried: &mut [f32],
        mut d_fields: ViewMut,
        work: &mut Work,
    ) {
        let (LinearAttention { key_dim, value_dim, .. }, path, height) =
            (self.sizes, self.model.path(), tile.height());
        let (channels, earlier, heads) =
            (self.sizes.start_of(3), self.earlier_rows(), self.sizes.heads_of_a_group());
        let (d_kernel, rest) = carried.split_at_mut(self.sizes.conv_kernel * channels);
        let (d_decay, rest) = rest.split_at_mut(2 * heads);
        let (d_norm, rest) = rest.split_at_mut(value_dim);
        let (d_states, d_seen) = rest.split_at_mut(states.len());
        let [mut mixed, mut slopes, mut d_mixed] =
            work.mixed.each_mut().map(|it| it.shaped(height, channels));
        let factors = self.convolve(tile, fields, [mixed.view_mut(), slopes.view_mut()]);
        let (own, mut d_queries) =
            (fields.rows(earlier..fields.height()), work.d_queries.zeroed(height, key_dim));
        (0..height).for_each(|row| d_mixed.row_mut(row).fill(0.0));
        (0..fields.height()).for_each(|row| d_fields.row_mut(row).fill(0.0));
        let by_head = states.chunks(key_dim * value_dim).zip(d_states.chunks_mut(key_dim * value_dim));
        for (head, (state, d_state)) in by_head.enumerate() {
            preemption_point();
            let (rates, values) = (self.rates(tile, own, head), mixed.columns(self.columns(2, head)));
            let (tokens, mut d_own) =
                (rates.of_tokens(&mixed, key_dim), d_fields.rows_mut(earlier..fields.height()));
            let mut rows = work.forward.each_mut().map(|it| it.shaped(height, value_dim));
            state.clone_into(&mut work.state);
            self.apply_rule(
                tokens,
                values,
                ViewMut::new(&mut work.state, value_dim),
                &mut rows,
                &mut work.strip,
            );
            let [errors, deltas, outputs] = rows.each_ref().map(|it| it.view());
            let [mut d_outputs, mut d_deltas, mut d_recalled] =
                work.backward.each_mut().map(|it| it.shaped(height, value_dim));
            let inputs =
                [outputs, own.columns(self.columns(3, head)), d_results.columns(self.columns(0, head))];
            let d_inputs = [d_outputs.view_mut(), d_own.columns_mut(self.columns(3, head))];
            dispatch!(path, elementwise::gated_norm_backward(self.norm(), inputs, d_inputs, d_norm));

            work.state.copy_from_slice(d_state);
            let (d_rows, d_start) =
                ([d_deltas.view_mut(), d_recalled.view_mut()], ViewMut::new(d_state, value_dim));
            dispatch!(path, rule::state_backward(tokens, d_outputs.view(), d_start, d_rows, &mut work.strip));
            let (ends, rows) = (
                [state, &work.state].map(|it| View::new(it, value_dim)),
                [deltas, d_outputs.view(), d_recalled.view()],
            );
            let d_rows = [d_queries.view_mut(), d_mixed.columns_mut(key_dim..2 * key_dim)];
            dispatch!(path, rule::keys_backward(tokens, ends, rows, d_rows, &mut work.strip));

            // The gradient of a decay's logarithm is the product of the state with its gradient. From one token to the
            // next, that loses what the token has read, and gains what it has written.
            let mut d_log = dispatch!(path, dot(state, d_state));
            let dots = |a, b| dispatch!(path, dots_by_head(a, b, 1));
            let (read, written, d_betas) = (
                dots(d_outputs.view(), outputs),
                dots(d_deltas.view(), values),
                dots(d_deltas.view(), errors),
            );
            for (token, (&beta, [log, slope])) in rates.betas.iter().zip(&rates.logs).enumerate() {
                d_log = if rates.decays[token] == 0.0 { 0.0 } else { d_log };
                d_own.row_mut(token)[self.sizes.start_of(4) + head] = d_betas[token] * beta * (1.0 - beta);
                d_own.row_mut(token)[self.sizes.start_of(5) + head] = d_log * slope;
                d_decay[head] += d_log * log;
                d_decay[heads + head] += d_log * slope;
                d_log += beta * written[token] - read[token];
                dispatch!(
                    path,
                    scale(d_deltas.row(token), beta, &mut d_mixed.row_mut(token)[self.columns(2, head)])
                );
            }
        }
        copy(d_queries.view(), d_mixed.columns_mut(0..key_dim));
        for ((columns, length), factors) in self.lengths().into_iter().zip(&factors) {
            let (outputs, d_rows) = (mixed.columns(columns.clone()), d_mixed.columns_mut(columns));
            dispatch!(path, elementwise::to_length_backward(outputs, length, factors, d_rows));
        }
        for (row, d_seen) in d_seen.chunks(channels).enumerate() {
            d_fields.row_mut(height + row)[..channels].copy_from_slice(d_seen);
        }
        let inputs = [self.kernel(), fields.columns(0..channels), slopes.view()];
        let d_rows = [d_mixed, d_fields.columns_mut(0..channels), ViewMut::new(d_kernel, channels)];
        dispatch!(path, elementwise::convolve_backward(inputs, &self.unseen(tile), d_rows));
        for (row, d_seen) in d_seen.chunks_mut(channels).enumerate() {
            d_seen.copy_from_slice(&d_fields.row(row)[..channels]);
        }
    }

    fn apply_rule(
        self,
        tokens: rule::Tokens,
        values: View,
        state: ViewMut,
        rows: &mut [ViewMut; 3],
        strip: &mut Matrix,
    ) {
        dispatch!(
            self.model.path(),
            rule::forward(tokens, values, state, rows.each_mut().map(|it| it.view_mut()), strip)
        );
    }

    /// Writes the queries, keys and values, and returns the factors that gave the first two their lengths.
    fn convolve(self, tile: &Tile, fields: View, [mut mixed, mut slopes]: [ViewMut; 2]) -> [Vec<f32>; 2] {
        let (path, outputs) = (self.model.path(), [mixed.view_mut(), slopes.view_mut()]);
        dispatch!(path, elementwise::convolve(self.kernel(), fields, &self.unseen(tile), outputs));
        self.lengths().map(|(columns, length)| {
            dispatch!(path, elementwise::to_length(mixed.columns_mut(columns), length))
        })
    }

    fn rates(self, tile: &Tile, fields: View, head: usize) -> Rates {
        let of_heads = &self.vectors[self.sizes.conv_kernel * self.sizes.start_of(3)..];
        let (factor, bias) =
            (-math::exp(of_heads[head].into()), of_heads[self.sizes.heads_of_a_group() + head]);
        let mut rates = Rates::default();
        for (row, position) in tile.positions.clone().enumerate() {
            let [writing, decaying] = [4, 5].map(|field| fields.row(row)[self.sizes.start_of(field) + head]);
            let (argument, is_first) = (f64::from(decaying + bias), self.in_document(position) == 0);
            let power = math::exp(argument.min(SOFTPLUS_IS_LINEAR));
            let log = factor * if argument <= SOFTPLUS_IS_LINEAR { math::ln(1.0 + power) } else { argument };
            rates.decays.push(if is_first || log < LEAST_LOG_DECAY { 0.0 } else { math::exp(log) as f32 });
            rates.logs.push([log as f32, (factor * power / (1.0 + power)) as f32]);
            rates.betas.push((1.0 / (1.0 + math::exp(f64::from(-writing)))) as f32);
        }
        rates
    }

    /// The earlier rows have only their convolved fields.
    fn read_fields<'a>(self, tile: &Tile, memory: &[f32], room: &'a mut Matrix) -> ViewMut<'a> {
        let (earlier, channels) = (self.earlier_rows(), self.sizes.start_of(3));
        let mut fields = room.shaped(earlier + tile.height(), self.sizes.start_of(6));
        copy(View::new(&memory[self.state_values()..], channels), fields.columns_mut(0..channels));
        self.heads.read_into(
            self.model,
            Part::Query,
            self.index,
            tile,
            fields.rows_mut(earlier..earlier + tile.height()),
        );
        fields
    }

    /// For each token, how many of the earlier rows lie before its document.
    fn unseen(self, tile: &Tile) -> Vec<usize> {
        tile.positions.clone().map(|it| self.earlier_rows().saturating_sub(self.in_document(it))).collect()
    }

    /// How many tokens of its document precede a position.
    fn in_document(self, position: usize) -> usize {
        position - self.starts[position] as usize
    }

    fn tiles(self) -> impl DoubleEndedIterator<Item = Tile> {
        tiles(self.starts.len(), TILE_ROWS).map(move |positions| Tile { sequence: self.sequence, positions })
    }

    /// One head's values in a field. Field 0 stands for the results.
    fn columns(self, field: usize, head: usize) -> Range<usize> {
        let start = self.sizes.start_of(field) + head * self.sizes.value_dim;
        start..start + self.sizes.value_dim
    }

    /// Where the queries and the keys lie, and the length that each gets.
    fn lengths(self) -> [(Range<usize>, f32); 2] {
        let key_dim = self.sizes.key_dim;
        [(0..key_dim, 1.0 / (key_dim as f32).sqrt()), (key_dim..2 * key_dim, 1.0)]
    }

    fn kernel(&self) -> View<'_> {
        View::new(&self.vectors[..self.sizes.conv_kernel * self.sizes.start_of(3)], self.sizes.start_of(3))
    }

    fn norm(&self) -> (&[f32], f32) {
        (&self.vectors[self.vectors.len() - self.sizes.value_dim..], self.model.config.norm_eps as f32)
    }

    fn earlier_rows(self) -> usize {
        self.sizes.conv_kernel - 1
    }

    fn memory_values(self) -> usize {
        self.sizes.memory_values() / self.sizes.key_heads
    }

    fn state_values(self) -> usize {
        self.sizes.state_values() / self.sizes.key_heads
    }
}
