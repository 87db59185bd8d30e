//! One spell of leading, and all that the leader knows during it.
//!
//! Invariants:
//! - `State::jobs` mirrors the store: a record changes here only after its swap has succeeded.
//! - A term that finds the store other than it left it ends. It never merges or guesses; the next term
//!   reads everything again.
//! - The lock on the state is never held across an await.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{sync::watch, task::JoinSet, time::Instant};
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::files::FileClient;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_net::{Acceptor, Purpose};

use super::{
    CoordinatorConfig, Leader, Policy, Role,
    blame::Verdict,
    election::Tenure,
    jobs::{self, JobEntry},
    membership::{self, HostEntry},
    reading::SegmentCache,
    register::{self, Memory, Register},
    repairer::Repairer,
    schedule,
};

/// How long a job keeps off a host that it was told to avoid.
const AVOID_FOR: Duration = Duration::from_secs(30);

/// The term is over: the store is out of reach, or somebody else has written to it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
#[error("the metadata store is out of reach, or was changed by another server")]
pub(super) struct Deposed;

pub(super) struct State {
    pub hosts: BTreeMap<HostId, HostEntry>,
    /// Those that an administrator has given up.
    /// Each has the number of the newest revision at the time. A later one that names the host shows that it came back.
    pub forgotten: BTreeMap<HostId, u64>,
    pub jobs: BTreeMap<JobId, JobEntry>,
    pub policy: Box<dyn Policy>,
    /// Counts the hosts' connections, to tell a host that has come back from one that never left.
    pub sessions: u64,
    pub register: Register,
    /// Whether the hosts that this store has never known are too few to have every copy of a submission.
    pub knows_every_job: bool,
}

impl State {
    /// Jobs are never removed during a term, so an id that came from the state is good.
    pub fn job(&mut self, id: &JobId) -> &mut JobEntry {
        self.jobs.get_mut(id).expect("jobs are never removed during a term")
    }

    /// Carries out a verdict that a generation of `job` has led to.
    pub fn apply(&mut self, job: &JobId, verdict: Verdict) {
        let now = Instant::now();
        match verdict {
            Verdict::Avoid { host, why } => {
                drop(self.job(job).live.avoid.insert(host, (now + AVOID_FOR, why)))
            }
            Verdict::SetAside { host: id, penalty, why } => {
                if let Some(host) = self.hosts.get_mut(&id) {
                    tracing::warn!(host = %id, "set aside: {why}");
                    host.backoff.set_aside(now, penalty, why);
                }
            }
        }
    }
}

pub(super) struct Term {
    pub id: u128,
    pub config: Arc<CoordinatorConfig>,
    pub began: Instant,
    pub files: FileClient,
    pub state: Mutex<State>,
    /// Fires when hosts come or go, or desired states or grants change.
    pub control: watch::Sender<()>,
    /// Fires when anything that a client could see changes.
    pub progress: watch::Sender<()>,
    /// Asks the repairer to look soon.
    pub repair: tokio::sync::Notify,
    pub over: CancellationToken,
    /// Writes to one job's record take turns. Jobs share these few gates by hash.
    pub gates: [Arc<tokio::sync::Mutex<()>>; 64],
    /// The membership as last written to the store.
    pub stored_membership: tokio::sync::Mutex<Option<Vec<u8>>>,
    /// Likewise the register.
    pub stored_register: tokio::sync::Mutex<Option<Vec<u8>>>,
    pub memory: Memory,
    pub tenure: watch::Receiver<Tenure>,
    /// Shared by the imports that are under way.
    pub imports: Arc<tokio::sync::RwLock<()>>,
    pub segments: SegmentCache,
    /// One recomputation at a time, since each may take all the memory allowed.
    pub recomputing: tokio::sync::Mutex<()>,
}

impl Term {
    /// Wakes everything that acts on the state, and everyone who watches it.
    pub fn announce(&self) {
        self.control.send_replace(());
        self.progress.send_replace(());
    }

    /// Reads or changes the soft state of a job.
    pub fn with_job<T>(&self, id: &JobId, visit: impl FnOnce(&mut JobEntry) -> T) -> T {
        visit(self.state.lock().job(id))
    }

    /// How many hosts the pool should have.
    pub fn known_hosts(&self) -> usize {
        self.state.lock().hosts.len().max(self.config.expected_hosts)
    }

    pub fn depose(&self) -> Deposed {
        self.over.cancel();
        Deposed
    }
}

/// Leads until the store disagrees, or the future is dropped.
pub(super) async fn lead(
    config: &Arc<CoordinatorConfig>,
    id: u128,
    memory: &Memory,
    tenure: watch::Receiver<Tenure>,
    acceptor: &mut Acceptor,
    role: &watch::Sender<Role>,
) -> Deposed {
    let mut state = State {
        hosts: BTreeMap::new(),
        forgotten: BTreeMap::new(),
        jobs: BTreeMap::new(),
        policy: (config.policy)(),
        sessions: 0,
        register: Register::default(),
        knows_every_job: config.expected_hosts < 2,
    };
    let loaded = futures::try_join!(jobs::load(&*config.store), membership::load(&*config.store, &mut state));
    let Ok((jobs, stored_membership)) = loaded else { return Deposed };
    state.jobs = jobs;
    let Ok(stored_register) = register::load(&*config.store, memory, &mut state).await else {
        return Deposed;
    };
    let term = Arc::new(Term {
        id,
        config: config.clone(),
        began: Instant::now(),
        files: FileClient::new(config.endpoint.clone(), None),
        state: Mutex::new(state),
        control: watch::Sender::default(),
        progress: watch::Sender::default(),
        repair: tokio::sync::Notify::new(),
        over: CancellationToken::new(),
        gates: std::array::from_fn(|_| Arc::default()),
        stored_membership: stored_membership.into(),
        stored_register: stored_register.into(),
        memory: memory.clone(),
        tenure,
        imports: Arc::default(),
        segments: SegmentCache::default(),
        recomputing: tokio::sync::Mutex::default(),
    });
    let _ends_with_this_future = term.over.clone().drop_guard();

    let work = async {
        // A store that has gone back looks healthy until it is compared with the disks.
        membership::await_hosts(&term).await;
        let mut repairer = Repairer::new(term.clone());
        repairer.reconcile().await?;
        register::publish(&term).await?;
        role.send_replace(Role::Leading(Leader::new(term.clone())));
        futures::try_join!(schedule::run(&term), repairer.run(), membership::remember(&term))
    };
    tokio::select! {
        biased;
        () = term.over.cancelled() => {}
        () = admit(&term, acceptor) => {}
        _ = register::clear_lapses(&term) => {}
        _ = work => {}
    }
    Deposed
}

async fn admit(term: &Arc<Term>, acceptor: &mut Acceptor) {
    let mut sessions = JoinSet::new();
    loop {
        if let (Purpose::Control, connection) = acceptor.next().await {
            while sessions.try_join_next().is_some() {}
            sessions.spawn(membership::attend(term.clone(), connection));
        }
    }
}
