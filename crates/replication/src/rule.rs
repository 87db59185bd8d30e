//! What "enough copies" means, for saving, repair, drains, notices, forks and imports alike.
//!
//! Invariants:
//! - A further holder never makes a file less safe.
//! - No host is released while it may have a last good copy that a connected host could take, whatever its deadline. If only an
//!   absent host could, it is not released before its deadline.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::{Site, stable_copies_owed};

/// A host that waits only for further copies is let go this long before its deadline. That covers one more inventory and its exit.
const TIME_TO_EXIT: Duration = Duration::from_secs(2);

/// What the holders of a file must offer together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rule {
    /// How many hosts.
    pub copies: usize,
    /// How many failure domains.
    pub racks: usize,
    /// How many of the hosts are stable. One fault can take all spot hosts.
    pub stable_copies: usize,
}

/// What a file lacks on the hosts that stay. The worst is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Risk {
    /// None of them has it.
    Lost,
    /// Its last stable holder is leaving.
    LeftOnSpotHosts,
    /// Their copies may have damage that nobody has found.
    Unconfirmed,
    /// They are too few for its rule.
    Short,
    /// It could be placed more safely, or has a damaged copy besides.
    Misplaced,
}

impl Rule {
    /// That for so many `copies` in a pool of so many `stable_hosts`.
    pub fn new(copies: usize, stable_hosts: usize) -> Self {
        Self { copies, racks: 1, stable_copies: stable_copies_owed(copies, stable_hosts) }
    }

    /// What a pool with plenty of stable hosts would owe. Owners are told of any file that has less.
    pub fn in_full(copies: usize) -> Self {
        Self::new(copies, usize::MAX)
    }

    /// For where no stable host can be had.
    pub fn on_any_hosts(copies: usize) -> Self {
        Self { copies, racks: 1, stable_copies: 0 }
    }

    /// The same, in so many failure domains.
    pub fn in_racks(self, racks: usize) -> Self {
        Self { racks, ..self }
    }

    /// Whether these different `holders` are enough. It looks at no more of them than it must.
    pub fn is_met_by<'a>(self, holders: impl IntoIterator<Item = Site<'a>>) -> bool {
        let (mut racks, mut stable) = (BTreeSet::new(), 0);
        holders.into_iter().zip(1..).any(|(site, count)| {
            racks.extend((self.racks > 1).then_some(site.domain));
            stable += usize::from(!site.is_spot);
            count >= self.copies && racks.len().max(1) >= self.racks && stable >= self.stable_copies
        })
    }

    /// What would become of a file if only its `staying` holders were left. It asks whether one of their copies `is_confirmed`.
    pub fn risk(
        self,
        staying: &[Site<'_>],
        has_stable_leaver: bool,
        is_confirmed: impl FnOnce() -> bool,
    ) -> Option<Risk> {
        if staying.is_empty() {
            Some(Risk::Lost)
        } else if has_stable_leaver && self.stable_copies > 0 && staying.iter().all(|site| site.is_spot) {
            Some(Risk::LeftOnSpotHosts)
        } else if (has_stable_leaver || !planted(Bug::TrustsASpotHostsPartner)) && !is_confirmed() {
            Some(Risk::Unconfirmed)
        } else {
            (!self.is_met_by(staying.iter().copied())).then_some(Risk::Short)
        }
    }
}

impl Risk {
    /// Whether the leavers are known to have the last copy that counts.
    pub fn is_of_a_last_copy(self) -> bool {
        self <= Self::LeftOnSpotHosts
    }
}

/// The worst risk that each host's release would bring, by one inventory.
#[derive(Default)]
pub struct Releases {
    risks: BTreeMap<HostId, Risk>,
    held: BTreeSet<HostId>,
}

impl Releases {
    /// Takes in a file that these `holders` have.
    pub fn note(&mut self, holders: impl IntoIterator<Item = HostId>, risk: Risk) {
        for host in holders {
            self.risks.entry(host).and_modify(|worst| *worst = risk.min(*worst)).or_insert(risk);
        }
    }

    /// Takes in that these `holders` have a file which only a host that is away could make safe.
    pub fn hold_until_their_deadlines(&mut self, holders: impl IntoIterator<Item = HostId>) {
        self.held.extend(holders);
    }

    /// Whether `host` may go. A notice has a `deadline`, and a drain has none.
    pub fn may_release(&self, host: &HostId, deadline: Option<Instant>, now: Instant) -> bool {
        let is_out_of_time = deadline.is_some_and(|at| now + TIME_TO_EXIT >= at);
        self.risks.get(host).is_none_or(|&risk| is_out_of_time && risk > Risk::Unconfirmed)
            && (!self.held.contains(host) || deadline.is_some_and(|at| now >= at))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trimtab_checkpoint::saved::{count_copies, repair_targets};

    use super::*;

    fn sites() -> impl Strategy<Value = Vec<Site<'static>>> {
        let site = (prop::sample::select(&["a", "b", "c"][..]), any::<bool>());
        prop::collection::vec(site.prop_map(|(domain, is_spot)| Site { domain, is_spot }), 0..8)
    }

    proptest! {
        #[test]
        fn a_further_holder_never_raises_the_risk(
            sites in sites(), copies in 1..5_usize, stable_hosts in 0..5_usize, racks in 1..4_usize, flags: [bool; 2],
        ) {
            let rule = Rule::new(copies, stable_hosts).in_racks(racks);
            let risk = |count| rule.risk(&sites[..count], flags[0], || flags[1]).unwrap_or(Risk::Misplaced);
            prop_assert!((0..=sites.len()).map(risk).is_sorted());
        }

        #[test]
        fn what_owners_are_shown_agrees_with_the_full_rule(sites in sites(), copies in 1..5_usize) {
            let is_shown_whole = count_copies(&sites) >= copies && sites.iter().any(|site| !site.is_spot);
            prop_assert_eq!(Rule::in_full(copies).is_met_by(sites), is_shown_whole);
        }

        #[test]
        fn placement_meets_the_rule_whenever_the_pool_could(sites in sites(), copies in 1..5_usize, racks in 1..4_usize) {
            let stable_hosts = sites.iter().filter(|site| !site.is_spot).count();
            let rule = Rule::new(copies, stable_hosts).in_racks(racks.min(copies));
            let chosen = repair_targets(&sites, &[], |_| true, copies).into_iter().map(|it| sites[it]);
            prop_assert_eq!(rule.is_met_by(chosen), rule.is_met_by(sites.iter().copied()));
        }

        #[test]
        fn no_deadline_releases_a_host_that_may_have_the_last_good_copy(
            staying in sites(), copies in 1..5_usize, is_confirmed: bool, has_deadline: bool, is_stable: bool,
        ) {
            let (host, now, rule) = ("h".parse::<HostId>().unwrap(), Instant::now(), Rule::in_full(copies));
            let mut releases = Releases::default();
            rule.risk(&staying, is_stable, || is_confirmed).into_iter().for_each(|risk| releases.note([host.clone()], risk));
            let is_safe = staying.iter().any(|site| !site.is_spot || !is_stable) && is_confirmed;
            let may_go = is_safe && (has_deadline || rule.is_met_by(staying));
            prop_assert_eq!(releases.may_release(&host, has_deadline.then_some(now), now), may_go);
        }
    }
}
