//! The state on its own, with no runtime, store or network: events go in, and the orders are compared.

use std::sync::Arc;

use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;
use trimtab_protocol::vitals::FromHost;
use trimtab_protocol::{Fault, GenerationId, HostInfo, Report};

use super::*;
use crate::FairShare;
use crate::record::tests::record_at;
use crate::state::jobs::generation::Ending;

fn job() -> JobId {
    "j".parse().unwrap()
}

fn host(name: &str) -> HostId {
    name.parse().unwrap()
}

fn join(state: &mut State, name: &str, number: u64) -> CancellationToken {
    let info = HostInfo {
        peer: Peer { id: host(name), address: name.into() },
        domain: name.into(),
        is_spot: false,
        memory_bytes: 1 << 40,
        threads: 1,
        heartbeat_timeout: HostInfo::DEFAULT_HEARTBEAT_TIMEOUT,
        python: Default::default(),
    };
    let (gone, orders) = (CancellationToken::new(), mpsc::unbounded_channel().0);
    let session = Session {
        number,
        info,
        protocol: 14,
        gone: gone.clone(),
        generation: None,
        orders,
        notice: None,
        awaits_repair: None,
        running: None,
        came_empty: false,
        counted_elsewhere_until: Instant::now(),
    };
    assert_eq!(orders_after(state, Event::Joined(session.into(), None, None)), ["announce", "repair"]);
    gone
}

/// The hosts `a`, `b` and `c`, and the job `j` at step 7.
pub(crate) fn pool() -> State {
    let mut state = State::new(Box::new(FairShare::default()), 0, true, &Default::default());
    state.jobs.insert(job(), JobEntry::new(record_at(7)));
    state.job(&job()).live.is_current = true;
    ["a", "b", "c"].into_iter().zip(0..).for_each(|(name, number)| drop(join(&mut state, name, number)));
    state
}

fn orders_after(state: &mut State, event: Event<'_>) -> Vec<&'static str> {
    let name = |order| match order {
        Order::Announce => "announce",
        Order::Repair => "repair",
        Order::Start(Task::Drive(..)) => "drive",
        Order::Start(Task::ProbeData(..)) => "probe data",
        Order::Next(Duty::DiscardUncommittedStep { .. }) => "discard",
        Order::Next(Duty::PublishRegister) => "publish",
        Order::Next(Duty::Investigate(..)) => "investigate",
        Order::Next(Duty::Fail(_)) => "fail",
        Order::Tell(_, trimtab_protocol::Order::Noted(_)) => "noted",
        _ => "another",
    };
    state.handle(event).into_iter().map(name).collect()
}

fn orders_after_fault(state: &mut State, fault: Fault) -> Vec<&'static str> {
    orders_after(state, Event::Ended(&job(), None, Ending::Faults(vec![(host("a"), fault)])))
}

#[test]
fn a_job_with_hosts_has_exactly_one_driver() {
    let state = &mut pool();
    assert_eq!(orders_after(state, Event::Tick), ["announce", "drive"]);
    assert!(orders_after(state, Event::Tick).is_empty());
    state.handle(Event::DriverStopped(&job()));
    assert_eq!(orders_after(state, Event::Tick), ["drive"]);
}

#[test]
fn links_that_close_after_a_loss_on_whole_layers_are_blamed_only_the_second_time() {
    let is_investigated = |steward| {
        let state = &mut pool();
        state.job(&job()).live.steward = steward;
        state.handle(Event::Ended(&job(), None, Ending::Lost(vec![host("c")])));
        [(); 2].map(|()| orders_after_fault(state, Fault::Closed(host("b"))).contains(&"investigate"))
    };
    assert_eq!([None, Some(host("a"))].map(is_investigated), [[true, true], [false, true]]);
}

