//! The simulator, the fault runner and the history checker. `docs/testing.md` says how to run them.
//!
//! The [`nemesis`] attacks a cluster, either [`sim`]ulated or [`real`]. Clients write down a [`history`], which is
//! then checked against the promises.
//!
//! A simulated seed replays exactly on the same commit, and the tests plant bugs to show that each is caught.

mod dice;
pub mod history;
pub mod nemesis;
pub mod real;
pub mod sim;
