//! Puts every change of a job's record on the hosts' disks before anybody acts on it.
//!
//! **The rule.** A client, a host or the repairer learns of a change only once it is *witnessed*:
//! - A committed step is witnessed by a small [`Kind::Commit`] file on each of the hosts that the register names for the run.
//! - Anything else is witnessed by a revision that lists it, after its submission has its copies. So is a step that one of
//!   those hosts could not store.
//!
//! A change that is in the store and not witnessed makes its job wait, until the repairer has witnessed it. Clients go on
//! seeing the job as it was before.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::history;
use trimtab_net::awake::{Stopwatch, timeout};

use crate::error::Deposed;
use crate::inventory::{HostInventory, Inventory};
use crate::record::{JobRecord, Submission};
use crate::state::register::Change;
use crate::state::register::run::Run;
use crate::state::register::witnesses::copies_needed;
use crate::state::{Event, State};
use crate::tasks::register::sync::publish_surely;
use crate::tasks::term::Term;

const COMMIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A witness is replaced if it takes this much longer than three times the second fastest.
const COMMIT_SLACK: Duration = Duration::from_millis(100);
/// After this long a submission goes to several hosts at once, so that no slow one can hold it up.
const FIRST_HOLDERS_TIMEOUT: Duration = Duration::from_millis(500);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(10);
const SUBMISSION_TARGETS_MAX: usize = 8;

/// Witnesses a `record` that the store has just taken in place of `old`. Says whether that worked.
pub(crate) async fn witness(
    term: &Arc<Term>,
    id: &JobId,
    old: Option<&JobRecord>,
    record: &JobRecord,
    committed: Option<Vec<Bytes>>,
) -> Result<bool, Deposed> {
    let is_order = old.is_none_or(|old| old.submission.version != record.submission.version);
    let is_current = {
        let state = term.state();
        state.jobs.get(id).map_or(state.register.is_settled(), |entry| entry.live.is_current)
    };
    if let Some(records_json) = committed {
        if store_commit(term, id, record, records_json).await {
            return Ok(true);
        }
    } else if !is_current || !is_order && old.is_some_and(|old| old.saved == record.saved) {
        // A rebuilt record is witnessed when it is found current, and a generation when it begins.
        return Ok(true);
    } else if is_order && !store_submission(term, id, &record.submission).await {
        return Ok(false);
    }
    term.handle(Event::Register(Change::Proposed(id, record)));
    publish_surely(term).await
}

/// Tries again for the `only` job, or for all, that wait to be witnessed or have a fence to publish.
pub(crate) async fn witness_again(
    term: &Arc<Term>,
    inventory: &Inventory,
    only: Option<&JobId>,
) -> Result<(), Deposed> {
    let waiting: Vec<(JobId, JobRecord)> = (term.state().jobs.iter())
        .filter(|(id, it)| {
            let is_waiting = it.live.is_unwitnessed || it.has_an_unpublished_fence();
            it.live.is_current && is_waiting && only.is_none_or(|only| only == *id)
        })
        .map(|(id, entry)| (id.clone(), entry.record.clone()))
        .collect();
    if waiting.is_empty() {
        return Ok(());
    }
    let stored = join_all(waiting.iter().map(async |(id, JobRecord { submission, .. })| {
        let holders = inventory.holders(submission.to_file(id).id()).intact;
        let has_a_stable_one = holders.iter().any(|&host| !inventory.hosts[host].is_spot);
        holders.len() >= copies_needed(term.state().hosts.len(), submission) && has_a_stable_one
            || store_submission(term, id, submission).await
    }));
    let stored = stored.await;
    waiting.iter().for_each(|(id, _)| drop(term.handle(Event::Register(Change::RaiseFloor(id)))));
    if publish_surely(term).await? {
        for ((id, record), is_stored) in waiting.iter().zip(stored) {
            term.handle(Event::Register(Change::FencePublished(id, record.generation)));
            if is_stored {
                term.handle(Event::Register(Change::Witnessed(id, record)));
            }
        }
    } else {
        // The disks may be full. What a confirmed revision witnesses needs no further write.
        for ((id, record), is_stored) in waiting.iter().zip(stored) {
            let is_witnessed = {
                let State { register, hosts, .. } = &*term.state();
                let copies = inventory.holders(record.submission.to_file(id).id()).intact.len();
                let absent = hosts.len().saturating_sub(inventory.hosts.len());
                // A term that saw the step's witnesses fail has the step before it to show.
                let is_inherited = !register.has_published();
                let witnesses = |run: &Run| {
                    run.witnesses_record(id, record, inventory)
                        || is_inherited && run.leads_to_record(record, inventory)
                };
                (is_stored
                    || is_inherited && copies + absent >= copies_needed(hosts.len(), &record.submission))
                    && register.confirmed().and_then(|it| it.running.get(id)).is_some_and(witnesses)
                    && register.has_confirmed_reservation(id)
            };
            if is_witnessed {
                term.handle(Event::Register(Change::Witnessed(id, record)));
            }
        }
    }
    Ok(())
}

