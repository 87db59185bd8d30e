//! Keeping other accounts out of an archive in a folder.
//!
//! Invariant: if every account can enter the archive's folder, only the owner can enter a job's folder in it. An archive's
//! folder that is closed to others is left as it is, so that a group can share it.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

/// Creates the archive's folder if need be, and closes the jobs' folders that earlier versions left open.
pub(super) fn open(root: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(root)?;
    let is_a_job = |entry: &fs::DirEntry| {
        let prefix = format!("{}.", entry.file_name().to_string_lossy());
        let mut files = fs::read_dir(entry.path().join("files")).into_iter().flatten().flatten();
        files.next().is_some_and(|file| file.file_name().to_string_lossy().starts_with(&prefix))
    };
    for job in fs::read_dir(root)?.flatten().filter(is_a_job) {
        close_job(root, &job.file_name().to_string_lossy());
    }
    Ok(())
}

/// Some file systems have no modes, and a job is better archived than not.
pub(super) fn close_job(root: &Path, id: &str) {
    let (folder, mode) = (root.join(id), |path: &Path| fs::metadata(path).map(|it| it.permissions().mode()));
    let close = || {
        if mode(root)? & 0o001 == 0 {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(&folder)?;
        match mode(&folder)? {
            mode if mode & 0o077 == 0 => Ok(()),
            mode => fs::set_permissions(&folder, Permissions::from_mode(mode & !0o077)),
        }
    };
    if let Err(error) = close() {
        tracing::warn!("cannot close {} to other accounts: {error}", folder.display());
    }
}
