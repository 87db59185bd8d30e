//! One job in one pass of the repairer: which files it needs, who holds each, and what its owner is told of that.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::{StreamExt, stream};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, Shard};
use trimtab_replication::rule::Rule;

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::shortages::Progress;
use crate::state::{Copies, Event, JobEntry};
use crate::tasks::jobs::loadable::{describe_chunks, describe_file, read_manifest, salvage};
use crate::tasks::jobs::restore::has_its_shards;
use crate::tasks::repair::Snapshot;
use crate::tasks::repair::needs::{Manifests, Needs, Wanted, bridge_gaps};
use crate::tasks::repair::plan::Want;
use crate::tasks::term::Term;

const SALVAGES_AT_ONCE: usize = 8;

/// The files that name all others of a job.
pub(super) struct JobFiles {
    pub id: JobId,
    pub snapshot: Snapshot,
    pub submission: File,
    /// Whole forms stand in for the logs that have a gap.
    manifests: Manifests,
    /// What stays although no step needs it: the rest of those logs, and the last step that spanned two racks.
    spared: Vec<FileId>,
    copies: usize,
    /// The newest step and the kept ones, as far as they have a gradient log.
    pub logged_steps: Vec<LoggedStep>,
}

/// A step that takes a replay to read.
pub(super) struct LoggedStep {
    pub manifest: Arc<Manifest>,
    pub whole_forms: Vec<Shard>,
    /// A kept step has a log only if `save.keep_every` was changed after it had been saved.
    pub is_kept: bool,
}

pub(super) struct JobRepair<'a> {
    pub files: &'a JobFiles,
    pub needs: Needs<'a>,
    /// For each wanted file, the hosts that have it and are not draining.
    pub holders: Vec<Vec<usize>>,
}

impl JobFiles {
    pub fn new(
        id: JobId,
        snapshot: Snapshot,
        mut manifests: Manifests,
        mut spared: Vec<FileId>,
        inventory: &Inventory,
    ) -> Self {
        let kept = manifests.first().and_then(|(_, newest)| newest.as_ref()).map_or(&[][..], |it| &it.kept);
        let logged = |(id, manifest): &(FileId, Option<Arc<Manifest>>)| {
            let is_kept = kept.binary_search(id).is_ok();
            let is_wanted = is_kept || id.step == snapshot.record.saved_step();
            let manifest = manifest.clone().filter(|it| is_wanted && !it.log.files.is_empty())?;
            Some(LoggedStep { whole_forms: manifest.whole_forms(id), manifest, is_kept })
        };
        let logged_steps = manifests.iter().filter_map(logged).collect();
        let bridge = |(id, manifest): &mut (FileId, Option<Arc<Manifest>>)| {
            manifest.replace(bridge_gaps(id, manifest.as_ref()?, inventory)?.into())
        };
        for with_gaps in manifests.iter_mut().filter_map(bridge) {
            spared.extend(with_gaps.shard_files().cloned());
        }
        let submission = snapshot.record.submission.to_file(&id);
        let record = &snapshot.record;
        let mut copies = record.submission.job.spec.save.copies;
        // Anybody can ask for more copies than the pool has hosts, and a deleted job's submission stays for good. Where no step is
        // at stake, that must not keep hosts from being drained.
        if record.submission.desired_state == DesiredState::Delete {
            copies = copies.min(2);
        } else if record.saved.is_none() {
            copies = copies.min(inventory.hosts.iter().filter(|host| !host.draining).count().max(2));
        }
        Self { submission, id, snapshot, manifests, spared, copies, logged_steps }
    }

    pub fn whole_forms(&self) -> impl Iterator<Item = &FileId> {
        self.logged_steps.iter().flat_map(|step| &step.whole_forms).map(|shard| &shard.file)
    }

    pub fn copies(&self) -> usize {
        self.copies
    }

    pub fn newest(&self) -> Option<&Manifest> {
        self.manifests.first()?.1.as_deref()
    }
}

impl<'a> JobRepair<'a> {
    pub fn new(files: &'a JobFiles, inventory: &Inventory) -> Self {
        let JobFiles { snapshot, submission, manifests, .. } = files;
        let mut needs = Needs::new(&snapshot.record, submission.id(), manifests);
        needs.keep(files.whole_forms().chain(&files.spared));
        let holders =
            Vec::from_iter(needs.wanted.iter().map(|wanted| inventory.lasting_holders(wanted.file)));
        Self { files, needs, holders }
    }

