//! Rotary position embedding, in transformers' rotate-half form.

use trimtab_numerics::{Vector, ViewMut, for_lanes, math};

use crate::{ModelConfig, ROPE_THETA};

pub(crate) struct Rope {
    head_dim: usize,
    /// Pairs turned in each head.
    pairs: usize,
    /// `[seq_len, pairs]`.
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
        let (cos, sin) = angles.map(|angle| (math::cos(angle) as f32, math::sin(angle) as f32)).unzip();
        Self { head_dim: config.head_dim(), pairs, cos, sin }
    }
}

/// Turns every head of one sequence's `rows`. A `direction` of -1 turns them back, which is the backward pass.
#[inline(always)]
pub fn turn<V: Vector>(rope: &Rope, mut rows: ViewMut, direction: f32) {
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
