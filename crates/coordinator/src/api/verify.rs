//! Checking a job from the disks up, trusting nothing that was remembered.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use trimtab_balance::LogRecord;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStoreError, FileError, FileId, Peer, Source};
use trimtab_checkpoint::saved::drop_log::StepDrops;
use trimtab_checkpoint::saved::{count_copies, history};
use trimtab_job::{Job, LayerRecord, StepRecord};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::replay::{encode_job, job_to_replay};

use crate::SuspectSteps;
use crate::api::drops;
use crate::api::leader::Leader;
use crate::api::reading::{SavedStep, garbled};
use crate::api::recompute::recompute;
use crate::error::LeaderError;
use crate::state::Event;
use crate::tasks::jobs::loadable::{describe_chunks, read_manifest};

/// Within these bounds, about two for each host.
const CHECKS_AT_ONCE: RangeInclusive<usize> = 16..=256;
const PROBLEMS_MAX: usize = 100;

/// What `verify` found. The job is sound if there are no problems.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Verification {
    /// The saved step that was checked.
    pub step: u64,
    /// The first and last step whose history was checked. The hash chain is followed only if those are all.
    #[serde(default)]
    pub history: [u64; 2],
    /// The files that were checked.
    pub files: usize,
    /// The copies of them that were reread from their disks and found intact.
    pub copies_intact: usize,
    /// The dropped assignments that were counted in the drop logs.
    pub drops: u64,
    /// Whether the step was computed again from the previous saved step, and gave the same digest.
    pub recomputed: bool,
    /// Why recomputing was not tried.
    pub not_recomputed: Option<String>,
    /// Saved steps that a host may have spoiled. Each is also among the problems.
    pub suspect: Vec<SuspectSteps>,
    /// Everything that is wrong.
    pub problems: Vec<String>,
}

impl Leader {
    /// Rereads every copy, replays every log, follows the hash chain, recounts the drop logs, and recomputes the newest step.
    pub async fn verify(&self, id: &JobId) -> Result<Verification, LeaderError> {
        self.verify_steps(id, 1..=u64::MAX).await
    }

    /// The step that a running `verify` of the job has come to.
    pub fn verified_step(&self, id: &JobId) -> Option<u64> {
        Some(self.term.state().jobs.get(id)?.live.verified_step.upgrade()?.load(Relaxed))
    }

    /// Like [`Leader::verify`], but of the history it checks only `steps`.
    pub async fn verify_steps(
        &self,
        id: &JobId,
        steps: RangeInclusive<u64>,
    ) -> Result<Verification, LeaderError> {
        let saved = self.open(id, None).await?;
        let (step, progress) = (saved.manifest().step, Arc::new(AtomicU64::new(0)));
        if *steps.start() > step {
            return Err(LeaderError::NotFound(format!(
                "step {} is not saved; steps 1 to {step} are",
                steps.start()
            )));
        }
        self.term.handle(Event::Verifying(id, Arc::downgrade(&progress)));
        let history = [(*steps.start()).max(1), (*steps.end()).min(step)];
        let mut found = Verification { step, history, ..Verification::default() };
        found.suspect = {
            let state = self.term.state();
            let marks = super::accusations::marks_of(&state, id)?;
            marks.suspects(saved.manifest(), |host| state.register.quarantine().count(host))
        };
        found.problems.extend(found.suspect.iter().map(SuspectSteps::to_string));
        check_copies(&saved, &mut found).await;
        check_logs(&saved, &mut found).await;
        if let Err(error) = check_history(&saved, &progress, &mut found).await {
            found.problems.push(error.to_string());
        }
        match recompute(&saved).await {
            Ok(digest) if digest == saved.manifest().digest() => found.recomputed = true,
            Ok(digest) => {
                found.problems.push(format!("recomputing step {} gives the digest {digest}", found.step))
            }
            Err(why) => found.not_recomputed = Some(why),
        }
        let mut seen = BTreeSet::new();
        found.problems.retain(|problem| seen.insert(problem.clone()));
        found.problems.truncate(PROBLEMS_MAX);
        self.term.repair.notify_one();
        Ok(found)
    }
}

fn checks_at_once(saved: &SavedStep) -> usize {
    (2 * saved.inventory.hosts.len()).clamp(*CHECKS_AT_ONCE.start(), *CHECKS_AT_ONCE.end())
}

/// Each call to a host that has gone silent would take a whole timeout.
async fn unless_gone<T>(saved: &SavedStep, peer: &Peer, call: impl Future<Output = T>) -> Option<T> {
    saved.inventory.host(&peer.id)?.gone.run_until_cancelled(call).await
}

fn lost_meanwhile(peer: &Peer) -> String {
    format!("host {} was lost before all its copies were checked", peer.id)
}

