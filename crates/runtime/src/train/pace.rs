//! Work follows measured speed: each host's share of packs and blocks.
//!
//! Every host feeds the same measurements to the same arithmetic, so all agree on the shares with no further
//! talk. Shares never change a result. They stay exactly equal until some host has been clearly slow for
//! several steps, because timing noise must not unbalance equal hosts.

/// The share of a host of median speed.
const EVEN_SHARE: u32 = 1000;
/// Weight of the newest measurement. A host at half speed is noticed after four steps.
const SMOOTHING: f64 = 0.25;
/// One measurement counts as no more than this factor off the median, so a single pause is not a slow host.
const OUTLIER: f64 = 4.0;
/// Shares follow speed once the slowest host falls below the first, until it is back above the second.
const UNEVEN_BELOW: f64 = 0.7;
const EVEN_ABOVE: f64 = 0.8;
/// Even then, a host this close to the median counts as a median host.
const DEAD_BAND: f64 = 0.1;
/// Bounds a fast host's packs, and so its memory and traffic. The plan bounds its blocks.
const SHARE_MAX: f64 = 1.25;

pub(super) struct Pace {
    /// Smoothed speed over the median host's, by rank.
    speeds: Vec<f64>,
    uneven: bool,
}

impl Pace {
    pub fn new(hosts: usize) -> Self {
        Self { speeds: vec![1.0; hosts], uneven: false }
    }

    /// Takes each host's work per second in the last step, in any one unit; 0 where it measured nothing.
    pub fn observe(&mut self, rates: &[i64]) {
        let mut measured: Vec<i64> = rates.iter().copied().filter(|&rate| rate > 0).collect();
        measured.sort_unstable();
        let Some(&median) = measured.get(measured.len() / 2) else { return };
        for (speed, &rate) in self.speeds.iter_mut().zip(rates) {
            // An idle host drifts back to the median, so that it is tried again.
            let newest = if rate > 0 { rate as f64 / median as f64 } else { 1.0 };
            *speed += SMOOTHING * (newest.clamp(1.0 / OUTLIER, OUTLIER) - *speed);
        }
        let slowest = self.speeds.iter().copied().fold(1.0, f64::min);
        self.uneven = slowest < if self.uneven { EVEN_ABOVE } else { UNEVEN_BELOW };
    }

    pub fn speeds(&self) -> &[f64] {
        &self.speeds
    }

    /// Each host's share of the work, by rank; never 0.
    pub fn shares(&self) -> Vec<u32> {
        let follows = |speed: f64| self.uneven && (speed - 1.0).abs() > DEAD_BAND;
        let share = |&speed: &f64| if follows(speed) { speed.min(SHARE_MAX) } else { 1.0 };
        self.speeds.iter().map(|speed| (share(speed) * f64::from(EVEN_SHARE)) as u32).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn noise_and_single_pauses_leave_shares_equal() {
        let mut pace = Pace::new(4);
        for step in 0..100 {
            let mut rates = [100, 88, 112, 100];
            if step % 10 == 0 {
                rates[0] = 1;
            }
            pace.observe(&rates);
            assert_eq!(pace.shares(), [EVEN_SHARE; 4], "step {step}");
        }
    }

    #[test]
    fn a_slow_host_sheds_work_and_takes_it_back() {
        let mut pace = Pace::new(8);
        (0..20).for_each(|_| pace.observe(&[50, 100, 100, 100, 100, 100, 100, 100]));
        assert!(pace.shares()[0].abs_diff(EVEN_SHARE / 2) < 10, "{:?}", pace.shares());
        assert_eq!(pace.shares()[1..], [EVEN_SHARE; 7]);
        (0..5).for_each(|_| pace.observe(&[100; 8]));
        assert_eq!(pace.shares(), [EVEN_SHARE; 8]);
    }
}
