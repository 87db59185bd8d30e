//! Which hosts stand out, among eight machines of two hosts each.

use super::*;

const HOSTS: usize = 16;

fn pool(change: impl Fn(usize, &mut Reading)) -> Vec<Reading> {
    let host = |rank: usize| {
        let mut reading = Reading {
            timer_lag_s: 0.0,
            machine: rank as u32 / 2,
            disk: Load { busy_share: 0.1, seconds_per_call: 0.005, ..Load::default() },
            sync_s: 0.005,
            compute: Load { busy_share: 0.4, total_s: 2.0, ..Load::default() },
            processor_s: Some(1.8),
            speed: Some(1.0),
            round_trips: (1..HOSTS).map(|step| ((rank + step) % HOSTS, 0.004)).collect(),
        };
        change(rank, &mut reading);
        reading
    };
    (0..HOSTS).map(host).collect()
}

fn found(change: impl Fn(usize, &mut Reading)) -> Vec<(usize, Part)> {
    find(&pool(change)).into_iter().map(|(rank, symptoms)| (rank, symptoms[0].part)).collect()
}

fn delay(is_slow: impl Fn(usize, usize) -> bool) -> impl Fn(usize, &mut Reading) {
    move |rank, host| {
        let trips = host.round_trips.iter_mut().filter(|(peer, _)| is_slow(rank / 2, peer / 2));
        trips.for_each(|(_, seconds)| *seconds += 0.5);
    }
}

fn slow_disk(host: &mut Reading) {
    host.disk = Load { busy_share: 1.0, seconds_per_call: 0.4, ..Load::default() };
}

fn starve(host: &mut Reading) {
    host.compute = Load { busy_share: 0.9, total_s: 4.5, ..Load::default() };
}

#[test]
fn each_slow_part_is_found_on_its_own_host() {
    let change = |rank, host: &mut Reading| match rank {
        1 => slow_disk(host),
        4 => starve(host),
        9 => host.disk.stopped_share = 0.8,
        _ => {}
    };
    assert_eq!(found(change), [(1, Part::Disk), (4, Part::Processor), (9, Part::Process)]);
}

#[test]
fn hosts_that_are_slow_alike_have_no_symptom() {
    assert_eq!(found(|_, host| slow_disk(host)), []);
    assert_eq!(found(|_, host| starve(host)), []);
    assert_eq!(found(|_, host| host.disk.stopped_share = 0.8), []);
    assert_eq!(found(delay(|_, _| true)), []);
}

/// Rank 0 syncs one file after another, while the others have had one sync among quick calls.
#[test]
fn the_busiest_of_disks_that_sync_slowly_alike_has_no_symptom() {
    let change = |rank, host: &mut Reading| {
        let (busy_share, seconds_per_call) = if rank == 0 { (1.0, 0.6) } else { (0.25, 0.15) };
        host.disk = Load { busy_share, seconds_per_call, peak_seconds_per_call: 0.7, ..Load::default() };
    };
    assert_eq!(found(change), []);
}

#[test]
fn a_host_that_has_more_to_do_or_holds_nobody_up_has_no_symptom() {
    let change = |rank, host: &mut Reading| match rank {
        0 => host.disk.busy_share = 0.9,
        2 => (host.compute.busy_share, host.compute.total_s, host.processor_s) = (1.0, 5.0, Some(4.5)),
        4 => host.disk.seconds_per_call = 0.1,
        6 => host.speed = Some(0.4),
        _ => {}
    };
    assert_eq!(found(change), []);
}

#[test]
fn slow_links_are_blamed_on_the_machines_that_they_have_in_common() {
    let sick = |machine| machine == 1 || machine == 6;
    assert_eq!(
        found(delay(|one, other| sick(one) || sick(other))),
        [2, 3, 12, 13].map(|rank| (rank, Part::Link))
    );
    // A machine whose own reports are held up is found by the others'.
    assert_eq!(found(delay(|_, other| other == 1)), [2, 3].map(|rank| (rank, Part::Link)));
    assert_eq!(found(delay(|one, other| one + other == 1)), [], "one link has two ends");
}

#[test]
fn a_few_short_delays_are_no_symptom_of_a_link() {
    // Machine 4 has 56 round trips, and the first `senders` hosts each time two of them.
    let delayed = |senders: usize, delay_s: f64| {
        found(|rank, host| {
            let is_slow = |peer: usize| rank < senders && (rank / 2 == 4) != (peer / 2 == 4);
            host.round_trips.iter_mut().filter(|(peer, _)| is_slow(*peer)).for_each(|it| it.1 += delay_s);
        })
    };
    assert_eq!(delayed(6, 0.08), []);
    assert_eq!(delayed(6, 0.2), [(8, Part::Link), (9, Part::Link)], "it may lose packets");
    assert_eq!(delayed(HOSTS, 0.02), [(8, Part::Link), (9, Part::Link)], "it delays them all");
}

