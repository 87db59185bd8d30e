//! Whose a folder is, and whether it is the one that its owner last ran on.
//!
//! The *identity* is a file that names the folder's pool and owner. The *seal* is a file that names the inode and change
//! time of the identity, which no copy can have. The owner also keeps touching the seal. A tool that skips unchanged
//! files, as rsync does, therefore puts back an older seal, whose two times then differ. Only a file's own two times are
//! compared, so a clock that is set does no harm.
//!
//! Invariants:
//! - A folder whose identity names another pool or owner, or whose format is a later one, is never changed.
//! - A folder with no identity, or a damaged one, is not sealed.
//! - Files in a folder that names no pool may be another pool's, so a host takes them only if it is told to. It writes none
//!   of its own without an identity.
//! - Only [`Identity::seal`] mends a broken seal, so the doubt outlasts any restart.
//! - A folder that cannot be written can still be opened, since its files may be the last copies.
//!
//! A snapshot of the whole block device keeps the seal. All methods block.

use std::fs::{self, File, Metadata, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use parking_lot::Mutex;
use rustix::fs::{Timespec, Timestamps, UTIME_NOW, futimens};
use trimtab_net::Secret;

use super::FileId;
use crate::HostId;
use crate::format::{LaterFormat, POOL_FORMAT, format_of, stamp};

/// Among the former pools, this declares that a folder with no identity is this pool's.
pub const NO_POOL: &str = "none";
/// How often a running owner calls [`Identity::renew_seal`].
pub const SEAL_RENEWAL: Duration = Duration::from_millis(500);
/// How long an owner may write after it last touched the seal.
const SEAL_DELAY_MAX: Duration = Duration::from_secs(5);
/// A write sets both of a file's times to within a few ticks of the kernel's clock.
const WRITE_TIMES_GAP_MAX: Duration = Duration::from_millis(20);
/// A process that was just killed keeps its lock until its last write to the disk has returned.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL: Duration = Duration::from_millis(10);

/// Names the pool that has this secret, and reveals nothing about the secret.
pub fn pool_id(secret: &Secret) -> String {
    blake3::Hash::from_bytes(secret.derive("trimtab pool id")).to_hex()[..16].to_owned()
}

/// Who keeps its files in a folder.
#[derive(Clone, Debug)]
pub enum Owner {
    /// The host with this id.
    Host(HostId),
    /// The embedded metadata store, under whichever server.
    Store,
}

impl Owner {
    fn name(&self) -> &str {
        match self {
            Self::Host(id) => id.as_str(),
            Self::Store => "store",
        }
    }

    /// The names of the identity and of the seal.
    fn files(&self) -> [&'static str; 2] {
        match self {
            Self::Host(_) => ["_identity", "_seal"],
            Self::Store => ["_store-identity", "_store-seal"],
        }
    }
}

/// Why a process may not use a folder.
#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    /// It was written under another secret.
    #[error(
        "{} belongs to another pool, whose id is {pool}; empty it or give another --dir. If it is this pool's, and you \
         have changed the secret, add --former-pool {pool}",
        folder.display()
    )]
    OtherPool {
        /// The folder.
        folder: PathBuf,
        /// The pool that it names.
        pool: String,
    },
    /// It has files, and nothing says whose they are.
    #[error(
        "{} has files and does not say which pool's they are; empty it if they are another pool's. If they are this \
         pool's, start the host once with --former-pool {NO_POOL}, or in a local cluster add \"{NO_POOL}\" to `pools` in \
         control/identity.json",
        .0.display()
    )]
    NoPool(PathBuf),
    /// It is that of another host of this pool.
    #[error(
        "{} belongs to the host {host}; give each host a --dir of its own, or give --id {host} if this is that host",
        folder.display()
    )]
    OtherHost {
        /// The folder.
        folder: PathBuf,
        /// The host that it names.
        host: String,
    },
    /// A later release has used it.
    #[error(transparent)]
    LaterFormat(#[from] LaterFormat),
    /// Another process has it.
    #[error("{} is in use by another host; stop that, or give another --dir", .0.display())]
    InUse(PathBuf),
    /// It cannot be created or read.
    #[error("cannot use {}: {}", .0.display(), .1)]
    Io(PathBuf, io::Error),
}

