//! Finds spikes in a job's training loss. Pure. It only reports them, and so never changes the result.
//!
//! The loss is compared with the lowest that its running mean has been, since a mean that followed it up would hide a slow rise.
//! journal/decisions/step/loss-spikes.md has the measurements behind the constants.

use serde::{Deserialize, Serialize};

/// The loss is averaged over about so many steps, and its change from one step to the next over the second number.
const LEVEL_STEPS: u32 = 8;
const NOISE_STEPS: u32 = 32;
/// A spike passes the usual loss by so many of those changes, by this part of it, and by so many nats.
const RISE_OVER_NOISE_MIN: f64 = 6.0;
const RISE_SHARE_MIN: f64 = 0.1;
const RISE_NATS_MIN: f64 = 0.1;
/// The part that holds for the first [`LEVEL_STEPS`], which say little about the noise.
const EARLY_RISE_SHARE_MIN: f64 = 0.5;

/// Steps whose training loss was far above the usual.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Spike {
    /// The first of them.
    pub first_step: u64,
    /// The last of them, once the loss has come back or the data has changed.
    pub last_step: Option<u64>,
    /// The loss before them.
    pub usual_loss: f64,
    /// The highest loss among them.
    pub peak_loss: f64,
    /// A step from before them that is kept, for a fork or an export.
    pub kept_step: Option<u64>,
}

impl std::fmt::Display for Spike {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { first_step, usual_loss, peak_loss, .. } = self;
        write!(formatter, "the loss spiked from {usual_loss:.2} to {peak_loss:.2} ")?;
        match self.last_step {
            Some(last_step) => write!(formatter, "in steps {first_step} to {last_step}"),
            None => write!(formatter, "from step {first_step} on, and has not come back"),
        }?;
        match self.kept_step {
            Some(step) => write!(formatter, "; step {step} is kept"),
            None => write!(formatter, "; no step from before it is kept"),
        }
    }
}

/// All that is remembered of a job's losses.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LossWatch {
    /// The steps that the means have taken in.
    steps: u32,
    last_loss: f64,
    level: f64,
    lowest_level: f64,
    noise: f64,
    /// The latest spike.
    pub spike: Option<Spike>,
}

impl LossWatch {
    /// Takes in the next step. One with `new_data` is compared with nothing before it.
    pub fn observe(&mut self, step: u64, loss: f64, has_new_data: bool) {
        if has_new_data {
            self.end_spike(step);
            self.steps = 0;
        }
        // A step without targets has no loss.
        if loss == 0.0 {
            return;
        }
        let share = if self.steps < LEVEL_STEPS { EARLY_RISE_SHARE_MIN } else { RISE_SHARE_MIN };
        let rise_min = (RISE_OVER_NOISE_MIN * self.noise).max(share * self.lowest_level).max(RISE_NATS_MIN);
        let (usual_loss, rise) = (self.lowest_level, loss - self.lowest_level);
        match self.spike.as_mut().filter(|spike| spike.last_step.is_none()) {
            Some(spike) if rise > rise_min / 2.0 => spike.peak_loss = spike.peak_loss.max(loss),
            None if self.steps > 0 && rise > rise_min => {
                let (last_step, kept_step) = (None, None);
                self.spike =
                    Some(Spike { first_step: step, last_step, usual_loss, peak_loss: loss, kept_step });
            }
            _ => {
                self.end_spike(step);
                self.take_in(loss);
            }
        }
    }

    fn end_spike(&mut self, next_step: u64) {
        self.spike.iter_mut().for_each(|spike| spike.last_step = spike.last_step.or(Some(next_step - 1)));
    }

    fn take_in(&mut self, loss: f64) {
        if self.steps == 0 {
            (self.level, self.lowest_level, self.noise) = (loss, loss, 0.0);
        } else {
            self.noise +=
                ((loss - self.last_loss).abs() - self.noise) / f64::from(self.steps.min(NOISE_STEPS));
            self.level += (loss - self.level) / f64::from(LEVEL_STEPS.min(self.steps + 1));
            self.lowest_level = self.lowest_level.min(self.level);
        }
        (self.steps, self.last_loss) = (self.steps + 1, loss);
    }
}

#[cfg(test)]
mod tests {
    use trimtab_numerics::Random;

    use super::*;

    /// A noisy curve that falls from 9 to 3, with `rise` on top.
    fn watch(new_data_step: u64, rise: impl Fn(u64) -> f64) -> Option<Spike> {
        let mut watch = LossWatch::default();
        for step in 1..=2000 {
            let noise = Random::new(1, "loss").below(step, 1000) as f64 / 5000.0;
            let loss = 3.0 + 60.0 / (step + 9) as f64 + noise + rise(step);
            watch.observe(step, if step % 97 == 0 { 0.0 } else { loss }, step == new_data_step);
        }
        watch.spike
    }

    #[test]
    fn neither_noise_nor_harder_data_is_a_spike() {
        assert_eq!(watch(0, |_| 0.0), None);
        assert_eq!(watch(500, |step| if step >= 500 { 2.0 } else { 0.0 }), None);
    }

    #[test]
    fn a_sudden_rise_is_found_with_its_end_and_so_is_a_slow_one() {
        let sudden = watch(0, |step| if (500..504).contains(&step) { 2.0 } else { 0.0 }).unwrap();
        assert_eq!((sudden.first_step, sudden.last_step), (500, Some(503)));
        let slow = watch(0, |step| step.saturating_sub(500) as f64 / 200.0).unwrap();
        assert!((500..650).contains(&slow.first_step) && slow.last_step.is_none() && slow.peak_loss > 10.0);
    }
}
