//! The isolated Python processes that run a job's own code.
//!
//! - [`Code`](trimtab_model::torch::Code) is a folder of bounded size, named by its digest.
//! - An [`Environment`] is a Python installation that an administrator has chosen.
//! - A [`Sandbox`] starts processes that see those two and nothing else of the machine, and kills them if together they
//!   pass its [`Limits`]. Time limits are the caller's, since only it knows when an answer is due.
//!
//! docs/operations/security.md says what this defends against, and journal/decisions/pytorch/sandbox.md why it is built
//! this way.

mod bubblewrap;
mod environment;
mod frozen;
mod isolation;
mod process;
mod seccomp;
mod usage;

pub use environment::Environment;
pub use isolation::{Contents, Isolation, Sandbox, SandboxError};
pub use process::{Cause, Ending, Process};
pub use usage::{Limits, descendants_cpu_seconds};
