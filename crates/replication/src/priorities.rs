//! The order in which the files of hosts with a notice are sent.
//!
//! Invariant: the states of all jobs come first, then their history and their kept steps, then the unsaved steps and the others.
//! Every first copy comes before any second.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::Manifest;
use trimtab_checkpoint::{HostId, JobId};

use crate::queue::{Rank, Urgency};
use crate::rule::Risk;

/// A file that some hosts should not leave without.
pub struct AtRisk {
    /// Its name.
    pub file: FileId,
    /// What it lacks on the hosts that stay.
    pub risk: Risk,
    /// What it is needed for.
    pub urgency: Urgency,
    /// The holders that wait for it.
    pub leavers: Vec<HostId>,
    /// How many it should have next.
    pub copies: usize,
    /// Whether the leavers wait for a pass to copy it. That counts none on a spot host with a notice.
    pub awaits_repair: bool,
    /// Whether a leaver stops working for jobs if it would not send this in time otherwise.
    pub is_paced: bool,
}

impl AtRisk {
    /// One that is to get a first copy.
    pub fn new(file: FileId, risk: Risk, urgency: Urgency) -> Self {
        Self { file, risk, urgency, leavers: Vec::new(), copies: 1, awaits_repair: false, is_paced: false }
    }
}

/// What is known of a job's saved step.
pub struct Newest {
    /// Its number.
    pub step: u64,
    state: BTreeSet<FileId>,
    history: BTreeMap<FileId, Urgency>,
    retained_steps: BTreeSet<u64>,
    last_kept_step: Option<u64>,
}

impl Newest {
    /// By its `manifest`.
    pub fn of(manifest: &Manifest) -> Self {
        let retained_steps = manifest.retained().map(|earlier| earlier.step).collect();
        let open = manifest.history_files().map(|file| (file.clone(), Urgency::OpenHistory));
        let closed = manifest.closed_history_files().map(|file| (file.clone(), Urgency::KeptHistory));
        Self {
            step: manifest.step,
            state: manifest.shard_files().cloned().collect(),
            history: open.chain(closed).collect(),
            retained_steps,
            last_kept_step: manifest.kept.last().map(|it| it.step),
        }
    }

    /// Whether it is the job's `known_step`, and can be read from the files that its manifest names.
    pub fn suffices(&self, known_step: u64, exists: impl Fn(&FileId) -> bool) -> bool {
        self.step == known_step && self.state.iter().all(exists)
    }
}

/// What a file that may belong to a saved step is needed for, by its `job`'s manifest or else by its name. `None` if it may be garbage.
fn urgency_of(file: &FileId, job: Option<&Newest>, is_sufficient: bool) -> Option<Urgency> {
    let is_history = matches!(file.kind, Kind::Records | Kind::Drops);
    let is_late = |urgency| if planted(Bug::HandsHistoryOverFirst) { Urgency::NewestStep } else { urgency };
    match (file.kind, job) {
        (Kind::Submission, _) => Some(Urgency::NewestStep),
        (Kind::Log, _) => Some(Urgency::KeptHistory),
        (_, None) => Some(if is_history { is_late(Urgency::KeptHistory) } else { Urgency::NewestStep }),
        (_, Some(job)) if is_history => job
            .history
            .get(file)
            .copied()
            .or((file.step >= job.step).then_some(Urgency::OpenHistory))
            .map(is_late),
        (_, Some(job)) if job.state.contains(file) => Some(Urgency::NewestStep),
        // Whole forms repeat the step. Only the next one can depend on them.
        (kind, Some(job)) if kind.is_state() && file.step == job.step && is_sufficient => {
            Some(Urgency::UnsavedStep)
        }
        (_, Some(job)) => (file.step >= job.step).then_some(Urgency::NewestStep),
    }
}

/// Puts the most urgent first, and small jobs before large ones. Drops what may be garbage, unless it may be a last copy. The steps of
/// the `sufficient` jobs need only the files that their manifests name.
pub fn prioritize(files: &mut Vec<AtRisk>, newest: &BTreeMap<JobId, &Newest>, sufficient: &BTreeSet<&JobId>) {
    files.retain_mut(|AtRisk { file, risk, urgency, .. }| {
        let job = newest.get(&file.job).copied();
        let needed_for = urgency_of(file, job, sufficient.contains(&file.job));
        if *urgency != Urgency::UnsavedStep {
            let is_kept = job.is_some_and(|it| Some(file.step) <= it.last_kept_step);
            *urgency = needed_for.unwrap_or(if is_kept { Urgency::KeptStep } else { Urgency::EarlierStep });
        }
        *risk <= Risk::Unconfirmed
            || needed_for.is_some()
            || job.is_some_and(|it| it.retained_steps.contains(&file.step))
    });
    // Neither could be computed again, so whichever of a job's history and its kept steps is smaller goes first.
    let bytes_of = |urgency: Urgency| {
        let mut bytes = BTreeMap::<JobId, u64>::new();
        for it in files.iter().filter(|it| it.urgency == urgency) {
            *bytes.entry(it.file.job.clone()).or_default() += it.file.bytes;
        }
        bytes
    };
    let [newest_bytes, kept_bytes, history_bytes] =
        [Urgency::NewestStep, Urgency::KeptStep, Urgency::KeptHistory].map(bytes_of);
    for AtRisk { file, urgency, .. } in files.iter_mut().filter(|it| it.urgency == Urgency::KeptHistory) {
        if history_bytes.get(&file.job) < kept_bytes.get(&file.job) {
            *urgency = Urgency::OpenHistory;
        }
    }
    // On a busy link a manifest may not arrive in time. Earlier state may then be needed or not, and must not delay the latest.
    let is_unplaced = |it: &AtRisk| {
        it.urgency == Urgency::NewestStep && it.file.kind.is_state() && !newest.contains_key(&it.file.job)
    };
    let mut latest_steps = BTreeMap::<JobId, u64>::new();
    for AtRisk { file, .. } in files.iter().filter(|it| is_unplaced(it) && it.risk.is_of_a_last_copy()) {
        let latest = latest_steps.entry(file.job.clone()).or_default();
        *latest = file.step.max(*latest);
    }
    for it in
        files.iter_mut().filter(|it| is_unplaced(it) && Some(&it.file.step) < latest_steps.get(&it.file.job))
    {
        it.urgency = Urgency::KeptStep;
    }
    files.sort_by_cached_key(|&AtRisk { ref file, risk, urgency, .. }| {
        let job_bytes = newest_bytes.get(&file.job).copied().unwrap_or(0);
        // All of the newest step is needed. If its largest files go first, no link idles at the end.
        let step = if urgency == Urgency::NewestStep { 0 } else { file.step };
        (Rank::new(risk, urgency, job_bytes), file.job.clone(), Reverse((step, file.bytes)))
    });
}
