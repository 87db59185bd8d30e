//! Hosts that the pool has released, after a drain or a notice, may be destroyed with their disks.

use std::sync::LazyLock;

use rayon::prelude::*;
use serde_json::Value;
use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Node, Order, Phase, Position, Testbed, Trigger};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::{DesiredState, HostState, HostView, Leader};

const NOTICE_MS: u64 = 25_000;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// A calm pool, whose job wants so many hosts.
fn pool(stable: usize, spot_hosts: usize, hosts_wanted: usize) -> Scenario {
    let mut scenario = Scenario { hosts_wanted, spot_hosts, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies) = (stable + spot_hosts, 2);
    scenario.weather.phase_ms_max = 100;
    scenario
}

/// Runs `script` once the job has saved 12 steps, and so kept two.
fn on_a_job(seed: u64, scenario: &Scenario, settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    SIMULATOR.run_script(seed, scenario, settings, |cluster| {
        cluster.answers_while_computing = true;
        cluster.wait_until("it has its hosts", |it| hosts_of(it, "job").len() == scenario.hosts_wanted);
        await_steps(cluster, 12);
        script(cluster);
    });
}

fn await_steps(cluster: &mut Scripted<'_>, count: u64) {
    let step = cluster.committed_step().unwrap_or(0) + count;
    cluster.wait_until("it goes on", |it| it.committed_step() >= Some(step));
}

fn hosts_of(cluster: &Scripted<'_>, job: &str) -> Vec<Node> {
    let hosts = cluster.job(job).into_iter().flat_map(|job| job.hosts);
    hosts.map(|id| id.as_str()[1..].parse().unwrap()).collect()
}

fn pause(cluster: &mut Scripted<'_>, job: &'static str) {
    let pause = move |leader: Leader| async move {
        leader.set_desired_state(&job.parse().unwrap(), DesiredState::Pause).await
    };
    cluster.ask(60_000, pause).unwrap();
    cluster.wait(30_000);
}

fn begin_drain(cluster: &mut Scripted<'_>, host: Node) {
    let drain =
        move |leader: Leader| async move { leader.drain(&format!("h{host}").parse().unwrap(), true).await };
    cluster.ask(60_000, drain).unwrap();
}

fn view(cluster: &mut Scripted<'_>, host: Node) -> HostView {
    cluster.ask(10_000, |leader| async move { leader.list_hosts() }).unwrap().swap_remove(host)
}

fn give_notice(cluster: &mut Scripted<'_>, hosts: &[Node], notice_ms: u64) {
    assert!(hosts.iter().all(|&host| cluster.give_notice(host, notice_ms)));
}

fn take_back(cluster: &mut Scripted<'_>, hosts: &[Node], notice_ms: u64) {
    assert!(hosts.iter().all(|&host| cluster.take_back(host, notice_ms)));
}

fn await_exits(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    cluster.poll_until("they exit", 1, |it| hosts.iter().all(|&host| it.has_exited(host)));
}

fn files_of_the_saved_step(cluster: &Scripted<'_>, job: &str) -> Vec<FileId> {
    let mut record: Value = serde_json::from_slice(&cluster.record(&format!("jobs/{job}")).unwrap()).unwrap();
    let id: FileId = serde_json::from_value(record["saved"]["manifest"].take()).unwrap();
    let disks = Vec::from_iter(cluster.layout().hosts().map(|host| cluster.files(host)));
    let file = disks.iter().find_map(|disk| File::checked(&id, disk.get(&id.to_string())?.clone()));
    let manifest = Manifest::from_file(&file.expect("no disk has the manifest")).unwrap();
    manifest.files().cloned().chain([id]).collect()
}

/// The holders of each file of the step that the job's record names, apart from the hosts that are `gone`.
fn holders(cluster: &Scripted<'_>, job: &str, gone: &[Node]) -> Vec<Vec<Node>> {
    let disks = Vec::from_iter(cluster.layout().hosts().map(|host| cluster.files(host)));
    let holders = |file: &FileId| {
        let has_it = |host: &Node| !gone.contains(host) && disks[*host].contains_key(&file.to_string());
        cluster.layout().hosts().filter(has_it).collect()
    };
    files_of_the_saved_step(cluster, job).iter().map(holders).collect()
}

fn fewest_copies(cluster: &Scripted<'_>, job: &str, gone: &[Node]) -> usize {
    holders(cluster, job, gone).iter().map(Vec::len).min().unwrap()
}

fn destroy(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    cluster.disrupt(hosts, Disruption::CutPower);
    hosts.iter().for_each(|&host| cluster.replace_files(host, Files::new()));
}

