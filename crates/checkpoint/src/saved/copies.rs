//! Decides which hosts store the copies of a file. A *site* is a host that could take one.
//!
//! Invariants:
//! - The copies of a file are on different hosts, and in as many failure domains as possible.
//! - All spot hosts may vanish at once, so together they count for one copy at most. The others, and always at least one, are on
//!   stable hosts as far as there are any. A file may need more holders than `copies` to meet both rules.
//! - Hosts form few distinct copysets. Data is lost only if a whole copyset fails, so few combinations of
//!   failures lose any (Cidon et al., "Copysets", 2013).
//! - Copysets lie within blocks of ranks whose width is a power of two, so adding or removing a host changes
//!   few of them.

use std::collections::{BTreeMap, BTreeSet};

/// A host that could take a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Site<'a> {
    /// Its rack or machine.
    pub domain: &'a str,
    /// Whether it can vanish with its disk, together with all others that can.
    pub is_spot: bool,
}

/// How well a set of holders protects a file. No count goes above what is wanted.
#[derive(Clone, Debug)]
pub struct Spread<'a> {
    copies: usize,
    hosts: usize,
    stable_hosts: usize,
    domains: BTreeSet<&'a str>,
}

impl<'a> Spread<'a> {
    /// That of different `holders`, for a file that should have so many `copies`.
    pub fn of(holders: impl IntoIterator<Item = Site<'a>>, copies: usize) -> Self {
        let mut spread = Self { copies, hosts: 0, stable_hosts: 0, domains: BTreeSet::new() };
        holders.into_iter().for_each(|site| spread.add(site));
        spread
    }

    /// Whether this is in no way less safe than `other`.
    pub fn covers(&self, other: &Self) -> bool {
        self.hosts >= other.hosts
            && self.stable_hosts >= other.stable_hosts
            && self.domains.len() >= other.domains.len()
    }

    /// Whether the file lacks something that a copy on this further `site` would give it.
    pub fn gains_from(&self, site: Site<'_>) -> bool {
        self.hosts < self.copies || self.gains_a_domain(site) || self.gains_a_stable_host(site)
    }

    fn is_complete(&self) -> bool {
        self.domains.len() == self.copies && !self.lacks_a_stable_host()
    }

    fn lacks_a_stable_host(&self) -> bool {
        self.stable_hosts < stable_copies(self.copies)
    }

    /// Whether it lacks a copy on a stable host, and this further `site` is one.
    pub fn gains_a_stable_host(&self, site: Site<'_>) -> bool {
        !site.is_spot && self.lacks_a_stable_host()
    }

    fn gains_a_domain(&self, site: Site<'_>) -> bool {
        self.domains.len() < self.copies && !self.domains.contains(site.domain)
    }

    /// Takes in a further holder.
    pub fn add(&mut self, site: Site<'a>) {
        self.hosts = self.copies.min(self.hosts + 1);
        self.stable_hosts += usize::from(self.gains_a_stable_host(site));
        if self.gains_a_domain(site) {
            self.domains.insert(site.domain);
        }
    }
}

