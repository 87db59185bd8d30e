//! Weights, caps, reservations, and what fair share remembers.

use std::time::Duration;

use proptest::prelude::*;

use super::pool::Pool;
use super::reason;
use crate::scheduler::Reason;

const DAY: Duration = Duration::from_secs(86_400);

/// How far the jobs' time on hosts, over their weights, is from its mean at worst.
fn unfairness(pool: &Pool, jobs: &[usize]) -> f64 {
    let shares =
        Vec::from_iter(jobs.iter().map(|&job| pool.jobs[job].host_seconds / pool.jobs[job].claim.weight));
    let mean = shares.iter().sum::<f64>() / shares.len() as f64;
    shares.iter().map(|share| (share / mean - 1.0).abs()).fold(0.0, f64::max)
}

fn weighted(pool: &mut Pool, user: &str, weight: f64, min_hosts: usize, wanted: usize) -> usize {
    let job = pool.submit(user, min_hosts, wanted);
    pool.jobs[job].claim.weight = weight;
    job
}

#[test]
fn users_who_fit_side_by_side_get_hosts_by_their_weights() {
    let mut pool = Pool::new(28);
    let jobs = [("ada", 1.0), ("bo", 2.0), ("cy", 4.0)]
        .map(|(user, weight)| weighted(&mut pool, user, weight, 2, 28));
    pool.run(600);
    assert_eq!(jobs.map(|job| (pool.held(job), pool.jobs[job].changes)), [(4, 1), (8, 1), (16, 1)]);
}

#[test]
fn forty_users_share_by_weight_beside_a_reservation_and_through_changes_of_leader() {
    for (hosts, reserved) in [(32, 8), (128, 16)] {
        let mut pool = Pool::new(hosts);
        let large = pool.submit("lab", 2, reserved);
        pool.jobs[large].claim.reserved = reserved;
        let jobs =
            Vec::from_iter((0..40).map(|user| {
                weighted(&mut pool, &format!("user{user}"), [1.0, 1.0, 2.0, 4.0][user % 4], 2, 16)
            }));
        for _ in 0..3 {
            pool.run(600);
            pool.change_leader();
        }
        assert_eq!((pool.held(large), pool.jobs[large].changes), (reserved, 1));
        assert!(unfairness(&pool, &jobs) < 0.1, "{} on {hosts} hosts", unfairness(&pool, &jobs));
    }
}

#[test]
fn a_reservation_is_taken_from_others_survives_a_loss_and_is_named_to_those_who_wait() {
    let mut pool = Pool::new(10);
    let (whole, elastic) = (pool.submit("ada", 8, 8), pool.submit("bo", 2, 10));
    pool.run(60);
    let reserved = pool.submit("cy", 2, 6);
    pool.jobs[reserved].claim.reserved = 6;
    pool.run(60);
    assert_eq!([whole, elastic, reserved].map(|job| pool.held(job)), [0, 4, 6]);
    assert_eq!(reason(&pool, whole), Some(Reason::BehindReservations { needed: 8, reserved: 6 }));
    let lost = pool.jobs[reserved].claim.held.pop().unwrap();
    pool.jobs.iter_mut().for_each(|job| job.claim.avoid = [lost].into());
    pool.tick();
    assert_eq!([elastic, reserved].map(|job| pool.held(job)), [3, 6]);
}

#[test]
fn a_job_that_needs_more_than_its_reservation_takes_turns() {
    let mut pool = Pool::new(4);
    let (whole, other) = (pool.submit("ada", 4, 4), pool.submit("bo", 2, 2));
    pool.jobs[whole].claim.reserved = 2;
    let mut was_told = false;
    for _ in 0..3600 {
        pool.run(1);
        was_told |= reason(&pool, whole) == Some(Reason::AboveReservation { needed: 4, reserved: 2 });
    }
    let times_s =
        [whole, other].map(|job| pool.jobs[job].host_seconds / pool.jobs[job].claim.min_hosts as f64);
    assert!(was_told && times_s.iter().all(|&time_s| time_s > 1200.0), "{times_s:?}");
}

/// So many large hosts, and then small ones. A modest job has settled on the first two.
fn hosts_of_two_sizes(large: usize, small: usize, reserved: usize) -> (Pool, usize) {
    let mut pool = Pool::new(large + small);
    pool.hosts[..large].iter_mut().for_each(|host| host.room.memory_bytes = 64 << 30);
    let modest = pool.submit("bo", 2, 2);
    (pool.jobs[modest].claim.held, pool.jobs[modest].claim.reserved) = (vec![0, 1], reserved);
    pool.run(20);
    (pool, modest)
}

fn hungry(pool: &mut Pool, user: &str, wanted: usize, reserved: usize) -> usize {
    let job = pool.submit(user, 2, wanted);
    pool.jobs[job].claim.need.memory = trimtab_job::placement::MemoryNeed::new(|_| 32 << 30);
    pool.jobs[job].claim.reserved = reserved;
    job
}

