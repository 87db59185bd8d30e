//! Work follows each host's measured speed.
//!
//! Every host feeds the same measurements to the same arithmetic, so all agree on the shares without further
//! messages. Tokens follow speed freely. Expert work is the *load* that is promised to be even, so its shares stay
//! exactly equal within a group until some host has been clearly slow for several steps.

/// The expert share of a host of median speed.
const EVEN_SHARE: f64 = 1000.0;
/// The weight of the newest measurement. A host at half speed is noticed after four steps.
const SMOOTHING: f64 = 0.25;
/// One measurement counts as at most this factor off the host's usual speed, since a single pause is not slowness.
const OUTLIER: f64 = 4.0;
/// A host this close to the median counts as a median host.
const DEAD_BAND: f64 = 0.06;
/// Expert work follows speed once the slowest host falls below this much of the mean, until it is back above the second.
const UNEVEN_BELOW: f64 = 0.72;
const EVEN_ABOVE: f64 = 0.82;
/// The least and the most tokens that a host gets, over an even share. The second bounds its memory and traffic.
const TOKEN_SHARE_MIN: f64 = 0.05;
pub(super) const TOKEN_SHARE_MAX: f64 = 1.5;

pub(crate) struct Speeds {
    /// Smoothed speed over the median host's, by rank.
    speeds: Vec<f64>,
    uneven: bool,
    /// The part of all computing time that the experts take.
    expert_time_share: f64,
}

impl Speeds {
    /// Until it has been measured, a host's speed follows its threads.
    pub fn new(threads: &[u32]) -> Self {
        let mut sorted = threads.to_vec();
        sorted.sort_unstable();
        let median = f64::from(sorted[sorted.len() / 2].max(1));
        let speeds = threads.iter().map(|&threads| f64::from(threads.max(1)) / median).collect();
        Self { speeds, uneven: false, expert_time_share: 0.0 }
    }

    /// Takes each host's work per second in the last step (0 if unknown), and the part of all hosts' computing time that went to experts.
    pub fn observe(&mut self, rates: &[i64], expert_time_share: f64) {
        let mut measured: Vec<i64> = rates.iter().copied().filter(|&rate| rate > 0).collect();
        measured.sort_unstable();
        let Some(&median) = measured.get(measured.len() / 2) else { return };
        for (speed, &rate) in self.speeds.iter_mut().zip(rates) {
            // An idle host drifts back to the median, so that it is tried again.
            let newest = if rate > 0 { rate as f64 / median as f64 } else { 1.0 };
            *speed += SMOOTHING * (newest.clamp(*speed / OUTLIER, *speed * OUTLIER) - *speed);
        }
        let mean = self.speeds.iter().sum::<f64>() / self.speeds.len() as f64;
        let bar = mean * if self.uneven { EVEN_ABOVE } else { UNEVEN_BELOW };
        self.uneven = self.speeds.iter().any(|&speed| speed < bar);
        self.expert_time_share = expert_time_share.clamp(0.0, 0.9);
    }

    pub fn measured(&self) -> &[f64] {
        &self.speeds
    }

    pub fn of_group(&self, ranks: &[u32]) -> f64 {
        ranks.iter().map(|&rank| self.of(rank)).sum()
    }

    /// Each host's share of its group's expert work. None is 0.
    pub fn expert_shares(&self, ranks: &[u32]) -> Vec<u32> {
        let share = |&rank: &u32| (if self.uneven { self.of(rank) } else { 1.0 } * EVEN_SHARE).ceil() as u32;
        ranks.iter().map(share).collect()
    }

    /// Each host's share of its group's tokens: what its speed leaves after its expert work.
    pub fn token_shares(&self, ranks: &[u32]) -> Vec<f64> {
        let mean_speed = self.of_group(ranks) / ranks.len() as f64;
        let share = |&rank: &u32| {
            let speed = self.of(rank) / mean_speed;
            let expert_work = if self.uneven { speed.min(super::schedule::LOAD_MAX) } else { 1.0 };
            let left = (speed - self.expert_time_share * expert_work) / (1.0 - self.expert_time_share);
            left.clamp(TOKEN_SHARE_MIN, TOKEN_SHARE_MAX)
        };
        ranks.iter().map(share).collect()
    }

    fn of(&self, rank: u32) -> f64 {
        let speed = self.speeds[rank as usize];
        if (speed - 1.0).abs() < DEAD_BAND { 1.0 } else { speed }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANKS: [u32; 4] = [0, 1, 2, 3];

    fn observe(speeds: &mut Speeds, rates: [i64; 4]) {
        speeds.observe(&rates, 0.5);
    }

    #[test]
    fn small_differences_and_single_pauses_leave_loads_equal() {
        let mut speeds = Speeds::new(&[1; 4]);
        for step in 0..100 {
            observe(&mut speeds, [if step % 10 == 0 { 1 } else { 100 }, 88, 112, 100]);
            assert_eq!(speeds.expert_shares(&RANKS), [1000; 4], "step {step}");
        }
        let shares = speeds.token_shares(&RANKS);
        assert!(shares[1] < 0.8 && shares[2] > 1.2, "{shares:?}");
    }

    #[test]
    fn a_slow_host_sheds_work_and_takes_it_back() {
        let mut speeds = Speeds::new(&[1; 4]);
        (0..20).for_each(|_| observe(&mut speeds, [50, 100, 100, 100]));
        let (tokens, experts) = (speeds.token_shares(&RANKS), speeds.expert_shares(&RANKS));
        assert!((tokens[0] / tokens[1] - 0.5).abs() < 0.01 && experts[0].abs_diff(experts[1] / 2) < 10);
        (0..10).for_each(|_| observe(&mut speeds, [100; 4]));
        assert_eq!(
            (speeds.token_shares(&RANKS), speeds.expert_shares(&RANKS)),
            (vec![1.0; 4], vec![1000; 4])
        );
    }

    #[test]
    fn a_crawling_host_shows_its_true_speed() {
        let mut speeds = Speeds::new(&[1; 4]);
        (0..20).for_each(|_| observe(&mut speeds, [5, 100, 100, 100]));
        assert!(speeds.measured()[0] < 0.07);
    }
}
