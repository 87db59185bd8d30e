//! Work follows each host's measured speed.
//!
//! Every host feeds the same measurements to the same arithmetic, so all agree on the shares without further
//! messages. Tokens follow speed, as far as a host's link can carry them. Moving expert work means lending weights, and it is the *load*
//! that is promised to be even, so a host sheds it only if it would be late even with hardly any tokens.

use super::Placement;

/// The expert share of a host of median speed.
const EVEN_SHARE: f64 = 1000.0;
/// The weight of the newest measurement. A host at half speed is noticed after four steps.
const SMOOTHING: f64 = 0.25;
/// The guess that speeds follow threads weighs as much as a measurement of so many seconds, so long steps soon replace it.
const GUESS_WORTH_S: f64 = 2.0;
/// A first step also touches all of its memory for the first time, so it is not trusted wholly.
const FIRST_WEIGHT_MAX: f64 = 0.7;
/// One measurement counts as at most this factor off the host's usual speed, since a single pause is not slowness.
const OUTLIER: f64 = 4.0;
/// A host this close to the median counts as a median host.
const DEAD_BAND: f64 = 0.04;
/// The most of its time that a host spends on experts. The rest is for its replicas, its messages and a few tokens.
const EXPERT_TIME_MAX: f64 = 0.85;
/// The least and the most tokens that a host gets, over an even share. The second bounds its memory and traffic.
const TOKEN_SHARE_MIN: f64 = 0.05;
pub(super) const TOKEN_SHARE_MAX: f64 = 1.75;
/// The most where memory is short or the links are busy. Every exchange waits for the fullest link, and a fast host's is no faster.
pub(super) const LIMITED_TOKEN_SHARE: f64 = 1.15;

/// What is known of how fast each host computes.
pub struct Speeds {
    /// Smoothed speed over the median host's, by rank.
    speeds: Vec<f64>,
    /// The part of all computing time that the experts take.
    expert_time_share: f64,
    /// How long the newest measurement took, and all that the speeds rest on.
    newest_s: f64,
    measured_s: f64,
    /// By rank.
    token_shares_max: Vec<f64>,
}

impl Speeds {
    /// Stands for the rate of a host whose turn it is not. Its speed stays as it is.
    pub const NOT_REPORTED: i64 = -1;

    /// Until it has been measured, a host's speed follows its threads.
    pub fn new(threads: &[u32]) -> Self {
        let mut sorted = threads.to_vec();
        sorted.sort_unstable();
        let median = f64::from(sorted[sorted.len() / 2].max(1));
        let speeds = threads.iter().map(|&threads| f64::from(threads.max(1)) / median).collect();
        Self {
            speeds,
            expert_time_share: 0.0,
            newest_s: 0.0,
            measured_s: GUESS_WORTH_S,
            token_shares_max: vec![TOKEN_SHARE_MAX; threads.len()],
        }
    }

    /// The speeds with which a generation starts.
    pub fn of_placement(placement: &Placement) -> Self {
        let mut new = Self::new(&Vec::from_iter(placement.hosts.iter().map(|host| host.threads)));
        let plan = &placement.parallelism;
        if plan.work.has_busy_links() || plan.memory.is_short_of_memory() || plan.pipeline_stages > 1 {
            new.token_shares_max = new.limited_token_shares().collect();
        }
        new
    }

    /// The same, with what the previous generation has `measured` of each rank.
    pub fn with_measured(mut self, measured: &[Option<f64>], expert_time_share: f64) -> Self {
        self.speeds
            .iter_mut()
            .zip(measured)
            .for_each(|(speed, measured)| *speed = measured.unwrap_or(*speed));
        let measured_s = if measured.iter().any(Option::is_some) { f64::INFINITY } else { self.measured_s };
        Self { expert_time_share, measured_s, ..self }
    }

    /// The part of all computing time that the experts take.
    pub fn expert_time_share(&self) -> f64 {
        self.expert_time_share
    }

    /// Each rank's share under [`LIMITED_TOKEN_SHARE`]. Call it before any speed has been measured.
    pub(super) fn limited_token_shares(&self) -> impl Iterator<Item = f64> {
        let most = |by_threads: &f64| TOKEN_SHARE_MAX.min(by_threads.max(1.0) * LIMITED_TOKEN_SHARE);
        self.speeds.iter().map(most)
    }

    /// Says how long the mean thread has computed in the step that is observed next.
    pub fn note_duration(&mut self, seconds: f64) {
        (self.newest_s, self.measured_s) = (seconds, self.measured_s + seconds);
    }

