//! Re-replicates and garbage collects the files of every job, whether it is running, waiting or finished.
//!
//! Invariants:
//! - Only files that [`Needs`] calls garbage are removed, which is safe however stale this leader's view is.
//! - A surplus copy is never removed, because two leaders could each remove a different one.
//! - A host is drained only once each of its files has enough copies elsewhere, or belongs to no saved step.
//! - Steps are pinned before the inventory is taken, so a file that the inventory lacks is really missing.

pub(crate) mod sweep;
pub(crate) mod whole_forms;

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, adoptable, proven_step};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_train::SavePlan;

use crate::election::store::Deposed;
use crate::jobs::records::confirm_last_writes;
use crate::jobs::restore::{
    adopt_submission, describe_chunks, describe_file, read_manifest, restore, salvage,
};
use crate::register_sync::upkeep;
use crate::repair::sweep::ImportLock;
use crate::repair::sweep::Sweep;
use crate::term::Term;
use crate::term::job::{Copies, JobEntry, Pin};
use trimtab_recovery::inventory::Inventory;
use trimtab_recovery::needs::{Manifests, Needs, Wanted};
use trimtab_recovery::record::{DesiredState, JobRecord};
use trimtab_recovery::register::revision::register_id;

const PASS_EVERY: Duration = Duration::from_secs(10);
const PASS_EVERY_WHILE_UNSAFE: Duration = Duration::from_secs(1);
/// This gives a crashed process time to come back with its disk, which avoids copying its files.
const PAUSE_BEFORE_PASS: Duration = Duration::from_millis(700);
/// A host that arrives may be the first in a second rack, and until it has its copies one rack holds them all.
const PAUSE_AFTER_ARRIVAL: Duration = Duration::from_millis(100);
/// A running job replaces its state sooner than repair could copy it, unless its steps take this long.
const STATE_IS_STALE_AFTER: Duration = Duration::from_secs(5);
/// Or unless they take as long as repair would, at about this rate, to copy what one host has of a job with a gradient log.
const REPAIR_BYTES_PER_S: f64 = 50e6;
/// After this long without a step a job's records are read from the disks, so old jobs cost no memory.
const RECORDS_CACHED_FOR: Duration = Duration::from_secs(3600);
const REPAIRS_AT_ONCE: usize = 8;

/// A job as it was just before the inventory.
struct Snapshot {
    record: JobRecord,
    /// Whether its state is about to be replaced.
    is_short_lived: bool,
    /// Whether somebody is reading an older step.
    in_use: bool,
    _pin: Pin,
}

/// Whether a job whose saved step is `age` old will soon save another. That one gets all its copies: a chunk whose log has
/// lost one gets a new snapshot.
fn is_about_to_save(JobEntry { record, live }: &JobEntry, age: Duration) -> bool {
    if live.grant.is_empty() && live.involved.is_empty() {
        return false;
    }
    let plan = SavePlan::new(&record.submission.job, live.grant.len());
    match plan.has_log() {
        // Between two generations too, since copying a lost host's logs would take the links from its recovery.
        true => {
            age < STATE_IS_STALE_AFTER
                .max(Duration::from_secs_f64(plan.state_bytes as f64 / REPAIR_BYTES_PER_S))
        }
        false => !live.involved.is_empty() && age < STATE_IS_STALE_AFTER,
    }
}

pub(crate) struct Repairer {
    term: Arc<Term>,
    imports: ImportLock,
    /// The manifests that the last pass read. They never change.
    manifests: BTreeMap<FileId, Arc<Manifest>>,
    /// Each job's saved step, and when it was first seen to be that.
    seen: BTreeMap<JobId, (u64, Instant)>,
}

impl Repairer {
    pub fn new(term: Arc<Term>, imports: ImportLock) -> Self {
        Self { term, imports, manifests: BTreeMap::new(), seen: BTreeMap::new() }
    }

    /// Moves the store forward to whatever the disks prove.
    pub async fn reconcile(&self) -> Result<(), Deposed> {
        self.catch_up(&self.term.inventory(None).await).await
    }

    pub async fn run(&mut self) -> Result<Infallible, Deposed> {
        loop {
            let sessions = self.term.state.lock().sessions;
            let pause = if self.pass().await? { PASS_EVERY } else { PASS_EVERY_WHILE_UNSAFE };
            let _ = timeout(pause, self.term.repair.notified()).await;
            let has_arrivals = self.term.state.lock().sessions > sessions;
            sleep(if has_arrivals { PAUSE_AFTER_ARRIVAL } else { PAUSE_BEFORE_PASS }).await;
        }
    }

