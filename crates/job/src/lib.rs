//! The job file: read, checked, bound to its data, and cut into the units of a step.
//!
//! docs/job-file.md is the reference for its keys.

mod error;
mod geometry;
mod init;
mod job;
mod limits;
mod parse;
mod spec;

pub use error::JobError;
pub use geometry::Geometry;
pub use init::InitConfig;
pub use job::Job;
pub use spec::{EvalConfig, ExchangeConfig, JobSpec, SaveConfig};
