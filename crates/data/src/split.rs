//! Which tokens of a source are held out: a twentieth, in equal stripes spread through the file.
//!
//! The split is arithmetic on the source's length alone. The file is a number of equal periods,
//! each ending in a held-out stripe, and a short tail that is trained on.

pub(crate) const HELD_OUT_ONE_IN: u64 = 20;
/// Long enough that few sequences span two stripes.
const STRIPE_TOKENS_MAX: u64 = 16_384;
/// A small source still gets this many stripes, if each can have `STRIPE_TOKENS_MIN`.
const STRIPES_WANTED: u64 = 8;
const STRIPE_TOKENS_MIN: u64 = 512;

/// One side of the split, seen as a stream of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Part {
    Train,
    Heldout,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Split {
    tokens: u64,
    stripes: u64,
    stripe_tokens: u64,
}

impl Split {
    pub fn of(tokens: u64) -> Self {
        let heldout = tokens / HELD_OUT_ONE_IN;
        let stripes =
            (heldout / STRIPE_TOKENS_MIN).clamp(1, STRIPES_WANTED).max(heldout.div_ceil(STRIPE_TOKENS_MAX));
        Self { tokens, stripes, stripe_tokens: heldout / stripes }
    }

    pub fn tokens(&self, part: Part) -> u64 {
        let heldout = self.stripes * self.stripe_tokens;
        match part {
            Part::Train => self.tokens - heldout,
            Part::Heldout => heldout,
        }
    }

    /// Where `position` of a part lies in the file, and how many tokens from there are contiguous.
    pub fn locate(&self, part: Part, position: u64) -> (u64, u64) {
        let period_tokens = self.stripe_tokens * HELD_OUT_ONE_IN;
        let train_tokens = period_tokens - self.stripe_tokens;
        let (run_start, run_tokens) = match part {
            Part::Train => (0, train_tokens),
            Part::Heldout => (train_tokens, self.stripe_tokens),
        };
        let period = position / run_tokens;
        if period >= self.stripes {
            let index = position + self.tokens(Part::Heldout);
            return (index, self.tokens - index);
        }
        let within = position % run_tokens;
        (period * period_tokens + run_start + within, run_tokens - within)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_parts_tile_the_file_and_a_twentieth_is_held_out(tokens in prop_oneof![40..2000u64, 40..50_000_000u64]) {
            let split = Split::of(tokens);
            let mut runs = Vec::new();
            for part in [Part::Train, Part::Heldout] {
                let mut position = 0;
                while position < split.tokens(part) {
                    runs.push(split.locate(part, position));
                    position += runs.last().unwrap().1;
                }
                prop_assert_eq!(position, split.tokens(part));
            }
            runs.sort();
            let end = runs.iter().try_fold(0, |next, (start, run)| (*start == next).then_some(next + run));
            prop_assert_eq!(end, Some(tokens));
            prop_assert!(tokens / 20 - split.tokens(Part::Heldout) <= tokens / 10_000);
        }
    }
}
