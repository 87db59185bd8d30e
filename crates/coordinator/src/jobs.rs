//! A job's record in the store, and what the leader remembers beside it.
//!
//! Invariants:
//! - `generation` and the saved step never go down.
//! - Every change is one compare-and-swap, and carries the writer's term, so that no two leaders ever
//!   write the same value.
//! - A change of desired state raises the generation: no step is committed after a pause or a cancel has returned.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use serde::{Deserialize, Serialize};
use tokio::{sync::OwnedMutexGuard, time::Instant};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;
use trimtab_metastore::{MetaStore, MetaStoreError};

use super::{
    Copies, Recovery,
    election::{LAPSE, swap_surely},
    term::{Deposed, Term},
};
use trimtab_train::StepRecord;

const KEY_PREFIX: &str = "jobs/";

/// What should become of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DesiredState {
    /// Train it to its last step.
    Run,
    /// Keep it, and give it no hosts.
    Pause,
    /// Keep its saved steps, and never train it again.
    Cancel,
    /// It cannot go on, for this reason.
    Fail(String),
    /// Free its space. Only the submission stays, so that an old disk cannot bring the job back.
    Delete,
}

/// What was submitted. A copy lives on the hosts' disks too, from which a lost store is rebuilt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submission {
    /// Who owns the job.
    pub user: String,
    /// The job file, bound to its data.
    pub job: Arc<Job>,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// What should become of it.
    #[serde(rename = "wish")]
    pub desired_state: DesiredState,
    /// Counts the changes of desired state.
    pub version: u64,
    /// Where it stood when it was stopped; `None` while it should run.
    #[serde(default)]
    #[serde(rename = "halt")]
    pub stop_marker: Option<StopMarker>,
}

/// The end of a stopped job's record. A step may have been durable and not yet committed when the job was
/// stopped, and without this a rebuilt store would take it for saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StopMarker {
    #[serde(rename = "epoch")]
    generation: u64,
    saved: Option<Saved>,
}

