//! Finds a job's saved step on the disks, and moves its record forward if the store is behind them.
//!
//! Invariants:
//! - The record only moves forward, and only to a manifest of the same job that `adoption` accepts. It goes back only
//!   from a step that a later generation had fenced.
//! - If the newest committed step cannot be loaded, the job is blocked with a reason that names what is
//!   missing. It never resumes from an older step or from fresh weights.
//! - A later step that may have been committed, and cannot be adopted yet, blocks the job and keeps it from being current.
//! - A step in doubt is given up only if the saved one is whole without it.
//! - The caller holds the job's `turn` lock, so no generation of this term is running.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::timeout;
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, adoptable, drop_log, history, proven_step};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;

use crate::cause::{NAMED_HOSTS_MAX, name_some};
use crate::error::Deposed;
use crate::inventory::Inventory;
use crate::record::{DesiredState, JobRecord, Saved};
use crate::state::jobs::adoption::{self, Adoption};
use crate::state::jobs::assign::Restored;
use crate::state::jobs::hung_disks;
use crate::state::register::Change;
use crate::state::{Event, JobEntry, State, lacked};
use crate::tasks::jobs::loadable::{
    describe_file, loadable, prefer_whole_forms, read_manifest, with_every_chunk,
};
use crate::tasks::jobs::records;
use crate::tasks::jobs::submissions::{adopt_submission, restate_lost_order};
use crate::tasks::register::witness;
use crate::tasks::repair::ensure::ensure;
use crate::tasks::term::Term;

const FRUITLESS_REMOVALS_MAX: usize = 8;
const NAMED_STEPS_MAX: usize = 4;
const TURN_POLL: Duration = Duration::from_millis(100);

/// Takes an inventory of a job, brings its record up to date, and blocks or unblocks it. Returns `None` if it
/// is blocked, which it is only after every host has had the full time to list its files.
pub(crate) async fn restore(term: &Arc<Term>, id: &JobId) -> Result<Option<Restored>, Deposed> {
    let needed = hung_disks::worth_waiting_for(&term.state(), id);
    let inventory = inventory_to_restore(term, id, &needed).await;
    let (unanswered, was_hurried) = (inventory.unanswered.clone(), inventory.unanswered != inventory.overdue);
    let mut away = lacked::away(&term.state(), &inventory);
    let mut restored = restore_from(term, id, inventory).await?;
    if restored.is_err() && was_hurried {
        let inventory = inventory_to_restore(term, id, &[needed, unanswered].concat()).await;
        away = lacked::away(&term.state(), &inventory);
        restored = restore_from(term, id, inventory).await?;
    }
    term.handle(Event::Blocked(id, restored.as_ref().err().cloned(), away));
    Ok(restored.ok())
}

/// The same, beside an inventory of `all` jobs. That serves for the rebuild of a job that has been at rest throughout,
/// since a listing for each of thousands of such jobs would take quadratic time.
pub(crate) async fn restore_in_pass(term: &Arc<Term>, id: &JobId, all: &Inventory) -> Result<(), Deposed> {
    let is_untouched = {
        let State { jobs, register, .. } = &*term.state();
        !jobs[id].live.is_current && !jobs[id].live.was_current && !register.lists_a_run(id)
    };
    if is_untouched && !all.reread_marked(id).await {
        let blocked = restore_from(term, id, all.of_job(id)).await?.err();
        if blocked.is_none() || all.unanswered.is_empty() {
            let away = lacked::away(&term.state(), all);
            term.handle(Event::Blocked(id, blocked, away));
            return Ok(());
        }
    }
    restore(term, id).await.map(drop)
}

/// While the record may be behind the disks, an old mark of damage must not make a confirmed step look incomplete.
async fn inventory_to_restore(term: &Arc<Term>, id: &JobId, needed: &[HostId]) -> Inventory {
    let inventory = term.inventory_that_needs(id, needed).await;
    let may_be_behind = !term.state().jobs[id].live.is_current;
    if may_be_behind && inventory.reread_marked(id).await {
        return term.inventory_that_needs(id, needed).await;
    }
    inventory
}

