//! Rotary position embedding. It pairs each value of the turned part's first half with one of its second half, or else
//! it pairs neighbours.

use std::ops::Range;

use trimtab_model::{ModelConfig, RopeScaling};
use trimtab_numerics::{
    Overwriter, Rewritten, Vector, View, ViewMut, dispatch, for_lanes, math, rewrite_twice,
};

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
        let turning = config.full_attention.map_or(pairs, |it| it.rotary_dim / 2);
        let frequencies =
            Vec::from_iter((0..pairs).map(|pair| if pair < turning { frequency(pair) } else { 0.0 }));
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
        rewrite_twice([rows], |at, [rows]| {
            dispatch!(self.path(), turn(&self.rope, first + at.start, rows, direction))
        });
    }
}

#[inline(always)]
fn turn<V: Vector>(rope: &Rope, first: usize, mut rows: Rewritten, direction: f32) -> bool {
    let (direction, mut writer) = (V::splat(direction), Overwriter::new());
    let width = if rope.interleaved { rope.turned.len() } else { rope.turned.len() / 2 };
    let (cos, sin) = (View::new(&rope.cos[..], width.max(1)), View::new(&rope.sin[..], width.max(1)));
    for head in 0..if width > 0 { rows.width() / rope.head_dim } else { 0 } {
        let (start, positions) = (head * rope.head_dim, first..first + rows.height());
        let head = rows.columns(start + rope.turned.start..start + rope.turned.end);
        let angles = [cos.rows(positions.clone()), sin.rows(positions)];
        match rope.interleaved {
            true => turn_neighbours(head, angles, direction, &mut writer),
            false => turn_halves(head, angles, direction, &mut writer),
        }
    }
    writer.has_changed()
}

#[inline(always)]
fn turn_neighbours<V: Vector>(
    mut head: Rewritten,
    [cos, sin]: [View; 2],
    direction: V,
    writer: &mut Overwriter<V>,
) {
    let width = head.width();
    for row in 0..head.height() {
        let (cos, sin, mut row) = (&cos.row(row)[..width], &sin.row(row)[..width], head.row(row));
        for_lanes!(width, |at| {
            let (values, sin) = (V::read(row.old(), at), V::read(sin, at) * direction);
            row.write(values * V::read(cos, at) + values.swap_neighbours() * sin, at, writer);
        });
    }
}

#[inline(always)]
fn turn_halves<V: Vector>(
    mut head: Rewritten,
    [cos, sin]: [View; 2],
    direction: V,
    writer: &mut Overwriter<V>,
) {
    let pairs = head.width() / 2;
    for row in 0..head.height() {
        let (cos, sin, mut row) = (&cos.row(row)[..pairs], &sin.row(row)[..pairs], head.row(row));
        for_lanes!(pairs, |at| {
            let (cos, sin) = (V::read(cos, at), V::read(sin, at) * direction);
            let (a, b) = (V::read(&row.old()[..pairs], at), V::read(&row.old()[pairs..][..pairs], at));
            row.part(0..pairs).write(a * cos - b * sin, at, writer);
            row.part(pairs..2 * pairs).write(b * cos + a * sin, at, writer);
        });
    }
}
