//! The hosts that have joined a job since its saved step.
//!
//! Finished work outlives its generation, so a host may help compute a step although no generation with it saves one.
//!
//! Invariant: before a generation is started, the saved manifest lists each of its hosts as a contributor, or the job's record
//! does as a newcomer. The next manifest has both. A successor trains before that, so the leader remembers one that it drops.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::saved::Contribution;

/// A record must stay short enough for the store, however many hosts come and go while no step is saved.
const NEWCOMERS_MAX: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Newcomers {
    after_step: u64,
    /// How often each had been found faulty when it first joined.
    hosts: BTreeMap<HostId, u32>,
}

impl Newcomers {
    /// The same with `joined`, each with its count of findings. If they are too many, those go that `cannot_be_found` faulty.
    pub fn with(
        &self,
        saved_step: u64,
        joined: impl Iterator<Item = (HostId, u32)>,
        cannot_be_found: impl Fn(&HostId) -> bool,
    ) -> Self {
        let mut hosts = self.hosts.clone();
        if hosts.len() > NEWCOMERS_MAX {
            hosts.retain(|id, _| !cannot_be_found(id));
        }
        joined.for_each(|(id, count)| _ = hosts.entry(id).or_insert(count));
        Self { after_step: if hosts.is_empty() { 0 } else { saved_step }, hosts }
    }

    pub fn has(&self, host: &HostId) -> bool {
        self.hosts.contains_key(host)
    }

    pub fn is_empty(&self) -> bool {
        self.hosts.is_empty()
    }

    /// Whether the manifest of `saved_step` lists them all.
    pub fn are_listed_by(&self, saved_step: u64) -> bool {
        self.after_step < saved_step
    }

    /// What the manifest that follows `after_step` is to say of them.
    pub fn contributions(&self, after_step: u64) -> BTreeMap<HostId, Contribution> {
        let contribution = |times_quarantined| Contribution { after_step, times_quarantined };
        self.hosts.iter().map(|(id, &count)| (id.clone(), contribution(count))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::JobRecord;
    use crate::record::tests::record_at;

    #[test]
    fn a_newcomer_keeps_its_first_count_until_a_step_is_saved_or_a_finding_discards_its_work() {
        let (mut record, [a, b]) = (record_at(7), ["a", "b"].map(|name| name.parse::<HostId>().unwrap()));
        for joined in [vec![(a.clone(), 0)], vec![(a.clone(), 1), (b.clone(), 0)]] {
            record.newcomers = record.newcomers.with(7, joined.into_iter(), |_| false);
        }
        let joined = Contribution { after_step: 7, times_quarantined: 0 };
        assert_eq!(record.clone().bounded().newcomers.contributions(7), [(a, joined), (b, joined)].into());

        assert!(record.fenced_and_accusing(&Default::default()).newcomers.is_empty());
        assert!(JobRecord { saved: record_at(8).saved, ..record }.bounded().newcomers.is_empty());
    }
}
