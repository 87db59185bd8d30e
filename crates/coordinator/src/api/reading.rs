//! Reads saved steps: their records, drop logs and state.
//!
//! Invariant: everything read here is reached from the committed manifest through hashes, so neither an
//! unsaved step nor data that a disk has corrupted can be returned. If that manifest is lost, an earlier step is reached from
//! its own, which must have the job's fingerprint.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStoreError, File, FileError, FileId, Kind, Source};
use trimtab_checkpoint::saved::history::{self, Section};
use trimtab_checkpoint::saved::pieces::{cut_out, pieces};
use trimtab_checkpoint::saved::{Manifest, Segment, adoptable, saved_up_to};
use trimtab_history::{FormatError, sealed};
use trimtab_job::Job;
use trimtab_protocol::replay::encode_job;

use crate::api::leader::{Leader, no_such_job};
use crate::api::legacy::flat_chunks::FlatCut;
use crate::cause::name_some;
use crate::error::LeaderError;
use crate::inventory::Inventory;
use crate::record::{DesiredState, Submission};
use crate::state::{JobEntry, Pin};
use crate::tasks::jobs::loadable::{
    check_computed_from, describe_chunks, describe_file, fetch_manifest, prefer_whole_forms,
};

const OPENED_STEPS_MAX: usize = 4;
const NAMED_STEPS_MAX: usize = 8;

/// A saved step whose files stay on the disks for as long as this lives and its server leads, unless its job is deleted.
pub struct SavedStep {
    pub(super) leader: Leader,
    pub(super) inventory: Arc<Inventory>,
    submission: Submission,
    id: FileId,
    manifest: Arc<Manifest>,
    /// The job's newest manifest, if that is another.
    pub(super) newest: Option<Arc<Manifest>>,
    /// For the hosts that replay its gradient log, once a chunk has been asked for.
    encoded_job: OnceLock<Bytes>,
    /// Of its chunks, once one has been asked for.
    sources: OnceLock<Vec<Source>>,
    flat_cut: OnceLock<Option<FlatCut>>,
    /// What [`Self::recover_history`] has found.
    recovered: BTreeMap<FileId, File>,
    pin: Option<Pin>,
}

/// The saved steps through which history was read last, so that not every page asks every host what it holds.
///
/// They are not pinned, and their files may have moved. A read that fails is therefore made again from a fresh one.
#[derive(Default)]
pub(crate) struct OpenedSteps(Mutex<VecDeque<Opened>>);

type Opened = (Arc<Inventory>, FileId, Arc<Manifest>);

impl SavedStep {
    /// Whether its job keeps it for good.
    pub fn is_kept(&self) -> bool {
        self.submission.keeps(self.id.step) || self.newest.iter().any(|newest| newest.kept.contains(&self.id))
    }

    /// The same step under the same pin, with the places that its files have now.
    pub async fn reopened(&self) -> Self {
        let inventory = self.leader.term.inventory(Some(&self.id.job)).await;
        let opened = (inventory.into(), self.id.clone(), self.manifest.clone());
        Self {
            newest: self.newest.clone(),
            pin: self.pin.clone(),
            ..self.leader.unpinned(opened, self.submission.clone())
        }
    }

    /// The job.
    pub fn job(&self) -> &Arc<Job> {
        &self.submission.job
    }

    /// The name of the step's manifest.
    pub fn manifest_id(&self) -> &FileId {
        &self.id
    }

    /// What the step consists of.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// One whole file of the job.
    pub async fn file(&self, id: &FileId) -> Result<File, LeaderError> {
        if let Some(file) = self.recovered.get(id) {
            return Ok(file.clone());
        }
        let mut fetched = self.inventory.fetch(id).await;
        if fetched.is_err()
            && let Some(inventory) = self.after_moves([id]).await
        {
            fetched = inventory.fetch(id).await;
        }
        fetched.map_err(|_| self.missing(id, &describe_file(id)))
    }

