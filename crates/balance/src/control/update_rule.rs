//! How `steer` turns a round's statistics into a move of each bias.

use crate::margins::Margins;

/// Text comes in bursts, so a round's load varies by this much of a share squared however large it is.
const BURST_VARIANCE: f64 = 0.05;
/// Earlier rounds count half when loads miss their aim by this many variances.
const SURPRISE_THAT_HALVES: f64 = 12.0;

/// What is known of one round. Loads are assignments; aims are in shares of a round.
pub(super) struct Round<'a> {
    pub stats: &'a [i64],
    pub loads: &'a [f64],
    /// The mean of `loads`.
    pub share: f64,
    /// What each expert was steered to draw in this round.
    pub aimed: &'a [f64],
    /// What it should draw in the next.
    pub wanted: &'a [f64],
}

/// Two moves of one expert's bias.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shifts {
    /// To where it would draw its share.
    pub to_share: f64,
    /// To where it would draw what is wanted.
    pub to_wanted: f64,
}

/// For each expert, the margins of all of a step's rounds so far, and how far its bias has moved since.
pub(super) type Pooled = Vec<(Margins, f64)>;

/// Reads each shift off the margins of all rounds so far. One round alone is too noisy, but margins
/// are measured against other experts' biases and go stale when those move far. So the past is
/// trusted for as long as it predicts the present.
pub(super) fn by_margins(pooled: &mut Pooled, round: &Round, share_per_token: f64) -> Vec<Shifts> {
    let misses = round.loads.iter().zip(round.aimed).map(|(load, aimed)| load - aimed * round.share);
    let mean_square_miss = misses.map(|miss| miss * miss).sum::<f64>() / round.loads.len() as f64;
    let surprise = mean_square_miss / (round.share + BURST_VARIANCE * round.share * round.share);
    let trust = 1.0 / (1.0 + surprise / SURPRISE_THAT_HALVES);

    let mut earlier = std::mem::take(pooled).into_iter();
    let shifts = |(mut margins, wanted): (Margins, &f64)| {
        if let Some((earlier, moved)) = earlier.next() {
            margins.pool(&earlier, moved, trust);
        }
        let share = margins.tokens() * share_per_token;
        let shifts =
            Shifts { to_share: margins.shift_for(share), to_wanted: margins.shift_for(share * wanted) };
        pooled.push((margins, shifts.to_wanted));
        shifts
    };
    Margins::of_experts(round.stats).zip(round.wanted).map(shifts).collect()
}
