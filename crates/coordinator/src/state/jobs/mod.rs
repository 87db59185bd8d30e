//! Decisions about jobs: which hosts each gets, and what follows from a commit or a fault.
//!
//! `schedule` orders one driver for each job that it has granted hosts, and `suitability` says which hosts a job could use, to
//! train or to keep its copies. A `generation` is planned with the help of `assign`, and `wind_down` lets it save a step before a
//! planned change. Meanwhile its `successor` is prepared, from a `draft`. `takeover` adopts the generations that an earlier leader began.
//! `stayers` keeps hosts with a notice for a step that has their work.
//!
//! `conclusion` decides what follows from a commit or from the end of a generation. It asks `blame` whom to leave out, or
//! `health` if a link was the cause, and `own_code` before either for a job with its own code.
//! `following` stops a job whose fault moves with it from host to host, and `hung_data` finds out when it has healed.
//! `hung_disks` keeps all jobs from waiting twice for a host that does not list its files.
//! `breaches` gives a leaner plan to a job that passes its memory limit. `recoveries` notes what a fault has cost.

pub(crate) mod adoption;
pub(crate) mod assign;
pub(crate) mod blame;
pub(crate) mod breaches;
mod conclusion;
pub(crate) mod disk_use;
pub(crate) mod draft;
mod fence;
pub(crate) mod findings;
pub(crate) mod following;
pub(crate) mod full_disks;
pub(crate) mod generation;
pub(crate) mod hung_data;
pub(crate) mod hung_disks;
mod identity;
pub(crate) mod output;
pub(crate) mod own_code;
mod partners;
pub(crate) mod phase;
mod protocols;
mod ranks;
pub(crate) mod recoveries;
mod relays;
mod schedule;
mod stable_room;
mod stayers;
pub(crate) mod successor;
pub(crate) mod suitability;
pub(crate) mod takeover;
mod time_left;
pub(crate) mod wind_down;