/// The inner error says why the saved step cannot be loaded.
async fn restore_from(
    term: &Arc<Term>,
    id: &JobId,
    inventory: Inventory,
) -> Result<Result<Restored, String>, Deposed> {
    adopt_submission(term, id, &inventory).await?;
    withdraw_fenced_step(term, id, &inventory).await?;
    witness::read_commits(term, &inventory).await;
    adopt_floor(term, id, &inventory).await?;
    let pending = adopt_step(term, id, &inventory).await?;
    restate_lost_order(term, id, &inventory).await?;

    term.handle(Event::StepsFound(&inventory));
    pass_over_superseded_step(term, id, &inventory);
    let proven = term.state().jobs[id].live.proven_step;
    let record = term.state().jobs[id].record.clone();
    let is_deleted = record.submission.desired_state == DesiredState::Delete;
    let doubt = term.state().register.doubt(id, &record).cloned();
    // For a record that is current and beyond doubt, such a step is only the last, unsaved work of a generation.
    let pending = pending.filter(|_| {
        let state = term.state();
        let is_unsure = !state.jobs[id].live.is_current && state.register.allows_a_later_step(id, &record);
        !is_deleted && (is_unsure || doubt.is_some())
    });
    term.handle(Event::AwaitsAdoption(id, pending.is_some()));
    let job = &record.submission.job;
    let is_step_lost = proven > record.saved_step()
        && !is_deleted
        && pending.is_none()
        && inventory.is_complete()
        && term.state().register.is_settled()
        && !may_have_a_later_step(id, job, record.saved_step(), &inventory).await;
    term.handle(Event::StepLost(id, is_step_lost));
    // Once the last parts of that step are gone, the job is like any other whose steps were lost without a trace.
    if is_step_lost && proven_step(inventory.files(id)) <= record.saved_step() {
        term.handle(Event::StepGivenUp(id));
    }
    let proven = term.state().jobs[id].live.proven_step;
    let loadable = match (pending, &record.saved) {
        _ if is_deleted => Ok(None),
        (Some(step), _) => Err(format!(
            "step {step} may have been saved, and some of its files cannot be read or given all their copies now; make \
             room on the disks, or add a host"
        )),
        _ if proven > record.saved_step() => Err(why_behind(id, &record, proven, is_step_lost, &inventory)),
        (_, Some(saved)) => {
            loadable(term, &record.submission.job, &saved.manifest, &inventory).await.map(Some)
        }
        (_, None) => Ok(None),
    };
    let awaits_a_holder =
        doubt.is_some_and(|doubt| doubt.holders.iter().any(|host| may_return(term, host, &inventory)));
    let loadable = loadable.and_then(|manifest| {
        let merged =
            manifest.iter().flat_map(mergeable_files).find(|file| inventory.sources(file).is_empty());
        match merged.filter(|_| awaits_a_holder) {
            Some(file) => Err(format!(
                "no present host has {}, which may have been merged into the next step's files",
                describe_file(file)
            )),
            None => Ok(manifest),
        }
    });
    let floor = term.state().register.floor_above(id, &record);
    let shown_records = match floor.filter(|floor| awaits_a_holder && floor.step > record.saved_step()) {
        None => Ok(Vec::new()),
        Some(floor) => {
            let records = witness::shown_records(&inventory, &floor).await;
            let records = records.filter(|_| floor.previous_saved_step() <= record.saved_step());
            records.ok_or_else(|| inventory.describe_missing(&floor, &describe_file(&floor)))
        }
    };
    let loadable = loadable.and_then(|manifest| Ok((manifest, shown_records?)));
    Ok(loadable.map(|(manifest, shown_records)| Restored { record, inventory, manifest, shown_records }))
}

