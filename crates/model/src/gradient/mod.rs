//! Gradient sums whose result does not depend on the order of adding.
//!
//! A *unit* is a token chunk or an expert chunk. Its `f32` gradient is divided by a power of two, rounded
//! stochastically to an integer, and added to 32-bit sums that all threads share. Every block of [`SCALE_BLOCK`]
//! parameters has its own power of two, which is fixed before the step begins.
//!
//! Invariants:
//! - The rounding depends only on the unit's key, so any host may compute any unit.
//! - A unit adds to each parameter at most once.
//! - [`ChunkGradient::checksum`] grows with the sums and is never taken from them, so it vouches for no error in them.
//! - [`ChunkGradient::bound`] is at least the magnitude of every partial sum, in any order. While it is below 2^31
//!   nothing has wrapped. It depends on the units alone, so whether a step overflows does not depend on the hosts.

mod postponed;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
pub use postponed::{Addition, Allowance, Claim, Lender, Postponed};
use trimtab_numerics::{Path, View, add_rounded, checksum_of_sums, prefetch_during_products};

/// Consecutive parameters of a chunk that share a scale. A chunk's last block may be short.
pub const SCALE_BLOCK: usize = trimtab_numerics::SCALE_BLOCK;

/// The sum of some units' gradients for one checkpoint chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChunkGradient {
    /// One for each parameter, or empty if nothing has been added.
    pub sums: Vec<i32>,
    /// What [`checksum_of_sums`] must give.
    pub checksum: u32,
    /// The saturating sum, over the units, of each one's largest integer.
    pub bound: u64,
    /// The first parameter whose gradient was not finite in some unit.
    pub not_finite_at: Option<u32>,
    /// The numbers of the chunk's tensors to which some unit gave a gradient, which sums of zero cannot tell. Only an
    /// engine that skips the others notes them.
    pub trained: BTreeSet<u16>,
}

impl ChunkGradient {
    /// Whether the sums match their checksum.
    pub fn is_intact(&self) -> bool {
        checksum_of_sums(&self.sums) == self.checksum
    }

    /// Accounts for the units of another partial sum, whose values the caller adds.
    pub fn merge_bounds(&mut self, bound: u64, not_finite_at: Option<u32>) {
        self.bound = self.bound.saturating_add(bound);
        self.not_finite_at = self.not_finite_at.into_iter().chain(not_finite_at).min();
    }
}

/// One host's sums for one flat vector: a stage, or a routed expert.
pub struct GradientSums {
    chunks: Vec<ChunkSums>,
}

struct ChunkSums {
    start: usize,
    parameters: usize,
    /// What each block's gradient is multiplied by before it is rounded.
    factors: Vec<f32>,
    gradient: Mutex<ChunkGradient>,
}

impl GradientSums {
    /// Takes each chunk's number of parameters and, for each of its blocks, the exponent of what an integer of 1 means.
    /// A frozen chunk has no exponents, and what is added to it is left out.
    pub fn new<'a>(chunks: impl IntoIterator<Item = (usize, &'a [i16])>) -> Self {
        let mut end = 0;
        let chunk = |(parameters, exponents): (usize, &[i16])| {
            assert!(exponents.is_empty() || exponents.len() == usize::div_ceil(parameters, SCALE_BLOCK));
            let factors =
                exponents.iter().map(|&exponent| trimtab_numerics::power_of_two(-exponent)).collect();
            end += parameters;
            ChunkSums { start: end - parameters, parameters, factors, gradient: Mutex::default() }
        };
        Self { chunks: chunks.into_iter().map(chunk).collect() }
    }

    /// Has the system back a chunk's sums with memory, which the first unit that adds to them would otherwise wait for.
    pub fn reserve(&self, chunk: usize) {
        let ChunkSums { parameters, factors, gradient, .. } = &self.chunks[chunk];
        if factors.is_empty() || gradient.lock().sums.capacity() > 0 {
            return;
        }
        // Zeros would come from the allocator untouched.
        let mut room = std::hint::black_box(vec![1; *parameters]);
        room.clear();
        let sums = &mut gradient.lock().sums;
        if sums.is_empty() {
            *sums = room;
        }
    }

    /// Removes and returns what has been added to a chunk.
    pub fn take(&self, chunk: usize) -> ChunkGradient {
        std::mem::take(&mut self.chunks[chunk].gradient.lock())
    }

    /// Gives access to a chunk's sums, to add those of another host.
    pub fn with<T>(&self, chunk: usize, work: impl FnOnce(&mut ChunkGradient) -> T) -> T {
        work(&mut self.chunks[chunk].gradient.lock())
    }
}

