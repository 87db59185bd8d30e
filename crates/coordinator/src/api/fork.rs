//! Forks a job: adds another that begins with one of its saved steps, and with its history up to that step.
//!
//! Invariants:
//! - The parent is only read.
//! - The fork's record is created only once each of its files has its copies. Until then the files are those of an
//!   import, and are swept away if it is interrupted.
//! - A request may be repeated, even after the parent has saved more steps, and makes one fork.
//! - History that the parent has lost is lost to the fork too. Its manifest names a file that no host has, which the
//!   repairer links if the parent's returns. A part of a file cannot return so, and is given up only on request.
//!
//! The hosts that hold the parent's files link them under the fork's id, or replay its gradient log, so no
//! state passes through the server unless they cannot store it, or an earlier release cut it into other chunks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::fork::{Names, Share, inherit};
use trimtab_checkpoint::saved::{Manifest, history};
use trimtab_history::sealed;
use trimtab_job::{ForkPoint, Job};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::replay::encode_job;

use crate::Family;
use crate::api::import::too_few;
use crate::api::leader::Leader;
use crate::api::reading::SavedStep;
use crate::api::room::added_copies;
use crate::api::view::JobView;
use crate::error::LeaderError;
use crate::inventory::Inventory;
use crate::record::Submission;
use crate::tasks::jobs::loadable::{check_computed_from, describe_file};
use crate::tasks::jobs::records;
use crate::tasks::repair::ensure::ensure;
use crate::tasks::repair::whole_forms::replay_on_holders;

const FILES_AT_ONCE: usize = 64;
/// The register lists the id of every fork until its files are known to be a job's or gone, and the store must take the register.
const IMPORTS_MAX: usize = 1024;
/// So that one user's failed forks leave room for those of others.
const UNFINISHED_PER_USER_MAX: usize = 32;

/// Who has begun each fork that the register lists, if that was in this term.
pub(super) type Forkers = Mutex<BTreeMap<JobId, String>>;

/// A fork whose step is chosen, and stays on the disks while this lives.
pub struct Fork {
    leader: Leader,
    id: JobId,
    /// Where it branches off.
    pub point: ForkPoint,
    /// The job that it branches off.
    pub parent: Arc<Job>,
    /// Whether it is made even if it would lack some history for good.
    pub skips_damaged: bool,
    /// Its [`Submission::fork_requests`].
    pub requests: Vec<String>,
    /// `None` if an earlier request has made the fork.
    step: Option<SavedStep>,
}

impl Leader {
    /// Begins to fork `parent` as `id`, at `step` or else at its newest saved step. Writes nothing.
    pub async fn begin_fork(
        &self,
        parent: &JobId,
        step: Option<u64>,
        id: &JobId,
    ) -> Result<Fork, LeaderError> {
        let (leader, id) = (self.clone(), self.unspent_uid(id)?);
        let job = self.term.state().shown_id(parent);
        // The caller decides whether a parent may be named that is deleted and waits to be archived.
        let parents = self.with_deleted_jobs();
        if self.is_unused(&id) {
            let saved = parents.open(parent, step).await?;
            check_computed_from(saved.job(), saved.manifest()).map_err(LeaderError::Conflict)?;
            let point = ForkPoint { job, step: saved.manifest().step };
            return Ok(Fork {
                leader,
                id,
                point,
                parent: saved.job().clone(),
                skips_damaged: false,
                requests: Vec::new(),
                step: Some(saved),
            });
        }
        let point = self.job(&id).ok().and_then(|view| view.submission.job.spec.fork.clone());
        match point.filter(|point| point.job == job && step.is_none_or(|step| step == point.step)) {
            Some(point) => Ok(Fork {
                leader,
                id,
                point,
                parent: parents.job(parent)?.submission.job,
                skips_damaged: false,
                requests: Vec::new(),
                step: None,
            }),
            None => {
                Err(LeaderError::Conflict(format!("the id {id} belongs to another job; fork under a new id")))
            }
        }
    }

    /// Begins a fork that has been `made` again, without its parent. The fork stands in for that job.
    pub fn repeat_fork(&self, made: &JobView) -> Option<Fork> {
        let (leader, id, parent) = (self.clone(), made.id.clone(), made.submission.job.clone());
        let point = parent.spec.fork.clone()?;
        Some(Fork { leader, id, point, parent, skips_damaged: false, requests: Vec::new(), step: None })
    }

