//! The rules by which the coordinator decides what is saved, when the metadata store or the disks may have lost data.
//!
//! - [`record`] is what the metadata store says about a job, and [`inventory`] is what the hosts' disks hold.
//! - [`register`] decides whether the store is current, [`adoption`] which step to restore, and [`needs`] which files
//!   to replicate or remove. These three do no I/O and read no clock.
//! - [`dead_links`] decides which hosts the next generation leaves out, and [`ranks`] how it numbers the others. They do
//!   no I/O either.

#![allow(
    missing_docs,
    reason = "only this workspace uses the crate, so fields whose names say it all have no comment"
)]

pub mod adoption;
pub mod dead_links;
pub mod inventory;
pub mod needs;
pub mod ranks;
pub mod record;
pub mod register;
pub mod spread;
