//! The list of promises, and what a job file makes of them.

use std::collections::BTreeMap;
use std::fmt;

use trimtab_balance::Overflow;
use trimtab_job::JobSpec;

use super::{Dropped, Rerouted, Step};

/// What the system promises its clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Steps come in order without gaps, and no answer is older than one that came before it was asked for.
    NeverGoesBack,
    /// A step that was shown stays as it was shown. One that was shown while unsaved does not.
    NeverChanges,
    /// Every file of an announced step is on `save.copies` disks, and lost copies are made again.
    EnoughCopies,
    /// Every assignment is processed once or dropped, and exactly those past capacity are rerouted or dropped.
    TokensAddUp,
    /// The drop log names each dropped assignment once, with a reason, and each rerouted one.
    DropsMatchLog,
    /// Every step equals that of a run without faults on one host.
    SameAsCleanRun,
    /// In no window does a host process more than 1.3 times the mean.
    HostsLevel,
    /// Steps are saved again within 30 seconds of a fault, and hosts that return are taken back in.
    Recovers,
    /// Once the faults end, the job reaches its last step.
    Finishes,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// The evidence.
    pub detail: String,
}

impl Promise {
    pub(crate) fn broken(self, detail: String) -> Violation {
        Violation { promise: self, detail }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

/// What the job file and a clean run say must happen.
#[derive(Clone, Debug)]
pub struct Expected {
    /// Whether the job asks for pipeline stages or whole layers.
    pub may_be_pipelined: bool,
    /// The fewest hosts that one of several replica groups may have.
    pub group_size_min: usize,
    /// The step that the job must reach.
    pub last_step: u64,
    /// Experts that each token chooses.
    pub top_k: u64,
    /// `balance.capacity_factor`.
    pub capacity_factor: f64,
    /// Whether `balance.overflow` is `reroute`.
    pub reroutes: bool,
    /// Whether a token may use only some groups of experts, and so be dropped while others have room.
    pub limits_groups: bool,
    /// `save.copies`.
    pub copies: usize,
    /// The clean run's records, from step 1 to the newest in the history; `None` skips the comparison.
    pub clean_steps: Option<Vec<Step>>,
    /// The clean run's drop log, if it was fetched.
    pub clean_drops: Option<(Vec<Dropped>, Vec<Rerouted>)>,
}

impl Expected {
    /// What follows from the job file alone.
    pub fn of(spec: &JobSpec) -> Self {
        Self {
            may_be_pipelined: spec.parallelism.pipeline_stages > Some(1)
                || spec.parallelism.whole_layers == Some(true),
            group_size_min: spec.parallelism.expert_parallel_size.unwrap_or(1),
            last_step: spec.steps,
            top_k: spec.model.top_k as u64,
            capacity_factor: spec.balance.capacity_factor,
            reroutes: spec.balance.overflow == Overflow::Reroute,
            limits_groups: spec.group_limit().is_some(),
            copies: spec.save.copies,
            clean_steps: None,
            clean_drops: None,
        }
    }
}

/// Each step as it was first shown to anyone.
pub(super) type Sightings<'a> = BTreeMap<u64, &'a Step>;
