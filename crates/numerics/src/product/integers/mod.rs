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
//! A span of bytes is one block. If the last span has at most 64 values it keeps 16 bits, which take as much room and time.

mod bytes;
mod check;
mod factor_sums;
mod kernel;
mod multipliers;
mod packing;
mod weighted_sums;

pub use check::WrongProduct;
use multipliers::ByteSums;

use super::Rounding;
use super::factors::{Factor, Shape};
use super::packing::Place;
use crate::{Path, View, ViewMut, dispatch};

/// Part of the numerics: neighbours along the depth that share a scale.
pub const SPAN: usize = 2 * BLOCK;
/// Neighbours along the depth that lie together. A last block of more than one run is padded with zeros.
pub(super) const BLOCK: usize = 64;
pub(super) const BLOCK_WORDS: usize = BLOCK / 2;
const SPAN_WORDS: usize = SPAN / 2;
/// Words in half a block, which is one run.
const HALF: usize = BLOCK_WORDS / 2;
/// The row of a span's scales that holds the offsets for bytes that do not go by Winograd's form.
const PLAIN_OFFSETS: usize = 2;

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
    let rest =
        Shape { depth: shape.depth - bytes.depth, rounding: Rounding::Int16, values_per_word: 2, ..shape };
    [(0, 0, bytes), (spans * shape.block_step, shape.scale_of(spans, 0), rest)]
        .into_iter()
        .filter(|part| part.2.depth > 0)
}

pub(super) fn pack(path: Path, layout: Layout, matrix: View, whole: Place) {
    let mut first = 0;
    for (word, scale, shape) in parts(whole.shape) {
        let place = Place { words: &mut whole.words[word..], scales: &mut whole.scales[scale..], shape };
        let matrix = match layout {
            Layout::Right => matrix.rows(first..first + shape.depth),
            Layout::Left | Layout::Transposed => matrix.columns(first..first + shape.depth),
        };
        let sums = ByteSums::on(path, shape.rounding);
        match (shape.rounding.is_to_bytes(), layout) {
            (true, Layout::Left) => dispatch!(path, bytes::pack_left(matrix, place, sums)),
            (true, Layout::Right) => dispatch!(path, bytes::pack_right(matrix, place, sums)),
            (true, Layout::Transposed) => dispatch!(path, bytes::pack_transposed(matrix, place, sums)),
            (false, Layout::Left) => dispatch!(path, packing::pack_left(matrix, place)),
            (false, Layout::Right) => dispatch!(path, packing::pack_right(matrix, place)),
            (false, Layout::Transposed) => dispatch!(path, packing::pack_transposed(matrix, place)),
        }
        first += shape.depth;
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
