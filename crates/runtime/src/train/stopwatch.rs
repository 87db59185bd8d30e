//! Where a step's time goes. Each lap is charged to one phase, so the phases add up to the wall clock.
//!
//! Time is tokio's, so that a simulator controls it. It never reaches the result of a step.

use std::time::Duration;

use tokio::time::Instant;

use super::record::Breakdown;

/// The `tracing` target of one event a lap: its `phase` began `ago_micros` ago and lasted `micros`.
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
    /// The processor time that the whole process has used so far.
    pub processor_time: fn() -> Duration,
}

impl Stopwatch {
    pub fn new() -> Self {
        Self {
            lap_start: Instant::now(),
            seconds: Breakdown::default(),
            umbrella: None,
            processor_time: Duration::default,
        }
    }

    /// Starts a lap now, charging the time since the last one to nothing.
    pub fn restart(&mut self) {
        self.lap_start = Instant::now();
    }

    /// Charges the time since the last lap to `phase`.
    pub fn lap(&mut self, phase: Phase) {
        self.lap_until(phase, Instant::now());
    }

    /// Runs a collective and ends the lap. Other threads move its bytes, so being blocked is not being idle:
    /// only the time in which the whole process used no processor counts as waiting.
    pub async fn collective<T>(&mut self, collective: impl Future<Output = T>) -> T {
        let (start, busy_before) = (Instant::now(), (self.processor_time)());
        let outcome = collective.await;
        let (end, busy) = (Instant::now(), (self.processor_time)().saturating_sub(busy_before));
        self.lap_until(Phase::Exchange, end.min(start + busy));
        self.lap_until(Phase::Waiting, end);
        outcome
    }

    /// Charges time that was measured elsewhere, and has just ended.
    pub fn charge(&mut self, phase: Phase, elapsed: Duration) {
        self.record(phase, elapsed, elapsed);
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

    fn lap_until(&mut self, phase: Phase, end: Instant) {
        let start = std::mem::replace(&mut self.lap_start, end);
        self.record(phase, start.elapsed(), end - start);
    }

    fn record(&mut self, phase: Phase, began_ago: Duration, length: Duration) {
        let part = self.umbrella.unwrap_or(phase) as usize;
        *self.seconds.parts_mut()[part] += length.as_secs_f64();
        let (phase, _) = self.seconds.parts()[part];
        let [ago_micros, micros] = [began_ago, length].map(|time| time.as_micros() as u64);
        tracing::trace!(target: TIMELINE_TARGET, phase, ago_micros, micros);
    }
}
