//! What dead links and changes of leader cost a job, in simulated seconds between its saved steps.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use trimtab_chaos::history::Step;
use trimtab_chaos::nemesis::{Disruption, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};

const HOSTS: usize = 16;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` on a calm cluster once `ada`'s job trains on all its hosts.
fn on_a_running_job(hosts_wanted: usize, settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) =
        (hosts_wanted, 2, 100);
    scenario.layout.racks = 2;
    SIMULATOR.run_script(1, &scenario, settings, |cluster| {
        await_a_step_on(cluster, hosts_wanted);
        script(cluster);
    });
}

fn hosts_of(step: &Step) -> BTreeSet<Node> {
    step.layers[0].host_load.keys().map(|id| id[1..].parse().unwrap()).collect()
}

fn newest(cluster: &Scripted<'_>) -> Step {
    cluster.recorder().newest().unwrap()
}

fn left_out(cluster: &Scripted<'_>) -> Vec<Node> {
    let working = hosts_of(&newest(cluster));
    (0..HOSTS).filter(|host| !working.contains(host)).collect()
}

fn await_a_step_on(cluster: &mut Scripted<'_>, hosts: usize) {
    let from_s = cluster.now_s();
    cluster.wait_until(&format!("a step is saved on {hosts} hosts"), |cluster| {
        cluster.recorder().saved_after(from_s).last().is_some_and(|step| hosts_of(step).len() == hosts)
    });
}

/// Lets `seconds` pass, and returns the waits for a saved step that took over 5 s, counting one that has not ended.
fn stalls_within(cluster: &mut Scripted<'_>, seconds: u64) -> Vec<f64> {
    let from_s = newest(cluster).saved_at;
    cluster.wait(1000 * seconds);
    let saves = cluster.recorder().saved_after(from_s).into_iter().map(|step| step.saved_at);
    let instants: Vec<f64> = [from_s].into_iter().chain(saves).chain([cluster.now_s()]).collect();
    instants.windows(2).map(|pair| pair[1] - pair[0]).filter(|gap_s| *gap_s > 5.0).collect()
}

fn between(side: &[Node], others: &[Node]) -> Vec<(Node, Node)> {
    side.iter().flat_map(|&one| others.iter().flat_map(move |&other| [(one, other), (other, one)])).collect()
}

fn restart_the_server(cluster: &mut Scripted<'_>) {
    let server = cluster.layout().servers().start;
    cluster.disrupt(&[server], Disruption::Kill);
    cluster.wait(1000);
    cluster.revive(server);
}

#[test]
fn hosts_that_return_with_dead_links_never_stall_the_job() {
    on_a_running_job(HOSTS, &[], |cluster| {
        // They are in one rack, so every file keeps a copy in the other.
        let away = [0, 2, 4, 6];
        let others: Vec<Node> = cluster.layout().all().filter(|node| !away.contains(node)).collect();
        let partition = between(&away, &others);
        cluster.cut(&partition);
        await_a_step_on(cluster, HOSTS - 4);

        let dead_links = between(&[0, 2, 4], &[8, 9]);
        cluster.cut(&dead_links);
        cluster.mend(&partition);
        assert_eq!(stalls_within(cluster, 90), [0.0; 0]);
        assert_eq!(left_out(cluster), [0, 2, 4]);

        // A new leader must find the same links, and at no more cost.
        restart_the_server(cluster);
        assert_eq!(stalls_within(cluster, 40), [0.0; 0]);
        assert_eq!(left_out(cluster), [0, 2, 4]);

        cluster.mend(&dead_links);
        assert_eq!(stalls_within(cluster, 30), [0.0; 0]);
        assert_eq!(left_out(cluster), [0; 0]);
    });
}

#[test]
fn links_that_die_in_mid_job_stall_it_once() {
    on_a_running_job(HOSTS, &[], |cluster| {
        // Hosts 2 and 3 are at fault, and so is one end of the last link, which is cut one way only.
        let dead_links = [between(&[2], &[8, 9, 10]), between(&[3], &[12, 13]), vec![(5, 6)]].concat();
        cluster.cut(&dead_links);
        let stalls = stalls_within(cluster, 120);
        assert!(matches!(stalls[..], [stall_s] if stall_s <= 15.0), "{stalls:?}");
        let left_out = left_out(cluster);
        assert!(matches!(left_out[..], [2, 3, 5 | 6]), "{left_out:?}");

        cluster.mend(&dead_links);
        await_a_step_on(cluster, HOSTS);
    });
}

#[test]
fn nobody_is_left_out_for_a_link_that_was_silent_for_a_while_and_passes_its_probes() {
    on_a_running_job(HOSTS, &[], |cluster| {
        // Until its steps have been timed, a job that stands still is probed at once, and those probes would fail.
        cluster.wait(10_000);
        let (link, from_s) = (between(&[5], &[6]), cluster.now_s());
        cluster.cut(&link);
        cluster.wait(7500);
        cluster.mend(&link);
        cluster.wait(30_000);
        assert_eq!(cluster.job("job").unwrap().recoveries.len(), 1);
        assert!(cluster.recorder().saved_after(from_s).iter().all(|step| hosts_of(step).len() == HOSTS));
    });
}

/// Until its steps have been timed, a job that stands still is probed at once, so its probes can meet the cut.
#[test]
fn a_host_that_is_left_out_for_a_link_that_was_silent_early_is_taken_back() {
    on_a_running_job(HOSTS, &[], |cluster| {
        let (link, from_s) = (between(&[5], &[6]), cluster.now_s());
        cluster.cut(&link);
        cluster.wait(7500);
        cluster.mend(&link);
        cluster.wait(30_000);
        await_a_step_on(cluster, HOSTS);
        assert!(cluster.recorder().saved_after(from_s).iter().all(|step| hosts_of(step).len() >= HOSTS - 1));
        // Its penalty is two seconds for each host.
        assert!(left_out(cluster).is_empty() && cluster.now_s() < from_s + 60.0);
    });
}

/// Hosts that have had no link lately give each other longer to connect, and the longer the larger the job.
#[test]
fn a_link_that_died_while_idle_costs_no_more_than_one_in_use() {
    on_a_running_job(80, &["tokens_per_step=2048"], |cluster| {
        await_a_step_on(cluster, 80);
        assert!(cluster.order(Order::Pause, 5000));
        cluster.cut(&between(&[1], &Vec::from_iter(2..70)));
        cluster.wait(20_000);

        let resumed_s = cluster.now_s();
        assert!(cluster.order(Order::Resume, 5000));
        await_a_step_on(cluster, 79);
        let stall_s = newest(cluster).saved_at - resumed_s;
        assert!(stall_s <= 15.0, "{stall_s}");
    });
}

#[test]
fn a_job_whose_ranks_pass_on_the_roster_is_handed_over_without_waste() {
    on_a_running_job(40, &["tokens_per_step=2048"], |cluster| {
        await_a_step_on(cluster, 40);
        cluster.take_waste();
        assert!(cluster.take_back(0, 25_000));
        await_a_step_on(cluster, 39);
        assert_eq!(cluster.take_waste(), Default::default());
    });
}

#[test]
fn status_gives_the_time_between_saved_steps_whoever_leads() {
    on_a_running_job(HOSTS, &[], |cluster| {
        cluster.disrupt(&[3], Disruption::Freeze);
        await_a_step_on(cluster, HOSTS - 1);
        // The server dies at several points of a step, since the next leader may find that step on the disks.
        for restart in 0..6 {
            cluster.wait(3000 + 70 * restart);
            restart_the_server(cluster);
            await_a_step_on(cluster, HOSTS - 1);
        }
        cluster.wait(3000);

        let (recoveries, steps) =
            (cluster.job("job").unwrap().recoveries, cluster.recorder().saved_after(0.0));
        assert_eq!(recoveries.len(), 7, "{recoveries:?}");
        assert_eq!(recoveries[0].cause, "host h3 was lost");
        for recovery in recoveries {
            let [before, after] = [2, 1].map(|back| steps[recovery.step as usize - back].saved_at);
            assert!((recovery.seconds - (after - before)).abs() < 1e-6, "{recovery:?}: {before} to {after}");
            assert!(recovery.seconds > 1.0, "{recovery:?}");
        }
    });
}

/// One of the job's hosts is slow to find the new leader, and the job cannot run without it.
#[test]
fn a_job_keeps_its_hosts_from_its_owners_other_jobs_when_the_server_restarts() {
    on_a_running_job(HOSTS, &["min_hosts=16"], |cluster| {
        cluster.submit("second", "ada", &["hosts=8", "min_hosts=8"]);
        cluster.submit("third", "ada", &["hosts=4"]);
        await_a_step_on(cluster, HOSTS);

        let late = between(&[5], &[cluster.layout().servers().start]);
        cluster.cut(&late);
        restart_the_server(cluster);
        cluster.wait(7000);
        cluster.mend(&late);
        await_a_step_on(cluster, HOSTS);
        assert_eq!(["second", "third"].map(|id| cluster.job(id).unwrap().generation), [0, 0]);
    });
}

/// Ada has used the pool for longer, so it is Bob's turn, although her job is the older one.
#[test]
fn a_restart_of_the_server_does_not_end_a_users_turn() {
    on_a_running_job(HOSTS, &["min_hosts=16"], |cluster| {
        cluster.wait(60_000);
        cluster.submit("bobs", "bob", &["min_hosts=16"]);
        cluster.wait_until("it is Bob's turn", |cluster| cluster.job("bobs").unwrap().saved_step > 3);

        let [before, bobs] = ["job", "bobs"].map(|id| cluster.job(id).unwrap().generation);
        restart_the_server(cluster);
        for _ in 0..3000 {
            // The new leader may raise her generation to fence its last step, but may not begin a run.
            let register: serde_json::Value =
                serde_json::from_slice(&cluster.record("register").unwrap()).unwrap();
            let running = register["edition"]["running"].as_object().unwrap();
            assert!(running.get("job").is_none_or(|run| run["generation"] == before));
            cluster.wait(10);
        }
        assert!(cluster.job("job").unwrap().generation <= before + 1);
        assert_eq!(cluster.job("bobs").unwrap().generation, bobs);
        assert_eq!(cluster.job("bobs").unwrap().hosts.len(), HOSTS);
    });
}
