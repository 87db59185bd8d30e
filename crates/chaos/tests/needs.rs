//! A job runs whenever some hosts meet its needs, and otherwise waits and says why.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::FileId;
use trimtab_coordinator::{JobState, Leader};
use trimtab_job::Job;
use trimtab_job::placement::footprint;

const LIMIT_MS: u64 = 30_000;
/// The steps of such a job are nearly all that its disks hold.
const LARGE_STATE: [&str; 4] =
    ["model.expert_width=512", "save.keep_every=0", "eval.every=0", "save.rollback_share=0"];

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn pool(stable: usize, spot_hosts: usize, hosts_wanted: usize) -> Scenario {
    let mut scenario = Scenario { hosts_wanted, spot_hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: stable + spot_hosts, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    scenario
}

/// Host 1 is the only one in its rack.
fn pool_of_two_racks() -> Scenario {
    let mut scenario = pool(3, 0, 3);
    scenario.layout = Layout { racks: 2, server_count: 2, ..scenario.layout };
    scenario
}

fn restart(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    cluster.disrupt(hosts, Disruption::Kill);
    hosts.iter().for_each(|&host| cluster.revive(host));
}

fn keep_stable_hosts_for_storage(cluster: &mut Scripted<'_>) {
    let stable = Vec::from_iter(0..cluster.spot_hosts().start);
    cluster.storage_only.extend(&stable);
    restart(cluster, &stable);
}

#[track_caller]
fn assert_saves(cluster: &mut Scripted<'_>, steps: u64, limit_ms: u64) {
    let (step, until_s) =
        (cluster.committed_step().unwrap_or(0) + steps, cluster.now_s() + limit_ms as f64 / 1e3);
    cluster.poll_until("its time is up", 10, |it| it.committed_step() >= Some(step) || it.now_s() > until_s);
    assert!(
        cluster.committed_step() >= Some(step),
        "it stands: {:?}",
        cluster.job("job").map(|it| it.reason)
    );
}

fn state_bytes(cluster: &Scripted<'_>, host: Node) -> u64 {
    let files = cluster.files(host).into_keys().filter_map(|name| FileId::parse(&name));
    files.filter(|file| file.kind.is_state()).map(|file| file.bytes).sum()
}

#[test]
fn hosts_that_only_store_count_toward_the_copies() {
    let mut scenario = pool(3, 2, 2);
    scenario.layout.copies = 3;
    SIMULATOR.run_script(0, &scenario, &["min_hosts=1"], |cluster| {
        keep_stable_hosts_for_storage(cluster);
        assert_saves(cluster, 3, LIMIT_MS);
        cluster.disrupt(&[4], Disruption::CutPower);
        assert_saves(cluster, 3, LIMIT_MS);
        cluster.verify("job");
    });
}

#[test]
fn only_a_stable_host_is_a_reason_for_a_second_copy() {
    for spot_hosts in [0, 1] {
        let mut scenario = pool(2 - spot_hosts, spot_hosts, 1);
        scenario.layout.copies = 1;
        SIMULATOR.run_script(0, &scenario, &[], |cluster| {
            assert_saves(cluster, 3, LIMIT_MS);
            let due = cluster.ask(LIMIT_MS, async |leader: Leader| Ok(leader.jobs_with_fewer_copies(2)));
            assert_eq!(due.unwrap().len(), 1 - spot_hosts);
        });
    }
}

#[test]
fn a_host_without_room_for_a_job_is_no_reason_for_a_second_copy() {
    let mut scenario = pool(2, 0, 1);
    scenario.layout.copies = 1;
    SIMULATOR.run_script(0, &scenario, &LARGE_STATE, |cluster| {
        assert_saves(cluster, 3, LIMIT_MS);
        let spare = usize::from(state_bytes(cluster, 0) > 0);
        let step_bytes = cluster.job_file(&LARGE_STATE).description().sum(|chunk| chunk.bytes());
        for (steps, jobs_due) in [(1, 0), (100, 1)] {
            cluster.set_disk_capacity_of(spare, steps * step_bytes);
            cluster.wait(15_000);
            let due = cluster.ask(LIMIT_MS, async |leader: Leader| Ok(leader.jobs_with_fewer_copies(2)));
            assert_eq!(due.unwrap().len(), jobs_due);
        }
    });
}

#[test]
fn a_fork_that_lacks_a_host_for_its_copies_names_it() {
    let mut scenario = pool(3, 0, 3);
    scenario.layout.copies = 3;
    SIMULATOR.run_script(0, &scenario, &[], |cluster| {
        assert_saves(cluster, 3, LIMIT_MS);
        assert!(cluster.order(Order::Pause, LIMIT_MS));
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.wait(10_000);
        let refusal = cluster.ask(LIMIT_MS, async |leader: Leader| {
            let fork = leader.begin_fork(&"job".parse().unwrap(), None, &"fork".parse().unwrap()).await?;
            let mut job = Job::clone(&fork.parent);
            job.spec.fork = Some(fork.point.clone());
            Ok(fork.finish("ada", job).await.err().unwrap().to_string())
        });
        assert!(refusal.as_ref().unwrap().contains("host h2 does not answer"), "{refusal:?}");
    });
}

#[test]
fn a_job_whose_spot_hosts_vanish_before_they_have_loaded_saves_steps_without_them() {
    SIMULATOR.run_script(0, &pool(3, 2, 5), &LARGE_STATE, |cluster| {
        assert_saves(cluster, 10, LIMIT_MS);
        let step_bytes = cluster.job_file(&LARGE_STATE).description().sum(|chunk| chunk.bytes());
        // A fifth of the state takes 8 s.
        let link = Ailment::NarrowLink { kbit_per_s: step_bytes / 5000 };
        let mut steps = Vec::new();
        for spot_host in [3, 4].repeat(20) {
            cluster.disrupt(&[spot_host], Disruption::Kill);
            cluster.replace_files(spot_host, Files::new());
            cluster.replace_machine(spot_host);
            if steps.len() < 2 {
                cluster.set_ailing(spot_host, link, true);
            }
            cluster.revive(spot_host);
            cluster.wait(3000);
            steps.push(cluster.committed_step().unwrap());
        }
        assert!(steps.windows(11).all(|in_30_s| in_30_s[0] < in_30_s[10]), "it stands: {steps:?}");
    });
}

#[test]
fn a_job_that_has_lost_its_spot_hosts_one_by_one_takes_new_ones_while_the_stable_ones_are_taken() {
    SIMULATOR.run_script(0, &pool(3, 3, 6), &["eval.every=0", "min_hosts=1"], |cluster| {
        cluster.disrupt(&[3, 4, 5], Disruption::Kill);
        cluster.submit("other", "ada", &["hosts=3", "min_hosts=3", "priority=9"]);
        cluster.wait_until("the other job runs", |it| it.job("other").unwrap().saved_step > 3);
        (3..6).for_each(|host| cluster.revive(host));
        assert_saves(cluster, 40, 2 * LIMIT_MS);
        for host in 3..6 {
            cluster.take_waste();
            cluster.disrupt(&[host], Disruption::Kill);
            let has_restarted = |_| {
                cluster.wait(10);
                cluster.take_waste().restarts > 0
            };
            assert!(host == 5 || (0..LIMIT_MS / 10).any(has_restarted));
        }
        cluster.wait(LIMIT_MS);
        (3..6).for_each(|host| cluster.revive(host));
        assert_saves(cluster, 3, LIMIT_MS);
    });
}

#[test]
fn a_job_that_needs_the_memory_of_all_hosts_waits_for_one_that_restarts() {
    SIMULATOR.run_script(0, &pool(3, 0, 3), &LARGE_STATE, |cluster| {
        let [on_two, on_three] =
            [2, 3].map(|hosts| footprint(&cluster.job_file(&LARGE_STATE), hosts).memory.bytes(1));
        assert!(on_three < on_two);
        cluster.memory_bytes = on_three;
        restart(cluster, &[0, 1, 2]);
        assert_saves(cluster, 3, LIMIT_MS);
        cluster.take_waste();
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.wait(LIMIT_MS);
        assert_eq!(cluster.take_waste().restarts, 0, "it was started on two hosts");
        let job = cluster.job("job").unwrap();
        assert!(job.state == JobState::Stalled && job.reason.unwrap().contains("memory"));
        cluster.revive(2);
        assert_saves(cluster, 3, LIMIT_MS);
    });
}

#[test]
fn the_leftovers_of_a_first_save_do_not_keep_its_job_from_starting() {
    SIMULATOR.run_script(0, &pool(2, 0, 2), &LARGE_STATE, |cluster| {
        cluster.poll_until("the first save has begun", 1, |it| state_bytes(it, 0) > 0);
        cluster.disrupt(&[1], Disruption::Kill);
        let disk_bytes =
            footprint(&cluster.job_file(&LARGE_STATE), 2).disk_bytes + state_bytes(cluster, 0) / 2;
        cluster.set_disk_capacity_of(0, disk_bytes);
        cluster.wait(2000);
        assert_eq!(cluster.committed_step(), Some(0));
        cluster.revive(1);
        assert_saves(cluster, 3, LIMIT_MS);
    });
}

/// Runs `script` on a job with short steps, whose disks have room for fewer than five.
fn on_tight_disks(seed: u64, script: impl FnOnce(&mut Scripted<'_>, u64)) {
    let mut scenario = pool(2, 0, 2);
    scenario.weather.phase_ms_max = 20;
    SIMULATOR.run_script(seed, &scenario, &LARGE_STATE, |cluster| {
        cluster.poll_until("the first step is saved", 1, |it| it.committed_step() == Some(1));
        let step_bytes = state_bytes(cluster, 0);
        cluster.set_disk_capacity(step_bytes * 24 / 5);
        assert_saves(cluster, 10, LIMIT_MS);
        script(cluster, step_bytes);
    });
}

#[test]
fn the_steps_from_before_a_pause_do_not_fill_tight_disks() {
    on_tight_disks(0, |cluster, _| {
        assert!(cluster.order(Order::Pause, LIMIT_MS));
        cluster.wait(3000);
        cluster.take_waste();
        assert!(cluster.order(Order::Resume, LIMIT_MS));
        assert_saves(cluster, 10, LIMIT_MS);
        assert_eq!(cluster.take_waste().restarts, 1);
    });
}

#[test]
fn a_tight_disk_that_was_full_for_a_moment_is_tried_again() {
    fill_tight_disks_for_a_moment(0);
}

/// The partial files of the save that was refused must not stay.
#[test]
fn a_job_with_room_for_three_steps_goes_on_while_repair_pins_one() {
    (12..64).for_each(fill_tight_disks_for_a_moment);
}

fn fill_tight_disks_for_a_moment(seed: u64) {
    on_tight_disks(seed, |cluster, step_bytes| {
        cluster.set_disk_capacity(step_bytes * 11 / 5);
        cluster.wait_until("it waits for room", |it| it.job("job").unwrap().state == JobState::Stalled);
        cluster.set_disk_capacity(step_bytes * 19 / 5);
        assert_saves(cluster, 10, 2 * LIMIT_MS);
    });
}

#[test]
fn a_job_goes_on_with_the_slow_host_that_it_needs_for_a_rack() {
    SIMULATOR.run_script(0, &pool_of_two_racks(), &["save.min_racks=2"], |cluster| {
        assert_saves(cluster, 20, 2 * LIMIT_MS);
        cluster.set_ailing(1, Ailment::SlowProcessor { times: 20 }, true);
        cluster.wait_until("it is set aside", |it| it.job("job").unwrap().hosts.len() < 3);
        assert_saves(cluster, 3, LIMIT_MS);
    });
}

#[test]
fn a_leader_that_is_cut_off_from_a_rack_which_a_job_needs_gives_way() {
    SIMULATOR.run_script(0, &pool_of_two_racks(), &["save.min_racks=2"], |cluster| {
        assert_saves(cluster, 3, LIMIT_MS);
        let leader = cluster.leader();
        cluster.cut(&[(leader, 1), (1, leader)]);
        assert_saves(cluster, 2, LIMIT_MS);
    });
}

#[test]
fn a_job_does_without_the_spot_hosts_that_cannot_reach_the_only_stable_one() {
    SIMULATOR.run_script(0, &pool(1, 5, 5), &[], |cluster| {
        keep_stable_hosts_for_storage(cluster);
        assert_saves(cluster, 10, LIMIT_MS);
        cluster.cut(&[(4, 0), (0, 4), (5, 0), (0, 5)]);
        assert_saves(cluster, 2, LIMIT_MS);
    });
}

#[test]
fn servers_of_which_none_can_call_the_hosts_do_not_take_turns() {
    SIMULATOR.run_script(0, &pool_of_two_racks(), &[], |cluster| {
        assert_saves(cluster, 3, LIMIT_MS);
        let leader = cluster.leader();
        for server in 3..5 {
            (0..3).for_each(|host| cluster.bar_calls(server, host));
        }
        restart(cluster, &[0, 1, 2]);
        for _ in 0..60 {
            cluster.wait(1000);
            assert_eq!(cluster.leader(), leader);
        }
    });
}

#[test]
fn a_leader_that_cannot_call_the_hosts_gives_way() {
    SIMULATOR.run_script(0, &pool_of_two_racks(), &[], |cluster| {
        assert_saves(cluster, 3, LIMIT_MS);
        let leader = cluster.leader();
        (0..3).for_each(|host| cluster.bar_calls(leader, host));
        restart(cluster, &[0, 1, 2]);
        cluster.wait(2 * LIMIT_MS);
        assert_ne!(cluster.leader(), leader, "the leader keeps its lease");
        assert_saves(cluster, 2, LIMIT_MS);
    });
}
