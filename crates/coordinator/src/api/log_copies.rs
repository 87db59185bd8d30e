//! Copies of the jobs' logs on the hosts' disks, so that they outlive the metadata store.
//!
//! The HTTP API's server writes the logs, and their content means nothing here. It merges every copy that it can read into the
//! log, and the result replaces those. The repairer only tells it which logs need that.
//!
//! Invariants:
//! - An intact copy is removed only once a log that it was merged into is on the disks, or its job is deleted. No leader needs
//!   to be the current one for that.
//! - A copy is no file of its job, so it proves no step, and no job stalls for the lack of one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tokio::time::{Instant, timeout};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Kind, Peer};
use trimtab_checkpoint::saved::repair_targets;

use crate::api::leader::Leader;
use crate::inventory::{HostInventory, Inventory};
use crate::register::register_id;
use crate::term::Term;

const COPIES: usize = 2;
const READ_TIMEOUT: Duration = Duration::from_millis(700);
/// After each such wait one more host is asked, so that no slow one can hold a copy up.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
const TARGETS_MAX: usize = 8;
const WRITE_TIMEOUT: Duration = Duration::from_secs(20);

/// Stands for a job in the names of its log's copies.
type Key = (u64, u64);

fn key(id: &JobId) -> Key {
    let hash = blake3::hash(id.as_str().as_bytes());
    let number = u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    ((number >> 64) as u64, number as u64)
}

fn key_of(file: &FileId) -> Key {
    (file.step, file.generation)
}

/// What one term knows of the copies.
#[derive(Default)]
pub(crate) struct LogCopies {
    /// The holders of each, and since when that is known.
    known: BTreeMap<Key, BTreeMap<FileId, (Vec<Peer>, Instant)>>,
    /// How many hosts had arrived when they were last listed.
    listed_arrivals: u64,
    /// The jobs whose newest log is not known to have its copies.
    unwritten: BTreeSet<JobId>,
    /// The hash of each log that the store had when this term began, until a pass has looked for its copies.
    inherited: BTreeMap<JobId, blake3::Hash>,
    due: BTreeSet<JobId>,
    /// The jobs that the last pass found without any copy. Each was due once, since its log may be empty.
    uncopied: BTreeSet<JobId>,
}

impl LogCopies {
    fn forget(&mut self, file: &FileId) -> Vec<Peer> {
        let entry = self.known.get_mut(&key_of(file)).and_then(|files| files.remove(file));
        entry.map(|(holders, _)| holders).unwrap_or_default()
    }
}

/// An inventory of the copies that is under way.
pub(crate) struct Listing {
    began: Instant,
    arrivals: u64,
}

impl Listing {
    pub fn begin(term: &Term) -> Self {
        Self { began: Instant::now(), arrivals: term.state().arrivals }
    }

    /// Replaces what was known before it began.
    pub fn end(self, term: &Term, inventory: &Inventory) {
        let LogCopies { known, listed_arrivals, .. } = &mut *term.log_copies.lock();
        known.retain(|_, files| {
            files.retain(|_, (_, since)| *since > self.began);
            !files.is_empty()
        });
        for (file, holders) in inventory.logs.iter().filter(|(_, holders)| !holders.intact.is_empty()) {
            let holders = holders.intact.iter().map(|&host| inventory.hosts[host].peer.clone()).collect();
            known.entry(key_of(file)).or_default().entry(file.clone()).or_insert((holders, self.began));
        }
        *listed_arrivals = self.arrivals.max(*listed_arrivals);
    }
}

/// What a pass of the repairer must know of the copies.
#[derive(Default)]
pub(crate) struct Review<'a> {
    pub garbage: Vec<&'a FileId>,
    /// Those that only draining hosts have.
    pub stranded: Vec<&'a FileId>,
}

/// Also notes which logs must be written again.
pub(crate) fn review<'a>(term: &Term, inventory: &'a Inventory) -> Review<'a> {
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    inventory.logs.keys().for_each(|file| by_key.entry(key_of(file)).or_default().push(file));
    let (mut review, mut due, needed) = (Review::default(), Vec::new(), copies_needed(inventory));
    let (mut uncopied, mut inherited) =
        (BTreeSet::new(), std::mem::take(&mut term.log_copies.lock().inherited));
    for (id, entry) in term.state().jobs.iter().filter(|(_, it)| it.live.is_witnessed()) {
        let is_deleted = entry.record.submission.desired_state.is_deleted();
        let stored = inherited.remove(id);
        let Some(files) = by_key.get(&key(id)) else {
            uncopied.extend((!is_deleted).then(|| id.clone()));
            continue;
        };
        if is_deleted {
            review.garbage.extend(files);
            continue;
        }
        let (intact, damaged): (Vec<_>, Vec<_>) =
            files.iter().copied().partition(|file| !inventory.logs[file].intact.is_empty());
        let is_copied = |only: &FileId| {
            inventory.lasting_holders(only).len() >= needed && stored.is_none_or(|hash| hash == only.hash())
        };
        if !matches!(intact[..], [only] if is_copied(only)) {
            due.push(id.clone());
        }
        review.garbage.extend(damaged);
        review.stranded.extend(intact.into_iter().filter(|file| inventory.lasting_holders(file).is_empty()));
    }
    let copies = &mut *term.log_copies.lock();
    due.extend(uncopied.difference(&copies.uncopied).cloned());
    copies.uncopied = uncopied;
    copies.inherited.extend(inherited);
    copies.due.extend(due.into_iter().chain(std::mem::take(&mut copies.unwritten)));
    review
}

