//! Top-k routing, bias controllers, capacity, the spill plan and the ledger.

mod config;

pub use config::*;
