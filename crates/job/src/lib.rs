//! The job file: read, checked, bound to its data, and cut into the units of a step.
//!
//! - A [`JobSpec`] that parses is within every limit; one that does not is refused with its key and a remedy.
//! - [`Job::fingerprint`] covers all that the result depends on, and nothing else.
//! - Nothing about hosts reaches the [`BatchLayout`], so nothing about them reaches the arithmetic.
//!
//! [`placement`] spreads a job over hosts, a [`StepRecord`] is what a step reports, and [`export`] reads a saved step's
//! weights. Nothing here computes a model.
//!
//! docs/reference/job-file.md is the reference for its keys.

mod batch_layout;
mod data_keys;
mod earlier_exports;
mod epochs;
mod error;
mod eval_sets;
pub mod export;
mod fingerprint;
mod fork;
mod fork_data;
mod history_size;
mod init;
mod init_defaults;
mod init_tokenizer;
mod job;
mod key_order;
mod limits;
mod lost_folder;
mod model;
mod named_paths;
mod numerics;
mod only_evaluating;
mod own_model;
mod parse;
pub mod placement;
mod ramp;
mod record;
mod retired;
mod rules;
mod self_test;
mod spec;
mod spike;
mod sweep;
mod tensors;
mod tuning;
mod upload;

pub use batch_layout::BatchLayout;
pub use earlier_exports::Routers;
pub use error::JobError;
pub use eval_sets::EvalSet;
pub use fork::{Change, ForkPoint};
pub use init::InitConfig;
pub use job::Job;
pub use named_paths::{BEFORE_NAME, absolute_with_name};
pub use ramp::TokensPerStep;
pub use record::{Breakdown, LayerRecord, SourceRecord, StepProgress, StepRecord};
pub use rules::{Rule, Rules};
pub use self_test::SelfTest;
pub use spec::{
    ChecksConfig, EvalConfig, ExchangeConfig, JobSpec, NumericsConfig, ParallelismConfig, SaveConfig,
    SpikesConfig,
};
pub use spike::{LossWatch, Spike};
pub use sweep::SweepConfig;
pub use tensors::{Import, ImportSum};
pub use trimtab_data::DataRoots;
pub use upload::Upload;