#[test]
fn a_wrong_result_is_fenced_off_and_published_before_the_next_generation() {
    let state = &mut pool();
    let orders = orders_after_fault(state, Fault::WrongResult(host("b"), "an expert".into()));
    assert_eq!(orders, ["discard", "publish", "announce"]);
    assert!(state.register.quarantine().holds(&host("b")));
}

#[test]
fn a_finding_outlasts_its_generation_and_is_noted_only_once_it_is_on_record() {
    let (state, fault) = (&mut pool(), Fault::WrongResult(host("b"), "an expert".into()));
    state.job(&job()).record.generation = 3;
    let reporter = host("a");
    let found = |number| {
        let generation = trimtab_protocol::GenerationId { job: job(), number };
        let report = trimtab_protocol::Report::Found(fault.clone());
        Event::Heard(&reporter, trimtab_protocol::vitals::FromHost::Report(generation, report))
    };
    assert_eq!(orders_after(state, found(2)), ["announce"]);
    let orders = orders_after(state, Event::Ended(&job(), None, Ending::Lost(vec![host("c")])));
    assert_eq!(orders, ["discard", "publish", "announce"]);
    assert_eq!(orders_after(state, Event::DutiesDone(&job())), ["noted"]);
    assert_eq!(orders_after(state, found(3)), ["noted"]);
    assert_eq!(state.register.quarantine().count(&host("b")), 1);
}

#[test]
fn what_a_jobs_own_code_may_have_caused_marks_that_job_and_counts_against_no_host() {
    for fault in [Fault::WrongResult, Fault::Corrupt].map(|kind| kind(host("b"), "an expert".into())) {
        let state = &mut pool();
        std::sync::Arc::make_mut(&mut state.job(&job()).record.submission.job).spec.model.code =
            Some("code".into());
        let orders = state.handle(Event::Ended(&job(), None, Ending::Faults(vec![(host("a"), fault)])));
        let Order::Next(Duty::DiscardUncommittedStep { accused }) = &orders[0] else { panic!("no fence") };
        let marked = state.jobs[&job()].record.fenced_and_accusing(accused).submission;
        assert_eq!((marked.marks.accused(), marked.version), (&[host("b")].into(), 2));
        assert!(state.register.quarantine().is_empty());
    }
}

#[test]
fn a_failed_link_is_probed_before_anybody_is_blamed() {
    let state = &mut pool();
    assert_eq!(orders_after_fault(state, Fault::Cut(host("b"))), ["investigate"]);
    assert!(state.hosts.values().all(|host| host.backoff.active(Instant::now()).is_none()));
}

#[test]
fn a_divergence_fails_the_job_only_when_it_is_repeated() {
    let (state, diverged) = (&mut pool(), || Fault::Diverged { step: 8, why: "the loss is NaN".into() });
    assert_eq!(orders_after_fault(state, diverged()), ["announce"]);
    assert_eq!(orders_after_fault(state, diverged()), ["fail"]);
}

#[test]
fn a_stuck_host_has_one_probe_of_the_data_at_a_time() {
    let (state, stuck) = (&mut pool(), || Fault::Stuck("it is blocked".into()));
    assert_eq!(orders_after_fault(state, stuck()), ["probe data", "announce"]);
    assert_eq!(orders_after_fault(state, stuck()), ["announce"]);
}

#[test]
fn a_host_gets_no_job_while_a_killed_process_holds_its_memory() {
    use trimtab_protocol::vitals::{FromHost, Pulse};
    let state = &mut pool();
    Arc::make_mut(&mut state.job(&job()).record.submission.job).spec.min_hosts = Some(3);
    for (memory_bytes, hosts) in [(1 << 20, 0), (1 << 40, 3)] {
        state.handle(Event::Heard(&host("a"), FromHost::Pulse(Pulse { memory_bytes, ..Pulse::default() })));
        state.handle(Event::Tick);
        assert_eq!(state.jobs[&job()].live.grant.len(), hosts);
    }
}

