//! When a step is overdue, and when a host is stuck.

use tokio::time::Instant;
use trimtab_protocol::vitals::{Usage, Vitals};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

/// A host that has been inside one task for so many seconds, or has been idle if none.
fn in_one_task(seconds: u32, uses_processor: bool) -> Work {
    let (mut work, compute) = (Work::default(), Usage { busy: SECOND, total: SECOND, finished_calls: 0 });
    let vitals = Vitals { elapsed: SECOND, processor: SECOND * uses_processor.into(), ..Vitals::default() };
    work.has_begun = true;
    (0..seconds).for_each(|_| work.note(Instant::now(), Vitals { compute, ..vitals.clone() }));
    work
}

fn stuck_ranks(hosts: &[(u32, bool)], usual_s: Option<f64>, times_stuck: u32) -> Vec<usize> {
    let hosts = Vec::from_iter(hosts.iter().map(|&(seconds, uses)| in_one_task(seconds, uses)));
    let patience = Patience { sees_processor_time: true, usual_s, times_stuck, times_endless: 0 };
    stuck(&hosts, &patience).into_iter().map(|(rank, _)| rank).collect()
}

#[test]
fn a_blocked_host_is_stuck_even_in_a_first_step_and_gets_longer_each_time() {
    assert_eq!(stuck_ranks(&[(11, false), (0, false)], None, 0), [0; 0]);
    assert_eq!(stuck_ranks(&[(12, false), (0, false), (11, false)], None, 0), [0, 2]);
    assert_eq!(stuck_ranks(&[(23, false), (0, false)], None, 1), [0; 0]);
}

#[test]
fn a_long_task_is_stuck_only_if_it_outlasts_whole_steps_and_most_hosts_wait() {
    assert_eq!(stuck_ranks(&[(20, true), (0, true)], Some(1.0), 0), [0]);
    assert_eq!(stuck_ranks(&[(40, true), (0, true)], Some(35.0), 0), [0; 0]);
    assert_eq!(stuck_ranks(&[(500, true), (0, true)], None, 0), [0; 0]);
    assert_eq!(stuck_ranks(&[(500, true), (500, true), (0, true)], Some(1.0), 0), [0; 0]);
}

#[test]
fn an_overdue_step_names_what_it_waits_for() {
    let (id, stuck, idle) = ("h3".parse().unwrap(), in_one_task(9, true), in_one_task(0, true));
    let stall = |work, waited_s, usual_s| {
        let (hosts, suspects) = (vec![(&id, work)], Vec::new());
        Waiting { step: 8, waited_s, usual_s, hosts, is_advancing: true, suspects, interruption: None }
            .stall()
            .map(|stall| stall.reason)
    };
    assert_eq!(
        stall(&stuck, 16.0, Some(1.0)).unwrap(),
        "step 8 is overdue (the usual time is 1.0 s): it waits for host h3 to finish a computation"
    );
    assert_eq!(stall(&stuck, 100.0, Some(35.0)), None);
    assert_eq!(stall(&idle, 50.0, Some(1.0)), None, "an evaluation");
    assert!(stall(&idle, 70.0, Some(1.0)).unwrap().contains("slow alike"));
    assert_eq!(stall(&idle, 5000.0, None), None, "a long first step");
}

#[test]
fn only_a_severe_symptom_makes_a_long_first_step_overdue() {
    let (id, work) = ("h3".parse().unwrap(), in_one_task(0, true));
    let is_overdue = |is_severe, usual_s| {
        let symptom = Symptom {
            part: crate::state::health::symptoms::Part::Link,
            is_severe,
            excess: None,
            why: String::new(),
        };
        let (hosts, suspects) = (vec![(&id, &work)], vec![(&id, &symptom)]);
        Waiting { step: 1, waited_s: 170.0, usual_s, hosts, is_advancing: true, suspects, interruption: None }
            .stall()
            .is_some()
    };
    assert!(!is_overdue(false, None) && is_overdue(true, None) && is_overdue(false, Some(20.0)));
}

