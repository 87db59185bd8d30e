//! Where jobs may read.
//!
//! Invariants:
//! - With roots, a job's folder and every file in it lie under one of them once all links are followed.
//! - Users can exchange names at any moment, so what counts is where each file lies once it is open. The checks of names only
//!   give better messages.
//! - A root may be an `s3://` prefix. The pool reads with its own credentials, so the same rule holds there.
//! - A refusal does not tell whether a path outside the roots exists.

use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::path::{Component, Path, PathBuf};

use rustix::fs::{Mode, OFlags};
use trimtab_data::{Opener, canonical_s3_url, is_s3};

use super::ServeError;
use super::error::ApiError;

/// A data set has two files for each source, and a few more.
const ENTRIES_MAX: usize = 1 << 16;
/// As in Linux.
const LINKS_MAX: usize = 40;
const PATH_BYTES_MAX: usize = 4096;
/// Where earlier versions exported users' weights for `init.job`. Only the pool's own account can read it.
const PRIVATE_EXPORTS: &str = ".trimtab-init";

/// The folders that jobs may read under, as absolute paths without links.
#[derive(Clone)]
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

    /// Opens plain files under the roots, and takes every other for missing.
    pub(super) fn opener(&self) -> Opener {
        let roots = self.clone();
        Opener::new(move |path| {
            let open = || {
                // This handle gives no access, so it neither waits for a pipe nor wakes a device.
                let flags = OFlags::PATH | OFlags::CLOEXEC;
                let handle = File::from(rustix::fs::open(follow_links(path)?, flags, Mode::empty()).ok()?);
                let name = format!("/proc/self/fd/{}", handle.as_raw_fd());
                let is_plain = roots.is_empty() || handle.metadata().ok()?.is_file();
                (is_plain && roots.allow(&fs::read_link(&name).ok()?)).then(|| File::open(name))
            };
            let why = "there is no such file where jobs may read";
            open().unwrap_or_else(|| Err(io::Error::new(io::ErrorKind::NotFound, why)))
        })
    }

    /// Fails unless jobs may read the folder that one has been bound to, whose path has no links.
    pub(super) fn check_bound(&self, key: &str, real: &Path) -> Result<(), ApiError> {
        let moved =
            || ApiError::invalid(format!("`{key}` was moved while it was read; submit the job again"));
        self.allow(real).then_some(()).ok_or_else(moved)
    }

    fn allow(&self, real: &Path) -> bool {
        (self.is_empty() || self.contain(real)) && !is_private(real)
    }

    fn contain(&self, real: &Path) -> bool {
        self.0.iter().any(|root| real.starts_with(root))
    }

    fn inside(&self, path: &Path) -> Option<PathBuf> {
        let real = if is_s3(path) { canonical_s3_url(path) } else { follow_links(path) };
        real.filter(|real| self.contain(real) && (is_s3(real) || real.exists()))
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

pub(super) fn is_private(real: &Path) -> bool {
    real.iter().any(|part| part == PRIVATE_EXPORTS)
}

/// `path` without links or `..`. A folder that is missing is passed through like any other, so the result does not tell.
fn follow_links(path: &Path) -> Option<PathBuf> {
    let (mut real, mut rest, mut links) = (PathBuf::new(), std::path::absolute(path).ok()?, 0..LINKS_MAX);
    'rest: loop {
        let mut parts = rest.components();
        while let Some(part) = parts.next() {
            match part {
                Component::ParentDir => drop(real.pop()),
                Component::CurDir => {}
                _ if real.as_os_str().len() > PATH_BYTES_MAX => return None,
                _ => match fs::read_link(real.join(part)) {
                    Ok(target) => {
                        rest = links.next().map(|_| target.join(parts.as_path()))?;
                        continue 'rest;
                    }
                    Err(_) => real.push(part),
                },
            }
        }
        return Some(real);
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
    fn a_name_that_is_exchanged_after_its_check_leads_to_nothing_outside() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        fs::create_dir_all(at("root")).unwrap();
        for folder in ["root/mine", "secret"] {
            trimtab_data::write_synthetic(&at(folder), 256, &[("text", 1000)]).unwrap();
        }
        let roots = DataRoots::new(&[at("root")]).unwrap();
        let checked = roots.resolve("data.path", "mine".as_ref()).unwrap();
        let open = || trimtab_data::Dataset::open_with(&checked, roots.opener())?.verify_all();
        for name in ["/dataset.json", "/text.tokens", "/text.sums", "/tokenizer.json", ""] {
            let (inside, outside) = (at(&format!("root/mine{name}")), at(&format!("secret{name}")));
            fs::rename(&inside, at("root/aside")).unwrap();
            symlink(outside, &inside).unwrap();
            assert!(open().is_err(), "{name}");
            fs::remove_file(&inside).unwrap();
            symlink(at("root/aside"), &inside).unwrap();
            open().unwrap();
            fs::remove_file(&inside).unwrap();
            fs::rename(at("root/aside"), &inside).unwrap();
        }
        assert!(roots.check_bound("init.path", &at("secret")).is_err());
    }

    #[test]
    fn a_way_through_a_folder_outside_does_not_tell_whether_it_exists() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        ["root/data", "private/there"].map(at).iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
        let roots = DataRoots::new(&[at("root")]).unwrap();
        for name in ["there", "missing"] {
            let way = PathBuf::from(format!("../private/{name}/../../root/data"));
            symlink(&way, at("root").join(name)).unwrap();
            for named in [way, name.into()] {
                assert_eq!(roots.resolve("data.path", &named).unwrap(), at("root/data"));
            }
        }
        symlink("loop", at("root/loop")).unwrap();
        assert!(roots.resolve("data.path", "loop".as_ref()).is_err());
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