    /// Where the job's files are now, if one of these `files` of its state has got another holder since the step was opened.
    pub(super) async fn after_moves<'a>(
        &self,
        files: impl IntoIterator<Item = &'a FileId>,
    ) -> Option<Inventory> {
        let had_holders = |file: &&FileId| file.kind.is_state() && !self.inventory.sources(file).is_empty();
        let files =
            Some(Vec::from_iter(files.into_iter().filter(had_holders))).filter(|it| !it.is_empty())?;
        let now = self.leader.term.inventory(Some(&self.id.job)).await;
        files.into_iter().any(|file| self.has_moved(file, &now)).then_some(now)
    }

    /// Whether `file` has `now` a holder that it lacked when the step was opened.
    pub(super) fn has_moved(&self, file: &FileId, now: &Inventory) -> bool {
        now.sources(file).iter().any(|it| !self.inventory.sources(file).contains(it))
    }

    /// Cuts the lost files of its history out of those that have absorbed them, which only a lost manifest names.
    pub(super) async fn recover_history(&mut self) {
        let manifest = self.newest.clone().unwrap_or_else(|| self.manifest.clone());
        let (pieces, inventory) = (pieces(&manifest), self.inventory.clone());
        let mut absent = Vec::from_iter(pieces.iter().filter(|it| inventory.is_lost(&it.file)));
        for later in
            Vec::from_iter(inventory.files(&self.id.job).filter(|it| it.step > manifest.step).cloned())
        {
            if absent.iter().any(|it| it.file.kind == later.kind)
                && let Ok(merged) = inventory.fetch(&later).await
            {
                let content = merged.bytes().clone();
                let unsealed = match later.kind {
                    Kind::Records => {
                        self.decode(later.step, || sealed::records(content, 0..usize::MAX)).await.ok()
                    }
                    _ => None,
                };
                for file in cut_out(&merged, unsealed, &absent, &pieces) {
                    absent.retain(|it| it.file != *file.id());
                    self.recovered.insert(file.id().clone(), file);
                }
            }
        }
    }

    /// Whether `file` is part of the history, and every host has answered that it has no good copy. A job goes on without it.
    pub fn is_lost_history(&self, file: &FileId) -> bool {
        matches!(file.kind, Kind::Records | Kind::Drops) && self.inventory.is_lost(file)
    }

    /// Whether `file` is no part of this step's state, and every host has answered that it has no good copy of it, or of
    /// something from which it is `replayed`.
    pub fn is_lost_from_the_past(&self, file: &FileId, replayed: Option<&Source>) -> bool {
        let is_lost = match replayed {
            Some(source) => source.extents().any(|extent| self.inventory.is_lost(&extent.file)),
            None => self.inventory.is_lost(file),
        };
        is_lost && self.whole_shards(&self.id, &self.manifest).iter().all(|(own, _)| own != file)
    }

    /// Fails if the job's record is damaged, so that [`Self::job`] is not what the step was computed from.
    pub fn check_job_file(&self) -> Result<(), LeaderError> {
        check_computed_from(self.job(), self.newest.as_ref().unwrap_or(&self.manifest))
            .map_err(LeaderError::Conflict)
    }

    /// The error for `what`, which lies in `file` and cannot be read.
    pub(super) fn missing(&self, file: &FileId, what: &str) -> LeaderError {
        unreadable(&self.inventory, file, self.inventory.describe_missing(file, what))
    }

    /// One chunk of the state, numbered as in [`trimtab_job::placement::Chunks`].
    pub async fn chunk(&self, index: u32) -> Result<Bytes, LeaderError> {
        match self.flat_cut() {
            Some(cut) => Box::pin(cut.chunk(self, index)).await,
            None => self.stored_chunk(index).await,
        }
    }

    /// How the step was cut into chunks, if that was otherwise than today.
    pub(super) fn flat_cut(&self) -> Option<&FlatCut> {
        self.flat_cut.get_or_init(|| FlatCut::under(self.manifest.numerics, self.job())).as_ref()
    }

    /// One chunk of the state, numbered as in the manifest.
    pub(super) async fn stored_chunk(&self, index: u32) -> Result<Bytes, LeaderError> {
        let sources = self.sources.get_or_init(|| self.sources_of(&self.id, &self.manifest));
        let missing = || format!("there is no {}", describe_chunks(self.job(), self.id.step, vec![index]));
        let source = sources.get(index as usize).ok_or_else(|| LeaderError::NotFound(missing()))?;
        self.read(source, self.id.step).await
    }

    /// Fails if some chunk is known to be unreadable. Only those that lack an intact copy are read for this.
    pub async fn check_readable(&self) -> Result<(), LeaderError> {
        for source in self.sources.get_or_init(|| self.sources_of(&self.id, &self.manifest)) {
            if source.extents().any(|extent| self.inventory.holders(&extent.file).intact.is_empty()) {
                self.read(source, self.id.step).await?;
            }
        }
        Ok(())
    }

    /// Where to read each chunk of this step or of an earlier one, whose `manifest` has the name `id`.
    pub(super) fn sources_of(&self, id: &FileId, manifest: &Manifest) -> Vec<Source> {
        self.inventory.chunk_sources(&prefer_whole_forms(manifest.clone(), id, &self.inventory))
    }

    /// The shards that hold such a step with no gradient log. Those that no disk has come with the chunk to replay.
    pub fn whole_shards(&self, id: &FileId, manifest: &Manifest) -> Vec<(FileId, Option<Source>)> {
        let sources = self.sources_of(id, manifest);
        let shards = manifest.clone().with_whole_forms(id, |_| true).shards.into_iter();
        let to_replay = |index: u32| sources.get(index as usize).filter(|it| !it.log.is_empty()).cloned();
        shards.map(|shard| (shard.file, shard.chunks.first().and_then(|it| to_replay(it.index)))).collect()
    }

    /// One chunk as it was after `step`.
    pub async fn read(&self, source: &Source, step: u64) -> Result<Bytes, LeaderError> {
        let what = || describe_chunks(self.job(), step, vec![source.index]);
        let job = self.encoded_job.get_or_init(|| encode_job(self.job()));
        let mut fetched = self.leader.term.files.fetch_chunk(job, source).await;
        if fetched.is_err()
            && let Some(inventory) =
                self.after_moves(Vec::from_iter(source.extents().map(|it| &it.file))).await
        {
            let mut source = source.clone();
            source.extents_mut().for_each(|extent| extent.holders = inventory.readable_from(&extent.file));
            fetched = self.leader.term.files.fetch_chunk(job, &source).await;
        }
        fetched.map_err(|error| match error {
            FileError::Refused(_, BlobStoreError::Diverges) => LeaderError::Conflict(format!(
                "this version cannot replay the gradient log of {}; pause the job under the version that saved it",
                what()
            )),
            _ => {
                let scarcest = source.extents().min_by_key(|extent| extent.holders.len());
                self.missing(&scarcest.unwrap_or(&source.snapshot).file, &what())
            }
        })
    }

    /// The entries from `step` to the end of the segment that holds it.
    pub(super) async fn entries(&self, segments: &[Segment], step: u64) -> Result<Vec<Bytes>, LeaderError> {
        self.entries_up_to(segments, step, usize::MAX).await
    }

    /// Likewise, but at most `limit` of them. There is at least one.
    pub(super) async fn entries_up_to(
        &self,
        segments: &[Segment],
        step: u64,
        limit: usize,
    ) -> Result<Vec<Bytes>, LeaderError> {
        let unsaved = || {
            LeaderError::NotFound(format!("step {step} is not saved; steps 1 to {} are", self.manifest.step))
        };
        let segment = history::find(segments, step).ok_or_else(unsaved)?;
        let file = match self.leader.segments.get(&segment.file) {
            Some(file) => file,
            None => {
                self.file(&segment.file).await.inspect(|file| self.leader.segments.insert(file.clone()))?
            }
        };
        let (content, first) = (file.bytes().clone(), (step - segment.first_step) as usize);
        let entries: Vec<Bytes> = match segment.index {
            Some(_) => {
                self.decode(step, move || sealed::records(content, first..first.saturating_add(limit)))
                    .await?
            }
            None => history::entries(content).skip(first).take(limit).collect(),
        };
        if entries.is_empty() { Err(unsaved()) } else { Ok(entries) }
    }

    /// One part of a sealed file.
    pub(super) async fn section(&self, file: &FileId, section: &Section) -> Result<Bytes, LeaderError> {
        let read = self.inventory.fetch_part(file, section.range.clone(), section.hash).await;
        read.map_err(|_| self.missing(file, &describe_file(file)))
    }

    /// Decodes history around `step`, away from the threads that commit steps.
    pub(super) async fn decode<T: Send + 'static>(
        &self,
        step: u64,
        work: impl FnOnce() -> Result<T, FormatError> + Send + 'static,
    ) -> Result<T, LeaderError> {
        let decoded = self.leader.term.config.platform.compute(async { work() }).await;
        decoded.map_err(|crash| garbled(step, crash))?.map_err(|error| garbled(step, error))
    }
}