/// A disk may return with parts of a step that was lost, after the job has gone on from an earlier one. Those do not block it.
/// They stay while the job is at rest, and the step is still adopted if the rest of it returns too.
fn pass_over_superseded_step(term: &Arc<Term>, id: &JobId, inventory: &Inventory) {
    let (generation, is_superseded) = {
        let JobEntry { record, live } = &term.state().jobs[id];
        let (step, generation) = record.saved_position();
        let is_proved_by_old_files = (step + 1..=inventory.proven_since(id, 0)).contains(&live.proven_step)
            && inventory.proven_since(id, generation) <= step;
        (generation, live.is_current && is_proved_by_old_files)
    };
    if is_superseded {
        term.handle(Event::StepSuperseded(id, generation));
        term.handle(Event::StepsFound(inventory));
    }
}

/// Takes back a step that was committed or adopted in a store which knew nothing of the generation that had fenced it.
async fn withdraw_fenced_step(term: &Arc<Term>, id: &JobId, inventory: &Inventory) -> Result<(), Deposed> {
    let target = |record: &JobRecord| {
        let state = term.state();
        state.register.step_to_go_back_to(id, record, inventory).filter(|_| !state.jobs[id].live.is_current)
    };
    let record = term.state().jobs[id].record.clone();
    if let (Some(Some(before)), Some(Saved { manifest: name, .. })) = (target(&record), &record.saved)
        && before.generation > name.generation
        && has_every_file(name, inventory).await
    {
        term.handle(Event::Register(Change::FoundAgain(name)));
    }
    let Some(before) = target(&record) else { return Ok(()) };
    let saved = match (before.clone(), record.stopped_at()) {
        (None, _) => None,
        (Some(manifest), Some(stopped)) if stopped.manifest == manifest => Some(stopped.clone()),
        (Some(manifest), _) => {
            let Ok(read) = read_manifest(inventory, &manifest).await else { return Ok(()) };
            Some(Saved { manifest, digest: read.digest().to_string() })
        }
    };
    if records::withdraw(term, id, saved, |now| target(now) == Some(before)).await? {
        tracing::info!(job = %id, "took back step {}, which a later generation had fenced", record.saved_step());
        term.handle(Event::Adopted(id));
    }
    Ok(())
}

/// Moves the record to the step that the register or a witness names, unless its own or a later generation has proved a later one.
async fn adopt_floor(term: &Arc<Term>, id: &JobId, inventory: &Inventory) -> Result<(), Deposed> {
    let record = term.state().jobs[id].record.clone();
    let floor = term.state().register.floor_above(id, &record);
    let Some(floor) = floor.filter(|it| it.step >= inventory.proven_since(id, it.generation)) else {
        return Ok(());
    };
    let Ok(manifest) = read_manifest(inventory, &floor).await else { return Ok(()) };
    let is_its_own = manifest.fingerprint == record.submission.job.fingerprint();
    let adopt = |now: Option<&JobRecord>| {
        let is_alive = record.submission.desired_state != DesiredState::Delete;
        let mut next = now.filter(|now| **now == record && is_alive && is_its_own)?.clone();
        next.generation = next.generation.max(floor.generation);
        next.saved = Some(Saved { manifest: floor.clone(), digest: manifest.digest().to_string() });
        Some(next)
    };
    if records::update(term, id, adopt).await? {
        tracing::info!(job = %id, "moved the record from step {} to step {}, which was committed", record.saved_step(), floor.step);
        term.handle(Event::Adopted(id));
    }
    Ok(())
}

