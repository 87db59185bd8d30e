//! The leading server's work: who is alive, who runs what, and which step is saved.
//!
//! Invariants:
//! - Safety rests on one thing: a job's record changes only by compare-and-swap from the value that
//!   this leader last saw. Leases and timeouts decide who tries, never who is right.
//! - All else here is soft state. It belongs to a [`term`], dies with it, and is rebuilt from the
//!   store and from an inventory of the hosts' disks.
//! - Nothing of a step is shown before its swap has succeeded.
//!
//! | File | Owns |
//! |---|---|
//! | `election`, `term` | which server leads, and its state while it does |
//! | `membership`, `backoff`, `blame` | the hosts, and how far each is trusted |
//! | `jobs`, `schedule` | the job records, and the hosts granted to each |
//! | `register` | the users, and how a store that has gone back is found out |
//! | `driver`, `generation`, `ranks`, `assign` | a job's generations and commits |
//! | `inventory`, `restore`, `repairer`, `needs` | the files on the disks: finding, adopting, repairing, collecting |
//! | `leader`, `view`, `reading`, `verify`, `import` | what the API sees |

mod assign;
mod backoff;
mod blame;
mod driver;
mod election;
mod generation;
mod import;
mod inventory;
mod jobs;
mod leader;
mod membership;
mod needs;
mod ranks;
mod reading;
mod register;
mod repairer;
mod restore;
mod schedule;
mod term;
mod verify;
mod view;

use std::sync::Arc;

pub use import::Importing;
pub use jobs::{DesiredState, StopMarker, Submission};
pub use leader::{Leader, LeaderError};
pub use reading::SavedStep;
pub use register::Account;
pub use schedule::{Claim, Grant, Offer, Policy};
use tokio::sync::watch;
use trimtab_metastore::MetaStore;
use trimtab_net::{Acceptor, Endpoint};
pub use verify::Verification;
pub use view::{Copies, HostState, HostView, JobState, JobView, Recovery};

use trimtab_protocol::Platform;

/// Everything that a server's coordinating half is made of.
pub struct CoordinatorConfig {
    /// Names this server. It must be unique, and the same after a restart, which then need not wait
    /// for its own old lease.
    pub server_id: String,
    /// Where this server's API listens, for the other servers to forward to.
    pub api_url: String,
    /// A random number, new for each process.
    pub nonce: u64,
    /// How many hosts to wait for, briefly, before the first decision; 0 if that is not known.
    pub expected_hosts: usize,
    /// Whether jobs get hosts. Without, the pool only answers questions and repairs.
    pub trains: bool,
    /// The memory that `verify` may use to recompute a step in this process.
    pub memory_bytes: u64,
    /// The metadata store.
    pub store: Arc<dyn MetaStore>,
    /// The network and the pool's secret.
    pub endpoint: Endpoint,
    /// Makes the scheduler, anew for each term.
    pub policy: Box<dyn Fn() -> Box<dyn Policy> + Send + Sync>,
    /// Where it computes.
    pub platform: Platform,
}

/// What this server is at the moment.
#[derive(Clone, Default)]
pub enum Role {
    /// No leader is known to be ready.
    #[default]
    Electing,
    /// Another server holds the lease.
    Following {
        /// Where its API listens.
        api_url: String,
    },
    /// This one leads, and has compared the store with the hosts' disks.
    Leading(Leader),
}

/// Stands for election, and leads when it wins, until the future is dropped. Hosts call on `acceptor`.
pub async fn serve(config: CoordinatorConfig, mut acceptor: Acceptor, role: watch::Sender<Role>) {
    let (config, memory) = (Arc::new(config), register::Memory::default());
    for round in 0_u64.. {
        let term_id = u128::from(config.nonce) << 64 | u128::from(round);
        let turn_away = async {
            loop {
                drop(acceptor.next().await);
            }
        };
        let lease = tokio::select! {
            biased;
            lease = election::win(&config, term_id, &role) => lease,
            never = turn_away => never,
            never = register::observe(&*config.store, &memory) => match never {},
        };
        role.send_replace(Role::Electing);
        tracing::info!(server = config.server_id, "leading");
        let (tenure, kept) = watch::channel(election::Tenure::begin());
        tokio::select! {
            biased;
            why = election::hold(&config, lease, &tenure) => tracing::warn!("no longer leading: {why}"),
            why = term::lead(&config, term_id, &memory, kept, &mut acceptor, &role) => tracing::warn!("starting afresh: {why}"),
        }
        role.send_replace(Role::Electing);
        tokio::time::sleep(election::POLL).await;
    }
}