    /// Takes each host's work per second in the last step (0 if unknown), and the part of all hosts' computing time that went to experts.
    pub fn observe(&mut self, rates: &[i64], expert_time_share: f64) {
        let mut measured: Vec<i64> = rates.iter().copied().filter(|&rate| rate > 0).collect();
        measured.sort_unstable();
        let Some(&median) = measured.get(measured.len() / 2) else { return };
        let weight = (self.newest_s / self.measured_s).clamp(SMOOTHING, FIRST_WEIGHT_MAX);
        for (speed, &rate) in
            self.speeds.iter_mut().zip(rates).filter(|(_, rate)| **rate != Self::NOT_REPORTED)
        {
            // An idle host drifts back to the median, so that it is tried again.
            let newest = if rate > 0 { rate as f64 / median as f64 } else { 1.0 };
            *speed += weight * (newest.clamp(*speed / OUTLIER, *speed * OUTLIER) - *speed);
        }
        self.expert_time_share = expert_time_share.clamp(0.0, 0.9);
    }

    /// Each host's speed over the median host's, by rank.
    pub fn measured(&self) -> &[f64] {
        &self.speeds
    }

    /// The speed of each of some hosts.
    pub(super) fn of_each(&self, ranks: &[u32]) -> Vec<f64> {
        ranks.iter().map(|&rank| self.of(rank)).collect()
    }

    /// The sum of some hosts' speeds.
    pub(crate) fn of_group(&self, ranks: &[u32]) -> f64 {
        ranks.iter().map(|&rank| self.of(rank)).sum()
    }

    /// Each host's share of its group's expert work. None is 0.
    pub fn expert_shares(&self, ranks: &[u32]) -> Vec<u32> {
        self.expert_work(ranks).into_iter().map(|work| (work * EVEN_SHARE).ceil() as u32).collect()
    }

    /// Each host's share of its group's tokens: what its speed leaves after its expert work.
    pub fn token_shares(&self, ranks: &[u32]) -> Vec<f64> {
        let (mean_speed, expert_work) = (self.of_group(ranks) / ranks.len() as f64, self.expert_work(ranks));
        let mean_work = expert_work.iter().sum::<f64>() / ranks.len() as f64;
        let share = |(&rank, work): (&u32, f64)| {
            let left = self.of(rank) / mean_speed - self.expert_time_share * work / mean_work;
            (left / (1.0 - self.expert_time_share))
                .clamp(TOKEN_SHARE_MIN, self.token_shares_max[rank as usize])
        };
        ranks.iter().zip(expert_work).map(share).collect()
    }

    /// For each host, the part of an even share of the expert work that it has time for.
    fn expert_work(&self, ranks: &[u32]) -> Vec<f64> {
        let mean_speed = self.of_group(ranks) / ranks.len() as f64;
        let time_share = self.expert_time_share.min(EXPERT_TIME_MAX);
        ranks
            .iter()
            .map(|&rank| (EXPERT_TIME_MAX * self.of(rank) / mean_speed / time_share).min(1.0))
            .collect()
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
        (0..20).for_each(|_| observe(&mut speeds, [60, 100, 100, 100]));
        assert!(speeds.token_shares(&RANKS)[0] < 0.4 && speeds.expert_shares(&RANKS) == [1000; 4]);
        (0..20).for_each(|_| observe(&mut speeds, [25, 100, 100, 100]));
        assert!(speeds.token_shares(&RANKS)[0] < 0.1 && speeds.expert_shares(&RANKS)[0] < 550);
        (0..15).for_each(|_| observe(&mut speeds, [100; 4]));
        assert_eq!(
            (speeds.token_shares(&RANKS), speeds.expert_shares(&RANKS)),
            (vec![1.0; 4], vec![1000; 4])
        );
    }

    #[test]
    fn long_steps_replace_the_first_guess_sooner_than_short_ones_or_than_inherited_speeds() {
        let after_two_steps = |mut speeds: Speeds, seconds| {
            for _ in 0..2 {
                speeds.note_duration(seconds);
                observe(&mut speeds, [60, 100, 100, 100]);
            }
            speeds.measured()[0]
        };
        let (new, usual) = (|| Speeds::new(&[1; 4]), 0.6 + 0.4 * (1.0 - SMOOTHING).powi(2));
        assert!(after_two_steps(new(), 15.0) < 0.67);
        assert!((after_two_steps(new(), 0.5) - usual).abs() < 1e-9);
        assert!((after_two_steps(new().with_measured(&[Some(1.0); 4], 0.5), 15.0) - usual).abs() < 1e-9);
    }

    #[test]
    fn a_crawling_host_shows_its_true_speed() {
        let mut speeds = Speeds::new(&[1; 4]);
        (0..20).for_each(|_| observe(&mut speeds, [5, 100, 100, 100]));
        assert!(speeds.measured()[0] < 0.07);
    }
}