/// Whether the present hosts have the state and the history of the step `name`, and the state of its kept steps.
async fn has_every_file(name: &FileId, inventory: &Inventory) -> bool {
    let is_there = |file: &FileId| !inventory.holders(file).intact.is_empty();
    let Ok(newest) = read_manifest(inventory, name).await else { return false };
    let kept = newest.kept.clone();
    if !prefer_whole_forms(newest, name, inventory).files().all(is_there) {
        return false;
    }
    for name in &kept {
        let read = read_manifest(inventory, name).await;
        if !read.is_ok_and(|it| prefer_whole_forms(it, name, inventory).shard_files().all(is_there)) {
            return false;
        }
    }
    true
}

fn may_return(term: &Term, host: &HostId, inventory: &Inventory) -> bool {
    let state = term.state();
    inventory.host(host).is_none() && state.hosts.contains_key(host) || state.has_an_unheard_disk(host)
}

/// The files that the next saved step may merge into its own, and that the hosts remove once it is committed. If one is gone,
/// giving that step up would lose what it held.
fn mergeable_files(manifest: &Manifest) -> impl Iterator<Item = &FileId> {
    let segments =
        history::still_unsealed(&manifest.records).iter().chain(history::still_open(&manifest.drops));
    segments
        .map(|segment| &segment.file)
        .chain(manifest.drop_logs.iter().flat_map(|log| drop_log::still_open(log)))
}

/// Whether the present hosts may have the whole state of a step after `step`, to which a record of `job` could move.
pub(crate) async fn may_have_a_later_step(id: &JobId, job: &Job, step: u64, inventory: &Inventory) -> bool {
    let files = Vec::from_iter(inventory.files(id));
    let proven = proven_step(files.iter().copied());
    for name in adoptable(files.iter().copied(), step, 0) {
        let is_whole = |manifest: Manifest| {
            let is_skipped = name.step > proven
                && adoption::files_to_commit(job, step, name, &manifest, inventory, inventory.pool_size)
                    .is_none();
            manifest.fingerprint == job.fingerprint()
                && !is_skipped
                && has_its_shards(manifest, name, inventory)
        };
        if read_manifest(inventory, name).await.map_or(!inventory.holders(name).intact.is_empty(), is_whole) {
            return true;
        }
    }
    false
}

/// Whether the present hosts list every shard of the step `name`.
pub(crate) fn has_its_shards(manifest: Manifest, name: &FileId, inventory: &Inventory) -> bool {
    prefer_whole_forms(manifest, name, inventory)
        .shard_files()
        .all(|file| !inventory.sources(file).is_empty())
}

/// Why the record cannot be moved to the step that the disks prove.
fn why_behind(id: &JobId, record: &JobRecord, proven: u64, is_lost: bool, inventory: &Inventory) -> String {
    if is_lost {
        let lost = format!(
            "data was lost: a job with this id had saved step {proven} or the next, and no host has all of that"
        );
        return format!(
            "{lost}. Bring back a disk that has the rest; or `trimtab resume id:{id}` removes what is left of it, if no manifest is, and goes on from \
             step {}; or `trimtab delete id:{id} --force` removes the job. `export` and `fork` still take a kept step, with --step",
            record.saved_step()
        );
    }
    let advice = inventory.unheard_disk.as_deref().unwrap_or(
        "bring back the hosts that ran the job, or forget those that are gone for good and lower --expect-hosts",
    );
    format!(
        "the metadata store has gone back: step {proven} or the next was saved, and the present hosts lack part of it; {advice}"
    )
}