    /// Fails if the register has no room for one more fork of this user.
    fn check_may_fork(&self, id: &JobId, user: &str) -> Result<(), LeaderError> {
        let (mut forkers, state) = (self.forkers.lock(), self.term.state());
        let imports = state.register.imports();
        forkers.retain(|id, _| imports.contains(id) && !state.jobs.contains_key(id));
        let unfinished = forkers.values().filter(|forker| *forker == user).count();
        if imports.contains(id) || imports.len() < IMPORTS_MAX && unfinished < UNFINISHED_PER_USER_MAX {
            return Ok(());
        }
        self.term.repair.notify_one();
        Err(LeaderError::Unavailable(
            "too many earlier forks have yet to be cleared up, which needs every host; start the hosts that `trimtab hosts` \
             shows as down, or `trimtab drain HOST... --forget` those that are gone for good"
                .into(),
        ))
    }
}

impl Fork {
    /// Adds `job`, which [`Job::fork`] has made from this fork's `parent` and `point`.
    pub async fn finish(self, user: &str, job: Job) -> Result<JobView, LeaderError> {
        assert_eq!(job.spec.fork.as_ref(), Some(&self.point));
        let Self { leader, id, point, step, skips_damaged, requests, .. } = self;
        let Some(mut saved) = step else {
            check_present(&leader, &id, &point).await?;
            return leader.submit(&id, user, job).await;
        };
        Box::pin(saved.recover_history()).await;
        if !skips_damaged {
            check_history_can_be_cut(&saved).await?;
        }
        let marks =
            leader.term.state().jobs[&saved.manifest_id().job].record.submission.marks.up_to(point.step);
        let job = Arc::new(job);
        records::check_room(&leader.term, &id, &Submission::new(user, job.clone(), 0.0))?;
        let _reservation = leader.reserve_id(&id, point.step).await?;
        // Only a restore lists a step. Its client may be about to ask again, and its files are not this job's.
        if leader.term.state().register.imported_step(&id) > 0 {
            leader.check_no_import(&id)?;
        }
        leader.check_may_fork(&id, user)?;
        let copies = job.spec.save.copies;
        let _room = leader.take_room(&id, user, unlinked_bytes(&saved, user, copies))?;
        // Links take no room, and a host that has not answered may yet take its copy.
        let lack_of_hosts = match leader.check_can_import(&id, Vec::new(), copies).await {
            Err(refusal @ LeaderError::Conflict(_)) => return Err(refusal),
            outcome => outcome.err(),
        };
        let _importing = leader.begin_import(&id, 0).await?;
        leader.forkers.lock().insert(id.clone(), user.into());
        let copier = Copier { saved: &saved, names: Names { job: &id, step: saved.manifest().step }, copies };
        let (mut manifest, lost) = copier.copy_step(&job).await.map_err(|error| match error {
            LeaderError::Unavailable(_) => lack_of_hosts.unwrap_or(error),
            other => other,
        })?;

        let mut submission = Submission::new(user, job, (leader.term.config.platform.unix_time_s)());
        submission.kept_step = saved.is_kept().then_some(point.step);
        submission.marks = marks;
        let parents = Family::of(&leader.term.state().jobs[&saved.manifest_id().job].record.submission);
        submission.family = Some(parents.with_owner(user));
        submission.fork_requests = requests;
        manifest.submission = submission.for_first_manifests();
        let file = manifest.to_file(id.clone(), 0);
        leader.import_file(&file, copies).await?;
        leader.import(submission, file.id(), &manifest, &lost, copies).await.map_err(|error| match error {
            // That was most likely a repeat of this request, which the next attempt finds out.
            LeaderError::Conflict(taken) => LeaderError::Unavailable(taken),
            other => other,
        })
    }
}