/// A process's claim to its folder.
pub struct Identity {
    folder: PathBuf,
    owner: Owner,
    pool: String,
    former_pools: Vec<String>,
    /// Held while the identity or the seal is written.
    writing: Mutex<()>,
    /// The open folder, on which a host holds a lock.
    lock: Mutex<Option<File>>,
}

impl Identity {
    /// Claims `folder` for `owner` in `pool`. A folder of one of the `former_pools` passes to `pool`.
    pub fn claim(
        folder: &Path,
        owner: Owner,
        pool: String,
        former_pools: Vec<String>,
    ) -> Result<Self, IdentityError> {
        let (writing, lock) = Default::default();
        let identity = Self { folder: folder.to_owned(), owner, pool, former_pools, writing, lock };
        identity.check()?;
        identity.lock_folder()?;
        identity.check()?;
        let format = format_of(folder)?;
        if identity.may_be_another_pools()? {
            return Err(IdentityError::NoPool(folder.to_owned()));
        }
        let was_sealed = identity.is_sealed();
        if let Err(error) = if was_sealed { identity.seal() } else { identity.write_identity() } {
            tracing::warn!("cannot write the identity of {}: {error}", folder.display());
        }
        stamp(folder, format, POOL_FORMAT);
        Ok(identity)
    }

    /// Writes the identity again if it is gone, as it is from a folder that was emptied under its running owner.
    pub fn restore(&self) -> io::Result<()> {
        if self.identity_path().exists() {
            return Ok(());
        }
        let _writing = self.writing.lock();
        stamp(&self.folder, format_of(&self.folder).map_err(io::Error::other)?, POOL_FORMAT);
        self.write_identity()
    }

    /// Whether the identity still has this pool's id or this owner's checksum, however damaged it is otherwise.
    fn has_own_traces(&self) -> bool {
        let found = fs::read(self.identity_path()).unwrap_or_default();
        let own = identity_text(&self.pool, self.owner.name());
        own.lines().any(|line| !line.starts_with("owner ") && String::from_utf8_lossy(&found).contains(line))
    }

    fn may_be_another_pools(&self) -> Result<bool, IdentityError> {
        if matches!(self.owner, Owner::Store)
            || self.former_pools.iter().any(|pool| pool == NO_POOL)
            || read_identity(&self.identity_path()).is_some()
            || self.has_own_traces()
        {
            return Ok(false);
        }
        let entries =
            fs::read_dir(&self.folder).map_err(|error| IdentityError::Io(self.folder.clone(), error))?;
        Ok(entries.flatten().any(|entry| entry.file_name().to_str().and_then(FileId::parse).is_some()))
    }

    /// The pool that a folder of this `owner` names.
    pub fn pool_of(folder: &Path, owner: &Owner) -> Option<String> {
        read_identity(&folder.join(owner.files()[0])).map(|(pool, _)| pool)
    }

    /// Fails if the folder has become somebody else's.
    pub fn check(&self) -> Result<(), IdentityError> {
        let folder = self.folder.clone();
        match read_identity(&self.identity_path()) {
            Some((pool, _)) if pool != self.pool && !self.former_pools.contains(&pool) => {
                Err(IdentityError::OtherPool { folder, pool })
            }
            Some((_, host)) if host != self.owner.name() => Err(IdentityError::OtherHost { folder, host }),
            _ => Ok(()),
        }
    }

    /// Whether this is the very folder that was last sealed, and not an empty one or a copy.
    pub fn is_sealed(&self) -> bool {
        self.intact_seal().is_some()
    }

    /// Declares the folder's content to be current.
    pub fn seal(&self) -> io::Result<()> {
        let _writing = self.writing.lock();
        self.check().and_then(|()| self.lock_folder()).map_err(io::Error::other)?;
        self.write_identity()?;
        if self.is_sealed() {
            return Ok(());
        }
        let identity = File::open(self.identity_path())?;
        // The change time that the seal names must outlast a power cut too.
        identity.sync_all()?;
        self.replace(&self.seal_path(), &version(&identity.metadata()?))
    }

    /// Touches the seal if it is intact, and says whether it is. This needs no sync: an older time is good as well.
    pub fn renew_seal(&self) -> bool {
        let Some(seal) = self.intact_seal() else { return false };
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        // On a disk that cannot be written, nothing else changes either.
        let _ = futimens(&seal, &Timestamps { last_access: now, last_modification: now });
        true
    }

