//! Where the copies of the jobs' logs are, where new ones go, and which logs must be written again.
//!
//! Invariant: a copy is no file of its job, so it proves no step, and no job stalls for the lack of one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId, Peer};

use crate::inventory::{Inventory, Preferences};
use crate::tasks::term::Term;

const COPIES: usize = 2;
/// After each such wait one more host is asked, so that no slow one can hold a copy up.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
const TARGETS_MAX: usize = 8;

/// Stands for a job in the names of its log's copies.
type Key = (u64, u64);

pub(crate) fn key(id: &JobId) -> Key {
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
    pub known: BTreeMap<Key, BTreeMap<FileId, (Vec<Peer>, Instant)>>,
    /// How many hosts had arrived when they were last listed.
    pub listed_arrivals: u64,
    /// The jobs whose newest log is not known to have its copies.
    pub unwritten: BTreeSet<JobId>,
    /// The hash of each log that the store had when this term began, until a pass has looked for its copies.
    pub inherited: BTreeMap<JobId, blake3::Hash>,
    pub due: BTreeSet<JobId>,
    /// The jobs that the last pass found without any copy. Each was due once, since its log may be empty.
    uncopied: BTreeSet<JobId>,
}

impl LogCopies {
    pub fn forget(&mut self, file: &FileId) -> Vec<Peer> {
        let entry = self.known.get_mut(&key_of(file)).and_then(|files| files.remove(file));
        entry.map(|(holders, _)| holders).unwrap_or_default()
    }
}

/// An inventory of the copies that is under way.
pub(crate) struct Listing {
    began: Instant,
    pub arrivals: u64,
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
    /// Those that no staying host has, or only spot hosts.
    pub stranded: Vec<&'a FileId>,
}

/// Also notes which logs must be written again.
pub(crate) fn review<'a>(term: &Term, inventory: &'a Inventory) -> Review<'a> {
    let mut by_key = BTreeMap::<_, Vec<_>>::new();
    inventory.logs.keys().for_each(|file| by_key.entry(key_of(file)).or_default().push(file));
    let (mut review, mut due) = (Review::default(), Vec::new());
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
            are_enough(inventory, &inventory.lasting_holders(only))
                && stored.is_none_or(|hash| hash == only.hash())
        };
        if !matches!(intact[..], [only] if is_copied(only)) {
            due.push(id.clone());
        }
        review.garbage.extend(damaged);
        let stays = |file: &FileId| {
            let staying =
                inventory.logs[file].intact.iter().copied().filter(|&it| inventory.hosts[it].stays());
            !inventory.are_too_few(&Vec::from_iter(staying), 1)
        };
        review.stranded.extend(intact.into_iter().filter(|file| !stays(file)));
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

/// Whether a log on these `holders` has all its copies.
pub(crate) fn are_enough(hosts: &Inventory, holders: &[usize]) -> bool {
    !hosts.are_too_few(holders, copies_needed(hosts))
}

/// Returns the hosts that have stored `file`, once they are enough or no other is left to ask.
pub(crate) async fn put(hosts: &Inventory, file: &File) -> Vec<Peer> {
    let put =
        |host: usize| async move { (host, hosts.write(&hosts.hosts[host], file.id(), Some(file)).await) };
    let preferences = Preferences { first: key_of(file.id()).0, ..Preferences::default() };
    let (mut puts, needed) = (FuturesUnordered::new(), copies_needed(hosts));
    let (mut holders, mut awaited, mut asked) = (Vec::new(), Vec::new(), Vec::new());
    while !are_enough(hosts, &holders) {
        let counted = [&holders[..], &awaited].concat();
        let targets = hosts.next_targets(file.id(), &[], (&counted, &asked), needed, preferences);
        let lacking = needed.saturating_sub(counted.len()).max(usize::from(!are_enough(hosts, &counted)));
        for host in targets.into_iter().take(lacking.min(TARGETS_MAX - asked.len())) {
            asked.push(host);
            awaited.push(host);
            puts.push(put(host));
        }
        match timeout(HEDGE_AFTER, puts.next()).await {
            Ok(Some((host, is_stored))) => {
                awaited.retain(|&other| other != host);
                holders.extend(is_stored.then_some(host));
            }
            Ok(None) => break,
            Err(_) => drop(awaited.pop()),
        }
    }
    holders.into_iter().map(|host| hosts.hosts[host].peer.clone()).collect()
}
