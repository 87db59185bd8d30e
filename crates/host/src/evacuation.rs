//! Hands a host's last copies over while it has a notice and no leader.
//!
//! Invariants:
//! - It only adds copies, and never lets the host go sooner. So it is safe beside any leader, and beside partners that do the same.
//! - A copy counts only on a neighbour that has no notice, and has reread it or has just received it.
//! - It gives the orders that a leader would, so the next leader joins the copies that are under way, as it joins the last one's.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{join, join_all};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::sleep;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{BlobStore, DiskListing, FileClient, FileId, Kind, Peer, noting_arrival};
use trimtab_checkpoint::saved::Manifest;
use trimtab_net::awake::timeout;
use trimtab_replication::priorities::{AtRisk, Newest, prioritize};
use trimtab_replication::queue::Urgency;
use trimtab_replication::rule::Risk;

/// A server that only restarts is back by then.
const PAUSE_BEFORE_ROUND: Duration = Duration::from_secs(1);
/// For a neighbour's listing, and for a manifest. It doubles after each round in which one was late.
const PATIENCE_FIRST: Duration = Duration::from_secs(1);
const PATIENCE_MAX: Duration = Duration::from_secs(8);
const SENDS_AT_ONCE: u32 = 8;
/// With those that have arrived, and wait for their targets' disks.
const OPEN_SENDS_MAX: usize = 64;
/// A partner's file takes so many of the slots.
const SLOTS_FOR_A_PARTNER: u32 = 4;

pub(crate) struct Evacuation<'a> {
    own: &'a Peer,
    blob_store: &'a BlobStore,
    files: &'a FileClient,
    neighbours: Vec<Peer>,
    /// Whether it has last copies on their way, or has yet to look.
    pub is_busy: watch::Sender<bool>,
    /// Whether some of those are the state of a job, so that nothing else may use its link.
    pub needs_its_link: watch::Sender<bool>,
    /// The files that a staying neighbour has confirmed or received, with that neighbour.
    confirmed: Mutex<BTreeSet<(Peer, FileId)>>,
    /// Likewise, those that one has failed to reread or to take.
    failed: Mutex<BTreeSet<(Peer, FileId)>>,
}

/// What one host has answered.
struct Disk {
    peer: Peer,
    is_leaving: bool,
    files: BTreeSet<FileId>,
    free_bytes: u64,
    /// The files that it is getting, and whether each comes from this host.
    arriving: BTreeMap<FileId, bool>,
}

impl Disk {
    fn of(peer: &Peer, DiskListing { files, free_bytes, has_notice: is_leaving, .. }: DiskListing) -> Self {
        let files =
            files.into_iter().filter(|it| !it.damaged || it.is_only_unsynced && is_leaving).map(|it| it.id);
        Self { peer: peer.clone(), is_leaving, files: files.collect(), free_bytes, arriving: BTreeMap::new() }
    }
}

impl<'a> Evacuation<'a> {
    pub fn new(
        own: &'a Peer,
        blob_store: &'a BlobStore,
        files: &'a FileClient,
        neighbours: Vec<Peer>,
    ) -> Self {
        let (is_busy, needs_its_link) = (watch::Sender::new(true), watch::Sender::new(false));
        Self {
            own,
            blob_store,
            files,
            neighbours,
            is_busy,
            needs_its_link,
            confirmed: Mutex::default(),
            failed: Mutex::default(),
        }
    }

    pub async fn run(&self) -> Infallible {
        let mut patience = PATIENCE_FIRST;
        loop {
            sleep(PAUSE_BEFORE_ROUND).await;
            let looks = self.neighbours.iter().map(|peer| timeout(patience, self.look_at(peer)));
            let (own, others) = join(self.blob_store.hasty_listing(), join_all(looks)).await;
            let is_any_late = others.iter().any(Result::is_err);
            let mut disks = Vec::from_iter(others.into_iter().flatten().flatten());
            tracing::debug!(target: "copies", answers = disks.len(), is_any_late, "surveyed without a leader");
            if let Some(own) = own.ok().filter(|_| disks.iter().any(|it| !it.is_leaving)) {
                let own = Disk::of(self.own, own);
                let held = Vec::from_iter(own.files.iter().filter(|it| is_of_a_job(it)).cloned());
                disks.push(own);
                disks.sort_by(|one, other| one.peer.cmp(&other.peer));
                join(self.send_last_copies(&held, &disks, patience), self.reread(&held, &disks)).await;
            }
            self.is_busy.send_replace(false);
            patience = if is_any_late { PATIENCE_MAX.min(2 * patience) } else { patience };
        }
    }

