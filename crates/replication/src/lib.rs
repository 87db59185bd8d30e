//! Decides which copies of files are made, between which hosts and when. No I/O.

#![allow(missing_docs)]

pub mod disks;
pub mod moves;
pub mod pace;
pub mod queue;
pub mod rereads;
