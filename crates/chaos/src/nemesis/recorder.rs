//! The history of a run while it is being written, shared by the clients and the nemesis.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};

use super::copies::scarcest_file;
use crate::history::{Observation, Seen, Status, Step};

/// Cheap to clone.
#[derive(Clone)]
pub struct Recorder {
    job: JobId,
    last_step: u64,
    state: Arc<Mutex<State>>,
}

#[derive(Default)]
struct State {
    history: Vec<Observation>,
    steps: BTreeMap<u64, Step>,
    destroyed_copies: BTreeMap<String, usize>,
}

impl Recorder {
    /// For a job that ends at `last_step`.
    pub fn new(job: JobId, last_step: u64) -> Self {
        Self { job, last_step, state: Arc::default() }
    }

    /// The job that is watched.
    pub fn job(&self) -> &JobId {
        &self.job
    }

    /// The key of its record in the store.
    pub fn record_key(&self) -> String {
        format!("jobs/{}", self.job)
    }

    /// Writes down an answer.
    pub fn record(&self, client: &str, (asked_at, answered_at): (f64, f64), seen: Seen) {
        let mut state = self.state.lock();
        for step in seen.records() {
            state.steps.entry(step.step).or_insert_with(|| step.clone());
        }
        state.history.push(Observation { client: client.to_owned(), asked_at, answered_at, seen });
    }

    /// Counts how many of `disks` hold an announced step.
    pub fn count_copies(
        &self,
        step: u64,
        disks: &[BTreeSet<String>],
        read: impl Fn(&FileId) -> Option<File>,
    ) -> Seen {
        let excused = |name: &str| self.destroyed_copies(name);
        let (scarcest_file, disks) = scarcest_file(&self.job, step, disks, read, excused);
        Seen::Copies { step, scarcest_file, disks }
    }

    /// Notes that the nemesis is about to destroy one copy of each of these files.
    pub fn excuse(&self, names: impl IntoIterator<Item = String>) {
        let mut state = self.state.lock();
        names.into_iter().for_each(|name| *state.destroyed_copies.entry(name).or_default() += 1);
    }

    /// How many copies of this file the nemesis has destroyed.
    pub fn destroyed_copies(&self, name: &str) -> usize {
        self.state.lock().destroyed_copies.get(name).copied().unwrap_or(0)
    }

    /// Whether the nemesis has destroyed a copy of this file.
    pub fn is_excused(&self, name: &str) -> bool {
        self.state.lock().destroyed_copies.contains_key(name)
    }

    /// The newest step that any client has seen.
    pub fn newest(&self) -> Option<Step> {
        self.state.lock().steps.values().next_back().cloned()
    }

    /// Whether a client has seen the job's last step.
    pub fn has_seen_the_end(&self) -> bool {
        self.state.lock().steps.contains_key(&self.last_step)
    }

    /// The steps seen that were saved after an instant, in order.
    pub fn saved_after(&self, instant_s: f64) -> Vec<Step> {
        let state = self.state.lock();
        let mut steps: Vec<Step> =
            state.steps.values().rev().take_while(|step| step.saved_at > instant_s).cloned().collect();
        steps.reverse();
        steps
    }

    /// Whether a client that asked after an instant has been told of the newest step.
    pub fn is_confirmed_after(&self, instant_s: f64) -> bool {
        let state = self.state.lock();
        let newest = state.steps.keys().next_back().copied().unwrap_or(0);
        let mut recent =
            state.history.iter().rev().take_while(|observation| observation.answered_at > instant_s);
        recent.any(|observation| {
            observation.asked_at > instant_s
                && matches!(&observation.seen, Seen::Status(status) if status.saved_step >= newest)
        })
    }

    /// The last status that any client was given, and when.
    pub fn last_status(&self) -> Option<(f64, Status)> {
        let state = self.state.lock();
        state
            .history
            .iter()
            .rev()
            .find_map(|observation| Some((observation.answered_at, observation.seen.status()?.clone())))
    }

    /// All that was written down.
    pub fn history(&self) -> Vec<Observation> {
        self.state.lock().history.clone()
    }
}
