//! The leading server's work: who is alive, who runs what, and which step is saved.
//!
//! Invariants:
//! - Safety rests on one thing: a job's record changes only by compare-and-swap from the value that
//!   this leader last saw. Leases and timeouts decide who tries, never who is right.
//! - All else here is soft state. It belongs to a `term`, dies with it, and is rebuilt from the
//!   store and from an inventory of the hosts' disks.
//! - Nothing of a step is shown before its swap has succeeded.
//!
//! Each module imports only from those above it in this table.
//!
//! | Module | Contents |
//! |---|---|
//! | `error`, `cause` | Why a request fails, and how such words are kept short. |
//! | `marks`, `family`, `newcomers` | Which steps a faulty host may have spoiled, which jobs share them, and who has joined a job since its saved step. |
//! | `record`, `inventory` | What the store says about a job, and what the hosts' disks hold. |
//! | `policy`, `scheduler` | Which job runs on which hosts: the interface, and the fair-share policy. |
//! | `config` | What a coordinator is built from. |
//! | `state` | What the leader knows, and all its decisions about jobs, hosts' health and the register. No I/O. |
//! | `store` | One term's compare-and-swap writes to the metadata store. |
//! | `tasks` | The I/O of a term: election, membership, commits, probes and repair. |
//! | `api` | The [`Leader`] handle, which the HTTP API calls. |
//! | `server` | [`serve`], which runs all of the above. Start reading here. |

mod api;
mod cause;
mod config;
mod error;
mod family;
mod inventory;
mod marks;
mod newcomers;
mod policy;
mod record;
mod scheduler;
mod server;
mod state;
mod store;
mod tasks;

pub use api::drops::{DropPosition, Listed};
pub use api::fork::Fork;
pub use api::import::Importing;
pub use api::leader::Leader;
pub use api::losses::FormerOwner;
pub use api::missing::Missing;
pub use api::reading::SavedStep;
pub use api::sequencer::Sequencer;
pub use api::sharing::Usage;
pub use api::verify::Verification;
pub use api::view::{HostState, HostView, JobState, JobView, Recovering};
pub use config::CoordinatorConfig;
pub use error::LeaderError;
pub use family::Family;
pub use marks::{Marks, SuspectSteps};
pub use policy::{Claim, DiskUse, FIRST_ADMIN, Grant, Limits, LimitsChange, Offer, Policy};
pub use record::{CachedFile, DesiredState, Recovery, Saved, StopMarker, Submission};
pub use scheduler::fair_share::{FairShare, fewest_hosts, hosts_wanted};
pub use server::{Role, serve};
pub use state::Copies;
pub use state::health::Stall;
pub use state::health::progress::Computing;
pub use state::jobs::assign::host_shapes;
pub use state::jobs::output::MODEL_OUTPUT;
pub use state::recent_departures::{Departure, Leaving};
pub use state::register::Account;
pub use state::shortages::Shortage;
pub use tasks::register::note_restored_store;
