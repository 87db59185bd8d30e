//! The client that reads and writes files on any host, including the local one.
//!
//! Invariants:
//! - It returns only bytes that match the hash that the caller asked for.
//! - One silent connection says nothing about a peer that answers on another. Its request is repeated on a new one.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeMap, convert::Infallible, ops::Range, sync::Arc, time::Duration};

use blake3::Hash;
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use trimtab_net::awake::timeout;
use trimtab_net::collectives::Communicator;
use trimtab_net::{Activity, Endpoint, Purpose, Receiver, Sender, Timeouts};

use super::{
    BlobStore, BlobStoreError, DiskLimit, DiskListing, Extent, File, FileId, KnownFiles, Source,
    arrivals::Arrivals,
    compression::decompress,
    hedging::Hedging,
    large,
    messages::{Envelope, FILE_BYTES_MAX, Peer, Reply, Request, TURNS_PROTOCOL},
    precedence::{Claim, Load, Reader},
    rooms::{Rooms, TURN_BYTES_MIN},
};
use crate::{HostId, JobId};

/// A peer that sends nothing for this long is unreachable. A busy peer sends a keepalive every second.
const PEER_TIMEOUT: Duration = Timeouts::DEFAULT.silence();
/// While a request's connection carries nothing for this long, another asks for echoes. A busy peer is never so quiet.
const ECHO_AFTER: Duration = Duration::from_millis(1500);
/// A peer lives if an echo has come within this time.
const HEARD_WITHIN: Duration = Duration::from_secs(5);
/// An echo fills a packet, since some faulty links lose only full ones.
static ECHO: [u8; 1500] = [0; _];
/// A request that stalls so many times in a row is not just unlucky.
const REPEATS_MAX: usize = 8;
/// The limit on a message covers the request as well as its file.
const REQUEST_BYTES_MAX: usize = 4 << 10;
const IDLE_LINKS_PER_PEER: usize = 4;
/// An older idle connection may have died unnoticed, and finding that out would take a whole timeout.
const IDLE_LINK_AGE_MAX: Duration = Duration::from_secs(30);
/// Closing the old ones looks at every peer.
const SWEEPS_APART: Duration = Duration::from_secs(1);
/// This leaves about 13 MB a second to a file that gives way.
const GIVE_WAY_FOR: Duration = Duration::from_millis(20);

/// Why a request failed.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum FileError {
    /// The host did not answer.
    #[error("host {0} cannot be reached: {1}")]
    Unreachable(HostId, String),
    /// The host answered with an error.
    #[error("on host {0}, {1}")]
    Refused(HostId, BlobStoreError),
    /// No host is known to have the file.
    #[error("no live host has a copy")]
    NoCopy,
    /// No host would accept the file.
    #[error("file {0} is too long to send, since the limit is 5 GiB")]
    TooLong(FileId),
}

struct Link {
    sender: Sender,
    receiver: Receiver,
    used_at: Instant,
}

/// What is known of one attempt at a request.
struct Progress<'a> {
    /// The greatest [`Reply::Progress`].
    count: &'a AtomicU64,
    /// That of its connection.
    moved_bytes: Mutex<Arc<AtomicU64>>,
    /// When its peer last answered on another connection.
    echoed_at: Mutex<Option<Instant>>,
}

impl<'a> Progress<'a> {
    fn new(count: &'a AtomicU64) -> Self {
        Self { count, moved_bytes: Mutex::default(), echoed_at: None.into() }
    }
}

#[derive(Default)]
struct IdleLinks {
    by_peer: BTreeMap<Peer, Vec<Link>>,
    swept_at: Option<Instant>,
}

/// A client of the file service that keeps connections for reuse. Cheap to clone.
#[derive(Clone)]
pub struct FileClient {
    endpoint: Endpoint,
    own: Option<BlobStore>,
    limit: Option<DiskLimit>,
    load: Option<Arc<Load>>,
    pub(super) claim: Arc<Claim>,
    gives_way_to: Option<Communicator>,
    idle: Arc<Mutex<IdleLinks>>,
    hedging: Arc<Hedging>,
    activity: Arc<Activity>,
    /// If it reads one piece of a last copy, the length that this has on the link, once that is known.
    compressed_bytes: Option<Arc<AtomicU64>>,
    pub(super) arrivals: Arrivals,
    pub(super) rooms: Arc<Rooms>,
}

