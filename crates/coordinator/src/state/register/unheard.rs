//! The disks that may have files although every known host has answered. No I/O.
//!
//! A host's id does not stand for its disk. A process with an empty folder may have the id of one that is only paused, and a
//! new leader has no session of the last one's spot hosts.
//!
//! Invariants:
//! - A host that has come back without its files counts as away while its former process may live, or while a spot host of an
//!   earlier term is unheard. Nothing is called lost meanwhile.
//! - Even then its former disk may only be unmounted. So no part of a saved step is removed until that host is forgotten.
//! - Both last only until the pool has been seen to lack nothing, and outlive the leader and the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::departures::SPOT_HOSTS_REMEMBERED_FOR;
use crate::state::register::register_id;
use crate::state::register::revision::Revision;
use crate::state::{JobEntry, Order, State};

/// The stable hosts that have come back without their files, each with the address of its former process while that may live.
pub(crate) type Replaced = BTreeMap<HostId, Option<Arc<str>>>;

#[derive(Default)]
pub(crate) struct Unheard {
    replaced: Replaced,
    /// Those that this term has found, even if they have been dropped since.
    found: BTreeSet<HostId>,
    /// When the last one was added.
    replaced_at: Option<Instant>,
    /// When the inventory began from which the jobs' copies were last counted.
    counted_as_of: Option<Instant>,
    /// The spot hosts that the adopted revision lists, and whose files this term has not seen.
    spot_hosts: BTreeSet<HostId>,
}

impl Unheard {
    pub fn adopt(&mut self, revision: &Revision) {
        self.replaced.retain(|id, _| self.found.contains(id));
        self.replaced.extend(revision.replaced.clone());
        self.spot_hosts.clone_from(&revision.spot_hosts);
        self.replaced_at = Some(Instant::now());
    }

    pub fn forget(&mut self, id: &HostId) {
        self.replaced.remove(id);
    }

    /// The hosts whose former disks may have what the pool lacks.
    pub fn replaced_hosts(&self) -> impl Iterator<Item = &HostId> {
        self.replaced.keys()
    }

    /// The former processes that may live.
    pub fn former_processes(&self) -> impl Iterator<Item = Peer> {
        self.replaced
            .iter()
            .filter_map(|(id, address)| Some(Peer { id: id.clone(), address: address.clone()? }))
    }
}

impl State {
    /// Call this before `peer` gets the session of its id.
    pub(in crate::state) fn note_process(&mut self, peer: &Peer, is_empty: bool) {
        if self.register.unheard.former_processes().any(|former| former == *peer) && !is_empty {
            self.register.unheard.forget(&peer.id);
        } else if is_empty && self.hosts.contains_key(&peer.id) {
            self.note_replaced(peer, true);
        }
    }

    /// A restored copy does not wait for its former process, since a whole pool may have moved from machines that are gone.
    fn note_replaced(&mut self, Peer { id, address }: &Peer, is_empty: bool) {
        let (head, unheard) = (&self.register.head, &mut self.register.unheard);
        if head.hosts().any(|listed| listed == id) {
            let former = unheard.replaced.entry(id.clone()).or_default();
            let listed = head.addresses.get(id).filter(|_| is_empty).cloned();
            *former = former.take().or(listed).filter(|former| former != address);
            unheard.found.insert(id.clone());
            unheard.replaced_at = Some(Instant::now());
        }
    }

    /// Takes in the hosts of an inventory of all jobs, after the revisions in it have been read.
    pub(super) fn note_heard(&mut self, inventory: &Inventory) {
        let revisions = inventory.files(&register_id());
        let holders = BTreeSet::from_iter(revisions.flat_map(|file| inventory.holders(file).intact));
        for (index, host) in inventory.hosts.iter().enumerate() {
            let id = &host.peer.id;
            self.register.unheard.spot_hosts.remove(id);
            // A host that has just joined the pool is listed before it has a revision.
            let is_new =
                self.register.has_quorum && self.hosts.get(id).is_none_or(|it| it.added_at.is_some());
            let is_own = host.is_sealed && holders.contains(&index);
            if !host.is_spot && !is_own && !is_new && !self.register.unheard.found.contains(id) {
                self.note_replaced(&host.peer, !holders.contains(&index));
            }
        }
    }