async fn check_copies(saved: &SavedStep, found: &mut Verification) {
    let newest = saved.manifest();
    let [first, last] = found.history;
    let segments = newest.records.iter().chain(&newest.drops);
    let segments = segments.filter(|segment| first <= segment.file.step && segment.first_step <= last);
    let drop_logs = newest.drop_logs.iter().flat_map(|log| {
        let ended_before = |step| log.partition_point(|file| file.step < step);
        log.iter().take(log.partition_point(|file| file.step <= last) + 1).skip(ended_before(first))
    });
    let history = segments.map(|segment| &segment.file).chain(drop_logs);
    let mut files: Vec<FileId> = newest.shard_files().chain(history).cloned().collect();
    files.push(saved.manifest_id().clone());
    let mut whole_forms = newest.whole_forms(saved.manifest_id());
    for earlier in newest.retained().cloned().collect::<Vec<_>>() {
        if let Ok(manifest) = read_manifest(&saved.inventory, &earlier).await {
            files.extend(manifest.shard_files().cloned());
            whole_forms.extend(manifest.whole_forms(&earlier));
        }
        files.push(earlier);
    }
    // A step is safe without its whole forms, but those that exist are read in place of its log.
    let needed = BTreeSet::from_iter(files);
    // The repairer writes the submission again once a copy is known to be damaged, and any order replaces it.
    let id = &saved.manifest_id().job;
    let submission = saved.leader.term.state().jobs[id].record.submission.clone();
    let submission = submission.to_file(id);
    let others = whole_forms.iter().map(|it| &it.file).chain([submission.id()]);
    let others = others.filter(|it| !saved.inventory.sources(it).is_empty());
    let files = BTreeSet::from_iter(needed.iter().chain(others).cloned());
    found.files = files.len();
    let (mut files, mut reopened) = (Vec::from_iter(files), None);
    while !files.is_empty() {
        let saved = reopened.as_ref().unwrap_or(saved);
        let checks = files.iter().map(|file| check_file(saved, file, needed.contains(file)));
        let checks =
            stream::iter(Vec::from_iter(checks)).buffered(checks_at_once(saved)).collect::<Vec<_>>().await;
        let is_short = |check: &FileCheck| check.shortage.is_some() && check.problems.is_empty();
        let now = if checks.iter().any(is_short) { Some(saved.reopened().await) } else { None };
        let mut moved = Vec::new();
        for (file, check) in files.into_iter().zip(checks) {
            if is_short(&check) && now.as_ref().is_some_and(|now| saved.has_moved(&file, &now.inventory)) {
                moved.push(file);
            } else {
                found.copies_intact += check.intact;
                found.problems.extend(check.problems.into_iter().chain(check.shortage));
            }
        }
        (files, reopened) = (moved, now);
    }
}

/// What became of the copies of one file.
struct FileCheck {
    intact: usize,
    problems: Vec<String>,
    /// Why the intact ones are too few.
    shortage: Option<String>,
}

async fn check_file(saved: &SavedStep, file: &FileId, is_needed: bool) -> FileCheck {
    let (mut intact, mut problems) = (Vec::new(), Vec::new());
    for peer in saved.inventory.sources(file) {
        match unless_gone(saved, &peer, saved.leader.term.files.check(&peer, file)).await {
            None => problems.push(lost_meanwhile(&peer)),
            Some(Ok(())) => intact.extend(saved.inventory.host(&peer.id).map(|host| host.site())),
            // The repairer may just have moved it, and otherwise the count shows that it is missing.
            Some(Err(FileError::Refused(_, BlobStoreError::Absent))) => {}
            Some(Err(error)) => problems.push(format!("{file}: {error}")),
        }
    }
    let wanted = saved.job().spec.save.copies;
    let is_only_on_spot = !intact.is_empty() && intact.iter().all(|site| site.is_spot);
    let counted = if is_only_on_spot { intact.len() } else { count_copies(&intact) };
    let why = if counted < intact.len() { ", since all spot hosts count for one" } else { "" };
    let shortage = match is_only_on_spot {
        _ if !is_needed => None,
        true => Some(format!("{file} is only on spot hosts")),
        false => (counted < wanted).then(|| format!("{file} has {counted} of {wanted} copies{why}")),
    };
    FileCheck { intact: intact.len(), problems, shortage }
}

