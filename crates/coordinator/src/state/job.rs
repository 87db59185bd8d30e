//! A job as the leader knows it: its stored record, and what is kept in memory beside it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::saved::{Site, count_copies};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::{JobSpec, StepRecord};
use trimtab_replication::rule::Rule;

use crate::inventory::Inventory;
use crate::record::{DesiredState, JobRecord, Recovery};
use crate::state::health::JobHealth;
use crate::state::jobs::blame::Suspicion;
use crate::state::jobs::breaches::Breaches;
use crate::state::jobs::disk_use::Stored;
use crate::state::jobs::findings::Findings;
use crate::state::jobs::following::Trail;
use crate::state::jobs::full_disks::FullDisks;
use crate::state::jobs::output::HeldOutput;
use crate::state::jobs::own_code::Strikes;
use crate::state::jobs::phase::Phase;
use crate::state::jobs::successor::Successor;
use crate::state::jobs::wind_down::WindDown;
use crate::state::lacked::Lacked;
use crate::state::register::CachedSuspects;
use crate::state::shortages::{Shortage, Shortages};
use crate::state::{Order, State};

/// A job as the leader knows it.
pub(crate) struct JobEntry {
    pub record: JobRecord,
    pub live: Live,
}

/// What the leader knows of a job in memory only.
#[derive(Default)]
pub(crate) struct Live {
    /// Held while the job's saved state is being compared with the disks, and while a generation runs.
    pub turn: Arc<tokio::sync::Mutex<()>>,
    /// The hosts that it should be running on, sorted.
    pub grant: Vec<HostId>,
    /// Further hosts that the policy has given it, and whether the links of each have been verified.
    pub joining: BTreeMap<HostId, bool>,
    /// Whether a task is probing those links.
    pub is_probing: bool,
    /// The hosts of its grant that it has only until its next saved step, sorted.
    pub leaving: Vec<HostId>,
    pub wind_down: WindDown,
    pub successor: Option<Successor>,
    /// The hosts that should stay after a hand-over, until the new generation has read all its chunks.
    pub awaited_by_successor: BTreeSet<HostId>,
    /// Whether the latest inventory of all jobs has listed any of its state, saved or not.
    pub has_state_on_disks: bool,
    /// The manifest of the step whose commit waits until staying hosts have all its files.
    pub awaits_hand_over: Option<FileId>,
    /// Whether some file of its saved step is only on hosts that have a notice, and is being handed over.
    pub is_endangered: bool,
    /// The hosts that have the copies of a step to which its record is being moved.
    pub adopts_from: BTreeSet<HostId>,
    /// The hosts that it had under the last leader, while they are reserved for it.
    pub inherited: Vec<HostId>,
    /// The fewest hosts that it can run on, for its `min_hosts` and its memory.
    pub hosts_needed: usize,
    /// The memory that it needs on each of those.
    pub memory_need: trimtab_job::placement::MemoryNeed,
    /// The size of all its chunks, or 0 until the scheduler has worked that out.
    pub state_bytes: u64,
    /// The protocol of the hosts that it may use, while the pool has more than one.
    pub protocol: Option<u32>,
    pub health: JobHealth,
    /// The scheduler's reason for giving it less than it wants.
    pub note: Option<String>,
    pub phase: Phase,
    /// Whether it was current before this term found a loss, so that a generation or an order may have changed its files at any moment.
    pub was_current: bool,
    /// The generations that have failed since its last saved step.
    pub failures: u32,
    /// Whether the last of those ended with nothing but closed links.
    pub had_only_closures: bool,
    /// How many of those have lost a spot host, and when the first did.
    pub spot_losses: Option<(u32, Instant)>,
    /// Every host that the running generation computes on or writes to.
    pub involved: Vec<HostId>,
    /// The hosts on which it goes on with each file of an earlier generation, if this leader has started it.
    pub log_holders: BTreeMap<FileId, BTreeSet<HostId>>,
    /// Rank 0 of its latest generation, if that has whole layers. No pass goes on without it.
    pub steward: Option<HostId>,
    /// The saved step when a generation last ended whose copies could have been in more failure domains.
    pub ended_for_a_domain_after: Option<u64>,
    /// Whether other jobs wait for it to save a step.
    pub must_save: bool,
    /// Hosts that must not run it for now, and why.
    pub avoid: BTreeMap<HostId, (Instant, String)>,
    /// Hosts that cannot run its code, and why. Each is tried again when the session with this number has ended.
    pub unsuitable: BTreeMap<HostId, (u64, String)>,
    /// Where its process has hung or ended, and whether it is held back for that.
    pub trail: Trail,
    /// The hosts on which a task is trying to read its data, each with the reason if it is left out meanwhile.
    pub data_probes: BTreeMap<HostId, Option<String>>,
    pub full_disks: FullDisks,
    pub stored: Stored,
    /// The evidence against its code.
    pub strikes: Strikes,
    /// When its code last failed.
    pub struck_at: Option<Instant>,
    /// Why its saved step cannot be loaded. It gets no hosts until that changes.
    pub blocked: Option<String>,
    /// The hosts without which it could not go on, and what the next leader will learn of that.
    pub lacked: Lacked,
    pub lacked_in_handover: Lacked,
    /// Why its generations keep ending before they save a step.
    pub trouble: Option<String>,
    pub suspicion: Suspicion,
    pub findings: Findings,
    /// Whether the generation that saved its last step, or any since, has had whole layers, so that its hosts may be in a pass.
    pub may_have_a_pass: bool,
    /// The hosts of its latest generation that may have work of the next step on whole layers. See `stayers`.
    pub step_hosts: BTreeSet<HostId>,
    /// Whether finished work has outlived a crash or a hang since its last saved step. That work may be the cause of the next.
    pub has_kept_work_through_trouble: bool,
    pub suspects: Option<CachedSuspects>,
    pub breaches: Breaches,
    /// The newest step that the disks have proved to be committed.
    pub proven_step: u64,
    /// The files of earlier generations prove nothing, since the job has gone on without the steps that they are parts of.
    pub proofs_from_generation: u64,
    /// When a lost step was last given up. An inventory that began earlier may list parts of it that are gone.
    pub gave_up_step_at: Option<Instant>,
    /// Whether the record is short of that step, and no host can bring it there.
    pub is_step_lost: bool,
    /// How often the record has been moved to a step on the disks, forward or back, with no regard for pins.
    pub adoptions: u64,
    /// Whether the record is known not to have gone back. See [`crate::state::register`].
    pub is_current: bool,
    /// Whether its record is in the store alone. See [`crate::tasks::register::witness`].
    pub is_unwitnessed: bool,
    /// What clients are shown meanwhile, if this term has witnessed an earlier record.
    pub last_witnessed: Option<JobRecord>,
    /// Whether no other term's commit of a later step can stand. See [`crate::tasks::jobs::fence`].
    pub is_fenced: bool,
    /// Whether it is withheld until the repairer has tried to publish a fence.
    pub awaits_fence: bool,
    /// Whether the lease has lapsed since the repairer last began that, so that the attempt under way does not count.
    pub is_fence_due: bool,
    /// An earlier leader's generation that this term has left unfenced, until it commits a step. See `takeover`.
    pub adopted_generation: Option<u64>,
    /// The generation that this term has given the record, until hosts may hear of it.
    pub unused_generation: Option<u64>,
    /// The commit file that this term wrote last.
    pub last_commit: Option<FileId>,
    /// The hosts that could not store a commit of the running generation in time, and when.
    pub failed_witnesses: BTreeMap<HostId, Instant>,
    /// Whether the disks have a later step that has been neither adopted nor ruled out, so that it is not shown.
    pub awaits_adoption: bool,
    /// From the last repair pass.
    pub copies: Option<(Copies, HolderSets)>,
    pub shortages: Shortages,
    /// The step that `verify` has come to, while it runs.
    pub verified_step: Weak<AtomicU64>,
    /// The newest records, in order and with no gaps.
    pub recent: VecDeque<Arc<StepRecord>>,
    pub output: HeldOutput,
    pub recoveries: VecDeque<Recovery>,
    pub interruption: Option<Interruption>,
    /// A time in which this server did not run, since the job's last generation ended.
    pub standstill: Option<std::ops::Range<Instant>>,
    /// What the pins of its saved step share, and the same for the earlier steps that may still have some.
    pin: Arc<()>,
    earlier_pins: Vec<(u64, Weak<()>)>,
    /// When this term wrote its record, until the store has been seen to keep it.
    pub written_at: Option<Instant>,
}

