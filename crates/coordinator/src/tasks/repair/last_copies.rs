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
use trimtab_replication::queue::{Rank, Urgency};
use trimtab_replication::rule::{Risk, Rule};

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::State;

/// A file that some hosts should not leave without.
pub(super) struct AtRisk {
    pub file: FileId,
    pub risk: Risk,
    pub urgency: Urgency,
    pub leavers: Vec<HostId>,
    /// How many it should have next.
    pub copies: usize,
    /// Whether the leavers wait for a pass to copy it. That counts none on a spot host with a notice, or on a disk that cannot sync.
    pub awaits_repair: bool,
    /// Whether a leaver stops working for jobs if it would not send this in time otherwise.
    pub is_paced: bool,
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
    let stable_receivers = receivers.iter().filter(|id| !state.hosts[*id].is_spot()).count();
    let rule = |copies: usize| match stable_receivers {
        0 => Rule::on_any_hosts(copies.min(receivers.len())),
        _ => Rule::new(copies.min(receivers.len()), stable_receivers),
    };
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
        let sites = Vec::from_iter(staying.iter().map(|&host| inventory.hosts[host].site()));
        let risk = match is_only_unsynced {
            true => Risk::Short,
            false => {
                rule(copies).risk(&sites, !leavers.iter().all(is_spot), || is_confirmed(staying[0], file))?
            }
        };
        let awaits_repair = is_only_unsynced || risk == Risk::Short && !was_handed_over(file);
        if risk == Risk::LeftOnSpotHosts {
            leavers.retain(|host| !is_spot(host));
        } else if awaits_repair && !is_only_unsynced {
            // A stable host may only be restarting.
            leavers.retain(|host| is_spot(host) && file.kind != Kind::Submission);
        }
        let copies = match risk {
            Risk::Lost | Risk::LeftOnSpotHosts => 1,
            Risk::Unconfirmed => 2,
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
    for AtRisk { file, urgency, .. } in files.iter_mut().filter(|it| is_of_newest_step(&it.file)) {
        // Whole forms repeat the step. Only the next one can depend on them.
        let is_unnamed = |it: &&Newest| file.step == it.step && !it.files.contains(file);
        if file.kind.is_state()
            && sufficient.contains(&file.job)
            && newest.get(&file.job).is_some_and(is_unnamed)
        {
            *urgency = Urgency::UnsavedStep;
        } else {
            *newest_bytes.entry(file.job.clone()).or_default() += file.bytes;
        }
    }
    files.iter_mut().filter(|it| !is_of_newest_step(&it.file)).for_each(|it| {
        let is_kept = newest.get(&it.file.job).is_some_and(|job| Some(it.file.step) <= job.last_kept_step);
        it.urgency = if is_kept { Urgency::KeptStep } else { Urgency::EarlierStep };
    });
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
