//! Matrices that are mostly zeros, in compressed sparse rows.
//!
//! Invariant: a row keeps its entries in the order in which they were pushed, and a product adds them in that order.

mod product;
mod sampler;
#[cfg(test)]
mod tests;

pub use sampler::Sampler;

use crate::Checksum;

/// A matrix that is written row after row. Reuse does not allocate.
#[derive(Default)]
pub struct SparseMatrix {
    entries: Vec<Entry>,
    /// For each row, where its entries end.
    ends: Vec<usize>,
    /// Every entry's column is below it.
    width: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Entry {
    column: u32,
    value: f32,
}

impl SparseMatrix {
    /// The memory that each entry takes.
    pub const ENTRY_BYTES: usize = size_of::<Entry>();

    /// Removes all rows.
    pub fn clear(&mut self) {
        self.entries.clear();
        self.width = 0;
        self.ends.clear();
    }

    /// Adds an entry to the row that is being written.
    #[inline(always)]
    pub fn push(&mut self, column: usize, value: f32) {
        self.width = self.width.max(column as u32 as usize + 1);
        self.entries.push(Entry { column: column as u32, value });
    }

    /// Ends that row.
    #[inline(always)]
    pub fn end_row(&mut self) {
        self.ends.push(self.entries.len());
    }

    /// Whether a row has no entry.
    #[inline]
    pub fn is_empty_row(&self, row: usize) -> bool {
        self.row(row).is_empty()
    }

    /// Adds all of its rows to `checksum`.
    pub fn add_to(&self, checksum: &mut Checksum) {
        checksum.add(bytemuck::cast_slice(&self.entries));
        checksum.add(bytemuck::cast_slice(&self.ends));
    }

    /// Becomes the transpose of the matrix that has the rows of all `parts`, in order, and `width` columns.
    pub fn transpose<'a>(&mut self, parts: impl Iterator<Item = &'a Self> + Clone, width: usize) {
        self.ends.clear();
        self.ends.resize(width, 0);
        self.width = parts.clone().map(|part| part.ends.len()).sum();
        for part in parts.clone() {
            part.entries.iter().for_each(|entry| self.ends[entry.column as usize] += 1);
        }
        // Each row is empty at first, and so ends where it starts.
        let mut count = 0;
        for end in &mut self.ends {
            (*end, count) = (count, count + *end);
        }
        self.entries.clear();
        self.entries.resize(count, Entry::default());
        let rows = parts.flat_map(|part| (0..part.ends.len()).map(|row| &part.entries[part.row(row)]));
        for (row, entries) in (0..).zip(rows) {
            for &Entry { column, value } in entries {
                let end = &mut self.ends[column as usize];
                self.entries[*end] = Entry { column: row, value };
                *end += 1;
            }
        }
    }

    #[inline(always)]
    fn row(&self, row: usize) -> std::ops::Range<usize> {
        (if row == 0 { 0 } else { self.ends[row - 1] })..self.ends[row]
    }
}