#[test]
fn a_stopped_host_does_not_take_its_machine_with_it() {
    let change = |rank, host: &mut Reading| {
        host.disk.stopped_share = if rank == 9 { 0.8 } else { 0.0 };
        let trips = host.round_trips.iter_mut().filter(|(peer, _)| rank == 9 || *peer == 9);
        trips.for_each(|(_, seconds)| *seconds += 2.5);
    };
    assert_eq!(found(change), [(9, Part::Process)]);
}

#[test]
fn writes_that_an_outside_holders_disk_does_not_explain_are_its_links() {
    let load = |busy_share, seconds_per_call| Load { busy_share, seconds_per_call, ..Load::default() };
    let parts =
        |disk, writes| Vec::from_iter(of_holder(&pool(|_, _| {}), disk, writes).iter().map(|it| it.part));
    assert_eq!(parts(load(0.1, 0.005), load(0.95, 0.5)), [Part::Link]);
    assert_eq!(parts(load(1.0, 0.4), load(1.0, 0.5)), [Part::Disk]);
    assert_eq!(parts(load(0.1, 0.005), load(0.9, 0.02)), [], "short steps are saved all the time");
    assert_eq!(parts(load(0.1, 0.005), load(0.3, 0.5)), [], "the next step hides them");
}

/// One host writes a manifest and then witnesses its step, while the others wait.
#[test]
fn a_disk_that_has_more_to_do_has_no_symptom_while_the_latest_syncs_of_the_others_were_as_slow() {
    let is_suspected = |own_sync_s: f64, others_sync_s: f64| {
        let hosts = pool(|rank, host| {
            host.sync_s = if rank == 3 { own_sync_s } else { others_sync_s };
            if rank == 3 {
                host.disk = Load { busy_share: 1.0, seconds_per_call: own_sync_s, ..Load::default() };
            }
        });
        let (mut found, mut spells_s) = (find(&hosts), [6.0; HOSTS]);
        spells_s[3] = 30.0;
        SlowAlike { call_s: 3.0, age_s: 0.0 }.excuse(&mut found, &hosts, &spells_s, 1.0);
        found.contains_key(&3)
    };
    assert!(!is_suspected(3.0, 3.0));
    assert!(is_suspected(3.0, 0.005), "the others have recovered");
    assert!(is_suspected(10.0, 3.0), "it has become slower still");
}

/// Every tenth of these machines is 1.7 times as slow as the median one in all its parts, and the worst 3.8 times.
#[test]
fn the_worst_of_many_machines_has_a_mild_symptom_only_beyond_their_spread() {
    const MACHINES: usize = 125;
    let suspects = |spread: f64, last: f64| {
        let slowness = |machine: usize| match machine + 1 {
            MACHINES => last,
            place => (place as f64 / (MACHINES + 1 - place) as f64).powf(spread),
        };
        let reading = |machine: usize| {
            let (slow, busy_share) = (slowness(machine), (0.2 * slowness(machine)).min(0.6));
            let trip = |peer: usize| (peer, 0.004 * slow * slowness(peer));
            Reading {
                machine: machine as u32,
                disk: Load { busy_share, seconds_per_call: 0.005 * slow, ..Load::default() },
                compute: Load { busy_share, ..Load::default() },
                speed: Some(slow.recip()),
                round_trips: (1..=20).map(|step| trip((machine + 37 * step) % MACHINES)).collect(),
                ..Reading::default()
            }
        };
        let found = find(&Vec::from_iter((0..MACHINES).map(reading)));
        Vec::from_iter(found.iter().flat_map(|(&rank, of_one)| of_one.iter().map(move |it| (rank, it.part))))
    };
    let the_last = [Part::Processor, Part::Disk, Part::Link].map(|part| (MACHINES - 1, part));
    assert_eq!(suspects(0.25, 3.8), []);
    assert_eq!(suspects(0.25, 10.0), the_last);
    assert_eq!(suspects(0.05, 3.8), the_last, "among machines that are alike, it does stand out");
}

#[test]
fn conditions_are_worse_once_most_hosts_are_starved_and_not_when_one_is() {
    let with = |starvations: [f64; 3]| {
        let host = |total_s| Reading {
            compute: Load { total_s, ..Load::default() },
            processor_s: Some(1.0),
            ..Reading::default()
        };
        Conditions::of(&starvations.map(host))
    };
    let is_worse = |now| with(now).have_slower_processors(&[Some(with([1.5; 3]))]);
    assert_eq!([[1.6; 3], [1.5, 1.5, 9.0], [3.0; 3]].map(is_worse), [false, false, true]);
}
