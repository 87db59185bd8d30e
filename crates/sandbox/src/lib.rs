//! A job's own code, and the isolated Python processes that run it.
//!
//! - [`Code`] is a folder of bounded size, named by its digest.
//! - An [`Environment`] is a Python installation that an administrator has chosen.
//! - A [`Sandbox`] starts processes that see those two and nothing else of the machine, and kills them if together they
//!   pass its [`Limits`]. Time limits are the caller's, since only it knows when an answer is due.
//!
//! docs/security.md says what this defends against, and journal/sandbox.md why it is built this way.

mod bubblewrap;
mod code;
mod environment;
mod frozen;
mod process;
mod sandbox;
mod seccomp;
mod usage;

pub use code::{Code, CodeError};
pub use environment::Environment;
pub use process::{Cause, Ending, Process};
pub use sandbox::{Contents, Isolation, Sandbox, SandboxError};
pub use usage::Limits;
