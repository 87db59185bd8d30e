//! Decides which copies move to which disks, and which surplus copies go.
//!
//! Closed history moves to level the disks' loads. Other files only leave crowded stable disks, as [`Disks`] decides.
//!
//! A disk's *load* is its history over the room that it has left. So equal disks end with equal shares, a large disk takes
//! more, and a disk that runs out of room gives its history away for as long as any other has some.
//!
//! Invariants:
//! - A move never leaves a file with fewer copies than it should have, or in fewer failure domains or on fewer stable hosts than it needs.
//! - At most one copy of a file moves in one plan, so a reader with a list of its holders still finds the others.
//! - The files of a gradient log leave the same disk for the same disk, so that hosts can go on with it.
//! - Each move of history lowers the higher of two loads, so moving ends.

use std::collections::BTreeMap;

use trimtab_checkpoint::saved::copysets;

use crate::disks::{Disk, Disks};

/// A move must leave its target's load this far below the source's, or the shards that come and go would push history about.
const LOAD_RATIO_MIN: f64 = 1.1;
/// More than one pass has time for.
const MOVES_MAX: usize = 4096;

/// The content of a file, which forks may share.
pub struct Content {
    /// Its length.
    pub bytes: u64,
    /// The disks with an intact copy.
    pub holders: Vec<usize>,
    /// Those of them on which a running generation counts.
    pub counted_on: Vec<usize>,
    /// How many it should have.
    pub copies: usize,
    /// Only closed history counts toward a disk's load, and moves for that.
    pub is_closed_history: bool,
    /// The same for contents that have the same holders, and are to stay together.
    pub bundle: Option<usize>,
}

/// One copy that leaves its disk.
#[derive(Debug, PartialEq)]
pub struct Move {
    /// Its index.
    pub content: usize,
    /// That disk.
    pub from: usize,
    /// `None` if the copy is one too many.
    pub to: Option<usize>,
}

/// The load of a disk with so much history, once it has so many `bytes` more.
fn load(disk: &Disk<'_>, history_bytes: u64, bytes: u64) -> f64 {
    match disk.room_bytes.saturating_sub(bytes) {
        0 => f64::INFINITY,
        room_bytes => (history_bytes + bytes) as f64 / room_bytes as f64,
    }
}

