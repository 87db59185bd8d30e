//! A simulated disk that is as unkind as POSIX allows.
//!
//! When power is lost, each name changed since the last `sync_folder` keeps or loses its change, alone of all
//! the others, and each file written since its last `sync` is torn.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_checkpoint::files::{Disk, DiskEntry};

use super::world::Life;
use crate::nemesis::Files;
use crate::rng::Rng;

const FREE_BYTES: u64 = 1 << 40;

#[derive(Clone)]
struct Content {
    bytes: Bytes,
    synced: Arc<AtomicBool>,
}

impl Content {
    fn new(bytes: Bytes, synced: bool) -> Self {
        Self { bytes, synced: Arc::new(synced.into()) }
    }

    fn is_synced(&self) -> bool {
        self.synced.load(Ordering::Relaxed)
    }
}

/// What outlasts the processes of a machine.
#[derive(Default)]
pub struct Drive {
    visible: BTreeMap<String, Content>,
    durable: BTreeMap<String, Content>,
    /// Writes fail part of the way through.
    pub full: bool,
    /// Writes past this size fail likewise.
    pub capacity_bytes: Option<u64>,
    /// The most that it has held at any moment since it was given that size.
    pub peak_bytes: u64,
    /// Every operation before this time fails.
    pub failing_until_ms: u64,
    /// Nothing can be made durable any more, as on a file system that has become read-only.
    pub syncs_fail: bool,
    latency_ms_max: u64,
    /// Operations begun before this time wait for it.
    pub hung_until_ms: u64,
    /// What each sync takes beyond the usual.
    pub sync_delay_ms: u64,
    /// Reads do not return while this is set.
    pub reads_hang: bool,
    /// The folder is a restored copy, and its seal shows that.
    pub is_unsealed: bool,
    /// What has been removed since the simulator last looked.
    pub removed: Vec<String>,
    /// When each file was last read.
    read_at_ms: BTreeMap<String, u64>,
    /// The same for the files that a fault from outside has taken since.
    destroyed_after_read_at_ms: BTreeMap<String, u64>,
}

impl Drive {
    /// An empty drive, no operation of which takes longer than `latency_ms_max`.
    pub fn new(latency_ms_max: u64) -> Self {
        Self { latency_ms_max, ..Self::default() }
    }

    /// The files that are sure to outlast a loss of power.
    pub fn safe_files(&self) -> Files {
        let safe =
            |(name, content): &(&String, &Content)| content.is_synced() && self.visible.contains_key(*name);
        self.durable
            .iter()
            .filter(safe)
            .map(|(name, content)| (name.clone(), content.bytes.clone()))
            .collect()
    }

    /// The files that a running process sees.
    pub fn visible_files(&self) -> Files {
        self.visible.iter().map(|(name, content)| (name.clone(), content.bytes.clone())).collect()
    }

    /// One of those files.
    pub fn file(&self, name: &str) -> Option<Bytes> {
        self.visible.get(name).map(|content| content.bytes.clone())
    }

    /// Replaces all that is on the disk.
    pub fn replace(&mut self, files: Files) {
        self.visible = files.into_iter().map(|(name, bytes)| (name, Content::new(bytes, true))).collect();
        self.durable = self.visible.clone();
    }

    /// Replaces the files from outside, and remembers those that it thereby takes from their readers.
    pub fn replace_from_outside(&mut self, files: Files) {
        let is_taken = |name: &String| self.visible.contains_key(name) && !files.contains_key(name);
        let taken = std::mem::take(&mut self.read_at_ms).into_iter().filter(|(name, _)| is_taken(name));
        self.destroyed_after_read_at_ms.extend(taken);
        self.replace(files);
    }

    /// Whether the file was read at that time or later, and is missing only because it was then taken from outside.
    pub fn was_destroyed_after_a_read(&self, name: &str, since_ms: u64) -> bool {
        !self.visible.contains_key(name)
            && self.destroyed_after_read_at_ms.get(name).is_some_and(|&at_ms| at_ms >= since_ms)
    }

    /// Puts a copy in the place of every file, as `cp` does, and syncs nothing.
    pub fn copy_without_sync(&mut self) {
        self.visible.values_mut().for_each(|content| *content = Content::new(content.bytes.clone(), false));
        self.durable.clear();
    }

    /// Keeps what was durable, and some of what was not.
    pub fn lose_power(&mut self, rng: &mut Rng) {
        let names: BTreeSet<&String> = self.visible.keys().chain(self.durable.keys()).collect();
        let survivors = names.into_iter().filter_map(|name| {
            let content = rng.pick(&[&self.visible, &self.durable]).get(name)?;
            let bytes = if content.is_synced() { content.bytes.clone() } else { torn(&content.bytes, rng) };
            Some((name.clone(), bytes))
        });
        let survivors = survivors.collect();
        self.replace(survivors);
    }