/// Removes what is left of a step that is lost, so that the job can go on from its record. Takes the job's turn itself.
pub(crate) async fn give_up_lost_step(term: &Arc<Term>, id: &JobId) -> Result<(), String> {
    let (turn, is_lost) =
        (term.state().jobs[id].live.turn.clone(), || term.state().jobs[id].has_lost_its_step());
    // The job may have gone on since the request was judged. Its driver then keeps the turn, and its later files are new ones.
    let _turn = loop {
        let turn = timeout(TURN_POLL, turn.lock()).await;
        match turn {
            _ if !is_lost() => return Ok(()),
            Ok(turn) => break turn,
            Err(_) => {}
        }
    };
    // A copy that arrived after the removal would prove the lost step again.
    let _no_copies = term.copier.gate(id).write_owned().await;
    let inventory = term.inventory(Some(id)).await;
    let record = term.state().jobs[id].record.clone();
    let (job, step) = (&record.submission.job, record.saved_step());
    // An earlier step that the record does not know may be whole, or may be made so.
    let is_later_manifest = |file: &&FileId| file.kind == Kind::Manifest && file.step > step;
    let later = inventory.files(id).filter(is_later_manifest);
    // Kept steps come first, since the manifests of others may only have been waiting for a sweep.
    let at_stake = BTreeSet::from_iter(later.map(|it| (record.submission.keeps(it.step), it.step)));
    if !at_stake.is_empty() {
        return Err(format!(
            "job {id} is not resumed, since that would remove {}, of which the disks still have the manifest; bring \
             back a disk that has the rest of its newest step, or restore or submit the job under another id",
            name_some(at_stake.iter().rev().map(|(_, step)| format!("step {step}")), NAMED_STEPS_MAX)
        ));
    }
    if let Some(saved) = &record.saved {
        let nothing_to_go_on_from =
            |why| format!("job {id} is not resumed, since it cannot go on from step {step}: {why}");
        let manifest = read_manifest(&inventory, &saved.manifest).await.map_err(nothing_to_go_on_from)?;
        with_every_chunk(term, job, manifest, &saved.manifest, &inventory)
            .await
            .map_err(nothing_to_go_on_from)?;
    }
    let replaced = Vec::from_iter(term.state().register.unheard.replaced_hosts().map(ToString::to_string));
    if !replaced.is_empty() {
        return Err(format!(
            "job {id} is not resumed, since that would remove part of a saved step, and the rest may be on the former disk of \
             host {}. Bring that disk back; or if it is gone for good, stop the host, run `trimtab drain HOST --forget`, and \
             start it again",
            name_some(replaced.into_iter(), NAMED_HOSTS_MAX)
        ));
    }
    // A disk may have come back meanwhile.
    if inventory.is_complete() && !may_have_a_later_step(id, job, step, &inventory).await {
        let later = inventory.files(id).filter(|file| file.kind != Kind::Submission && file.step > step);
        remove_surely(term, id, later.cloned().collect(), inventory).await?;
        term.handle(Event::StepGivenUp(id));
    }
    Ok(())
}

/// Any repair pass fences a removal off, and no sweep would take these `files` afterwards.
async fn remove_surely(
    term: &Arc<Term>,
    id: &JobId,
    mut files: Vec<FileId>,
    mut inventory: Inventory,
) -> Result<(), String> {
    let mut fruitless = 0;
    while let Some(file) = files.first() {
        if fruitless == FRUITLESS_REMOVALS_MAX {
            return Err(format!(
                "job {id} is not resumed, since the hosts have not removed {file}; try again"
            ));
        }
        let count = files.len();
        term.unless_lapsed(inventory.remove(files.iter().collect())).await;
        inventory = term.inventory(Some(id)).await;
        files.retain(|file| !inventory.sources(file).is_empty());
        fruitless += usize::from(files.len() == count);
    }
    Ok(())
}

/// Moves the record forward as far as it can. Returns the step that has to wait, if there is one.
async fn adopt_step(term: &Arc<Term>, id: &JobId, inventory: &Inventory) -> Result<Option<u64>, Deposed> {
    let record = term.state().jobs[id].record.clone();
    let (file, manifest, holders) = match newest_step(term, id, &record, inventory).await {
        Newest::Ready(file, manifest, holders) => (file, manifest, holders),
        Newest::Pending(step) => return Ok(Some(step)),
        Newest::None => return Ok(None),
    };
    let adopt = |now: Option<&JobRecord>| {
        let mut next = now
            .filter(|now| **now == record && record.submission.desired_state != DesiredState::Delete)?
            .clone();
        next.generation = next.generation.max(file.generation);
        next.saved = Some(Saved { manifest: file.clone(), digest: manifest.digest().to_string() });
        Some(next)
    };
    term.handle(Event::Adopting(id, holders));
    let is_adopted = records::update(term, id, adopt).await?;
    term.handle(Event::Adopting(id, BTreeSet::new()));
    if is_adopted {
        tracing::info!(job = %id, "moved the record from step {} to step {}, which the disks hold", record.saved_step(), file.step);
        term.handle(Event::Adopted(id));
    }
    Ok(None)
}