impl FileClient {
    /// Creates a client. Requests for the local host go directly to `own`, without the network.
    pub fn new(endpoint: Endpoint, own: Option<BlobStore>) -> Self {
        let (idle, hedging, activity, arrivals, load, claim, rooms) = Default::default();
        Self {
            endpoint,
            own,
            limit: None,
            gives_way_to: None,
            idle,
            hedging,
            activity,
            compressed_bytes: None,
            arrivals,
            load,
            claim,
            rooms,
        }
    }

    /// The same client, for the service of a host whose job may use so much memory.
    pub fn beside_a_job_of(self, memory_bytes: u64) -> Self {
        Self { rooms: Rooms::beside(memory_bytes).into(), ..self }
    }

    /// Whether any byte of an answer has reached this client or its clones since the last call.
    pub fn take_has_heard(&self) -> bool {
        self.activity.heard.swap(false, Relaxed)
    }

    /// The same client, but with a count of its own of what it receives of one file.
    pub(super) fn counting_anew(&self, is_last_copy: bool) -> Self {
        Self { activity: Arc::default(), compressed_bytes: is_last_copy.then(Arc::default), ..self.clone() }
    }

    /// How many of that file's `bytes` have arrived.
    pub(super) fn received_bytes(&self, bytes: u64) -> u64 {
        let received = self.activity.frame_bytes.load(Relaxed);
        match self.compressed_bytes.as_ref().map_or(0, |it| it.load(Relaxed)) {
            0 => received,
            compressed => (received as f64 / compressed as f64 * bytes as f64) as u64,
        }
    }

    /// The same client, but a disk refuses what it stores if that would take the file's job past `limit`.
    pub fn within(&self, limit: DiskLimit) -> Self {
        Self { limit: Some(limit), ..self.clone() }
    }

    /// The same client, but it sends slowly while the messages of `mesh` wait for the network.
    pub fn giving_way_to(&self, mesh: &Communicator) -> Self {
        Self { gives_way_to: Some(mesh.clone()), ..self.clone() }
    }

