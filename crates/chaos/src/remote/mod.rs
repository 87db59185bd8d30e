//! The nemesis and the clients, for real processes that the programs in `audit/` start and harm.
//!
//! Nothing here builds a machine or signals a process of the pool. The clients use trimtab's public commands, and find
//! the pool through `TRIMTAB_URL`, `TRIMTAB_TOKEN` and `TRIMTAB_CA`.

mod clients;
mod program;
mod testbed;

pub use clients::Clients;
pub use program::{Program, now_s};
pub use testbed::{RemoteTestbed, Site};
