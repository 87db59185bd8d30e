//! Which machine a stable host must restart on, since that one has its disk.
//!
//! Invariant: a binding is the host's presence file, and ends only by an order to forget that host.

use std::path::Path;

use super::folder::Folder;
use super::layout::Layout;
use super::processes::Role;
use crate::failure::Outcome;
use crate::process::presence::{self, Presence};

/// The last process of `host`, if a backend must place the next one on the same machine.
pub fn of(folder: &Folder, layout: &Layout, host: &str) -> Option<Presence> {
    let is_placed = layout.settings.host_disks.is_some() && !layout.is_local(Role::Host);
    let is_its_host = (0..layout.count(Role::Host)).any(|index| Role::Host.id(index) == host);
    (is_placed && is_its_host).then(|| Presence::last(&folder.presences().join(host))).flatten()
}

/// Lets `host` start on any machine. Fails if it runs.
pub fn release(folder: &Folder, host: &str) -> Outcome {
    if of(folder, &Layout::read(folder)?, host).is_some() {
        presence::clear(&folder.presences().join(host))?;
    }
    Ok(())
}

/// Like [`release`], for a process that knows its cluster only by the folder of its `presences`.
pub fn release_in(presences: &Path, host: &str) -> Outcome {
    let folder = presences.ancestors().nth(2).and_then(|path| Folder::existing(path).ok());
    folder.map_or(Ok(()), |folder| release(&folder, host))
}
