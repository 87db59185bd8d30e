//! Packed factors, and views of their parts.
//!
//! A factor has a *depth*, along which the product sums, and an *outer* size: the rows of a left factor, the
//! columns of a right one. Packing pads the depth with zeros to a whole pair, and leaves room for the outer size
//! to reach a multiple of 32, so that the kernel never reads a partial tile.
//!
//! A product's checksum takes its factors as they were packed, so packing is done [`twice`](crate::twice()).

use std::ops::Range;

use super::format::RUN;
use super::integers::{BLOCK, BLOCK_WORDS, SPAN};
use super::packing::{self, Place, Runs};
use super::{Products, Rounding};
use crate::matrix::Aligned;
use crate::{Checksum, LANES, View, prefetch_during_products};

/// Columns of a [`Right`] that lie together.
pub(super) const PANEL: usize = 4 * LANES;
const OUTER_PADDING: usize = 2 * LANES;
/// See [`Shape::scales_to_offsets`].
pub(super) const SCALE_ROWS: usize = 4;

/// Word `w` of outer index `i` is at `start_of(i) + w * word_step`. Integers count `w` within a block, and add
/// `block_step` for each block before it.
#[derive(Clone, Copy, Default)]
pub(super) struct Shape {
    pub outer: usize,
    pub depth: usize,
    pub rounding: Rounding,
    pub values_per_word: usize,
    /// Bytes are packed for one side of a product, and each side has its own weights in the checksum.
    pub is_left: bool,
    pub outer_step: usize,
    pub word_step: usize,
    pub panel_step: usize,
    pub block_step: usize,
    /// Each *section* of the depth, which is [`SPAN`] long, has rows of this length: scales, offsets, and two of the sums
    /// over each panel. A longer span has its scales in its first section.
    pub scales_to_offsets: usize,
    /// The outer size that those sums were made for, from the first index of this view. 0 if that is within a panel.
    pub summed_outer: usize,
    /// Chooses the weights of those sums. It follows from the whole matrix's sizes, and every view keeps it.
    pub salt: u8,
}

impl Shape {
    /// All but the steps between words.
    #[inline(always)]
    fn new(products: Products, outer: usize, depth: usize) -> Self {
        let (rounding, values_per_word) = (products.rounding, products.values_per_word());
        let scales_to_offsets = outer.next_multiple_of(PANEL) + OUTER_PADDING;
        Self {
            outer,
            depth,
            rounding,
            values_per_word,
            scales_to_offsets,
            summed_outer: outer,
            salt: (((outer as u64) << 32 | depth as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8,
            ..Self::default()
        }
    }

    #[inline(always)]
    pub fn is_for(&self, products: Products) -> bool {
        self.rounding == products.rounding && self.values_per_word == products.values_per_word()
    }

    #[inline(always)]
    pub fn scale_of(&self, section: usize, outer: usize) -> usize {
        let rows = if self.rounding.is_to_integers() { SCALE_ROWS } else { 2 };
        section * rows * self.scales_to_offsets + outer
    }

    #[inline(always)]
    pub fn offset_of(&self, section: usize, outer: usize) -> usize {
        self.scale_of(section, outer) + self.scales_to_offsets
    }

    #[inline(always)]
    fn scales(&self) -> usize {
        self.scale_of(self.depth.div_ceil(SPAN), 0)
    }

    #[inline(always)]
    pub fn start_of(&self, outer: usize) -> usize {
        outer / PANEL * self.panel_step + outer % PANEL * self.outer_step
    }

    #[inline(always)]
    pub fn block_depth(&self) -> usize {
        if self.rounding.is_to_bytes() { SPAN } else { BLOCK }
    }

    /// Whether a right factor is a view of only some rows.
    #[inline(always)]
    pub fn is_cut_in_depth(&self) -> bool {
        self.words(self.depth.next_multiple_of(SPAN)) * PANEL < self.panel_step
    }

    /// Words that hold `depth` values, padded to a whole pair.
    #[inline(always)]
    pub fn words(&self, depth: usize) -> usize {
        depth.next_multiple_of(2) >> (self.values_per_word / 2)
    }
}

#[derive(Clone, Copy)]
pub(super) struct Factor<'a> {
    pub words: &'a [f32],
    pub scales: &'a [f32],
    pub shape: Shape,
}

impl Factor<'_> {
    #[inline(always)]
    pub fn outer(self, range: Range<usize>) -> Self {
        let linear = self.shape.panel_step == PANEL * self.shape.outer_step;
        assert!(
            range.end <= self.shape.outer && range.start.is_multiple_of(if linear { LANES } else { PANEL })
        );
        let summed_outer = match range.start.is_multiple_of(PANEL) {
            true => self.shape.summed_outer.saturating_sub(range.start),
            false => 0,
        };
        Self {
            words: &self.words[self.shape.start_of(range.start)..],
            scales: &self.scales[range.start..],
            shape: Shape { outer: range.len(), summed_outer, ..self.shape },
        }
    }

