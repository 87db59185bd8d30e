//! The hosts' recent measurements, added up. No I/O and no clock.
//!
//! Invariant: only the last [`WINDOW`] is kept, so a host is judged by how it is now. [`BusySpells`] only excuse others.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_net::Traffic;
use trimtab_protocol::vitals::{Pulse, Usage, VITALS_EVERY, Vitals};

pub(crate) const WINDOW: Duration = Duration::from_secs(5);
/// A timer that is late by less than this only shows a busy machine.
const STOP_MIN: Duration = Duration::from_millis(500);
/// A computation that gets less than this share of one core is waiting for something else.
const BLOCKED_BELOW: f64 = 0.05;

/// A disk that is busy for more of one measurement than this has had no break in it.
const BUSY_THROUGHOUT: f64 = 0.85;
pub(super) const SPELLS_KEPT_FOR: Duration = Duration::from_secs(60);

/// Values with the times at which they arrived.
pub(super) struct Recent<T>(VecDeque<(Instant, T)>);

impl<T> Default for Recent<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Recent<T> {
    pub fn push(&mut self, now: Instant, value: T) {
        self.0.drain(..self.0.partition_point(|(at, _)| now - *at > WINDOW));
        self.0.push_back((now, value));
    }

    pub fn iter(&self, now: Instant) -> impl Iterator<Item = &T> + Clone {
        self.with_ages(now).map(|(_, value)| value)
    }

    fn with_ages(&self, now: Instant) -> impl Iterator<Item = (Duration, &T)> + Clone {
        self.0.iter().map(move |(at, value)| (now - *at, value)).filter(|(age, _)| *age <= WINDOW)
    }
}

/// The bytes that one link has carried out and in during each of the last seconds, newest first.
#[derive(Default)]
pub(super) struct Carried([[f64; 2]; WINDOW.as_secs() as usize + 1]);

impl Carried {
    /// Spreads a measurement over the time that it covers.
    fn add(&mut self, age: Duration, elapsed: Duration, traffic: Traffic) {
        let (from_s, to_s) = (age.as_secs_f64(), (age + elapsed).as_secs_f64());
        for (second, [sent, received]) in (0..).map(f64::from).zip(&mut self.0) {
            let share = ((to_s.min(second + 1.0) - from_s.max(second)) / (to_s - from_s)).max(0.0);
            *sent += share * traffic.sent_bytes as f64;
            *received += share * traffic.received_bytes as f64;
        }
    }

    /// The most in either direction, at about the time of a round trip that was reported so long ago.
    pub fn bytes_per_s_around(&self, age: Duration) -> f64 {
        self.0.iter().skip(age.as_secs() as usize).take(3).flatten().copied().fold(0.0, f64::max)
    }

    pub fn peak_bytes_per_s(&self) -> f64 {
        self.0.iter().flatten().copied().fold(0.0, f64::max)
    }
}

/// A [`Usage`] as shares of the time that was measured.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    pub busy_share: f64,
    pub seconds_per_call: f64,
    /// The same in the one measurement in which it was highest.
    pub peak_seconds_per_call: f64,
    pub total_s: f64,
    pub stopped_share: f64,
}

impl Load {
    /// Takes each measurement's length, the time for which the process was stopped, and the usage.
    fn of(measurements: impl Iterator<Item = (Duration, Duration, Usage)>) -> Self {
        let (mut elapsed, mut stopped, mut sum) = (Duration::ZERO, Duration::ZERO, Usage::default());
        let per_call_s = |usage: Usage| usage.total.as_secs_f64() / usage.finished_calls.max(1) as f64;
        let mut peak_seconds_per_call: f64 = 0.0;
        for (length, late, usage) in measurements {
            let stop = if late >= STOP_MIN { late } else { Duration::ZERO };
            let usage = without_stop(usage, stop);
            peak_seconds_per_call = peak_seconds_per_call.max(per_call_s(usage));
            elapsed += length;
            stopped += stop;
            sum.busy += usage.busy;
            sum.total += usage.total;
            sum.finished_calls += usage.finished_calls;
        }
        let share = |part: Duration| part.div_duration_f64(elapsed.max(VITALS_EVERY));
        Self {
            busy_share: share(sum.busy),
            seconds_per_call: per_call_s(sum),
            peak_seconds_per_call,
            total_s: sum.total.as_secs_f64(),
            stopped_share: share(stopped),
        }
    }
}

/// Calls that were under way while their process stood still say nothing of its disk or its processor for that time.
fn without_stop(usage: Usage, stop: Duration) -> Usage {
    if stop.is_zero() || usage.busy.is_zero() {
        return usage;
    }
    let busy = usage.busy.saturating_sub(stop);
    Usage { busy, total: usage.total.mul_f64(busy.div_duration_f64(usage.busy)), ..usage }
}

