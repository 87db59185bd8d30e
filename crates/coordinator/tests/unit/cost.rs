//! When a suspect has cost more than four seconds.

use super::*;

fn look(commits: u32, usual_s: Option<f64>) -> Look {
    let usual = usual_s.map(|step_s| StepTime { step_s, hosts: 8 });
    Look {
        elapsed_s: 1.0,
        commits,
        usual,
        is_usual_tentative: false,
        hosts_without: 8,
        stands_still: false,
        will_wait_for_narrow_links: false,
        usual_disk_spell_s: 0.0,
        save_s: 0.0,
        congestion_s: 0.0,
        have_all_slowed: false,
    }
}

/// The first second at which it has, if the job saves a step every `step_s` and has the symptom at `has_symptom`.
fn costly_at(
    step_s: f64,
    usual_s: impl Fn(u32) -> Option<f64>,
    is_severe: bool,
    has_symptom: impl Fn(u32) -> bool,
) -> Option<u32> {
    let mut suspects = BTreeMap::new();
    (1..600).find(|&second| {
        let commits_by = |second: u32| (f64::from(second) / step_s) as u32;
        let commits = commits_by(second) - commits_by(second - 1);
        let symptom = ("h", vec![Symptom { part: Part::Link, is_severe, excess: None, why: String::new() }]);
        let look = look(commits, usual_s(second));
        charge(&mut suspects, has_symptom(second).then_some(symptom).into_iter(), &look) > 4.0
    })
}

#[test]
fn the_slower_a_job_the_sooner_its_suspect_goes() {
    assert_eq!(costly_at(1000.0, |_| Some(1.0), false, |_| true), Some(7));
    assert!(costly_at(1.5, |_| Some(1.0), false, |_| true).is_some_and(|second| (12..20).contains(&second)));
}

#[test]
fn a_symptom_costs_nothing_while_the_job_keeps_its_pace_however_long_its_steps() {
    for step_s in [0.01, 1.0, 35.0] {
        assert_eq!(costly_at(1.03 * step_s, |_| Some(step_s), false, |_| true), None);
    }
}

#[test]
fn a_mild_slowdown_is_charged_even_after_it_has_become_usual() {
    let mild = |step_s: f64| {
        costly_at(step_s, |second| Some(if second < 15 { 1.0 } else { step_s }), false, |_| true)
    };
    assert_eq!(mild(1.25), Some(36));
    assert_eq!(mild(1.08), None, "machines drift by as much");
}

#[test]
fn brief_symptoms_do_not_add_up() {
    assert_eq!(costly_at(2.0, |_| Some(1.0), true, |second| second % 10 < 4), None);
}

#[test]
fn a_lossy_link_is_charged_although_it_shows_only_now_and_then() {
    let seen_every = |seconds| costly_at(1.3, |_| Some(1.0), false, move |second| second % seconds < 4);
    assert!(seen_every(12).is_some_and(|second| second < 40));
    assert_eq!(seen_every(30), None);
}

#[test]
fn a_job_that_has_never_been_faster_tries_only_a_severe_symptom() {
    assert_eq!(costly_at(5.0, |_| None, false, |_| true), None);
    assert_eq!(costly_at(5.0, |_| None, true, |_| true), Some(11));
    assert_eq!(costly_at(5.0, |_| Some(5.0), true, |_| true), Some(11));
}

