//! Work follows measured speed: each host's share of the packs and of the blocks.
//!
//! Every host feeds the same measurements to the same arithmetic, so all agree on the shares with no further
//! talk. Shares never change a result. Packs follow speed freely. Blocks are the *load* that is promised to be
//! even, so their shares stay exactly equal until some host has been clearly slow for several steps.

/// The share of a host of median speed.
const EVEN_SHARE: u32 = 1000;
/// Weight of the newest measurement. A host at half speed is noticed after four steps.
const SMOOTHING: f64 = 0.25;
/// One measurement counts as at most this factor off the host's usual speed: a single pause is not slowness.
const OUTLIER: f64 = 4.0;
/// A host this close to the median counts as a median host.
const DEAD_BAND: f64 = 0.06;
/// Blocks follow speed once the slowest host falls below this much of the mean...
const UNEVEN_BELOW: f64 = 0.72;
/// ...until it is back above this.
const EVEN_ABOVE: f64 = 0.82;
/// Bounds a fast host's packs, and so its memory and traffic. The plan bounds its blocks.
const PACK_SPEED_MAX: f64 = 1.25;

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
            *speed += SMOOTHING * (newest.clamp(*speed / OUTLIER, *speed * OUTLIER) - *speed);
        }
        let mean = self.speeds.iter().sum::<f64>() / self.speeds.len() as f64;
        let bar = mean * if self.uneven { EVEN_ABOVE } else { UNEVEN_BELOW };
        self.uneven = self.speeds.iter().any(|&speed| speed < bar);
    }

    pub fn speeds(&self) -> &[f64] {
        &self.speeds
    }

    /// Each host's share of the packs, by rank; never 0.
    pub fn pack_shares(&self) -> Vec<u32> {
        self.speeds.iter().map(|speed| share(speed.min(PACK_SPEED_MAX))).collect()
    }

    /// Each host's share of the blocks, by rank; never 0.
    pub fn block_shares(&self) -> Vec<u32> {
        self.speeds.iter().map(|&speed| if self.uneven { share(speed) } else { EVEN_SHARE }).collect()
    }
}

fn share(speed: f64) -> u32 {
    if (speed - 1.0).abs() < DEAD_BAND { EVEN_SHARE } else { (speed * f64::from(EVEN_SHARE)).ceil() as u32 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_differences_and_single_pauses_leave_loads_equal() {
        let mut pace = Pace::new(4);
        for step in 0..100 {
            let mut rates = [100, 88, 112, 100];
            if step % 10 == 0 {
                rates[0] = 1;
            }
            pace.observe(&rates);
            assert_eq!(pace.block_shares(), [EVEN_SHARE; 4], "step {step}");
        }
        assert!(pace.pack_shares()[1] < EVEN_SHARE && pace.pack_shares()[2] > EVEN_SHARE);
    }

    #[test]
    fn a_slow_host_sheds_work_and_takes_it_back() {
        let mut pace = Pace::new(8);
        (0..20).for_each(|_| pace.observe(&[50, 100, 100, 100, 100, 100, 100, 100]));
        for shares in [pace.pack_shares(), pace.block_shares()] {
            assert!(shares[0].abs_diff(EVEN_SHARE / 2) < 10, "{shares:?}");
            assert_eq!(shares[1..], [EVEN_SHARE; 7]);
        }
        (0..10).for_each(|_| pace.observe(&[100; 8]));
        assert_eq!([pace.pack_shares(), pace.block_shares()], [[EVEN_SHARE; 8]; 2]);
    }

    #[test]
    fn a_crawling_host_shows_its_true_speed() {
        let mut pace = Pace::new(4);
        (0..20).for_each(|_| pace.observe(&[5, 100, 100, 100]));
        assert!(pace.speeds()[0] < 0.07);
    }
}
