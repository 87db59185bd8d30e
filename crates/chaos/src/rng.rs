//! The one source of chance in a test: a seed decides every draw.

use std::ops::RangeInclusive;

use trimtab_numerics::Random;

/// A stream of draws.
pub struct Rng {
    random: Random,
    draws: u64,
}

impl Rng {
    /// The stream for one `purpose` under `seed`.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self { random: Random::new(seed, purpose), draws: 0 }
    }

    /// Uniform in `range`.
    pub fn within(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.draws += 1;
        range.start() + self.random.below(self.draws, range.end() - range.start() + 1)
    }

    /// From 1 to `most`, with each power of two as likely as any other: bugs live at every time scale.
    pub fn any_scale(&mut self, most: u64) -> u64 {
        let ceiling = 2 << self.within(0..=most.ilog2().into());
        self.within(1..=most.min(ceiling))
    }

    /// Uniform in `0..count`.
    pub fn index(&mut self, count: usize) -> usize {
        self.within(0..=count as u64 - 1) as usize
    }

    /// True once in `times`.
    pub fn one_in(&mut self, times: usize) -> bool {
        self.index(times) == 0
    }

    /// One of `items`.
    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.index(items.len())].clone()
    }

    /// `items` in a random order.
    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<T> = items.into_iter().collect();
        for last in (1..items.len()).rev() {
            items.swap(last, self.index(last + 1));
        }
        items
    }
}
