//! The training step, the host and the coordinator.

pub mod train;
