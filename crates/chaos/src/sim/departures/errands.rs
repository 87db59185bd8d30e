//! Commands that run side by side, as those of several people do. Each is repeated, under any leader, until it is confirmed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::sleep;
use trimtab_checkpoint::saved::Manifest;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_coordinator::{DesiredState, HostState, Leader, LeaderError};
use trimtab_data::Dataset;
use trimtab_job::JobError;

use super::saved::Archived;
use crate::nemesis::Node;

const POLL: Duration = Duration::from_millis(10);
const RETRY_AFTER: Duration = Duration::from_millis(500);
/// No pool has so many hosts, so a fork keeps the step that it began with.
const FORK_SETTINGS: [&str; 2] = ["hosts=64", "min_hosts=64"];

/// One command.
#[derive(Clone)]
pub(super) enum Errand {
    /// It ends once the host may be switched off.
    Drain(Node),
    Undrain(Node),
    Order(JobId, DesiredState),
    Fork {
        parent: JobId,
        id: JobId,
    },
    Restore(Arc<Archived>),
}

/// The commands that have been given, by number.
#[derive(Default)]
pub(in crate::sim) struct Errands {
    pub(super) open: BTreeMap<usize, Errand>,
    pub(super) confirmed: Vec<Errand>,
    count: usize,
}

impl Errands {
    pub(super) fn give(&mut self, errand: Errand) {
        self.count += 1;
        self.open.insert(self.count, errand);
    }
}

/// Runs for one term.
pub(in crate::sim) async fn run_errands(leader: Leader, errands: Arc<Mutex<Errands>>) {
    let (mut running, mut next) = (JoinSet::new(), 0);
    while tokio::time::timeout(POLL, leader.deposed()).await.is_err() {
        for (&number, errand) in errands.lock().open.range(next..) {
            let (leader, errand, errands) = (leader.clone(), errand.clone(), errands.clone());
            running.spawn(async move {
                while let Err(error) = errand.attempt(&leader).await {
                    tracing::debug!("command {number} is repeated: {error}");
                    sleep(RETRY_AFTER).await;
                }
                let Errands { open, confirmed, .. } = &mut *errands.lock();
                confirmed.extend(open.remove(&number));
            });
            next = number + 1;
        }
    }
}

impl Errand {
    async fn attempt(&self, leader: &Leader) -> Result<(), LeaderError> {
        let id_of = |host: &Node| format!("h{host}").parse::<HostId>().expect("a valid id");
        match self {
            Self::Drain(host) => {
                let id = id_of(host);
                leader.drain(&id, true).await?;
                while !leader.hosts().iter().any(|view| view.id == id && view.state == HostState::Drained) {
                    sleep(POLL).await;
                }
            }
            Self::Undrain(host) => leader.drain(&id_of(host), false).await?,
            Self::Order(job, state) => leader.set_desired_state(job, state.clone()).await?,
            Self::Fork { parent, id } => {
                let (fork, settings) =
                    (leader.begin_fork(parent, None, id).await?, FORK_SETTINGS.map(String::from));
                let open = |path: &_| Dataset::open(path).map_err(JobError::from);
                let job = fork.parent.fork(fork.point.clone(), &settings, open);
                fork.finish("ada", job.expect("the settings are valid")).await?;
            }
            Self::Restore(archived) => restore(leader, archived).await?,
        }
        leader.confirm().await
    }
}

/// The calls that `trimtab restore` makes.
async fn restore(
    leader: &Leader,
    Archived { submission, manifest, files }: &Archived,
) -> Result<(), LeaderError> {
    let (name, copies) = (manifest.id(), submission.job.spec.save.copies);
    if !leader.is_unused(&name.job) {
        return leader.status(&name.job).map(drop);
    }
    let _reservation = leader.reserve_id(&name.job, name.step).await?;
    let _importing = leader.begin_import(&name.job, name.step).await?;
    for file in files {
        leader.import_file_if_room(file, copies).await?;
    }
    let manifest = Manifest::from_file(manifest).expect("a pool has saved it");
    leader.import(submission.clone(), name, &manifest, &BTreeSet::new(), copies).await.map(drop)
}
