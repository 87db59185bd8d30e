//! Decides which files keep a host with a notice from leaving, and in which order they are copied. No I/O.
//!
//! Invariants:
//! - A copy counts only on a host that stays, and so on none that is draining or has a notice.
//! - A file of which a staying host has confirmed a copy is left to the repairer, so a host that only restarts moves no other.
//! - The states of all jobs come first, then their kept steps, their history, the unsaved steps and the others. Every first copy comes
//!   before any second.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::Manifest;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_replication::queue::{Rank, Urgency};
use trimtab_replication::rule::{Risk, Rule};

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::State;
use crate::state::receivers::{Receivers, Tenure};

/// A file that some hosts should not leave without.
pub(super) struct AtRisk {
    pub file: FileId,
    pub risk: Risk,
    pub urgency: Urgency,
    pub leavers: Vec<HostId>,
    /// How many it should have next.
    pub copies: usize,
    /// Whether the leavers wait for a pass to copy it. That counts none on a spot host with a notice.
    pub awaits_repair: bool,
    /// Whether a leaver stops working for jobs if it would not send this in time otherwise.
    pub is_paced: bool,
}

/// What is known of a job's saved step.
pub(super) struct Newest {
    step: u64,
    state: BTreeSet<FileId>,
    history: BTreeMap<FileId, Urgency>,
    retained_steps: BTreeSet<u64>,
    last_kept_step: Option<u64>,
}

impl Newest {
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
    pub fn suffices(&self, known_step: u64, inventory: &Inventory) -> bool {
        self.step == known_step && self.state.iter().all(|file| !inventory.holders(file).intact.is_empty())
    }
}

/// Each file that hosts with a notice have and that may be saved, with those hosts.
fn on_leavers<'a>(
    state: &'a State,
    inventory: &'a Inventory,
) -> impl Iterator<Item = (&'a FileId, Vec<usize>)> {
    let has_notice = Vec::from_iter(inventory.hosts.iter().map(|it| state.notice(&it.peer.id).is_some()));
    inventory.jobs.values().flatten().chain(&inventory.logs).filter_map(move |(file, holders)| {
        // A disk that cannot sync has no copy, and yet may be the only one with the content.
        let is_only_unsynced = holders.intact.is_empty() && holders.has_unsynced;
        let having = if is_only_unsynced { &holders.damaged } else { &holders.intact };
        let leavers = Vec::from_iter(having.iter().copied().filter(|&host| has_notice[host]));
        (!leavers.is_empty() && may_be_saved(state, file)).then_some((file, leavers))
    })
}

/// The leavers that wait for a host's return, and the jobs whose files make them.
#[derive(Default)]
pub(super) struct Held {
    pub hosts: BTreeSet<HostId>,
    pub jobs: BTreeSet<JobId>,
}

/// Those with a file that only a host which is away could make safe, or a stable leaver without any state after its restart.
pub(super) fn awaiting_a_return(state: &State, inventory: &Inventory, receivers: &Receivers) -> Held {
    let tenure = |host: usize| state.hosts.get(&inventory.hosts[host].peer.id).map(|it| it.tenure());
    let holding = |is_unsafe: &dyn Fn(&FileId) -> bool| {
        let mut held = Held::default();
        for (file, leavers) in on_leavers(state, inventory).filter(|(file, _)| is_unsafe(file)) {
            held.hosts.extend(leavers.into_iter().map(|host| inventory.hosts[host].peer.id.clone()));
            held.jobs.extend(file.kind.is_state().then(|| file.job.clone()));
        }
        held
    };
    match receivers.awaited() {
        Some(awaited) => {
            holding(&|file| inventory.lasting_holders(file).into_iter().all(|it| tenure(it) < Some(awaited)))
        }
        None if receivers.present.is_empty() && !planted(Bug::CountsOnlyConnectedReceivers) => {
            let held = holding(&|file| file.kind.is_state());
            let mut stable = (0..inventory.hosts.len()).filter(|&host| tenure(host) == Some(Tenure::Stable));
            let has_a_spare = stable.any(|host| !held.hosts.contains(&inventory.hosts[host].peer.id));
            if has_a_spare { held } else { Held::default() }
        }
        None => Held::default(),
    }
}

/// The files whose risk the `receivers` could lower. The `inventory` must count those hosts alone.
pub(super) fn at_risk(
    state: &State,
    inventory: &Inventory,
    receivers: &BTreeSet<HostId>,
    was_handed_over: impl Fn(&FileId) -> bool,
    mut is_confirmed: impl FnMut(usize, &FileId) -> bool,
) -> Vec<AtRisk> {
    let stable_receivers = receivers.iter().filter(|id| !state.hosts[*id].is_spot()).count();
    let rule = |copies: usize| match stable_receivers {
        0 => Rule::on_any_hosts(copies.min(receivers.len())),
        _ => Rule::new(copies.min(receivers.len()), stable_receivers),
    };
    let is_spot = |host: &usize| inventory.hosts[*host].is_spot;
    let files = on_leavers(state, inventory).take_while(|_| !receivers.is_empty());
    let judged = files.filter_map(|(file, mut leavers)| {
        let staying = inventory.lasting_holders(file);
        let copies = state.jobs.get(&file.job).map_or(1, |it| it.record.submission.job.spec.save.copies);
        let sites = Vec::from_iter(staying.iter().map(|&host| inventory.hosts[host].site()));
        let has_a_confirmed_copy = || staying.iter().any(|&host| is_confirmed(host, file));
        let risk = rule(copies).risk(&sites, !leavers.iter().all(is_spot), has_a_confirmed_copy)?;
        let awaits_repair = risk == Risk::Short && !was_handed_over(file);
        if risk == Risk::LeftOnSpotHosts {
            leavers.retain(|host| !is_spot(host));
        } else if awaits_repair {
            // A stable host may only be restarting.
            leavers.retain(|host| is_spot(host) && file.kind != Kind::Submission);
        }
        let copies = match risk {
            Risk::Lost | Risk::LeftOnSpotHosts => 1,
            Risk::Unconfirmed => staying.len() + 1,
            Risk::Short | Risk::Misplaced => copies,
        };
        let leavers = leavers.into_iter().map(|host| inventory.hosts[host].peer.id.clone()).collect();
        let is_unsaved = file.kind != Kind::Submission
            && state.jobs.get(&file.job).is_some_and(|it| file.step > it.known_step());
        let urgency = if is_unsaved { Urgency::UnsavedStep } else { Urgency::NewestStep };
        Some(AtRisk { file: file.clone(), risk, urgency, leavers, copies, awaits_repair, is_paced: false })
    });
    judged.filter(|it| !it.leavers.is_empty()).collect()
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
pub(super) fn prioritize(
    files: &mut Vec<AtRisk>,
    newest: &BTreeMap<JobId, &Newest>,
    sufficient: &BTreeSet<&JobId>,
) {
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