/// The largest integers of a unit whose backward pass through a stage goes on in another call.
#[derive(Default)]
#[must_use]
pub struct SuspendedGradient(Vec<Vec<u64>>);

/// Where one unit adds its gradient during one call to the engine. Several threads may add at once.
pub struct UnitGradient<'a> {
    vectors: &'a [&'a GradientSums],
    /// Added before rounding to nearest. It is the same for all of a unit's values, and uniform over units.
    dither: f32,
    /// By vector and chunk, the largest integer so far. A vector's list is empty until it is used.
    largest: Mutex<Vec<Vec<u64>>>,
    path: Path,
    /// Of the tiles so far, while [`Self::with_checksum`] runs.
    checksum: Option<AtomicU64>,
    /// Only while [`Self::postponing`] runs.
    allowance: Option<Arc<Allowance>>,
    postponed: Mutex<Vec<Addition>>,
}

impl<'a> UnitGradient<'a> {
    /// `vectors` are the stages up to the one at hand, or one expert alone. `unit` must be uniformly distributed.
    pub fn new(vectors: &'a [&'a GradientSums], unit: u64) -> Self {
        // Strictly inside (-0.5, 0.5), so that a gradient of zero stays zero.
        let dither = ((unit >> 48) as f32 + 0.5) / 65_536.0 - 0.5;
        Self {
            vectors,
            dither,
            largest: Mutex::new(vec![Vec::new(); vectors.len()]),
            path: Path::chosen(),
            checksum: None,
            allowance: None,
            postponed: Mutex::default(),
        }
    }

    /// Leaves the bounds to the call that [resumes](Self::resume) this one, so that the number of calls cannot change them.
    pub fn suspend(mut self) -> SuspendedGradient {
        SuspendedGradient(std::mem::take(self.largest.get_mut()))
    }

    /// Like [`Self::new`], but the bounds also cover an earlier call of the same unit.
    pub fn resume(vectors: &'a [&'a GradientSums], unit: u64, earlier: SuspendedGradient) -> Self {
        assert!(earlier.0.len() <= vectors.len());
        let mut gradient = Self::new(vectors, unit);
        gradient.largest.get_mut().splice(..earlier.0.len(), earlier.0);
        gradient
    }

    /// Adds to nothing. It is for a unit that is computed only to be compared.
    pub fn discarded() -> Self {
        Self::new(&[], 0)
    }

    /// Also returns a checksum of the values that `work` adds. It does not depend on how they are cut into tiles.
    pub fn with_checksum<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> (T, u64) {
        Self::all_with_checksum(std::slice::from_mut(self), |units| work(&mut units[0]))
    }

    /// The same for several units.
    pub fn all_with_checksum<T>(units: &mut [Self], work: impl FnOnce(&mut [Self]) -> T) -> (T, u64) {
        units.iter_mut().for_each(|unit| unit.checksum = Some(AtomicU64::new(0)));
        let output = work(units);
        let checksums = units.iter_mut().filter_map(|unit| unit.checksum.take()).map(AtomicU64::into_inner);
        (output, checksums.fold(0, u64::wrapping_add))
    }

    /// Notes that the unit has a gradient for a tensor of one of a vector's chunks, if there is such a chunk.
    pub fn note_trained(&mut self, vector: usize, chunk: usize, tensor: u16) {
        if let Some(chunk) = self.vectors.get(vector).and_then(|it| it.chunks.get(chunk)) {
            chunk.gradient.lock().trained.insert(tensor);
        }
    }

    /// Has the product that computes a tile fetch the sums and scales that [`Self::add`] will need, as far as one chunk has them.
    pub fn prefetch(&self, vector: usize, offset: usize, stride: usize, [height, width]: [usize; 2]) {
        let Some(GradientSums { chunks }) = self.vectors.get(vector) else { return };
        let chunk = &chunks[chunks.partition_point(|chunk| chunk.start <= offset) - 1];
        if let Some(gradient) = chunk.gradient.try_lock() {
            let starts = (0..height).map(|row| offset - chunk.start + row * stride);
            prefetch_during_products(starts.map_while(|start| gradient.sums.get(start..start + width)));
            let (first, last) =
                (offset - chunk.start, offset - chunk.start + height.saturating_sub(1) * stride);
            prefetch_during_products(chunk.factors.get(first / SCALE_BLOCK..(last + width) / SCALE_BLOCK));
        }
    }

    /// Adds `tile` to a vector. Its first value belongs at `offset`, and its rows are `stride` apart.
    pub fn add(&self, vector: usize, offset: usize, stride: usize, tile: View) {
        if let Some(checksum) = &self.checksum {
            checksum.fetch_add(checksum_of_tile(self.path, vector, offset, stride, tile), Relaxed);
        }
        if self.vectors.is_empty() {
            return;
        }
        let (chunks, dither) = (&self.vectors[vector].chunks, self.dither);
        assert!(tile.width() <= stride);
        let (mut row, mut column) = (0, 0);
        // Each turn takes as many whole rows as one chunk holds, or else its part of a single row.
        while row < tile.height() && tile.width() > 0 {
            let first = offset + row * stride + column;
            let index = chunks.partition_point(|chunk| chunk.start <= first) - 1;
            let ChunkSums { start, parameters, factors, gradient } = &chunks[index];
            assert!(first < start + parameters, "a tile lies outside its vector");
            let (at, room) = (first - start, start + parameters - first);
            let part = match room.checked_sub(tile.width()) {
                Some(spare) if column == 0 => tile.rows(row..tile.height().min(row + 1 + spare / stride)),
                _ => tile.part(row..row + 1, column..tile.width().min(column + room)),
            };
            column += part.width();
            if column == tile.width() {
                (row, column) = (row + part.height(), 0);
            }
            if factors.is_empty() {
                continue;
            }
            let gradient = &mut *gradient.lock();
            gradient.sums.resize(*parameters, 0);
            let (magnitude, checksum) =
                add_rounded(self.path, part, (at, stride), factors, dither, &mut gradient.sums);
            gradient.checksum = gradient.checksum.wrapping_add(checksum);
            if magnitude.is_finite() {
                let largest = &mut self.largest.lock()[vector];
                largest.resize(chunks.len(), 0);
                largest[index] = largest[index].max((magnitude as u64).saturating_add(1));
            } else {
                // Finite values can overflow when they are scaled, and a larger scale cures that.
                gradient
                    .merge_bounds(u64::MAX, first_not_finite(part, stride).map(|first| (at + first) as u32));
            }
        }
    }
}

