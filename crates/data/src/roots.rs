//! Where jobs may read, and how servers and hosts open their files.
//!
//! Invariants:
//! - Users can exchange names at any moment, so what counts is where each file lies once it is open.
//! - No root opens [what is the pool's own](crate::pool_files).
//! - A file outside the roots is treated as missing, so no refusal tells whether it exists.
//! - The kernel follows no link for us. One that appeared just then could lead through a folder outside, if that exists.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};

use crate::DataError;
use crate::mounts::within_time;
use crate::pool_files::{PoolFiles, is_the_pools_own};
use crate::s3::{Bucket, S3File, canonical_s3_url, is_s3};

/// As in Linux.
const LINKS_MAX: usize = 40;
const LISTED_NAMES_MAX: usize = 256;
const PATH_BYTES_MAX: usize = 4096;
const HANDLE_FLAGS: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);
/// Where earlier versions exported users' weights for `init.job`. Only the pool's own account can read it.
const PRIVATE_EXPORTS: &str = ".trimtab-init";

/// The folders and `s3://` prefixes that jobs may read under, as absolute paths without links. With none, they may read anywhere.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DataRoots(Vec<OsString>, #[serde(skip)] PoolFiles);

impl DataRoots {
    /// Resolves the roots that a server was given.
    pub fn new(roots: &[PathBuf]) -> Result<Self, String> {
        use io::ErrorKind::{NotADirectory, PermissionDenied};
        let resolve = |root: &PathBuf| {
            let path = root.clone();
            let real = match within_time(move || canonicalize(&path)) {
                // Saved jobs must stay readable when their data is gone, is not mounted yet, or has a mount that hangs or fails.
                Err(error) if !is_s3(root) && ![NotADirectory, PermissionDenied].contains(&error.kind()) => {
                    tracing::warn!("--data-root {}: {error}", root.display());
                    std::path::absolute(root)
                }
                real => real,
            };
            real.map(OsString::from).map_err(|error| format!("--data-root {}: {error}", root.display()))
        };
        std::thread::scope(|scope| {
            let lookups = Vec::from_iter(roots.iter().map(|root| scope.spawn(move || resolve(root))));
            let resolved = lookups.into_iter().map(|lookup| lookup.join().expect("a look-up does not panic"));
            resolved.collect::<Result<_, _>>().map(|roots| Self(roots, PoolFiles::default()))
        })
    }

    /// The same without a server's own `folders` and `secrets`. Hosts are not told, since they use only what has a job's digests.
    pub fn without(self, folders: &[PathBuf], secrets: Vec<PathBuf>) -> Self {
        let real = |folder: &PathBuf| {
            let path = folder.clone();
            let resolve =
                move || Ok(if is_s3(&path) { canonical_s3_url(&path) } else { follow_links(&path) });
            within_time(resolve).ok().flatten().or_else(|| std::path::absolute(folder).ok())
        };
        let folders = folders.iter().filter(|_| !self.is_empty()).filter_map(real).collect();
        Self(self.0, PoolFiles { folders, secrets })
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Each root.
    pub fn iter(&self) -> impl Iterator<Item = &Path> {
        self.0.iter().map(Path::new)
    }

    /// Whether a path without links lies under one of them.
    pub fn contain(&self, real: &Path) -> bool {
        self.iter().any(|root| real.starts_with(root))
    }

    /// Whether a new job may read at a path without links.
    pub fn allow(&self, real: &Path) -> bool {
        !is_private(real) && (self.is_empty() || self.opens(self.iter(), real))
    }

    /// Whether a path without links lies under one of `folders`, and is not the pool's.
    fn opens<'a>(&self, folders: impl Iterator<Item = &'a Path>, real: &Path) -> bool {
        let mut around = folders.filter(|it| real.strip_prefix(it).is_ok_and(|rest| !is_private(rest)));
        around.any(|given| !self.1.include(real, given))
    }

    /// For the files of a job that is being submitted.
    pub fn opener(&self) -> Opener {
        Opener(Some(Arc::new(Confinement { roots: self.clone(), bound: Vec::new() })))
    }

    /// For the files of a job that was `bound` to these folders. It may still read there if the pool's roots have changed since.
    pub fn opener_for(&self, bound: Vec<PathBuf>) -> Opener {
        Opener((!self.is_empty()).then(|| Arc::new(Confinement { roots: self.clone(), bound })))
    }
}

/// Opens the files that a job names. The default one opens any.
#[derive(Clone, Debug, Default)]
pub struct Opener(Option<Arc<Confinement>>);

impl Opener {
    /// Opens a file for reading.
    pub fn open(&self, path: &Path) -> io::Result<File> {
        let Some(confinement) = &self.0 else { return File::open(path) };
        let handle = confinement.find(path).ok_or_else(missing)?;
        File::open(name_of(&handle))
    }

