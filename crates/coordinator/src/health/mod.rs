//! Hosts' health: which hosts are left out of jobs, why, and for how long.
//!
//! A host is judged by the time that it costs a job, and only in comparison with other hosts.
//!
//! Invariants:
//! - A wrong verdict costs time and nothing else, and every verdict comes with a reason that `trimtab hosts` shows.
//! - A host that is left out still serves its files, and trains if a job cannot run without it.
//! - All of this is soft state. The next leader measures for itself.
//!
//! | Module | Question |
//! |---|---|
//! | `vitals` | What have the hosts measured in the last few seconds? |
//! | `symptoms` | Whose processor, disk, link or process stands out from the rest? |
//! | `outside_holders` | Is a host slow that keeps a job's copies and does not train it? |
//! | `spare_disks` | Are most of a job's disks far slower than those of idle hosts? |
//! | `loading` | Is a host slow that is still loading a job's own model? |
//! | `pace` | How long does a step of this job usually take? |
//! | `cost` | Has waiting for those hosts cost more than regrouping would? |
//! | `deadline` | Is the step overdue, what does it wait for, and is a host stuck? |
//! | `watch` | Asks all of the above once a second for each job, and acts. |
//! | `checkups` | Did leaving a slow host out help, and has it healed? |
//! | `links` | Which links are dead, and which end is left out? |
//! | `backoff`, `verdict` | How long does a host that made a generation fail stay out? |

pub(crate) mod backoff;
mod checkups;
mod cost;
mod deadline;
pub(crate) mod links;
mod loading;
mod outside_holders;
mod pace;
mod spare_disks;
mod symptoms;
mod verdict;
mod vitals;
mod watch;

pub(crate) use checkups::{Case, follow};
pub use deadline::Stall;
pub(crate) use loading::{LoadingTest, Starvation};
pub(crate) use outside_holders::{LinkTest, is_too_slow_to_hold};
pub(crate) use spare_disks::DiskTest;
pub(crate) use vitals::Pulses;
pub(crate) use watch::{JobHealth, leave_out_if_slow, look};