#[test]
fn a_new_connection_ends_the_old_one_and_outlasts_it() {
    let state = &mut pool();
    let [old, new] = [10, 11].map(|number| join(state, "a", number));
    state.handle(Event::Left(&host("a"), 10, Instant::now()));
    assert!(old.is_cancelled() && !new.is_cancelled() && state.session(&host("a")).is_some());
}

#[test]
fn a_pin_stays_with_its_step_while_later_ones_are_saved() {
    let state = &mut pool();
    let pinned = |state: &State| Vec::from_iter(state.jobs[&job()].pinned_steps());
    let seventh = state.jobs[&job()].pin();
    [8, 9]
        .into_iter()
        .for_each(|step| drop(state.handle(Event::RecordWritten(&job(), record_at(step).into(), true))));
    let _ninth = state.jobs[&job()].pin();
    assert_eq!(pinned(state), [7, 9]);
    drop(seventh);
    assert_eq!(pinned(state), [9]);
}

/// The job runs on two large hosts, and the other two have too little memory for it.
fn pool_with_small_spares() -> State {
    let mut state = pool();
    join(&mut state, "d", 3);
    for small in ["c", "d"] {
        state.hosts.get_mut(&host(small)).unwrap().session.as_mut().unwrap().info.memory_bytes = 1;
    }
    Arc::make_mut(&mut state.job(&job()).record.submission.job).spec.min_hosts = Some(2);
    state.handle(Event::Tick);
    assert_eq!(state.jobs[&job()].live.grant, ["a", "b"].map(host));
    state
}

#[test]
fn spares_that_are_too_small_are_no_reason_to_give_up_a_host() {
    let state = &pool_with_small_spares();
    assert!(!crate::state::jobs::suitability::can_do_without(state, &job(), &[&host("a")], Instant::now()));
}

#[test]
fn a_job_keeps_a_host_in_backoff_that_it_needs_for_its_memory() {
    let state = &mut pool_with_small_spares();
    state.hosts.get_mut(&host("a")).unwrap().backoff.slow = Some("it stutters".into());
    state.handle(Event::Tick);
    assert_eq!(state.jobs[&job()].live.grant, ["a", "b"].map(host));
}

#[test]
fn a_burst_of_orders_ends_no_session() {
    let state = &mut pool();
    let (gone, (orders, outbox)) = (join(state, "a", 10), mpsc::unbounded_channel());
    let session = state.hosts.get_mut(&host("a")).unwrap().session.as_mut().unwrap();
    session.orders = orders;
    (0..1000).for_each(|_| session.tell(trimtab_protocol::Order::CallStandbys));
    assert_eq!((outbox.len(), gone.is_cancelled()), (1000, false));
}

#[test]
fn what_a_job_prints_takes_no_room_from_other_reports_and_none_is_lost_in_silence() {
    let (state, generation) = (&mut pool(), GenerationId { job: job(), number: 1 });
    let (gone, (reports, _inbox)) = (join(state, "a", 10), mpsc::channel(1));
    let session = state.hosts.get_mut(&host("a")).unwrap().session.as_mut().unwrap();
    session.generation = Some((generation.clone(), reports));
    let output = FromHost::Report(generation, Report::Output(vec!["forward".into()], 8));
    assert!(state.handle(Event::Heard(&host("a"), output)).is_empty());

    let is_ended_by_a_report = || {
        state.session(&host("a")).unwrap().relay(Report::Serving);
        gone.is_cancelled()
    };
    assert_eq!([is_ended_by_a_report(), is_ended_by_a_report()], [false, true]);
}