    /// The same client, for a generation that must read `sources` before its experts can serve.
    pub fn loading<'a>(&self, sources: impl Iterator<Item = &'a Source>) -> Self {
        let load = Load::new(sources, self.own.as_ref().map(BlobStore::host));
        Self { load: Some(load.into()), ..self.clone() }
    }

    /// From now on, the service that has this client delays no copy for such a generation.
    pub fn hold_nothing_back(&self) {
        self.claim.refuse_all();
        self.rooms.admit_all_reads();
    }

    /// Stores a file durably on `peer`.
    pub async fn put(&self, peer: &Peer, file: &File) -> Result<(), FileError> {
        match self.own(peer) {
            Some(blob_store) => blob_store.put(file, self.limit).await.map_err(refused_by(peer)),
            // The peer would hang up, which looks like a cut link.
            None if file.bytes().len() > FILE_BYTES_MAX - REQUEST_BYTES_MAX => {
                Err(FileError::TooLong(file.id().clone()))
            }
            None => self.call(peer, Request::Put(file.id().clone()), file.bytes().clone()).await.map(drop),
        }
    }

    /// Reads a whole file from the first of `holders` that has it intact.
    pub async fn fetch(&self, id: &FileId, holders: &[Peer]) -> Result<File, FileError> {
        Ok(File::verified(id, self.fetch_part(id, 0..id.bytes, id.hash(), holders).await?))
    }

    /// Reads part of a file from the first of `holders` whose copy of that part has this hash.
    pub async fn fetch_part(
        &self,
        id: &FileId,
        range: Range<u64>,
        hash: Hash,
        holders: &[Peer],
    ) -> Result<Bytes, FileError> {
        let read = |peer| self.read_from(peer, id, range.clone(), hash);
        self.hedging.first_good(holders, range.end.saturating_sub(range.start), read).await
    }

    /// Reads an extent from the first of its holders that has it intact.
    pub async fn fetch_extent(&self, extent: &Extent) -> Result<Bytes, FileError> {
        self.fetch_part(&extent.file, extent.range.clone(), extent.hash, &extent.holders).await
    }

    /// Has `peer` replay chunks of the encoded `job` and check their hashes. Given a `name`, it stores them durably too.
    pub async fn replay(
        &self,
        peer: &Peer,
        job: &Bytes,
        sources: Vec<Source>,
        name: Option<&FileId>,
    ) -> Result<(), FileError> {
        self.call(peer, Request::Replay(sources, name.cloned()), job.clone()).await.map(drop)
    }

    /// Reads a chunk of the encoded `job`. If it has a gradient log, the first of its holders that can replays it.
    pub async fn fetch_chunk(&self, job: &Bytes, source: &Source) -> Result<Bytes, FileError> {
        if source.log.is_empty() {
            return self.fetch_extent(&source.snapshot).await;
        }
        let replay = |peer| async move {
            let request = Request::ReadReplayed(source.clone().nearest_first(peer));
            let (_, bytes) = self.call(peer, request, job.clone()).await?;
            let is_right = large::hash(&bytes).await == source.hash;
            is_right.then_some(bytes).ok_or_else(|| refused_by(peer)(BlobStoreError::Damaged))
        };
        let bytes = source.extents().map(|extent| extent.range.end.saturating_sub(extent.range.start)).sum();
        self.hedging.first_good(&source.snapshot.holders, bytes, replay).await
    }

    /// Whether `peer` soon answers on a new connection, in full packets both ways.
    pub async fn echoes(&self, peer: &Peer) -> bool {
        // An echo is no progress of anything that this client's owner waits for.
        let client = Self { activity: Arc::default(), idle: Arc::default(), ..self.clone() };
        let (message, payload) = ((peer.id.clone(), None, Request::Echo), Bytes::from_static(&ECHO));
        let count = AtomicU64::default();
        matches!(
            timeout(HEARD_WITHIN, client.attempt(peer, &message, &payload, &Progress::new(&count))).await,
            Ok(Ok(_))
        )
    }

    /// Has `peer` reread a file from its disk.
    pub async fn check(&self, peer: &Peer, id: &FileId) -> Result<(), FileError> {
        self.order(peer, Request::Check(id.clone())).await
    }

    /// Has `peer` fetch a file from one of `holders` and store it durably.
    pub async fn copy(&self, peer: &Peer, id: &FileId, holders: &[Peer]) -> Result<(), FileError> {
        self.order(peer, Request::Copy(id.clone(), holders.to_vec(), false)).await
    }

    /// The same for a last copy, which travels compressed. While `peer` is at work, this raises `arrived_bytes` to what it says it has
    /// received.
    pub async fn rescue(
        &self,
        peer: &Peer,
        id: &FileId,
        holders: &[Peer],
        arrived_bytes: &AtomicU64,
    ) -> Result<(), FileError> {
        let request = Request::Copy(id.clone(), holders.to_vec(), true);
        self.counted_call(peer, request, Bytes::new(), arrived_bytes).await.map(drop)
    }

    /// Has `peer` read from `holder` too, if `id` is on its way there as a last copy. It ends when every piece has a sender.
    pub async fn help(&self, peer: &Peer, id: &FileId, holder: &Peer) -> Result<(), FileError> {
        self.order(peer, Request::Help(id.clone(), holder.clone())).await
    }

    /// The files that `peer` is copying, each with the holders that it was given. To order the same copy sends nothing twice.
    pub async fn arriving_at(&self, peer: &Peer) -> Result<Vec<(FileId, Vec<Peer>)>, FileError> {
        match self.call(peer, Request::Arrivals, Bytes::new()).await? {
            (Reply::Arriving(routes), _) => Ok(routes),
            _ => Err(FileError::Unreachable(peer.id.clone(), "it answered out of turn".into())),
        }
    }

    /// Has `peer` durably store its copy of `from` under the name `to` as well.
    pub async fn link(&self, peer: &Peer, from: &FileId, to: &FileId) -> Result<(), FileError> {
        self.order(peer, Request::Link(from.clone(), to.clone())).await
    }

    /// Removes files from `peer`.
    pub async fn remove(&self, peer: &Peer, ids: Vec<FileId>) -> Result<(), FileError> {
        self.remove_unless_fenced(peer, ids, None).await
    }

    /// The same, but nothing goes once `peer` has fenced off the listing that had this token.
    pub async fn remove_unless_fenced(
        &self,
        peer: &Peer,
        ids: Vec<FileId>,
        fencing_token: Option<u64>,
    ) -> Result<(), FileError> {
        match self.own(peer) {
            Some(blob_store) => blob_store.remove_all(&ids, fencing_token).await.map_err(refused_by(peer)),
            None => self.order(peer, Request::Remove(ids, fencing_token)).await,
        }
    }

    /// Lists the files that `peer` holds for one job, or for all jobs. If it `fences`, no removal that was decided from an
    /// earlier listing takes any of them afterwards.
    pub async fn listing(
        &self,
        peer: &Peer,
        job: Option<&JobId>,
        fences: bool,
    ) -> Result<DiskListing, FileError> {
        self.counted_listing(peer, job, fences, &AtomicU64::default()).await
    }

    /// The same. While `peer` is at work, this raises `file_count` to the number of files that it says it has.
    pub async fn counted_listing(
        &self,
        peer: &Peer,
        job: Option<&JobId>,
        fences: bool,
        file_count: &AtomicU64,
    ) -> Result<DiskListing, FileError> {
        match self.counted_call(peer, Request::List(job.cloned(), fences), Bytes::new(), file_count).await? {
            (Reply::Listed(listing), _) => Ok(listing),
            _ => Err(FileError::Unreachable(peer.id.clone(), "it answered out of turn".into())),
        }
    }

    /// The same for all jobs, but `peer` sends only how its files differ from the `known` ones. Also returns those for the next call.
    /// If it `is_hasty`, a disk that is slow to sync lists its files as unsynced.
    pub async fn listing_since(
        &self,
        peer: &Peer,
        known: &KnownFiles,
        (fences, is_hasty): (bool, bool),
        file_count: &AtomicU64,
    ) -> Result<(DiskListing, KnownFiles), FileError> {
        match self
            .counted_call(
                peer,
                Request::ListChanges(known.number, fences, is_hasty),
                Bytes::new(),
                file_count,
            )
            .await?
        {
            (Reply::Changed(changes), _) => Ok(known.apply(changes)),
            _ => Err(FileError::Unreachable(peer.id.clone(), "it answered out of turn".into())),
        }
    }

    /// Names the files of `job` on `peer`, or the submissions and manifests of all jobs, without waiting for a sync. They can
    /// be read, but may not be durable.
    pub async fn names(&self, peer: &Peer, job: Option<&JobId>) -> Result<Vec<FileId>, FileError> {
        match self.call(peer, Request::Name(job.cloned()), Bytes::new()).await? {
            (Reply::Named(files), _) => Ok(files),
            _ => Err(FileError::Unreachable(peer.id.clone(), "it answered out of turn".into())),
        }
    }

    fn own(&self, peer: &Peer) -> Option<&BlobStore> {
        self.own.as_ref().filter(|blob_store| *blob_store.host() == peer.id)
    }

    async fn read_from(
        &self,
        peer: &Peer,
        id: &FileId,
        range: Range<u64>,
        hash: Hash,
    ) -> Result<Bytes, FileError> {
        let bytes = self.read_unchecked(peer, id, range).await?;
        if large::hash(&bytes).await == hash {
            return Ok(bytes);
        }
        // The check makes the holder mark its copy as damaged, so that the repairer replaces it.
        let _ = self.check(peer, id).await;
        Err(FileError::Refused(peer.id.clone(), BlobStoreError::Damaged))
    }

    /// The caller must check the hash of what it puts together.
    pub(super) async fn read_unchecked(
        &self,
        peer: &Peer,
        id: &FileId,
        range: Range<u64>,
    ) -> Result<Bytes, FileError> {
        let reader = self.load.as_ref().map(|load| load.as_reader_of(&peer.id)).unwrap_or_default();
        let bytes = match (self.own(peer), self.own.as_ref().zip(self.compressed_bytes.as_ref())) {
            (Some(blob_store), _) => blob_store.read(id, range).await.map_err(refused_by(peer))?,
            (None, None) => self.call(peer, Request::Read(id.clone(), range, reader), Bytes::new()).await?.1,
            (None, Some((blob_store, compressed_bytes))) => {
                let length = range.end.saturating_sub(range.start) as usize;
                let request = Request::Read(id.clone(), range, Reader::LastCopy);
                match self.counted_call(peer, request, Bytes::new(), compressed_bytes).await? {
                    (Reply::Compressed, bytes) => {
                        // What cannot be decompressed has the wrong length.
                        let work = async move { Ok(decompress(&bytes, length).unwrap_or_default().into()) };
                        blob_store.compute(work).await.map_err(refused_by(peer))?
                    }
                    (_, bytes) => bytes,
                }
            }
        };
        self.load.iter().for_each(|load| load.note_arrival(&peer.id, bytes.len()));
        Ok(bytes)
    }

    async fn order(&self, peer: &Peer, request: Request) -> Result<(), FileError> {
        self.call(peer, request, Bytes::new()).await.map(drop)
    }

    async fn call(&self, peer: &Peer, request: Request, payload: Bytes) -> Result<(Reply, Bytes), FileError> {
        self.counted_call(peer, request, payload, &AtomicU64::default()).await
    }

    async fn counted_call(
        &self,
        peer: &Peer,
        request: Request,
        payload: Bytes,
        count: &AtomicU64,
    ) -> Result<(Reply, Bytes), FileError> {
        let (message, payload, mut repeats) = (&(peer.id.clone(), self.limit, request), &payload, 0);
        loop {
            let (began_at, progress) = (Instant::now(), &Progress::new(count));
            let outcome = tokio::select! {
                biased;
                outcome = self.attempt(peer, message, payload, progress) => outcome,
                never = async { Box::pin(self.listen_for_echoes(peer, progress)).await } => match never {},
            };
            let lives = progress.echoed_at.lock().is_some_and(|at| at.elapsed() < HEARD_WITHIN);
            let may_repeat = lives && began_at.elapsed() >= PEER_TIMEOUT && repeats < REPEATS_MAX;
            match outcome {
                Err(FileError::Unreachable(_, why)) if may_repeat => {
                    tracing::info!("repeating a request to host {}, which lives: {why}", peer.id);
                    repeats += 1;
                }
                outcome => return outcome,
            }
        }
    }

    async fn listen_for_echoes(&self, peer: &Peer, of_request: &Progress<'_>) -> Infallible {
        let moved_bytes = || of_request.moved_bytes.lock().load(Relaxed);
        loop {
            let before = moved_bytes();
            sleep(ECHO_AFTER).await;
            if moved_bytes() == before && self.echoes(peer).await {
                *of_request.echoed_at.lock() = Some(Instant::now());
            }
        }
    }

    async fn attempt(
        &self,
        peer: &Peer,
        message: &Envelope,
        payload: &Bytes,
        progress: &Progress<'_>,
    ) -> Result<(Reply, Bytes), FileError> {
        let unreachable = |why: String| FileError::Unreachable(peer.id.clone(), why);
        loop {
            let idle = self.take_idle(peer);
            let reused = idle.is_some();
            let mut link = match idle {
                Some(link) => link,
                None => self.dial(peer).await.map_err(unreachable)?,
            };
            if matches!(message.2, Request::Echo) && link.sender.protocol() < TURNS_PROTOCOL {
                self.keep_idle(peer, link);
                return Err(unreachable("its release sends no echoes".into()));
            }
            link.sender.set_timeout(Some(PEER_TIMEOUT));
            link.receiver.set_timeout(Some(PEER_TIMEOUT));
            link.receiver.report_to(self.activity.clone());
            let asked_at = Instant::now();
            *progress.moved_bytes.lock() = link.sender.moved_bytes();
            let pause = || self.gives_way_to.as_ref()?.has_backlog().then_some(GIVE_WAY_FOR);
            match in_turn(&mut link, message, payload.clone(), &pause, progress).await {
                Ok((Reply::WrongHost, _)) => return Err(unreachable("another host has its address".into())),
                Ok((reply, bytes)) => {
                    self.keep_idle(peer, link);
                    return match reply {
                        Reply::Failed(error) => Err(refused_by(peer)(error)),
                        reply => Ok((reply, bytes)),
                    };
                }
                Err(why) => {
                    self.idle.lock().by_peer.remove(peer);
                    // If a reused connection fails at once, the peer has probably restarted, so a new
                    // connection is tried.
                    if !reused || asked_at.elapsed() >= PEER_TIMEOUT {
                        return Err(unreachable(why));
                    }
                }
            }
        }
    }

    async fn dial(&self, peer: &Peer) -> Result<Link, String> {
        let dialled = timeout(PEER_TIMEOUT, self.endpoint.dial(&peer.address, Purpose::Files)).await;
        let connection = dialled.map_err(|_| "no answer".to_owned())?.map_err(|error| error.to_string())?;
        let (sender, receiver) = connection.split();
        Ok(Link { sender, receiver, used_at: Instant::now() })
    }

    fn take_idle(&self, peer: &Peer) -> Option<Link> {
        let mut idle = self.idle.lock();
        let links = idle.by_peer.get_mut(peer)?;
        links.retain(|link| link.used_at.elapsed() < IDLE_LINK_AGE_MAX);
        links.pop()
    }

    fn keep_idle(&self, peer: &Peer, link: Link) {
        let mut idle = self.idle.lock();
        if !idle.by_peer.contains_key(peer) && idle.swept_at.is_none_or(|at| at.elapsed() >= SWEEPS_APART) {
            idle.swept_at = Some(Instant::now());
            idle.by_peer
                .retain(|_, links| links.iter().any(|link| link.used_at.elapsed() < IDLE_LINK_AGE_MAX));
        }
        let links = idle.by_peer.entry(peer.clone()).or_default();
        if links.len() < IDLE_LINKS_PER_PEER {
            links.push(Link { used_at: Instant::now(), ..link });
        }
    }
}

