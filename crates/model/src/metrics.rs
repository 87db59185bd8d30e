//! The numbers that a user's model reports of its own.
//!
//! Invariant: the means depend only on which token chunks were added, and not on their order or on how they were grouped.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_numerics::ExactSum;

/// Each takes room in every step's record.
pub const METRICS_MAX: usize = 128;
const NAME_BYTES_MAX: usize = 64;

/// Sums of metrics over tokens, by name. Of too many names, it keeps the first in the alphabet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MetricSums(BTreeMap<String, Sum>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Sum {
    limbs: [i64; size_of::<ExactSum>() / size_of::<i64>()],
    tokens: u64,
}

impl MetricSums {
    /// Those of one token chunk. `None` if a name is not one that every tracker accepts.
    pub fn of_chunk(means: impl IntoIterator<Item = (String, f64)>, tokens: usize) -> Option<Self> {
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "_./-".contains(it);
        let sums = means.into_iter().take(METRICS_MAX).map(|(name, mean)| {
            let mut sum = ExactSum::default();
            sum.add(mean * tokens as f64);
            let is_name = (1..=NAME_BYTES_MAX).contains(&name.len()) && name.chars().all(is_plain);
            is_name.then_some((name, Sum { limbs: sum.0, tokens: tokens as u64 }))
        });
        sums.collect::<Option<_>>().map(Self)
    }

    /// Adds the sums of other token chunks.
    pub fn merge(&mut self, other: &Self) {
        for (name, part) in &other.0 {
            let sum = self.0.entry(name.clone()).or_default();
            sum.limbs.iter_mut().zip(part.limbs).for_each(|(limb, part)| *limb = limb.wrapping_add(part));
            sum.tokens = sum.tokens.wrapping_add(part.tokens);
        }
        while self.0.len() > METRICS_MAX {
            self.0.pop_last();
        }
    }

    /// Each metric's mean over the tokens of the chunks that reported it, or `None` if that is not finite.
    pub fn means(&self) -> BTreeMap<String, Option<f64>> {
        let mean =
            |sum: &Sum| Some(ExactSum(sum.limbs).value() / sum.tokens as f64).filter(|it| it.is_finite());
        self.0.iter().map(|(name, sum)| (name.clone(), mean(sum))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn means_weigh_tokens_and_do_not_depend_on_the_order() {
        let chunk = |number: usize| {
            let own = (0..100).map(|at| (format!("m{at:03}/{number}"), 0.1));
            let shared = [("a".into(), number as f64), ("b".into(), 1.0 / number as f64)];
            MetricSums::of_chunk(shared.into_iter().chain(own), 1 + number).unwrap()
        };
        let [forward, backward] = [[0, 1, 2], [2, 1, 0]].map(|order| {
            let mut sums = MetricSums::default();
            order.into_iter().for_each(|number| sums.merge(&chunk(number)));
            sums.means()
        });
        assert_eq!(forward, backward);
        assert_eq!((forward.len(), forward["a"], forward["b"]), (METRICS_MAX, Some(8.0 / 6.0), None));
        assert!(MetricSums::of_chunk([("a\x1b".into(), 0.0)], 1).is_none());
    }
}
