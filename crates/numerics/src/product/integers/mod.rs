//! Factors as 16-bit integers.
//!
//! The depth is cut into *spans*. Each row of a left factor, and each column of a right one, is scaled so that its
//! length over a span is just under 2^14, and rounded. By Cauchy and Schwarz a span's sum of products then fits an
//! `i32`, so it is exact, in whatever order and by whatever instruction it is added. The result takes span after
//! span, each as `sum * row's scale * column's scale`, in `f32`.
//!
//! Being exact, a sum may be rearranged as Winograd did in 1968. With `a` and `b` from a span's first half, and `A`
//! and `B` from its second, `ab + AB = (a + B)(A + b) - aA - bB`. The last two terms belong to one factor each, so
//! packing adds them up once, as the *offset*, and half of the multiplications become additions.
//!
//! A span that holds a value that is not finite, or whose squares overflow, gets a scale of NaN, and so does every
//! result that it enters.

mod kernel;
mod multipliers;
mod packing;

pub(super) use multipliers::multiply;
pub(super) use packing::{pack_left, pack_right, pack_transposed};

/// Part of the numerics: neighbours along the depth that share a scale.
pub(super) const SPAN: usize = 64;
pub(super) const SPAN_WORDS: usize = SPAN / 2;
/// Words in half a span.
const HALF: usize = SPAN_WORDS / 2;
