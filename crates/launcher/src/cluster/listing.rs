//! `cluster.json`: what a script needs to reach a local cluster, and to kill or restart its processes.

use std::{fs, io};

use serde::{Deserialize, Serialize};

use super::folder::{Folder, write_private};
use super::processes::Process;

/// Appears once every local process has started, and is replaced whole whenever one changes. A host on Slurm or Ray is
/// listed once it has been placed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    /// A server that is alive, if any is.
    pub url: String,
    /// Every server.
    pub urls: Vec<String>,
    /// The file of the authority that a script must trust, unless that is a public one.
    #[serde(default)]
    pub ca: Option<std::path::PathBuf>,
    /// The administrator's.
    pub token: String,
    pub processes: Vec<Process>,
}

impl Listing {
    pub fn read(folder: &Folder) -> Option<Self> {
        serde_json::from_slice(&fs::read(folder.listing()).ok()?).ok()
    }

    pub fn write(&self, folder: &Folder) -> io::Result<()> {
        write_private(&folder.listing(), serde_json::to_string_pretty(self)? + "\n")
    }
}
