//! While a pool is being upgraded, each job uses the hosts of one protocol, since only those can form a mesh. No I/O.
//!
//! Invariants:
//! - A job moves to a later protocol once that gives it more hosts. It goes back only if it could not run otherwise.
//! - Two jobs never move for the sake of the same idle hosts.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::HostId;

use crate::policy::{Claim, Offer};
use crate::state::State;

/// The hosts of one protocol that suit a job.
#[derive(Clone, Copy, Default)]
struct Supply {
    all: usize,
    own: usize,
    idle: usize,
}

impl State {
    /// Whether those of `hosts` that are connected could form a mesh.
    pub fn have_one_protocol<'a>(&self, hosts: impl IntoIterator<Item = &'a HostId>) -> bool {
        let mut protocols = hosts.into_iter().filter_map(|id| self.protocol_of(id));
        let first = protocols.next();
        protocols.all(|protocol| Some(protocol) == first)
    }

    /// Whether the connected hosts differ in their protocols.
    pub fn is_being_upgraded(&self) -> bool {
        BTreeSet::from_iter(self.hosts.values().filter_map(|host| Some(host.session.as_ref()?.protocol)))
            .len()
            > 1
    }

    fn protocol_of(&self, host: &HostId) -> Option<u32> {
        Some(self.session(host)?.protocol)
    }

    /// Chooses each job's protocol, and has its claim avoid the other hosts.
    pub(super) fn keep_to_one_protocol(&mut self, claims: &mut [Claim], offers: &[Offer]) {
        if !self.is_being_upgraded() {
            return self.jobs.values_mut().for_each(|entry| entry.live.protocol = None);
        }
        let held = BTreeSet::from_iter(claims.iter().flat_map(|claim| claim.held.clone()));
        let mut promised = BTreeMap::<u32, usize>::new();
        for claim in claims {
            let (live, mut supplies) = (&self.jobs[&claim.id].live, BTreeMap::<u32, Supply>::new());
            for offer in offers.iter().filter(|offer| !claim.avoid.contains(&offer.id)) {
                let is_own = claim.held.binary_search(&offer.id).is_ok();
                let suits = is_own || offer.memory_bytes >= live.memory_need.bytes(offer.threads);
                let Some(protocol) = self.protocol_of(&offer.id).filter(|_| suits) else { continue };
                let supply = supplies.entry(protocol).or_default();
                supply.all += 1;
                supply.own += usize::from(is_own);
                supply.idle += usize::from(offer.backoff.is_none() && !held.contains(&offer.id));
            }
            for (protocol, supply) in &mut supplies {
                supply.idle = supply.idle.saturating_sub(promised.get(protocol).copied().unwrap_or(0));
            }
            let oldest_held = claim.held.iter().filter_map(|id| self.protocol_of(id)).min();
            let current = oldest_held.map(|oldest| live.protocol.unwrap_or(oldest));
            let (needed, wanted) =
                (live.hosts_needed.max(claim.job.min_hosts()), claim.job.spec.hosts.unwrap_or(0));
            let wanted = wanted.max(needed);
            let Some(chosen) = choose(&supplies, current, needed, wanted) else {
                claim.avoid = offers.iter().map(|offer| offer.id.clone()).collect();
                continue;
            };
            let Supply { own, idle, .. } = supplies[&chosen];
            if own + idle >= needed {
                *promised.entry(chosen).or_default() += idle.min(wanted.saturating_sub(own));
            }
            let is_other = |id: &HostId| self.protocol_of(id) != Some(chosen);
            claim.held.retain(|id| !is_other(id));
            claim.avoid.extend(offers.iter().map(|offer| offer.id.clone()).filter(is_other));
            self.job(&claim.id).live.protocol = Some(chosen);
        }
    }
}

/// A job that can run on none of the `supplies` now waits for its turn at the largest.
fn choose(
    supplies: &BTreeMap<u32, Supply>,
    current: Option<u32>,
    needed: usize,
    wanted: usize,
) -> Option<u32> {
    let hosts = |supply: &Supply| Some(wanted.min(supply.own + supply.idle)).filter(|&hosts| hosts >= needed);
    let oldest = current.filter(|protocol| supplies.get(protocol).and_then(hosts).is_some()).unwrap_or(0);
    let merit = |&(&protocol, supply): &(&u32, &Supply)| {
        (hosts(supply), hosts(supply).map_or(supply.all, |_| 0), Some(protocol) == current)
    };
    supplies.range(oldest..).max_by_key(merit).map(|(&protocol, _)| protocol)
}