    async fn catch_up(&self, inventory: &Inventory) -> Result<(), Deposed> {
        let term = &self.term;
        upkeep::examine(term, inventory).await;
        let unknown: Vec<&JobId> = {
            let state = term.state.lock();
            inventory.jobs.keys().filter(|id| !state.jobs.contains_key(id)).collect()
        };
        if unknown.iter().any(|id| inventory.submissions_after(id, None).next().is_some()) {
            // Before the job can be shown, since any revision may say how far it had come.
            upkeep::examine_all(term, inventory).await;
        }
        for id in unknown {
            adopt_submission(term, id, inventory).await?;
        }
        let mut suspects = Vec::new();
        for (id, entry) in &mut term.state.lock().jobs {
            let (record, live) = (&entry.record, &mut entry.live);
            live.proven_step = live.proven_step.max(proven_step(inventory.files(id)));
            let alive = record.submission.desired_state != DesiredState::Delete;
            if alive && live.proven_step > record.saved_step() {
                // Ends a running generation, whose driver then restores the job itself.
                term.control.send_replace(());
            }
            let behind = live.proven_step > record.saved_step()
                || !adoptable(inventory.files(id), record.saved_step(), record.generation).is_empty();
            if alive && (behind || live.blocked.is_some())
                || inventory.submissions_after(id, Some(record.submission.version)).next().is_some()
            {
                suspects.push((id.clone(), live.turn.clone()));
            }
        }
        for (id, turn) in suspects {
            match turn.try_lock() {
                Ok(_turn) => drop(restore(term, &id).await?),
                Err(_driven) => adopt_submission(term, &id, inventory).await?,
            }
        }
        if term.state.lock().mark_current_jobs(inventory, term.config.expected_hosts) {
            term.announce();
        }
        Ok(())
    }

    /// Runs one pass over all jobs. Returns whether every file has all its copies and every drain is
    /// complete.
    async fn pass(&mut self) -> Result<bool, Deposed> {
        confirm_last_writes(&self.term).await?;
        let (snapshots, mut drained) = self.snapshot();
        let (term, imports) = (self.term.clone(), self.imports.clone());
        let sweep = Sweep::begin(&term, &imports);
        let inventory = term.inventory(None).await;
        self.catch_up(&inventory).await?;
        if let Some(sweep) = sweep {
            sweep.finish(&inventory).await?;
        }
        upkeep::refresh(&self.term, &inventory).await?;

        let mut known = std::mem::take(&mut self.manifests);
        let mut all_safe = self.term.state.lock().register.is_settled();
        drained.retain(|host| inventory.host(host).is_some());
        for peer in self.unclaimed(&inventory).into_iter().flat_map(|file| inventory.sources(file)) {
            drained.remove(&peer.id);
        }
        for (id, snapshot) in snapshots {
            let manifests = self.read_manifests(&snapshot.record, &inventory, &mut known).await;
            let (copies, needing_every_copy) = self.repair_job(&id, &snapshot, &manifests, &inventory).await;
            all_safe &= copies.files_short == 0 && self.term.with_job(&id, |entry| entry.live.is_current);
            for peer in needing_every_copy.iter().flat_map(|file| inventory.sources(file)) {
                drained.remove(&peer.id);
            }
            self.term.with_job(&id, |entry| entry.live.copies = Some(copies));
        }
        for (id, host) in &mut self.term.state.lock().hosts {
            host.drained = host.draining && (drained.contains(id) || host.drained && host.session.is_none());
            all_safe &= host.drained == host.draining || host.session.is_none();
        }
        self.term.progress.send_replace(());
        Ok(all_safe)
    }