    async fn look_at(&self, peer: &Peer) -> Option<Disk> {
        let (listing, arrivals) =
            join(self.files.listing(peer, None, false), self.files.arriving_at(peer)).await;
        let mut disk = Disk::of(peer, listing.ok()?);
        let arrivals = arrivals.into_iter().flatten();
        disk.arriving.extend(arrivals.map(|(file, from)| (file, from.first() == Some(self.own))));
        Some(disk)
    }

    /// The neighbours whose copies of `file` may be good, and stay.
    fn keepers<'b>(&self, file: &FileId, disks: &'b [Disk]) -> Vec<&'b Disk> {
        let has_failed = |disk: &Disk| self.failed.lock().contains(&(disk.peer.clone(), file.clone()));
        disks.iter().filter(|it| !it.is_leaving && it.files.contains(file) && !has_failed(it)).collect()
    }

    /// A file that has left a neighbour since it was confirmed there is garbage to that one's leader.
    fn is_confirmed(&self, file: &FileId, disks: &[Disk]) -> bool {
        let confirmed = self.confirmed.lock();
        disks.iter().any(|it| !it.is_leaving && confirmed.contains(&(it.peer.clone(), file.clone())))
    }

    fn note(&self, peer: &Peer, file: &FileId, has_worked: bool) {
        if has_worked { &self.confirmed } else { &self.failed }.lock().insert((peer.clone(), file.clone()));
    }

    /// Has each neighbour reread its copies, newest first. One that fails is sent at once.
    async fn reread(&self, held: &[FileId], disks: &[Disk]) {
        let mut unread = BTreeMap::<&Peer, Vec<&FileId>>::new();
        for file in held.iter().rev().filter(|file| !self.is_confirmed(file, disks)) {
            self.keepers(file, disks)
                .first()
                .into_iter()
                .for_each(|it| unread.entry(&it.peer).or_default().push(file));
        }
        let reread = async |(peer, files): (&Peer, Vec<&FileId>)| {
            for file in files {
                let is_intact = self.files.check(peer, file).await.is_ok();
                self.note(peer, file, is_intact);
                if !is_intact {
                    self.send(file, 0, disks, None).await;
                }
            }
        };
        join_all(unread.into_iter().map(reread)).await;
    }

    async fn send_last_copies(&self, held: &[FileId], disks: &[Disk], patience: Duration) {
        let is_last =
            |file: &&FileId| self.keepers(file, disks).is_empty() && !self.is_confirmed(file, disks);
        let at_risk = |file: &FileId| AtRisk::new(file.clone(), Risk::Lost, Urgency::NewestStep);
        let mut due = Vec::from_iter(held.iter().filter(is_last).map(at_risk));
        if due.is_empty() {
            return;
        }
        self.is_busy.send_replace(true);
        self.needs_its_link.send_replace(due.iter().any(|it| it.file.kind.is_state()));
        let jobs = BTreeSet::from_iter(due.iter().map(|it| it.file.job.clone()));
        let read = async |job: &JobId| {
            Some((job.clone(), timeout(patience, self.saved_step(job, disks)).await.ok()??))
        };
        let saved = BTreeMap::from_iter(join_all(jobs.iter().map(read)).await.into_iter().flatten());
        for AtRisk { file, urgency, .. } in due.iter_mut().filter(|it| it.file.kind != Kind::Submission) {
            if saved.get(&file.job).is_some_and(|it| file.step > it.step) {
                *urgency = Urgency::UnsavedStep;
            }
        }
        let exists = |file: &FileId| disks.iter().any(|it| it.files.contains(file));
        let sufficient =
            saved.iter().filter(|(_, it)| it.suffices(it.step, exists)).map(|(job, _)| job).collect();
        prioritize(&mut due, &saved.iter().map(|(job, it)| (job.clone(), it)).collect(), &sufficient);

        let (places, mut order) = (places(held), Vec::new());
        for alike in due.chunk_by(|one, other| one.urgency == other.urgency) {
            let is_own = |file: &&FileId| {
                let holders =
                    Vec::from_iter(disks.iter().filter(|it| it.is_leaving && it.files.contains(*file)));
                let under_way = disks.iter().filter_map(|it| it.arriving.get(*file).copied()).max();
                under_way.unwrap_or(holders[places[*file] % holders.len()].peer == *self.own)
            };
            // A partner may be slower, or may not be sending at all, so its share follows, from the other end.
            let (own, partners): (Vec<_>, Vec<_>) = alike.iter().map(|it| &it.file).partition(is_own);
            order.extend([(own, 1), (partners.into_iter().rev().collect(), SLOTS_FOR_A_PARTNER)]);
        }
        let link = &Semaphore::new(SENDS_AT_ONCE as usize);
        let turns = order.into_iter().flat_map(|(files, slots)| {
            files.into_iter().zip(0..).map(move |(file, index)| (file, index == 0, slots))
        });
        let begun = stream::iter(Vec::from_iter(turns)).then(
            async |(file, is_first, slots): (&FileId, bool, u32)| {
                if is_first {
                    drop(link.acquire_many(SENDS_AT_ONCE).await);
                }
                (file.clone(), link.acquire_many(slots).await.ok())
            },
        );
        let send = async |(file, slots)| self.send(&file, places[&file], disks, slots).await;
        begun.for_each_concurrent(OPEN_SENDS_MAX, send).await;
    }

    /// The step that the job's newest commit file names. A job at rest has none, and then it is that of its newest manifest.
    async fn saved_step(&self, job: &JobId, disks: &[Disk]) -> Option<Newest> {
        let of_kind =
            |kind| disks.iter().flat_map(|it| &it.files).filter(move |it| it.job == *job && it.kind == kind);
        let proven = trimtab_checkpoint::saved::proven_step(of_kind(Kind::Manifest));
        let committed = of_kind(Kind::Commit).map(|it| it.step.max(proven)).max();
        let id = of_kind(Kind::Manifest).filter(|it| committed.is_none_or(|step| it.step <= step)).max()?;
        let mut holders =
            Vec::from_iter(disks.iter().filter(|it| it.files.contains(id)).map(|it| it.peer.clone()));
        holders.sort_by_key(|peer| peer != self.own);
        Some(Newest::of(&Manifest::from_file(&self.files.fetch(id, &holders).await.ok()?).ok()?))
    }

    /// Partners choose the same target by the file's `place`, and so see there what the other is sending.
    async fn send(&self, file: &FileId, place: usize, disks: &[Disk], slots: Option<SemaphorePermit<'_>>) {
        let mut targets =
            Vec::from_iter(disks.iter().filter(|it| !it.is_leaving && it.free_bytes >= file.bytes));
        let first = targets.iter().position(|it| it.arriving.contains_key(file));
        let first = first.or(place.checked_rem(targets.len())).unwrap_or(0);
        targets.rotate_left(first);
        targets.sort_by_cached_key(|it| self.failed.lock().contains(&(it.peer.clone(), file.clone())));
        let Some(Disk { peer: target, .. }) = targets.first() else { return };
        // In this order, a copy that ends meanwhile is seen.
        let arrivals = self.files.arriving_at(target).await.unwrap_or_default();
        if arrivals.iter().any(|(it, from)| it == file && from.first() != Some(self.own)) {
            return drop(self.files.help(target, file, self.own).await);
        }
        let (own, arrived_bytes) = (std::slice::from_ref(self.own), AtomicU64::default());
        let (rescue, has_arrived) = (self.files.rescue(target, file, own, &arrived_bytes), || {
            arrived_bytes.load(Relaxed) >= file.bytes
        });
        let has_worked = self.files.check(target, file).await.is_ok()
            || noting_arrival(rescue, has_arrived, || drop(slots)).await.is_ok();
        tracing::debug!(target: "copies", %file, to = %target.id, has_worked, "sent without a leader");
        self.note(target, file, has_worked);
    }
}

fn is_of_a_job(file: &FileId) -> bool {
    !matches!(file.kind, Kind::Register | Kind::JobList | Kind::Drain | Kind::Commit)
}

/// A number for each of the `held` files, by which partners share them out. It does not depend on what has been sent so far.
fn places(held: &[FileId]) -> BTreeMap<&FileId, usize> {
    let mut files = Vec::from_iter(held);
    files.sort_by_key(|it| (&it.job, it.step, it.kind, std::cmp::Reverse(it.bytes)));
    let alike =
        files.chunk_by(|one, other| (&one.job, one.step, one.kind) == (&other.job, other.step, other.kind));
    alike.flat_map(|files| files.iter().copied().zip(files[0].step as u32 as usize..)).collect()
}