impl Submission {
    pub(super) fn to_file(&self, id: &JobId) -> File {
        let bytes = serde_json::to_vec(self).expect("plain data always encodes");
        File::new(id.clone(), self.version, 0, Kind::Submission, bytes.into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Saved {
    pub manifest: FileId,
    pub digest: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct JobRecord {
    #[serde(rename = "card")]
    pub submission: Submission,
    #[serde(rename = "epoch")]
    pub generation: u64,
    pub saved: Option<Saved>,
    term_id: u128,
}

impl JobRecord {
    pub fn new(submission: Submission) -> Self {
        Self { submission, generation: 0, saved: None, term_id: 0 }
    }

    pub fn saved_step(&self) -> u64 {
        self.saved.as_ref().map_or(0, |saved| saved.manifest.step)
    }

    pub fn is_done(&self) -> bool {
        self.saved_step() >= self.submission.job.spec.steps
    }

    pub fn wants_hosts(&self) -> bool {
        self.submission.desired_state == DesiredState::Run && !self.is_done()
    }

    pub fn with_desired_state(&self, desired_state: DesiredState) -> Self {
        let generation = self.generation + 1;
        let stop_marker = (desired_state != DesiredState::Run)
            .then(|| StopMarker { generation, saved: self.saved.clone() });
        let submission = Submission {
            desired_state,
            version: self.submission.version + 1,
            stop_marker,
            ..self.submission.clone()
        };
        Self { submission, generation, ..self.clone() }
    }

    /// Takes up a submission from the disks, with all that it proves.
    pub fn with_submission(mut self, submission: Submission) -> Self {
        if let Some(StopMarker { generation, saved }) = submission.stop_marker.clone() {
            self.generation = self.generation.max(generation);
            self.saved = saved.filter(|saved| saved.manifest.step > self.saved_step()).or(self.saved);
        }
        Self { submission, ..self }
    }
}

/// A job as the leader knows it.
pub(super) struct JobEntry {
    pub record: JobRecord,
    /// The record exactly as the store has it.
    stored: Vec<u8>,
    pub live: Live,
}

/// What is known of a job but not stored.
#[derive(Default)]
pub(super) struct Live {
    /// Held while the job's saved state is being compared with the disks, and while a generation runs.
    pub turn: Arc<tokio::sync::Mutex<()>>,
    /// The hosts that it should be running on, sorted.
    pub grant: Vec<HostId>,
    /// The scheduler's reason for giving it less than it wants.
    pub note: Option<String>,
    /// Whether a task is forming generations for it.
    pub driven: bool,
    /// Every host that the running generation computes on or writes to.
    pub involved: Vec<HostId>,
    /// Whether a generation is running that has saved nothing yet.
    pub awaits_first_step: bool,
    /// Hosts that must not run it for now, and why.
    pub avoid: BTreeMap<HostId, (Instant, String)>,
    /// Why its saved step cannot be loaded. It gets no hosts until that changes.
    pub blocked: Option<String>,
    /// Why its generations keep ending before they save a step.
    pub trouble: Option<String>,
    /// The newest step that the disks have proved to be committed.
    pub proven_step: u64,
    /// Whether the record is known not to have gone back. See [`super::register`].
    pub is_current: bool,
    pub copies: Option<Copies>,
    /// The newest records, in order and with no gaps.
    pub recent: VecDeque<Arc<StepRecord>>,
    pub recoveries: VecDeque<Recovery>,
    pins: Vec<(u64, Weak<()>)>,
    /// When this term wrote its record, until the store has been seen to keep it.
    written_at: Option<Instant>,
}

/// Keeps every file of one saved step on the disks while it lives.
pub(super) struct Pin(#[expect(dead_code, reason = "only its lifetime matters")] Arc<()>);

impl JobEntry {
    /// Pins the saved step.
    pub fn pin(&mut self) -> Pin {
        let pin = Arc::new(());
        self.live.pins.retain(|(_, pin)| pin.strong_count() > 0);
        self.live.pins.push((self.record.saved_step(), Arc::downgrade(&pin)));
        Pin(pin)
    }

    pub fn pinned_steps(&self) -> impl Iterator<Item = u64> {
        self.live.pins.iter().filter(|(_, pin)| pin.strong_count() > 0).map(|(step, _)| *step)
    }
}

pub(super) async fn load(store: &dyn MetaStore) -> Result<BTreeMap<JobId, JobEntry>, MetaStoreError> {
    let mut jobs = BTreeMap::new();
    for (key, stored) in store.list(KEY_PREFIX).await? {
        match (key[KEY_PREFIX.len()..].parse(), serde_json::from_slice(&stored)) {
            (Ok(id), Ok(record)) => drop(jobs.insert(id, JobEntry { record, stored, live: Live::default() })),
            _ => {
                // Its submission and manifests are on the disks, and it is rebuilt from those like any lost record.
                tracing::error!("the record {key} cannot be read; setting it aside");
                store.swap(&format!("unreadable/{key}"), None, Some(&stored)).await?;
                store.swap(&key, Some(&stored), None).await?;
            }
        }
    }
    Ok(jobs)
}

/// Swaps a job's record for what `change` makes of it, unless that is `None`. Says whether it did.
pub(super) async fn update(
    term: &Arc<Term>,
    id: &JobId,
    change: impl FnOnce(Option<&JobRecord>) -> Option<JobRecord>,
) -> Result<bool, Deposed> {
    let gate = gate(term, id).await;
    if term.over.is_cancelled() {
        return Err(Deposed);
    }
    let old = term.state.lock().jobs.get(id).map(|entry| (entry.record.clone(), entry.stored.clone()));
    let (old, expected) = old.unzip();
    let Some(changed) = change(old.as_ref()) else { return Ok(false) };
    let record = JobRecord { term_id: term.id, ..changed };
    let stored = serde_json::to_vec(&record).expect("plain data always encodes");

    // In a task of its own: a caller that is dropped mid-swap must not leave the mirror behind the store.
    let (term, id) = (term.clone(), id.clone());
    let swap = tokio::spawn(async move {
        let (_gate, key) = (gate, format!("{KEY_PREFIX}{id}"));
        let expected = if planted(Bug::NoFencing) {
            term.config.store.get(&key).await.unwrap_or(expected)
        } else {
            expected
        };
        if swap_surely(&*term.config.store, &key, expected.as_deref(), &stored, Instant::now()).await
            != Ok(true)
        {
            return Err(term.depose());
        }
        let mut state = term.state.lock();
        let fresh = Live { is_current: state.register.is_settled(), ..Live::default() };
        let live = state.jobs.remove(&id).map_or(fresh, |entry| entry.live);
        state
            .jobs
            .insert(id, JobEntry { record, stored, live: Live { written_at: Some(Instant::now()), ..live } });
        Ok(true)
    });
    swap.await.unwrap_or(Err(Deposed))
}

async fn gate(term: &Term, id: &JobId) -> OwnedMutexGuard<()> {
    let gate = usize::from(blake3::hash(id.as_str().as_bytes()).as_bytes()[0]) % term.gates.len();
    term.gates[gate].clone().lock_owned().await
}

/// Rereads the records that have come to rest, and ends the term if the store has lost their last change.
///
/// The lease shows a store that has gone back, unless it went back by less than one beat. A running job's next
/// swap would show that too, but a job that has just ended or paused has no next swap.
pub(super) async fn confirm_last_writes(term: &Term) -> Result<(), Deposed> {
    let at_rest = |entry: &JobEntry| entry.live.written_at.is_some_and(|at| at.elapsed() > LAPSE);
    let ids: Vec<JobId> =
        term.state.lock().jobs.iter().filter(|(_, entry)| at_rest(entry)).map(|(id, _)| id.clone()).collect();
    for id in ids {
        let _gate = gate(term, &id).await;
        let Ok(found) = term.config.store.get(&format!("{KEY_PREFIX}{id}")).await else { break };
        let kept = term.with_job(&id, |entry| {
            entry.live.written_at.take_if(|at| at.elapsed() > LAPSE);
            found.as_ref() == Some(&entry.stored)
        });
        if !kept {
            return Err(term.depose());
        }
    }
    Ok(())
}

#[cfg(test)]
pub(super) mod tests {
    use trimtab_checkpoint::saved::adoptable;
    use trimtab_job::JobSpec;

    use super::*;

    /// The submission of a job of 99 steps, with these further settings.
    pub fn submission(settings: &str) -> Submission {
        let folder = tempfile::tempdir().unwrap();
        let data =
            trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 40_000)]).unwrap();
        let job = Job::bind(
            JobSpec::parse(&format!("steps = 99\ndata.path = 'data'\n{settings}"), &[]).unwrap(),
            &data,
        )
        .unwrap();
        Submission {
            user: "ada".into(),
            job: job.into(),
            submitted_at: 0.0,
            desired_state: DesiredState::Run,
            version: 1,
            stop_marker: None,
        }
    }

    #[test]
    fn a_rebuilt_record_stops_where_the_pause_did() {
        let submission = submission("");
        let disks = [16, 17]
            .map(|step| File::new("j".parse().unwrap(), step, 3, Kind::Manifest, "".into()).id().clone());
        let saved = Some(Saved { manifest: disks[0].clone(), digest: "sixteen".into() });
        let paused = JobRecord { generation: 3, saved, ..JobRecord::new(submission.clone()) }
            .with_desired_state(DesiredState::Pause);

        let rebuilt = JobRecord::new(submission).with_submission(paused.submission.clone());
        assert_eq!(rebuilt, paused);
        assert!(adoptable(disks.iter(), rebuilt.saved_step(), rebuilt.generation).is_empty());
    }
}
