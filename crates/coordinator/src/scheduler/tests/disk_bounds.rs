//! The bounds on disk, through the whole policy.

use std::time::Duration;

use trimtab_job::{ForkPoint, Job};

use super::*;
use crate::scheduler::fair_share::tests::{claim, job, offer};
use crate::{FairShare, Policy};

/// On two hosts, with every step kept.
fn keeping(steps: u64) -> Job {
    let mut job = job(4096, 2);
    (job.spec.steps, job.spec.save.keep_every, job.spec.save.copies) = (steps, 1, 2);
    job
}

fn bytes_of(steps: u64) -> u64 {
    JobBytes::new(&keeping(steps), 2).peak_bytes()
}

/// A job that has written the files of its `saved_step`.
fn at_step(saved_step: u64, job: &Job) -> Claim {
    let mut claim = claim("j".into(), job, Vec::new());
    claim.first_step = job.spec.fork.as_ref().map_or(0, |fork| fork.step);
    (claim.saved_step, claim.disk.counted_step) = (saved_step, saved_step);
    claim.disk.written_bytes = if saved_step > claim.first_step { bytes_of(saved_step) } else { 0 };
    claim
}

fn fork_of(step: u64, steps: u64) -> Claim {
    let mut job = keeping(steps);
    job.spec.fork = Some(ForkPoint { job: "parent".parse().unwrap(), step });
    at_step(step, &job)
}

/// Which of one user's jobs get hosts, in each of two decisions. The pool has six.
fn running<const JOBS: usize>(cap: Option<u64>, disk: DiskUse, mut claims: [Claim; JOBS]) -> [bool; JOBS] {
    for (claim, number) in claims.iter_mut().zip(0..) {
        let DiskUse { written_bytes, counted_step, .. } = claim.disk;
        claim.disk = DiskUse { written_bytes, counted_step, stable_hosts: 6, ..disk };
        (claim.id, claim.hosts_known) = (format!("j{number}").parse().unwrap(), 6);
        claim.limits.max_disk_bytes = cap;
    }
    let (mut policy, offers) = (FairShare::default(), ["a", "b", "c", "d", "e", "f"].map(offer));
    let [first, second] = [(); 2].map(|()| {
        let grants = policy.decide(Duration::ZERO, &claims, &offers);
        claims.each_mut().map(|claim| {
            claim.held.clone_from(&grants[&claim.id].hosts);
            claim.held.sort();
            claim.hosts_had = claim.held.len();
            !claim.held.is_empty()
        })
    });
    assert_eq!(first, second);
    first
}

fn with_files(user_bytes: u64) -> DiskUse {
    DiskUse { user_bytes, ..DiskUse::default() }
}

#[test]
fn a_cap_counts_what_jobs_will_write_and_prefers_those_that_have_begun() {
    let jobs = || [at_step(0, &keeping(400)), at_step(100, &keeping(500)), at_step(0, &keeping(250))];
    let disk = with_files(bytes_of(300));
    assert_eq!(running(Some(bytes_of(1000)), disk, jobs()), [false, true, true]);
    assert_eq!(running(Some(bytes_of(290)), disk, jobs()), [false; 3]);
    assert_eq!(running(None, disk, jobs()), [true; 3]);
}

#[test]
fn by_default_a_user_leaves_a_quarter_and_is_not_stopped_for_the_files_of_others() {
    let among = |own_steps, free_steps, new: Claim| {
        let shared = Some((bytes_of(own_steps + free_steps), bytes_of(1000)));
        let jobs = [at_step(99, &keeping(100)), new.clone(), new];
        running(None, DiskUse { shared, ..with_files(bytes_of(own_steps)) }, jobs)
    };
    for new in [at_step(0, &keeping(200)), fork_of(1, 201)] {
        assert_eq!(among(400, 600, new.clone()), [true, true, false]);
        assert_eq!(among(400, 10, new.clone()), [true, false, false]);
        assert_eq!(among(800, 200, new), [false; 3]);
    }
}

#[test]
fn only_the_steps_that_are_still_to_be_kept_count() {
    let mut kept_from_now_on = at_step(200, &keeping(204));
    kept_from_now_on.disk.written_bytes = bytes_of(2);
    for claim in [fork_of(200, 204), kept_from_now_on] {
        let runs = |steps| running(Some(bytes_of(steps)), with_files(bytes_of(2)), [claim.clone()]);
        assert_eq!([runs(5), runs(20)], [[false], [true]]);
    }
}

#[test]
fn a_job_that_cannot_get_hosts_takes_no_room_from_another() {
    let mut wide = keeping(100);
    (wide.spec.hosts, wide.spec.min_hosts) = (Some(8), Some(8));
    for saved_step in [0, 1] {
        let jobs = [at_step(saved_step, &wide), at_step(0, &keeping(100))];
        assert_eq!(running(Some(bytes_of(150)), with_files(0), jobs), [false, true]);
    }
}

#[test]
fn a_spot_host_does_not_halve_what_a_job_on_stable_hosts_takes() {
    let disk = DiskUse { stable_trainers: Some(4), ..with_files(0) };
    let job = || [at_step(0, &keeping(100))];
    assert_eq!(running(Some(bytes_of(70)), disk, job()), [false]);
    let disk = DiskUse { shared: Some((bytes_of(100), bytes_of(100))), ..disk };
    assert_eq!(running(None, disk, job()), [false]);
    assert_eq!(running(None, DiskUse { stable_trainers: Some(0), ..disk }, job()), [true]);
}