/// Has each host that holds all of a chunk's gradient log replay it from its own disk alone.
async fn check_logs(saved: &SavedStep, found: &mut Verification) {
    let (manifest, job, encoded_job) =
        (saved.manifest(), job_to_replay(saved.job()), encode_job(saved.job()));
    let check = async |source: Source| {
        let (mut problems, what) =
            (Vec::new(), describe_chunks(saved.job(), manifest.step, vec![source.index]));
        for peer in source.holders() {
            if saved.leader.term.state().session(&peer.id).is_some_and(|it| !it.can_read(&job)) {
                problems.push(format!(
                    "host {} cannot replay this job's gradient log until it is upgraded",
                    peer.id
                ));
                continue;
            }
            let replay =
                saved.leader.term.files.replay(peer, &encoded_job, vec![source.only_from(peer)], None);
            problems.extend(match unless_gone(saved, peer, replay).await {
                // It has moved, or the count of copies shows that it is missing.
                Some(Err(FileError::Refused(_, BlobStoreError::Absent))) => {
                    saved.read(&source, manifest.step).await.err().map(|error| error.to_string())
                }
                Some(outcome) => outcome.err().map(|error| format!("{what}: {error}")),
                None => Some(lost_meanwhile(peer)),
            });
        }
        // Repair may have left its files on different hosts.
        if source.holders().next().is_none() {
            problems.extend(saved.read(&source, manifest.step).await.err().map(|error| error.to_string()));
        }
        problems
    };
    let mut logged =
        manifest.sources(|_| manifest.numerics == NUMERICS_VERSION, |file| saved.inventory.sources(file));
    logged.retain(|source| !source.log.is_empty());
    let checks = stream::iter(Vec::from_iter(logged.into_iter().map(check))).buffered(checks_at_once(saved));
    found.problems.extend(checks.concat().await);
}

async fn check_history(
    saved: &SavedStep,
    progress: &AtomicU64,
    found: &mut Verification,
) -> Result<(), LeaderError> {
    let manifest = saved.manifest();
    let (mut records, mut drop_entries) = (Vec::new().into_iter(), Vec::new().into_iter());
    let (mut chain, mut last_digest) = (history::CHAIN_START, String::new());
    let [first, last] = found.history;
    for step in first..=last {
        progress.store(step, Relaxed);
        for (entries, segments) in [(&mut records, &manifest.records), (&mut drop_entries, &manifest.drops)] {
            if entries.len() == 0 {
                *entries = saved.entries_up_to(segments, step, (last + 1 - step) as usize).await?.into_iter();
            }
        }
        let (record, drop_entry) =
            records.next().zip(drop_entries.next()).expect("`entries` returns at least one");
        chain = history::extend_chain(chain, &record, &drop_entry);
        let record: StepRecord = serde_json::from_slice(&record).map_err(|error| garbled(step, error))?;
        let logged = logged_assignments(saved, step, drop_entry).await?;
        if record.step != step || !tokens_add_up(saved.job(), &record, &logged) {
            found.problems.push(format!("the record and the drop log of step {step} do not agree"));
        }
        found.drops += logged.iter().filter(|[.., to]| *to == DROPPED).count() as u64;
        last_digest = record.digest;
        tokio::task::coop::consume_budget().await;
    }
    // A fork may have cut flat chunks anew, which changes the digest of that one step.
    let leads_to_state = last_digest == manifest.digest().to_string() || is_inherited(saved);
    if last == manifest.step && (first == 1 && chain != manifest.chain || !leads_to_state) {
        found.problems.push("the history does not lead to the saved step: its hash chain is broken".into());
    }
    Ok(())
}

/// Whether the job is a fork that has saved no step of its own.
pub(super) fn is_inherited(saved: &SavedStep) -> bool {
    saved.job().spec.fork.as_ref().is_some_and(|fork| fork.step == saved.manifest().step)
}

/// In place of the expert that an assignment went to.
const DROPPED: u32 = u32::MAX;

/// The layer, token, full expert and receiving expert of each of a step's records, sorted. They take half the records' memory.
async fn logged_assignments(
    saved: &SavedStep,
    step: u64,
    entry: Bytes,
) -> Result<Vec<[u32; 4]>, LeaderError> {
    let StepDrops { inline, parts } = StepDrops::decode(entry).map_err(|error| garbled(step, error))?;
    let assignment = |record: LogRecord| {
        let (layer, token, expert) = record.assignment();
        [layer, token as u32, expert, record.rerouted().map_or(DROPPED, |it| it.to)]
    };
    let mut logged: Vec<_> = drops::decode(step, &inline)?.into_iter().map(assignment).collect();
    let mut parts = std::pin::pin!(saved.read_parts(step, &parts));
    while let Some(part) = parts.next().await {
        logged.extend(part?.into_iter().map(assignment));
    }
    logged.sort();
    Ok(logged)
}

fn tokens_add_up(job: &Job, record: &StepRecord, logged: &[[u32; 4]]) -> bool {
    let routed = record.tokens * job.spec.model.top_k as u64;
    let in_layers_before = |layer: u32| logged.partition_point(|it| it[0] < layer);
    let layer_balances = |(index, layer): (u32, &LayerRecord)| {
        let of_layer = &logged[in_layers_before(index)..in_layers_before(index + 1)];
        let dropped = of_layer.iter().filter(|[.., to]| *to == DROPPED).count() as u64;
        layer.demand.iter().sum::<u64>() == routed
            && layer.host_load.values().sum::<u64>() + layer.dropped == routed
            && (dropped, of_layer.len() as u64 - dropped) == (layer.dropped, layer.rerouted)
    };
    in_layers_before(record.layers.len() as u32) == logged.len()
        && logged.windows(2).all(|pair| pair[0][..3] != pair[1][..3])
        && (0..).zip(&record.layers).all(layer_balances)
}
