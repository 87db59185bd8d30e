//! The simulator, the fault runner and the history checker. `docs/testing.md` says how to run them.

pub mod history;
