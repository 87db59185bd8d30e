//! A job's record in the store, and what the leader remembers beside it.
//!
//! Invariants:
//! - `epoch` and the saved step never go down.
//! - Every change is one compare-and-swap, and carries the writer's term, so that no two leaders ever
//!   write the same value.
//! - A change of wish raises the epoch: no step is committed after a pause or a cancel has returned.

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
use trimtab_metastore::{Records, RecordsError};

use super::{
    Copies, Recovery,
    election::{LAPSE, swap_surely},
    term::{Deposed, Term},
};
use trimtab_train::StepRecord;

const KEY_PREFIX: &str = "jobs/";

/// What should become of a job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wish {
    /// Train it to its last step.
    Run,
    /// Keep it, and give it no hosts.
    Pause,
    /// Keep its saved steps, and never train it again.
    Cancel,
    /// It cannot go on, for this reason.
    Fail(String),
    /// Free its space. Only the card stays, so that an old disk cannot bring the job back.
    Delete,
}

/// What was submitted. A copy lives on the hosts' disks too, from which a lost store is rebuilt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Card {
    /// Who owns the job.
    pub user: String,
    /// The job file, bound to its data.
    pub job: Arc<Job>,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// What should become of it.
    pub wish: Wish,
    /// Counts the changes of wish.
    pub version: u64,
    /// Where it stood when it was stopped; `None` while it should run.
    #[serde(default)]
    pub halt: Option<Halt>,
}

/// The end of a stopped job's record. A step may have been durable and not yet committed when the job was
/// stopped, and without this a rebuilt store would take it for saved.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halt {
    epoch: u64,
    saved: Option<Saved>,
}

impl Card {
    pub(super) fn to_file(&self, id: &JobId) -> File {
        let bytes = serde_json::to_vec(self).expect("plain data always encodes");
        File::new(id.clone(), self.version, 0, Kind::Card, bytes.into())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Saved {
    pub manifest: FileId,
    pub digest: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct JobRecord {
    pub card: Card,
    pub epoch: u64,
    pub saved: Option<Saved>,
    term_id: u128,
}

impl JobRecord {
    pub fn new(card: Card) -> Self {
        Self { card, epoch: 0, saved: None, term_id: 0 }
    }

    pub fn saved_step(&self) -> u64 {
        self.saved.as_ref().map_or(0, |saved| saved.manifest.step)
    }

    pub fn is_done(&self) -> bool {
        self.saved_step() >= self.card.job.spec.steps
    }

    pub fn wants_hosts(&self) -> bool {
        self.card.wish == Wish::Run && !self.is_done()
    }

    pub fn with_wish(&self, wish: Wish) -> Self {
        let epoch = self.epoch + 1;
        let halt = (wish != Wish::Run).then(|| Halt { epoch, saved: self.saved.clone() });
        let card = Card { wish, version: self.card.version + 1, halt, ..self.card.clone() };
        Self { card, epoch, ..self.clone() }
    }

    /// Takes up a card from the disks, with all that it proves.
    pub fn with_card(mut self, card: Card) -> Self {
        if let Some(Halt { epoch, saved }) = card.halt.clone() {
            self.epoch = self.epoch.max(epoch);
            self.saved = saved.filter(|saved| saved.manifest.step > self.saved_step()).or(self.saved);
        }
        Self { card, ..self }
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
    /// Held while the job's saved state is being compared with the disks, and while an epoch runs.
    pub turn: Arc<tokio::sync::Mutex<()>>,
    /// The hosts that it should be running on, sorted.
    pub grant: Vec<HostId>,
    /// The scheduler's reason for giving it less than it wants.
    pub note: Option<String>,
    /// Whether a task is forming epochs for it.
    pub driven: bool,
    /// Every host that the running epoch computes on or writes to.
    pub involved: Vec<HostId>,
    /// Whether an epoch is running that has saved nothing yet.
    pub awaits_first_step: bool,
    /// Hosts that must not run it for now, and why.
    pub avoid: BTreeMap<HostId, (Instant, String)>,
    /// Why its saved step cannot be loaded. It gets no hosts until that changes.
    pub blocked: Option<String>,
    /// Why its epochs keep ending before they save a step.
    pub trouble: Option<String>,
    /// The newest step that the disks have proved to be committed.
    pub proven_step: u64,
    /// Whether the record is known not to have gone back. See [`super::register`].
    pub vouched: bool,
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

pub(super) async fn load(records: &dyn Records) -> Result<BTreeMap<JobId, JobEntry>, RecordsError> {
    let mut jobs = BTreeMap::new();
    for (key, stored) in records.list(KEY_PREFIX).await? {
        match (key[KEY_PREFIX.len()..].parse(), serde_json::from_slice(&stored)) {
            (Ok(id), Ok(record)) => drop(jobs.insert(id, JobEntry { record, stored, live: Live::default() })),
            _ => {
                // Its card and manifests are on the disks, and it is rebuilt from those like any lost record.
                tracing::error!("the record {key} cannot be read; setting it aside");
                records.swap(&format!("unreadable/{key}"), None, Some(&stored)).await?;
                records.swap(&key, Some(&stored), None).await?;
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
            term.config.records.get(&key).await.unwrap_or(expected)
        } else {
            expected
        };
        if swap_surely(&*term.config.records, &key, expected.as_deref(), &stored, Instant::now()).await
            != Ok(true)
        {
            return Err(term.depose());
        }
        let mut state = term.state.lock();
        let fresh = Live { vouched: state.register.is_settled(), ..Live::default() };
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
        let Ok(found) = term.config.records.get(&format!("{KEY_PREFIX}{id}")).await else { break };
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

    /// The card of a job of 99 steps, with these further settings.
    pub fn card(settings: &str) -> Card {
        let folder = tempfile::tempdir().unwrap();
        let data =
            trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 40_000)]).unwrap();
        let job = Job::bind(
            JobSpec::parse(&format!("steps = 99\ndata.path = 'data'\n{settings}"), &[]).unwrap(),
            &data,
        )
        .unwrap();
        Card {
            user: "ada".into(),
            job: job.into(),
            submitted_at: 0.0,
            wish: Wish::Run,
            version: 1,
            halt: None,
        }
    }

    #[test]
    fn a_rebuilt_record_stops_where_the_pause_did() {
        let card = card("");
        let disks = [16, 17]
            .map(|step| File::new("j".parse().unwrap(), step, 3, Kind::Manifest, "".into()).id().clone());
        let saved = Some(Saved { manifest: disks[0].clone(), digest: "sixteen".into() });
        let paused = JobRecord { epoch: 3, saved, ..JobRecord::new(card.clone()) }.with_wish(Wish::Pause);

        let rebuilt = JobRecord::new(card).with_card(paused.card.clone());
        assert_eq!(rebuilt, paused);
        assert!(adoptable(disks.iter(), rebuilt.saved_step(), rebuilt.epoch).is_empty());
    }
}
