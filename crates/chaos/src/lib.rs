//! The simulator, the nemesis and the history checker. `docs/internals/testing.md` says how to run them.
//!
//! The [`nemesis`] injects faults into a cluster, which is either [`sim`]ulated or made of [`remote`] processes.
//! Clients write down a [`history`], which is then checked against the promises.
//!
//! A simulated seed replays exactly on the same commit, and the tests plant bugs to show that each is caught.

pub mod history;
pub mod nemesis;
pub mod remote;
pub mod rng;
pub mod sim;
