//! Faults against the real program, through its public commands alone.
//!
//! - [`campaign`] sets the nemesis on processes in network namespaces, with real etcd.
//! - [`trials`] measures what faults cost a job on a cluster from `trimtab cluster up`.

mod bed;
pub mod campaign;
mod clients;
mod local;
mod namespaces;
mod program;
mod site;
pub mod trials;

pub use namespaces::isolated;