    fn short(&self, inventory: &Inventory) -> impl Iterator<Item = (&Wanted<'a>, &Vec<usize>)> {
        let files = self.needs.wanted.iter().zip(&self.holders);
        files.filter(|(_, holders)| inventory.are_too_few(holders, self.files.copies()))
    }

    pub fn wants(&self) -> impl Iterator<Item = Want<'a>> {
        let JobFiles { submission, copies, .. } = self.files;
        let content = move |file| Some(submission).filter(|submission| submission.id() == file);
        self.needs.wanted.iter().map(move |&wanted| Want {
            wanted,
            copies: *copies,
            content: content(wanted.file),
        })
    }

    /// Pieces together the files of which every copy is damaged. That cannot be queued, since they would be reported as lost.
    pub async fn salvage(&mut self, inventory: &Inventory) {
        let is_damaged = |(_, wanted): &(usize, Wanted<'_>)| {
            let holders = inventory.holders(wanted.file);
            !holders.have_its_content() && !holders.damaged.is_empty()
        };
        let copies = self.files.copies();
        let mend = async |(index, Wanted { file, shard, .. }): (usize, Wanted<'a>)| {
            let content = match shard {
                Some(shard) => salvage(inventory, shard).await.ok(),
                None => inventory.fetch(file).await.ok(),
            };
            (index, inventory.replicate(file, content.as_ref(), copies).await)
        };
        let mends =
            Vec::from_iter(self.needs.wanted.iter().copied().enumerate().filter(is_damaged).map(mend));
        for (index, holders) in
            stream::iter(mends).buffer_unordered(SALVAGES_AT_ONCE).collect::<Vec<_>>().await
        {
            self.holders[index] = holders;
        }
    }

    /// Whether it is running, and some of its files are in fewer failure domains than they could be.
    pub fn saves_too_close(&self, inventory: &Inventory) -> bool {
        self.files.snapshot.is_running
            && self.holders.iter().any(|holders| inventory.are_too_close(holders, self.files.copies()))
    }

    /// Tells of missing copies before they are queued. A file that has none may yet be salvaged, so that verdict waits.
    pub fn publish_if_short(&self, term: &Arc<Term>, inventory: &Inventory) {
        if self.short(inventory).next().is_some() && self.lost(inventory).is_none() {
            self.publish(term, inventory);
        }
    }

    /// Whether its files are those of a step which has been replaced or taken back since.
    pub fn is_outdated(&self, term: &Term) -> bool {
        term.state().jobs[&self.files.id].live.adoptions != self.files.snapshot.adoptions
    }

    /// Says whether the job is current, and has all its copies.
    pub fn publish(&self, term: &Arc<Term>, inventory: &Inventory) -> bool {
        if self.is_outdated(term) {
            return false;
        }
        let mut holder_sets = BTreeMap::new();
        for holders in &self.holders {
            let ids =
                holders.iter().map(|&host| &inventory.hosts[host]).map(|it| (it.peer.id.clone(), it.session));
            *holder_sets.entry(Vec::from_iter(BTreeSet::from_iter(ids))).or_default() += 1;
        }
        let lost = self.lost(inventory);
        let copies = Copies::count(&term.state(), self.files.copies(), &holder_sets, lost);
        let short_bytes =
            self.short(inventory).map(|(wanted, _)| wanted.file.bytes).reduce(u64::saturating_add);
        let is_safe = short_bytes.is_none() && term.state().jobs[&self.files.id].live.is_witnessed();
        // No repair helps a file that lacks only a stable host, but its owner is told.
        let in_full = Rule::in_full(self.files.copies());
        let lacking =
            self.needs.wanted.iter().zip(&self.holders).filter(|it| !inventory.meets(in_full, it.1));
        let short_bytes =
            short_bytes.or_else(|| lacking.map(|(it, _)| it.file.bytes).reduce(u64::saturating_add));
        let progress = short_bytes.map_or(Progress::Whole(inventory.begun_at), Progress::Lacks);
        if self.files.newest().is_some() {
            term.handle(Event::Repair(&self.files.id, progress));
        }
        term.handle(Event::Counted(&self.files.id, (copies, holder_sets)));
        is_safe
    }

    fn lost(&self, inventory: &Inventory) -> Option<String> {
        // The record has the submission too.
        let is_gone = |(wanted, holders): &(&Wanted<'_>, &Vec<usize>)| {
            holders.is_empty()
                && wanted.file.kind != Kind::Submission
                && !inventory.holders(wanted.file).have_its_content()
        };
        let (Wanted { file, shard, .. }, _) = self.short(inventory).find(is_gone)?;
        let job = &self.files.snapshot.record.submission.job;
        let chunks = shard.map(|shard| shard.chunks.iter().map(|chunk| chunk.index).collect());
        let what = chunks.map_or_else(|| describe_file(file), |it| describe_chunks(job, file.step, it));
        Some(inventory.describe_missing(file, &what))
    }

    /// The files that no present or future step needs. A reader of an older one still may.
    pub fn garbage<'b>(&'b self, inventory: &'b Inventory) -> impl Iterator<Item = &'b FileId> {
        let Snapshot { record, may_be_given_up, may_be_behind, .. } = &self.files.snapshot;
        let is_of_a_later_generation =
            |file: &FileId| file.kind != Kind::Submission && file.generation > record.saved_position().1;
        let may_be_replaced = *may_be_behind
            && record.submission.desired_state != DesiredState::Delete
            && inventory.files(&self.files.id).any(is_of_a_later_generation);
        let keeps_all = *may_be_given_up || may_be_replaced;
        // If the disks have a step and the record none, an older submission may be that of the job which saved it.
        let is_behind = record.saved.is_none()
            && record.submission.desired_state != DesiredState::Delete
            && inventory.files(&self.files.id).any(|file| file.kind == Kind::Manifest);
        let submission_is_safe =
            self.holders[0].len() >= self.files.copies() && !is_behind && self.files.snapshot.is_witnessed;
        inventory
            .files(&self.files.id)
            .filter(move |file| !keeps_all && self.needs.is_garbage(file, submission_is_safe))
    }

    /// The files in doubt that are to have all their copies. Whole kept steps may be among them.
    pub async fn stranded<'b>(&self, term: &Term, inventory: &'b Inventory) -> Vec<&'b FileId> {
        let (id, saved_step) = (&self.files.id, self.files.snapshot.record.saved_step());
        // The later files of a job that is not blocked are its driver's to copy or to remove.
        let known_step = {
            let JobEntry { record, live } = &term.state().jobs[id];
            let is_stuck = live.blocked.is_some() && record.saved_step() == saved_step;
            if is_stuck { live.proven_step.max(saved_step) } else { saved_step }
        };
        let in_doubt =
            Vec::from_iter(inventory.files(id).filter(|it| self.needs.is_in_doubt(it, known_step)));
        let mut stranded = Vec::new();
        for file in in_doubt {
            // With all its copies, the manifest of an abandoned step would pass for that of a committed one.
            let is_unproved = file.kind == Kind::Manifest && file.step > known_step;
            if !is_unproved
                || read_manifest(inventory, file).await.is_ok_and(|it| has_its_shards(it, file, inventory))
            {
                stranded.push(file);
            }
        }
        stranded
    }

    /// The files of which no holder may leave the pool.
    pub fn needing_every_copy<'b>(
        &'b self,
        term: &Term,
        inventory: &'b Inventory,
    ) -> impl Iterator<Item = &'b FileId> {
        let id = &self.files.id;
        let known_step = term.state().jobs[id].known_step();
        // Only an absent host can still settle the doubt. Once there is none, the copies are all that can be done.
        let is_safe = move |file: &FileId| {
            inventory.hosts.len() >= inventory.pool_size && !inventory.lacks_a_copy(file, self.files.copies())
        };
        let in_doubt = inventory
            .files(id)
            .filter(move |file| self.needs.is_in_doubt(file, known_step) && !is_safe(file));
        // A submission alone is no reason to wait for a third disk, which may be full, or for a second in a pool of one.
        let record = &self.files.snapshot.record;
        let has_steps = record.saved.is_some() && record.submission.desired_state != DesiredState::Delete;
        let for_a_submission = || inventory.hosts.iter().filter(|it| !it.draining).take(2).count().max(1);
        let copies =
            if has_steps { self.files.copies() } else { self.files.copies().min(for_a_submission()) };
        let min_racks = if has_steps { term.state().min_racks(&record.submission.job.spec) } else { 1 };
        let racks =
            |hosts: &[usize]| BTreeSet::from_iter(hosts.iter().map(|&it| &inventory.hosts[it].domain)).len();
        let is_short = move |(wanted, holders): &(&Wanted<'_>, &Vec<usize>)| {
            let staying = Vec::from_iter(holders.iter().copied().filter(|&it| inventory.hosts[it].stays()));
            let racks = match wanted.file.kind {
                Kind::Submission => 1,
                _ => min_racks.min(racks(&inventory.holders(wanted.file).intact)),
            };
            !inventory.meets(inventory.rule(copies).in_racks(racks), &staying)
        };
        let short = self.needs.wanted.iter().zip(&self.holders).filter(is_short);
        short.map(|(wanted, _)| wanted.file).chain(in_doubt)
    }
}
