//! A stage's or an expert's flat vector, which an engine reads in parts, straight from the working copies.
//!
//! Reading checks nothing. Whoever has read from it calls [`Parameters::check`] afterwards, or compares what it made with
//! something that was made so.

use std::ops::Range;
use std::sync::Arc;

use trimtab_numerics::SCALE_BLOCK;
use trimtab_numerics::wire::{Damaged, WorkingCopy};

/// Working copies end to end, each with its place. A clone shares them.
#[derive(Clone)]
pub struct Parameters(Arc<[(Range<usize>, Arc<WorkingCopy>)]>);

/// The passes for which weights are arranged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Directions {
    /// None yet.
    Neither,
    /// The forward pass.
    Forward,
    /// Also the backward pass, which computes parts of the forward pass again.
    Both,
}

impl Parameters {
    /// Those of some chunks, in order.
    pub fn new(copies: impl IntoIterator<Item = Arc<WorkingCopy>>) -> Self {
        let mut end = 0;
        let place = |copy: Arc<WorkingCopy>| {
            end += copy.parameters();
            (end - copy.parameters()..end, copy)
        };
        Self(copies.into_iter().map(place).collect())
    }

    /// Exactly `values`.
    pub fn exact(values: &[f32]) -> Self {
        Self::new([Arc::new(WorkingCopy::new(values, &vec![0; values.len().div_ceil(SCALE_BLOCK)], true))])
    }

    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.last().map_or(0, |(place, _)| place.end)
    }

    /// Fills `values` with those from `first` on.
    pub fn read(&self, first: usize, values: &mut [f32]) {
        let end = first + values.len();
        assert!(end <= self.count());
        let copies = &self.0[self.0.partition_point(|(place, _)| place.end <= first)..];
        for (place, copy) in copies.iter().take_while(|(place, _)| place.start < end) {
            let part = first.max(place.start)..end.min(place.end);
            copy.read_unchecked(part.start - place.start, &mut values[part.start - first..part.end - first]);
        }
    }

    /// A copy of `count` of them, from `first` on.
    pub fn part(&self, first: usize, count: usize) -> Vec<f32> {
        let mut values = vec![0.0; count];
        self.read(first, &mut values);
        values
    }

    /// A copy of all.
    pub fn to_vec(&self) -> Vec<f32> {
        self.part(0, self.count())
    }

    /// Compares every working copy with its checksum.
    pub fn check(&self) -> Result<(), Damaged> {
        self.0.iter().try_for_each(|(_, copy)| copy.check())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_part_reads_as_in_the_whole_copies() {
        let values = Vec::from_iter((0..450).map(|at| (at * at % 101) as f32 * (1 + at / 64) as f32 / 7.0));
        for is_exact in [false, true] {
            let copies = Vec::from_iter(values.chunks(150).map(|it| WorkingCopy::new(it, &[0; 3], is_exact)));
            let mut whole = vec![0.0; values.len()];
            assert!(copies.iter().zip(whole.chunks_mut(150)).all(|(copy, it)| copy.read_weights(it).is_ok()));
            let parameters = Parameters::new(copies.into_iter().map(Arc::new));
            for (first, count) in (0..250).flat_map(|first| [0, 1, 64, 200].map(|count| (first, count))) {
                assert_eq!(parameters.part(first, count), whole[first..][..count]);
            }
        }
    }
}
