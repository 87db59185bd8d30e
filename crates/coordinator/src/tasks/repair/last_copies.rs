//! Decides which files keep a host with a notice from leaving, and in which order they are copied. No I/O.
//!
//! Invariants:
//! - A copy counts only on a host that stays, and so on none that is draining or has a notice.
//! - A file whose copy a staying stable host has confirmed is left to the repairer, so a host that only restarts moves no other.
//! - The newest steps of all jobs come before the kept, the unsaved and the other ones, and every first copy comes before any second.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::Manifest;
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::State;

/// What would become of a file if its leaving holders went now. The worst is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Risk {
    Lost,
    LeftOnSpotHosts,
    /// Its only other copy may have damage that nobody has found.
    Unconfirmed,
    /// It has been handed over once, and should have so many copies.
    ShortOf(usize),
    /// It lacks a copy that the repairer is making, since that counts none on a spot host with a notice, or on a disk that cannot sync.
    AwaitsRepair,
}

impl Risk {
    pub fn is_of_a_last_copy(self) -> bool {
        self <= Self::LeftOnSpotHosts
    }
}

/// Which step needs a file. The most urgent is first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Age {
    Newest,
    Kept,
    Unsaved,
    Older,
}

/// The least goes first. A last copy of a newer step is as urgent if a spot host has it too.
pub(super) fn urgency(risk: Risk, age: Age) -> (bool, Age, Risk) {
    (!risk.is_of_a_last_copy(), age, risk)
}

/// A file that some hosts should not leave without.
pub(super) struct AtRisk {
    pub file: FileId,
    pub risk: Risk,
    pub age: Age,
    pub leavers: Vec<HostId>,
}

/// What is known of a job's saved step.
pub(super) struct Newest {
    step: u64,
    files: BTreeSet<FileId>,
    retained_steps: BTreeSet<u64>,
    last_kept_step: Option<u64>,
}

impl Newest {
    pub fn of(manifest: &Manifest) -> Self {
        let retained_steps = manifest.retained().map(|earlier| earlier.step).collect();
        Self {
            step: manifest.step,
            files: manifest.files().cloned().collect(),
            retained_steps,
            last_kept_step: manifest.kept.last().map(|it| it.step),
        }
    }

    fn needs(&self, file: &FileId) -> bool {
        file.kind == Kind::Submission || file.step >= self.step || self.files.contains(file)
    }

    /// Whether it is the job's `known_step`, and can be read from the files that its manifest names.
    pub fn suffices(&self, known_step: u64, inventory: &Inventory) -> bool {
        self.step == known_step && self.files.iter().all(|file| !inventory.holders(file).intact.is_empty())
    }
}

/// The hosts that take the copies, whether or not they have answered. Draining ones serve only if there is no other.
pub(super) fn receivers(state: &State) -> BTreeSet<HostId> {
    let without_notice = |is_draining: bool| {
        let is_fit = |id: &&HostId| {
            (state.hosts[*id].draining == is_draining || planted(Bug::HandsOverToDrainedHosts))
                && state.session(id).is_some_and(|it| it.notice.is_none())
        };
        BTreeSet::from_iter(state.hosts.keys().filter(is_fit).cloned())
    };
    Some(without_notice(false)).filter(|hosts| !hosts.is_empty()).unwrap_or_else(|| without_notice(true))
}

/// The files whose risk the `receivers` could lower. The `inventory` must count those hosts alone.
pub(super) fn at_risk(
    state: &State,
    inventory: &Inventory,
    receivers: &BTreeSet<HostId>,
    was_handed_over: impl Fn(&FileId) -> bool,
    mut is_confirmed: impl FnMut(usize, &FileId) -> bool,
) -> Vec<AtRisk> {
    let has_stable_receiver = receivers.iter().any(|id| !state.hosts[id].is_spot());
    let has_notice = Vec::from_iter(inventory.hosts.iter().map(|it| state.notice(&it.peer.id).is_some()));
    let is_spot = |host: &usize| inventory.hosts[*host].is_spot;
    let files = inventory.jobs.values().flatten().chain(&inventory.logs);
    let judged = files.filter_map(|(file, holders)| {
        // A disk that cannot sync has no copy, and yet may be the only one with the content.
        let is_only_unsynced = holders.intact.is_empty() && holders.has_unsynced;
        let having = if is_only_unsynced { &holders.damaged } else { &holders.intact };
        let mut leavers = Vec::from_iter(having.iter().copied().filter(|&host| has_notice[host]));
        if receivers.is_empty() || leavers.is_empty() || !may_be_saved(state, file) {
            return None;
        }
        let staying = inventory.lasting_holders(file);
        let copies = state.jobs.get(&file.job).map_or(1, |it| it.record.submission.job.spec.save.copies);
        let risk = if is_only_unsynced {
            Risk::AwaitsRepair
        } else if staying.is_empty() {
            Risk::Lost
        } else if has_stable_receiver && staying.iter().all(is_spot) && !leavers.iter().all(is_spot) {
            leavers.retain(|host| !is_spot(host));
            Risk::LeftOnSpotHosts
        } else if staying.len() == 1 && !leavers.iter().all(is_spot) && !is_confirmed(staying[0], file) {
            // Spot hosts alone wait for a fresh copy instead.
            Risk::Unconfirmed
        } else if staying.len() >= copies.min(receivers.len()) {
            return None;
        } else if was_handed_over(file) {
            Risk::ShortOf(copies)
        } else {
            // A stable host may only be restarting.
            leavers.retain(is_spot);
            Some(Risk::AwaitsRepair).filter(|_| !leavers.is_empty() && file.kind != Kind::Submission)?
        };
        let leavers = leavers.into_iter().map(|host| inventory.hosts[host].peer.id.clone()).collect();
        let is_unsaved = file.kind != Kind::Submission
            && state.jobs.get(&file.job).is_some_and(|it| file.step > it.known_step());
        let age = if is_unsaved { Age::Unsaved } else { Age::Newest };
        Some(AtRisk { file: file.clone(), risk, age, leavers })
    });
    judged.collect()
}