/// How many copies different `holders` count for.
pub fn count_copies(holders: &[Site<'_>]) -> usize {
    let stable = holders.iter().filter(|site| !site.is_spot).count();
    holders.len().min(stable + 1)
}

/// How many of a file's `copies` belong on stable hosts.
fn stable_copies(copies: usize) -> usize {
    copies.saturating_sub(1).max(1)
}

/// How many of them must lie there in a pool of so many `stable_hosts`, however unfit those are. Nothing is saved with fewer.
pub fn stable_copies_owed(copies: usize, stable_hosts: usize) -> usize {
    stable_copies(copies).min(stable_hosts).max(1)
}

/// For each of the first `members` sites, the sites that hold its files, itself first.
///
/// The other sites take a copy only where no member could add a domain, or a host. The stable copies of
/// spot hosts, however, are spread evenly over all stable sites. A set is shorter than `copies` only if there are too few sites.
pub fn copysets(sites: &[Site<'_>], members: usize, copies: usize) -> Vec<Vec<usize>> {
    copysets_beside(sites, copies, &vec![Vec::new(); members])
}

/// For each member, `count` copysets with different partners, as far as there are any. The first is that of [`copysets`].
///
/// A lost host's state can then be read, and copied again, over so many links at once. The price is that as many times
/// more combinations of simultaneous failures lose data.
pub fn scattered_copysets(
    sites: &[Site<'_>],
    members: usize,
    copies: usize,
    count: usize,
) -> Vec<Vec<Vec<usize>>> {
    let mut scattered = vec![Vec::new(); members];
    for _ in 0..count {
        let sets = copysets_beside(sites, copies, &scattered);
        scattered.iter_mut().zip(sets).for_each(|(earlier, set)| earlier.push(set));
    }
    scattered
}

/// One more copyset for each member, beside the `earlier` ones that it has.
fn copysets_beside(sites: &[Site<'_>], copies: usize, earlier: &[Vec<Vec<usize>>]) -> Vec<Vec<usize>> {
    let members = earlier.len();
    let mut sets: Vec<Vec<usize>> = vec![Vec::new(); members];
    let mut loads = Loads::new(sites, members);
    let (mut stride, mut block_end) = (1, 0);
    for founder in 0..members {
        if founder == block_end {
            stride = 1 << ((members - founder) / copies).max(1).ilog2();
            block_end += stride * copies;
        }
        if !sets[founder].is_empty() {
            continue;
        }
        let (mut set, mut spread) = (vec![founder], Spread::of([sites[founder]], copies));
        while !spread.is_complete() {
            // Hosts with adjacent names often share a switch or a rack, even if their failure domains do not
            // say so.
            let far_away = (founder + set.len() * stride + earlier[founder].len()) % sites.len();
            let times_met = |site: usize| earlier[founder].iter().filter(|set| set.contains(&site)).count();
            let preference = |&site: &usize| {
                let adds_stable = spread.gains_a_stable_host(sites[site]);
                let is_last_resort = site >= members && !(adds_stable && sites[founder].is_spot);
                let distance = (site + sites.len() - far_away) % sites.len();
                (
                    !adds_stable,
                    !spread.gains_a_domain(sites[site]),
                    is_last_resort,
                    loads.by_site[site],
                    times_met(site),
                    distance,
                )
            };
            let mut shortlist = Vec::new();
            for class in &loads.classes {
                let adds_a_domain = class.domains.values().any(|&site| spread.gains_a_domain(site));
                let is_open = |site: &usize| {
                    !set.contains(site) && spread.gains_a_domain(sites[*site]) == adds_a_domain
                };
                // They all help, or none does.
                for site in class
                    .emptiest_from(far_away)
                    .filter(is_open)
                    .take_while(|&it| spread.gains_from(sites[it]))
                {
                    shortlist.push(site);
                    if times_met(site) == 0 {
                        break;
                    }
                }
            }
            let Some(best) = shortlist.into_iter().min_by_key(preference) else { break };
            spread.add(sites[best]);
            set.push(best);
        }
        // The others may do with fewer holders than a set that is longer than `copies`.
        let sharers = if set.len() > copies { 1 } else { set.len() };
        for (place, &site) in set.iter().enumerate().take(sharers) {
            if site < members && sets[site].is_empty() {
                sets[site] = [&set[place..], &set[..place]].concat();
                set.iter().for_each(|&holder| loads.add_to(holder));
            }
        }
    }
    sets
}

/// How many copysets each site is in, kept so that choosing a partner looks at few sites.
struct Loads<'a> {
    by_site: Vec<usize>,
    class_of: Vec<usize>,
    classes: Vec<Class<'a>>,
}

/// Sites that are alike in being spot and in being members. A large domain has classes of its own, since it would take long to pass over.
#[derive(Default)]
struct Class<'a> {
    /// One site of each.
    domains: BTreeMap<&'a str, Site<'a>>,
    by_load: BTreeMap<usize, BTreeSet<usize>>,
}

impl<'a> Loads<'a> {
    fn new(sites: &[Site<'a>], members: usize) -> Self {
        let (mut sizes, mut numbers) = (BTreeMap::<&str, usize>::new(), BTreeMap::new());
        sites.iter().for_each(|site| *sizes.entry(site.domain).or_default() += 1);
        let mut loads = Self { by_site: vec![0; sites.len()], class_of: Vec::new(), classes: Vec::new() };
        for (index, &site) in sites.iter().enumerate() {
            let (large_domain, next) =
                (Some(site.domain).filter(|it| sizes[it] > sites.len().isqrt()), numbers.len());
            let number = *numbers.entry((site.is_spot, index < members, large_domain)).or_insert(next);
            loads.classes.resize_with(numbers.len(), Class::default);
            loads.class_of.push(number);
            loads.classes[number].domains.insert(site.domain, site);
            loads.classes[number].by_load.entry(0).or_default().insert(index);
        }
        loads
    }

    fn add_to(&mut self, site: usize) {
        let (load, by_load) = (self.by_site[site], &mut self.classes[self.class_of[site]].by_load);
        if by_load.get_mut(&load).is_some_and(|sites| sites.remove(&site) && sites.is_empty()) {
            by_load.remove(&load);
        }
        by_load.entry(load + 1).or_default().insert(site);
        self.by_site[site] += 1;
    }
}

impl Class<'_> {
    /// Those with equal loads come in turn from the site `first`.
    fn emptiest_from(&self, first: usize) -> impl Iterator<Item = usize> {
        self.by_load.values().flat_map(move |sites| sites.range(first..).chain(sites.range(..first))).copied()
    }
}

/// Chooses the sites that should receive a file which `holders` have, to make it as safe as it should be. There are
/// none exactly if no writable site would make it safer.
///
/// `writable` says which sites can take it. Sites are tried in order from the first holder, so that files
/// which shared their hosts before a loss share them after it.
pub fn repair_targets(
    sites: &[Site<'_>],
    holders: &[usize],
    writable: impl Fn(usize) -> bool,
    copies: usize,
) -> Vec<usize> {
    let start = holders.first().copied().unwrap_or(0);
    let mut spread = Spread::of(holders.iter().map(|&site| sites[site]), copies);
    let mut targets = Vec::new();
    // Sites that serve both rules come first, so that no more copies are made than must be.
    for (must_add_stable, must_add_domain) in [(true, true), (true, false), (false, true), (false, false)] {
        for index in (start..sites.len()).chain(0..start) {
            if spread.is_complete() {
                return targets;
            }
            let site = sites[index];
            let helps = spread.gains_from(site)
                && (!must_add_stable || spread.gains_a_stable_host(site))
                && (!must_add_domain || spread.gains_a_domain(site));
            if helps && !holders.contains(&index) && !targets.contains(&index) && writable(index) {
                spread.add(site);
                targets.push(index);
            }
        }
    }
    targets
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sites(domains: &[String]) -> Vec<Site<'_>> {
        domains.iter().map(|domain| Site { domain, is_spot: false }).collect()
    }

    fn assert_safe(domains: &[String], set: &[usize], copies: usize) {
        let distinct = |sites: &mut dyn Iterator<Item = usize>| {
            sites.map(|site| &domains[site]).collect::<BTreeSet<_>>().len()
        };
        assert_eq!(set.iter().collect::<BTreeSet<_>>().len(), set.len());
        assert!(set.len() >= copies.min(domains.len()));
        assert!(distinct(&mut set.iter().copied()) >= copies.min(distinct(&mut (0..domains.len()))));
    }

    #[test]
    fn an_even_count_of_machines_forms_fixed_pairs() {
        let domains: Vec<String> = (0..128).map(|machine| machine.to_string()).collect();
        let sets = copysets(&sites(&domains), 128, 2);
        assert!(sets.iter().enumerate().all(|(host, set)| *set == [host, host ^ 64]));
    }

    #[test]
    fn scattered_copies_go_to_different_partners_and_load_them_evenly() {
        for count in (8..=33).chain([127, 128]) {
            let domains: Vec<String> = (0..count).map(|machine| machine.to_string()).collect();
            let mut shares = vec![0; count];
            for sets in scattered_copysets(&sites(&domains), count, 2, 4) {
                sets.iter().for_each(|set| assert_safe(&domains, set, 2));
                sets.iter().for_each(|set| shares[set[1]] += 1);
                assert!(BTreeSet::from_iter(sets.iter().map(|set| set[1])).len() >= 3, "{count}: {sets:?}");
            }
            assert!(shares.iter().all(|&shares| shares <= 6), "{shares:?}");
        }
    }

    #[test]
    fn losing_the_last_machine_parts_few_partners() {
        let domains: Vec<String> = (0..1000).map(|machine| machine.to_string()).collect();
        for count in (290..=300).chain(994..=1000) {
            let [before, after] =
                [count, count - 1].map(|count| copysets(&sites(&domains[..count]), count, 2));
            assert!(
                before.iter().zip(&after).filter(|(old, new)| old != new).count() <= 8,
                "{count} machines"
            );
        }
    }

    #[test]
    fn stable_hosts_share_the_copies_of_spot_hosts_evenly_whether_or_not_they_train() {
        let domains: Vec<String> = (0..130).map(|machine| machine.to_string()).collect();
        let (mut sites, stable) = (sites(&domains), [0, 1, 128, 129]);
        sites[2..128].iter_mut().for_each(|site| site.is_spot = true);
        let sets = copysets(&sites, 128, 2);
        let shares = stable.map(|site| sets.iter().filter(|set| set.contains(&site)).count());
        assert!(sets.iter().all(|set| set.len() == 2));
        assert_eq!(shares, [32; 4]);
    }

    proptest! {
        #[test]
        fn spot_hosts_count_for_one_copy_at_most(
            hosts in prop::collection::vec(("[a-c]", any::<bool>()), 1..20), members in 1..20_usize, copies in 1..5_usize,
        ) {
            let domains = Vec::from_iter(hosts.iter().map(|(domain, _)| domain.clone()));
            let sites = Vec::from_iter(hosts.iter().map(|(domain, is_spot)| Site { domain, is_spot: *is_spot }));
            let wanted = stable_copies(copies).min(sites.iter().filter(|site| !site.is_spot).count());
            for set in copysets(&sites, members.min(sites.len()), copies) {
                let repaired = [&set[..1], &repair_targets(&sites, &set[..1], |_| true, copies)].concat();
                for set in [set, repaired] {
                    assert_safe(&domains, &set, copies);
                    prop_assert!(set.iter().filter(|&&site| !sites[site].is_spot).count() >= wanted);
                    prop_assert!(repair_targets(&sites, &set, |_| true, copies).is_empty());
                }
            }
        }

        #[test]
        fn copies_span_hosts_and_domains(
            domains in prop::collection::vec("[a-d]", 1..20), members in 1..20_usize, copies in 1..5_usize,
        ) {
            let sets = copysets(&sites(&domains), members.min(domains.len()), copies);
            for (member, set) in sets.iter().enumerate() {
                prop_assert_eq!(set[0], member);
                assert_safe(&domains, set, copies);
                prop_assert!(repair_targets(&sites(&domains), set, |_| true, copies).is_empty());
                let repaired = [&set[..1], &repair_targets(&sites(&domains), &set[..1], |_| true, copies)].concat();
                assert_safe(&domains, &repaired, copies);
            }
        }
    }
}