    #[inline(always)]
    fn depth(self, range: Range<usize>) -> Self {
        let unit = if self.shape.rounding.is_to_integers() { self.shape.rounding.span() } else { 2 };
        let ends_a_unit =
            range.end == self.shape.depth || range.end < self.shape.depth && range.end.is_multiple_of(unit);
        assert!(range.start.is_multiple_of(unit) && ends_a_unit);
        Self {
            words: &self.words[self.shape.words(range.start) * self.shape.word_step..],
            scales: &self.scales[self.shape.scale_of(range.start / SPAN, 0)..],
            shape: Shape { depth: range.len(), ..self.shape },
        }
    }
}

/// All or part of a left factor.
#[derive(Clone, Copy)]
pub struct LeftView<'a>(pub(super) Factor<'a>);

/// All or part of a right factor.
#[derive(Clone, Copy)]
pub struct RightView<'a>(pub(super) Factor<'a>);

/// A matrix packed to be the left factor of products. Reuse does not allocate.
#[derive(Clone, Default)]
pub struct Left {
    words: Aligned,
    scales: Aligned,
    shape: Shape,
}

impl Left {
    /// Replaces the contents.
    #[inline]
    pub fn pack(&mut self, products: Products, matrix: View) -> LeftView<'_> {
        packing::left(products, matrix, self.reshape(products, matrix));
        self.all()
    }

    /// Replaces the contents, and from the same rounding fills the rows of `right` from `first` on.
    #[inline]
    pub fn pack_beside(
        &mut self,
        products: Products,
        matrix: View,
        right: &mut Right,
        first: usize,
    ) -> LeftView<'_> {
        let right = right.place(products, [first, 0], [matrix.height(), matrix.width()]);
        packing::both(products, matrix, self.reshape(products, matrix), right);
        self.all()
    }

    #[inline(always)]
    fn reshape(&mut self, products: Products, matrix: View) -> Place<'_> {
        let shape = Shape { is_left: true, ..Shape::new(products, matrix.height(), matrix.width()) };
        // Floats lie row after row, and integers block after block.
        let (outer_step, blocks) = match products.rounding.is_to_integers() {
            true => (BLOCK_WORDS, shape.depth.div_ceil(shape.block_depth())),
            false => (shape.words(shape.depth.next_multiple_of(RUN)), 1),
        };
        let block_step = (shape.outer + OUTER_PADDING) * outer_step;
        self.shape = Shape { outer_step, word_step: 1, panel_step: PANEL * outer_step, block_step, ..shape };
        self.words.grow_to(blocks * block_step);
        self.scales.grow_to(shape.scales());
        Place { words: &mut self.words, scales: &mut self.scales, shape: self.shape }
    }

    /// The whole matrix.
    #[inline(always)]
    pub fn all(&self) -> LeftView<'_> {
        LeftView(Factor { words: &self.words, scales: &self.scales, shape: self.shape })
    }

    /// Some rows, from a multiple of 16.
    #[inline(always)]
    pub fn rows(&self, rows: Range<usize>) -> LeftView<'_> {
        LeftView(self.all().0.outer(rows))
    }
}

/// A matrix packed to be the right factor of products or, transposed, the left. Reuse does not allocate.
#[derive(Clone, Default)]
pub struct Right {
    words: Aligned,
    scales: Aligned,
    shape: Shape,
}

impl Right {
    /// [`Self::columns`] cuts at multiples of this.
    pub const PANEL: usize = PANEL;

    /// The number of columns.
    pub fn width(&self) -> usize {
        self.shape.outer
    }

