//! The leader's I/O. Each task reads the state, talks to the store or the hosts, and reports with an event.
//!
//! | Module | Contents |
//! |---|---|
//! | `term` | Owns the state, and carries out its orders. |
//! | `election` | The leader's lease, and when to give it to a standby. |
//! | `membership` | The connection to each host, and the stored list of hosts. |
//! | `register` | Writes the register and the commits to the hosts' disks, and reads them back. |
//! | `jobs` | Generations, commits and restore. |
//! | `health` | Probes and tests of hosts and links. |
//! | `repair` | Makes every copy that no save makes, lets hosts go, and collects garbage. |

pub(crate) mod election;
mod health;
pub(crate) mod jobs;
pub(crate) mod membership;
pub(crate) mod register;
pub(crate) mod repair;
pub(crate) mod term;