    /// Breaks the seal if somebody else has put back the file `name`, which the owner only ever writes in place. Call this
    /// before the owner opens that file.
    pub fn unseal_if_replaced(&self, name: &str) -> io::Result<()> {
        let (Some(seal), Ok(file)) = (self.intact_seal(), fs::metadata(self.folder.join(name))) else {
            return Ok(());
        };
        // A time in the future is from before the clock was set back.
        let after_the_owner = changed(&seal.metadata()?) + SEAL_DELAY_MAX..=SystemTime::now();
        if is_backdated(&file) || after_the_owner.contains(&changed(&file)) {
            fs::remove_file(self.seal_path())?;
            File::open(&self.folder)?.sync_all()?;
        }
        Ok(())
    }

    fn intact_seal(&self) -> Option<File> {
        let (mut seal, mut named) = (File::open(self.seal_path()).ok()?, String::new());
        seal.read_to_string(&mut named).ok()?;
        let is_intact = named == version(&fs::metadata(self.identity_path()).ok()?);
        (is_intact && !is_backdated(&seal.metadata().ok()?)).then_some(seal)
    }

    /// The lock is on the folder itself, so that it needs no space and outlasts the removal of every file. Between the
    /// machines of a shared file system it may mean nothing, and there the identity keeps hosts apart.
    fn lock_folder(&self) -> Result<(), IdentityError> {
        let failed = |error| IdentityError::Io(self.folder.clone(), error);
        let folder =
            fs::create_dir_all(&self.folder).and_then(|()| File::open(&self.folder)).map_err(failed)?;
        let inode = |file: &File| file.metadata().ok().map(|it| (it.dev(), it.ino()));
        let mut lock = self.lock.lock();
        // The store has a lock of its own.
        if matches!(self.owner, Owner::Store)
            || lock.as_ref().is_some_and(|held| inode(held) == inode(&folder))
        {
            return Ok(());
        }
        let began = Instant::now();
        while matches!(folder.try_lock(), Err(TryLockError::WouldBlock)) {
            self.check()?;
            if began.elapsed() > LOCK_TIMEOUT {
                return Err(IdentityError::InUse(self.folder.clone()));
            }
            std::thread::sleep(LOCK_POLL);
        }
        *lock = Some(folder);
        Ok(())
    }

    fn write_identity(&self) -> io::Result<()> {
        let text = identity_text(&self.pool, self.owner.name());
        if fs::read(self.identity_path()).is_ok_and(|old| old == text.as_bytes()) {
            return Ok(());
        }
        self.replace(&self.identity_path(), &text)
    }

    /// Replaces a file in one step and durably, and leaves its two times equal.
    fn replace(&self, path: &Path, text: &str) -> io::Result<()> {
        let draft = PathBuf::from(format!("{}-draft", path.display()));
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)?;
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        futimens(&file, &Timestamps { last_access: now, last_modification: now })?;
        file.sync_all()?;
        File::open(&self.folder)?.sync_all()
    }

    fn identity_path(&self) -> PathBuf {
        self.folder.join(self.owner.files()[0])
    }

    fn seal_path(&self) -> PathBuf {
        self.folder.join(self.owner.files()[1])
    }
}

/// The checksum keeps a flipped bit from passing for another pool.
fn identity_text(pool: &str, owner: &str) -> String {
    let text = format!("pool {pool}\nowner {owner}\n");
    format!("{text}checksum {:.16}\n", blake3::hash(text.as_bytes()).to_hex())
}

/// The pool and the owner, unless the file is missing or damaged.
fn read_identity(path: &Path) -> Option<(String, String)> {
    let text = fs::read_to_string(path).ok()?;
    let mut lines = text.lines();
    let (pool, owner) = (lines.next()?.strip_prefix("pool ")?, lines.next()?.strip_prefix("owner ")?);
    (text == identity_text(pool, owner)).then(|| (pool.to_owned(), owner.to_owned()))
}

fn version(file: &Metadata) -> String {
    format!("{} {}.{}\n", file.ino(), file.ctime(), file.ctime_nsec())
}

fn changed(file: &Metadata) -> SystemTime {
    UNIX_EPOCH + Duration::new(file.ctime().max(0) as u64, file.ctime_nsec() as u32)
}

