//! Where jobs may read.
//!
//! Invariants:
//! - With roots, a job's folder and every file in it lie under one of them once all links are followed.
//! - A root may be an `s3://` prefix. The pool reads with its own credentials, so the same rule holds there.
//! - A refusal does not tell whether a path outside the roots exists.

use std::fs;
use std::path::{Path, PathBuf};

use trimtab_data::{canonical_s3_url, is_s3};

use super::ServeError;
use super::error::ApiError;

/// A data set has two files for each source, and a few more.
const ENTRIES_MAX: usize = 1 << 16;

/// The folders that jobs may read under, as absolute paths without links.
pub(super) struct DataRoots(Vec<PathBuf>);

impl DataRoots {
    pub(super) fn new(roots: &[PathBuf]) -> Result<Self, ServeError> {
        let resolve = |root: &PathBuf| {
            let real = match canonicalize(root) {
                // Saved jobs must stay readable when their data is gone, or is not mounted yet.
                Err(error) if error.kind() == std::io::ErrorKind::NotFound => {
                    tracing::warn!("--data-root {}: {error}", root.display());
                    std::path::absolute(root)
                }
                real => real,
            };
            real.map_err(|error| ServeError::Settings(format!("--data-root {}: {error}", root.display())))
        };
        roots.iter().map(resolve).collect::<Result<_, _>>().map(Self)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The folder that a job file's `key` names. A relative path is looked up under each folder in turn,
    /// and then taken to be under the first `s3://` root.
    pub(super) fn resolve(&self, key: &str, named: &Path) -> Result<PathBuf, ApiError> {
        if self.is_empty() {
            return Ok(named.to_owned());
        }
        let (on_s3, local): (Vec<_>, Vec<_>) = self.0.iter().partition(|root| is_s3(root));
        let mut candidates = local
            .into_iter()
            .chain(on_s3)
            .map(|root| if is_s3(named) { named.into() } else { root.join(named) });
        let folder = candidates.find_map(|path: PathBuf| self.inside(&path)).ok_or_else(|| {
            let roots: Vec<_> = self.0.iter().map(|root| root.display().to_string()).collect();
            ApiError::invalid(format!(
                "`{key}` ({}) is not a folder under this pool's --data-root ({}); put it there",
                named.display(),
                roots.join(", ")
            ))
        })?;
        if !is_s3(&folder) {
            self.check_entries(key, &folder)?;
        }
        Ok(folder)
    }

    fn inside(&self, path: &Path) -> Option<PathBuf> {
        canonicalize(path).ok().filter(|real| self.0.iter().any(|root| real.starts_with(root)))
    }

    fn check_entries(&self, key: &str, folder: &Path) -> Result<(), ApiError> {
        let refuse = |path: &Path, problem: &dyn std::fmt::Display| {
            ApiError::invalid(format!("`{key}`: {} {problem}", path.display()))
        };
        let unreadable = |error| refuse(folder, &format_args!("cannot be read: {error}"));
        for (count, entry) in fs::read_dir(folder).map_err(unreadable)?.enumerate() {
            let path = entry.map_err(unreadable)?.path();
            if count >= ENTRIES_MAX {
                return Err(refuse(folder, &"has too many files to be a data set or a model"));
            }
            let Some(real) = self.inside(&path) else {
                return Err(refuse(
                    &path,
                    &"is a link that leads out of this pool's --data-root; copy the file instead",
                ));
            };
            // Opening a pipe would wait for ever.
            if !real.is_file() && !real.is_dir() {
                return Err(refuse(&path, &"is not a plain file; remove it"));
            }
        }
        Ok(())
    }
}

fn canonicalize(path: &Path) -> std::io::Result<PathBuf> {
    if is_s3(path) {
        return canonical_s3_url(path).ok_or_else(|| std::io::Error::other("write s3://BUCKET/PREFIX"));
    }
    fs::canonicalize(path)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn nothing_leads_out_of_a_root_on_s3() {
        let roots = DataRoots::new(&["s3://lab/data/".into()]).unwrap();
        for named in ["web", "s3://lab/data/web/"] {
            assert_eq!(roots.resolve("data.path", named.as_ref()).unwrap().as_os_str(), "s3://lab/data/web");
        }
        for named in
            ["../archive", "s3://lab/data/../archive", "s3://lab/database", "s3://other/data", "/tmp"]
        {
            assert!(roots.resolve("data.path", named.as_ref()).is_err(), "{named}");
        }
    }

    #[test]
    fn nothing_leads_out_of_the_roots() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        for folder in ["root/good", "root/leaky", "root-of-another", "secret"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        fs::write(at("secret/key"), "").unwrap();
        symlink(at("secret"), at("root/door")).unwrap();
        symlink(at("secret/key"), at("root/leaky/code.tokens")).unwrap();
        symlink(at("root/good"), at("shortcut")).unwrap();

        let roots = DataRoots::new(&[at("root")]).unwrap();
        for named in ["good".into(), at("root/good"), at("shortcut")] {
            assert_eq!(roots.resolve("data.path", &named).unwrap(), at("root/good"));
        }
        for named in [
            "../secret".into(),
            "door".into(),
            "leaky".into(),
            at("secret"),
            at("root-of-another"),
            at("none"),
        ] {
            assert!(roots.resolve("data.path", &named).is_err(), "{named:?}");
        }
    }
}
