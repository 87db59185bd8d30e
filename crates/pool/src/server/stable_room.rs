//! Whether the stable hosts have room for a job that may run on spot hosts. No I/O.

use bytesize::ByteSize;
use trimtab_checkpoint::files::disk_reserve;
use trimtab_coordinator::{HostState, HostView};

use super::error::ApiError;

/// Refuses a job that needs so much on stable hosts, unless one whose disk is not known now might make up for it.
pub(super) fn check_stable_room(needed_bytes: u64, hosts: &[HostView]) -> Result<(), ApiError> {
    let stable = hosts.iter().filter(|host| !host.is_spot && host.state != HostState::Drained);
    let room = |host: &HostView| {
        host.free_bytes.map(|free| free.saturating_sub(disk_reserve(free.saturating_add(host.stored_bytes))))
    };
    let has_spot_hosts = hosts.iter().any(|host| host.is_spot && host.info.is_some());
    let Some(mut rooms) = Option::<Vec<u64>>::from_iter(stable.map(room)).filter(|_| has_spot_hosts) else {
        return Ok(());
    };
    rooms.sort_unstable_by(|one, other| other.cmp(one));
    // The hosts that are not full get equal shares.
    if rooms.iter().zip(1..).any(|(room, count)| room.saturating_mul(count) >= needed_bytes) {
        return Ok(());
    }
    let hosts_needed = match rooms.first().filter(|&&largest| largest > 0) {
        Some(&largest) => {
            format!("{} stable hosts with {} of room each", needed_bytes.div_ceil(largest), ByteSize(largest))
        }
        None => "1 stable host with that much room".into(),
    };
    Err(ApiError::invalid(format!(
        "the job does not fit: its steps take {} on stable hosts, since spot hosts may vanish. It needs {hosts_needed}, and \
         the pool has {} in all; start more hosts without --spot, which may be --storage-only",
        ByteSize(needed_bytes),
        rooms.len()
    )))
}