/// What a fork with so many `copies` takes of its user's room before its first step. Links to their own files take none.
fn unlinked_bytes(saved: &SavedStep, user: &str, copies: usize) -> u64 {
    let is_own = saved.leader.term.state().jobs[&saved.manifest_id().job].record.submission.user == user;
    let added = if is_own { added_copies(saved.job().spec.save.copies, copies) } else { copies as u64 };
    let shards = saved.whole_shards(saved.manifest_id(), saved.manifest()).into_iter();
    let state =
        shards.map(|(file, replayed)| file.bytes * if replayed.is_some() { copies as u64 } else { added });
    state.chain(saved.manifest().history_files().map(|file| file.bytes * added)).sum()
}

/// The hash of a file's first part is unknown while the file is away, so a fork that is made meanwhile could never get it.
async fn check_history_can_be_cut(saved: &SavedStep) -> Result<(), LeaderError> {
    let step = saved.manifest();
    let (manifest, shares) = inherit(step, saved.newest.as_deref().unwrap_or(step));
    for (file, share) in Vec::from_iter(manifest.history_files().zip(shares)) {
        if share != Share::Whole && saved.is_lost_history(file) && saved.file(file).await.is_err() {
            return Err(LeaderError::Conflict(format!(
                "no host has {}, and a fork of step {} would lack them even if they return; mount or bring back a disk \
                 that has them, or fork without them with --skip-damaged",
                describe_file(file),
                step.step
            )));
        }
    }
    Ok(())
}

/// If the store has lost the sweep's fence, a deposed leader may have written a fork's record after its files were swept
/// away. That fork is never confirmed.
async fn check_present(leader: &Leader, id: &JobId, point: &ForkPoint) -> Result<(), LeaderError> {
    let forked_at = point.step;
    if leader.job(id)?.saved_step > forked_at {
        return Ok(());
    }
    let saved = leader.open(id, None).await?;
    let is_missing = |file: &&FileId| saved.inventory.sources(file).is_empty();
    let mut missing = saved.manifest().files().find(is_missing);
    // The state comes first among the files, so only history is missing.
    if missing.is_some_and(|file| saved.is_lost_history(file))
        && let Ok(parent) = leader.uid_of(&point.job)
    {
        let has_lost_history = match leader.open(&parent, None).await {
            Err(LeaderError::Lost(_)) => true,
            parent => parent.map(|it| it.manifest().history_files().any(|file| it.is_lost_history(file)))?,
        };
        missing.take_if(|_| has_lost_history);
    }
    missing.map_or(Ok(()), |file| Err(saved.missing(file, &format!("part of step {forked_at} of job {id}"))))
}

struct Copier<'a> {
    saved: &'a SavedStep,
    names: Names<'a>,
    copies: usize,
}

