//! Decisions about missing copies.
//!
//! `routes` chooses each copy's sender and receivers, `queue` says when it may begin, and `shortages` keeps account of how long
//! a job has gone without.

pub(crate) mod routes;
pub(crate) mod shortages;
