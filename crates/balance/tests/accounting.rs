//! Allowances, and token accounting, which must notice every wrong row.

use proptest::prelude::*;
use trimtab_balance::*;

fn sum_of(assignments: &[(u64, u32)]) -> AssignmentSum {
    let mut sum = AssignmentSum::default();
    assignments.iter().for_each(|&(token, expert)| sum.add(token, expert));
    sum
}

proptest! {
    #[test]
    fn allowances_add_up_to_the_capacity(capacity: u64, runs in prop::collection::vec(1..100_000u64, 1..20)) {
        let (tokens, mut end, mut total) = (runs.iter().sum(), 0, 0);
        for run in runs {
            total += allowance(capacity, end..end + run, tokens);
            end += run;
        }
        prop_assert_eq!(total, capacity);
    }

    #[test]
    fn the_check_passes_only_when_every_row_is_handled_once(
        assignments in prop::collection::btree_set((0..1000u64, 0..8u32), 4..60),
    ) {
        let routed: Vec<_> = assignments.into_iter().collect();
        let (dropped, kept) = routed.split_at(routed.len() / 4);
        let check = |forward: &[(u64, u32)], backward: &[(u64, u32)]| {
            let (forward, backward) = (sum_of(forward), sum_of(backward));
            LayerAssignments { routed: sum_of(&routed), dropped: sum_of(dropped), forward, backward }.check()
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
        prop_assert_eq!(decode_drops(7, &bytes[..bytes.len() - 1]), Err(AccountingError::Damaged));
    }
}

#[test]
fn capacity_rounds_up_and_may_be_unlimited() {
    assert_eq!(capacity(1.25, 262_144, 2, 32), 20_480);
    assert_eq!(capacity(1.0, 100, 1, 7), 15);
    assert_eq!(capacity(1.1, 12_800, 2, 32), 880);
    for (hundredths, tokens) in
        (1..400).flat_map(|hundredths| [100, 12_800, 1 << 30].map(|it| (hundredths, it)))
    {
        assert_eq!(
            capacity(hundredths as f64 / 100.0, tokens, 2, 32),
            (hundredths * tokens * 2).div_ceil(3200)
        );
    }
    assert_eq!([1e-300, 1e300].map(|factor| capacity(factor, 100, 1, 7)), [1, u64::MAX]);
    assert_eq!(capacity(f64::INFINITY, 100, 1, 7), u64::MAX);
}

#[test]
fn drops_above_one_percent_bring_advice() {
    let config = BalanceConfig { controller: ControllerKind::Sign, ..BalanceConfig::default() };
    assert_eq!(drop_warning(&config, 0.01), None);
    let warning = drop_warning(&config, 0.12).unwrap();
    assert!(["12.0%", "capacity_factor", "steer"].iter().all(|part| warning.contains(part)), "{warning}");
}
