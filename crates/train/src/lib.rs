//! The distributed training step. Start reading at `step.rs`, which tells one step from top to bottom.
//!
//! The result of a step depends on the job and its data alone: not on hosts, threads, speeds or spill.
//! Floating-point sums stay inside units that the job fixes, packs of sequences and blocks of an expert's
//! queue. All that crosses a unit's edge is an integer, or a row rounded as if it had travelled.
//!
//! Nothing here knows of disks or of the coordinator. A [`Trainer`] hands out the [`Pieces`] of each step's
//! state, and starts again from them on any number of hosts.

mod baton;
mod books;
mod courier;
mod crew;
mod cross_check;
mod deal;
mod dense;
mod dispatch;
mod districts;
mod error;
mod evaluation;
mod experts;
mod footprint;
mod pace;
mod packs;
mod peers;
mod pieces;
mod record;
mod routing;
mod rows;
mod samples;
mod state;
mod step;
mod stopwatch;
#[cfg(test)]
mod tests;
mod totals;
mod trainer;
mod transfer;
mod turn;
mod wave;
mod worker;

pub use books::{HostReport, StepSummary, close_books, read_ledger};
pub use cross_check::Checks;
pub use error::TrainError;
pub use footprint::{Footprint, footprint};
pub use pieces::Pieces;
pub use record::{Breakdown, LayerRecord, SourceRecord, StepRecord};
pub use state::{NamedTensor, named_tensors};
pub use step::StepOutput;
pub use stopwatch::TIMELINE_TARGET;
pub use trainer::Trainer;
pub use transfer::exported_bytes;
pub use trimtab_balance::{DropReason, DropRecord};

/// A trainer takes a mesh's first lanes: one for each wave, and one for the courier.
pub const LANES: usize = trimtab_job::Geometry::WAVES_MAX + 1;

/// Goes up whenever the same job would give other bits. State saved under another version is not resumed.
pub const NUMERICS_VERSION: u32 = 3;
