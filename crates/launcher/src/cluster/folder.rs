//! Where things are in a cluster's folder.
//!
//! ```text
//! cluster.json                     the URL, the token and the processes, for scripts
//! hosts/h0  servers/s0  etcd/e0    each process's own disk
//! logs/h0.log
//! control/                         identity, layout, secrets, locks and ballast
//! ```
//!
//! Nothing that a process needs in order to start lies on its own disk, so any of those may be wiped.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::failure::{BadInput, Failure, Outcome};

/// A log that has passed this size becomes `NAME.log.1`.
const LOG_BYTES_MAX: u64 = 16 << 20;

/// A cluster's folder, by its absolute path.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// Touches nothing on disk.
    pub fn at(path: &Path) -> Outcome<Self> {
        let path = path.canonicalize().or_else(|_| std::path::absolute(path)).bad_input()?;
        if path.to_str().is_none() {
            return Err(Failure::bad_input(format!(
                "{} is not valid UTF-8; give another --dir",
                path.display()
            )));
        }
        Ok(Self(path))
    }

    /// A folder in which a cluster has been started before.
    pub fn existing(path: &Path) -> Outcome<Self> {
        let folder = Self::at(path)?;
        if !folder.layout().exists() && !folder.hosts().exists() {
            return Err(Failure::bad_input(format!(
                "{} holds no cluster; give the --dir of `trimtab run` or `trimtab cluster up`",
                path.display()
            )));
        }
        Ok(folder)
    }

    /// Makes the folders that are missing, for the owner alone.
    pub fn create(&self) -> Outcome {
        let private = [self.presences(), self.join("logs"), self.join("servers"), self.hosts()];
        fs::create_dir_all(&self.0)
            .and_then(|()| private.iter().try_for_each(|path| create_private(path)))
            .map_err(|error| {
                Failure::bad_input(format!(
                    "cannot write in {}: {error}; give another --dir",
                    self.0.display()
                ))
            })
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Whether `path` leads to this very folder.
    pub fn is_at(&self, path: &Path) -> bool {
        let inode = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        self.0 == path || inode(path).is_some_and(|other| inode(&self.0) == Some(other))
    }

    /// A path inside it.
    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.join(name)
    }

    pub(crate) fn control(&self, name: &str) -> PathBuf {
        self.join("control").join(name)
    }

    /// Holds each host's disk, unless they are under `--host-disks`.
    pub fn hosts(&self) -> PathBuf {
        self.join("hosts")
    }

    /// See [`super::Layout`].
    pub fn layout(&self) -> PathBuf {
        self.control("layout.json")
    }

    /// See [`super::ClusterLock`].
    pub fn door(&self) -> PathBuf {
        self.control("door")
    }

    /// See [`super::home::Home`].
    pub fn identity(&self) -> PathBuf {
        self.control("identity.json")
    }

    /// Holds the inode number that `control/` had at the last start, which a move keeps and a copy does not.
    pub fn inode(&self) -> PathBuf {
        self.control("inode")
    }

    pub(crate) fn listing(&self) -> PathBuf {
        self.join("cluster.json")
    }

    /// The file with the pool secret, with which hosts and servers authenticate each other.
    pub fn secret(&self) -> PathBuf {
        self.control("secret")
    }

    /// The administrator's API token.
    pub fn token(&self) -> PathBuf {
        self.control("token")
    }

    /// Holds a presence file for each host, server and etcd member.
    pub fn presences(&self) -> PathBuf {
        self.control("live")
    }

    /// The supervisor's presence file.
    pub fn supervisor(&self) -> PathBuf {
        self.control("supervisor")
    }

    /// The presence file of the `trimtab run` that the cluster was started for.
    pub fn owner(&self) -> PathBuf {
        self.control("owner")
    }

    /// The one job of `trimtab run`.
    pub fn job(&self) -> PathBuf {
        self.control("job.json")
    }

    /// Client commands hold a shared lock on this while they use the cluster.
    pub fn clients(&self) -> io::Result<File> {
        File::options().create(true).read(true).append(true).open(self.control("clients"))
    }

    pub(crate) fn log(&self, id: &str) -> PathBuf {
        self.join(format!("logs/{id}.log"))
    }

    pub(crate) fn open_log(&self, id: &str) -> io::Result<File> {
        File::options().create(true).append(true).open(self.log(id))
    }

    /// Keeps a log from growing for ever. It is copied and then emptied, because its writer holds it open.
    pub fn trim_log(&self, id: &str) -> io::Result<()> {
        let log = self.log(id);
        if fs::metadata(&log).is_ok_and(|file| file.len() > LOG_BYTES_MAX) {
            fs::copy(&log, log.with_extension("log.1"))?;
            File::create(&log)?;
        }
        Ok(())
    }

    /// The end of a process's log, for a message about why it is not running.
    pub fn log_tail(&self, id: &str) -> String {
        let log = fs::read(self.log(id)).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        format!("{} ends:\n  {}", self.log(id).display(), lines[lines.len().saturating_sub(4)..].join("\n  "))
    }
}

/// Makes a folder, and any that are missing above it, for the owner alone.
pub fn create_private(folder: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

/// Replaces a file in one step, durably, with one that only its owner can read.
pub fn write_private(path: &Path, contents: impl AsRef<[u8]>) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let write = || {
        let mut file = File::options().create(true).write(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(contents.as_ref())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        File::open(path.with_file_name("."))?.sync_all()
    };
    write().map_err(|error| io::Error::new(error.kind(), format!("cannot write {}: {error}", path.display())))
}
