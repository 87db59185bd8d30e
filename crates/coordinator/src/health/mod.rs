//! Hosts' health: which hosts are left out of jobs, why, and for how long.

pub(crate) mod backoff;
pub(crate) mod links;
mod verdict;
