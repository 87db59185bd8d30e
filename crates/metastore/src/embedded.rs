//! A [`MetaStore`] in a SQLite file, which is the default on one machine.
//!
//! - Only one process can open the folder at a time. Its file lock is released when the process dies.
//! - Each row carries a checksum, because SQLite checks its own structure but not the values.
//! - A damaged file is never partly served. The whole file is moved aside and the store starts empty. The
//!   leader detects that, and rebuilds the records from the hosts' disks.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use rusqlite::{Connection, ErrorCode, OptionalExtension, Row, params};
use tokio::sync::Mutex;

use super::{Entry, MetaStore, MetaStoreError};

const DATABASE: &str = "records.db";
const WRITE_AHEAD_LOG: &str = "records.db-wal";
const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A server that was just killed keeps its lock until its last write to the disk has returned.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL: Duration = Duration::from_millis(10);

/// A metadata store in a folder on this machine's disk.
pub struct Embedded {
    database: Arc<Mutex<Database>>,
}

/// The store has every job's file and code.
fn create_private(folder: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)
}

impl Embedded {
    /// The file in the folder that has the records.
    pub const FILE: &str = DATABASE;

    /// Opens the store in `folder`, creating both if need be. Fails if another process keeps it open.
    pub fn open(folder: &Path) -> Result<Self, MetaStoreError> {
        let failed = |why: String| MetaStoreError(format!("cannot open {}: {why}", folder.display()));
        create_private(folder).map_err(|error| failed(error.to_string()))?;
        let lock = File::create(folder.join("lock")).map_err(|error| failed(error.to_string()))?;
        let started = std::time::Instant::now();
        while lock.try_lock().is_err() {
            if started.elapsed() > LOCK_TIMEOUT {
                return Err(failed("another server has it open; several servers need etcd".into()));
            }
            std::thread::sleep(LOCK_POLL);
        }
        let mut database = Database { folder: folder.to_owned(), connection: None, lock };
        database.run(|_| Ok(())).map_err(|fault| failed(fault.to_string()))?;
        Ok(Self { database: Arc::new(Mutex::new(database)) })
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Connection) -> Result<T, Fault> + Send + 'static,
    ) -> Result<T, MetaStoreError> {
        // Callers queue here and not in the blocking pool, so a hung disk occupies only one thread.
        let call = async {
            let mut database = Arc::clone(&self.database).lock_owned().await;
            tokio::task::spawn_blocking(move || database.run(work)).await
        };
        match tokio::time::timeout(CALL_TIMEOUT, call).await {
            Ok(Ok(outcome)) => outcome.map_err(|fault| MetaStoreError(fault.to_string())),
            Ok(Err(stopped)) => Err(MetaStoreError(stopped.to_string())),
            Err(_) => Err(MetaStoreError(format!("its disk was silent for {CALL_TIMEOUT:?}"))),
        }
    }
}

#[async_trait]
impl MetaStore for Embedded {
    async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError> {
        let key = key.to_owned();
        self.call(move |connection| read(connection, &key)).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
        let prefix = prefix.to_owned();
        self.call(move |connection| scan(connection, &prefix)).await
    }

    async fn swap(
        &self,
        key: &str,
        expected: Option<&[u8]>,
        new: Option<&[u8]>,
    ) -> Result<bool, MetaStoreError> {
        let (key, expected, new) = (key.to_owned(), expected.map(<[u8]>::to_vec), new.map(<[u8]>::to_vec));
        // No transaction is needed around the two statements: this is the file's only connection.
        self.call(move |connection| {
            let matches = read(connection, &key)? == expected;
            if matches {
                write(connection, &key, new.as_deref())?;
            }
            Ok(matches)
        })
        .await
    }
}

