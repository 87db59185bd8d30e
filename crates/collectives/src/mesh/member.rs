//! The state that a member's lanes share with its I/O tasks. A link is made once and never replaced.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Link, Mesh, MeshError, MeshOptions};

pub(crate) struct Member {
    pub rank: usize,
    pub size: usize,
    pub options: MeshOptions,
    state: Mutex<State>,
    /// Wakes the supervisor when a link is added or the mesh fails.
    pub(super) changed: Notify,
}

#[derive(Default)]
struct State {
    links: BTreeMap<usize, Arc<Link>>,
    unstarted: Vec<Arc<Link>>,
    claimed_lanes: [bool; Mesh::LANES],
    failure: Option<MeshError>,
}

impl Member {
    pub fn new(rank: usize, size: usize, options: MeshOptions) -> Self {
        Self { rank, size, options, state: Mutex::default(), changed: Notify::new() }
    }

    /// The link to `peer`, which starts to open if this is the first need of it.
    pub fn link(&self, peer: usize) -> Result<Arc<Link>, MeshError> {
        assert!(peer < self.size && peer != self.rank, "rank {} has no peer {peer}", self.rank);
        let State { links, unstarted, failure, .. } = &mut *self.state.lock();
        if let Some(failure) = failure {
            return Err(*failure);
        }
        let link = links.entry(peer).or_insert_with(|| {
            let link = Arc::new(Link::new(peer));
            unstarted.push(link.clone());
            self.changed.notify_one();
            link
        });
        Ok(link.clone())
    }

    /// Starts to open the links to `peers`, and has them pinged when idle.
    pub fn open_links(&self, peers: impl IntoIterator<Item = usize>) {
        // A mesh that has failed says so to its lanes.
        peers.into_iter().map_while(|peer| self.link(peer).ok()).for_each(|link| link.keep_warm());
    }

    /// Fails the mesh, and returns its first failure, which may be an earlier one.
    pub fn fail(&self, error: MeshError) -> MeshError {
        let mut state = self.state.lock();
        let first = *state.failure.get_or_insert(error);
        state.links.values().for_each(|link| link.end());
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

    pub(crate) fn claim_lane(&self, index: usize) {
        let taken = std::mem::replace(&mut self.state.lock().claimed_lanes[index], true);
        assert!(!taken, "lane {index} was already taken");
    }
}