    /// Replaces the contents.
    #[inline]
    pub fn pack(&mut self, products: Products, matrix: View) -> RightView<'_> {
        self.reshape(products, matrix.height(), matrix.width());
        self.pack_rows(products, 0, matrix);
        self.all()
    }

    /// Replaces the contents by the transpose of `matrix`.
    pub fn pack_transposed(&mut self, products: Products, matrix: View) {
        self.reshape(products, matrix.width(), matrix.height());
        let place = self.place(products, [0, 0], [matrix.width(), matrix.height()]);
        packing::transposed(products, matrix, place, Runs::Two);
    }

    /// Sets the shape, for [`Self::pack_rows`] to fill.
    #[inline]
    pub fn reshape(&mut self, products: Products, height: usize, width: usize) {
        self.shape = Self::shape(products, height, width);
        self.scales.grow_to(self.shape.scales());
        self.words.grow_to(width.div_ceil(PANEL) * self.shape.panel_step);
    }

    /// As [`Self::reshape`], for a matrix that is only to be used [transposed](Self::transposed).
    #[inline]
    pub fn reshape_as_left(&mut self, products: Products, height: usize, width: usize) {
        self.reshape(products, height, width);
        self.shape.is_left = true;
    }

    #[inline(always)]
    fn shape(products: Products, height: usize, width: usize) -> Shape {
        let shape = Shape::new(products, width, height);
        let panel_step = shape.words(height.next_multiple_of(shape.block_depth())) * PANEL;
        Shape { outer_step: 1, word_step: PANEL, panel_step, block_step: BLOCK_WORDS * PANEL, ..shape }
    }

    /// The memory that a packed matrix of this size takes.
    pub fn bytes(products: Products, height: usize, width: usize) -> usize {
        let shape = Self::shape(products, height, width);
        (shape.scales() + width.div_ceil(PANEL) * shape.panel_step) * size_of::<f32>()
    }

    /// The memory that it holds, which is that of its largest shape so far.
    pub fn held_bytes(&self) -> usize {
        size_of_val(&*self.words) + size_of_val(&*self.scales)
    }

    /// See [`prefetch_during_products`].
    pub fn prefetch_during_products(&self) {
        prefetch_during_products([&self.words[..self.width().div_ceil(PANEL) * self.shape.panel_step]]);
    }

    /// Adds all of its memory to `checksum`.
    pub fn add_to(&self, checksum: &mut Checksum) {
        checksum.add(&self.words);
        checksum.add(&self.scales);
    }

    /// Fills the rows from `first` on, cut as for [`Self::rows`].
    #[inline]
    pub fn pack_rows(&mut self, products: Products, first: usize, rows: View) {
        let place = self.place(products, [first, 0], [rows.height(), rows.width()]);
        packing::right(products, rows, place, Runs::Two);
    }

    /// Fills the rectangle that begins at the row and column `corner`, cut as for [`Self::part`]. It packs only once, and
    /// is for weights, whose whole layout is compared with a second one.
    #[inline]
    pub fn pack_part(&mut self, products: Products, corner: [usize; 2], part: View) {
        packing::right(
            products,
            part,
            self.place(products, corner, [part.height(), part.width()]),
            Runs::One,
        );
    }

    /// The same with the transpose of `part`.
    pub fn pack_part_transposed(&mut self, products: Products, corner: [usize; 2], part: View) {
        packing::transposed(
            products,
            part,
            self.place(products, corner, [part.width(), part.height()]),
            Runs::One,
        );
    }

    #[inline(always)]
    fn place(
        &mut self,
        products: Products,
        [row, column]: [usize; 2],
        [height, width]: [usize; 2],
    ) -> Place<'_> {
        assert!(
            self.shape.is_for(products) && (column + width == self.width() || width.is_multiple_of(PANEL))
        );
        let shape = self.part(row..row + height, column..column + width).0.shape;
        let scales = &mut self.scales[shape.scale_of(row / SPAN, column)..];
        Place { words: &mut self.words[shape.words(row) * PANEL + shape.start_of(column)..], scales, shape }
    }

    /// The whole matrix.
    #[inline(always)]
    pub fn all(&self) -> RightView<'_> {
        RightView(Factor { words: &self.words, scales: &self.scales, shape: self.shape })
    }

    /// Some rows, cut between pairs, or between spans of integers.
    #[inline(always)]
    pub fn rows(&self, rows: Range<usize>) -> RightView<'_> {
        RightView(self.all().0.depth(rows))
    }

    /// Some columns, from a multiple of 64.
    #[inline(always)]
    pub fn columns(&self, columns: Range<usize>) -> RightView<'_> {
        RightView(self.all().0.outer(columns))
    }

    /// Some columns of some rows.
    #[inline(always)]
    pub fn part(&self, rows: Range<usize>, columns: Range<usize>) -> RightView<'_> {
        RightView(self.all().0.depth(rows).outer(columns))
    }

    /// The transpose, as a left factor.
    #[inline(always)]
    pub fn transposed(&self) -> LeftView<'_> {
        self.all().transposed()
    }
}

impl<'a> RightView<'a> {
    /// The transpose, as a left factor.
    #[inline(always)]
    pub fn transposed(self) -> LeftView<'a> {
        LeftView(self.0)
    }
}