#[derive(Debug, thiserror::Error)]
enum Fault {
    #[error("the file is damaged ({0})")]
    Damaged(String),
    #[error(transparent)]
    Sqlite(rusqlite::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<rusqlite::Error> for Fault {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::{DatabaseCorrupt, NotADatabase, ReadOnly, Unknown};
        // Our statements are fixed, so "no such column" and the like (`Unknown`), a row of the wrong
        // type (no code) or a header that forbids writing all mean that the file has changed.
        match error.sqlite_error_code() {
            Some(DatabaseCorrupt | NotADatabase | Unknown | ReadOnly) | None => {
                Self::Damaged(error.to_string())
            }
            Some(_) => Self::Sqlite(error),
        }
    }
}

struct Database {
    folder: PathBuf,
    /// `None` after any error, so that the next call reopens and checks the whole file.
    connection: Option<Connection>,
    lock: File,
}

impl Drop for Database {
    fn drop(&mut self) {
        self.connection = None;
        // Closing the file is not enough. A child process that is being started shares it, and its lock,
        // until exec.
        let _ = self.lock.unlock();
    }
}

impl Database {
    fn run<T>(&mut self, work: impl FnOnce(&Connection) -> Result<T, Fault>) -> Result<T, Fault> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => self.connect_or_start_afresh()?,
        };
        let outcome = work(&connection)?;
        self.connection = Some(connection);
        Ok(outcome)
    }

    fn connect_or_start_afresh(&self) -> Result<Connection, Fault> {
        create_private(&self.folder)?;
        let why = match connect(&self.folder) {
            Err(Fault::Damaged(why)) => why,
            other => return other,
        };
        let aside = self.folder.join("damaged");
        fs::create_dir_all(&aside)?;
        // The write-ahead log is moved first. If a crash left it behind, it would be replayed into the new
        // file.
        for name in [WRITE_AHEAD_LOG, DATABASE] {
            match fs::rename(self.folder.join(name), aside.join(name)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        tracing::error!(
            "the metadata store is damaged ({why}); it is set aside in {} and will be rebuilt from the hosts' disks",
            aside.display()
        );
        connect(&self.folder)
    }
}

/// Opens the file and checks all of it. That is cheap, because it holds one small record for each job.
fn connect(folder: &Path) -> Result<Connection, Fault> {
    let connection = Connection::open(folder.join(DATABASE))?;
    connection.execute_batch(
        "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL;
         PRAGMA fullfsync = ON; PRAGMA wal_autocheckpoint = 128;
         CREATE TABLE IF NOT EXISTS records
             (key TEXT PRIMARY KEY, value BLOB NOT NULL, checksum BLOB NOT NULL) WITHOUT ROWID;",
    )?;
    let verdict: String = connection.query_row("PRAGMA integrity_check(1)", [], |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Fault::Damaged(verdict));
    }
    scan(&connection, "")?;
    // The last check is a write, because a damaged header may make the file read-only.
    connection.execute_batch("PRAGMA user_version = 1")?;
    // The file's name, and the folder's own, must be as durable as the rows.
    for folder in folder.canonicalize()?.ancestors().take(2) {
        File::open(folder)?.sync_all()?;
    }
    Ok(connection)
}

fn read(connection: &Connection, key: &str) -> Result<Option<Entry>, Fault> {
    let mut select = connection.prepare_cached("SELECT key, value, checksum FROM records WHERE key = ?1")?;
    let record = select.query_row([key], |row| Ok(checked(row))).optional()?.transpose()?;
    Ok(record.map(|(_, value)| value))
}

fn scan(connection: &Connection, prefix: &str) -> Result<Vec<(String, Entry)>, Fault> {
    let mut select =
        connection.prepare_cached("SELECT key, value, checksum FROM records WHERE key >= ?1 ORDER BY key")?;
    let mut rows = select.query([prefix])?;
    let mut records = Vec::new();
    while let Some(row) = rows.next()? {
        let record = checked(row)?;
        if !record.0.starts_with(prefix) {
            break;
        }
        records.push(record);
    }
    Ok(records)
}

fn write(connection: &Connection, key: &str, value: Option<&[u8]>) -> Result<(), Fault> {
    match value {
        Some(value) => connection
            .prepare_cached("INSERT OR REPLACE INTO records VALUES (?1, ?2, ?3)")?
            .execute(params![key, value, checksum(key, value)])?,
        None => connection.prepare_cached("DELETE FROM records WHERE key = ?1")?.execute([key])?,
    };
    Ok(())
}

fn checked(row: &Row) -> Result<(String, Entry), Fault> {
    let (key, value, stored): (String, Entry, [u8; 32]) = row.try_into()?;
    if stored != checksum(&key, &value) {
        return Err(Fault::Damaged(format!("the record {key:?} fails its checksum")));
    }
    Ok((key, value))
}

fn checksum(key: &str, value: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(blake3::hash(key.as_bytes()).as_bytes(), value).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_store_that_its_last_owner_still_holds_is_waited_for() {
        let folder = tempfile::tempdir().unwrap();
        let dying = Embedded::open(folder.path()).unwrap();
        std::thread::spawn(move || {
            std::thread::sleep(5 * LOCK_POLL);
            drop(dying);
        });
        Embedded::open(folder.path()).unwrap();
    }

    #[test]
    fn a_closed_store_opens_again_while_a_child_still_shares_its_lock_file() {
        let folder = tempfile::tempdir().unwrap();
        let store = Embedded::open(folder.path()).unwrap();
        let _inherited = store.database.try_lock().unwrap().lock.try_clone().unwrap();
        assert!(Embedded::open(folder.path()).is_err());
        drop(store);
        Embedded::open(folder.path()).unwrap();
    }
}