#[test]
fn a_host_with_a_passing_or_milder_symptom_does_not_go_with_the_costliest() {
    let leaving = |hosts: &[(&'static str, u32, bool)]| {
        let mut suspects = BTreeMap::new();
        for second in 0..10 {
            let symptom =
                |is_severe| vec![Symptom { part: Part::Link, is_severe, excess: None, why: String::new() }];
            let sick = hosts.iter().filter(|(_, since, _)| second >= *since);
            let look = look(0, Some(1.0));
            charge(&mut suspects, sick.map(|&(host, _, is_severe)| (host, symptom(is_severe))), &look);
        }
        acquit_bystanders(&mut suspects);
        Vec::from_iter(suspects.into_keys())
    };
    assert_eq!(leaving(&[("a", 0, false), ("b", 2, false), ("c", 7, false)]), ["a", "b"]);
    assert_eq!(leaving(&[("a", 0, false), ("b", 2, true), ("c", 7, true)]), ["b", "c"]);
}

#[test]
fn a_slow_disk_goes_in_the_same_restart_as_a_choked_link() {
    let after_silence_of = |silent| {
        let mut suspects = BTreeMap::new();
        for _ in 0..CHOKED_LOOKS_MIN {
            let sick = [("disk", Part::Disk, false), ("link", Part::Link, true), ("mild", Part::Link, false)];
            let symptoms = sick.map(|(host, part, is_severe)| {
                (host, vec![Symptom { part, is_severe, excess: None, why: String::new() }])
            });
            charge(&mut suspects, symptoms.into_iter(), &look(0, Some(1.0)));
        }
        (explain_silence(&mut suspects, &[&silent]), Vec::from_iter(suspects.into_keys()))
    };
    assert_eq!(after_silence_of("link"), (true, vec!["disk", "link"]));
    assert_eq!(after_silence_of("disk"), (false, vec!["link"]));
}

/// Such a host misses its heartbeats before it has cost enough, and each loss would wipe what is known against it.
#[test]
fn a_process_that_keeps_stopping_explains_its_own_silence() {
    for is_severe in [true, false] {
        let mut suspects = BTreeMap::new();
        for _ in 0..CHOKED_LOOKS_MIN {
            let symptoms = [(Part::Process, is_severe), (Part::Disk, false)]
                .map(|(part, is_severe)| Symptom { part, is_severe, excess: None, why: String::new() });
            charge(&mut suspects, [("host", symptoms.to_vec())].into_iter(), &look(0, Some(1.0)));
        }
        assert_eq!(explain_silence(&mut suspects, &[&"host"]), is_severe);
    }
}

#[test]
fn a_disk_that_is_mildly_slow_is_no_bystander() {
    let sick = [("disk", Part::Disk, false), ("link", Part::Link, true), ("mild", Part::Processor, false)];
    let symptoms = sick.map(|(host, part, is_severe)| {
        (host, vec![Symptom { part, is_severe, excess: None, why: String::new() }])
    });
    let mut suspects = BTreeMap::new();
    charge(&mut suspects, symptoms.into_iter(), &look(0, Some(1.0)));
    acquit_bystanders(&mut suspects);
    assert_eq!(Vec::from_iter(suspects.into_keys()), ["disk", "link"]);
}

#[test]
fn a_severe_suspect_is_not_kept_for_the_steps_that_it_has_slowed() {
    let goes_at = |earlier_s: Option<f64>, is_severe| {
        let mut suspects = BTreeMap::new();
        (1..100).find(|&second| {
            let symptoms = vec![Symptom { part: Part::Link, is_severe, excess: None, why: String::new() }];
            let usual_s = if second < 8 { earlier_s } else { Some(30.0) };
            charge(&mut suspects, [("host", symptoms)].into_iter(), &look(0, usual_s));
            suspects["host"].has_cost_severely(4.0)
        })
    };
    assert_eq!(
        [goes_at(None, true), goes_at(Some(9.0), true), goes_at(None, false)],
        [Some(11), Some(23), None]
    );
}

#[test]
fn a_host_that_is_lost_while_its_process_keeps_stopping_stays_out() {
    let stays_out = |part, looks| {
        let mut suspects = BTreeMap::new();
        for _ in 0..looks {
            let symptoms = vec![Symptom { part, is_severe: false, excess: None, why: String::new() }];
            charge(&mut suspects, [("host", symptoms)].into_iter(), &look(0, None));
        }
        suspects.values_mut().for_each(Suspect::note_loss);
        explain_silence(&mut suspects, &[&"host"])
    };
    assert!(stays_out(Part::Process, CHOKED_LOOKS_MIN));
    assert!(!stays_out(Part::Process, CHOKED_LOOKS_MIN - 1) && !stays_out(Part::Disk, CHOKED_LOOKS_MIN));
}

#[test]
fn a_host_that_stops_a_job_with_long_steps_goes_within_30_s() {
    let goes_at = |step_s| {
        let mut suspects = BTreeMap::new();
        (1..=30).find(|_| {
            let symptoms =
                vec![Symptom { part: Part::Disk, is_severe: true, excess: None, why: String::new() }];
            let look = Look { stands_still: true, ..look(0, Some(step_s)) };
            let cost_s = charge(&mut suspects, [("host", symptoms)].into_iter(), &look);
            cost_s > step_s || suspects["host"].has_cost_severely(4.0)
        })
    };
    assert_eq!([9.0, 20.0, 180.0].map(goes_at), [5, 6, 9].map(Some));
}

#[test]
fn a_disk_gets_the_time_of_a_large_save_and_no_other_part_does() {
    let goes_at = |part, stands_still, usual_s| {
        let mut suspects = BTreeMap::new();
        (1..=200).find(|_| {
            let symptoms = vec![Symptom { part, is_severe: true, excess: None, why: String::new() }];
            let look = Look { stands_still, save_s: 50.0, ..look(0, usual_s) };
            charge(&mut suspects, [("host", symptoms)].into_iter(), &look);
            suspects["host"].has_cost_severely(14.0)
        })
    };
    assert_eq!([Part::Disk, Part::Link].map(|it| goes_at(it, true, Some(200.0))), [51, 9].map(Some));
    assert_eq!([Part::Disk, Part::Link].map(|it| goes_at(it, false, None)), [86, 36].map(Some));
}

#[test]
fn a_link_gets_the_time_of_a_congestion_unless_its_host_is_slow_too() {
    let goes_at = |parts: &[Part]| {
        let mut suspects = BTreeMap::new();
        (1..=200).find(|_| {
            let symptom = |&part: &Part| Symptom { part, is_severe: true, excess: None, why: String::new() };
            let look = Look { stands_still: true, save_s: 50.0, congestion_s: 32.0, ..look(0, Some(200.0)) };
            charge(&mut suspects, [("host", parts.iter().map(symptom).collect())].into_iter(), &look);
            suspects["host"].has_cost_severely(14.0)
        })
    };
    let parts = [&[Part::Link][..], &[Part::Disk, Part::Link], &[Part::Process, Part::Link]];
    assert_eq!(parts.map(goes_at), [33, 33, 9].map(Some));
}

/// The first second at which a `part` has cost more than four. The job keeps its pace for half a minute, and then takes four
/// times as long. `slowest` gives the host with the slowest one at each second, and its excess.
fn blamed_at(part: Part, slowest: impl Fn(u32) -> Option<(u32, f64)>) -> Option<u32> {
    let (mut suspects, mut harmless) = (BTreeMap::new(), Harmless::default());
    (1..90).find(|&second| {
        let look = look(u32::from(second <= 30 || second % 4 == 0), Some(1.0));
        let symptom = |excess| Symptom { part, is_severe: false, excess, why: String::new() };
        let mut found =
            BTreeMap::from_iter(slowest(second).map(|(host, excess)| (host, vec![symptom(Some(excess))])));
        harmless.excuse(&mut found, &suspects, &look);
        charge(&mut suspects, found.into_iter(), &look) > 4.0
    })
}

/// Among a thousand hosts, some link is always a little slower than the others.
#[test]
fn a_slightly_slow_link_is_not_blamed_when_all_hosts_slow_down_alike() {
    assert_eq!(blamed_at(Part::Link, |_| Some((0, 0.01))), None);
    assert_eq!(
        blamed_at(Part::Link, |second| Some((second / 8, 0.01 + 0.001 * f64::from(second % 4)))),
        None
    );
}

#[test]
fn a_link_that_slows_down_with_the_job_is_blamed() {
    assert_eq!(blamed_at(Part::Link, |second| (second > 30).then_some((0, 0.01))), Some(39));
    assert_eq!(blamed_at(Part::Link, |second| Some((0, if second > 30 { 0.04 } else { 0.01 }))), Some(39));
}

#[test]
fn a_slightly_slow_disk_or_processor_is_blamed_only_if_it_gets_worse() {
    for part in [Part::Disk, Part::Processor] {
        assert_eq!(blamed_at(part, |_| Some((0, 0.2))), None);
        assert_eq!(blamed_at(part, |second| Some((0, if second > 30 { 0.4 } else { 0.2 }))), Some(39));
    }
}

#[test]
fn a_link_that_fails_is_blamed_on_the_end_whose_round_trips_have_just_become_slow() {
    for is_severe in [true, false] {
        let mut suspects = BTreeMap::new();
        let symptoms = vec![Symptom { part: Part::Link, is_severe, excess: None, why: String::new() }];
        charge(&mut suspects, [("lossy", symptoms)].into_iter(), &look(0, None));
        suspects.values_mut().for_each(Suspect::note_failed_links);
        assert_eq!(explain_silence(&mut suspects, &[&"healthy", &"lossy"]), is_severe);
    }
}

/// The look at which a host with a severe symptom of one `part` goes, if the job stands still from `still_from` on.
fn goes_at(part: Part, still_from: u32, will_wait_for_narrow_links: bool) -> Option<u32> {
    let mut suspects = BTreeMap::new();
    (1..=200).find(|&number| {
        let symptom = Symptom { part, is_severe: true, excess: None, why: String::new() };
        let stands_still = number >= still_from;
        let look = Look { stands_still, will_wait_for_narrow_links, save_s: 15.0, ..look(0, Some(200.0)) };
        charge(&mut suspects, [("host", vec![symptom])].into_iter(), &look);
        suspects["host"].has_cost_severely(14.0)
    })
}

#[test]
fn a_disk_has_had_the_time_of_a_save_while_the_next_step_was_computed() {
    assert_eq!([1, 41].map(|still_from| goes_at(Part::Disk, still_from, false)), [Some(16), Some(49)]);
}

#[test]
fn a_narrow_link_goes_before_the_job_has_to_wait_for_its_sums() {
    assert_eq!([true, false].map(|will_wait| goes_at(Part::Link, 41, will_wait)), [Some(9), Some(49)]);
    assert_eq!(goes_at(Part::Processor, 41, true), Some(49));
}