/// A format that this version cannot read is a conflict, so that the client does not try again.
async fn read_manifest(inventory: &Inventory, id: &FileId) -> Result<Manifest, LeaderError> {
    let file = fetch_manifest(inventory, id).await.map_err(|why| unreadable(inventory, id, why))?;
    Manifest::from_file(&file).map_err(|error| LeaderError::Conflict(error.to_string()))
}

/// Trying again is of no use if the file is on no host at all.
fn unreadable(inventory: &Inventory, file: &FileId, why: String) -> LeaderError {
    let is_on_no_host = inventory.is_lost(file) && inventory.sources(file).is_empty();
    if is_on_no_host { LeaderError::Lost(why) } else { LeaderError::Unavailable(why) }
}

pub(crate) fn garbled(step: u64, error: impl std::fmt::Display) -> LeaderError {
    LeaderError::Unavailable(format!(
        "the history of step {step} is in a format that this version cannot read: {error}"
    ))
}

impl Leader {
    /// Opens the newest saved step, or an earlier one whose state is still kept.
    pub async fn open(&self, id: &JobId, step: Option<u64>) -> Result<SavedStep, LeaderError> {
        match (self.open_through_newest(id, step).await, step) {
            (Err(LeaderError::Lost(why)), Some(step)) if self.job(id).is_ok() => {
                self.open_without_newest(id, step, &why).await
            }
            (outcome, _) => outcome,
        }
    }

