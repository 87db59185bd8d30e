//! Notices a Raft log that has gone back, whatever tool put old files in its place, and whenever.
//!
//! While the member runs we note its commit index outside the data directory. Before it may vote again, a copy of the
//! directory is started [`alone`], and must reach that index.
//!
//! Invariant: an index is noted only once the disk would reach it after a crash, so a sound disk is never doubted. The
//! price is that a backup passes if it was taken within a few entries of the last note.

use std::time::Duration;

use tokio::time::sleep;
use trimtab_metastore::EtcdMember;

use super::disk::Disk;
use super::process::{check_can_run, tied_command};
use super::{Config, alone, room};
use crate::failure::{Failure, Outcome};

/// The copy's name in the scratch folder.
pub const COPY: &str = "copy";
const NOTE_EVERY: Duration = Duration::from_millis(500);

/// Keeps the disk's note up to date, whenever the member votes and has a majority.
pub async fn follow(member: &EtcdMember, disk: &Disk) -> ! {
    loop {
        // etcd syncs the fact that an entry is committed only along with a later entry.
        if let Ok(index) = member.raft_index().await
            && member.write_nothing().await.is_ok()
            && let Err(error) = disk.note_raft_index(index)
        {
            tracing::debug!("cannot note the Raft index: {error}");
        }
        sleep(NOTE_EVERY).await;
    }
}

/// Why the stopped member's disk may have forgotten something, if it may.
pub async fn doubt(config: &Config, disk: &Disk) -> Outcome<Option<String>> {
    let Some(noted) = disk.raft_index() else { return Ok(None) };
    let _turn = room::take_turn(config).await;
    let reached = index_of_a_copy(config, disk).await;
    alone::discard_scratch(config);
    Ok(match reached? {
        Some(index) if index >= noted => None,
        Some(index) => Some(format!("etcd's log has gone back from entry {noted} to {index}")),
        None => Some("etcd cannot start on a copy of its files".into()),
    })
}

async fn index_of_a_copy(config: &Config, disk: &Disk) -> Outcome<Option<u64>> {
    alone::clear_scratch(config)?;
    let copy = alone::scratch(config).join(COPY);
    // Most of etcd's log is space that it has reserved and not yet written. A link would lead back to the real disk.
    let cp = tied_command("cp").args(["-RL", "--sparse=always"]).args([&disk.data(), &copy]).output().await?;
    if !cp.status.success() {
        let complaint = String::from_utf8_lossy(&cp.stderr);
        return Err(Failure::other(format!("cannot copy etcd's files to check them: {}", complaint.trim())));
    }
    check_can_run(config)?;
    alone::run(config, &copy, async |member| Ok(member.raft_index().await?)).await
}
