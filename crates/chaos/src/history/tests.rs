//! A sound history passes, and each way of spoiling it breaks the promise that it should.

use super::*;

const STEPS: u64 = 250;

/// 100 tokens, top-2, four experts of capacity 63: the first drops two.
fn step(number: u64) -> Step {
    let host_load = BTreeMap::from([("h0".to_owned(), 100), ("h1".to_owned(), 98)]);
    Step {
        step: number,
        saved_at: number as f64,
        digest: format!("d{number}"),
        tokens: 100,
        loss: 5.0,
        heldout_loss: None,
        layers: vec![Layer { demand: vec![65, 45, 45, 45], dropped: 2, rerouted: 0, host_load, spilled: 0 }],
        inherited_load: BTreeMap::new(),
        extras: serde_json::Map::new(),
    }
}

fn drop_log() -> Vec<Dropped> {
    let dropped = |step, token| Dropped { step, layer: 0, token, expert: 0, reason: "capacity".into() };
    (1..=STEPS).flat_map(|step| [dropped(step, 98), dropped(step, 99)]).collect()
}

fn status(step: u64) -> Status {
    Status { state: "running".into(), reason: None, saved_step: step, digest: Some(format!("d{step}")) }
}

fn at(asked_at: f64, answered_at: f64, seen: Seen) -> Observation {
    Observation { client: "ada".into(), asked_at, answered_at, seen }
}

struct Run {
    steps: Vec<Step>,
    drop_log: Vec<Dropped>,
    more: Vec<Observation>,
}

/// The promises broken by a sound run once `spoil` has changed it.
fn broken(spoil: impl FnOnce(&mut Run)) -> Vec<Promise> {
    broken_in(false, spoil)
}

fn broken_in(may_be_pipelined: bool, spoil: impl FnOnce(&mut Run)) -> Vec<Promise> {
    let mut run = Run { steps: (1..=STEPS).map(step).collect(), drop_log: drop_log(), more: Vec::new() };
    let expected = Expected {
        may_be_pipelined,
        group_size_min: 4,
        reroutes: false,
        limits_groups: false,
        last_step: STEPS,
        top_k: 2,
        capacity_factor: 1.25,
        copies: 2,
        clean_steps: Some(run.steps.clone()),
        clean_drops: Some((drop_log(), Vec::new())),
    };
    spoil(&mut run);
    let mut history = run.more;
    history.push(at(900.0, 901.0, Seen::Steps(run.steps)));
    history.push(at(
        902.0,
        903.0,
        Seen::Drops { through_step: STEPS, dropped: run.drop_log, rerouted: Vec::new() },
    ));
    check(&history, &expected).iter().map(|violation| violation.promise).collect()
}

fn broken_by(more: impl IntoIterator<Item = Observation>) -> Vec<Promise> {
    broken(|run| run.more.extend(more))
}

fn set_loads(steps: &mut [Step], loads: &[(&str, u64)]) {
    for step in steps {
        step.layers[0].host_load = loads.iter().map(|(host, load)| (host.to_string(), *load)).collect();
    }
}

#[test]
fn a_sound_history_passes() {
    let copies = Seen::Copies { step: 1, scarcest_file: "f".into(), disks: 2 };
    assert_eq!(broken_by([at(0.0, 1.0, Seen::Followed(step(1))), at(1.0, 2.0, copies)]), []);
}

#[test]
fn an_older_answer_is_allowed_only_if_it_overlaps_the_newer() {
    let newer = || at(5.0, 6.0, Seen::Status(status(5)));
    assert_eq!(broken_by([newer(), at(5.5, 7.0, Seen::Status(status(4)))]), []);
    assert_eq!(broken_by([newer(), at(6.5, 7.0, Seen::Status(status(4)))]), [Promise::NeverGoesBack]);
    assert_eq!(broken_by([newer(), at(6.5, 7.0, Seen::Steps(vec![]))]), [Promise::NeverGoesBack]);
}

#[test]
fn a_stream_may_not_skip_or_repeat() {
    for second in [1, 3] {
        let stream = [1, second].map(|number| at(0.0, 4.0, Seen::Followed(step(number))));
        assert_eq!(broken_by(stream), [Promise::NeverGoesBack]);
    }
}

#[test]
fn a_step_shown_unsaved_and_computed_again_is_caught() {
    let early = Step { saved_at: 0.5, ..step(1) };
    assert_eq!(broken_by([at(0.0, 0.5, Seen::Followed(early))]), [Promise::NeverChanges]);
}