/// The step that a record should move forward to.
enum Newest<'a> {
    /// With the hosts on whose copies its commit rests, if this is its commit.
    Ready(&'a FileId, Box<Manifest>, BTreeSet<HostId>),
    /// No file proves that it was committed, or that it was not, and it cannot be made safe now.
    Pending(u64),
    /// There is none, or it is proved and cannot be loaded, which blocks the job by itself.
    None,
}

/// This carries out what `adoption` decides.
async fn newest_step<'a>(
    term: &Term,
    id: &JobId,
    record: &JobRecord,
    inventory: &'a Inventory,
) -> Newest<'a> {
    let (job, known_hosts) = (&record.submission.job, term.known_hosts());
    let (proven, copies) = (proven_step(inventory.files(id)), job.spec.save.copies);
    let (generation, last_adoptable) = {
        let state = term.state();
        let has_every_order = state.jobs[id].live.is_current || state.register.may_adopt(id, record);
        let may_adopt = has_every_order && record.submission.stop_marker.is_none();
        let last = if may_adopt { state.register.step_of_stop(id).unwrap_or(u64::MAX) } else { 0 };
        let newest = record.generation.max(state.register.generation(id));
        let is_behind_its_floor = state.register.floor_above(id, record).is_some();
        match state.jobs[id].live.is_current {
            // It would have a fenced step taken back again.
            false => (newest, last),
            // A step that was lost has returned. The record's fences and stops were set without it, and say nothing of it.
            true if record.saved_step() < proven && !is_behind_its_floor => (0, u64::MAX),
            true => (record.oldest_unfenced(newest), last),
        }
    };
    let candidates = adoptable(inventory.files(id), record.saved_step(), generation);
    for candidate in candidates.into_iter().filter(|candidate| candidate.step <= proven.max(last_adoptable)) {
        let manifest = read_manifest(inventory, candidate).await.ok();
        // The job has saved steps without this one since, and must not exchange those for less.
        if candidate.generation < record.saved_position().1 && !has_every_file(candidate, inventory).await {
            continue;
        }
        let mut holders = BTreeSet::new();
        let rule = inventory.rule(copies).in_racks(term.state().min_racks_to_import(&job.spec).min(copies));
        let is_ready = match adoption::decide(record, candidate, manifest.as_ref(), inventory, known_hosts) {
            Adoption::Skip => continue,
            Adoption::Wait => false,
            // A step with other arithmetic cannot be trained on, but it can be exported and forked.
            Adoption::IfLoadable => match manifest.clone() {
                Some(manifest) => with_every_chunk(term, job, manifest, candidate, inventory).await.is_ok(),
                None => false,
            },
            // The saved step needs the links first.
            Adoption::OnceReplicated(_) if term.state().jobs[id].live.is_endangered => false,
            // Its generation may have ended before all of it was in enough racks.
            Adoption::OnceReplicated(files) => {
                ensure(term, inventory, id, &files, rule).await.map(|hosts| holders = hosts).is_ok()
            }
        };
        return match manifest {
            Some(manifest) if is_ready => Newest::Ready(candidate, manifest.into(), holders),
            _ if candidate.step > proven => Newest::Pending(candidate.step),
            _ => Newest::None,
        };
    }
    Newest::None
}
