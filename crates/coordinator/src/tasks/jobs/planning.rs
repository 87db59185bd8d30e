//! Fences a job's older generations, and plans a new one.
//!
//! Invariants:
//! - A generation's number is written to the store, which fences all older ones, before any host hears of it.
//! - No generation is formed, and no file is removed, while the lease has lapsed.
//! - Planning holds no lock and runs on a thread of its own, so no job file can delay the commits of another job.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, history};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_history::sealed;
use trimtab_job::StepRecord;
use trimtab_protocol::GenerationId;

use crate::error::Deposed;
use crate::inventory::Inventory;
use crate::newcomers::Newcomers;
use crate::record::JobRecord;
use crate::state::jobs::assign::{Restored, assignments};
use crate::state::jobs::draft::Draft;
use crate::state::jobs::generation::{Ending, Plan};
use crate::state::register::Change;
use crate::state::{Event, State};
use crate::tasks::jobs::restore::restore;
use crate::tasks::jobs::{fence, records};
use crate::tasks::register;
use crate::tasks::repair::plan::repair_newest_step;
use crate::tasks::term::Term;

impl Plan {
    /// Finds the saved step, fences the old generation, and plans a new one on the granted hosts.
    pub async fn make(term: &Arc<Term>, job: &JobId) -> Result<Result<Self, Ending>, Deposed> {
        let Some(restored) = restore(term, job).await? else { return Ok(Err(Ending::Dismissed)) };
        let overdue = restored.inventory.overdue.clone();
        let plan = Self::fence_and_plan(term, job, restored).await;
        term.handle(Event::ListingsOverdue(job, overdue));
        plan
    }

    async fn fence_and_plan(
        term: &Arc<Term>,
        job: &JobId,
        restored: Restored,
    ) -> Result<Result<Self, Ending>, Deposed> {
        let Restored { record, inventory, .. } = &restored;
        if !term.state().jobs[job].live.is_witnessed() {
            return Ok(Err(Ending::Dismissed));
        }
        let copies = record.submission.job.spec.save.copies;
        // The submission goes to the disks before any step does, so that a lost store can be rebuilt from
        // them.
        let submission = record.submission.to_file(job);
        let submission_holders = inventory.replicate(submission.id(), Some(&submission), copies).await;
        if submission_holders.len() < copies {
            let why =
                format!("only {} of {copies} hosts could write to their disks", submission_holders.len());
            return Ok(Err(Ending::Unformed(why)));
        }

        // What looks unsaved may be a step that another leader committed, before the store went back to this one's lease.
        term.await_clearance().await;
        let doubt = term.state().register.doubt(job, record).cloned();
        if doubt.is_some() {
            // The files that raised it are about to be removed.
            register::publish(term).await?;
        }
        let newcomers_with = |members: &[HostId]| newcomers(&term.state(), job, &restored, members);
        let grant = term.state().jobs[job].live.grant.clone();
        let expected = newcomers_with(&grant);
        let Some(number) =
            fence::raise_generation(term, job, record, true, expected.clone(), inventory).await?
        else {
            return Ok(Err(Ending::Dismissed));
        };
        // The unsaved files of fenced generations can never be committed, and may be what fills a disk.
        // A step that was committed keeps its files, even while it is computed again.
        let floor = term.state().register.floor_above(job, record).map_or(record.saved_step(), |it| it.step);
        let unsaved = |file: &&FileId| file.kind != Kind::Submission && file.step > floor;
        if !term.state().jobs[job].live.is_fenced && inventory.files(job).any(|file| unsaved(&file)) {
            // Another term's commit of these files may yet turn up in a store that goes back.
            term.handle(Event::Register(Change::RaiseFloor(job)));
            if register::publish_surely(term).await? {
                term.handle(Event::Register(Change::FencePublished(job, number)));
            }
        }
        let is_fenced = term.state().jobs[job].live.is_fenced;
        // A holder that has returned keeps its manifest, because the lack of one would end the doubt.
        let may_go = |host: usize, file: &FileId| {
            let host = &inventory.hosts[host].peer.id;
            file.kind != Kind::Manifest || doubt.as_ref().is_none_or(|doubt| !doubt.holders.contains(host))
        };
        let given_up = inventory.files(job).filter(unsaved).filter(|_| is_fenced);
        term.unless_lapsed(inventory.remove_where(given_up.collect(), may_go)).await;
        term.handle(Event::Register(Change::GenerationUsed(job)));
        // Only now, since the files that were just removed may have taken the room.
        let planned_copies = repair_newest_step(term, job, &restored);
        let saved_at = saved_at(term, job, restored.manifest.as_ref(), inventory).await;
        let age = |at_s| Duration::try_from_secs_f64((term.config.platform.unix_time_s)() - at_s).ok();
        if let Some(instant) = saved_at.and_then(age).and_then(|age| Instant::now().checked_sub(age)) {
            term.handle(Event::ResumesFrom(job, instant));
        }
        let id = GenerationId { job: job.clone(), number };
        let plan = match Self::choose_hosts(&term.state(), &restored, id, saved_at) {
            Ok(plan) => plan,
            ending => return Ok(ending),
        };
        // The grant has seldom changed since the fence, so this seldom takes a write.
        let members = Vec::from_iter(plan.trainers.iter().map(|(info, _)| info.peer.id.clone()));
        let newcomers = newcomers_with(&members);
        let correct = |now: Option<&JobRecord>| {
            let now = now.filter(|now| now.generation == number)?;
            Some(JobRecord { newcomers: newcomers.clone(), ..now.clone() })
        };
        if newcomers != expected && !records::update(term, job, correct).await? {
            return Ok(Err(Ending::Dismissed));
        }
        let (term_id, data_roots) = (term.id, term.config.data_roots.clone());
        let planned = term.config.platform.compute(async move {
            let mut assignments = assignments(&plan, &restored, &planned_copies, term_id, &data_roots);
            assignments[0].earlier_members = newcomers.contributions(restored.record.saved_step());
            // Rank 0 adds its own members.
            assignments[0]
                .earlier_members
                .retain(|id, _| !members.contains(id) || restored.record.newcomers.has(id));
            Self { assignments, repair_bytes: planned_copies.sent_bytes_max, ..plan }
        });
        Ok(planned.await.map_err(|crash| Ending::Unformed(format!("it could not be planned: {crash}"))))
    }
}