    /// Opens an object on S3 for reading.
    pub fn open_s3(&self, url: &Path) -> io::Result<S3File> {
        let url = canonical_s3_url(url).filter(|url| self.0.as_ref().is_none_or(|it| it.allows(url)));
        S3File::open(&url.ok_or_else(missing)?)
    }

    /// The first names in a folder, which may be on S3. There are none if it is missing or may not be listed.
    pub fn names_in(&self, folder: &Path) -> Result<Vec<String>, DataError> {
        let allows = |real: &Path| self.0.as_ref().is_none_or(|it| it.allows(real));
        if is_s3(folder) {
            let Some(url) = canonical_s3_url(folder).filter(|url| allows(url)) else { return Ok(Vec::new()) };
            let (bucket, prefix) = Bucket::at(&url, Bucket::FIRST_CONTACT_TIMEOUT)?;
            let objects = bucket.list_first(&prefix, LISTED_NAMES_MAX);
            let objects =
                objects.or_else(|error| if error.is_outage() { Err(error) } else { Ok(Vec::new()) })?;
            return Ok(objects.iter().filter_map(|it| it.location.filename().map(String::from)).collect());
        }
        let handle = follow_links(folder).and_then(|real| open_without_links(&real).ok());
        let handle = handle.filter(|it| fs::read_link(name_of(it)).is_ok_and(|real| allows(&real)));
        let entries = handle.iter().flat_map(|it| fs::read_dir(name_of(it))).flatten().flatten();
        Ok(entries.take(LISTED_NAMES_MAX).filter_map(|it| it.file_name().into_string().ok()).collect())
    }

    pub(crate) fn is_file(&self, path: &Path) -> bool {
        let Some(confinement) = &self.0 else { return path.is_file() };
        confinement.find(path).is_some_and(|handle| handle.metadata().is_ok_and(|it| it.is_file()))
    }

    /// `path` without links.
    pub fn canonicalize(&self, path: &Path) -> io::Result<PathBuf> {
        if self.0.is_some() { follow_links(path).ok_or_else(missing) } else { fs::canonicalize(path) }
    }
}

#[derive(Debug)]
struct Confinement {
    roots: DataRoots,
    bound: Vec<PathBuf>,
}

impl Confinement {
    /// A handle that gives no access, so it neither waits for a pipe nor wakes a device.
    fn find(&self, path: &Path) -> Option<File> {
        let handle = open_without_links(&follow_links(path)?).ok()?;
        let (real, found) = (fs::read_link(name_of(&handle)).ok()?, handle.metadata().ok()?);
        // The name of a file that was replaced meanwhile no longer says whose it is.
        let kind = Some(found.file_type()).filter(|_| found.nlink() > 0 || self.roots.is_empty())?;
        let is_plain = kind.is_file() || self.roots.is_empty() && !kind.is_symlink();
        (is_plain && self.allows(&real)).then_some(handle)
    }

    fn allows(&self, real: &Path) -> bool {
        if self.roots.allow(real) || self.roots.opens(self.bound.iter().map(PathBuf::as_path), real) {
            return true;
        }
        // On a host a root may be a link, though it is none on the server. This comes last, since another root's mount may hang.
        let folders = self.roots.iter().filter(|root| !is_s3(root) && !self.bound.is_empty());
        // A user who owns the folder around a root could replace it with a link of their own.
        let mut targets = folders.filter_map(|root| follow_links_if(root, is_the_pools_own));
        targets.any(|root| self.roots.opens([&*root].into_iter(), real))
    }
}

/// A handle that gives no access, to what is at an absolute path, even if that is a link. It fails if a folder on the way is one.
pub fn open_without_links(real: &Path) -> io::Result<File> {
    match rustix::fs::openat2(CWD, real, HANDLE_FLAGS, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
        // Linux before 5.6 lacks the call, and some containers forbid it.
        Err(Errno::NOSYS | Errno::PERM) => open_part_by_part(real),
        handle => Ok(handle?.into()),
    }
}

fn open_part_by_part(real: &Path) -> io::Result<File> {
    let mut handle = rustix::fs::open("/", HANDLE_FLAGS, Mode::empty())?;
    let mut parts = real.iter().peekable();
    while let Some(part) = parts.next() {
        // Asking for a folder also mounts one that is mounted on demand.
        let kind = if parts.peek().is_some() { OFlags::DIRECTORY } else { OFlags::empty() };
        handle = rustix::fs::openat(&handle, part, HANDLE_FLAGS | kind, Mode::empty())?;
    }
    Ok(handle.into())
}

fn read_link(path: &Path) -> io::Result<PathBuf> {
    let target = rustix::fs::readlinkat(open_without_links(path)?, "", Vec::new())?;
    Ok(OsString::from_vec(target.into_bytes()).into())
}

