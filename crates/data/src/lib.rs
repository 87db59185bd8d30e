//! Prepared token files, mixtures and batches.
//!
//! - A sequence of a batch is a pure function of the data set, the job's `[data]` section, the
//!   seed, the step and its index. Any host computes any sequence without looking at the others,
//!   so the step number is the whole data position.
//! - A read returns the tokens that the data set's digest names, or an error.

mod batches;
mod config;
mod dataset;
mod decoding;
mod doubts;
mod encoding;
mod error;
mod heldout;
mod manifest;
mod mixture;
mod mounts;
mod packing;
mod pool_files;
mod position;
#[cfg(feature = "prepare")]
pub mod prepare;
pub mod pretrained;
mod roots;
mod s3;
mod sequence;
mod shuffle;
mod skips;
mod special_tokens;
mod split;
mod staging;
mod token_file;
mod writer;

pub use batches::{BatchShape, Batches};
pub use config::{DataConfig, Order, Packing, Phase};
pub use dataset::Dataset;
pub use decoding::decoded;
pub use encoding::NO_LOSS;
pub use error::DataError;
pub use heldout::Heldout;
pub use manifest::{TOKENIZER_FILE, VOCAB_MAX};
pub use mixture::ROUNDED_PHASES;
pub use mounts::within_time;
pub use packing::PackedSource;
pub use position::{LeftSource, Position, SourcePosition};
pub use roots::{DataRoots, Opener, follow_links, is_private, name_of, open_without_links};
pub use s3::{S3File, canonical_s3_url, is_s3, s3_settings};
pub use sequence::Sequence;
pub use skips::SkipSteps;
pub use special_tokens::{SpecialTokens, Token, with_post_processor};
pub use staging::StagedFolder;
pub use writer::{DatasetWriter, write_synthetic};
