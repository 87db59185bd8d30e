//! One revision of the register, as it is kept in the store and on every host's disk.
//!
//! Its size grows with the hosts, the users and the running jobs. Of the other jobs it lists a bounded number of changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_metastore::encode;

use crate::state::register::accounts::Accounts;
use crate::state::register::ballot::Rank;
use crate::state::register::job_list::JobList;
use crate::state::register::quarantine::Quarantine;
use crate::state::register::run::Run;
use crate::state::register::sharing::Sharing;
use crate::state::register::unheard::Replaced;

/// The id that revisions are filed under, which no job may have.
pub(crate) fn register_id() -> JobId {
    "_pool".parse().expect("a valid id")
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revision {
    /// 0 before the first.
    pub number: u64,
    /// See [`Rank::asks_for`].
    #[serde(default, skip_serializing_if = "is_zero")]
    pub asks_for: u64,
    /// The term that wrote the pool's first revision, or 0 if an earlier release did. Numbers order only revisions that have the
    /// same, and they begin again if a leader with an empty store takes the pool for a new one.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub origin: u128,
    /// A host that has this revision follows no server of an earlier protocol, which would drop orders from the register.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub oldest_leader: u32,
    /// The term that wrote it. Including this makes every term write at least one revision.
    pub term_id: u128,
    /// The stable hosts that were present, and so were sent this revision.
    pub present: BTreeSet<HostId>,
    pub away: BTreeSet<HostId>,
    /// For each set of voters whose majority it needs, the hosts in either list that are not in that set.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub non_voters: Vec<BTreeSet<HostId>>,
    /// Once this is confirmed, either of two voters may confirm its term's further revisions, so the next leader needs both.
    /// It is set where spot hosts let jobs go on with one stable host.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub one_of_two_will_do: bool,
    /// Where each stable host was last known to listen.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub addresses: BTreeMap<HostId, Arc<str>>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub replaced: Replaced,
    /// They have no vote, but may have copies.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub spot_hosts: BTreeSet<HostId>,
    /// The hosts of the first few racks, each with its rack.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub racks: BTreeMap<HostId, String>,
    /// The hosts that are draining, and so train nothing. Those in neither list are spot hosts.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub draining: BTreeSet<HostId>,
    /// The Unix time at which each was last told to drain, or to stop that. For a host that has left the pool, its drain ended then.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub drain_orders_ms: BTreeMap<HostId, u64>,
    /// The Unix time at which each draining spot host went, if it is away.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub departures_ms: BTreeMap<HostId, u64>,
    /// The jobs that may save steps without a new revision.
    pub running: BTreeMap<JobId, Run>,
    /// A hash of the records of all other jobs, which are *at rest*. `None` if it is not known.
    pub resting: Option<blake3::Hash>,
    /// The changes since the `checkpoint`.
    #[serde(default, skip_serializing_if = "JobList::is_empty")]
    pub jobs: JobList,
    /// Most hosts had this file before any revision named it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<FileId>,
    pub accounts: Accounts,
    /// Whether some are left out of `accounts`, because a checkpoint has had them. It is never unset.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_revocations: bool,
    #[serde(default, skip_serializing_if = "Quarantine::is_empty")]
    pub quarantine: Quarantine,
    #[serde(default, skip_serializing_if = "Sharing::is_empty")]
    pub sharing: Sharing,
    /// The ids under which a restore from the archive has begun and not ended.
    pub imports: BTreeSet<JobId>,
    /// For each of those, the latest step that its files may pass for, unless that is 0. Earlier releases have `None`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub import_steps: Option<BTreeMap<JobId, u64>>,
}

fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

impl Revision {
    /// Every host that it lists.
    pub fn hosts(&self) -> impl Iterator<Item = &HostId> {
        self.present.iter().chain(&self.away)
    }

    pub fn rank(&self) -> Rank {
        Rank { number: self.number, asks_for: self.asks_for }
    }

    pub fn to_file(&self) -> File {
        File::new(register_id(), self.number, self.asks_for, Kind::Register, encode(self).into())
    }
}