/// A path to what was opened, whatever has happened to its name since.
pub fn name_of(handle: &File) -> String {
    format!("/proc/self/fd/{}", handle.as_raw_fd())
}

fn missing() -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, "there is no such file where jobs may read")
}

/// Whether a path without links lies where an earlier version exported one job's weights for another.
pub fn is_private(real: &Path) -> bool {
    real.iter().any(|part| part == PRIVATE_EXPORTS)
}

/// `path` without links or `..`. A folder that is missing is passed through like any other, so the result does not tell.
pub fn follow_links(path: &Path) -> Option<PathBuf> {
    follow_links_if(path, |_| true)
}

fn follow_links_if(path: &Path, may_follow: fn(&Path) -> bool) -> Option<PathBuf> {
    let (mut real, mut rest, mut links) = (PathBuf::new(), std::path::absolute(path).ok()?, 0..LINKS_MAX);
    'rest: loop {
        let mut parts = rest.components();
        while let Some(part) = parts.next() {
            match part {
                Component::ParentDir => drop(real.pop()),
                Component::CurDir => {}
                _ if real.as_os_str().len() > PATH_BYTES_MAX => return None,
                _ => match read_link(&real.join(part)) {
                    Ok(_) if !may_follow(&real.join(part)) => return None,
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

fn canonicalize(path: &Path) -> io::Result<PathBuf> {
    if is_s3(path) {
        return canonical_s3_url(path).ok_or_else(|| io::Error::other("write s3://BUCKET/PREFIX"));
    }
    fs::canonicalize(path)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;
    use crate::{Dataset, write_synthetic};

    #[test]
    fn a_job_keeps_its_own_folders_and_a_root_that_is_a_link_on_its_host() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        fs::create_dir_all(at("root/.trimtab-init")).unwrap();
        for folder in ["root/data", "root/.trimtab-init/job", "earlier-root"] {
            write_synthetic(&at(folder), 256, &[("text", 1000)]).unwrap();
        }
        let roots = DataRoots::new(&[at("root")]).unwrap();
        let opens = |bound: &str, path: &str| {
            Dataset::open_with(&at(path), roots.opener_for(vec![at(bound)])).is_ok()
        };
        for folder in ["root/.trimtab-init/job", "earlier-root"] {
            assert!(opens(folder, folder) && !opens("root", folder), "{folder}");
        }
        fs::rename(at("root"), at("mount")).unwrap();
        symlink(at("mount"), at("root")).unwrap();
        assert!(opens("root/data", "root/data"));
    }

    #[test]
    fn a_link_that_passes_through_a_folder_outside_does_not_tell_whether_it_exists() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        ["root", "private/there"].map(at).iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
        write_synthetic(&at("root/data"), 256, &[("text", 1000)]).unwrap();
        fs::rename(at("root/data/dataset.json"), at("root/aside")).unwrap();
        let roots = DataRoots::new(&[at("root")]).unwrap();
        for name in ["there", "missing"] {
            let (way, folder) = (at("private").join(name).join("../../root"), at("root").join(name));
            symlink(way.join("data"), &folder).unwrap();
            symlink(way.join("aside"), at("root/data/dataset.json")).unwrap();
            for opener in [roots.opener(), roots.opener_for(vec![folder.clone()])] {
                assert_eq!(Dataset::open_with(&folder, opener).unwrap().path(), at("root/data"));
            }
            fs::remove_file(at("root/data/dataset.json")).unwrap();
        }
    }

    #[test]
    fn a_link_that_appears_during_a_look_up_does_not_lead_it_through_a_folder_outside() {
        let top = tempfile::tempdir().unwrap();
        let at = |path: &str| top.path().canonicalize().unwrap().join(path);
        for folder in ["root/folder", "root/deep/end", "private/there"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        symlink(at("private/there/../../root/deep/end"), at("root/link")).unwrap();
        symlink("../file", at("root/deep/end/name")).unwrap();
        for open in [open_without_links, open_part_by_part] {
            assert!(open(&at("root/deep/end/name")).is_ok() && open(&at("root/link/name")).is_err());
        }
        let (folder, link) = (at("root/folder"), at("root/link"));
        std::thread::scope(|scope| {
            // That path comes only from taking it for a folder, and then passing through it as a link.
            let looking = scope.spawn(|| {
                let telling = Some(at("root/file"));
                assert!((0..50_000).all(|_| follow_links(&folder.join("name")) != telling));
            });
            while !looking.is_finished() {
                rustix::fs::renameat_with(CWD, &folder, CWD, &link, rustix::fs::RenameFlags::EXCHANGE)
                    .unwrap();
            }
        });
    }
}