/// The stretches of time in which a disk was busy without a break.
#[derive(Default)]
pub(super) struct BusySpells {
    current: Duration,
    /// When the longest recent one ended, and its length.
    longest: Option<(Instant, Duration)>,
}

impl BusySpells {
    fn note(&mut self, now: Instant, elapsed: Duration, disk: Usage) {
        let is_busy = disk.busy >= elapsed.mul_f64(BUSY_THROUGHOUT);
        self.current = if is_busy { self.current + elapsed } else { Duration::ZERO };
        if self.current >= self.longest(now) {
            self.longest = Some((now, self.current));
        }
    }

    pub fn longest(&self, now: Instant) -> Duration {
        self.longest.filter(|(at, _)| now - *at <= SPELLS_KEPT_FOR).map_or(Duration::ZERO, |(_, it)| it)
    }
}

/// A host's heartbeats.
#[derive(Default)]
pub(crate) struct Pulses {
    recent: Recent<Pulse>,
    pub stopped_at: Option<Instant>,
    /// See [`Pulse::sync`].
    pub(super) sync: Duration,
    pub(super) disk_spells: BusySpells,
}

impl Pulses {
    pub fn note(&mut self, now: Instant, pulse: Pulse) {
        if pulse.stopped >= STOP_MIN {
            self.stopped_at = Some(now);
        }
        self.sync = pulse.sync;
        self.disk_spells.note(now, pulse.elapsed, pulse.disk);
        self.recent.push(now, pulse);
    }

    pub(super) fn add_traffic(&self, now: Instant, to: &mut Carried) {
        self.recent.with_ages(now).for_each(|(age, pulse)| to.add(age, pulse.elapsed, pulse.traffic));
    }

    pub(super) fn disk(&self, now: Instant) -> Load {
        Load::of(self.recent.iter(now).map(|pulse| (pulse.elapsed, pulse.stopped, pulse.disk)))
    }
}

/// One host's work for one generation.
#[derive(Default)]
pub(super) struct Work {
    recent: Recent<Vitals>,
    /// Whether it has loaded its model and its part of the saved step.
    pub has_begun: bool,
    /// The latest time after which it is known to have finished a computation.
    pub worked_at: Option<Instant>,
    /// For how long it has been computing without finishing anything.
    pub unfinished_for: Duration,
    /// Likewise, and without using a processor.
    pub blocked_for: Duration,
    /// For how long the thread that reads the data has been blocked.
    pub poll_blocked_for: Duration,
    /// For how long it has waited for its Python to start.
    pub python_blocked_for: Duration,
    /// For how long it has neither computed, nor used its disk, nor written to a host outside the job.
    pub idle_for: Duration,
    /// Likewise, and without hearing from the hosts whose files it reads or writes.
    unmoved_for: Duration,
    /// For how long it has sent no vitals. It counts looks, so the leader's own pauses are left out.
    pub silent_for: Duration,
    pub is_building_model: bool,
    /// Whether it computed during its latest measurement, and did not only pass messages.
    pub uses_processor: bool,
    pub progress: trimtab_job::StepProgress,
    pub disk_spells: BusySpells,
}

impl Work {
    pub fn note(&mut self, now: Instant, vitals: Vitals) {
        let Vitals { elapsed, stopped, compute, processor, is_poll_blocked, .. } = vitals;
        self.has_begun |= !compute.busy.is_zero() || compute.finished_calls > 0;
        if compute.finished_calls > 0 {
            self.worked_at = now.checked_sub(elapsed);
        }
        let is_unfinished = compute.finished_calls == 0 && !compute.busy.is_zero();
        (self.uses_processor, self.progress) = (processor >= elapsed.mul_f64(BLOCKED_BELOW), vitals.progress);
        let is_blocked = is_unfinished && !self.uses_processor;
        // The time for which the whole process was frozen is not the computation's.
        let ran_for = elapsed.saturating_sub(stopped);
        self.unfinished_for = if is_unfinished { self.unfinished_for + ran_for } else { Duration::ZERO };
        self.blocked_for = if is_blocked { self.blocked_for + ran_for } else { Duration::ZERO };
        self.poll_blocked_for =
            if is_poll_blocked { self.poll_blocked_for + ran_for } else { Duration::ZERO };
        self.python_blocked_for =
            if vitals.is_starting_python { self.python_blocked_for + ran_for } else { Duration::ZERO };
        let writes = vitals.outside_writes.iter().map(|(_, usage)| usage);
        let is_idle = [&compute, &vitals.disk].into_iter().chain(writes).all(|it| *it == Usage::default());
        self.idle_for = if is_idle { self.idle_for + ran_for } else { Duration::ZERO };
        let has_built_model = std::mem::replace(&mut self.is_building_model, vitals.is_building_model)
            && !vitals.is_building_model;
        let has_moved = !is_idle || vitals.has_heard_files || has_built_model;
        self.unmoved_for = if has_moved { Duration::ZERO } else { self.unmoved_for + ran_for };
        self.silent_for = Duration::ZERO;
        self.disk_spells.note(now, elapsed, vitals.disk);
        self.recent.push(now, vitals);
    }