    /// Finds an earlier `step` by the names on the disks. `why` says what is lost.
    async fn open_without_newest(&self, id: &JobId, step: u64, why: &str) -> Result<SavedStep, LeaderError> {
        let (submission, mut known_step, pin) = {
            let entry = &self.term.state().jobs[id];
            let record = entry.shown_record();
            (record.submission.clone(), record.saved_step().max(entry.live.proven_step), entry.pin())
        };
        let inventory = Arc::new(self.term.inventory(Some(id)).await);
        if self.has_lost_its_step(id) {
            // The files that proved the last kept step may be lost too. It counts, as it would for a rebuilt record.
            known_step =
                adoptable(inventory.files(id), known_step, 0).first().map_or(known_step, |it| it.step);
        }
        let (names, fingerprint) =
            (saved_up_to(inventory.files(id), known_step), submission.job.fingerprint());
        let Some(&name) = names.iter().find(|name| name.step == step) else {
            let steps = name_some(names.iter().map(|name| name.step.to_string()), NAMED_STEPS_MAX);
            let left =
                if names.is_empty() { "no saved step".into() } else { format!("the saved steps {steps}") };
            return Err(LeaderError::Lost(format!(
                "{why}. The disks have the manifests of {left}, and not of step {step}"
            )));
        };
        let manifest = read_manifest(&inventory, name).await?;
        if manifest.fingerprint != fingerprint {
            return Err(LeaderError::Lost(format!("{why}. Step {step} on the disks is of another job file")));
        }
        // The later a manifest is, the fewer of its history's files have been merged into others since.
        let mut newest = None;
        for later in names.iter().take_while(|later| later.step > step) {
            newest =
                read_manifest(&inventory, later).await.ok().filter(|it| it.retained().any(|it| it == name));
            if newest.is_some() {
                break;
            }
        }
        let opened = (inventory.clone(), name.clone(), manifest.into());
        Ok(SavedStep { newest: newest.map(Arc::new), pin: Some(pin), ..self.unpinned(opened, submission) })
    }

