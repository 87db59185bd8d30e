//! Token accounting, which must notice every wrong row.

use proptest::prelude::*;
use trimtab_balance::*;

fn sum_of(assignments: &[(u64, u32)]) -> AssignmentSum {
    let mut sum = AssignmentSum::default();
    assignments.iter().for_each(|&(token, expert)| sum.add(token, expert));
    sum
}

proptest! {
    #[test]
    fn the_check_passes_only_when_every_row_is_handled_once(
        assignments in prop::collection::btree_set((0..1000u64, 0..8u32), 4..60),
    ) {
        let routed: Vec<_> = assignments.into_iter().collect();
        let (dropped, kept) = routed.split_at(routed.len() / 4);
        let check = |forward: &[(u64, u32)], backward: &[(u64, u32)]| {
            let (forward, backward) = (sum_of(forward), sum_of(backward));
            LayerAssignments { routed: sum_of(&routed), dropped: sum_of(dropped), forward, backward, ..Default::default() }.check()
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
    fn records_survive_encoding(records in prop::collection::btree_map((0..3u32, 0..1u64 << 32, 0..9u32), 0..9u32, 0..80)) {
        let record = |((layer, token, expert), to)| match to {
            0 => LogRecord::Dropped(DropRecord { step: 7, layer, token, expert, reason: DropReason::Capacity }),
            1 => LogRecord::Dropped(DropRecord { step: 7, layer, token, expert, reason: DropReason::Allowance }),
            _ => LogRecord::Rerouted(RerouteRecord { step: 7, layer, token, expert, to }),
        };
        let mut records: Vec<_> = records.into_iter().map(record).collect();
        let bytes = encode_log(records.clone());
        let mut parts = [StepLog::default(), StepLog::default()];
        records.iter().rev().enumerate().for_each(|(index, &record)| parts[index % 2].push(record));
        let [mut merged, other] = parts;
        merged.merge(&other);
        prop_assert_eq!(&merged.encode(), &bytes);
        records.sort();
        prop_assert_eq!(decode_log(7, &bytes), Ok(records));
        prop_assert_eq!(decode_log(7, &bytes[..bytes.len() - 1]), Err(AccountingError::Damaged));
    }
}

#[test]
fn the_check_passes_only_when_the_log_explains_all_rerouting() {
    let check = |logged: &[(u64, u32, u32)]| {
        let (before_rerouting, after_rerouting) = (sum_of(&[(0, 1), (5, 1)]), sum_of(&[(0, 1), (5, 2)]));
        let mut layer = LayerAssignments { before_rerouting, after_rerouting, ..Default::default() };
        for &(token, expert, to) in logged {
            layer.add_logged(LogRecord::Rerouted(RerouteRecord { step: 1, layer: 0, token, expert, to }));
        }
        layer.check()
    };
    assert_eq!(check(&[(5, 1, 2)]), Ok(()));
    for wrong in [&[][..], &[(0, 1, 2)], &[(5, 1, 3)], &[(5, 2, 1)], &[(5, 1, 2), (5, 1, 2)]] {
        assert_eq!(check(wrong), Err(AccountingError::Rerouting), "{wrong:?}");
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
    assert_eq!(reroute_warning(&config, 0.05), None);
    assert!(reroute_warning(&config, 0.12).unwrap().contains("12.0% of assignments were rerouted"));
}
