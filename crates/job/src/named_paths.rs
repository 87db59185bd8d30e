//! Where the relative paths of a job file lead.
//!
//! Invariant: a path that names different things in two of the places where it is looked for is refused. So a job file never
//! trains on other data for being run from another folder.

use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};

use crate::parse::submitted_table;
use crate::{JobError, JobSpec};

/// In a path that a client has made absolute, the name that the job file gave follows this.
pub const BEFORE_NAME: &str = "/./";

impl JobSpec {
    /// Each path as a job file has it, with its key. There are none if the file will be refused for something else.
    pub fn named_paths(text: &str, overrides: &[String]) -> Vec<(&'static str, PathBuf)> {
        let Ok(mut spec) = submitted_table(text, overrides).and_then(Self::unchecked) else {
            return Vec::new();
        };
        let code = spec.model.code.take().map(|path| ("model.code", path));
        let paths = spec.paths_mut().map(|(key, path)| (key, path.clone())).chain(code);
        paths.filter(|(_, path)| !path.as_os_str().is_empty()).collect()
    }

    /// Gives the folders that are on this machine absolute paths, from which a pool can still tell how they were named.
    /// The others are left for it to find under its data roots.
    pub fn make_paths_absolute(
        &mut self,
        file: &Path,
        text: &str,
        overrides: &[String],
    ) -> Result<(), JobError> {
        let names = Self::named_paths(text, overrides);
        for (key, path) in self.paths_mut() {
            if path.exists() {
                let folder = Path::new(".").join(file.with_file_name(""));
                let is_beside =
                    |name: &&PathBuf| !name.exists() && folder.join(name) == Path::new(".").join(&*path);
                let absolute = match names.iter().map(|(_, name)| name).find(is_beside) {
                    Some(name) => absolute_with_name(&folder, name),
                    None => absolute_with_name(".".as_ref(), path),
                };
                *path = absolute.map_err(|error| JobError::key(key, format!("cannot be found: {error}")))?;
            }
            if path.to_str().is_none() {
                return Err(JobError::key(key, "leads to a folder whose path is not UTF-8; rename it"));
            }
        }
        Ok(())
    }
}

/// The absolute path of a `name` in `folder`. It has [`BEFORE_NAME`] if a data root could have the same name.
pub fn absolute_with_name(folder: &Path, name: &Path) -> std::io::Result<PathBuf> {
    let name = name.strip_prefix(".").unwrap_or(name);
    match name.components().next() {
        Some(Component::Normal(_)) => Ok(std::path::absolute(folder)?.join(".").join(name)),
        _ => std::path::absolute(folder.join(name)),
    }
}

impl JobError {
    /// The refusal of a path that leads to two different `places`.
    pub fn ambiguous(key: &str, named: &Path, places: [&Path; 2]) -> Self {
        let [named, first, second] = [named, places[0], places[1]].map(Path::display);
        Self::key(
            key,
            format!("({named}) could be {first} or {second}; write the absolute path of the one you mean"),
        )
    }
}

/// Fails if a path leads elsewhere from the working directory than from the job file's folder.
pub(crate) fn check_unambiguous(job_file: &Path, text: &str, overrides: &[String]) -> Result<(), JobError> {
    let inode = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
    for (key, named) in JobSpec::named_paths(text, overrides) {
        let Some(beside) = beside(job_file, &named) else { continue };
        if inode(&named).zip(inode(&beside)).is_some_and(|(here, there)| here != there) {
            let [here, there] = [&named, &beside].map(|it| it.canonicalize().unwrap_or_else(|_| it.clone()));
            return Err(JobError::ambiguous(key, &named, [&here, &there]));
        }
    }
    Ok(())
}

pub(crate) fn look_beside(job_file: &Path, named: &mut PathBuf) {
    if let Some(beside) = beside(job_file, named).filter(|_| !named.exists()) {
        *named = beside;
    }
}

/// What lies beside a job file under this name. Nothing lies beside a pipe or the standard input.
fn beside(job_file: &Path, named: &Path) -> Option<PathBuf> {
    let folder = job_file.parent().filter(|it| !["/dev", "/dev/fd"].map(Path::new).contains(it))?;
    Some(folder.join(named)).filter(|it| it.symlink_metadata().is_ok())
}