    async fn open_through_newest(&self, id: &JobId, step: Option<u64>) -> Result<SavedStep, LeaderError> {
        self.status(id)?;
        let (record, pin) = {
            let entry @ JobEntry { live, .. } = &self.term.state().jobs[id];
            let record = entry.shown_record();
            if record.submission.desired_state == DesiredState::Delete {
                return Err(no_such_job(id));
            }
            if live.proven_step > record.saved_step() {
                let why = live.blocked.clone().unwrap_or("the job's record is being rebuilt".into());
                return Err(LeaderError::Unavailable(why));
            }
            (record.clone(), entry.pin())
        };
        let saved =
            record.saved.ok_or_else(|| LeaderError::NotFound(format!("job {id} has saved no step yet")))?;
        let inventory = self.term.inventory(Some(id)).await;
        let mut id = saved.manifest;
        let mut manifest = read_manifest(&inventory, &id).await.map_err(|error| match error {
            // A damaged shard may be salvaged from its copies, but a manifest cannot.
            LeaderError::Unavailable(why) if inventory.is_lost(&id) => LeaderError::Lost(why),
            other => other,
        })?;
        let mut newest = None;
        if let Some(step) = step.filter(|&step| step != id.step) {
            id = manifest.retained().find(|earlier| earlier.step == step).cloned().ok_or_else(|| {
                let kept = manifest
                    .kept
                    .last()
                    .map_or("none is".into(), |kept| format!("step {} is the last", kept.step));
                let for_rollback = manifest.rollback_steps.iter();
                let for_rollback = String::from_iter(
                    for_rollback.map(|it| format!("; step {} is kept for a rollback", it.step)),
                );
                LeaderError::NotFound(format!(
                    "the state of step {step} is not kept: the newest saved step is {}, and of those that \
                     save.keep_every keeps, {kept}{for_rollback}",
                    manifest.step
                ))
            })?;
            let earlier = read_manifest(&inventory, &id).await?;
            newest = Some(Arc::new(std::mem::replace(&mut manifest, earlier)));
        }
        Ok(SavedStep {
            newest,
            pin: Some(pin),
            ..self.unpinned((inventory.into(), id, manifest.into()), record.submission)
        })
    }

    fn unpinned(&self, (inventory, id, manifest): Opened, submission: Submission) -> SavedStep {
        let (leader, (newest, encoded_job, sources, flat_cut, recovered, pin)) =
            (self.clone(), Default::default());
        SavedStep {
            leader,
            inventory,
            submission,
            id,
            manifest,
            newest,
            encoded_job,
            sources,
            flat_cut,
            recovered,
            pin,
        }
    }

    /// Runs `read` on some saved step whose history reaches `step`.
    pub(super) async fn read_history<T, Read: Future<Output = Result<T, LeaderError>>>(
        &self,
        id: &JobId,
        step: u64,
        read: impl Fn(SavedStep) -> Read,
    ) -> Result<T, LeaderError> {
        if let Some(saved) = self.reopen(id, step, self.status(id)?.submission)
            && let Ok(found) = read(saved).await
        {
            return Ok(found);
        }
        let saved = self.open(id, None).await?;
        {
            let (mut opened, SavedStep { inventory, id, manifest, .. }) = (self.opened.0.lock(), &saved);
            opened.retain(|(_, other, _)| other.job != id.job);
            opened.truncate(OPENED_STEPS_MAX - 1);
            opened.push_front((inventory.clone(), id.clone(), manifest.clone()));
        }
        read(saved).await
    }

    fn reopen(&self, job: &JobId, step: u64, submission: Submission) -> Option<SavedStep> {
        let opened = self.opened.0.lock();
        let found @ (inventory, ..) = opened.iter().find(|(_, id, _)| id.job == *job && id.step >= step)?;
        // Asking a host that has frozen would take a whole timeout.
        let is_usable = inventory.hosts.iter().all(|host| !host.gone.is_cancelled());
        is_usable.then(|| self.unpinned(found.clone(), submission))
    }
}
