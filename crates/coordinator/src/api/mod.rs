//! What the HTTP API can ask of the leading server. All of it is methods of [`leader::Leader`].

mod accusations;
pub(crate) mod drops;
mod family;
pub(crate) mod fork;
mod hosts;
pub(crate) mod import;
mod jobs;
pub(crate) mod leader;
mod legacy;
mod log_copies;
pub(crate) mod losses;
pub(crate) mod missing;
mod orders;
mod quarantine;
pub(crate) mod reading;
mod recompute;
mod room;
mod segment_cache;
pub(crate) mod sequencer;
pub(crate) mod sharing;
mod steps;
mod stopping;
mod users;
pub(crate) mod verify;
pub(crate) mod view;