#[test]
fn once_a_host_refuses_the_data_no_host_is_tried_until_it_has_read_some() {
    let state = &mut pool();
    Arc::make_mut(&mut state.job(&job()).record.submission.job).spec.hosts = Some(2);
    join(state, "d", 3);
    state.handle(Event::Tick);
    let orders = orders_after_fault(state, Fault::Data("it is missing".into()));
    assert_eq!(orders, ["probe data", "probe data", "probe data", "announce"]);
    state.handle(Event::DataUnread(&job(), &host("a"), "it is missing".into()));
    state.handle(Event::Tick);
    assert_eq!(state.jobs[&job()].live.grant, []);

    state.handle(Event::DataProbeEnded(&job(), &host("d")));
    state.handle(Event::Tick);
    assert_eq!(state.jobs[&job()].live.grant, ["b", "d"].map(host));
}

#[test]
fn a_job_with_its_own_code_leaves_a_host_that_keeps_killing_it() {
    let state = &mut pool();
    state.handle(Event::Tick);
    let spec = &mut Arc::make_mut(&mut state.job(&job()).record.submission.job).spec;
    spec.model.code = Some("model".into());
    for _ in 0..20 {
        assert_eq!(orders_after_fault(state, Fault::WorkerKilled("it was killed".into())), ["announce"]);
    }
    assert_eq!(Vec::from_iter(state.jobs[&job()].live.left_out().into_keys()), [&host("a")]);
}

#[test]
fn a_repair_pass_does_not_call_a_host_drained_that_was_back_in_the_pool_for_a_part_of_it() {
    let (mut state, a) = (pool(), host("a"));
    let unneeded = [a.clone()].into();
    let drain = |draining| Event::Drain { host: &a, draining, now_ms: 0 };
    for event in [drain(true), Event::RepairBegins, drain(false), drain(true), Event::Repaired(&unneeded)] {
        state.handle(event);
    }
    assert!(!state.hosts[&a].drained);
    for event in [Event::RepairBegins, drain(true), Event::Repaired(&unneeded)] {
        state.handle(event);
    }
    assert!(state.hosts[&a].drained);
}

#[test]
fn a_forgotten_spot_host_is_not_one_of_those_that_were_expected() {
    let mut state = pool();
    state.expected_hosts = 3;
    state.hosts.get_mut(&host("c")).unwrap().session.as_mut().unwrap().info.is_spot = true;
    for (name, number, expected) in [("c", 2, 3), ("c", 2, 3), ("b", 1, 2)] {
        state.handle(Event::Left(&host(name), number, Instant::now()));
        state.handle(Event::Forget(&host(name)));
        assert_eq!(state.hosts_expected(), expected);
    }
}

/// Another leader may have adopted the next step during the lapse, in a store that has forgotten it.
#[test]
fn after_a_lapse_a_job_without_hosts_is_hidden_until_a_later_pass_has_fenced_it() {
    use crate::state::register::Change::{FencesBegin, FencesTried, LapsesCleared};

    let state = &mut pool();
    let is_shown_after =
        [FencesBegin, LapsesCleared(1), FencesTried, FencesBegin, FencesTried].map(|change| {
            state.handle(Event::Register(change));
            state.jobs[&job()].live.is_witnessed()
        });
    assert_eq!(is_shown_after, [true, false, false, false, true]);
}

/// The numbers of hosts that jobs with these `(min_hosts, hosts)` have, after each of eight hosts is upgraded. No job may mix
/// protocols, or go back to the earlier one.
fn hosts_during_an_upgrade(sizes: &[(usize, usize)]) -> Vec<Vec<usize>> {
    let (state, names) = (&mut pool(), ["a", "b", "c", "d", "e", "f", "g", "h"]);
    names.into_iter().zip(10..).for_each(|(name, number)| drop(join(state, name, number)));
    state.jobs.clear();
    for (index, &(min_hosts, hosts)) in sizes.iter().enumerate() {
        let mut entry = JobEntry::new(record_at(7));
        let spec = &mut Arc::make_mut(&mut entry.record.submission.job).spec;
        (spec.min_hosts, spec.hosts, entry.live.is_current) = (Some(min_hosts), Some(hosts), true);
        state.jobs.insert(format!("j{index}").parse().unwrap(), entry);
    }
    state.handle(Event::Tick);
    let mut newest = BTreeMap::new();
    let upgrade = |name| {
        state.hosts.get_mut(&host(name)).unwrap().session.as_mut().unwrap().protocol = 15;
        for _ in 0..3 {
            state.handle(Event::Tick);
            state
                .jobs
                .values_mut()
                .flat_map(|it| it.live.joining.values_mut())
                .for_each(|is_verified| *is_verified = true);
        }
        for (id, JobEntry { live, .. }) in &state.jobs {
            assert!(state.have_one_protocol(&live.grant));
            let Some(first) = live.grant.first() else { continue };
            let protocol = state.session(first).unwrap().protocol;
            assert!(newest.insert(id.clone(), protocol) <= Some(protocol));
        }
        state.jobs.values().map(|entry| entry.live.grant.len()).collect()
    };
    names.map(upgrade).into()
}

