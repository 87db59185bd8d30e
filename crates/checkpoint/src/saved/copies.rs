//! Decides which hosts store the copies of a file. A *site* is a host that could take one, given by its failure domain.
//!
//! Invariants:
//! - The copies of a file are on different hosts, and in as many failure domains as possible.
//! - Hosts form few distinct copysets. Data is lost only if a whole copyset fails, so few combinations of
//!   failures lose any (Cidon et al., "Copysets", 2013).
//! - Copysets lie within blocks of ranks whose width is a power of two, so adding or removing a host changes
//!   few of them.

use std::collections::BTreeSet;

/// For each of the first `members` sites, the sites that hold its files, itself first.
///
/// The other sites take a copy only where no member could add a domain, or a host. A set is shorter
/// than `copies` only if there are too few sites.
pub fn copysets(sites: &[&str], members: usize, copies: usize) -> Vec<Vec<usize>> {
    copysets_beside(sites, copies, &vec![Vec::new(); members])
}

/// For each member, `count` copysets with different partners, as far as there are any. The first is that of [`copysets`].
///
/// A lost host's state can then be read, and copied again, over so many links at once. The price is that as many times
/// more combinations of simultaneous failures lose data.
pub fn scattered_copysets(
    sites: &[&str],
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
fn copysets_beside(sites: &[&str], copies: usize, earlier: &[Vec<Vec<usize>>]) -> Vec<Vec<usize>> {
    let members = earlier.len();
    let mut sets: Vec<Vec<usize>> = vec![Vec::new(); members];
    let mut load = vec![0_usize; sites.len()];
    let (mut stride, mut block_end) = (1, 0);
    for founder in 0..members {
        if founder == block_end {
            stride = 1 << ((members - founder) / copies).max(1).ilog2();
            block_end += stride * copies;
        }
        if !sets[founder].is_empty() {
            continue;
        }
        let mut set = vec![founder];
        while set.len() < copies {
            // Hosts with adjacent names often share a switch or a rack, even if their failure domains do not
            // say so.
            let far_away = (founder + set.len() * stride + earlier[founder].len()) % sites.len();
            let preference = |&site: &usize| {
                let repeats_domain = set.iter().any(|&taken| sites[taken] == sites[site]);
                let times_met = earlier[founder].iter().filter(|set| set.contains(&site)).count();
                let distance = (site + sites.len() - far_away) % sites.len();
                (repeats_domain, site >= members, load[site], times_met, distance)
            };
            let Some(best) = (0..sites.len()).filter(|site| !set.contains(site)).min_by_key(preference)
            else {
                break;
            };
            set.push(best);
        }
        for (place, &site) in set.iter().enumerate() {
            if site < members && sets[site].is_empty() {
                sets[site] = [&set[place..], &set[..place]].concat();
                set.iter().for_each(|&holder| load[holder] += 1);
            }
        }
    }
    sets
}

/// Chooses the sites that should receive a file which `holders` have, to bring it back to enough copies.
///
/// `writable` says which sites can take it. Sites are tried in order from the first holder, so that files
/// which shared their hosts before a loss share them after it.
pub fn repair_targets(
    sites: &[&str],
    holders: &[usize],
    writable: impl Fn(usize) -> bool,
    copies: usize,
) -> Vec<usize> {
    let start = holders.first().copied().unwrap_or(0);
    let candidates =
        || (start..sites.len()).chain(0..start).filter(|site| writable(*site) && !holders.contains(site));
    let mut domains: BTreeSet<&str> = holders.iter().map(|&site| sites[site]).collect();
    let missing_domains = copies.saturating_sub(domains.len());
    let mut targets: Vec<usize> =
        candidates().filter(|&site| domains.insert(sites[site])).take(missing_domains).collect();
    let missing_hosts = copies.saturating_sub(holders.len() + targets.len());
    let more: Vec<usize> = candidates().filter(|site| !targets.contains(site)).take(missing_hosts).collect();
    targets.extend(more);
    targets
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn sites(domains: &[String]) -> Vec<&str> {
        domains.iter().map(String::as_str).collect()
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

    proptest! {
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
