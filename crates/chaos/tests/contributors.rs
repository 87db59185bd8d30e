//! Work outlives its generation, so a manifest must list the hosts that were lost before they had helped save a step.

use trimtab_chaos::nemesis::{Disruption, Node, Phase, Testbed};
use trimtab_chaos::sim::{LONG_LINE_VARIANT, Scenario, Scripted, Simulator, Survivals};

const HOSTS: usize = 11;

/// Has `lose` kill a spot host in its first step. Gives the step before that one, and the step after which the
/// manifests say that the host joined.
fn lose_a_newcomer(
    joins_late: bool,
    lose: impl FnOnce(&mut Scripted<'_>, Node) -> u64,
) -> (u64, Option<u64>) {
    let mut scenario = Scenario { hosts_wanted: HOSTS, spot_hosts: 8, ..Scenario::clean(LONG_LINE_VARIANT) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.layout.server_count) = (HOSTS, 2, 2);
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (1400, 4);
    let mut outcome = None;
    Simulator::new().unwrap().run_script(0, &scenario, &["min_hosts=6"], |cluster: &mut Scripted<'_>| {
        cluster.answers_while_computing = true;
        // The last to join is the head's only replica, so no pass can do without it.
        let mut hosts = Vec::from_iter(cluster.spot_hosts());
        hosts.sort_by_key(|&host| cluster.layout().name(host));
        if joins_late {
            cluster.disrupt(&hosts[..2], Disruption::Kill);
            cluster.wait_until("step 1 is saved", |it| it.committed_step() >= Some(1));
            hosts[..2].iter().for_each(|&host| cluster.revive(host));
        }
        let step_before = lose(cluster, hosts[0]);
        cluster.wait_until("its step is saved", |it| it.committed_step() > Some(step_before));
        let contributors = cluster.ask(60_000, |leader| async move {
            Ok(leader.open(&"job".parse().unwrap(), None).await?.manifest().contributors.clone())
        });
        let name = cluster.layout().name(hosts[0]).parse().unwrap();
        outcome = Some((step_before, contributors.unwrap().get(&name).map(|it| it.after_step)));
    });
    outcome.unwrap()
}

/// The host's pass goes on without it, although `disturb` follows at once.
fn lose_in_a_pass(joins_late: bool, disturb: fn(&mut Scripted<'_>)) -> (u64, Option<u64>) {
    lose_a_newcomer(joins_late, |cluster, host| {
        cluster.poll_until("it is in a pass", 1, |it| it.phases_of(host).contains(&Phase::Backward));
        let step_before = cluster.newest_step_begun() - 1;
        cluster.poll_until("the step before is saved", 1, |it| it.committed_step() == Some(step_before));
        cluster.disrupt(&[host], Disruption::Kill);
        disturb(cluster);
        cluster.wait_until("its step is saved", |it| it.committed_step() > Some(step_before));
        assert_eq!(cluster.survivals(), Survivals { finished: 1, completed: 0 });
        step_before
    })
}

fn kill_the_leader(cluster: &mut Scripted<'_>) {
    let leader = cluster.leader();
    cluster.disrupt(&[leader], Disruption::Kill);
}

#[test]
fn a_host_that_is_lost_in_its_first_step_is_a_contributor() {
    for joins_late in [false, true] {
        for disturb in [|_: &mut Scripted<'_>| (), kill_the_leader] {
            let (step_before, listed) = lose_in_a_pass(joins_late, disturb);
            assert_eq!((listed, step_before > 0), (Some(step_before), joins_late));
        }
    }
}

#[test]
fn a_host_that_is_lost_before_its_hand_over_is_confirmed_is_a_contributor() {
    let (step_before, _) = lose_in_a_pass(true, |_| ());
    let (_, listed) = lose_a_newcomer(true, |cluster, host| {
        cluster
            .poll_until("the last step is under way", 1, |it| it.committed_step() == Some(step_before - 1));
        let writes =
            |it: &Scripted<'_>| it.phases_of(0).into_iter().filter(|&phase| phase == Phase::Write).count();
        let earlier = writes(cluster);
        cluster.poll_until("it is being saved", 1, |it| writes(it) > earlier);
        cluster.hang_disk(0, 3000);
        cluster.poll_until("the successor trains", 1, |it| it.newest_step_begun() > step_before);
        assert!(cluster.committed_step() < Some(step_before));
        cluster.disrupt(&[host], Disruption::Kill);
        step_before
    });
    assert!(listed.is_some_and(|step| step <= step_before), "{listed:?}");
}

#[test]
#[should_panic(expected = "see docs/known-issues.md")]
fn a_host_that_is_lost_in_its_first_step_together_with_the_store_is_a_contributor() {
    let (step_before, listed) = lose_in_a_pass(true, |cluster| {
        let store = Vec::from_iter(cluster.layout().store());
        cluster.disrupt(&store, Disruption::Kill);
        store.iter().for_each(|&member| cluster.replace_files(member, Default::default()));
        store.iter().for_each(|&member| cluster.revive(member));
    });
    assert_eq!(listed, Some(step_before), "see docs/known-issues.md");
}
