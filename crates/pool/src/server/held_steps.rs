//! Keeps a step pinned between two connections of a download, since a running job would otherwise drop it.
//!
//! Invariants:
//! - A step is held while its weights are sent, and for [`HELD_FOR`] afterwards. That also goes for a response that was
//!   sent whole, whose last bytes may not have arrived.
//! - Beside their running downloads, a user has at most [`ENDED_MAX`] steps held.
//! - No ended download holds a step of a job that is deleted or rests at that step, or outlasts the leader's term.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::timeout;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobState, Leader, SavedStep};

/// A client takes 30 s to find that its connection is dead, and then tries again for a minute.
const HELD_FOR: Duration = Duration::from_secs(120);
const ENDED_MAX: usize = 4;

/// The downloads of weights that may go on, oldest first.
#[derive(Default)]
pub(super) struct HeldSteps(Mutex<Vec<Arc<Download>>>);

struct Download {
    user: String,
    entity_tag: String,
    leader: Leader,
    saved: Arc<SavedStep>,
    unsent_bytes: AtomicU64,
    has_ended: AtomicBool,
}

/// Belongs to a response, whose end it notes when it is dropped.
pub(super) struct Hold {
    steps: Arc<HeldSteps>,
    download: Arc<Download>,
    response_bytes: u64,
}

impl Download {
    fn is_of(&self, user: &str, job: &JobId) -> bool {
        self.user == user && self.saved.manifest_id().job == *job
    }
}

impl HeldSteps {
    /// Holds the step of a response of so many bytes.
    pub fn hold(
        self: &Arc<Self>,
        (user, entity_tag): (String, String),
        (leader, saved): (Leader, Arc<SavedStep>),
        response_bytes: u64,
    ) -> Hold {
        let (unsent_bytes, has_ended) = (response_bytes.into(), false.into());
        let download = Arc::new(Download { user, entity_tag, leader, saved, unsent_bytes, has_ended });
        self.0.lock().push(download.clone());
        Hold { steps: self.clone(), download, response_bytes }
    }

    /// The step whose weights have this tag. The server may not yet know that its earlier connection is lost.
    pub fn find(&self, leader: &Leader, user: &str, job: &JobId, tag: &[u8]) -> Option<Arc<SavedStep>> {
        let is_wanted = |it: &&Arc<Download>| {
            it.is_of(user, job) && it.entity_tag.as_bytes() == tag && it.leader.is_same_term(leader)
        };
        self.0.lock().iter().find(is_wanted).map(|it| it.saved.clone())
    }

    /// Lets go of those that were sent whole. A client that asks for an export's other files has its weights.
    pub fn release_sent(&self, user: &str, job: &JobId) {
        self.0.lock().retain(|it| !it.is_of(user, job) || it.unsent_bytes.load(Relaxed) > 0);
    }

    async fn release_later(self: Arc<Self>, download: Weak<Download>, leader: Leader, job: JobId, step: u64) {
        let mut changes = leader.changes();
        let may_drop_the_step = || {
            let rests = |state: JobState| state.has_ended() || state == JobState::Paused;
            leader.job(&job).is_ok_and(|view| view.saved_step != step || !rests(view.state))
        };
        let needed = async {
            while download.strong_count() > 0 && may_drop_the_step() && changes.changed().await.is_ok() {}
        };
        tokio::select! {
            _ = timeout(HELD_FOR, needed) => {}
            _ = leader.deposed() => {}
        }
        self.0.lock().retain(|it| Arc::as_ptr(it) != download.as_ptr());
    }
}

impl Hold {
    pub fn note_sent(&self, bytes: usize) {
        self.download.unsent_bytes.fetch_sub(bytes as u64, Relaxed);
    }

    /// If the response could send nothing, the step may be damaged. Its client must then get a later one.
    pub fn note_failure(&self) {
        if self.download.unsent_bytes.load(Relaxed) == self.response_bytes {
            self.steps.0.lock().retain(|it| it.entity_tag != self.download.entity_tag);
        }
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let Download { user, leader, saved, has_ended, .. } = &*self.download;
        has_ended.store(true, Relaxed);
        {
            let mut all = self.steps.0.lock();
            // It is now the newest, and stands for the earlier responses of its download.
            let is_ended = |it: &Download| it.user == *user && it.has_ended.load(Relaxed);
            let is_held = all.iter().any(|it| Arc::ptr_eq(it, &self.download));
            if !is_held {
                return;
            }
            let job = &saved.manifest_id().job;
            all.retain(|it| {
                !(is_ended(it) && it.is_of(user, job) && it.entity_tag == self.download.entity_tag)
            });
            all.push(self.download.clone());
            let ended = Vec::from_iter((0..all.len()).filter(|&at| is_ended(&all[at])));
            if ended.len() > ENDED_MAX {
                all.remove(ended[0]);
            }
        }
        let (download, id) = (Arc::downgrade(&self.download), saved.manifest_id());
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(self.steps.clone().release_later(
                download,
                leader.clone(),
                id.job.clone(),
                id.step,
            ));
        }
    }
}
