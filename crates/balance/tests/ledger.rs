//! Capacity against a plain recount, and books that must notice every wrong row.

use proptest::prelude::*;
use trimtab_balance::*;

fn tally(assignments: &[(u64, u32)]) -> Tally {
    let mut tally = Tally::default();
    assignments.iter().for_each(|&(token, expert)| tally.add(token, expert));
    tally
}

proptest! {
    #[test]
    fn hosts_take_the_places_of_one_global_queue(
        // [host][slice] lists of chosen experts
        chosen in prop::collection::vec(prop::array::uniform3(prop::collection::vec(0..5u32, 0..30)), 1..6),
        capacity in 0..60u64,
        earlier in prop::array::uniform5(0..20u64),
        zones in 1..4usize,
    ) {
        let queue = |host: usize, expert: u32| host * zones / chosen.len() * 5 + expert as usize;
        let counts_of = |hosts: &[[Vec<u32>; 3]]| {
            let mut counts = vec![0; 3 * zones * 5];
            for (host, slices) in hosts.iter().enumerate() {
                for (slice, experts) in slices.iter().enumerate() {
                    experts.iter().for_each(|&expert| counts[slice * zones * 5 + queue(host, expert)] += 1);
                }
            }
            counts
        };
        let view = |host| Queues::new(&counts_of(&chosen[..host]), &counts_of(&chosen), zones, &earlier, capacity);
        let mut views: Vec<Queues> = (0..chosen.len()).map(view).collect();
        let (mut queued, mut places, mut dropped) = ([0; 5], vec![0; zones * 5], 0);
        for slice in 0..3 {
            for (host, (view, slices)) in views.iter_mut().zip(&chosen).enumerate() {
                for &expert in &slices[slice] {
                    let queue = queue(host, expert);
                    let fits = earlier[expert as usize] + queued[expert as usize] < capacity;
                    prop_assert_eq!(view.take_place(slice, queue), fits.then_some(places[queue]));
                    places[queue] += 1;
                    queued[expert as usize] += 1;
                    dropped += u64::from(!fits);
                }
            }
        }
        prop_assert!(views.iter().all(|view| view.demand() == queued && view.dropped() == dropped));
    }

    #[test]
    fn books_balance_only_when_every_row_is_handled_once(
        assignments in prop::collection::btree_set((0..1000u64, 0..8u32), 4..60),
    ) {
        let routed: Vec<_> = assignments.into_iter().collect();
        let (dropped, kept) = routed.split_at(routed.len() / 4);
        let check = |forward: &[(u64, u32)], backward: &[(u64, u32)]| {
            let (forward, backward) = (tally(forward), tally(backward));
            Books { routed: tally(&routed), dropped: tally(dropped), forward, backward }.check()
        };
        let reversed: Vec<_> = kept.iter().rev().copied().collect();
        prop_assert_eq!(check(kept, &reversed), Ok(()));

        let lost = &kept[1..];
        let repeated = [kept, &kept[..1]].concat();
        let one_for_another = [lost, &lost[..1]].concat();
        let misdelivered = [lost, &[(kept[0].0, kept[0].1 + 1)]].concat();
        for wrong in [lost, &repeated, &one_for_another, &misdelivered] {
            prop_assert!(check(wrong, kept).is_err() && check(kept, wrong).is_err());
        }
    }

    #[test]
    fn drop_records_survive_encoding(drops in prop::collection::vec((0..3u32, 0..1u64 << 32, 0..9u32), 0..80)) {
        let record = |(layer, token, expert)| DropRecord { step: 7, layer, token, expert, reason: DropReason::Capacity };
        let mut drops: Vec<_> = drops.into_iter().map(record).collect();
        let bytes = encode_drops(drops.clone());
        drops.sort();
        prop_assert_eq!(decode_drops(7, &bytes), Ok(drops));
        prop_assert_eq!(decode_drops(7, &bytes[..bytes.len() - 1]), Err(LedgerError::Damaged));
    }
}

#[test]
fn capacity_rounds_up_and_may_be_unlimited() {
    assert_eq!(capacity(1.25, 262_144, 2, 32), 20_480);
    assert_eq!(capacity(1.0, 100, 1, 7), 15);
    assert_eq!(capacity(f64::INFINITY, 100, 1, 7), u64::MAX);
}

#[test]
fn drops_above_one_percent_bring_advice() {
    let config = BalanceConfig { controller: ControllerKind::Sign, ..BalanceConfig::default() };
    assert_eq!(drop_warning(&config, 0.01), None);
    let warning = drop_warning(&config, 0.12).unwrap();
    assert!(["12.0%", "capacity_factor", "steer"].iter().all(|part| warning.contains(part)), "{warning}");
}