#[test]
fn a_job_moves_to_the_upgraded_hosts_once_they_are_more() {
    assert_eq!(hosts_during_an_upgrade(&[(1, 8)]).concat(), [7, 6, 5, 4, 5, 6, 7, 8]);
    assert_eq!(hosts_during_an_upgrade(&[(1, 3)]).concat(), [3; 8]);
    assert_eq!(hosts_during_an_upgrade(&[(6, 8)]).concat(), [7, 6, 0, 0, 0, 6, 7, 8]);
}

#[test]
fn jobs_that_share_a_pool_all_run_throughout_its_upgrade() {
    let counts = hosts_during_an_upgrade(&[(1, 4), (1, 4)]);
    assert!(counts.iter().all(|hosts| !hosts.contains(&0) && hosts.iter().sum::<usize>() >= 5), "{counts:?}");
}

#[tokio::test(start_paused = true)]
async fn a_standstill_of_the_server_explains_only_the_next_loss() {
    let state = &mut pool();
    state.has_taken_over = true;
    tokio::time::advance(std::time::Duration::from_secs(32)).await;
    state.handle(Event::Left(&host("a"), 0, Instant::now()));
    for cause in ["the leading server stood still for 32 s", "host a was lost"] {
        state.conclude(&job(), None, Ending::Lost(vec![host("a")]));
        assert_eq!(state.job(&job()).live.interruption.take().unwrap().cause, cause);
    }
}

#[tokio::test(start_paused = true)]
async fn hosts_that_leave_a_server_which_stands_still_are_not_set_aside() {
    for (standstill_s, is_blamed) in [(5, false), (0, true)] {
        let state = &mut pool();
        state.has_taken_over = true;
        for number in [0, 10, 20] {
            tokio::time::advance(std::time::Duration::from_secs(standstill_s)).await;
            state.handle(Event::Left(&host("a"), number, Instant::now()));
            state.conclude(&job(), None, Ending::Lost(vec![host("a")]));
            (state.orders, state.has_taken_over) = (Vec::new(), false);
            join(state, "a", number + 10);
            state.has_taken_over = true;
        }
        assert_eq!(state.hosts[&host("a")].backoff.active(Instant::now()).is_some(), is_blamed);
    }
}

#[test]
fn a_host_of_the_earlier_release_gets_no_job_that_it_cannot_read_but_can_replay_its_log() {
    use trimtab_protocol::replay::{decode_job, encode_job};
    let state = &mut pool();
    Arc::make_mut(&mut state.job(&job()).record.submission.job).spec.rules =
        serde_json::from_value((trimtab_job::Rule::CarriesQuotas as u64).into()).unwrap();
    state.handle(Event::Tick);
    let JobEntry { record, live } = &state.jobs[&job()];
    assert!(live.grant.is_empty() && live.unsuitable[&host("a")].1.contains("upgrade"));
    let replayed = decode_job(&encode_job(&record.submission.job)).unwrap();
    assert_eq!(replayed.spec.protocol_needed(), None);
}