/// Moves that copy little more than `bytes_max` in all, beside those that make room on crowded disks. Each disk has so many
/// `history_bytes`.
pub fn plan(
    mut disks: Disks<'_>,
    mut history_bytes: Vec<u64>,
    contents: &[Content],
    bytes_max: u64,
) -> Vec<Move> {
    let sites = Vec::from_iter(disks.all.iter().map(|disk| disk.site));
    let (mut moves, mut moved_bytes, mut partners) = (Vec::new(), 0, BTreeMap::new());
    let emptiest = |disks: &Disks<'_>, history_bytes: &[u64]| {
        let open = disks.all.iter().zip(history_bytes).filter(|(disk, _)| disk.is_open);
        open.map(|(disk, &history_bytes)| load(disk, history_bytes, 0)).fold(f64::INFINITY, f64::min)
    };
    let mut routes = BTreeMap::<usize, (usize, Option<usize>)>::new();
    let mut load_min = emptiest(&disks, &history_bytes);
    for (content, Content { bytes, holders, counted_on, copies, is_closed_history, bundle }) in
        contents.iter().enumerate().rev()
    {
        let route = bundle.and_then(|it| routes.get(&it).copied());
        let route = route.filter(|(from, _)| !counted_on.contains(from));
        let makes_room =
            route.is_some() || !is_closed_history && holders.iter().any(|&disk| disks.is_crowded(disk));
        if moved_bytes >= bytes_max && !makes_room {
            continue;
        }
        let load_with = |disk: usize, bytes: u64| load(&disks.all[disk], history_bytes[disk], bytes);
        let stays_apart = |from: usize, to: Option<usize>| disks.stays_as_safe(holders, *copies, from, to);
        let by_load = |one: &usize, other: &usize| load_with(*one, 0).total_cmp(&load_with(*other, 0));
        let found = if route.is_some() {
            route.filter(|&(from, to)| (to.is_some() || holders.len() > *copies) && stays_apart(from, to))
        } else if holders.len() > *copies {
            let surplus = holders
                .iter()
                .copied()
                .filter(|&from| !counted_on.contains(&from) && stays_apart(from, None));
            let need_to_go = |&from: &usize| {
                (disks.all[from].is_open, !disks.is_crowded(from), disks.all[from].room_bytes)
            };
            let fullest =
                if *is_closed_history { surplus.max_by(by_load) } else { surplus.min_by_key(need_to_go) };
            fullest.map(|from| (from, None))
        } else if !is_closed_history {
            let may_move = holders.len() == *copies && counted_on.is_empty();
            disks.relief(holders, *copies, *bytes).filter(|_| may_move).map(|(from, to)| (from, Some(to)))
        } else {
            let mut sources = holders.clone();
            sources
                .retain(|&from| holders.len() == *copies && load_min * LOAD_RATIO_MIN < load_with(from, 0));
            sources.sort_by(|one, other| by_load(other, one));
            sources.into_iter().find_map(|from| {
                let suits = |to: &usize| {
                    disks.all[*to].is_open
                        && !holders.contains(to)
                        && load_with(*to, *bytes) * LOAD_RATIO_MIN < load_with(from, 0)
                        && stays_apart(from, Some(*to))
                };
                let emptiest = (0..sites.len()).filter(suits).min_by(by_load)?;
                // The fewer sets of hosts share files, the fewer double failures lose one.
                let sets = partners.entry(*copies).or_insert_with(|| copysets(&sites, sites.len(), *copies));
                let mut partners = holders.iter().filter(|&&site| site != from).flat_map(|&site| &sets[site]);
                Some((from, Some(partners.find(|to| suits(to)).copied().unwrap_or(emptiest))))
            })
        };
        let Some((from, to)) = found else { continue };
        routes.extend(bundle.map(|bundle| (bundle, (from, to))));
        let moved_history_bytes = if *is_closed_history { *bytes } else { 0 };
        history_bytes[from] = history_bytes[from].saturating_sub(moved_history_bytes);
        disks.remove(from, *bytes);
        if let Some(to) = to {
            history_bytes[to] += moved_history_bytes;
            disks.add(to, *bytes);
        }
        moves.push(Move { content, from, to });
        moved_bytes += if makes_room { 0 } else { *bytes };
        load_min = emptiest(&disks, &history_bytes);
        if moves.len() == MOVES_MAX {
            break;
        }
    }
    moves
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use trimtab_checkpoint::saved::Site;

    use super::*;

    /// Carries out one plan after another until there is none, and returns each site's history.
    fn settle(domains: &[String], capacities: &[u64], contents: &mut [Content]) -> Vec<u64> {
        let spanned =
            |holders: &[usize]| BTreeSet::from_iter(holders.iter().map(|&it| &domains[it])).len().min(2);
        for _ in 0..200 {
            let held =
                |site| contents.iter().filter(|it| it.holders.contains(&site)).map(|it| it.bytes).sum();
            let held = Vec::from_iter((0..domains.len()).map(held));
            let site = |((domain, &capacity), &history_bytes): ((_, &u64), &u64)| Disk {
                site: Site { domain: String::as_str(domain), is_spot: false },
                is_open: true,
                stored_bytes: history_bytes,
                room_bytes: capacity.saturating_sub(history_bytes),
            };
            let disks = Disks::of(domains.iter().zip(capacities).zip(&held).map(site));
            let moves = plan(disks, held.clone(), contents, u64::MAX);
            if moves.is_empty() {
                return held;
            }
            for Move { content, from, to } in moves {
                let holders = &mut contents[content].holders;
                let before = spanned(holders);
                holders.retain(|&site| site != from);
                holders.extend(to);
                assert!(BTreeSet::from_iter(holders.iter()).len() >= 2 && spanned(holders) >= before);
            }
        }
        panic!("moving never ends");
    }

    fn on(holders: &[usize], count: usize) -> Vec<Content> {
        (0..count)
            .map(|_| Content {
                bytes: 7,
                holders: holders.to_vec(),
                counted_on: Vec::new(),
                copies: 2,
                is_closed_history: true,
                bundle: None,
            })
            .collect()
    }

    #[test]
    fn the_history_of_two_hosts_spreads_over_128() {
        let domains = Vec::from_iter((0..128).map(|machine| machine.to_string()));
        let held = settle(&domains, &[1 << 20; 128], &mut on(&[0, 64], 3000));
        assert!(held.iter().all(|&bytes| bytes * 128 <= 2 * 3000 * 7 * 5 / 4), "{held:?}");
    }

    #[test]
    fn one_new_host_makes_room_on_every_full_one() {
        let mut contents = Vec::from_iter([[0, 1], [2, 3], [4, 5]].iter().flat_map(|pair| on(pair, 50)));
        let held = settle(&vec!["rack".to_owned(); 7], &[350; 7], &mut contents);
        assert!(held.iter().all(|&bytes| bytes <= 315), "{held:?}");
    }

    proptest! {
        #[test]
        fn moving_ends_and_keeps_the_copies_apart(
            sites in prop::collection::vec(("[a-c]", 0..400_u64), 3..9),
            files in prop::collection::vec((1..40_u64, prop::collection::btree_set(0..3_usize, 2..=3)), 0..40),
        ) {
            let (domains, capacities): (Vec<_>, Vec<_>) = sites.into_iter().unzip();
            let content = |(bytes, holders): (_, BTreeSet<_>)| {
                Content { bytes, holders: Vec::from_iter(holders), counted_on: Vec::new(), copies: 2, is_closed_history: true, bundle: None }
            };
            let mut contents = Vec::from_iter(files.into_iter().map(content));
            settle(&domains, &capacities, &mut contents);
            prop_assert!(contents.iter().all(|content| content.holders.len() == 2));
        }
    }
}
