//! How long a step takes, from what its busiest thread computes and its busiest link carries. Pure.
//!
//! The constants describe ordinary virtual machines. `journal/decisions/step/hiding-the-exchange.md` compares the
//! result with them.

use serde::{Deserialize, Serialize};

/// The part of the tokens' time on the link that adds to the arithmetic, even with many microbatches in flight. Weights
/// travel at the start of a step and gradients at its end, so all of their time does.
const EXPOSED_TOKEN_SHARE: f64 = 0.5;

/// The forward pass has half of the tokens' traffic and about a fifth of the arithmetic, so the link then limits it.
const BUSY_LINK_SHARE: f64 = 0.25;

/// The standard deviation of a machine's busy time from step to step, over its mean
/// (`journal/decisions/step/idle-time.md`).
const BUSY_TIME_DEVIATION: f64 = 0.1;

/// In a pipeline, a microbatch also waits for lent experts and for the slowest pair, and so takes this much longer than alone.
const QUEUEING: f64 = 1.2;

/// How fast a job's machines are.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct MachineSpeeds {
    /// What one thread reaches in matrix products while all are busy. A multiply-add counts as two.
    pub thread_flop_per_s: f64,
    /// What one machine sends while it exchanges with many others.
    pub link_bytes_per_s: f64,
}

impl MachineSpeeds {
    /// The planner assumes these. It needs only their ratio.
    pub const ORDINARY: Self = Self { thread_flop_per_s: 120e9, link_bytes_per_s: 250e6 };
}

/// What a step asks of its busiest thread and its busiest link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepWork {
    /// In matrix products.
    pub thread_flop: f64,
    /// All else that the thread does, which is mostly moving memory.
    pub thread_other_s: f64,
    /// Tokens. Where fewer bytes take as long, because they all go to a few peers, it is the bytes that a full link
    /// would carry in that time.
    pub link_token_bytes: f64,
    /// Weights and gradients, likewise.
    pub link_weight_bytes: f64,
    pub(super) passage: Passage,
}

/// One microbatch's way up and down through its group, if it meets no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Passage {
    /// What follows one another on that way.
    pub thread_flop: f64,
    pub link_bytes: f64,
    /// How many sets of hosts it passes through.
    pub depth: f64,
    /// The group's, in a step and at once.
    pub microbatches: usize,
    pub in_flight: usize,
}

impl Passage {
    /// How long a host with work for `busy_s` has none: while a pipeline fills and drains, and if too few are in flight.
    fn idle_s(&self, busy_s: f64, speeds: MachineSpeeds) -> f64 {
        let alone_s = self.thread_flop / speeds.thread_flop_per_s + self.link_bytes / speeds.link_bytes_per_s;
        let turns = self.microbatches.max(1) as f64 / self.in_flight.max(1) as f64;
        let first_s = f64::max(alone_s * (1.0 - 1.0 / self.depth.max(1.0)), alone_s - busy_s / turns);
        // A pipeline's microbatches bunch up, so each further one gains less, and hosts never stop waiting altogether.
        let turn_s = if self.depth > 1.0 {
            (QUEUEING * alone_s).hypot(busy_s / turns)
        } else {
            alone_s.max(busy_s / turns)
        };
        first_s + (turns - 1.0) * (turn_s - busy_s / turns)
    }
}

impl StepWork {
    /// Whether parts of a step wait for the links more than for the processors.
    pub(crate) fn has_busy_links(&self) -> bool {
        let speeds = MachineSpeeds::ORDINARY;
        self.link_token_bytes / speeds.link_bytes_per_s >= BUSY_LINK_SHARE * self.compute_s(speeds)
    }

    fn compute_s(&self, speeds: MachineSpeeds) -> f64 {
        self.thread_flop / speeds.thread_flop_per_s + self.thread_other_s
    }

    /// The step's estimated duration on machines that keep their speed. Plans are compared by this.
    pub fn seconds(&self, speeds: MachineSpeeds) -> f64 {
        self.seconds_on(1, speeds)
    }

    /// The same on so many real `machines`, where each step waits for whichever is slowest in it.
    pub fn seconds_on(&self, machines: usize, speeds: MachineSpeeds) -> f64 {
        let compute_s = self.compute_s(speeds);
        let [tokens_s, weights_s] =
            [self.link_token_bytes, self.link_weight_bytes].map(|bytes| bytes / speeds.link_bytes_per_s);
        // The greatest of n normal draws lies about this far above their mean.
        let late_s = compute_s * BUSY_TIME_DEVIATION * (2.0 * (machines.max(1) as f64).ln()).sqrt();
        // A host that waits for its tokens waits for the slowest machine at the same time.
        let busy_s = compute_s.max(tokens_s) + late_s.max(EXPOSED_TOKEN_SHARE * compute_s.min(tokens_s));
        busy_s + self.passage.idle_s(busy_s, speeds) + weights_s
    }
}
