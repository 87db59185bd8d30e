//! The reconciler's decisions: which copies of files are made, between which hosts and when, and when a host may go.
//!
//! It does no I/O and reads no clock. The coordinator lists the disks, asks these modules, and carries out what they say.
//!
//! | Module | Decides |
//! |---|---|
//! | [`rule`] | Whether a file has enough copies, what it risks otherwise, and whether a host may be released |
//! | [`routes`] | Who sends each missing copy, and who gets it |
//! | [`disks`] | Which kind of host a copy belongs on |
//! | [`moves`] | Which copies move to emptier disks, and which are surplus |
//! | [`queue`] | When each copy begins, whoever has asked for it |
//! | [`priorities`] | In which order the files of hosts with a notice are sent |
//! | [`rescues`] | Which last copies are so slow that they are sent again |
//! | [`rereads`] | Which copies are not confirmed, so that a leaver sends its own |
//! | [`pace`] | Whether such work will end in time |

pub mod disks;
pub mod moves;
pub mod pace;
pub mod priorities;
pub mod queue;
pub mod rereads;
pub mod rescues;
pub mod routes;
pub mod rule;

/// A shard of the job `j`, which claims to have so many `bytes`.
#[cfg(test)]
fn shard(step: u64, bytes: u64) -> trimtab_checkpoint::files::FileId {
    use trimtab_checkpoint::files::{File, Kind};

    let mut file = File::new("j".parse().unwrap(), step, 1, Kind::Shard, "".into()).id().clone();
    file.bytes = bytes;
    file
}