fn refused_by(peer: &Peer) -> impl Fn(BlobStoreError) -> FileError {
    |error| FileError::Refused(peer.id.clone(), error)
}

/// Makes a request once the peer has the memory for it.
async fn in_turn(
    link: &mut Link,
    message @ (host, _, request): &Envelope,
    payload: Bytes,
    pause: &(dyn Fn() -> Option<Duration> + Sync),
    progress: &Progress<'_>,
) -> Result<(Reply, Bytes), String> {
    let gives_turns = link.sender.protocol() >= TURNS_PROTOCOL;
    if let Some((used_for, job, bytes)) =
        request.turn().filter(|&(.., bytes)| gives_turns && bytes >= TURN_BYTES_MIN)
    {
        let question = (host.clone(), None, Request::Turn(used_for, job.clone(), bytes));
        loop {
            match round_trip(link, &question, Bytes::new(), pause, progress).await? {
                (Reply::Queued, _) => {}
                (Reply::Done, _) => break,
                refusal => return Ok(refusal),
            }
        }
    }
    round_trip(link, message, payload, pause, progress).await
}

async fn round_trip(
    link: &mut Link,
    message: &Envelope,
    payload: Bytes,
    pause: &(dyn Fn() -> Option<Duration> + Sync),
    progress: &Progress<'_>,
) -> Result<(Reply, Bytes), String> {
    link.sender.send_paced(message, payload, pause).await.map_err(|error| error.to_string())?;
    // The peer bounds its own waits for the disk, so its keepalives cannot go on for ever.
    loop {
        match link.receiver.receive(FILE_BYTES_MAX).await.map_err(|error| error.to_string())? {
            (Reply::Working, _) => {}
            (Reply::Progress(count), _) => _ = progress.count.fetch_max(count, Relaxed),
            answer => return Ok(answer),
        }
    }
}