    /// For how long it has shown no progress of any kind. A host that says nothing shows none.
    pub fn without_progress_for(&self) -> Duration {
        self.unmoved_for + self.silent_for.saturating_sub(VITALS_EVERY)
    }

    pub fn compute(&self, now: Instant) -> Load {
        Load::of(self.recent.iter(now).map(|vitals| (vitals.elapsed, vitals.stopped, vitals.compute)))
    }

    /// Adds the job's own use of the disk to what its host has seen. The two often take turns, so their shares add up.
    pub fn disk(&self, now: Instant, of_host: Load) -> Load {
        let own = Load::of(self.recent.iter(now).map(|vitals| (vitals.elapsed, vitals.stopped, vitals.disk)));
        Load {
            busy_share: (of_host.busy_share + own.busy_share).min(1.0),
            seconds_per_call: of_host.seconds_per_call.max(own.seconds_per_call),
            peak_seconds_per_call: of_host.peak_seconds_per_call.max(own.peak_seconds_per_call),
            total_s: of_host.total_s + own.total_s,
            ..of_host
        }
    }

    /// How long a sync takes on its disk. Either the job's process or its `host` may be the only one that has one under way.
    pub fn sync_s(&self, now: Instant, host: &Pulses) -> f64 {
        self.recent.iter(now).last().map_or(host.sync, |vitals| vitals.sync.max(host.sync)).as_secs_f64()
    }

    /// Its writes to a `holder` that does not train the job.
    pub fn writes_to(&self, now: Instant, holder: &HostId) -> Load {
        Load::of(self.recent.iter(now).filter_map(|vitals| {
            let (_, usage) = vitals.outside_writes.iter().find(|(id, _)| id == holder)?;
            Some((vitals.elapsed, vitals.stopped, *usage))
        }))
    }

    pub fn stopped_for(&self, now: Instant) -> Duration {
        self.recent.iter(now).map(|vitals| vitals.stopped).filter(|late| *late >= STOP_MIN).sum()
    }

    /// How late its timer and that of its `host` have been on average.
    pub fn timer_lag_s(&self, now: Instant, host: &Pulses) -> f64 {
        let lags =
            self.recent.iter(now).map(|it| it.stopped).chain(host.recent.iter(now).map(|it| it.stopped));
        let lags_s = lags.map(|lag| lag.as_secs_f64());
        lags_s.clone().sum::<f64>() / lags_s.count().max(1) as f64
    }

    pub fn processor_s(&self, now: Instant) -> f64 {
        self.recent.iter(now).map(|vitals| vitals.processor.as_secs_f64()).sum()
    }

    pub fn has_finished_anything(&self, now: Instant) -> bool {
        self.recent.iter(now).any(|vitals| vitals.compute.finished_calls > 0)
    }

    /// Whether it computed nothing during its latest measurement.
    pub fn is_waiting(&self, now: Instant) -> bool {
        self.recent.iter(now).last().is_some_and(|vitals| vitals.compute == Usage::default())
    }

    pub fn add_traffic(&self, now: Instant, to: &mut Carried) {
        self.recent.with_ages(now).for_each(|(age, vitals)| to.add(age, vitals.elapsed, vitals.traffic));
    }

    /// How long ago each was reported, with its peer and its seconds.
    pub fn round_trips(&self, now: Instant) -> impl Iterator<Item = (Duration, (usize, f64))> {
        self.recent.with_ages(now).flat_map(|(age, vitals)| {
            vitals.round_trips.iter().map(move |(peer, took)| (age, (*peer, took.as_secs_f64())))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_counts_whichever_process_waits_for_it() {
        for times in [[0, 9], [9, 0]] {
            let ([own, of_host], now) = (times.map(Duration::from_secs), Instant::now());
            let mut work = Work::default();
            work.note(now, Vitals { sync: own, ..Vitals::default() });
            assert_eq!(work.sync_s(now, &Pulses { sync: of_host, ..Pulses::default() }), 9.0);
        }
    }

    #[test]
    fn a_disk_is_not_slow_for_the_time_that_its_process_stood_still() {
        let [length, stop, busy] = [7500, 7000, 7050].map(Duration::from_millis);
        let usage = Usage { busy, total: 2 * busy, finished_calls: 2 };
        let [stopped, slow] =
            [stop, Duration::ZERO].map(|late| Load::of([(length, late, usage)].into_iter()));
        assert!(stopped.busy_share < 0.01 && stopped.seconds_per_call < 0.06 && stopped.stopped_share > 0.9);
        assert!(slow.busy_share > 0.9 && slow.seconds_per_call > 7.0);
    }
}