    /// The files of unknown jobs whose submission may still be on an absent host.
    fn unclaimed<'a>(&self, inventory: &'a Inventory) -> Vec<&'a FileId> {
        let state = self.term.state.lock();
        let may_turn_up = |id: &&JobId| {
            !state.register.is_settled() && !state.jobs.contains_key(id) && **id != register_id()
        };
        inventory.jobs.keys().filter(may_turn_up).flat_map(|id| inventory.files(id)).collect()
    }

    /// Pins every job. Also returns the draining hosts that no generation is writing to.
    fn snapshot(&mut self) -> (Vec<(JobId, Snapshot)>, BTreeSet<HostId>) {
        let (state, now) = (&mut *self.term.state.lock(), Instant::now());
        let mut idle: BTreeSet<HostId> =
            state.hosts.iter().filter(|(_, host)| host.draining).map(|(id, _)| id.clone()).collect();
        let mut snapshots = Vec::new();
        for (id, entry) in &mut state.jobs {
            idle.retain(|host| !entry.live.involved.contains(host));
            let step = entry.record.saved_step();
            let seen = self.seen.entry(id.clone()).or_insert((step, now));
            if seen.0 != step {
                *seen = (step, now);
            }
            if now - seen.1 > RECORDS_CACHED_FOR {
                entry.live.recent.clear();
            }
            let in_use = entry.pinned_steps().any(|pinned| pinned < step);
            let snapshot = Snapshot {
                record: entry.record.clone(),
                is_short_lived: is_about_to_save(entry, now - seen.1),
                in_use,
                _pin: entry.pin(),
            };
            snapshots.push((id.clone(), snapshot));
        }
        (snapshots, idle)
    }

    async fn read_manifests(
        &mut self,
        record: &JobRecord,
        inventory: &Inventory,
        known: &mut BTreeMap<FileId, Arc<Manifest>>,
    ) -> Manifests {
        let newest =
            record.saved.as_ref().filter(|_| record.submission.desired_state != DesiredState::Delete);
        let mut manifests: Vec<_> = newest.map(|saved| (saved.manifest.clone(), None)).into_iter().collect();
        let mut next = 0;
        while let Some((id, _)) = manifests.get(next) {
            let id = id.clone();
            let manifest = match known.remove(&id) {
                Some(manifest) => Some(manifest),
                // Only the state of an earlier step matters, and keeping its lists would take quadratic
                // memory.
                None => read_manifest(inventory, &id).await.ok().map(|manifest| match next {
                    0 => Arc::new(manifest),
                    _ => Arc::new(Manifest {
                        records: Vec::new(),
                        drops: Vec::new(),
                        kept: Vec::new(),
                        contributors: Default::default(),
                        ..manifest
                    }),
                }),
            };
            if let Some(manifest) = manifest {
                if next == 0 {
                    manifests.extend(manifest.earlier().map(|earlier| (earlier.clone(), None)));
                }
                self.manifests.insert(id, manifest.clone());
                manifests[next].1 = Some(manifest);
            }
            next += 1;
        }
        manifests
    }

    /// Repairs and garbage collects one job. Returns its replication status, and the files that need every
    /// copy they have.
    async fn repair_job(
        &self,
        id: &JobId,
        snapshot: &Snapshot,
        manifests: &Manifests,
        inventory: &Inventory,
    ) -> (Copies, Vec<FileId>) {
        let Snapshot { record, .. } = snapshot;
        let (job, submission) = (&record.submission.job, record.submission.to_file(id));
        let wanted_copies = job.spec.save.copies;
        let newest = manifests.first().and_then(|(id, manifest)| Some((id, manifest.as_deref()?)));
        let whole = newest.map_or_else(Vec::new, |(id, manifest)| manifest.whole_forms(id));
        let mut needs = Needs::new(record, submission.id(), manifests, snapshot.is_short_lived);
        needs.keep(&whole);
        let wanted = &needs.wanted;
        let repairs: Vec<_> = wanted
            .iter()
            .map(|wanted| self.repair_file(wanted, &submission, wanted_copies, inventory))
            .collect();
        let holders: Vec<Vec<usize>> = stream::iter(repairs).buffered(REPAIRS_AT_ONCE).collect().await;

        if !snapshot.in_use {
            let submission_is_safe = holders[0].len() >= wanted_copies;
            inventory
                .remove(
                    inventory.files(id).filter(|file| needs.is_garbage(file, submission_is_safe)).collect(),
                )
                .await;
        }

        if let Some((_, manifest)) = newest.filter(|_| !whole.is_empty() && !record.wants_hosts()) {
            whole_forms::store(&self.term, inventory, job, manifest, &whole).await;
        }

        let domains = |holders: &Vec<usize>| {
            holders.iter().map(|&host| &inventory.hosts[host].domain).collect::<BTreeSet<_>>().len()
        };
        let short = || wanted.iter().zip(&holders).filter(|(_, holders)| holders.len() < wanted_copies);
        // The record has the submission too.
        let gone = |wanted: &&Wanted<'_>| {
            wanted.file.kind != Kind::Submission && inventory.holders(wanted.file).intact.is_empty()
        };
        let lost = short().filter(|(_, holders)| holders.is_empty()).map(|(wanted, _)| wanted).find(gone);
        let copies = Copies {
            wanted: wanted_copies,
            fewest: holders.iter().map(Vec::len).min().unwrap_or(0),
            fewest_domains: holders.iter().map(domains).min().unwrap_or(0),
            files_short: short().count(),
            lost: lost.map(|Wanted { file, shard, .. }| {
                let chunks = shard.map(|shard| shard.chunks.iter().map(|chunk| chunk.index).collect());
                let what =
                    chunks.map_or_else(|| describe_file(file), |it| describe_chunks(job, file.step, it));
                inventory.describe_missing(file, &what)
            }),
        };
        let known_step =
            self.term.with_job(id, |entry| entry.live.proven_step.max(entry.record.saved_step()));
        let in_doubt = inventory.files(id).filter(|file| needs.is_in_doubt(file, known_step));
        (copies, short().map(|(wanted, _)| wanted.file).chain(in_doubt).cloned().collect())
    }

    async fn repair_file(
        &self,
        wanted: &Wanted<'_>,
        submission: &File,
        copies: usize,
        inventory: &Inventory,
    ) -> Vec<usize> {
        if wanted.is_short_lived {
            return inventory.lasting_holders(wanted.file);
        }
        let content = match wanted.shard {
            Some(shard) if inventory.holders(wanted.file).intact.is_empty() => {
                salvage(&self.term, inventory, shard).await.ok()
            }
            _ => (wanted.file == submission.id()).then(|| submission.clone()),
        };
        inventory.replicate(wanted.file, content.as_ref(), copies).await
    }
}
