//! The state that a member's communicators share with its I/O tasks. A link is made once and never replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Link, MeshError, MeshOptions};

pub(crate) struct Member {
    pub rank: usize,
    pub size: usize,
    pub options: MeshOptions,
    /// Holds the messages that the member sends to itself. It has no connection.
    loopback: Arc<Link>,
    state: Mutex<State>,
    /// Wakes the supervisor when a link is added or the mesh fails.
    pub(super) changed: Notify,
}

#[derive(Default)]
struct State {
    links: BTreeMap<usize, Arc<Link>>,
    unstarted: Vec<Arc<Link>>,
    claimed_channels: BTreeSet<u8>,
    failure: Option<MeshError>,
}

impl Member {
    pub fn new(rank: usize, size: usize, options: MeshOptions) -> Self {
        Self {
            rank,
            size,
            options,
            loopback: Arc::new(Link::new(rank, u64::MAX)),
            state: Mutex::default(),
            changed: Notify::new(),
        }
    }

    /// The link to `peer`, which starts to open if this is the first need of it.
    pub fn link(&self, peer: usize) -> Result<Arc<Link>, MeshError> {
        assert!(peer < self.size, "rank {} has no peer {peer}", self.rank);
        let State { links, unstarted, failure, .. } = &mut *self.state.lock();
        if let Some(failure) = failure {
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

    /// Fails the mesh, and returns its first failure, which may be an earlier one.
    pub fn fail(&self, error: MeshError) -> MeshError {
        let mut state = self.state.lock();
        let first = *state.failure.get_or_insert(error);
        state.links.values().chain([&self.loopback]).for_each(|link| link.end());
        self.changed.notify_one();
        first
    }

    pub(super) fn has_failed(&self) -> bool {
        self.state.lock().failure.is_some()
    }

    pub(super) fn links(&self) -> Vec<Arc<Link>> {
        self.state.lock().links.values().cloned().collect()
    }

    pub(super) fn take_unstarted(&self) -> Vec<Arc<Link>> {
        std::mem::take(&mut self.state.lock().unstarted)
    }

    pub(super) fn claim_channel(&self, channel: u8) {
        assert!(self.state.lock().claimed_channels.insert(channel), "channel {channel} was already taken");
    }
}