fn first_not_finite(tile: View, stride: usize) -> Option<usize> {
    let in_row = |row| Some(row * stride + tile.row(row).iter().position(|value| !value.is_finite())?);
    (0..tile.height()).find_map(in_row)
}

/// The sum of each value's bits times an odd number that stands for its place, so any one wrong value changes it.
fn checksum_of_tile(path: Path, vector: usize, offset: usize, stride: usize, tile: View) -> u64 {
    const SCATTER: u32 = 0x9e37_79b1;
    path.run(
        #[inline(always)]
        || {
            let mut sum = 0u64;
            for row in 0..tile.height() {
                let first = ((offset + row * stride) as u32).wrapping_add((vector as u32).reverse_bits());
                for (column, &value) in tile.row(row).iter().enumerate() {
                    let key = first.wrapping_add(column as u32).wrapping_mul(SCATTER) | 1;
                    sum = sum.wrapping_add(u64::from(comparable_bits(value)).wrapping_mul(u64::from(key)));
                }
            }
            sum
        },
    )
}

/// A value's bits, without what processors may differ in: the sign of a zero, and the sign and payload of a NaN.
#[inline(always)]
pub fn comparable_bits(value: f32) -> u32 {
    if value.is_nan() { u32::MAX } else { (value + 0.0).to_bits() }
}

impl Drop for UnitGradient<'_> {
    fn drop(&mut self) {
        for (vector, largest) in self.vectors.iter().zip(&*self.largest.get_mut()) {
            for (chunk, &largest) in vector.chunks.iter().zip(largest).filter(|(_, largest)| **largest > 0) {
                chunk.gradient.lock().merge_bounds(largest, None);
            }
        }
    }
}
