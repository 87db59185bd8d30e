//! Factors as 16-bit integers.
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

mod check;
mod factor_sums;
mod kernel;
mod multipliers;
mod packing;

pub use check::WrongProduct;
pub(super) use multipliers::multiply;
pub(super) use packing::{pack_left, pack_right, pack_transposed};

/// Part of the numerics: neighbours along the depth that share a scale.
pub const SPAN: usize = 2 * BLOCK;
/// Neighbours along the depth that lie together. A last block of more than one run is padded with zeros.
pub(super) const BLOCK: usize = 64;
pub(super) const BLOCK_WORDS: usize = BLOCK / 2;
const SPAN_WORDS: usize = SPAN / 2;
/// Words in half a block, which is one run.
const HALF: usize = BLOCK_WORDS / 2;

/// How many of a span's blocks are whole or padded, and the words that then remain.
#[inline(always)]
fn blocks_and_rest(words: usize) -> (usize, usize) {
    let blocks = words.div_ceil(HALF) / 2;
    (blocks, words.saturating_sub(blocks * BLOCK_WORDS))
}
