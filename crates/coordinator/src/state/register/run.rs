//! What the register says of a running job, whose further steps it does not list.
//!
//! Invariant: whatever a leader has learned of a loss is kept here, and so outlives that leader and the store.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::record::{JobRecord, Saved};

/// Hosts, each with the incarnation that it had when it was chosen, if that was known.
pub(crate) type Witnesses = BTreeMap<HostId, Option<u64>>;

/// Which hosts know a job's newest step, and lower bounds for its record.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    /// Each of these has the manifest of a step before that step is committed.
    #[serde(rename = "scribes")]
    pub manifest_holders: Vec<HostId>,
    #[serde(rename = "card_version")]
    pub submission_version: u64,
    pub saved_step: u64,
    /// The generation whose commits the `witnesses` hold. It is 0 if a version without witnesses began the run.
    #[serde(default)]
    pub generation: u64,
    /// That generation's mesh, since a store that has gone back may give its number to another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mesh_id: Option<u128>,
    /// Each of these has a file for every commit after `floor`, before anybody learns of it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub witnesses: Witnesses,
    /// Whether the witnesses are too few to outlast a fault, so that every commit raises `floor` instead.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lists_every_commit: bool,
    /// The manifest of the newest step that is known to have been committed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<FileId>,
    /// No generation before this one can commit a step beyond `floor`, and neither can one before `generation`.
    #[serde(default)]
    pub fenced_below: u64,
    /// No revision before this one lists the run.
    #[serde(default)]
    pub first_revision: u64,
    /// The witnesses that a later leader found with a disk which has gone back. Once they are sent a revision they look whole.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty", alias = "old_holders")]
    pub old_witnesses: BTreeSet<HostId>,
    /// It passes from one generation to the next, and keeps the job listed while it has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<Doubt>,
}

impl Run {
    /// Before there were commit files, the manifests themselves showed the commits.
    pub fn witnesses_or_holders(&self) -> Witnesses {
        match self.generation {
            0 => self.manifest_holders.iter().map(|host| (host.clone(), None)).collect(),
            _ => self.witnesses.clone(),
        }
    }

    /// The newest commit of its generation on the disks, if that is beyond the floor and has not been given up.
    pub fn unread_commit<'a>(&self, job: &JobId, inventory: &'a Inventory) -> Option<&'a FileId> {
        let newest = inventory.commits(job).rfind(|file| file.generation == self.generation)?;
        let position = |file: &FileId| (file.step, file.generation);
        let is_beyond = Some(position(newest)) > self.floor.as_ref().map(position);
        (is_beyond && self.generation >= self.fenced_below).then_some(newest)
    }

    /// Whether a leader that finds this run is sure to learn of the order and the saved step of `record`.
    pub fn witnesses_record(&self, job: &JobId, record: &JobRecord, inventory: &Inventory) -> bool {
        let is_on_every_witness = |commit: &FileId| {
            let holders = inventory.holders(commit).intact;
            let has_it = |id: &HostId| holders.iter().any(|&host| inventory.hosts[host].peer.id == *id);
            (commit.step, commit.generation) == record.saved_position() && self.witnesses.keys().all(has_it)
        };
        let is_listed = self.floor.as_ref() == record.saved.as_ref().map(|saved| &saved.manifest);
        let is_committed = !self.lists_every_commit
            && self.generation >= self.fenced_below
            && inventory.commits(job).filter(|it| it.generation == self.generation).any(is_on_every_witness);
        self.submission_version == record.submission.version && (is_listed || is_committed)
    }

    /// The same for a step that no witness had room for. That leader must hear a stable holder of the run's manifests, and then
    /// adopts the step or waits for its files.
    pub fn leads_to_record(&self, record: &JobRecord, inventory: &Inventory) -> bool {
        let Some(Saved { manifest, .. }) = &record.saved else { return false };
        let holders = inventory.holders(manifest).intact.into_iter().map(|host| &inventory.hosts[host]);
        let holders = BTreeSet::from_iter(holders.filter(|host| !host.is_spot).map(|host| &host.peer.id));
        self.submission_version == record.submission.version
            && manifest.generation == self.generation
            && self.generation >= self.fenced_below
            && self.manifest_holders.iter().all(|id| holders.contains(id))
    }

    /// Takes in the witnesses that have restarted or lost files, for a `record` that is current. Each can vouch for the
    /// commits after it.
    pub fn renew_witnesses(&mut self, record: &JobRecord, inventory: &Inventory) {
        let found = |host| Some(inventory.host(host)?.continuity.incarnation);
        let renewed = self.witnesses.iter().map(|(host, listed)| (host.clone(), found(host).or(*listed)));
        let renewed = Witnesses::from_iter(renewed);
        if renewed != self.witnesses {
            self.witnesses = renewed;
            self.raise_floor(record.saved.as_ref().map(|saved| &saved.manifest));
        }
    }

    /// Takes in the saved step and the generation of a `record` that is current.
    pub fn follow(&mut self, record: &JobRecord) {
        self.raise_floor(record.saved.as_ref().map(|saved| &saved.manifest));
        if record.generation > self.generation {
            self.fenced_below = self.fenced_below.max(record.generation);
        }
    }

    pub fn raise_floor(&mut self, manifest: Option<&FileId>) {
        self.floor = self.floor.take().max(manifest.cloned());
    }
}

/// A step that was committed, and that only absent hosts can have. The job trains, but is not shown until it is there again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub step: u64,
    /// The hosts that were absent.
    pub holders: BTreeSet<HostId>,
}
