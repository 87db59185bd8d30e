//! Turns the errors of a host's parts into the [`Fault`] that it reports to the leader.

use trimtab_checkpoint::files::{BlobStoreError, FileError, NoRoom, Peer};
use trimtab_net::Crashed;
use trimtab_net::collectives::{MeshError, MeshErrorKind};
use trimtab_protocol::Fault;
use trimtab_train::TrainError;

pub(super) fn crash_fault(_: Crashed) -> Fault {
    Fault::Panicked
}

pub(super) fn train_fault(members: &[Peer], error: TrainError) -> Fault {
    match error {
        TrainError::Mesh(error) => link_fault(members, &error),
        TrainError::Data(_) | TrainError::Job(_) => Fault::Data(error.to_string()),
        TrainError::Diverged { step, .. } => Fault::Diverged { step, why: error.to_string() },
        TrainError::Corrupt { rank, what } => Fault::Corrupt(members[rank].id.clone(), what),
        TrainError::WrongResult { culprit, what } => Fault::WrongResult(members[culprit].id.clone(), what),
        TrainError::Disputed { step, ranks, what } => {
            Fault::Disputed { step, hosts: ranks.map(|rank| members[rank].id.clone()), what }
        }
        TrainError::Refused(why) => Fault::Refused(why),
        TrainError::Engine(error) => Fault::Model(error.0),
        other => Fault::Refused(other.to_string()),
    }
}

pub(super) fn link_fault(members: &[Peer], error: &MeshError) -> Fault {
    let peer = members[error.peer].id.clone();
    match error.kind {
        MeshErrorKind::Silent | MeshErrorKind::Unreachable => Fault::Cut(peer),
        MeshErrorKind::Closed | MeshErrorKind::Protocol => Fault::Closed(peer),
        MeshErrorKind::Overrun => Fault::OverLimit(format!(
            "the job passed its memory limit: messages from host {peer} took half of another host's memory before they \
             were needed; lower `parallelism.microbatch_tokens`, or use more `hosts` and `min_hosts`"
        )),
    }
}

pub(super) fn file_fault(error: FileError) -> Fault {
    match error {
        FileError::Unreachable(host, why) => {
            tracing::info!("host {host} cannot be reached for a file: {why}");
            Fault::Cut(host)
        }
        FileError::Refused(host, error @ BlobStoreError::Disk(_)) => Fault::Disk(host, error.to_string()),
        FileError::Refused(
            host,
            error @ BlobStoreError::NoRoom(NoRoom { free_bytes, missing_bytes, .. }),
        ) => {
            // The reserve grows with the free space, so the missing room alone would not be enough.
            let free_bytes_needed = free_bytes.saturating_add(missing_bytes.saturating_mul(2));
            Fault::DiskFull { host, free_bytes_needed, why: error.to_string() }
        }
        error @ FileError::TooLong(_) => Fault::OverLimit(format!(
            "the history of one save is too large: {error}; lower `save.every` or `tokens_per_step`, or use more `hosts`"
        )),
        other => Fault::Refused(other.to_string()),
    }
}

/// Has a full disk stay out until it has room for all `bytes` of a save and to spare, and not just for the file that it refused.
pub(super) fn needing_room_for(bytes: u64) -> impl Fn(Fault) -> Fault {
    move |mut fault| {
        if let Fault::DiskFull { free_bytes_needed, .. } = &mut fault {
            *free_bytes_needed = free_bytes_needed.saturating_add(bytes.saturating_mul(2));
        }
        fault
    }
}