fn copies_needed(hosts: &Inventory) -> usize {
    hosts.hosts.iter().filter(|host| !host.draining).count().clamp(1, COPIES)
}

/// The hosts that may take a copy, best first. Each log begins at another, to spread the load.
fn targets(hosts: &Inventory, key: Key) -> Vec<&HostInventory> {
    let mut open = Vec::from_iter(hosts.hosts.iter().filter(|host| !host.draining));
    let first = key.0.checked_rem(open.len() as u64).unwrap_or(0);
    open.rotate_left(first as usize);
    let domains = Vec::from_iter(open.iter().map(|host| host.domain.as_str()));
    let best = repair_targets(&domains, &[], |host| !open[host].in_backoff, COPIES);
    let mut order = Vec::from_iter(0..open.len());
    order.sort_by_key(|host| (!best.contains(host), open[*host].in_backoff));
    order.into_iter().take(TARGETS_MAX).map(|host| open[host]).collect()
}

/// Returns the hosts that have stored `file`, once they are enough or no other is left to ask.
async fn put(hosts: &Inventory, file: &File) -> Vec<Peer> {
    let put = |host| async move { hosts.write(host, file.id(), Some(file)).await.then_some(host) };
    let (mut targets, needed) = (targets(hosts, key_of(file.id())).into_iter(), copies_needed(hosts));
    let (mut puts, mut holders) =
        (FuturesUnordered::from_iter(targets.by_ref().take(needed).map(put)), vec![]);
    while holders.len() < needed {
        match timeout(HEDGE_AFTER, puts.next()).await {
            Ok(Some(Some(host))) => holders.push(host.peer.clone()),
            Ok(None) => break,
            Ok(Some(None)) | Err(_) => puts.extend(targets.next().map(put)),
        }
    }
    holders
}

impl Leader {
    /// Looks for copies on the hosts that have arrived since the repairer last did.
    pub async fn find_log_copies(&self) {
        let listing = Listing::begin(&self.term);
        if listing.arrivals > self.term.log_copies.lock().listed_arrivals {
            listing.end(&self.term, &self.term.inventory(Some(&register_id())).await);
        }
    }

    /// The jobs whose logs have too few copies, or several versions. Each is returned once for each pass of the repairer.
    pub fn take_logs_to_copy(&self) -> BTreeSet<JobId> {
        std::mem::take(&mut self.term.log_copies.lock().due)
    }

    /// Makes the job due after the next pass, unless the disks have this `log`, which is in the store.
    pub fn expect_log_copy(&self, id: JobId, log: &[u8]) {
        let hash = blake3::hash(log);
        self.term.log_copies.lock().inherited.insert(id, hash);
    }

    /// Every version of the job's log that can be read now. One that equals the `stored` log is not fetched.
    pub async fn read_log_copies(&self, id: &JobId, stored: Bytes) -> Vec<File> {
        let known = self.term.log_copies.lock().known.get(&key(id)).cloned().unwrap_or_default();
        let read = known.iter().map(async |(name, (holders, _))| {
            if let Some(file) = File::checked(name, stored.clone()) {
                return Some(file);
            }
            let Ok(Ok(file)) = timeout(READ_TIMEOUT, self.term.files.fetch(name, holders)).await else {
                // The next listing finds it again, if it is still there.
                self.term.log_copies.lock().forget(name);
                return None;
            };
            Some(file)
        });
        join_all(read).await.into_iter().flatten().collect()
    }

    /// Copies the job's `log` to the disks, unless they have it, and then removes the versions that were `merged` into it.
    /// If too few take it, only those lose the older versions, and the job is among [`Leader::take_logs_to_copy`] after the next pass.
    pub async fn write_log_copy(&self, id: &JobId, log: Bytes, merged: &[File]) {
        let (term, hosts, key) = (&self.term, self.term.present_hosts(), key(id));
        let (file, needed) = (File::new(register_id(), key.0, key.1, Kind::Log, log), copies_needed(&hosts));
        let is_lasting = |peer: &&Peer| hosts.host(&peer.id).is_some_and(|host| !host.draining);
        let known = term.log_copies.lock().known.get(&key).and_then(|files| files.get(file.id())).cloned();
        let mut only_holders = None;
        if known.is_none_or(|(holders, _)| holders.iter().filter(is_lasting).count() < needed) {
            let holders = timeout(WRITE_TIMEOUT, put(&hosts, &file)).await.unwrap_or_default();
            let copies = &mut *term.log_copies.lock();
            if holders.len() < needed {
                copies.unwritten.insert(id.clone());
                if holders.is_empty() {
                    return;
                }
                only_holders = Some(BTreeSet::from_iter(holders.iter().map(|peer| peer.id.clone())));
            }
            copies.known.entry(key).or_default().insert(file.id().clone(), (holders, Instant::now()));
        }
        for old in merged.iter().map(File::id).filter(|old| *old != file.id()) {
            let mut holders = term.log_copies.lock().forget(old);
            holders.retain(|peer| only_holders.as_ref().is_none_or(|only| only.contains(&peer.id)));
            for peer in holders {
                // The next listing finds any that this misses.
                let (files, old) = (term.files.clone(), vec![old.clone()]);
                tokio::spawn(async move { timeout(WRITE_TIMEOUT, files.remove(&peer, old)).await });
            }
        }
    }
}