async fn store_submission(term: &Term, id: &JobId, submission: &Submission) -> bool {
    let (file, hosts, needed) =
        (&submission.to_file(id), &term.present_hosts(), copies_needed(term.state().hosts.len(), submission));
    let are_enough = |holders: &[&HostInventory]| {
        holders.len() >= needed && (hosts.stable_host_count == 0 || holders.iter().any(|host| !host.is_spot))
    };
    let first = hosts.replicate(file.id(), Some(file), submission.job.spec.save.copies);
    if let Ok(holders) = timeout(FIRST_HOLDERS_TIMEOUT, first).await
        && are_enough(&Vec::from_iter(holders.into_iter().map(|host| &hosts.hosts[host])))
    {
        return true;
    }
    let mut targets = Vec::from_iter(&hosts.hosts);
    targets.sort_by_key(|host| (host.draining, host.is_spot, host.in_backoff));
    targets.truncate(SUBMISSION_TARGETS_MAX.max(needed));
    let put = |host| async move { hosts.write(host, file.id(), Some(file)).await.then_some(host) };
    let (mut puts, mut holders) = (FuturesUnordered::from_iter(targets.into_iter().map(put)), Vec::new());
    let store = async {
        while !(holders.len() >= submission.job.spec.save.copies && are_enough(&holders))
            && let Some(outcome) = puts.next().await
        {
            holders.extend(outcome);
        }
    };
    let _ = timeout(SUBMISSION_TIMEOUT, store).await;
    are_enough(&holders)
}

/// Writes the commit to the run's witnesses, and says whether that is enough. Any that fails is replaced.
async fn store_commit(term: &Arc<Term>, id: &JobId, record: &JobRecord, records_json: Vec<Bytes>) -> bool {
    let manifest = &record.saved.as_ref().expect("a step was committed").manifest;
    let content = history::join(&[], &[vec![manifest.to_string().into()], records_json].concat());
    let file = &File::new(id.clone(), manifest.step, manifest.generation, Kind::Commit, content);
    let Some(run) = term.state().register.runs.get(id).cloned() else { return false };
    let hosts = &term.present_hosts();
    let put = |host| async move { hosts.write(host, file.id(), Some(file)).await.then_some(host) };
    let mut puts = FuturesUnordered::from_iter(run.witnesses.keys().filter_map(|id| hosts.host(id)).map(put));
    let mut failed = BTreeSet::from_iter(run.witnesses.keys().cloned());
    let (mut limit, mut waited) = (COMMIT_TIMEOUT, Stopwatch::for_limit(COMMIT_TIMEOUT));
    while let Ok(Some(outcome)) = waited.timeout_at(limit, puts.next()).await {
        if outcome.is_some_and(|host| failed.remove(&host.peer.id)) && run.witnesses.len() - failed.len() == 2
        {
            limit = limit.min(3 * waited.elapsed() + COMMIT_SLACK);
        }
    }
    drop(puts);
    let has_failed = !failed.is_empty();
    let replaced = term.state().jobs[id].live.last_commit.clone().filter(|_| !has_failed);
    for host in run.witnesses.keys().filter_map(|id| hosts.host(id)).filter(|_| replaced.is_some()) {
        // The repairer removes any that this misses.
        let (term, peer, replaced) = (term.clone(), host.peer.clone(), Vec::from_iter(replaced.clone()));
        tokio::spawn(async move { timeout(COMMIT_TIMEOUT, term.files.remove(&peer, replaced)).await });
    }
    term.handle(Event::Register(Change::CommitWritten(file.id(), failed)));
    let register = &term.state().register;
    let [now, announced] = [&register.runs, &register.safe_runs]
        .map(|runs| runs.get(id).map(|run| (run.generation, &run.witnesses, run.lists_every_commit)));
    let used = Some((manifest.generation, &run.witnesses, false));
    !has_failed && now == used && announced == used
}

/// The name of the manifest that a commit file names, and the records of its steps.
async fn read_commit(inventory: &Inventory, file: &FileId) -> Option<(FileId, Vec<Bytes>)> {
    let mut entries = history::entries(inventory.fetch(file).await.ok()?.bytes().clone());
    Some((FileId::parse(str::from_utf8(&entries.next()?).ok()?)?, entries.collect()))
}

/// Raises the floor of each running job that is not current yet to the newest commit on the disks.
pub(crate) async fn read_commits(term: &Arc<Term>, inventory: &Inventory) {
    let unread = Vec::from_iter(inventory.commits.keys().filter_map(|id| {
        let state = term.state();
        let is_current = state.jobs.get(id).is_some_and(|entry| entry.live.is_current);
        state.register.runs.get(id).filter(|_| !is_current)?.unread_commit(id, inventory)
    }));
    for (manifest, _) in
        join_all(unread.iter().map(|it| read_commit(inventory, it))).await.into_iter().flatten()
    {
        term.handle(Event::Register(Change::CommitFound(&manifest)));
    }
}

/// The records with which the steps up to that of `manifest` were shown.
pub(crate) async fn shown_records(inventory: &Inventory, manifest: &FileId) -> Option<Vec<Bytes>> {
    let is_it = |file: &&FileId| (file.step, file.generation) == (manifest.step, manifest.generation);
    let (named, records) = read_commit(inventory, inventory.commits(&manifest.job).find(is_it)?).await?;
    let is_whole = records.len() as u64 == manifest.step - manifest.previous_saved_step();
    (named == *manifest && is_whole).then_some(records)
}

/// The commit files that a later one, or a revision, has replaced.
pub(crate) fn spent_commits<'a>(term: &Term, inventory: &'a Inventory) -> Vec<&'a FileId> {
    let state = term.state();
    let is_spent = |file: &&FileId| {
        state.jobs.get(&file.job).is_some_and(|entry| {
            let is_at_rest = ![&state.register.runs, &state.register.safe_runs]
                .iter()
                .any(|it| it.contains_key(&file.job));
            // Until this term has put a revision on the disks, theirs may list the run.
            let has_published = state.register.has_published();
            entry.live.is_witnessed()
                && (file.step < entry.record.saved_step() || is_at_rest && has_published)
        })
    };
    inventory.commits.values().flat_map(|files| files.keys()).filter(is_spent).collect()
}
