//! Row-major `f32` matrices: an aligned one that owns its values, and views of any.

use std::ops::{Deref, DerefMut, Range};

use crate::LANES;

/// Floats that start on a cache line. It never shrinks, so reuse does not allocate.
#[derive(Clone, Default)]
pub(crate) struct Aligned(Vec<CacheLine>);

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, align(64))]
struct CacheLine([f32; LANES]);

impl Aligned {
    #[inline]
    pub fn grow_to(&mut self, len: usize) {
        let lines = len.div_ceil(LANES);
        if self.0.len() < lines {
            self.0.reserve_exact(lines - self.0.len());
            self.0.resize(lines, CacheLine([0.0; LANES]));
        }
    }
}

impl Deref for Aligned {
    type Target = [f32];
    #[inline(always)]
    fn deref(&self) -> &[f32] {
        bytemuck::must_cast_slice(&self.0)
    }
}

impl DerefMut for Aligned {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [f32] {
        bytemuck::must_cast_slice_mut(&mut self.0)
    }
}

/// Reusable working memory for one matrix at a time.
#[derive(Clone, Default)]
pub struct Matrix(Aligned);

impl Matrix {
    /// A matrix of this shape, holding leftovers, whose rows each start on a cache line.
    #[inline]
    pub fn shaped(&mut self, height: usize, width: usize) -> ViewMut<'_> {
        let lines = width.div_ceil(LANES);
        // Rows a large power of two apart would compete for the same few sets of the cache.
        let stride = (lines + usize::from(lines.is_multiple_of(8))) * LANES;
        self.0.grow_to(height * stride);
        Strided { values: &mut self.0, height, width, stride }
    }

    /// As [`Self::shaped`], holding zeros.
    pub fn zeroed(&mut self, height: usize, width: usize) -> ViewMut<'_> {
        let view = self.shaped(height, width);
        view.values[..height * view.stride].fill(0.0);
        view
    }

    /// `len` values without gaps, holding leftovers.
    pub fn flat(&mut self, len: usize) -> &mut [f32] {
        self.0.grow_to(len);
        &mut self.0[..len]
    }
}

/// Rows of `width` values, `stride` apart. `values` always reaches the end of the last row.
#[derive(Clone, Copy)]
pub struct Strided<Values> {
    pub(crate) values: Values,
    height: usize,
    width: usize,
    pub(crate) stride: usize,
}

/// A matrix to read.
pub type View<'a> = Strided<&'a [f32]>;
/// A matrix to write.
pub type ViewMut<'a> = Strided<&'a mut [f32]>;

impl<Values: Deref<Target = [f32]>> Strided<Values> {
    /// `values` as rows of `width`, without gaps.
    #[inline]
    pub fn new(values: Values, width: usize) -> Self {
        assert!(values.len().is_multiple_of(width));
        Self { height: values.len() / width, values, width, stride: width }
    }

    /// All of `values`, even none, as one row.
    #[inline]
    pub fn one_row(values: Values) -> Self {
        Self { height: 1, width: values.len(), stride: values.len(), values }
    }

    /// So many rows, which begin `stride` apart.
    #[inline(always)]
    pub(crate) fn with_stride(values: Values, [height, width]: [usize; 2], stride: usize) -> Self {
        assert!(height == 0 || (height - 1) * stride + width <= values.len());
        Self { values, height, width, stride }
    }

    /// The number of rows.
    #[inline(always)]
    pub fn height(&self) -> usize {
        self.height
    }

    /// The number of columns.
    #[inline(always)]
    pub fn width(&self) -> usize {
        self.width
    }

    /// One row.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn row(&self, row: usize) -> &[f32] {
        assert!(row < self.height);
        // SAFETY: `values` reaches the end of the last row.
        unsafe { self.values.get_unchecked(row * self.stride..row * self.stride + self.width) }
    }

    /// All of it, to read.
    #[inline(always)]
    pub fn view(&self) -> View<'_> {
        self.part(0..self.height, 0..self.width)
    }

    /// Some of its rows.
    #[inline(always)]
    pub fn rows(&self, rows: Range<usize>) -> View<'_> {
        self.part(rows, 0..self.width)
    }

    /// Some of its columns.
    #[inline(always)]
    pub fn columns(&self, columns: Range<usize>) -> View<'_> {
        self.part(0..self.height, columns)
    }

    /// A rectangle of it, not empty.
    #[inline(always)]
    pub fn part(&self, rows: Range<usize>, columns: Range<usize>) -> View<'_> {
        let values = &self.values[self.start_of(&rows, &columns)..];
        Strided { values, height: rows.len(), width: columns.len(), stride: self.stride }
    }

    #[inline(always)]
    fn start_of(&self, rows: &Range<usize>, columns: &Range<usize>) -> usize {
        assert!(rows.end <= self.height && columns.start <= columns.end && columns.end <= self.width);
        rows.start * self.stride + columns.start
    }
}

impl ViewMut<'_> {
    /// One row, to write.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn row_mut(&mut self, row: usize) -> &mut [f32] {
        assert!(row < self.height);
        // SAFETY: as for `row`.
        unsafe { self.values.get_unchecked_mut(row * self.stride..row * self.stride + self.width) }
    }

    /// All of it, borrowed for a shorter time.
    #[inline(always)]
    pub fn view_mut(&mut self) -> ViewMut<'_> {
        self.part_mut(0..self.height, 0..self.width)
    }

    /// Some of its rows, to write.
    #[inline(always)]
    pub fn rows_mut(&mut self, rows: Range<usize>) -> ViewMut<'_> {
        self.part_mut(rows, 0..self.width)
    }

    /// Some of its columns, to write.
    #[inline(always)]
    pub fn columns_mut(&mut self, columns: Range<usize>) -> ViewMut<'_> {
        self.part_mut(0..self.height, columns)
    }

    /// One row of a view from [`Matrix::shaped`], as whole vectors. Lanes past its width hold leftovers.
    #[inline(always)]
    pub fn row_lines_mut(&mut self, row: usize) -> &mut [[f32; LANES]] {
        &mut self.values[row * self.stride..].as_chunks_mut().0[..self.width.div_ceil(LANES)]
    }

    /// All of a view from [`Matrix::shaped`], as whole vectors, with the leftovers between its rows.
    #[inline(always)]
    pub fn lines_mut(&mut self) -> &mut [[f32; LANES]] {
        self.values[..self.height * self.stride].as_chunks_mut().0
    }

    /// All of a view from [`Matrix::shaped`], with the leftovers that make its rows whole vectors.
    #[inline(always)]
    pub fn padded(&mut self) -> ViewMut<'_> {
        let width = self.width.next_multiple_of(LANES);
        assert!(width <= self.stride);
        Strided::with_stride(self.values, [self.height, width], self.stride)
    }

    /// A rectangle of it, not empty, to write.
    #[inline(always)]
    pub fn part_mut(&mut self, rows: Range<usize>, columns: Range<usize>) -> ViewMut<'_> {
        let start = self.start_of(&rows, &columns);
        Strided {
            values: &mut self.values[start..],
            height: rows.len(),
            width: columns.len(),
            stride: self.stride,
        }
    }
}

/// `0..len` in runs of `size`; the last may be short.
#[inline(always)]
pub fn tiles(len: usize, size: usize) -> impl DoubleEndedIterator<Item = Range<usize>> {
    (0..len.div_ceil(size)).map(move |tile| tile * size..len.min((tile + 1) * size))
}
