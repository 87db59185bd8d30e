//! The distributed training step. Start reading at `step.rs`, which tells one step from top to bottom.
//!
//! The result of a step depends on the job and its data alone, and not on hosts, threads, speeds or placement.
//! Floating-point sums stay inside units that the job fixes: token chunks and expert chunks. All that crosses a unit's
//! edge is an integer, or is rounded as if it had travelled.
//!
//! | Folder | Holds |
//! |---|---|
//! | `routing/` | steering, capacity and the dispatch plan |
//! | `dispatch/` | tokens on their way to the experts and back |
//! | `dealing/` | the choice of a replica for each microbatch, where hosts hold whole layers |
//! | `replicas/` | weights on their way from their owners, and gradients on their way back |
//! | `lots/` | finished work that outlives the loss of a host in another group |
//! | `state/` | the owners' weights and optimizer state |
//! | `sampling/` | a sample of the units, which `cross_check.rs` computes again on other hosts |
//! | `exec/` | compute threads, messages and timing |
//!
//! `trimtab_job::placement` decides which host does what, and `trimtab_numerics::wire` has the forms in which values travel.
//!
//! Nothing here knows of a model's layers, which belong to an [`Engine`](trimtab_model::Engine), nor of disks or the
//! coordinator. A [`Trainer`] hands out the [`Chunks`](trimtab_job::placement::Chunks) of each step's state, and starts again from them on any hosts.

mod accounting;
mod backlog;
mod batch;
mod boundary;
mod charges;
mod context;
mod cross_check;
mod dealing;
mod dispatch;
mod error;
mod evaluation;
mod exec;
mod hidden;
mod lots;
mod microbatch;
mod outliers;
mod pass;
mod progress;
mod replicas;
mod report;
mod routing;
mod sampling;
mod serving;
mod spare;
mod state;
mod step;
// These tests damage private state and messages, so they are compiled as part of the crate.
#[cfg(test)]
#[path = "../tests/step/mod.rs"]
mod tests;
mod totals;
mod trainer;

pub use boundary::Boundary;
pub use charges::{Charge, Charges};
pub use error::TrainError;
pub use exec::{COMPUTE_NICE, Clocks, Compute, TIMELINE_TARGET, TaskRunner};
pub use lots::{Lots, Notices, OUT_ONE_IN_MAX, OpenLot};
pub use progress::ProgressMeter;
pub use report::{HostReport, StepSummary, check_step, read_drop_log};
pub use sampling::Checks;
pub use state::{Checkpoint, Inheritance, LateChunks, Origin, Parcel, Replayer, Replaying, Resident};
pub use step::{StepEnding, StepOutput};
pub use trainer::Trainer;