#[test]
fn a_deadlock_needs_every_host_to_be_idle_and_waits_longer_for_one_that_builds_a_model() {
    let is_deadlock = |hosts: &[(u32, bool)], times_stuck| {
        let idle = |&(seconds, has_model): &(u32, bool)| {
            let mut work = Work::default();
            let vitals = Vitals { elapsed: SECOND, is_building_model: !has_model, ..Vitals::default() };
            (0..seconds).for_each(|_| work.note(Instant::now(), vitals.clone()));
            work
        };
        let patience =
            Patience { sees_processor_time: false, usual_s: Some(1.0), times_stuck, times_endless: 0 };
        deadlock(&Vec::from_iter(hosts.iter().map(idle)), &patience, 100 * SECOND).is_some()
    };
    assert!(is_deadlock(&[(60, true), (70, true)], 0) && !is_deadlock(&[(60, true), (70, true)], 1));
    assert!(!is_deadlock(&[(5000, true), (3, true)], 0));
    assert!(!is_deadlock(&[(179, true); 128], 0) && is_deadlock(&[(180, true); 128], 0));
    assert!(!is_deadlock(&[(359, true), (359, false)], 0) && is_deadlock(&[(360, true), (360, false)], 0));
}

/// Ten gigabytes take 500 s at 20 MB/s.
#[test]
fn a_load_may_take_as_long_as_its_bytes_keep_coming() {
    for read_s in [0, 500, 5000] {
        let patience =
            Patience { sees_processor_time: true, usual_s: None, times_stuck: 0, times_endless: 0 };
        let mut hosts = [Work::default(), Work::default()];
        let is_ended = |&second: &u32| {
            for (host, has_heard_files) in hosts.iter_mut().zip([false, second <= read_s]) {
                host.note(Instant::now(), Vitals { elapsed: SECOND, has_heard_files, ..Vitals::default() });
            }
            deadlock(&hosts, &patience, 600 * SECOND).is_some()
        };
        assert_eq!((1..10_000).find(is_ended), Some(read_s + 60));
    }
}

#[test]
fn a_host_whose_python_does_not_start_is_stuck() {
    let is_stuck = |seconds, times_stuck| {
        let vitals = Vitals { elapsed: SECOND, is_starting_python: true, ..Vitals::default() };
        let mut work = Work::default();
        (0..seconds).for_each(|_| work.note(Instant::now(), vitals.clone()));
        !stuck(
            &[work],
            &Patience { sees_processor_time: false, usual_s: None, times_stuck, times_endless: 0 },
        )
        .is_empty()
    };
    assert_eq!([is_stuck(11, 0), is_stuck(12, 0), is_stuck(23, 1)], [false, true, false]);
}

#[test]
fn steps_of_ten_minutes_are_not_stalled_by_long_tasks_and_do_not_hide_hangs_for_long() {
    let id = "h3".parse().unwrap();
    let waits_for = |work: &Work, usual_s| {
        let (hosts, suspects) = (vec![(&id, work)], Vec::new());
        let waiting = Waiting {
            step: 1,
            waited_s: 400.0,
            usual_s,
            hosts,
            is_advancing: false,
            suspects,
            interruption: None,
        };
        waiting.stall().map(|stall| stall.waits_for)
    };
    assert_eq!(waits_for(&in_one_task(9, true), None), None);
    assert_eq!(waits_for(&in_one_task(61, true), None), Some("computation"));
    assert_eq!(stuck_ranks(&[(179, true), (0, true)], Some(600.0), 0), [0; 0]);
    assert_eq!(stuck_ranks(&[(180, true), (0, true)], Some(600.0), 0), [0]);

    let idle = |seconds| {
        let mut work = in_one_task(0, true);
        (0..seconds).for_each(|_| work.note(Instant::now(), Vitals { elapsed: SECOND, ..Vitals::default() }));
        work
    };
    assert_eq!([59, 60].map(|it| waits_for(&idle(it), Some(600.0))), [None, Some("messages")]);
    let patience =
        Patience { sees_processor_time: true, usual_s: Some(600.0), times_stuck: 0, times_endless: 0 };
    assert_eq!([179, 180].map(|it| deadlock(&[idle(it)], &patience, SECOND).is_some()), [false, true]);
}

#[test]
fn own_code_that_loops_after_each_start_gets_ever_longer_although_steps_are_saved() {
    let is_stuck = |seconds, times_endless| {
        let patience =
            Patience { sees_processor_time: false, usual_s: Some(1.0), times_stuck: 0, times_endless };
        !stuck(&[in_one_task(seconds, true), in_one_task(0, true)], &patience).is_empty()
    };
    assert_eq!(
        [is_stuck(20, 0), is_stuck(39, 1), is_stuck(40, 1), is_stuck(600, 5)],
        [true, false, true, false]
    );
}
