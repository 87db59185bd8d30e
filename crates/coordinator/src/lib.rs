//! The leading server's work: who is alive, who runs what, and which step is saved.
//!
//! Invariants:
//! - Safety rests on one thing: a job's record changes only by compare-and-swap from the value that
//!   this leader last saw. Leases and timeouts decide who tries, never who is right.
//! - All else here is soft state. It belongs to a `term`, dies with it, and is rebuilt from the
//!   store and from an inventory of the hosts' disks.
//! - Nothing of a step is shown before its swap has succeeded.
//!
//!
//!
//! | Module | Contents |
//! |---|---|
//! | `record`, `inventory` | What the store says about a job, and what the hosts' disks hold. |
//! | `register` | Keeps a copy of what matters on every host, and so decides whether the store is current. |
//! | `policy`, `scheduler` | Which job runs on which hosts: the interface, and the fair-share policy. |
//! | `config` | What a coordinator is built from. |
//! | `election` | The leader's lease, and its compare-and-swap writes to the metadata store. |
//! | `term` | The owner of the leader's state: the events that change it, and the orders that follow. |
//! | `membership` | The connection to each host, and the stored list of hosts. |
//! | `health` | Which hosts are slow, stuck or cut off, and every step's deadline. |
//! | `jobs` | Scheduling, generations, commits, blame and restore. |
//! | `repair` | Re-replication and garbage collection of files. |
//! | `api` | The [`Leader`] handle, which the HTTP API calls. |
//! | `server` | [`serve`], which runs all of the above. Start reading here. |

mod api;
mod cause;
mod config;
mod election;
mod health;
mod inventory;
mod jobs;
mod membership;
mod policy;
mod record;
mod register;
mod repair;
mod scheduler;
mod server;
mod term;

pub use api::drops::{DropPosition, Listed};
pub use api::fork::Fork;
pub use api::import::Importing;
pub use api::leader::{Leader, LeaderError};
pub use api::losses::FormerOwner;
pub use api::missing::Missing;
pub use api::reading::SavedStep;
pub use api::sequencer::Sequencer;
pub use api::verify::Verification;
pub use api::view::{HostState, HostView, JobState, JobView, Recovering};
pub use config::CoordinatorConfig;
pub use health::Stall;
pub use jobs::assign::host_shapes;
pub use jobs::output::MODEL_OUTPUT;
pub use policy::{Claim, Grant, Offer, Policy};
pub use record::{CachedFile, DesiredState, Recovery, StopMarker, Submission};
pub use register::Account;
pub use register::{SuspectSteps, note_restored_store};
pub use scheduler::fair_share::{FairShare, hosts_wanted};
pub use server::{Role, serve};
pub use term::Copies;
