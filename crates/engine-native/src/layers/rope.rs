//! Rotary position embedding, in the form that the model's transformers class uses.
//!
//! Glm4Moe pairs each value of a head's first half with one of its second half. Ernie4_5_Moe pairs neighbours.

use trimtab_numerics::{LANES, Vector, ViewMut, for_lanes, math};

use crate::{Gate, ModelConfig, ROPE_THETA};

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
        let frequency = |pair| 1.0 / math::pow(ROPE_THETA, f64::from(pair as f32 / pairs as f32)) as f32;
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

/// Turns every head of one sequence's `rows`. A `direction` of -1 turns them back, which is the backward pass.
#[inline(always)]
pub fn turn<V: Vector>(rope: &Rope, rows: ViewMut, direction: f32) {
    if rope.interleaved {
        turn_neighbours::<V>(rope, rows, direction);
    } else {
        turn_halves::<V>(rope, rows, direction);
    }
}

#[inline(always)]
fn turn_neighbours<V: Vector>(rope: &Rope, mut rows: ViewMut, direction: f32) {
    let width = rope.head_dim;
    for (position, (cos, sin)) in rope.cos.chunks_exact(width).zip(rope.sin.chunks_exact(width)).enumerate() {
        for_lanes!(width, |at| {
            let (cos, sin) = (V::read(cos, at), V::read(sin, at) * V::splat(direction));
            for head in rows.row_mut(position).chunks_mut(width) {
                let (values, mut partners) = (V::read(head, at), [0.0; LANES]);
                values.store(&mut partners);
                for pair in partners.as_chunks_mut::<2>().0 {
                    *pair = [pair[1], pair[0]];
                }
                (values * cos + V::load(&partners) * sin).write(head, at);
            }
        });
    }
}

#[inline(always)]
fn turn_halves<V: Vector>(rope: &Rope, mut rows: ViewMut, direction: f32) {
    let pairs = rope.pairs;
    for (position, (cos, sin)) in rope.cos.chunks_exact(pairs).zip(rope.sin.chunks_exact(pairs)).enumerate() {
        for_lanes!(pairs, |at| {
            let (cos, sin) = (V::read(cos, at), V::read(sin, at) * V::splat(direction));
            for head in rows.row_mut(position).chunks_mut(rope.head_dim) {
                let (first, rest) = head.split_at_mut(pairs);
                let second = &mut rest[..pairs];
                let (a, b) = (V::read(first, at), V::read(second, at));
                (a * cos - b * sin).write(first, at);
                (b * cos + a * sin).write(second, at);
            }
        });
    }
}