/// For each set of hosts, with the numbers of their sessions, how many of a job's files just those hold.
pub(crate) type HolderSets = BTreeMap<Vec<(HostId, u64)>, usize>;

impl Live {
    /// Whether clients, hosts and the repairer may act on its record.
    pub fn is_witnessed(&self) -> bool {
        self.is_current && !self.is_unwitnessed && !self.awaits_fence
    }

    /// The hosts that must not run it now, and why.
    pub fn left_out(&self) -> BTreeMap<&HostId, &str> {
        let avoided = self.avoid.iter().map(|(host, (_, why))| (host, why.as_str()));
        avoided
            .chain(self.data_probes.iter().filter_map(|(host, why)| Some((host, why.as_deref()?))))
            .chain(self.full_disks.reasons())
            .chain(self.unsuitable.iter().map(|(host, (_, why))| (host, why.as_str())))
            .collect()
    }

    /// The hosts that are known to work together for it, sorted.
    pub fn incumbents(&self) -> &[HostId] {
        if self.grant.is_empty() { &self.inherited } else { &self.grant }
    }
}

/// Keeps every file of one saved step on the disks while it lives.
#[derive(Clone)]
pub(crate) struct Pin(#[expect(dead_code, reason = "only its lifetime matters")] Arc<()>);

impl JobEntry {
    /// A job as it is found in the store.
    pub fn new(record: JobRecord) -> Self {
        Self { live: Live { recoveries: record.recoveries.clone(), ..Live::default() }, record }
    }

    /// Whether nothing but a lack of hosts could keep it from training.
    pub fn may_run(&self, now: Instant) -> bool {
        let live = &self.live;
        self.record.wants_hosts()
            && live.is_witnessed()
            && live.blocked.is_none()
            && live.trail.hold(now).is_none()
    }

    /// The record that clients may see.
    pub fn shown_record(&self) -> &JobRecord {
        self.live.last_witnessed.as_ref().unwrap_or(&self.record)
    }

    /// The newest step that its record or the disks show to be committed.
    pub fn known_step(&self) -> u64 {
        self.record.saved_step().max(self.live.proven_step)
    }

    /// Whether the disks prove a step beyond its record, and no host can bring it there.
    pub fn has_lost_its_step(&self) -> bool {
        self.live.is_step_lost && self.live.proven_step > self.record.saved_step()
    }

    /// Pins the saved step, and with it the one before, which may be the one that is shown.
    pub fn pin(&self) -> Pin {
        Pin(self.live.pin.clone())
    }

    pub fn pinned_steps(&self) -> impl Iterator<Item = u64> {
        let earlier =
            self.live.earlier_pins.iter().filter(|(_, pin)| pin.strong_count() > 0).map(|(step, _)| *step);
        earlier.chain((Arc::strong_count(&self.live.pin) > 1).then(|| self.record.saved_step()))
    }
}

/// Whether the time between two saves under one job file says what it should be under the other.
fn is_paced_alike(one: &JobSpec, other: &JobSpec) -> bool {
    one.save.mean_interval_steps() == other.save.mean_interval_steps() && one.parallelism == other.parallelism
}

impl State {
    pub(super) fn record_written(&mut self, id: &JobId, record: JobRecord, is_witnessed: bool) {
        self.register.note_change(id, self.jobs.get(id).map(|entry| &entry.record), &record);
        let is_current = self.register.is_settled();
        // A job that is submitted again after its record was lost goes on from the steps on the disks.
        let awaits_adoption =
            record.saved == record.submission.initial_step && self.register.is_unclaimed(id);
        let live = || Live { is_current, awaits_adoption, ..Live::default() };
        let fresh = || JobEntry { record: record.clone(), live: live() };
        // A new job has no earlier record that could be shown in its place.
        let was_witnessed = self.jobs.get(id).is_some_and(|entry| entry.live.is_witnessed());
        let JobEntry { record: old, live } = self.jobs.entry(id.clone()).or_insert_with(fresh);
        if old.saved_step() != record.saved_step() {
            live.earlier_pins.push((old.saved_step(), Arc::downgrade(&std::mem::take(&mut live.pin))));
            live.earlier_pins.retain(|(_, pin)| pin.strong_count() > 0);
        }
        if !is_paced_alike(&old.submission.job.spec, &record.submission.job.spec) {
            live.health.forget_pace();
        }
        // The files of a deleted job may go at once, since that may be what makes room.
        if record.submission.desired_state == DesiredState::Delete {
            live.last_witnessed = None;
        } else if !is_witnessed && was_witnessed {
            live.last_witnessed = Some(old.clone());
        }
        (*old, live.written_at) = (record, Some(Instant::now()));
        live.is_unwitnessed |= !is_witnessed;
        if !is_witnessed {
            self.order([Order::Announce, Order::Repair]);
        }
    }

    pub(super) fn note_proven_steps(&mut self, inventory: &Inventory) {
        for (id, JobEntry { record, live }) in &mut self.jobs {
            live.has_state_on_disks = inventory.files(id).any(|file| file.kind.is_state());
            if Some(inventory.begun_at) < live.gave_up_step_at {
                continue;
            }
            live.proven_step = live.proven_step.max(inventory.proven_since(id, live.proofs_from_generation));
            // This ends a running generation, whose driver then restores the job itself.
            if live.phase.has_generation() && live.proven_step > record.saved_step() {
                self.orders.push(Order::Announce);
            }
        }
    }

    /// What is known of the step before is out of date.
    pub(super) fn note_adoption(&mut self, job: &JobId) {
        let live = &mut self.job(job).live;
        (live.adoptions, live.copies) = (live.adoptions + 1, None);
        live.recent.clear();
        self.order([Order::Announce, Order::Repair]);
    }

    pub(super) fn block(&mut self, job: &JobId, why: Option<String>) {
        if std::mem::replace(&mut self.job(job).live.blocked, why.clone()) != why {
            why.inspect(|why| tracing::warn!(%job, "stalled: {why}"));
            self.order([Order::Announce, Order::Repair]);
        }
    }
}

/// How well a job's files were replicated at the last repair pass.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Copies {
    /// The copies that each file should have.
    pub wanted: usize,
    /// The smallest number of copies of any file. All spot hosts together count for one.
    pub fewest: usize,
    /// The smallest number of failure domains that hold any one file.
    pub fewest_domains: usize,
    /// How many files have too few copies.
    pub files_short: usize,
    /// Describes a file that no connected host has, if there is one.
    pub lost: Option<String>,
    /// The latest times for which the job has lacked copies under this leader, oldest first.
    #[serde(default)]
    pub shortages: Vec<Shortage>,
}

