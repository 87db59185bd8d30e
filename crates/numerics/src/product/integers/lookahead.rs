//! Fetches the part of a right factor that a product needs next. Weights come from memory for each product, and a few rows
//! would spend much of their time waiting for them.
//!
//! Invariant: it changes nothing but speed. No address is ever read, so it may lie past a factor's end.

use crate::LANES;
use crate::prefetch::{opaque_address, prefetch_far};

/// Runs of `LINES` cache lines, which are fetched in equal shares. Many at once would hold up the product's own loads.
#[derive(Clone, Copy)]
pub(super) struct Lookahead<const LINES: usize> {
    next: *const f32,
    end: *const f32,
    /// From one run to the next, and from one share to the next.
    steps: [usize; 2],
}

impl<const LINES: usize> Lookahead<LINES> {
    pub const NOTHING: Self = Self { next: std::ptr::null(), end: std::ptr::null(), steps: [0; 2] };

    /// For so many `runs`, which begin `stride` apart, and so many calls of [`Self::fetch_share`].
    #[inline(always)]
    pub fn new(first: *const f32, runs: usize, stride: usize, calls: usize) -> Self {
        let steps = [stride, runs.div_ceil(calls) * stride];
        Self { next: first, end: first.wrapping_add(runs * stride), steps }
    }

    #[inline(always)]
    pub fn is_done(&self) -> bool {
        self.next >= self.end
    }

    #[inline(always)]
    pub fn fetch_share(&mut self) {
        if self.is_done() {
            return;
        }
        let end = self.next.wrapping_add(self.steps[1]);
        loop {
            for line in 0..LINES {
                prefetch_far(self.next.wrapping_add(line * LANES));
            }
            // Or else the compiler unrolls a loop that has one or two turns.
            self.next = opaque_address(self.next.wrapping_add(self.steps[0]));
            if self.next == end {
                return;
            }
        }
    }
}
