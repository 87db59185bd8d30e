//! One term of a leader: what it knows of hosts and jobs, and the signals that wake its tasks.
//!
//! Invariants:
//! - `State::jobs` mirrors the store. A record changes here only after its swap has succeeded.
//! - All other state is soft. It is dropped with the term, and the next term rebuilds it.
//! - The lock on the state is never held across an await.

pub(crate) mod host;
pub(crate) mod job;

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::files::FileClient;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};

use crate::config::CoordinatorConfig;
use crate::election::Tenure;
use crate::election::store::{Deposed, TermStore};
use crate::inventory::{HostInventory, Inventory};
use crate::policy::Policy;
use crate::register::{Change, Memory, Register};
use crate::term::host::HostEntry;
use crate::term::job::JobEntry;

pub(crate) struct State {
    pub hosts: BTreeMap<HostId, HostEntry>,
    /// The hosts that an administrator has declared gone, each with the number of the newest revision at the
    /// time. A later revision that names the host shows that it came back.
    pub forgotten: BTreeMap<HostId, u64>,
    pub jobs: BTreeMap<JobId, JobEntry>,
    pub policy: Box<dyn Policy>,
    /// Counts the hosts' connections, to tell a host that has come back from one that never left.
    pub sessions: u64,
    /// When the hosts that jobs had under the last leader stop being reserved for them. Set by the first decision.
    pub reserved_until: Option<Instant>,
    pub register: Register,
    /// Whether the expected hosts that have never joined are too few to hold every copy of some unknown job's
    /// submission.
    pub knows_every_job: bool,
}

impl State {
    pub fn new(config: &CoordinatorConfig, memory: &Memory) -> Self {
        Self {
            hosts: BTreeMap::new(),
            forgotten: BTreeMap::new(),
            jobs: BTreeMap::new(),
            policy: (config.policy)(),
            sessions: 0,
            reserved_until: None,
            register: Register::new(memory.clone()),
            knows_every_job: config.expected_hosts < 2,
        }
    }

    /// Jobs are never removed during a term, so an id that came from the state is good.
    pub fn job(&mut self, id: &JobId) -> &mut JobEntry {
        self.jobs.get_mut(id).expect("jobs are never removed during a term")
    }
}

pub(crate) struct Term {
    pub id: u128,
    pub config: Arc<CoordinatorConfig>,
    pub began: Instant,
    pub files: FileClient,
    pub state: Mutex<State>,
    /// Fires when hosts come or go, or desired states or grants change.
    pub control: watch::Sender<()>,
    /// Fires when anything that a client could see changes.
    pub progress: watch::Sender<()>,
    /// Asks the repairer for a pass soon.
    pub repair: tokio::sync::Notify,
    pub over: CancellationToken,
    pub store: TermStore,
    pub tenure: watch::Receiver<Tenure>,
}

impl Term {
    pub fn new(
        id: u128,
        config: Arc<CoordinatorConfig>,
        store: TermStore,
        tenure: watch::Receiver<Tenure>,
        state: State,
    ) -> Self {
        Self {
            id,
            began: Instant::now(),
            files: FileClient::new(config.endpoint.clone(), None),
            config,
            state: Mutex::new(state),
            control: watch::Sender::default(),
            progress: watch::Sender::default(),
            repair: tokio::sync::Notify::new(),
            over: store.over.clone(),
            store,
            tenure,
        }
    }

    /// The hosts that are connected now, as an inventory without files.
    pub fn present_hosts(&self) -> Inventory {
        let (state, now) = (self.state.lock(), Instant::now());
        let hosts = state.hosts.values().filter_map(|host| {
            let session = host.session.as_ref()?;
            Some(HostInventory {
                peer: session.info.peer.clone(),
                domain: session.info.domain.clone(),
                draining: host.draining,
                in_backoff: host.backoff.active(now).is_some(),
                free_bytes: u64::MAX,
                listed_bytes: 0,
                gone: session.gone.clone(),
            })
        });
        let mut inventory = Inventory::of_hosts(hosts.collect(), self.files.clone());
        inventory.pool_size =
            state.hosts.len().max(self.config.expected_hosts.saturating_sub(state.forgotten.len()));
        inventory
    }

    /// Asks every connected host for the files of one job, or of all, and notes how full its disk is.
    pub async fn inventory(&self, job: Option<&JobId>) -> Inventory {
        // A slow host may have the only copy of what a blocked job lacks.
        let is_patient = self.state.lock().jobs.values().any(|entry| entry.live.blocked.is_some());
        let inventory = self.present_hosts().fill(job, is_patient).await;
        let mut state = self.state.lock();
        for host in &inventory.hosts {
            if let Some(entry) = state.hosts.get_mut(&host.peer.id) {
                entry.free_bytes = Some(host.free_bytes);
                if job.is_none() {
                    entry.stored_bytes = host.listed_bytes;
                }
            }
        }
        inventory
    }

    /// Wakes everything that acts on the state, and everyone who watches it.
    pub fn announce(&self) {
        self.control.send_replace(());
        self.progress.send_replace(());
    }

    pub fn change_register(&self, change: Change<'_>) {
        self.state.lock().change_register(change);
    }

    /// Reads or changes the soft state of a job.
    pub fn with_job<T>(&self, id: &JobId, visit: impl FnOnce(&mut JobEntry) -> T) -> T {
        visit(self.state.lock().job(id))
    }

    /// How many hosts the pool should have.
    pub fn known_hosts(&self) -> usize {
        self.state.lock().hosts.len().max(self.config.expected_hosts)
    }

    /// Whether the lease has lapsed, and the hosts have not yet confirmed that no other server led meanwhile.
    pub fn has_lapsed(&self) -> bool {
        let lapses = self.tenure.borrow().lapses();
        !self.state.lock().register.has_cleared(lapses) && !planted(Bug::TrustsAnOldLease)
    }

    pub fn depose(&self) -> Deposed {
        self.over.cancel();
        Deposed
    }
}