/// Those of the job's record, and whichever of `members` and of a dropped successor's hosts the saved manifest lacks.
fn newcomers(
    state: &State,
    job: &JobId,
    Restored { record, manifest, .. }: &Restored,
    members: &[HostId],
) -> Newcomers {
    let (findings, saved_step) = (state.register.quarantine(), record.saved_step());
    let own = manifest.as_ref().filter(|it| !record.submission.marks.is_foreign(it.step));
    let unstarted = state.unstarted_trainers.get(job).into_iter().flatten();
    let unstarted = unstarted.filter(|(_, last_step)| **last_step >= saved_step).map(|(id, _)| id);
    let joined =
        members.iter().chain(unstarted).filter(|id| own.is_none_or(|it| !it.contributors.contains_key(id)));
    let has_left = |id: &HostId| findings.count(id) == 0 && state.session(id).is_none();
    record.newcomers.with(saved_step, joined.map(|id| (id.clone(), findings.count(id))), has_left)
}

pub(crate) async fn plan_successor(term: &Arc<Term>, draft: Arc<Draft>) {
    let (drafted, term_id, data_roots) = (draft.clone(), term.id, term.config.data_roots.clone());
    let planned =
        term.config.platform.compute(async move { drafted.preparations(term_id, &data_roots) }).await;
    term.handle(Event::SuccessorPlanned(&draft, planned.unwrap_or_default()));
}

/// When the step that a job resumes from was saved. Unless this leader committed it, that is read from the disks.
pub(super) async fn saved_at(
    term: &Term,
    job: &JobId,
    manifest: Option<&Manifest>,
    inventory: &Inventory,
) -> Option<f64> {
    let manifest = manifest?;
    let latest = term.state().jobs[job].live.recent.back().cloned();
    if let Some(latest) = latest.filter(|latest| latest.step == manifest.step) {
        return Some(latest.saved_at);
    }
    let segment = manifest.records.last()?;
    let (content, last) =
        (inventory.fetch(&segment.file).await.ok()?.bytes().clone(), segment.steps() as usize);
    let unseal = async |content| {
        term.config.platform.compute(async move { sealed::records(content, last - 1..last) }).await
    };
    let json = match segment.index {
        Some(_) => unseal(content).await.ok()?.ok()?.pop(),
        None => history::entries(content).last(),
    };
    let record: StepRecord = serde_json::from_slice(&json?).ok()?;
    Some(record.saved_at)
}