#[test]
fn a_job_moves_to_idle_hosts_that_suit_it_if_another_needs_its_large_ones() {
    for (large, reserved_for_modest, reserved) in [(4, 0, 4), (4, 0, 0), (4, 2, 4), (2, 2, 0)] {
        let (mut pool, modest) = hosts_of_two_sizes(large, 2, reserved_for_modest);
        let job = hungry(&mut pool, "ada", large, reserved);
        pool.run(600);
        assert_eq!([job, modest].map(|job| (pool.held(job), pool.jobs[job].changes)), [(large, 1), (2, 1)]);
    }
}

#[test]
fn a_reservation_takes_large_hosts_from_a_job_that_has_no_others() {
    let (mut pool, other) = hosts_of_two_sizes(4, 2, 0);
    pool.jobs[other].claim.need.memory = trimtab_job::placement::MemoryNeed::new(|_| 32 << 30);
    let job = hungry(&mut pool, "ada", 4, 4);
    pool.run(600);
    assert_eq!([job, other].map(|job| pool.held(job)), [4, 0]);
    assert_eq!(reason(&pool, other), Some(Reason::BehindReservations { needed: 2, reserved: 4 }));
}

#[test]
fn a_cap_holds_in_an_idle_pool_and_a_higher_priority_still_goes_first() {
    let mut pool = Pool::new(16);
    let low = pool.submit("ada", 2, 16);
    pool.run(30);
    let (high, large) = (pool.submit("ada", 2, 4), pool.submit("ada", 7, 7));
    (pool.jobs[high].claim.priority, pool.jobs[large].claim.priority) = (1, 2);
    pool.jobs.iter_mut().for_each(|job| job.claim.user_cap = Some(6));
    pool.run(30);
    assert_eq!([low, high, large].map(|job| pool.held(job)), [2, 4, 0]);
    assert_eq!(reason(&pool, low), Some(Reason::AtHostCap { hosts: 2, wanted: 16, all: 6, cap: 6 }));
    assert_eq!(reason(&pool, large), Some(Reason::AboveHostCap { needed: 7, cap: 6 }));
}

#[test]
fn yesterdays_use_still_counts_under_another_leader() {
    let mut pool = Pool::new(8);
    let first = pool.submit("ada", 8, 8);
    pool.skip(DAY / 4);
    pool.jobs[first].steps = 1;
    pool.run(5);
    pool.skip(DAY);
    pool.change_leader();
    let [again, other] = ["ada", "bo"].map(|user| pool.submit(user, 8, 8));
    pool.run(3600);
    assert_eq!([again, other].map(|job| pool.jobs[job].started.is_some()), [false, true]);
}

#[test]
fn a_small_job_does_not_keep_a_heavy_user_and_the_pool_idle_for_days() {
    let mut pool = Pool::new(8);
    let large = pool.submit("ada", 8, 8);
    pool.skip(DAY);
    pool.submit("bo", 2, 2);
    pool.run(60);
    let (held, before) = (pool.held(large), pool.jobs[large].host_seconds);
    pool.run(2 * 3600);
    assert!(held == 0 && pool.jobs[large].host_seconds > before);
}

proptest! {
    #[test]
    fn a_reservation_is_met_and_all_comes_to_rest_on_hosts_of_two_sizes(
        small in 0..6_usize,
        others in prop::collection::vec((any::<bool>(), 2..6_usize, 0..8_u64), 0..3),
        reserved in 2..=6_usize,
    ) {
        let (mut pool, _) = hosts_of_two_sizes(6 + 2 * others.len() + 2, small, 0);
        for (user, (is_hungry, wanted, wait)) in others.into_iter().enumerate() {
            let user = user.to_string();
            if is_hungry { hungry(&mut pool, &user, wanted, 0) } else { pool.submit(&user, 2, wanted) };
            pool.run(wait);
        }
        let job = hungry(&mut pool, "ada", reserved, reserved);
        pool.run(120);
        let changes = |pool: &Pool| Vec::from_iter(pool.jobs.iter().map(|job| job.changes));
        let settled = changes(&pool);
        pool.run(120);
        prop_assert_eq!((pool.held(job), changes(&pool)), (reserved, settled));
    }

    /// The model checks the caps in every round.
    #[test]
    fn every_job_within_its_cap_ends(
        users in prop::array::uniform3((1..5_u8, prop::option::of(4..12_usize))),
        jobs in prop::collection::vec((0..3_usize, 1..=4_usize, 0..8_usize, -1..=1_i64, 0..30_usize, 0..8_u64), 1..20),
    ) {
        let mut pool = Pool::new(12);
        for (user, min_hosts, extra, priority, reserved, wait) in jobs {
            let job = weighted(&mut pool, &user.to_string(), users[user].0.into(), min_hosts, min_hosts + extra);
            let job = &mut pool.jobs[job];
            (job.claim.user_cap, job.claim.priority, job.steps) = (users[user].1, priority, 30);
            job.claim.reserved = reserved.saturating_sub(22);
            pool.run(wait);
        }
        let work: f64 = pool.jobs.iter().map(|job| job.steps as f64 * job.step_host_seconds).sum();
        pool.run(30 + work as u64);
        prop_assert!(pool.jobs.iter().all(|job| job.ended.is_some()));
    }
}