fn keep_for_storage(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    cluster.storage_only.extend(hosts);
    cluster.disrupt(hosts, Disruption::Kill);
    hosts.iter().for_each(|&host| cluster.revive(host));
}

fn slow_down(cluster: &mut Scripted<'_>, hosts: &[Node], ailment: Ailment) {
    assert!(hosts.iter().all(|&host| cluster.set_ailing(host, ailment, true)));
}

#[test]
fn the_old_copies_on_a_drained_host_keep_nobody_from_handing_over() {
    on_a_job(1, &pool(7, 0, 2), &[], |cluster| {
        let drained = hosts_of(cluster, "job")[0];
        pause(cluster, "job");
        assert!(cluster.order(Order::Drain(drained), 60_000));
        let pair = holders(cluster, "job", &[drained]).swap_remove(0);
        take_back(cluster, &pair, NOTICE_MS);
        await_exits(cluster, &pair);
        let gone = [&pair[..], &[drained]].concat();
        assert_eq!(fewest_copies(cluster, "job", &gone), 2);
        destroy(cluster, &gone);
        cluster.verify("job");
    });
}

#[test]
fn no_step_is_saved_on_newcomers_that_were_drained_during_their_hand_over() {
    LazyLock::force(&SIMULATOR);
    (0..30).into_par_iter().for_each(drain_newcomers_at);
}

#[test]
#[should_panic(expected = "a step needs a released host")]
fn the_release_of_a_successors_host_is_caught() {
    LazyLock::force(&SIMULATOR);
    plant(Some(Bug::ReleasesASuccessorsHost));
    (0..30).for_each(drain_newcomers_at);
}

fn drain_newcomers_at(stage: usize) {
    on_a_job(stage as u64, &pool(6, 0, 6), &["save.keep_every=0"], |cluster| {
        let newcomers = [4, 5];
        take_back(cluster, &newcomers, NOTICE_MS);
        await_exits(cluster, &newcomers);
        await_steps(cluster, 12);
        cluster.take_waste();
        newcomers.into_iter().for_each(|host| cluster.revive(host));
        cluster.poll_until("it has come so far", 1, |it| it.stages() > stage);
        // The last step's save outlasts a pass of the repairer.
        slow_down(cluster, &[3], Ailment::SlowDisk { sync_ms: 700 });
        newcomers.into_iter().for_each(|host| begin_drain(cluster, host));
        while newcomers.iter().any(|&host| view(cluster, host).state != HostState::Drained) {
            assert!(cluster.now_s() < 600.0, "the drains do not end, from stage {stage}");
        }
        for _ in 0..200 {
            assert!(
                fewest_copies(cluster, "job", &newcomers) >= 2,
                "a step needs a released host, from stage {stage}"
            );
            cluster.wait(50);
        }
    });
}

#[test]
fn a_step_is_not_adopted_from_partners_that_leave_without_it() {
    LazyLock::force(&SIMULATOR);
    (0..16).into_par_iter().for_each(|seed| {
        on_a_job(seed, &pool(6, 0, 6), &["save.keep_every=0"], |cluster| {
            let mut sets = holders(cluster, "job", &[]);
            let writers = sets.pop().unwrap();
            let pair = sets.into_iter().find(|set| set.iter().all(|host| !writers.contains(host))).unwrap();
            take_back(cluster, &pair, NOTICE_MS);
            let crash = Trigger { phase: Phase::Commit, skip: 0, disruption: Disruption::Kill, victim: None };
            let crashed = cluster.await_trigger(crash, 10_000).unwrap();
            cluster.revive(crashed);
            await_exits(cluster, &pair);
            destroy(cluster, &pair);
            await_steps(cluster, 3);
            cluster.verify("job");
        });
    });
}

#[test]
fn a_fork_outlasts_the_hosts_that_were_handing_its_parent_over() {
    LazyLock::force(&SIMULATOR);
    (0..12).into_par_iter().for_each(|seed| {
        let mut scenario = pool(5, 0, 2);
        scenario.weather.disk_ms_max = 30;
        on_a_job(seed, &scenario, &["save.keep_every=1"], |cluster| {
            let pair = hosts_of(cluster, "job");
            await_steps(cluster, 60);
            pause(cluster, "job");
            // The fork cannot train, so it keeps its first step.
            let settings = ["hosts=6", "min_hosts=6"];
            if seed % 2 == 0 {
                take_back(cluster, &pair, NOTICE_MS);
                cluster.wait(100 * seed);
                cluster.fork(("job", None), "fork", &settings, |_| {});
            } else {
                cluster.fork(("job", None), "fork", &settings, |cluster| {
                    cluster.wait(40 * seed);
                    take_back(cluster, &pair, NOTICE_MS);
                });
            }
            await_exits(cluster, &pair);
            assert!(fewest_copies(cluster, "fork", &pair) > 0, "seed {seed}");
        });
    });
}