impl Copies {
    /// Counts the copies in `holder_sets`. A holder counts only in the session that listed it, since it may come back with any disk.
    pub(crate) fn count(
        state: &State,
        wanted: usize,
        holder_sets: &HolderSets,
        lost: Option<String>,
    ) -> Self {
        let site = |(id, listed_in): &(HostId, u64)| {
            let info = &state.session(id).filter(|session| session.number == *listed_in)?.info;
            Some(Site { domain: &info.domain, is_spot: info.is_spot })
        };
        let sets = Vec::from_iter(
            holder_sets.iter().map(|(hosts, files)| (Vec::from_iter(hosts.iter().filter_map(site)), *files)),
        );
        let domains = |sites: &[Site<'_>]| BTreeSet::from_iter(sites.iter().map(|site| site.domain)).len();
        let is_short = |sites: &[Site<'_>]| !Rule::in_full(wanted).is_met_by(sites.iter().copied());
        Self {
            wanted,
            fewest: sets.iter().map(|(sites, _)| count_copies(sites)).min().unwrap_or(0),
            fewest_domains: sets.iter().map(|(sites, _)| domains(sites)).min().unwrap_or(0),
            files_short: sets.iter().filter(|(sites, _)| is_short(sites)).map(|(_, files)| files).sum(),
            lost,
            shortages: Vec::new(),
        }
    }
}

/// The first thing that has gone wrong since a job's last saved step, or since its experts last served again.
#[derive(Clone)]
pub(crate) struct Interruption {
    pub cause: String,
    pub began_at: Instant,
    /// Whether `began_at` is only when this term began, since no host has said when it last worked.
    pub is_undated: bool,
    /// When it began according to an earlier leader, and the saved step of that time.
    pub handed_over: Option<(u64, Instant)>,
    /// From then until every expert had processed tokens again, once that is so.
    pub serving_seconds: Option<f64>,
    /// The step that its hosts were computing.
    pub step: Option<u64>,
    /// The first since that step if this is a later one, with the longest `serving_seconds` of all before this.
    pub first: Option<Box<Self>>,
}

impl Interruption {
    pub fn now(cause: String) -> Self {
        Self {
            cause,
            began_at: Instant::now(),
            is_undated: false,
            handed_over: None,
            serving_seconds: None,
            step: None,
            first: None,
        }
    }

    /// A store that went back may hand over an interruption that ended long ago, and the job then has a later `saved_step`.
    pub fn began_at(&self, saved_step: u64) -> Instant {
        let earlier = self.handed_over.filter(|(step, _)| *step == saved_step);
        earlier.map_or(self.began_at, |(_, at)| at.min(self.began_at))
    }
}