    /// No process of that host listens at that address any more.
    pub(super) fn note_gone(&mut self, Peer { id, address }: &Peer) {
        let former = self.register.unheard.replaced.get_mut(id);
        if former.and_then(|former| former.take_if(|it| it == address)).is_some() {
            self.order([Order::Repair]);
        }
    }

    /// The spot hosts of earlier terms are awaited for as long as their own leader would have remembered them.
    fn unheard_spot_hosts(&self) -> impl Iterator<Item = &HostId> {
        let are_awaited = self.began.elapsed() < SPOT_HOSTS_REMEMBERED_FOR;
        self.register.unheard.spot_hosts.iter().filter(move |_| are_awaited)
    }

    /// Whether this host counts as away, even if some process has its id.
    pub fn has_an_unheard_disk(&self, id: &HostId) -> bool {
        let former = self.register.unheard.replaced.get(id);
        former.is_some_and(|former| former.is_some() || self.unheard_spot_hosts().next().is_some())
    }

    /// Why a file may exist although no known host lists it, with what to do about that.
    pub fn unheard_disk(&self) -> Option<String> {
        if let Some(host) = self.contested_host() {
            Some(format!(
                "a second process calls itself {host} and may have one, so give each host an --id of its own"
            ))
        } else if let Some(Peer { id, address }) = self.register.unheard.former_processes().next() {
            Some(format!(
                "host {id} has come back without its files, and its former process at {address} may have one; bring that \
                 back, or stop {id} and forget it"
            ))
        } else if let Some(host) = self.unheard_spot_hosts().find(|id| !self.hosts.contains_key(id)) {
            Some(format!("the spot host {host} may have one, and has a minute to reach this server"))
        } else {
            (!self.register.has_quorum && self.register.number() == 0)
                .then(|| "the pool's hosts are not known yet".into())
        }
    }

    /// Call this with the inventory of each pass, before the pass counts the copies in it.
    pub(super) fn drop_unneeded_disks(&mut self, inventory: &Inventory) {
        let is_whole = |(id, JobEntry { record, live }): (&_, &JobEntry)| {
            let has_its_files = live.copies.as_ref().is_some_and(|(copies, _)| copies.lost.is_none());
            record.submission.desired_state == DesiredState::Delete
                || live.proven_step <= record.saved_step()
                    && !live.awaits_adoption
                    && self.register.doubt(id, record).is_none()
                    && (has_its_files || record.saved.is_none())
        };
        let Unheard { replaced, replaced_at, counted_as_of, .. } = &self.register.unheard;
        if !replaced.is_empty()
            && counted_as_of > replaced_at
            && self.has_confirmed_every_job()
            && self.jobs.iter().all(is_whole)
        {
            self.register.unheard.replaced.clear();
        }
        self.register.unheard.counted_as_of = Some(inventory.begun_at);
    }

    /// Gives the next revision what a later term needs to know of all this.
    pub(super) fn add_unheard(&self, revision: &mut Revision) {
        let address = |id: &HostId| {
            let present = self.session(id).map(|session| &session.info.peer.address);
            Some((id.clone(), present.or(self.register.head.addresses.get(id))?.clone()))
        };
        revision.addresses = revision.hosts().filter_map(address).collect();
        revision.replaced.clone_from(&self.register.unheard.replaced);
        let spot_hosts = self.hosts.iter().filter(|(_, host)| host.is_spot()).map(|(id, _)| id);
        revision.spot_hosts = spot_hosts.chain(self.unheard_spot_hosts()).cloned().collect();
    }
}
