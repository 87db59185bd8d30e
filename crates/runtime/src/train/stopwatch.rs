//! Where a step's time goes. Each lap is charged to one phase, so the phases add up to the wall clock.
//!
//! Time is tokio's, so that a simulator controls it. It never reaches the result of a step.

use std::time::Duration;

use tokio::time::Instant;

use super::record::Breakdown;

/// The `tracing` target of one event a lap, with the fields `phase` and `micros`, sent as the lap ends.
pub const TIMELINE_TARGET: &str = "trimtab::timeline";

/// A kind of work: a field of [`Breakdown`], in the same order.
#[derive(Clone, Copy, Debug)]
pub(super) enum Phase {
    Dense,
    Routing,
    Steering,
    Experts,
    Exchange,
    Waiting,
    Saving,
    Evaluation,
}

pub(super) struct Stopwatch {
    lap_start: Instant,
    seconds: Breakdown,
    umbrella: Option<Phase>,
}

impl Stopwatch {
    pub fn new() -> Self {
        Self { lap_start: Instant::now(), seconds: Breakdown::default(), umbrella: None }
    }

    /// Starts a lap now, charging the time since the last one to nothing.
    pub fn restart(&mut self) {
        self.lap_start = Instant::now();
    }

    /// Charges the time since the last lap to `phase`.
    pub fn lap(&mut self, phase: Phase) {
        let elapsed = self.end_lap();
        self.charge(phase, elapsed);
    }

    /// Ends a lap spent in a collective, `idle` of it with nothing to do but wait.
    pub fn lap_collective(&mut self, idle: Duration) {
        let elapsed = self.end_lap();
        let idle = idle.min(elapsed);
        self.charge(Phase::Waiting, idle);
        self.charge(Phase::Exchange, elapsed - idle);
    }

    /// Charges time that was measured elsewhere.
    pub fn charge(&mut self, phase: Phase, elapsed: Duration) {
        let part = self.umbrella.unwrap_or(phase) as usize;
        *self.seconds.parts_mut()[part] += elapsed.as_secs_f64();
        let (phase, _) = self.seconds.parts()[part];
        tracing::trace!(target: TIMELINE_TARGET, phase, micros = elapsed.as_micros() as u64);
    }

    /// While this is set, every lap goes to that phase, whatever it names.
    pub fn charge_all_to(&mut self, phase: Option<Phase>) {
        self.umbrella = phase;
    }

    pub fn seconds(&self) -> &Breakdown {
        &self.seconds
    }

    /// The time charged so far, which then starts again from nothing.
    pub fn take(&mut self) -> Breakdown {
        std::mem::take(&mut self.seconds)
    }

    fn end_lap(&mut self) -> Duration {
        let now = Instant::now();
        now - std::mem::replace(&mut self.lap_start, now)
    }
}
