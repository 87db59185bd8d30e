//! The spill plan over arbitrary demand.

use std::collections::BTreeSet;

use proptest::prelude::*;
use trimtab_balance::{Leeway, Plan};

#[derive(Debug)]
struct Case {
    kept: Vec<u64>,
    chunk_rows: u64,
    holders: Vec<u32>,
    speeds: Vec<u32>,
}

impl Case {
    fn even_holders(kept: Vec<u64>, chunk_rows: u64, speeds: Vec<u32>) -> Self {
        let holders = (0..kept.len()).map(|expert| (expert * speeds.len() / kept.len()) as u32).collect();
        Self { kept, chunk_rows, holders, speeds }
    }

    fn plan(&self, spill: bool) -> Plan {
        Plan::new(&self.kept, self.chunk_rows, &self.holders, &self.speeds, self.mean() as u64, spill)
    }

    fn mean(&self) -> f64 {
        self.kept.iter().sum::<u64>() as f64 / self.speeds.len() as f64
    }

    /// The (expert, host) pairs whose weights must travel.
    fn borrowed(&self, plan: &Plan) -> Vec<(u32, u32)> {
        let segments = (0..self.kept.len() as u32).flat_map(|expert| plan.of_queue(expert));
        segments.filter(|p| p.host != self.holders[p.queue as usize]).map(|p| (p.queue, p.host)).collect()
    }
}

fn cases(speed: impl Strategy<Value = u32>) -> impl Strategy<Value = Case> {
    let rows = prop_oneof![3 => Just(0u64), 6 => 0..3000u64, 1 => 0..200_000u64];
    let kept = prop::collection::vec(rows, 1..70);
    let chunk_rows = prop_oneof![1..20u64, Just(128), Just(512)];
    (kept, chunk_rows, prop::collection::vec(speed, 1..40))
        .prop_map(|(kept, chunk_rows, speeds)| Case::even_holders(kept, chunk_rows, speeds))
}

fn busiest(plan: &Plan) -> f64 {
    *plan.loads().iter().max().unwrap() as f64
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn segments_tile_every_queue_in_whole_chunks(case in cases(0..200u32), spill: bool) {
        let plan = case.plan(spill);
        let mut loads = vec![0; plan.loads().len()];
        for (expert, &kept) in (0..).zip(&case.kept) {
            let (mut next, mut hosts) = (0, BTreeSet::new());
            for segment in plan.of_queue(expert) {
                prop_assert!(segment.places.start == next && next % case.chunk_rows == 0);
                prop_assert!(!segment.places.is_empty() && hosts.insert(segment.host));
                next = segment.places.end;
                loads[segment.host as usize] += segment.places.end - segment.places.start;
            }
            prop_assert_eq!(next, kept);
        }
        prop_assert_eq!(&loads[..], plan.loads());
        prop_assert!(spill || case.borrowed(&plan).is_empty());
    }

    #[test]
    fn hosts_that_take_turns_are_level_on_average(case in cases(Just(100)), are_full: bool) {
        const TURNS: u32 = 16;
        let Case { kept, chunk_rows, holders, speeds } = &case;
        let (kept, mut sums) = (Vec::from_iter(kept.iter().map(|rows| if are_full { rows % 5 * chunk_rows } else { rows % 300 })), vec![0; speeds.len()]);
        let mean = kept.iter().sum::<u64>() as f64 / speeds.len() as f64;
        for turn in 0..TURNS {
            let plan = Plan::in_turns(&kept, *chunk_rows, holders, speeds, 0, turn * (u32::MAX / TURNS + 1));
            for (expert, &kept) in (0..).zip(&kept) {
                let (mut next, mut hosts) = (0, BTreeSet::new());
                for segment in plan.of_queue(expert) {
                    prop_assert!(segment.places.start == next && next % chunk_rows == 0);
                    prop_assert!(!segment.places.is_empty() && hosts.insert(segment.host));
                    prop_assert!(next == 0 || segment.host != holders[expert as usize]);
                    next = segment.places.end;
                }
                prop_assert_eq!(next, kept);
            }
            prop_assert!(!are_full || busiest(&plan) < mean + *chunk_rows as f64);
            sums.iter_mut().zip(plan.loads()).for_each(|(sum, load)| *sum += load);
        }
        // Only a chunk that straddles the end of a share or of a lender's excess is not the same in every turn.
        let error = ((speeds.len() as u64 + 2) * chunk_rows) as f64 / f64::from(TURNS);
        prop_assert!(sums.iter().all(|&sum| (sum as f64 / f64::from(TURNS) - mean).abs() <= error));
    }

    #[test]
    fn with_leeway_no_speeds_and_no_chunks_keep_a_host_above_its_ceiling(case in cases(0..200u32), spills: bool) {
        const TURNS: u32 = 64;
        let Case { kept, chunk_rows, holders, speeds } = &case;
        let kept = Vec::from_iter(kept.iter().map(|rows| rows % 3 * chunk_rows));
        let (shares, mut sums) = (Vec::from_iter(speeds.iter().map(|it| 1 + it % 3)), vec![0; speeds.len()]);
        for turn in 0..TURNS {
            let leeway = &mut Leeway::new(1.0, shares.clone(), 1.2, spills.then_some(0.1));
            let plan = Plan::with_leeway(&kept, *chunk_rows, holders, speeds, leeway, turn * (u32::MAX / TURNS + 1));
            sums.iter_mut().zip(plan.loads()).for_each(|(sum, load)| *sum += load);
        }
        let unit = kept.iter().sum::<u64>() as f64 / f64::from(shares.iter().sum::<u32>());
        for (sum, share) in sums.into_iter().zip(shares) {
            prop_assert!(sum as f64 <= 1.2 * unit * f64::from(share * TURNS) + *chunk_rows as f64);
        }
    }

    #[test]
    fn equal_hosts_end_level(case in cases(Just(100))) {
        let mean = case.mean().ceil();
        prop_assert!(busiest(&case.plan(true)) <= (1.03 * mean).max(mean + case.chunk_rows as f64));
    }

    #[test]
    fn no_speeds_push_a_host_past_the_ceiling(case in cases(0..200u32)) {
        let bound = (1.25 * case.mean()).max(case.mean().ceil() + case.chunk_rows as f64);
        prop_assert!(busiest(&case.plan(true)) <= bound);
    }

    #[test]
    fn hosts_planned_apart_stay_under_the_ceiling_of_the_whole_job(
        case in cases(0..200u32),
        job_mean_percent in 80..130u64,
    ) {
        let job_mean = case.mean() as u64 * job_mean_percent / 100;
        if case.mean().ceil() <= (1.2 * job_mean as f64).min(1.25 * job_mean as f64 - case.chunk_rows as f64) {
            let plan = Plan::new(&case.kept, case.chunk_rows, &case.holders, &case.speeds, job_mean, true);
            prop_assert!(busiest(&plan) <= 1.25 * job_mean as f64);
        }
    }

    #[test]
    fn few_experts_move_and_no_lender_borrows(case in cases(0..200u32)) {
        let borrowed = case.borrowed(&case.plan(true));
        let lenders: BTreeSet<u32> = borrowed.iter().map(|&(expert, _)| case.holders[expert as usize]).collect();
        prop_assert!(borrowed.iter().all(|(_, host)| !lenders.contains(host)));
        // Each move fills a borrower, relieves a lender or empties an expert.
        let experts: BTreeSet<u32> = borrowed.iter().map(|&(expert, _)| expert).collect();
        prop_assert!(borrowed.len() <= case.speeds.len() + experts.len());
    }
}