impl Copier<'_> {
    /// Stores every file that the fork's first manifest names. Returns that manifest, and those of its files that are lost.
    async fn copy_step(&self, job: &Job) -> Result<(Manifest, BTreeSet<FileId>), LeaderError> {
        let step = self.saved.manifest();
        let (manifest, shares) = inherit(step, self.saved.newest.as_deref().unwrap_or(step));
        // The fork may have another optimizer, under which its parent's log would not replay.
        let mut manifest = manifest.with_whole_forms(self.saved.manifest_id(), |_| true);
        let (mut links, mut lost) = (Vec::new(), BTreeSet::new());
        let mut rename = |file: &mut FileId| {
            let new = self.names.rename(file);
            links.push((std::mem::replace(file, new.clone()), new));
        };
        self.replay_logs().await?;
        match self.saved.flat_cut() {
            Some(cut) => manifest.shards = Box::pin(cut.store(self.saved, &self.names, self.copies)).await?,
            None => manifest.shards.iter_mut().for_each(|shard| rename(&mut shard.file)),
        }
        let files: Vec<&mut FileId> = manifest.history_files_mut().collect();
        for (file, share) in files.into_iter().zip(shares) {
            // A copy that is marked as damaged may still be readable.
            let is_lost = self.saved.is_lost_history(file);
            if is_lost && self.saved.file(file).await.is_err() {
                *file = self.names.lost(file, share);
                lost.insert(file.clone());
            } else if share == Share::Whole && !is_lost {
                rename(file);
            } else {
                let content = self.cut(file, share).await?;
                let part = match share {
                    Share::Whole => {
                        File::checked(&self.names.rename(file), content).expect("only its name differs")
                    }
                    _ => self.names.file(file.kind, content),
                };
                self.saved.leader.import_file(&part, self.copies).await?;
                file.clone_from(part.id());
            }
        }
        self.link(&links).await?;
        Ok((Manifest { numerics: NUMERICS_VERSION, fingerprint: job.fingerprint(), ..manifest }, lost))
    }

    /// Has the hosts write the whole form of each chunk that has none yet, under the fork's name for it.
    async fn replay_logs(&self) -> Result<(), LeaderError> {
        let (saved, encoded_job) = (self.saved, &encode_job(self.saved.job()));
        let (term, shards) = (&saved.leader.term, saved.whole_shards(saved.manifest_id(), saved.manifest()));
        let logged =
            shards.into_iter().filter_map(|(file, source)| Some((self.names.rename(&file), source?)));
        let mut logged = Vec::from_iter(logged);
        if logged.is_empty() {
            return Ok(());
        }
        let replays = logged.iter().map(|(name, source)| {
            replay_on_holders(term, &saved.inventory, encoded_job, source, name, self.copies)
        });
        stream::iter(Vec::from_iter(replays)).buffered(FILES_AT_ONCE).count().await;

        // A holder whose disk is full can still replay a chunk, and only a chunk that none can replay may be lost.
        let after = term.inventory(Some(self.names.job)).await;
        logged.retain(|(name, _)| after.holders(name).intact.is_empty());
        for (name, source) in &logged {
            let file = File::checked(name, saved.read(source, self.names.step).await?);
            let file = file.ok_or_else(|| too_few(0, self.copies, name))?;
            saved.leader.import_file(&file, self.copies).await?;
        }
        Ok(())
    }

    /// The fork's `share` of a file of its parent.
    async fn cut(&self, file: &FileId, share: Share) -> Result<Bytes, LeaderError> {
        let content = self.saved.file(file).await?.bytes().clone();
        let entries = match share {
            Share::Whole => return Ok(content),
            Share::Bytes(count) => return Ok(content.slice(..count as usize)),
            Share::Entries(count) => history::entries(content).take(count as usize).collect(),
            Share::SealedRecords(count) => {
                self.saved.decode(file.step, move || sealed::records(content, 0..count as usize)).await?
            }
        };
        Ok(history::join(&[], &entries))
    }

    /// Gives each file its new name wherever it lies, and then makes the copies that are still missing.
    async fn link(&self, links: &[(FileId, FileId)]) -> Result<(), LeaderError> {
        let term = &self.saved.leader.term;
        let link = async |before: &Inventory, (old, new): &(FileId, FileId)| {
            // A host that is drained must not become needed again.
            let lasting = Some(before.lasting_holders(old)).filter(|holders| !holders.is_empty());
            let holders =
                lasting.unwrap_or(before.holders(old).intact).into_iter().map(|host| &before.hosts[host]);
            // A link that fails is a missing copy in the next inventory.
            join_all(
                holders.map(|host| host.gone.run_until_cancelled(term.files.link(&host.peer, old, new))),
            )
            .await;
        };
        let all = Vec::from_iter(links.iter().map(|it| link(&self.saved.inventory, it)));
        stream::iter(all).buffered(FILES_AT_ONCE).count().await;

        let mut after = term.inventory(Some(self.names.job)).await;
        let unlinked = Vec::from_iter(links.iter().filter(|(_, new)| after.holders(new).intact.is_empty()));
        if let Some(now) = self.saved.after_moves(Vec::from_iter(unlinked.iter().map(|(old, _)| old))).await {
            let again = Vec::from_iter(unlinked.iter().map(|it| link(&now, it)));
            stream::iter(again).buffered(FILES_AT_ONCE).count().await;
            after = term.inventory(Some(self.names.job)).await;
        }
        let files = Vec::from_iter(links.iter().map(|(_, new)| new.clone()));
        let ensured = ensure(term, &after, self.names.job, &files, after.rule(self.copies)).await;
        ensured.map(drop).map_err(|(new, stored)| match links.iter().find(|link| link.1 == *new) {
            Some((old, _)) if stored == 0 => {
                self.saved.missing(old, &format!("part of step {} of job {}", self.names.step, old.job))
            }
            _ => too_few(stored, self.copies, new),
        })
    }
}