/// A later step of a job whose record is current becomes saved only on hosts that stay, or that have a duty until it is.
fn may_be_saved(state: &State, file: &FileId) -> bool {
    match (file.kind, state.jobs.get(&file.job)) {
        (Kind::Register, _) => false,
        (Kind::Submission | Kind::Log, _) | (_, None) => true,
        (_, Some(job)) if job.record.submission.desired_state == DesiredState::Delete => false,
        (_, Some(job)) => {
            file.step <= job.known_step()
                || job.live.awaits_hand_over.as_ref().is_some_and(|it| file.step <= it.step)
                || !job.live.is_current
                || job.live.awaits_adoption
                || state.register.floor_above(&file.job, &job.record).is_some()
        }
    }
}

/// Puts the most urgent first, and small jobs before large ones. Drops what may be garbage, unless it may be a last copy. The steps of
/// the `sufficient` jobs need only the files that their manifests name.
pub(super) fn prioritize(
    files: &mut Vec<AtRisk>,
    newest: &BTreeMap<JobId, &Newest>,
    sufficient: &BTreeSet<&JobId>,
) {
    let is_of_newest_step =
        |file: &FileId| file.kind != Kind::Log && newest.get(&file.job).is_none_or(|it| it.needs(file));
    files.retain(|AtRisk { file, risk, .. }| {
        *risk <= Risk::Unconfirmed
            || is_of_newest_step(file)
            || newest.get(&file.job).is_some_and(|it| it.retained_steps.contains(&file.step))
    });
    let mut newest_bytes = BTreeMap::<JobId, u64>::new();
    for AtRisk { file, age, .. } in files.iter_mut().filter(|it| is_of_newest_step(&it.file)) {
        // Whole forms repeat the step. Only the next one can depend on them.
        let is_unnamed = |it: &&Newest| file.step == it.step && !it.files.contains(file);
        if file.kind.is_state()
            && sufficient.contains(&file.job)
            && newest.get(&file.job).is_some_and(is_unnamed)
        {
            *age = Age::Unsaved;
        } else {
            *newest_bytes.entry(file.job.clone()).or_default() += file.bytes;
        }
    }
    files.iter_mut().filter(|it| !is_of_newest_step(&it.file)).for_each(|it| {
        let is_kept = newest.get(&it.file.job).is_some_and(|job| Some(it.file.step) <= job.last_kept_step);
        it.age = if is_kept { Age::Kept } else { Age::Older };
    });
    // On a busy link a manifest may not arrive in time. Earlier state may then be needed or not, and must not delay the latest.
    let is_unplaced =
        |it: &AtRisk| it.age == Age::Newest && it.file.kind.is_state() && !newest.contains_key(&it.file.job);
    let mut latest_steps = BTreeMap::<JobId, u64>::new();
    for AtRisk { file, .. } in files.iter().filter(|it| is_unplaced(it) && it.risk.is_of_a_last_copy()) {
        let latest = latest_steps.entry(file.job.clone()).or_default();
        *latest = file.step.max(*latest);
    }
    for it in
        files.iter_mut().filter(|it| is_unplaced(it) && Some(&it.file.step) < latest_steps.get(&it.file.job))
    {
        it.age = Age::Kept;
    }
    files.sort_by_cached_key(|AtRisk { file, risk, age, .. }| {
        let job_bytes = newest_bytes.get(&file.job).copied().unwrap_or(0);
        (urgency(*risk, *age), job_bytes, file.job.clone(), Reverse(file.step))
    });
}
