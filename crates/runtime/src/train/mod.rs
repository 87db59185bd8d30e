//! The distributed training step.

mod record;

pub use record::{Breakdown, DropReason, DropRecord, LayerRecord, SourceRecord, StepRecord};