#[test]
fn all_tokens_on_one_expert_are_shared_by_a_thousand_hosts() {
    let mut kept = vec![0; 4000];
    kept[1234] = 65_536_000;
    let case = Case::even_holders(kept, 512, vec![1; 1000]);
    let plan = case.plan(true);
    assert!(busiest(&plan) <= 1.03 * case.mean());
    assert!(case.borrowed(&plan).len() < 1000);
}

#[test]
fn a_level_step_moves_nothing() {
    let case = Case::even_holders((0..32).map(|expert| 16_000 + 20 * expert).collect(), 512, vec![1; 8]);
    assert_eq!(case.borrowed(&case.plan(true)), []);
}

#[test]
fn a_host_at_half_speed_gets_about_half_the_work() {
    let case = Case::even_holders(vec![16_384; 32], 512, vec![100, 100, 100, 50, 100, 100, 100, 100]);
    let plan = case.plan(true);
    let ratio = plan.loads()[3] as f64 / busiest(&plan);
    assert!((0.45..0.55).contains(&ratio), "{:?}", plan.loads());
}

#[test]
fn a_few_fast_hosts_take_work_up_to_the_ceiling() {
    let case = Case::even_holders(vec![16_384; 32], 512, vec![200, 100, 100, 200, 100, 200, 100, 100]);
    let plan = case.plan(true);
    assert!(plan.loads()[1] as f64 <= 0.91 * case.mean(), "{:?}", plan.loads());
    assert!(busiest(&plan) <= 1.25 * case.mean());
}

#[test]
fn with_leeway_an_excess_that_cancels_is_not_spilled_and_one_that_lasts_is() {
    let run = |kept: &dyn Fn(usize) -> [u64; 2]| {
        let mut leeway = Leeway::new(40.0, vec![1, 1], 1.25, Some(0.125));
        let plans = Vec::from_iter(
            (0..40).map(|it| Plan::with_leeway(&kept(it), 10, &[0, 1], &[1, 1], &mut leeway, 0)),
        );
        let spilled = plans.iter().filter(|plan| plan.of_queue(0).len() + plan.of_queue(1).len() > 2).count();
        (spilled, plans.iter().map(|plan| plan.loads()[0]).sum::<u64>())
    };
    assert_eq!(run(&|microbatch| [[1400, 600], [600, 1400]][microbatch % 2]), (0, 40_000));
    assert_eq!(run(&|_| [1400, 600]), (25, 46_000));
}
