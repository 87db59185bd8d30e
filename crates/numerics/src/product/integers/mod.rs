//! Factors as 16-bit integers, or as [`bytes`].
//!
//! The depth is cut into *spans*. Each row of a left factor, and each column of a right one, is scaled so that its
//! length over a span is just under 2^14, and rounded. By Cauchy and Schwarz a span's sum of products then fits an
//! `i32`, so it is exact, in whatever order and by whatever instruction it is added. The result takes span after
//! span, each as `sum * row's scale * column's scale`, in `f32`.
//!
//! Being exact, a sum may be rearranged as Winograd did in 1968. A span is stored in *blocks* of two runs. With `a`
//! and `b` from a block's first run, and `A` and `B` from its second, `ab + AB = (a + B)(A + b) - aA - bB`. The last two terms belong to one factor each, so
//! packing adds them up once, as the *offset*, and half of the multiplications become additions.
//!
//! A span that holds a value that is not finite, or whose squares overflow, gets a scale of NaN, and so does every
//! result that it enters.
//!
//! A block of bytes has 128 values, and a span has one, two or four of them. If at most 64 values are left after the last
//! whole block, they are a span of 16 bits, which takes as much room and time.

mod bytes;
mod check;
mod factor_sums;
mod lookahead;
mod multipliers;
mod packing;
mod pieces;
mod tiles;

pub use check::WrongProduct;
use factor_sums::write_sums;
use multipliers::ByteSums;
use packing::Room;

use super::Rounding;
use super::factors::{Factor, PANEL, Shape};
use super::format::RUN;
use super::packing::{Place, Runs};
use crate::{LANES, Path, View, ViewMut, dispatch, with_room};

/// Part of the numerics: neighbours along the depth that share a scale.
pub const SPAN: usize = 2 * BLOCK;
/// Neighbours along the depth that lie together. A last block of more than one run is padded with zeros.
pub(super) const BLOCK: usize = 64;
pub(super) const BLOCK_WORDS: usize = BLOCK / 2;
const SPAN_WORDS: usize = SPAN / 2;
/// Words in half a block, which is one run.
const HALF: usize = BLOCK_WORDS / 2;
/// The most sections that a span has, each of which is one block of bytes.
const SPAN_BLOCKS_MAX: usize = 4;

/// How a matrix becomes a factor.
#[derive(Clone, Copy)]
pub(super) enum Layout {
    Left,
    Right,
    /// Its transpose becomes a right factor.
    Transposed,
}

/// Where the words and the scales begin of a factor's spans of bytes, and those of its spans of 16 bits.
#[inline(always)]
fn parts(shape: Shape) -> impl Iterator<Item = (usize, usize, Shape)> {
    let spans = if shape.rounding.is_to_bytes() { shape.depth.div_ceil(BLOCK) / 2 } else { 0 };
    let bytes = Shape { depth: shape.depth.min(spans * SPAN), ..shape };
    let rounding = if shape.rounding.is_to_bytes() { Rounding::Int16 } else { shape.rounding };
    let rest = Shape { depth: shape.depth - bytes.depth, rounding, values_per_word: 2, ..shape };
    [(0, 0, bytes), (spans * shape.block_step, shape.scale_of(spans, 0), rest)]
        .into_iter()
        .filter(|part| part.2.depth > 0)
}

pub(super) fn pack(path: Path, layout: Layout, matrix: View, whole: Place, runs: Runs) {
    let mut first = 0;
    for (word, scale, shape) in parts(whole.shape) {
        let place = Place { words: &mut whole.words[word..], scales: &mut whole.scales[scale..], shape };
        let matrix = match layout {
            Layout::Right => matrix.rows(first..first + shape.depth),
            Layout::Left | Layout::Transposed => matrix.columns(first..first + shape.depth),
        };
        with_room(|room| pack_strips(path, layout, matrix, place, runs, room));
        first += shape.depth;
    }
}

/// Packs *strips*, which are one span of a few rows or columns. Both runs of one find it in the first-level cache.
fn pack_strips(path: Path, layout: Layout, matrix: View, whole: Place, runs: Runs, room: &mut Room) {
    let Place { words, scales, shape } = whole;
    let (is_bytes, sums) = (shape.rounding.is_to_bytes(), ByteSums::on(path, shape.rounding));
    let width = if is_bytes { LANES } else { RUN };
    let mut pack = |words: &mut [f32], scales: &mut [f32], [first, depth]: [usize; 2], strip: View| {
        let place = &mut Place {
            words: &mut words[shape.start_of(first) + depth / shape.block_depth() * shape.block_step..],
            scales: &mut scales[shape.scale_of(depth / SPAN, first)..],
            shape,
        };
        // A second run leaves the memory idle.
        let to_next = |is_last: bool| is_last.then(|| shape.start_of(first + width) - shape.start_of(first));
        runs.of(|is_last| match (is_bytes, layout) {
            (true, Layout::Left) => dispatch!(path, bytes::pack_left(strip, place, sums, room)),
            (true, Layout::Right) => {
                dispatch!(path, bytes::pack_right(strip, place, sums, room, to_next(is_last)))
            }
            (true, Layout::Transposed) => dispatch!(path, bytes::pack_transposed(strip, place, sums, room)),
            (false, Layout::Left) => dispatch!(path, packing::pack_left(strip, place, room)),
            (false, Layout::Right) => {
                dispatch!(path, packing::pack_right(strip, place, room, to_next(is_last)))
            }
            (false, Layout::Transposed) => dispatch!(path, packing::pack_transposed(strip, place, room)),
        });
    };
    let spans = || crate::tiles(shape.depth, shape.rounding.span());
    // The order is that in which the matrix lies.
    if let Layout::Right = layout {
        for depth in spans() {
            for panel in crate::tiles(shape.outer, PANEL) {
                for first in panel.clone().step_by(width) {
                    let strip = matrix.part(depth.clone(), first..panel.end.min(first + width));
                    pack(words, scales, [first, depth.start], strip);
                }
                write_sums(path, Place { words, scales, shape }, depth.clone(), panel.start);
            }
        }
        return;
    }
    for panel in crate::tiles(shape.outer, PANEL) {
        for first in panel.clone().step_by(LANES) {
            for depth in spans() {
                let strip = matrix.part(first..panel.end.min(first + LANES), depth.clone());
                pack(words, scales, [first, depth.start], strip);
            }
        }
        write_sums(path, Place { words, scales, shape }, 0..shape.depth, panel.start);
    }
}

pub(super) fn multiply(path: Path, left: Factor, right: Factor, mut out: ViewMut, mut resume: bool) {
    fn of(whole: Factor) -> impl Iterator<Item = Factor> {
        parts(whole.shape).map(move |(word, scale, shape)| Factor {
            words: &whole.words[word..],
            scales: &whole.scales[scale..],
            shape,
        })
    }
    assert!(!left.shape.rounding.is_to_bytes() || left.shape.is_left && !right.shape.is_left);
    for (left, right) in of(left).zip(of(right)) {
        multipliers::multiply(path, left, right, out.view_mut(), resume);
        resume = true;
    }
}

/// How many of a span's blocks are whole or padded, and the words that then remain.
#[inline(always)]
fn blocks_and_rest(words: usize) -> (usize, usize) {
    let blocks = words.div_ceil(HALF) / 2;
    (blocks, words.saturating_sub(blocks * BLOCK_WORDS))
}