/// Whether a file changed without being written, as when a copy is given its original's date.
fn is_backdated(file: &Metadata) -> bool {
    let gap = |written| changed(file).duration_since(written).unwrap_or_else(|early| early.duration());
    !file.modified().is_ok_and(|written| gap(written) <= WRITE_TIMES_GAP_MAX)
}

#[cfg(test)]
mod tests {
    use std::thread::sleep;

    use super::*;

    fn claim(folder: &Path, host: &str, pool: &str) -> Result<Identity, IdentityError> {
        Identity::claim(folder, Owner::Host(host.parse().unwrap()), pool.into(), vec!["former".into()])
    }

    /// Puts a copy in the place of a file, with the original's date, as rsync does.
    fn put_back(file: &Path) {
        let (copy, written) = (file.with_extension("copy"), fs::metadata(file).unwrap().modified().unwrap());
        sleep(2 * WRITE_TIMES_GAP_MAX);
        fs::copy(file, &copy).unwrap();
        File::open(&copy).unwrap().set_modified(written).unwrap();
        fs::rename(copy, file).unwrap();
    }

    #[test]
    fn a_folder_has_one_pool_one_host_and_one_process() {
        let folder = tempfile::tempdir().unwrap();
        let _running = claim(folder.path(), "h0", "a").unwrap();
        assert!(matches!(claim(folder.path(), "h0", "b"), Err(IdentityError::OtherPool { .. })));
        assert!(matches!(claim(folder.path(), "h1", "a"), Err(IdentityError::OtherHost { .. })));
        assert!(matches!(claim(folder.path(), "h0", "a"), Err(IdentityError::InUse(_))));
    }

    #[test]
    fn a_folder_of_a_former_pool_keeps_its_seal_and_a_damaged_identity_loses_it() {
        let folder = tempfile::tempdir().unwrap();
        claim(folder.path(), "h0", "former").unwrap().seal().unwrap();
        assert!(claim(folder.path(), "h0", "a").unwrap().is_sealed());
        assert!(claim(folder.path(), "h0", "former").is_err());

        let path = folder.path().join("_identity");
        fs::write(&path, fs::read_to_string(&path).unwrap().replace("pool a", "pool c")).unwrap();
        assert!(!claim(folder.path(), "h0", "a").unwrap().is_sealed());
    }

    #[test]
    fn files_that_name_no_pool_are_refused_until_they_are_declared() {
        let folder = tempfile::tempdir().unwrap();
        let file = crate::files::File::new("j".parse().unwrap(), 1, 1, crate::files::Kind::Shard, "".into());
        fs::write(folder.path().join(file.id().to_string()), "").unwrap();
        assert!(matches!(claim(folder.path(), "h0", "a"), Err(IdentityError::NoPool(_))));
        let owner = Owner::Host("h0".parse().unwrap());
        Identity::claim(folder.path(), owner, "a".into(), vec![NO_POOL.into()]).unwrap();

        let path = folder.path().join("_identity");
        let sound = fs::read(&path).unwrap();
        for index in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[index] ^= 0x80;
            fs::write(&path, damaged).unwrap();
            assert!(claim(folder.path(), "h0", "b").is_err());
            claim(folder.path(), "h0", "a").unwrap();
        }
    }

    #[test]
    fn a_copy_of_either_file_breaks_the_seal_until_the_folder_is_sealed_again() {
        for name in ["_identity", "_seal"] {
            let folder = tempfile::tempdir().unwrap();
            let restart = || claim(folder.path(), "h0", "a").unwrap();
            assert!(!restart().is_sealed());
            restart().seal().unwrap();
            assert!(restart().renew_seal() && restart().is_sealed());
            put_back(&folder.path().join(name));
            assert!(!restart().renew_seal() && !restart().is_sealed());
            restart().seal().unwrap();
            assert!(restart().is_sealed());
        }
    }

    #[test]
    fn a_database_that_is_put_back_alone_breaks_the_seal() {
        let folder = tempfile::tempdir().unwrap();
        let identity = Identity::claim(folder.path(), Owner::Store, "a".into(), Vec::new()).unwrap();
        fs::write(folder.path().join("database"), "rows").unwrap();
        identity.seal().unwrap();
        identity.unseal_if_replaced("database").unwrap();
        assert!(identity.is_sealed());
        put_back(&folder.path().join("database"));
        identity.unseal_if_replaced("database").unwrap();
        assert!(!identity.is_sealed());
    }
}
