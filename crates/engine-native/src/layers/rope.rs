//! Rotary position embedding. It pairs each value of the turned part's first half with one of its second half, or else
//! it pairs neighbours.

use std::ops::Range;

use trimtab_model::{ModelConfig, RopeScaling};
use trimtab_numerics::{Vector, ViewMut, dispatch, for_lanes, math, update_rows_twice};

use crate::model::Model;

pub(crate) struct Rope {
    head_dim: usize,
    /// The part of each head that is turned.
    turned: Range<usize>,
    interleaved: bool,
    /// `[seq_len, pairs]`, or if `interleaved` `[seq_len, 2 * pairs]`, with the sign that each value's sine takes.
    cos: Vec<f32>,
    sin: Vec<f32>,
}

impl Rope {
    pub fn new(config: &ModelConfig) -> Self {
        let pairs = config.rotary_dim() / 2;
        // Angles are rounded to f32 where transformers rounds them, which matters in long sequences.
        let frequency = |pair| {
            let plain = 1.0 / math::pow(config.rope_theta, f64::from(pair as f32 / pairs as f32)) as f32;
            let scaled =
                |scaling: RopeScaling| scaling.frequency(plain.into(), pair, pairs, config.rope_theta) as f32;
            config.rope_scaling.map_or(plain, scaled)
        };
        let frequencies = Vec::from_iter((0..pairs).map(frequency));
        let angles =
            (0..config.seq_len * pairs).map(|at| f64::from((at / pairs) as f32 * frequencies[at % pairs]));
        let amplitude = config.rope_scaling.map_or(1.0, RopeScaling::amplitude) as f32;
        let turns =
            angles.map(|angle| (math::cos(angle) as f32 * amplitude, math::sin(angle) as f32 * amplitude));
        let interleaved = config.interleaves_rope();
        let (cos, sin) = if interleaved {
            turns.flat_map(|(cos, sin)| [(cos, -sin), (cos, sin)]).unzip()
        } else {
            turns.unzip()
        };
        Self { head_dim: config.head_dim(), turned: config.rotary_range(), interleaved, cos, sin }
    }
}

impl Model {
    /// Turns every head of `rows`, which start at position `first`. A `direction` of -1 turns them back, which
    /// is the backward pass.
    pub(super) fn turn(&self, first: usize, rows: ViewMut, direction: f32) {
        update_rows_twice([rows], |at, [rows]| {
            dispatch!(self.path(), turn(&self.rope, first + at.start, rows, direction))
        });
    }
}

#[inline(always)]
fn turn<V: Vector>(rope: &Rope, first: usize, rows: ViewMut, direction: f32) {
    if rope.interleaved {
        turn_neighbours::<V>(rope, first, rows, direction);
    } else {
        turn_halves::<V>(rope, first, rows, direction);
    }
}

#[inline(always)]
fn turn_neighbours<V: Vector>(rope: &Rope, first: usize, mut rows: ViewMut, direction: f32) {
    let width = rope.turned.len();
    for row in 0..rows.height() {
        let [cos, sin] = [&rope.cos, &rope.sin].map(|table| &table[(first + row) * width..][..width]);
        for head in rows.row_mut(row).chunks_exact_mut(rope.head_dim) {
            let head = &mut head[rope.turned.clone()];
            for_lanes!(width, |at| {
                let (values, sin) = (V::read(head, at), V::read(sin, at) * V::splat(direction));
                (values * V::read(cos, at) + values.swap_neighbours() * sin).write(head, at);
            });
        }
    }
}

#[inline(always)]
fn turn_halves<V: Vector>(rope: &Rope, first: usize, mut rows: ViewMut, direction: f32) {
    let pairs = rope.turned.len() / 2;
    for row in 0..rows.height() {
        let [cos, sin] = [&rope.cos, &rope.sin].map(|table| &table[(first + row) * pairs..][..pairs]);
        for_lanes!(pairs, |at| {
            let (cos, sin) = (V::read(cos, at), V::read(sin, at) * V::splat(direction));
            for head in rows.row_mut(row).chunks_mut(rope.head_dim) {
                let (low, rest) = head[rope.turned.start..].split_at_mut(pairs);
                let high = &mut rest[..pairs];
                let (a, b) = (V::read(low, at), V::read(high, at));
                (a * cos - b * sin).write(low, at);
                (b * cos + a * sin).write(high, at);
            }
        });
    }
}
