//! Rotary position embedding, in the form that the model's transformers class uses.
//!
//! Glm4Moe pairs each value of a head's first half with one of its second half. Ernie4_5_Moe pairs neighbours.

use trimtab_model::{Gate, ModelConfig};
use trimtab_numerics::{Vector, ViewMut, for_lanes, math};

pub(crate) struct Rope {
    head_dim: usize,
    /// Pairs turned in each head.
    pairs: usize,
    interleaved: bool,
    /// `[seq_len, pairs]`, or if `interleaved` `[seq_len, head_dim]`, with the sign that each value's sine takes.
    cos: Vec<f32>,
    sin: Vec<f32>,
}

impl Rope {
    pub fn new(config: &ModelConfig) -> Self {
        let pairs = config.rotary_dim() / 2;
        // Angles are rounded to f32 where transformers rounds them, which matters in long sequences.
        let frequency =
            |pair| 1.0 / math::pow(config.rope_theta, f64::from(pair as f32 / pairs as f32)) as f32;
        let angles =
            (0..config.seq_len * pairs).map(|at| f64::from((at / pairs) as f32 * frequency(at % pairs)));
        let turns = angles.map(|angle| (math::cos(angle) as f32, math::sin(angle) as f32));
        let interleaved = config.gate == Gate::Softmax;
        let (cos, sin) = if interleaved {
            turns.flat_map(|(cos, sin)| [(cos, -sin), (cos, sin)]).unzip()
        } else {
            turns.unzip()
        };
        Self { head_dim: config.head_dim(), pairs, interleaved, cos, sin }
    }
}

/// Turns every head of `rows`, which start at position `first`. A `direction` of -1 turns them back, which
/// is the backward pass.
#[inline(always)]
pub fn turn<V: Vector>(rope: &Rope, first: usize, rows: ViewMut, direction: f32) {
    if rope.interleaved {
        turn_neighbours::<V>(rope, first, rows, direction);
    } else {
        turn_halves::<V>(rope, first, rows, direction);
    }
}

#[inline(always)]
fn turn_neighbours<V: Vector>(rope: &Rope, first: usize, mut rows: ViewMut, direction: f32) {
    let width = rope.head_dim;
    for row in 0..rows.height() {
        let [cos, sin] = [&rope.cos, &rope.sin].map(|table| &table[(first + row) * width..][..width]);
        for head in rows.row_mut(row).chunks_exact_mut(width) {
            for_lanes!(width, |at| {
                let (values, sin) = (V::read(head, at), V::read(sin, at) * V::splat(direction));
                (values * V::read(cos, at) + values.swap_neighbours() * sin).write(head, at);
            });
        }
    }
}

#[inline(always)]
fn turn_halves<V: Vector>(rope: &Rope, first: usize, mut rows: ViewMut, direction: f32) {
    let pairs = rope.pairs;
    for row in 0..rows.height() {
        let [cos, sin] = [&rope.cos, &rope.sin].map(|table| &table[(first + row) * pairs..][..pairs]);
        for_lanes!(pairs, |at| {
            let (cos, sin) = (V::read(cos, at), V::read(sin, at) * V::splat(direction));
            for head in rows.row_mut(row).chunks_mut(rope.head_dim) {
                let (low, rest) = head.split_at_mut(pairs);
                let high = &mut rest[..pairs];
                let (a, b) = (V::read(low, at), V::read(high, at));
                (a * cos - b * sin).write(low, at);
                (b * cos + a * sin).write(high, at);
            }
        });
    }
}