#[test]
fn a_status_must_match_a_record() {
    let other = Status { digest: Some("other".into()), ..status(3) };
    assert_eq!(broken_by([at(3.0, 4.0, Seen::Status(other))]), [Promise::NeverChanges]);
    assert_eq!(broken_by([at(950.0, 951.0, Seen::Status(status(STEPS + 1)))]), [Promise::NeverChanges]);
}

#[test]
fn one_copy_is_too_few() {
    let copies = Seen::Copies { step: 1, scarcest_file: "f".into(), disks: 1 };
    assert_eq!(broken_by([at(1.0, 2.0, copies)]), [Promise::EnoughCopies]);
}

#[test]
fn a_repeated_or_lost_row_fails_the_token_accounting() {
    for load in [97, 99] {
        let loads = [("h0", 100), ("h1", load)];
        assert_eq!(broken(|run| set_loads(&mut run.steps[7..8], &loads)), [Promise::TokensAddUp]);
    }
}

#[test]
fn drops_below_capacity_are_caught() {
    let promises = broken(|run| run.steps[7].layers[0].demand = vec![50; 4]);
    assert_eq!(promises, [Promise::TokensAddUp, Promise::DropsMatchLog, Promise::SameAsCleanRun]);
}

#[test]
fn the_drop_log_must_name_each_drop_once() {
    let spoilers: [fn(&mut Vec<Dropped>); 4] = [
        |drop_log| drop(drop_log.remove(5)),
        |drop_log| drop_log[1].token = 98,
        |drop_log| drop_log[1].token = 100,
        |drop_log| drop_log[1].reason.clear(),
    ];
    for spoil in spoilers {
        assert_eq!(broken(|run| spoil(&mut run.drop_log)), [Promise::DropsMatchLog, Promise::SameAsCleanRun]);
    }
    assert_eq!(broken(|run| run.drop_log[0].token = 3), [Promise::SameAsCleanRun]);
}

#[test]
fn another_digest_or_loss_is_caught() {
    assert_eq!(broken(|run| run.steps[9].digest = "other".into()), [Promise::SameAsCleanRun]);
    assert_eq!(broken(|run| run.steps[9].loss += 1e-12), [Promise::SameAsCleanRun]);
}

#[test]
fn balance_is_judged_in_every_window_of_a_hundred_steps() {
    let lopsided = [("h0", 140), ("h1", 58)];
    assert_eq!(broken(|run| set_loads(&mut run.steps[60..130], &lopsided)), []);
    assert_eq!(broken(|run| set_loads(&mut run.steps[60..140], &lopsided)), [Promise::HostsLevel]);
}

#[test]
fn a_host_is_judged_on_the_steps_that_it_took_part_in() {
    let visit = [("h0", 50), ("h1", 50), ("h2", 98)];
    assert_eq!(broken(|run| set_loads(&mut run.steps[60..62], &visit)), [Promise::HostsLevel]);
}

#[test]
fn a_job_that_stops_short_or_fails_is_caught() {
    assert!(broken(|run| run.steps.truncate(200)).contains(&Promise::Finishes));
    let failed = Status { state: "failed".into(), ..status(3) };
    assert_eq!(broken_by([at(3.0, 4.0, Seen::Status(failed))]), [Promise::Finishes]);
}

#[test]
fn a_history_survives_its_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history.jsonl");
    let mut record = step(1);
    record.extras.insert("grad_norm".into(), 0.1.into());
    let history = vec![at(0.0, 1.0, Seen::Followed(record))];
    write_lines(&path, &history).unwrap();
    assert_eq!(read_lines::<Observation>(&path).unwrap(), history);
}

/// Whether the checks accept a step in which the first expert drops `tokens`.
fn drops_pass(tokens: impl Iterator<Item = u64>, reason: &str) -> bool {
    let settings =
        ["steps=1", "data.path=data", "model.top_k=2", "balance.capacity_factor=1.25"].map(String::from);
    let spec = trimtab_job::JobSpec::parse("", &settings).unwrap();
    let dropped: Vec<_> =
        tokens.map(|token| Dropped { step: 1, layer: 0, token, expert: 0, reason: reason.into() }).collect();
    let mut record = step(1);
    let count = dropped.len() as u64;
    record.layers[0].dropped = count;
    record.layers[0].host_load = BTreeMap::from([("h0".to_owned(), 200 - count)]);
    let history = [
        at(0.0, 1.0, Seen::Steps(vec![record])),
        at(0.0, 1.0, Seen::Drops { through_step: 1, dropped, rerouted: Vec::new() }),
    ];
    check(&history, &Expected { reroutes: false, ..Expected::of(&spec) }).is_empty()
}