    pub fn used_bytes(&self) -> u64 {
        self.visible.values().map(|content| content.bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        let free =
            self.capacity_bytes.map_or(FREE_BYTES, |capacity| capacity.saturating_sub(self.used_bytes()));
        if self.full { 0 } else { free }
    }

    fn content(&self, name: &str) -> io::Result<&Content> {
        self.visible.get(name).ok_or(io::ErrorKind::NotFound.into())
    }
}

fn torn(bytes: &Bytes, rng: &mut Rng) -> Bytes {
    let mut kept = bytes[..rng.index(bytes.len() + 1)].to_vec();
    if rng.one_in(2) {
        kept.resize(bytes.len(), 0);
    }
    kept.into()
}

/// A drive, as one process sees it.
pub struct SimDisk {
    /// The process.
    pub life: Life,
    /// Its machine's drive.
    pub drive: Arc<Mutex<Drive>>,
}

impl SimDisk {
    async fn operate<T: Send + 'static>(
        &self,
        (verb, name): (&'static str, &str),
        operation: impl FnOnce(&mut Drive, String) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (life, drive, name) = (self.life.clone(), self.drive.clone(), name.to_owned());
        let latency_ms = {
            let drive = drive.lock();
            let hung_ms = drive.hung_until_ms.saturating_sub(life.world.now_ms());
            let slow_ms = if verb.starts_with("sync") { drive.sync_delay_ms } else { 0 };
            hung_ms + slow_ms + life.world.roll(|rng| rng.any_scale(drive.latency_ms_max))
        };
        let effect = move || {
            life.death().is_none().then(|| {
                // A submission's hash covers the path of the data, which is new in each run.
                life.world.trace((life.node, verb, Some(&name).filter(|name| !name.contains(".card"))));
                tracing::trace!(target: "disk", node = life.node, "{verb} {name}");
                let mut drive = drive.lock();
                if life.world.now_ms() < drive.failing_until_ms
                    || drive.syncs_fail && verb.starts_with("sync")
                {
                    Err(io::Error::other("input/output error"))
                } else {
                    operation(&mut drive, name)
                }
            })
        };
        self.life.call((latency_ms, 0), effect).await
    }
}

#[async_trait]
impl Disk for SimDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.operate(("write", name), move |drive, name| {
            let is_full = drive.free_bytes() <= bytes.len() as u64;
            let content = Content::new(if is_full { bytes.slice(..bytes.len() / 2) } else { bytes }, false);
            // Writing over a file truncates it in place, whatever its name's durability.
            if let (true, Some(old)) = (drive.visible.contains_key(&name), drive.durable.get_mut(&name)) {
                *old = content.clone();
            }
            drive.visible.insert(name, content);
            if let Some(capacity_bytes) = drive.capacity_bytes {
                drive.peak_bytes = drive.peak_bytes.max(capacity_bytes - drive.free_bytes());
            }
            if is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
        })
        .await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        self.operate(("sync", name), |drive, name| {
            drive.content(&name).map(|content| content.synced.store(true, Ordering::Relaxed))
        })
        .await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let to = to.to_owned();
        self.operate(("rename", from), |drive, from| {
            let content = drive.visible.remove(&from).ok_or(io::ErrorKind::NotFound)?;
            drive.visible.insert(to, content);
            Ok(())
        })
        .await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let to = to.to_owned();
        self.operate(("link", from), |drive, from| {
            if drive.visible.contains_key(&to) {
                return Err(io::ErrorKind::AlreadyExists.into());
            }
            drive.visible.insert(to, drive.content(&from)?.clone());
            Ok(())
        })
        .await
    }

    async fn sync_folder(&self) -> io::Result<()> {
        self.operate(("sync folder", ""), |drive, _| {
            drive.durable = drive.visible.clone();
            Ok(())
        })
        .await
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        while self.drive.lock().reads_hang {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        let world = self.life.world.clone();
        self.operate(("read", name), move |drive, name| {
            let bytes = drive.content(&name)?.bytes.clone();
            drive.read_at_ms.insert(name, world.now_ms());
            let end = bytes.len().min(range.end as usize);
            Ok(bytes.slice(end.min(range.start as usize)..end))
        })
        .await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.operate(("remove", name), |drive, name| {
            drive.visible.remove(&name).ok_or(io::ErrorKind::NotFound)?;
            drive.read_at_ms.remove(&name);
            drive.destroyed_after_read_at_ms.remove(&name);
            drive.removed.push(name);
            Ok(())
        })
        .await
    }

    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        // In reverse, since no file system promises an order.
        self.operate(("list", ""), |drive, _| {
            Ok(drive
                .visible
                .iter()
                .rev()
                .map(|(name, content)| DiskEntry {
                    name: name.clone(),
                    bytes: content.bytes.len() as u64,
                    is_synced: content.is_synced(),
                })
                .collect())
        })
        .await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        self.operate(("free bytes", ""), |drive, _| Ok(drive.free_bytes())).await
    }

    async fn is_sealed(&self) -> io::Result<bool> {
        Ok(!self.drive.lock().is_unsealed)
    }

    async fn seal(&self) -> io::Result<()> {
        if !self.drive.lock().is_unsealed {
            return Ok(());
        }
        self.operate(("seal", ""), |drive, _| {
            drive.is_unsealed = false;
            Ok(())
        })
        .await
    }
}
