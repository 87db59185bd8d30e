//! The state that a member's communicators share with its I/O tasks. A link is made once and never replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};

use super::uplink::Uplink;
use super::{Link, MeshError, MeshErrorKind, MeshOptions};

type Echo = Box<dyn Fn(usize) -> BoxFuture<'static, bool> + Send + Sync>;

pub(crate) struct Member {
    pub rank: usize,
    pub size: usize,
    pub options: MeshOptions,
    /// Holds the messages that the member sends to itself. It has no connection.
    loopback: Arc<Link>,
    pub uplink: Uplink,
    /// See [`Mesh::ask_for_echoes`](super::Mesh::ask_for_echoes).
    pub(super) echo: OnceLock<Echo>,
    state: Mutex<State>,
    /// The first thing that went wrong. It is set while `state` is locked.
    pub failure: SetOnce<MeshError>,
    /// The links that have failed singly, by peer. They are added while `state` is locked.
    pub broken: watch::Sender<BTreeMap<usize, Breach>>,
    /// Wakes the supervisor when a link is added or broken, or the mesh fails.
    pub(super) changed: Notify,
}

/// Why a link has ended while the mesh goes on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Breach {
    Failed(MeshErrorKind),
    Excluded,
}

#[derive(Default)]
struct State {
    links: BTreeMap<usize, Arc<Link>>,
    unstarted: Vec<Arc<Link>>,
    claimed_channels: BTreeSet<u8>,
    /// The ranks whose links outlast a failure that began elsewhere. It has this member's, or is empty.
    circle: BTreeSet<usize>,
    is_tolerant: bool,
}

impl Breach {
    pub fn error(self, peer: usize) -> MeshError {
        let kind = if let Self::Failed(kind) = self { kind } else { MeshErrorKind::Closed };
        MeshError { peer, kind }
    }
}

impl Member {
    pub fn new(rank: usize, size: usize, options: MeshOptions) -> Self {
        Self {
            rank,
            size,
            options,
            loopback: Arc::new(Link::new(rank, u64::MAX)),
            uplink: Uplink::default(),
            echo: OnceLock::new(),
            state: Mutex::default(),
            failure: SetOnce::new(),
            broken: watch::Sender::default(),
            changed: Notify::new(),
        }
    }

    /// The link to `peer`, which starts to open if this is the first need of it.
    pub fn link(&self, peer: usize) -> Result<Arc<Link>, MeshError> {
        assert!(peer < self.size, "rank {} has no peer {peer}", self.rank);
        let State { links, unstarted, circle, .. } = &mut *self.state.lock();
        if let Some(failure) = self.failure.get().filter(|_| !circle.contains(&peer)) {
            return Err(*failure);
        }
        if peer == self.rank {
            return Ok(self.loopback.clone());
        }
        let link = links.entry(peer).or_insert_with(|| {
            let link = Arc::new(Link::new(peer, self.options.unrequested_bytes_max));
            unstarted.push(link.clone());
            self.changed.notify_one();
            link
        });
        Ok(link.clone())
    }

    /// Starts to open the links to `peers`, and has them pinged when idle.
    pub fn open_links(&self, peers: impl IntoIterator<Item = usize>) {
        // A mesh that has failed says so to its communicators.
        peers.into_iter().map_while(|peer| self.link(peer).ok()).for_each(|link| link.keep_warm());
    }

    /// Fails the mesh, and returns its first failure, which may be an earlier one. A tolerant member loses only the link.
    pub fn fail(&self, error: MeshError) -> MeshError {
        let state = &mut *self.state.lock();
        let is_outage = !matches!(error.kind, MeshErrorKind::Protocol | MeshErrorKind::Overrun);
        if state.is_tolerant && is_outage && error.peer != self.rank && !self.failure.initialized() {
            return self.break_link(state, error.peer, Breach::Failed(error.kind));
        }
        if error.peer == self.rank || !self.failure.initialized() && state.circle.contains(&error.peer) {
            state.circle.clear();
        }
        self.end_links(state, error)
    }

    pub fn exclude(&self, peer: usize) {
        assert!(peer < self.size && peer != self.rank, "rank {} cannot exclude {peer}", self.rank);
        self.break_link(&mut self.state.lock(), peer, Breach::Excluded);
    }

    /// Returns the link's error. It keeps its first breach, unless its peer is excluded.
    fn break_link(&self, state: &mut State, peer: usize, breach: Breach) -> MeshError {
        state.links.entry(peer).or_insert_with(|| Arc::new(Link::new(peer, 0))).end();
        let known = self.broken.borrow().get(&peer).copied();
        let breach = known.filter(|_| breach != Breach::Excluded).unwrap_or(breach);
        if known != Some(breach) {
            self.broken.send_modify(|broken| _ = broken.insert(peer, breach));
            self.changed.notify_one();
        }
        breach.error(peer)
    }

    /// A member that stops being tolerant fails if any link is broken.
    pub fn set_tolerant(&self, is_tolerant: bool) {
        self.state.lock().is_tolerant = is_tolerant;
        let first = self.broken.borrow().first_key_value().map(|(&peer, breach)| breach.error(peer));
        first.into_iter().filter(|_| !is_tolerant).for_each(|error| _ = self.fail(error));
    }

    /// Fails the mesh as the loss of a member outside the circle would.
    pub fn cut_off(&self) {
        self.end_links(&self.state.lock(), MeshError { peer: self.rank, kind: MeshErrorKind::Closed });
    }

    fn end_links(&self, state: &State, error: MeshError) -> MeshError {
        let _ = self.failure.set(error);
        let outside =
            state.links.values().chain([&self.loopback]).filter(|link| !state.circle.contains(&link.peer));
        outside.chain(state.links.get(&error.peer)).for_each(|link| link.end());
        self.changed.notify_one();
        *self.failure.get().unwrap_or(&error)
    }

    pub fn set_circle(&self, others: impl IntoIterator<Item = usize>) {
        let state = &mut *self.state.lock();
        state.circle.extend(others.into_iter().chain([self.rank]).filter(|_| !self.failure.initialized()));
    }

    /// Whether the mesh's failure, if it has had one, has spared the link to `peer`.
    pub fn spares(&self, peer: usize) -> bool {
        self.state.lock().circle.contains(&peer) || !self.failure.initialized()
    }

    pub async fn close(&self) {
        let links = self.links();
        links.iter().for_each(|link| link.finish());
        let all_ended = async {
            for link in &links {
                link.ended().await;
            }
        };
        // A peer that does not answer has failed, and needs nothing from us.
        let _ = tokio::time::timeout(self.options.timeouts.silence(), all_ended).await;
    }

    pub fn links(&self) -> Vec<Arc<Link>> {
        self.state.lock().links.values().cloned().collect()
    }

    pub(super) fn take_unstarted(&self) -> Vec<Arc<Link>> {
        std::mem::take(&mut self.state.lock().unstarted)
    }

    pub(super) fn claim_channel(&self, channel: u8) {
        assert!(self.state.lock().claimed_channels.insert(channel), "channel {channel} was already taken");
    }
}