/// The copies that a fork has on hosts that stay, in the moment of its record.
fn copies_of_a_fork_during_a_notice() -> usize {
    let mut copies = 0;
    on_a_job(1, &pool(5, 0, 2), &[], |cluster| {
        let pair = hosts_of(cluster, "job");
        pause(cluster, "job");
        take_back(cluster, &pair, 120_000);
        slow_down(cluster, &pair, Ailment::NarrowLink { kbit_per_s: 200 });
        cluster.fork(("job", None), "fork", &["hosts=6", "min_hosts=6"], |cluster| {
            cluster.poll_until("it has a record", 1, |it| it.record("jobs/fork").is_some());
            copies = fewest_copies(cluster, "fork", &pair);
        });
    });
    copies
}

#[test]
fn a_confirmation_on_leaving_hosts_is_caught() {
    assert_eq!(copies_of_a_fork_during_a_notice(), 2);
    plant(Some(Bug::ConfirmsOnLeavingHosts));
    assert_eq!(copies_of_a_fork_during_a_notice(), 0);
}

/// Runs `script` on a paused job of three stable and three spot hosts, with a stable host that shares files with a spot host.
fn beside_spot_hosts(script: impl FnOnce(&mut Scripted<'_>, Node, Node)) {
    on_a_job(1, &pool(3, 3, 6), &[], |cluster| {
        pause(cluster, "job");
        let partners = holders(cluster, "job", &[]).into_iter().find(|set| set[1] >= 3).unwrap();
        script(cluster, partners[0], partners[1]);
    });
}

#[test]
fn one_full_stable_disk_leaves_no_file_on_spot_hosts_alone() {
    for offset in [1, 2] {
        beside_spot_hosts(|cluster, leaver, _| {
            cluster.set_full((leaver + offset) % 3, true);
            take_back(cluster, &[leaver], NOTICE_MS);
            await_exits(cluster, &[leaver]);
            assert_eq!(fewest_copies(cluster, "job", &[leaver, 3, 4, 5]), 1);
        });
    }
}

#[test]
fn a_hand_over_is_tried_again_until_a_disk_has_room() {
    beside_spot_hosts(|cluster, leaver, _| {
        (0..3).for_each(|host| cluster.set_full(host, true));
        take_back(cluster, &[leaver], NOTICE_MS);
        cluster.wait(10_000);
        cluster.set_full((leaver + 1) % 3, false);
        await_exits(cluster, &[leaver]);
        assert_eq!(fewest_copies(cluster, "job", &[leaver, 3, 4, 5]), 1);
    });
}

#[test]
fn a_host_whose_disk_hangs_for_a_while_still_hands_over() {
    beside_spot_hosts(|cluster, leaver, _| {
        cluster.hang_disk(leaver, 9000);
        take_back(cluster, &[leaver], NOTICE_MS);
        await_exits(cluster, &[leaver]);
        assert_eq!(fewest_copies(cluster, "job", &[leaver, 3, 4, 5]), 1);
    });
}

#[test]
fn a_spot_host_stays_until_its_files_have_all_their_copies_elsewhere() {
    beside_spot_hosts(|cluster, _, leaver| {
        let began_s = cluster.now_s();
        take_back(cluster, &[leaver], NOTICE_MS);
        await_exits(cluster, &[leaver]);
        assert_eq!(fewest_copies(cluster, "job", &[leaver]), 2);
        assert!(cluster.now_s() < began_s + 5.0);
    });
}

#[test]
fn the_hung_disk_of_another_host_does_not_use_up_a_short_notice() {
    on_a_job(1, &pool(5, 0, 2), &[], |cluster| {
        let pair = hosts_of(cluster, "job");
        pause(cluster, "job");
        cluster.hang_disk((0..5).find(|host| !pair.contains(host)).unwrap(), 60_000);
        take_back(cluster, &pair, 5000);
        await_exits(cluster, &pair);
        assert!(fewest_copies(cluster, "job", &pair) > 0);
    });
}

#[test]
fn a_short_notice_does_not_wait_behind_a_long_hand_over() {
    on_a_job(1, &pool(9, 0, 2), &["save.keep_every=1"], |cluster| {
        cluster.submit("small", "ada", &["save.keep_every=0"]);
        await_steps(cluster, 60);
        let [slow, hurried] = ["job", "small"].map(|job| hosts_of(cluster, job));
        ["job", "small"].into_iter().for_each(|job| pause(cluster, job));
        slow_down(cluster, &slow, Ailment::NarrowLink { kbit_per_s: 400 });
        take_back(cluster, &slow, 120_000);
        cluster.wait(2000);
        take_back(cluster, &hurried, 10_000);
        await_exits(cluster, &hurried);
        assert!(fewest_copies(cluster, "small", &hurried) > 0);
        assert!(!slow.iter().all(|&host| cluster.has_exited(host)));
    });
}

#[test]
fn a_notice_that_is_too_short_for_all_files_saves_the_newest_step_of_every_job() {
    SIMULATOR.run_script(1, &pool(5, 0, 2), &["save.keep_every=1"], |cluster| {
        let (pair, others) = ([0, 1], [2, 3, 4]);
        keep_for_storage(cluster, &others);
        await_steps(cluster, 100);
        pause(cluster, "job");
        for job in ["a", "z"] {
            cluster.submit(job, "ada", &["save.keep_every=0"]);
            cluster.wait_until("it saves", |it| it.job(job).unwrap().saved_step > 1);
            pause(cluster, job);
        }
        slow_down(cluster, &pair, Ailment::NarrowLink { kbit_per_s: 400 });
        let ends_s = cluster.now_s() + 20.0;
        take_back(cluster, &pair, 20_000);
        await_exits(cluster, &pair);
        assert!(cluster.now_s() >= ends_s - 0.1);
        assert_eq!(["a", "job", "z"].map(|job| fewest_copies(cluster, job, &pair)), [1; 3]);
    });
}

#[test]
fn a_drain_waits_and_says_why_while_a_job_needs_its_rack() {
    let mut scenario = pool(4, 0, 4);
    scenario.layout.racks = 2;
    on_a_job(1, &scenario, &["save.min_racks=2"], |cluster| {
        pause(cluster, "job");
        assert!(cluster.order(Order::Drain(1), 60_000));
        begin_drain(cluster, 3);
        cluster.wait(60_000);
        let last_of_its_rack = view(cluster, 3);
        assert_eq!(last_of_its_rack.state, HostState::Draining);
        assert!(last_of_its_rack.reason.unwrap().contains("save.min_racks"));
        assert!(cluster.order(Order::Undrain(1), 60_000) && cluster.order(Order::Drain(3), 60_000));
        assert!(holders(cluster, "job", &[3]).iter().all(|set| set.contains(&1)));
    });
}

#[test]
fn every_display_counts_all_spot_hosts_as_one_copy() {
    let mut scenario = pool(3, 3, 6);
    scenario.layout.copies = 3;
    on_a_job(1, &scenario, &[], |cluster| {
        pause(cluster, "job");
        destroy(cluster, &[1, 2]);
        for host in ["h1", "h2"] {
            let forget = move |leader: Leader| async move { leader.forget(&host.parse().unwrap()).await };
            cluster.wait(10_000);
            cluster.ask(60_000, forget).unwrap();
        }
        cluster.wait(60_000);
        assert!(fewest_copies(cluster, "job", &[]) >= 3);
        let count = async |leader: Leader| Ok(leader.copies(&"job".parse().unwrap()));
        let copies = cluster.ask(10_000, count).flatten().unwrap();
        assert_eq!((copies.fewest, copies.shortages.last().unwrap().seconds), (2, None));
        let verify = async |leader: Leader| leader.verify(&"job".parse().unwrap()).await;
        let problems = cluster.ask(60_000, verify).unwrap().problems;
        assert!(!problems.is_empty() && problems.iter().all(|it| it.contains("has 2 of 3 copies")));
    });
}

#[test]
fn a_drain_does_not_count_the_copies_on_hosts_that_have_a_notice() {
    on_a_job(1, &pool(7, 0, 2), &[], |cluster| {
        let drained = hosts_of(cluster, "job")[0];
        pause(cluster, "job");
        begin_drain(cluster, drained);
        cluster.poll_until("its files are copied", 1, |it| fewest_copies(it, "job", &[drained]) == 2);
        let pair = holders(cluster, "job", &[drained]).swap_remove(0);
        slow_down(cluster, &[&pair[..], &[drained]].concat(), Ailment::NarrowLink { kbit_per_s: 400 });
        take_back(cluster, &pair, 120_000);
        assert!(cluster.order(Order::Drain(drained), 300_000));
        assert!(fewest_copies(cluster, "job", &[&pair[..], &[drained]].concat()) >= 2);
    });
}

#[test]
fn a_surplus_copy_stays_if_the_other_holders_get_a_notice_while_they_reread_theirs() {
    on_a_job(1, &pool(5, 0, 2), &[], |cluster| {
        let returning = hosts_of(cluster, "job")[0];
        pause(cluster, "job");
        cluster.disrupt(&[returning], Disruption::Kill);
        cluster.wait(30_000);
        let all = Vec::from_iter(cluster.layout().hosts());
        let before = holders(cluster, "job", &[]);
        slow_down(cluster, &all, Ailment::HungReads);
        cluster.revive(returning);
        cluster.wait(1500);
        // Nothing can be handed over, so every holder stays until its notice ends.
        all.iter().for_each(|&host| cluster.set_full(host, true));
        take_back(cluster, &before[0], NOTICE_MS);
        cluster.wait(2);
        all.iter().for_each(|&host| _ = cluster.set_ailing(host, Ailment::HungReads, false));
        cluster.wait(5000);
        assert_eq!(holders(cluster, "job", &[])[0].len(), 3);
    });
}

#[test]
fn a_new_leader_adopts_no_generation_that_writes_to_a_draining_host() {
    let mut scenario = pool(5, 0, 3);
    scenario.weather.phase_ms_max = 2500;
    on_a_job(1, &scenario, &[], |cluster| {
        let (drained, server) = (hosts_of(cluster, "job")[0], cluster.leader());
        let position = |it: &Scripted<'_>| Position::of(&it.record("jobs/job").unwrap()).unwrap();
        begin_drain(cluster, drained);
        let before = position(cluster);
        cluster.disrupt(&[server], Disruption::Kill);
        cluster.revive(server);
        cluster.poll_until("it goes on", 1, |it| position(it).step > before.step);
        assert!(position(cluster).generation > before.generation);
    });
}

/// Runs `script` on a job whose state is large beside its other traffic, and lies on hosts 0 and 1. It gets the link that
/// would carry that state in so many seconds.
fn on_a_large_state(seconds: u64, script: impl FnOnce(&mut Scripted<'_>, Ailment)) {
    // As on a real link, a socket's buffer takes only a small part of a large shard.
    on_a_buffered_state(seconds, 8 << 10, script);
}

fn on_a_buffered_state(seconds: u64, window_bytes: usize, script: impl FnOnce(&mut Scripted<'_>, Ailment)) {
    let mut scenario = pool(5, 0, 2);
    scenario.weather.window_bytes = window_bytes;
    on_the_state_of(scenario, &[2, 3, 4], seconds, script);
}

fn on_the_state_of(
    scenario: Scenario,
    storage_only: &[Node],
    seconds: u64,
    script: impl FnOnce(&mut Scripted<'_>, Ailment),
) {
    let settings = ["model.expert_width=128", "save.keep_every=0", "save.rollback_share=0", "eval.every=0"];
    SIMULATOR.run_script(1, &scenario, &settings, |cluster| {
        cluster.answers_while_computing = true;
        keep_for_storage(cluster, storage_only);
        await_steps(cluster, 4);
        let state_bytes = cluster.job_file(&settings).description().sum(|chunk| chunk.bytes());
        script(cluster, Ailment::NarrowLink { kbit_per_s: 8 * state_bytes / 1000 / seconds });
    });
}

#[test]
fn the_last_save_of_partners_that_leave_costs_them_no_hand_over() {
    LazyLock::force(&SIMULATOR);
    let cases = [8, 12, 16, 20, 24].into_par_iter().flat_map(|it| [(it, 1000), (it, 3000), (it, 6000)]);
    let losses = cases.filter(|&(seconds, after_ms)| {
        let mut is_lost = false;
        on_a_large_state(seconds, |cluster, link| {
            slow_down(cluster, &[0, 1], link);
            cluster.wait(after_ms);
            take_back(cluster, &[0, 1], NOTICE_MS);
            await_exits(cluster, &[0, 1]);
            is_lost = fewest_copies(cluster, "job", &[0, 1]) == 0;
        });
        is_lost
    });
    assert_eq!(losses.collect::<Vec<_>>(), []);
}

#[test]
fn partners_that_leave_hand_their_last_step_over_before_its_commit() {
    on_a_large_state(2, |cluster, link| {
        slow_down(cluster, &[0, 1], link);
        cluster.wait(100);
        let step = cluster.committed_step();
        take_back(cluster, &[0, 1], NOTICE_MS);
        cluster.poll_until("the step in progress is saved", 1, |it| it.committed_step() > step);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0);
    });
}

#[test]
fn a_receiver_with_a_narrow_link_costs_no_hand_over() {
    for receiver in 2..5 {
        on_a_large_state(200, |cluster, link| {
            pause(cluster, "job");
            slow_down(cluster, &[receiver], link);
            take_back(cluster, &[0, 1], NOTICE_MS);
            await_exits(cluster, &[0, 1]);
            assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "host {receiver} is slow");
        });
    }
}

#[test]
fn idle_partners_whose_leader_goes_with_them_hand_over_under_the_standby() {
    let mut scenario = pool(5, 0, 2);
    scenario.layout.server_count = 2;
    on_a_job(1, &scenario, &[], |cluster| {
        let (pair, leader) = (hosts_of(cluster, "job"), cluster.leader());
        pause(cluster, "job");
        take_back(cluster, &pair, NOTICE_MS);
        cluster.disrupt(&[leader], Disruption::Kill);
        await_exits(cluster, &pair);
        assert!(fewest_copies(cluster, "job", &pair) > 0);
    });
}

#[test]
fn a_leader_that_is_stopped_first_finishes_the_hand_overs() {
    on_a_job(1, &pool(5, 0, 2), &[], |cluster| {
        let pair = hosts_of(cluster, "job");
        pause(cluster, "job");
        slow_down(cluster, &pair, Ailment::NarrowLink { kbit_per_s: 400 });
        take_back(cluster, &pair, NOTICE_MS);
        let stop = async |leader: Leader| {
            leader.save_before_stopping().await;
            Ok(())
        };
        cluster.ask(60_000, stop).unwrap();
        assert_eq!(fewest_copies(cluster, "job", &pair), 2);
    });
}

#[test]
fn a_full_disk_elsewhere_costs_partners_that_restart_no_finished_step() {
    let scenario = Scenario { save_every: 1000, ..pool(3, 0, 2) };
    SIMULATOR.run_script(1, &scenario, &["eval.every=0", "save.keep_every=0"], |cluster| {
        cluster.wait_until("steps are unsaved", |it| {
            it.job("job").and_then(|job| job.computing).is_some_and(|it| it.step > 12)
        });
        let pair = hosts_of(cluster, "job");
        cluster.set_full(3 - pair[0] - pair[1], true);
        take_back(cluster, &pair, NOTICE_MS);
        await_exits(cluster, &pair);
        assert!(cluster.committed_step() >= Some(10));
    });
}

#[test]
fn kept_steps_are_handed_over_before_a_step_that_is_not_saved_yet() {
    on_a_job(1, &pool(5, 0, 2), &["save.keep_every=2"], |cluster| {
        let pair = hosts_of(cluster, "job");
        slow_down(cluster, &pair, Ailment::NarrowLink { kbit_per_s: 1000 });
        cluster.wait(50);
        let step = cluster.committed_step();
        take_back(cluster, &pair, 120_000);
        cluster.poll_until("the step in progress is saved", 1, |it| it.committed_step() > step);
        let is_kept =
            |name: &String| FileId::parse(name).is_some_and(|it| it.kind.is_state() && it.step == 2);
        for name in cluster.files(pair[0]).into_keys().filter(is_kept) {
            assert!(
                (0..5).any(|host| !pair.contains(&host) && cluster.files(host).contains_key(&name)),
                "{name}"
            );
        }
    });
}

#[test]
fn a_hand_over_outlasts_a_restart_of_the_only_server() {
    on_a_large_state(8, |cluster, link| {
        pause(cluster, "job");
        slow_down(cluster, &[0, 1], link);
        take_back(cluster, &[0, 1], NOTICE_MS);
        cluster.wait(1000);
        let server = cluster.leader();
        cluster.disrupt(&[server], Disruption::Kill);
        cluster.wait(200);
        cluster.revive(server);
        await_exits(cluster, &[0, 1]);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
    });
}

#[test]
fn a_running_job_hands_over_a_state_that_takes_nearly_all_of_the_notice() {
    on_a_large_state(40, |cluster, link| {
        slow_down(cluster, &[0, 1], link);
        take_back(cluster, &[0, 1], NOTICE_MS);
        await_exits(cluster, &[0, 1]);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
    });
}

#[test]
fn a_running_job_whose_shards_fit_a_sockets_buffer_is_handed_over() {
    for after_ms in [1000, 3000, 6000] {
        on_a_buffered_state(24, 1 << 20, |cluster, link| {
            slow_down(cluster, &[0, 1], link);
            cluster.wait(after_ms);
            take_back(cluster, &[0, 1], NOTICE_MS);
            await_exits(cluster, &[0, 1]);
            assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
        });
    }
}

fn restart_the_server(cluster: &mut Scripted<'_>, meanwhile: impl FnOnce(&mut Scripted<'_>)) {
    let server = cluster.leader();
    cluster.disrupt(&[server], Disruption::Kill);
    meanwhile(cluster);
    cluster.revive(server);
}

#[test]
fn a_notice_that_comes_while_the_only_server_restarts_is_used() {
    on_a_large_state(8, |cluster, _| {
        pause(cluster, "job");
        restart_the_server(cluster, |cluster| {
            cluster.wait(12_000);
            take_back(cluster, &[0, 1], NOTICE_MS);
            cluster.wait(2000);
        });
        await_exits(cluster, &[0, 1]);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
    });
}

#[test]
fn a_new_leader_does_not_begin_half_sent_copies_again() {
    for after_ms in [3000, 10_000, 14_000] {
        on_a_large_state(40, |cluster, link| {
            pause(cluster, "job");
            slow_down(cluster, &[0, 1], link);
            take_back(cluster, &[0, 1], NOTICE_MS);
            cluster.wait(after_ms);
            restart_the_server(cluster, |cluster| cluster.wait(200));
            await_exits(cluster, &[0, 1]);
            assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost after {after_ms} ms");
        });
    }
}

#[test]
fn a_stable_host_leaves_no_step_of_a_running_job_on_a_spot_host_alone() {
    LazyLock::force(&SIMULATOR);
    let cases = [4, 9, 14, 19].into_par_iter().flat_map(|it| [(it, 0), (it, 3000), (it, 9000)]);
    let losses = cases.filter(|&(seconds, after_ms)| {
        let mut is_lost = false;
        on_the_state_of(pool(3, 1, 2), &[1, 2], seconds, |cluster, link| {
            slow_down(cluster, &[0], link);
            cluster.wait(after_ms);
            take_back(cluster, &[0], NOTICE_MS);
            await_exits(cluster, &[0]);
            is_lost = fewest_copies(cluster, "job", &[0, 3]) == 0;
        });
        is_lost
    });
    assert_eq!(losses.collect::<Vec<_>>(), []);
}

#[test]
fn one_jobs_last_stable_copy_goes_before_the_older_steps_of_another() {
    on_the_state_of(pool(4, 1, 2), &[2, 3, 4], 12, |cluster, link| {
        pause(cluster, "job");
        cluster.storage_only.retain(|&host| host != 4);
        cluster.disrupt(&[4], Disruption::Kill);
        cluster.revive(4);
        keep_for_storage(cluster, &[1]);
        cluster.submit("other", "ada", &["model.expert_width=160", "save.keep_every=0", "eval.every=0"]);
        cluster.wait_until("it saves", |it| it.job("other").unwrap().saved_step > 1);
        pause(cluster, "other");
        assert!(holders(cluster, "job", &[]).contains(&vec![0, 1]));
        assert!(holders(cluster, "other", &[]).contains(&vec![0, 4]));
        slow_down(cluster, &[0, 1], link);
        take_back(cluster, &[0, 1], 27_000);
        await_exits(cluster, &[0, 1]);
        assert!(
            ["job", "other"].iter().all(|job| fewest_copies(cluster, job, &[0, 1, 4]) > 0),
            "a job is lost"
        );
    });
}

#[test]
fn state_that_forks_share_is_handed_over_once() {
    on_a_large_state(16, |cluster, link| {
        pause(cluster, "job");
        let forks = ["f0", "f1", "f2", "f3"];
        for fork in forks {
            cluster.fork(("job", None), fork, &["hosts=3", "min_hosts=3"], |_| {});
            assert_eq!(fewest_copies(cluster, fork, &[0, 1]), 0);
        }
        slow_down(cluster, &[0, 1], link);
        take_back(cluster, &[0, 1], NOTICE_MS);
        await_exits(cluster, &[0, 1]);
        for job in forks.into_iter().chain(["job"]) {
            assert!(fewest_copies(cluster, job, &[0, 1]) > 0, "{job} is lost");
        }
    });
}

#[test]
fn the_whole_forms_of_a_paused_job_wait_for_the_only_copy_of_another() {
    const SETTINGS: [&str; 4] =
        ["model.expert_width=512", "save.keep_every=0", "save.rollback_share=0", "eval.every=0"];
    SIMULATOR.run_script(1, &Scenario { snapshot_every: Some(4), ..pool(5, 0, 2) }, &SETTINGS, |cluster| {
        cluster.answers_while_computing = true;
        keep_for_storage(cluster, &[2, 3, 4]);
        await_steps(cluster, 6);
        pause(cluster, "job");
        cluster.submit("other", "ada", &[&SETTINGS[..], &["seed=99"]].concat());
        cluster.wait_until("it saves", |it| it.job("other").unwrap().saved_step > 6);
        pause(cluster, "other");
        let files = ["job", "other"].map(|job| files_of_the_saved_step(cluster, job));
        let bytes: u64 = files.iter().flatten().map(|file| file.bytes).sum();
        slow_down(cluster, &[0, 1], Ailment::NarrowLink { kbit_per_s: 8 * bytes / 1000 / 38 });
        take_back(cluster, &[0, 1], NOTICE_MS);
        await_exits(cluster, &[0, 1]);
        for job in ["job", "other"] {
            assert!(fewest_copies(cluster, job, &[0, 1]) > 0, "{job} is lost");
        }
    });
}

#[test]
fn a_notice_during_a_drain_sends_no_last_copy_twice() {
    for after_ms in [0, 500, 2000] {
        on_a_large_state(20, |cluster, link| {
            pause(cluster, "job");
            slow_down(cluster, &[0, 1], link);
            let drain = |leader: Leader| async move {
                let [one, other] = ["h0", "h1"].map(|id| id.parse().unwrap());
                futures::try_join!(leader.drain(&one, true), leader.drain(&other, true))
            };
            cluster.ask(60_000, drain).unwrap();
            cluster.wait(after_ms);
            take_back(cluster, &[0, 1], NOTICE_MS);
            await_exits(cluster, &[0, 1]);
            assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost after {after_ms} ms");
        });
    }
}

#[test]
fn a_running_job_hands_over_a_state_whose_bytes_alone_just_fit_the_notice() {
    on_a_large_state(44, |cluster, link| {
        slow_down(cluster, &[0, 1], link);
        take_back(cluster, &[0, 1], NOTICE_MS);
        await_exits(cluster, &[0, 1]);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
    });
}

#[test]
fn hosts_outstay_a_notice_that_is_far_too_short_and_send_nothing_twice() {
    for notice_ms in [0, 3000] {
        on_a_large_state(40, |cluster, link| {
            slow_down(cluster, &[0, 1], link);
            let began_s = cluster.now_s();
            give_notice(cluster, &[0, 1], notice_ms);
            cluster.poll_until("its step is safe", 100, |it| fewest_copies(it, "job", &[0, 1]) > 0);
            let took_s = cluster.now_s() - began_s;
            assert!(took_s < 30.0, "two links took {took_s} s for what one sends in 40");
            await_exits(cluster, &[0, 1]);
            // The step before follows, since `verify` needs it. Any shard that was sent twice would take 20 s more.
            let took_s = cluster.now_s() - began_s;
            assert!(took_s < 60.0, "two links took {took_s} s for what one sends in 80");
            assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
        });
    }
}

#[test]
fn a_host_outstays_its_notice_until_another_has_room_for_its_last_copies() {
    on_a_large_state(1, |cluster, _| {
        pause(cluster, "job");
        (2..5).for_each(|host| cluster.set_full(host, true));
        give_notice(cluster, &[0, 1], NOTICE_MS);
        cluster.wait(2 * NOTICE_MS);
        cluster.set_full(4, false);
        await_exits(cluster, &[0, 1]);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
    });
}

#[test]
fn a_server_that_is_away_for_most_of_a_notice_costs_no_hand_over() {
    on_a_large_state(1, |cluster, _| {
        pause(cluster, "job");
        restart_the_server(cluster, |cluster| {
            take_back(cluster, &[0, 1], 60_000);
            cluster.wait(40_000);
        });
        await_exits(cluster, &[0, 1]);
        assert!(fewest_copies(cluster, "job", &[0, 1]) > 0, "the job is lost");
    });
}

fn restart_and_await_readiness(cluster: &mut Scripted<'_>, host: Node) {
    cluster.readiness.insert(host, Default::default());
    cluster.revive(host);
    cluster.poll_until("it is ready", 10, |it| it.readiness[&host].initialized());
}

#[test]
fn a_host_that_returns_empty_is_ready_once_the_copies_are_back() {
    on_a_large_state(20, |cluster, link| {
        pause(cluster, "job");
        slow_down(cluster, &[1], link);
        destroy(cluster, &[0]);
        restart_and_await_readiness(cluster, 0);
        assert_eq!(fewest_copies(cluster, "job", &[]), 2);
    });
}

#[test]
fn copies_that_cannot_be_made_keep_no_host_from_being_ready() {
    on_a_job(1, &pool(5, 0, 2), &[], |cluster| {
        cluster.disrupt(&[0], Disruption::Kill);
        restart_and_await_readiness(cluster, 0);
        pause(cluster, "job");
        let pair = holders(cluster, "job", &[]).swap_remove(0);
        cluster.disrupt(&pair, Disruption::Kill);
        cluster.wait(10_000);
        let other = (0..5).find(|host| !pair.contains(host)).unwrap();
        cluster.disrupt(&[other], Disruption::Kill);
        restart_and_await_readiness(cluster, other);
    });
}