/// The expert's demand is 65, and its capacity 63.
#[test]
fn an_expert_drops_exactly_its_demand_beyond_capacity() {
    assert!(drops_pass(0..2, "capacity"));
    assert!(!drops_pass(0..2, "allowance"));
    assert!(!drops_pass(0..1, "capacity"), "it took more than its capacity");
    assert!(!drops_pass(0..3, "capacity"), "it dropped while it had room");
}

/// Whether the checks accept a step with these `dropped` tokens of the first expert, and these (token, expert, to).
fn rerouting_permits(demand: [u64; 4], dropped: &[u64], rerouted: &[(u64, usize, usize)]) -> bool {
    let spec = trimtab_job::JobSpec::parse("steps = 1\ndata.path = 'data'", &[]).unwrap();
    let dropped: Vec<_> = dropped
        .iter()
        .map(|&token| Dropped { step: 1, layer: 0, token, expert: 0, reason: "capacity".into() })
        .collect();
    let rerouted: Vec<_> = rerouted
        .iter()
        .map(|&(token, expert, to)| Rerouted { step: 1, layer: 0, token, expert, to })
        .collect();
    let host_load = BTreeMap::from([("h0".to_owned(), 200 - dropped.len() as u64)]);
    let layer = Layer {
        demand: demand.into(),
        dropped: dropped.len() as u64,
        rerouted: rerouted.len() as u64,
        host_load,
        spilled: 0,
    };
    let seen = [
        Seen::Steps(vec![Step { layers: vec![layer], ..step(1) }]),
        Seen::Drops { through_step: 1, dropped, rerouted },
    ];
    check(&seen.map(|seen| at(0.0, 1.0, seen)), &Expected::of(&spec)).is_empty()
}

/// The capacity is 63.
#[test]
fn exactly_what_overflows_is_rerouted_to_experts_with_room() {
    let (one_hot, two_hot) = ([65, 45, 45, 45], [65, 63, 36, 36]);
    assert!(rerouting_permits(one_hot, &[], &[(98, 0, 1), (99, 0, 2)]));
    assert!(rerouting_permits(two_hot, &[], &[(97, 0, 1), (98, 0, 2), (99, 1, 3)]));
    assert!(!rerouting_permits(one_hot, &[], &[(99, 0, 1)]), "it took more than its capacity");
    assert!(!rerouting_permits(one_hot, &[], &[(97, 0, 1), (98, 0, 1), (99, 0, 1)]), "it was not full");
    assert!(!rerouting_permits(two_hot, &[], &[(98, 0, 1), (99, 0, 2)]), "the receiver was full");
    assert!(!rerouting_permits(one_hot, &[], &[(99, 0, 1), (99, 0, 2)]), "one assignment is listed twice");
    assert!(!rerouting_permits(one_hot, &[99], &[(98, 0, 1)]), "the dropped one had room elsewhere");
}

#[test]
fn one_uneven_layer_shows_in_a_job_that_asks_for_stages() {
    let is_level = |loads: &[[u64; 4]]| {
        let layer = |loads: &[u64; 4]| Layer {
            host_load: (0..).zip(loads).map(|(host, &load)| (format!("h{host}"), load)).collect(),
            ..step(1).layers.remove(0)
        };
        let spoil =
            |run: &mut Run| run.steps.iter_mut().for_each(|it| it.layers = loads.iter().map(layer).collect());
        !broken_in(true, spoil).contains(&Promise::HostsLevel)
    };
    assert!(!is_level(&[[70, 29, 70, 29], [29, 70, 29, 70]]));
    assert!(!is_level(&[[140, 58, 0, 0], [58, 140, 0, 0], [0, 0, 99, 99], [0, 0, 99, 99]]));
    assert!(is_level(&[[99, 99, 0, 0], [90, 90, 9, 9], [0, 0, 99, 99], [0, 0, 99, 99]]));
}

#[test]
fn an_uneven_layer_shows_although_inherited_rows_fill_it_up() {
    let spoil = |step: &mut Step| {
        let hosts = || (0..4).map(|host| format!("h{host}"));
        step.layers[0].host_load = hosts().map(|host| (host, 70)).collect();
        step.layers = vec![step.layers[0].clone(); 2];
        step.inherited_load = hosts().zip([vec![0, 41], vec![41, 0]].into_iter().cycle()).collect();
    };
    assert!(broken_in(true, |run| run.steps.iter_mut().for_each(spoil)).contains(&Promise::HostsLevel));
}

#[test]
fn rows_that_a_host_has_only_inherited_do_not_make_it_level() {
    let inherit = |step: &mut Step| drop(step.inherited_load.insert("h1".into(), vec![60]));
    assert_eq!(broken(|run| run.steps[..10].iter_mut().for_each(inherit)), []);
    assert_eq!(broken(|run| run.steps.iter_mut().for_each(inherit)), [Promise::HostsLevel]);
}
