//! Where a step's time goes. Each lap is charged to one phase, so the phases add up to the wall clock.
//! A host waits only while none of its waves has work.
//!
//! Time is tokio's, so that a simulator controls it. It never reaches the result of a step.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use trimtab_job::Geometry;

use super::record::Breakdown;

/// The `tracing` target of one event a lap: its `phase` began `ago_micros` ago and lasted `micros`.
pub const TIMELINE_TARGET: &str = "trimtab::timeline";

/// A kind of work: a field of [`Breakdown`], in the same order.
#[derive(Clone, Copy, Debug, PartialEq)]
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

pub(super) struct Stopwatch(Mutex<Laps>);

struct Laps {
    /// What each wave is doing, or `None` while it waits.
    by_wave: [Option<Phase>; Geometry::WAVES_MAX],
    /// The lap under way.
    phase: Option<Phase>,
    start: Instant,
    /// The processor's clock when the host began to wait.
    busy_before: Duration,
    seconds: Breakdown,
    umbrella: Option<Phase>,
    /// The processor time that the whole process has used so far.
    processor_time: fn() -> Duration,
}

impl Stopwatch {
    pub fn new() -> Self {
        Self(Mutex::new(Laps {
            by_wave: Default::default(),
            phase: None,
            start: Instant::now(),
            busy_before: Duration::ZERO,
            seconds: Breakdown::default(),
            umbrella: None,
            processor_time: Duration::default,
        }))
    }

    pub fn use_processor_clock(&mut self, processor_time: fn() -> Duration) {
        self.0.get_mut().processor_time = processor_time;
    }

    /// Starts a lap of `phase` now, charging the time since the last one to nothing.
    pub fn restart(&mut self, phase: Phase) {
        let laps = self.0.get_mut();
        (laps.phase, laps.start) = (Some(phase), Instant::now());
    }

    /// Says what the host does from now on, outside the waves.
    pub fn enter(&self, phase: Phase) {
        self.enter_wave(0, Some(phase));
    }

    /// Says what a wave does from now on; `None` if it waits.
    pub fn enter_wave(&self, wave: usize, phase: Option<Phase>) {
        let mut laps = self.0.lock();
        laps.by_wave[wave] = phase;
        let phase = laps.by_wave.iter().fold(phase, |found, &other| found.or(other));
        if phase != laps.phase {
            laps.switch_to(phase);
        }
    }

    /// Charges time that was measured elsewhere, and has just ended.
    pub fn charge(&mut self, phase: Phase, elapsed: Duration) {
        self.0.get_mut().record(phase, elapsed, elapsed);
    }

    /// While this is set, every lap goes to that phase, whatever it names.
    pub fn charge_all_to(&mut self, phase: Option<Phase>) {
        let laps = self.0.get_mut();
        laps.switch_to(laps.phase);
        laps.umbrella = phase;
    }

    /// The time charged in the laps that have ended.
    pub fn seconds(&self) -> Breakdown {
        self.0.lock().seconds
    }

    /// Ends the lap, and returns the time charged so far, which then starts again from nothing.
    pub fn take(&mut self) -> Breakdown {
        let laps = self.0.get_mut();
        laps.switch_to(None);
        std::mem::take(&mut laps.seconds)
    }
}

impl Laps {
    fn switch_to(&mut self, next: Option<Phase>) {
        let now = Instant::now();
        let length = now - std::mem::replace(&mut self.start, now);
        match std::mem::replace(&mut self.phase, next) {
            Some(phase) => self.record(phase, length, length),
            // Other threads move the bytes, so being blocked is not being idle: only the time in which the
            // whole process used no processor counts as waiting.
            None => {
                let busy = (self.processor_time)().saturating_sub(self.busy_before).min(length);
                self.record(Phase::Exchange, length, busy);
                self.record(Phase::Waiting, length - busy, length - busy);
            }
        }
        if next.is_none() {
            self.busy_before = (self.processor_time)();
        }
    }

    fn record(&mut self, phase: Phase, began_ago: Duration, length: Duration) {
        let part = self.umbrella.unwrap_or(phase) as usize;
        *self.seconds.parts_mut()[part] += length.as_secs_f64();
        let (phase, _) = self.seconds.parts()[part];
        let [ago_micros, micros] = [began_ago, length].map(|time| time.as_micros() as u64);
        tracing::trace!(target: TIMELINE_TARGET, phase, ago_micros, micros);
    }
}
