//! Whether to run a step on the assumption that no expert reaches its capacity. Pure.
//!
//! Exact capacity makes each microbatch wait, in each layer, for the counts of all earlier microbatches in all groups.
//! Most steps fill no expert, and such a step has the same result without a capacity. So after a few steps with room to
//! spare, the hosts leave the capacity out, and compare it with the demand at the end. If any expert was above it, they
//! discard the pass and do it again with the capacity.
//!
//! Invariant: this decides only how long a step takes. All hosts start a generation with one host's state and observe the
//! same global counts, so they decide alike.

/// A step has room to spare if its busiest expert uses at most this part of the room between the mean and the capacity.
const HEADROOM_USED_MAX: f64 = 0.7;
/// So many such steps must come first. Each wrong guess doubles the number, which bounds the work that is wasted.
const CALM_STEPS_MIN: u32 = 3;
const CALM_STEPS_MAX: u32 = 96;

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub(crate) struct Speculation {
    calm_steps: u32,
    calm_steps_needed: u32,
}

impl Default for Speculation {
    fn default() -> Self {
        Self { calm_steps: 0, calm_steps_needed: CALM_STEPS_MIN }
    }
}

impl Speculation {
    pub fn expects_no_drops(&self) -> bool {
        self.calm_steps >= self.calm_steps_needed
    }

    /// Takes note of a finished step, with the greatest demand for any expert in any layer.
    pub fn observe(&mut self, demand_max: u64, demand_mean: f64, capacity: u64) {
        let is_calm = demand_max as f64 <= demand_mean + HEADROOM_USED_MAX * (capacity as f64 - demand_mean);
        self.calm_steps =
            if is_calm && demand_max <= capacity { self.calm_steps.saturating_add(1) } else { 0 };
        if self.calm_steps == 2 * CALM_STEPS_MAX {
            self.calm_steps_needed = CALM_STEPS_MIN;
        }
    }

    pub fn guessed_wrong(&mut self) {
        *self = Self { calm_steps: 0, calm_steps_needed: (2 * self.calm_steps_needed).min(CALM_STEPS_MAX) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The steps that were run without a capacity, and those of them that had to be done again.
    fn guesses(demands_max: impl Iterator<Item = u64>) -> (u32, u32) {
        let (mut speculation, mut guesses, mut wrong) = (Speculation::default(), 0, 0);
        for demand_max in demands_max {
            if speculation.expects_no_drops() {
                guesses += 1;
                if demand_max > 125 {
                    wrong += 1;
                    speculation.guessed_wrong();
                }
            }
            speculation.observe(demand_max, 100.0, 125);
        }
        (guesses, wrong)
    }

    #[test]
    fn it_guesses_only_after_steps_with_room_to_spare() {
        assert_eq!(guesses(std::iter::repeat_n(105, 100)), (97, 0));
        assert_eq!(guesses(std::iter::repeat_n(124, 100)), (0, 0));
    }

    #[test]
    fn no_period_of_sudden_drops_wastes_more_than_two_steps_in_a_hundred() {
        for period in 1..400 {
            let (_, wrong) = guesses((1..=2000).map(|step| if step % period == 0 { 200 } else { 105 }));
            assert!(wrong <= 40, "{wrong} wrong guesses with drops every {period} steps");
        }
    }
}
