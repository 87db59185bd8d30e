//! Keeping other accounts out of an archive in a folder.
//!
//! Invariant: if every account can enter the archive's folder, only the owner can enter a job's folder in it. An archive's
//! folder that is closed to others is left as it is, so that a group can share it.

use std::fs::{self, DirBuilder, Permissions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

use trimtab_data::within_time;

const WRONG_PATH: [io::ErrorKind; 2] = [io::ErrorKind::PermissionDenied, io::ErrorKind::NotADirectory];

/// Gives the folder's absolute path. It fails only if the path is wrong, since a mount that hangs or fails must not stop a pool.
pub(crate) fn open(root: &Path) -> io::Result<PathBuf> {
    let path = without_parents(&std::path::absolute(root)?)?;
    let root = path.clone();
    match within_time(move || close_jobs(&root)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(path),
        Err(error) if !WRONG_PATH.contains(&error.kind()) => {
            tracing::warn!("the archive {} cannot be used for now: {error}", path.display());
            Ok(path)
        }
        outcome => outcome.map(|()| path),
    }
}

/// The object store takes no `..`. Only the file system can resolve one, since a link may come before it.
fn without_parents(path: &Path) -> io::Result<PathBuf> {
    let Some(start) = path.ancestors().find(|start| start.ends_with("..")) else { return Ok(path.into()) };
    let (rest, start) = (path.strip_prefix(start).expect("it is an ancestor"), start.to_owned());
    let start = within_time(move || start.canonicalize())
        .map_err(|error| io::Error::new(error.kind(), format!("{error}; give a path without `..`")))?;
    Ok(start.join(rest))
}

pub(crate) fn create(root: &Path) -> io::Result<()> {
    match fs::metadata(root) {
        Ok(found) if found.is_dir() => Ok(()),
        // Creating it would hide the mount's error behind that of a name that is taken.
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => DirBuilder::new().recursive(true).mode(0o700).create(root),
    }
}

/// Makes the folders above `path`, each with its parent's owner and mode, so that another account's prune locks no server out.
pub(crate) fn create_parents(path: &Path) -> io::Result<()> {
    let Some(folder) = path.parent().filter(|it| !it.exists()) else { return Ok(()) };
    create_parents(folder)?;
    fs::create_dir(folder)?;
    let parent = fs::metadata(folder.join(".."))?;
    // Only root may give a folder away, and some file systems have neither owners nor modes.
    let _ = chown(folder, None, Some(parent.gid()));
    let _ = fs::set_permissions(folder, parent.permissions());
    let _ = chown(folder, Some(parent.uid()), None);
    Ok(())
}

/// Closes the jobs' folders that earlier versions left open.
fn close_jobs(root: &Path) -> io::Result<()> {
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
pub(crate) fn close_job(root: &Path, id: &str) {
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

/// What writers left in `folder` that were killed while they wrote a file. The object store does not list those.
pub(crate) fn unfinished_files(folder: &Path) -> Vec<(PathBuf, fs::Metadata)> {
    let is_unfinished = |entry: &fs::DirEntry| {
        entry
            .file_name()
            .to_string_lossy()
            .rsplit_once('#')
            .is_some_and(|(_, end)| end.parse::<u32>().is_ok())
    };
    let entries = fs::read_dir(folder).into_iter().flatten().flatten().filter(is_unfinished);
    entries.filter_map(|entry| Some((entry.path(), entry.metadata().ok()?))).collect()
}
