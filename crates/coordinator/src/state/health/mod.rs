//! Hosts' health: which hosts are left out of jobs, why, and for how long.
//!
//! A host is judged by the time that it costs a job, and only in comparison with other hosts.
//!
//! Invariants:
//! - A wrong verdict costs time and nothing else, and every verdict comes with a reason that `trimtab hosts` shows.
//! - A host that is left out still serves its files, and trains if a job cannot run without it.
//! - All of this is soft state. The next leader learns who is set aside, and otherwise measures for itself.
//!
//! | Module | Question |
//! |---|---|
//! | `vitals` | What have the hosts measured in the last few seconds? |
//! | `symptoms` | Whose processor, disk, link or process stands out from the rest? |
//! | `speeds` | Whose speeds can be compared? |
//! | `full_links` | Is a link slow, or only full? |
//! | `two_machines` | Which of two machines has the narrow link? |
//! | `outside_holders` | Is a host slow that keeps a job's copies and does not train it? |
//! | `spare_disks` | Are most of a job's disks far slower than those of idle hosts? |
//! | `loading` | Is a host slow that is still loading a job's own model? |
//! | `pace` | How long does a step of this job usually take? |
//! | `cost` | Has waiting for those hosts cost more than regrouping would? |
//! | `deadline` | Is the step overdue, what does it wait for, and is a host stuck? |
//! | `watch` | Asks all of the above once a second for each job, and acts. |
//! | `case` | Which slow hosts were left out together, and what follows when they are taken back? |
//! | `links` | Which links are dead, and which end is left out? |
//! | `backoff`, `verdict` | How long does a host that made a generation fail stay out? |
//! | `set_aside` | What does the next leader learn of this? |

pub(crate) mod backoff;
pub(crate) mod case;
mod cost;
pub(crate) mod deadline;
pub(crate) mod full_links;
pub(crate) mod links;
pub(crate) mod loading;
pub(crate) mod outside_holders;
mod pace;
pub(crate) mod progress;
pub(crate) mod set_aside;
pub(crate) mod spare_disks;
mod speeds;
pub(crate) mod symptoms;
mod two_machines;
mod verdict;
mod vitals;
mod watch;

pub(crate) use self::case::Case;
pub use self::deadline::Stall;
pub(crate) use self::full_links::CapacityTest;
pub(crate) use self::loading::{LoadingTest, Starvation};
pub(crate) use self::outside_holders::{LinkTest, is_too_slow_to_hold};
pub(crate) use self::spare_disks::DiskTest;
pub(crate) use self::vitals::Pulses;
pub(crate) use self::vitals::WINDOW;
pub(crate) use self::watch::{JobHealth, leave_out_if_slow, leave_out_slow_ends, look, state_move_s};
