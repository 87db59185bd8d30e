//! A host is released only on what staying disks have confirmed, whoever is away or silent in that moment.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

const NOTICE_MS: u64 = 25_000;
const PAIR: [Node; 2] = [0, 1];

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

fn pool(stable: usize, spot_hosts: usize) -> Scenario {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies) = (stable + spot_hosts, 2);
    (scenario.weather.phase_ms_max, scenario.weather.window_bytes) = (100, 8 << 10);
    scenario
}

/// Runs `script` on a job that has saved some steps on the [`PAIR`].
fn on_a_job(scenario: &Scenario, script: impl FnOnce(&mut Scripted<'_>)) {
    let settings = ["model.expert_width=128", "save.keep_every=0", "save.rollback_share=0", "eval.every=0"];
    SIMULATOR.run_script(1, scenario, &settings, |cluster| {
        cluster.answers_while_computing = true;
        let others = Vec::from_iter(2..scenario.layout.host_count);
        cluster.storage_only.extend(&others);
        cluster.disrupt(&others, Disruption::Kill);
        others.into_iter().for_each(|host| cluster.revive(host));
        cluster.wait_until("it saves", |it| it.committed_step() >= Some(6));
        script(cluster);
    });
}

fn pause(cluster: &mut Scripted<'_>) {
    assert!(cluster.order(Order::Pause, 60_000));
    cluster.wait(30_000);
}

fn saved_step(cluster: &Scripted<'_>) -> (FileId, Manifest) {
    let mut record: serde_json::Value = serde_json::from_slice(&cluster.record("jobs/job").unwrap()).unwrap();
    let id: FileId = serde_json::from_value(record["saved"]["manifest"].take()).unwrap();
    let read = |host| File::checked(&id, cluster.files(host).remove(&id.to_string())?);
    let file = cluster.layout().hosts().find_map(read).expect("no disk has the manifest");
    (id, Manifest::from_file(&file).unwrap())
}

/// The files of the saved step of which none of these `hosts` has a good copy.
fn missing_on(cluster: &Scripted<'_>, hosts: impl IntoIterator<Item = Node>) -> Vec<FileId> {
    let (disks, (id, manifest)) =
        (Vec::from_iter(hosts.into_iter().map(|it| cluster.files(it))), saved_step(cluster));
    let has = |file: &FileId| {
        disks
            .iter()
            .filter_map(|disk| disk.get(&file.to_string()))
            .any(|it| File::checked(file, it.clone()).is_some())
    };
    let manifest = manifest.with_whole_forms(&id, has);
    manifest.files().chain([&id]).filter(|file| !has(file)).cloned().collect()
}

fn take_back(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    assert!(hosts.iter().all(|&host| cluster.take_back(host, NOTICE_MS)));
}

fn await_exits(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    cluster.poll_until("they exit", 1, |it| hosts.iter().all(|&host| it.has_exited(host)));
}

/// Gives the [`PAIR`] links that together carry the saved step in so many seconds.
fn narrow_links(cluster: &mut Scripted<'_>, seconds: u64) {
    let bytes: u64 = saved_step(cluster).1.files().map(|file| file.bytes).sum();
    let link = Ailment::NarrowLink { kbit_per_s: 8 * bytes / 2 / 1000 / seconds };
    assert!(PAIR.iter().all(|&host| cluster.set_ailing(host, link, true)));
}

#[test]
fn partners_wait_for_a_host_that_restarts_even_if_its_notice_came_with_theirs() {
    for is_together in [false, true] {
        on_a_job(&pool(3, 0), |cluster| {
            pause(cluster);
            take_back(cluster, if is_together { &[0, 1, 2] } else { &[2] });
            await_exits(cluster, &[2]);
            take_back(cluster, if is_together { &[] } else { &PAIR });
            cluster.wait(10_000);
            cluster.revive(2);
            await_exits(cluster, &PAIR);
            assert_eq!(missing_on(cluster, [2]), []);
        });
    }
}

#[test]
fn partners_wait_for_a_receiver_that_restarts_with_a_part_of_their_state() {
    on_a_job(&pool(3, 0), |cluster| {
        pause(cluster);
        let lacking =
            |cluster: &Scripted<'_>| missing_on(cluster, [2]).iter().filter(|it| it.kind.is_state()).count();
        let at_first = lacking(cluster);
        narrow_links(cluster, 8);
        take_back(cluster, &PAIR);
        let has_a_shard = |cluster: &Scripted<'_>| {
            saved_step(cluster).1.shards.iter().any(|it| cluster.files(2).contains_key(&it.file.to_string()))
        };
        cluster.poll_until("a shard has arrived", 5, has_a_shard);
        assert!((1..at_first).contains(&lacking(cluster)), "the scene is not set");
        take_back(cluster, &[2]);
        await_exits(cluster, &[2]);
        cluster.revive(2);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

/// This is among the known issues.
#[test]
#[should_panic(expected = "the step is lost")]
fn partners_hand_over_to_receivers_whose_syncs_take_nine_seconds() {
    on_a_job(&pool(5, 0), |cluster| {
        pause(cluster);
        (2..5).for_each(|host| assert!(cluster.set_ailing(host, Ailment::SlowDisk { sync_ms: 9000 }, true)));
        take_back(cluster, &PAIR);
        cluster.wait(NOTICE_MS);
        cluster.disrupt(&PAIR, Disruption::Kill);
        cluster.wait(30_000);
        assert_eq!(missing_on(cluster, 2..5), [], "the step is lost");
    });
}

/// All hosts of a job get their notices. One comes back with its disk, and its notice came so long before the others.
fn restart_one_as_all_leave(ahead_ms: u64) {
    let scenario = Scenario { hosts_wanted: 3, ..pool(3, 0) };
    SIMULATOR.run_script(1, &scenario, &["save.keep_every=0"], |cluster| {
        cluster.wait_until("it saves", |it| it.committed_step() >= Some(6));
        pause(cluster);
        let first =
            (0..3).find(|&host| missing_on(cluster, [host]).iter().any(|it| it.kind.is_state())).unwrap();
        let others = Vec::from_iter((0..3).filter(|&host| host != first));
        // It waits for their rereads, so it is still there when their notices come.
        others.iter().for_each(|&host| _ = cluster.set_ailing(host, Ailment::HungReads, true));
        take_back(cluster, &[first]);
        cluster.wait(ahead_ms);
        take_back(cluster, &others);
        await_exits(cluster, &[first]);
        others.iter().for_each(|&host| _ = cluster.set_ailing(host, Ailment::HungReads, false));
        cluster.wait(2000);
        cluster.revive(first);
        await_exits(cluster, &others);
        assert_eq!(missing_on(cluster, [first]), [], "the step is lost");
    });
}

#[test]
fn if_all_hosts_leave_with_some_state_the_first_goes_and_the_others_wait_for_it() {
    restart_one_as_all_leave(200);
}

/// This is among the known issues.
#[test]
#[should_panic(expected = "the step is lost")]
fn so_they_do_if_all_notices_come_in_the_same_moment() {
    restart_one_as_all_leave(0);
}

#[test]
fn a_receiver_that_is_slow_to_list_is_used_if_the_quick_one_is_full() {
    on_a_job(&pool(4, 0), |cluster| {
        pause(cluster);
        cluster.take_free_room(2);
        cluster.set_ailing(3, Ailment::SlowDisk { sync_ms: 1200 }, true);
        take_back(cluster, &PAIR);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [3]), []);
    });
}

/// Damages the copies of one shard on the [`PAIR`] in different chunks. If the damage `is_known`, the first host lists it as such.
fn damage_both_copies(cluster: &mut Scripted<'_>, is_known: bool) {
    let shard = saved_step(cluster).1.shards.into_iter().max_by_key(|it| it.chunks.len()).unwrap();
    let name = shard.file.to_string();
    cluster.recorder().excuse([name.clone()]);
    for (host, chunk) in PAIR.into_iter().zip(&shard.chunks) {
        let mut files = cluster.files(host);
        let mut content = files[&name].to_vec();
        content[chunk.range.start as usize] ^= 1;
        content.extend((is_known && host == PAIR[0]).then_some(0));
        files.insert(name.clone(), content.into());
        cluster.replace_files(host, files);
    }
}

#[test]
fn a_leaver_stays_until_copies_that_are_both_damaged_are_pieced_together() {
    for is_known in [false, true] {
        on_a_job(&pool(3, 0), |cluster| {
            pause(cluster);
            damage_both_copies(cluster, is_known);
            take_back(cluster, &[0]);
            await_exits(cluster, &[0]);
            assert_eq!(missing_on(cluster, [1, 2]), [], "known: {is_known}");
        });
    }
}

#[test]
fn no_leaver_is_let_go_onto_a_partner_whose_notice_is_still_on_its_way() {
    on_a_job(&pool(3, 0), |cluster| {
        pause(cluster);
        let delay = Ailment::DelayedLink { delay_ms: 600 };
        cluster.set_ailing(1, delay, true);
        take_back(cluster, &[1]);
        // Only its connection to the leader has taken anything meanwhile, and is held up.
        cluster.wait(20);
        cluster.set_ailing(1, delay, false);
        take_back(cluster, &[0]);
        await_exits(cluster, &[0]);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn spot_hosts_do_not_stand_in_for_stable_ones_that_stand_still() {
    on_a_job(&pool(3, 2), |cluster| {
        pause(cluster);
        cluster.disrupt(&[2], Disruption::Freeze);
        cluster.wait(5000);
        take_back(cluster, &PAIR);
        cluster.wait(10_000);
        assert_eq!(missing_on(cluster, [3, 4]), [], "they are better than nothing");
        cluster.revive(2);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn no_step_is_committed_on_leavers_while_a_receiver_is_away_for_a_moment() {
    on_a_job(&pool(3, 0), |cluster| {
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.wait(3000);
        take_back(cluster, &PAIR);
        cluster.wait(50);
        let step = cluster.committed_step();
        cluster.wait(5000);
        assert_eq!(cluster.committed_step(), step);
    });
}

#[test]
fn a_host_that_waits_for_an_absent_one_exits_when_its_notice_ends() {
    on_a_job(&pool(3, 0), |cluster| {
        cluster.disrupt(&[2], Disruption::Kill);
        let ends_s = cluster.now_s() + NOTICE_MS as f64 / 1e3;
        assert!(PAIR.iter().all(|&host| cluster.give_notice(host, NOTICE_MS)));
        await_exits(cluster, &PAIR);
        assert!((ends_s..ends_s + 2.0).contains(&cluster.now_s()));
    });
}

#[test]
fn a_pool_whose_hosts_all_have_all_state_waits_for_nobody() {
    on_a_job(&pool(2, 0), |cluster| {
        let began_s = cluster.now_s();
        take_back(cluster, &PAIR);
        await_exits(cluster, &PAIR);
        assert!(cluster.now_s() < began_s + 5.0);
    });
}

#[test]
fn a_host_that_cannot_be_called_delays_no_hand_over() {
    on_a_job(&pool(4, 1), |cluster| {
        pause(cluster);
        let server = cluster.leader();
        cluster.bar_calls(server, 4);
        cluster.reset_links(4, &[server]);
        cluster.wait(2000);
        narrow_links(cluster, 21);
        take_back(cluster, &PAIR);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2, 3]), []);
    });
}

#[test]
fn a_host_whose_disk_cannot_sync_stays_until_its_files_are_elsewhere() {
    on_a_job(&pool(3, 0), |cluster| {
        pause(cluster);
        cluster.disrupt(&PAIR, Disruption::Kill);
        cluster.restore_without_sync(0);
        cluster.fail_syncs(0);
        cluster.set_full(2, true);
        cluster.revive(0);
        cluster.wait(30_000);
        assert!(cluster.give_notice(0, NOTICE_MS));
        cluster.wait(2 * NOTICE_MS);
        cluster.set_full(2, false);
        await_exits(cluster, &[0]);
        cluster.wait(1000);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

/// Such a disk gives no listing in time, and yet its syncs do not fail.
const SLOW_DISK: Ailment = Ailment::SlowDisk { sync_ms: 10_000 };

#[test]
fn partners_whose_syncs_are_slow_hand_over() {
    on_a_job(&pool(3, 0), |cluster| {
        pause(cluster);
        assert!(PAIR.iter().all(|&host| cluster.set_ailing(host, SLOW_DISK, true)));
        take_back(cluster, &PAIR);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn the_last_copies_on_a_disk_with_slow_syncs_are_repaired() {
    on_a_job(&pool(5, 0), |cluster| {
        pause(cluster);
        cluster.set_ailing(0, SLOW_DISK, true);
        cluster.disrupt(&[1], Disruption::Kill);
        cluster.wait(60_000);
        assert_eq!(missing_on(cluster, 2..5), []);
    });
}

#[test]
fn a_host_with_slow_syncs_can_be_drained() {
    on_a_job(&pool(4, 0), |cluster| {
        pause(cluster);
        cluster.set_ailing(0, SLOW_DISK, true);
        assert!(cluster.order(Order::Drain(0), 120_000));
        assert_eq!(missing_on(cluster, 2..4), []);
    });
}

#[test]
fn a_host_that_returns_empty_is_not_ready_while_its_partner_stands_still() {
    on_a_job(&pool(5, 0), |cluster| {
        pause(cluster);
        cluster.disrupt(&[1], Disruption::Freeze);
        cluster.disrupt(&[0], Disruption::Kill);
        cluster.replace_files(0, Files::new());
        cluster.readiness.insert(0, Default::default());
        cluster.revive(0);
        cluster.wait(10_000);
        assert!(!cluster.readiness[&0].initialized());
        cluster.revive(1);
        cluster.poll_until("it is ready", 10, |it| it.readiness[&0].initialized());
        assert_eq!(missing_on(cluster, [0, 2, 3, 4]), []);
    });
}

#[test]
fn partners_without_a_leader_share_their_links_and_hand_over() {
    for (is_paused, after_ms) in [(true, 0), (false, 0), (true, 5000), (false, 5000)] {
        on_a_job(&pool(4, 0), |cluster| {
            if is_paused {
                pause(cluster);
            }
            narrow_links(cluster, 18);
            let server = cluster.leader();
            take_back(cluster, &PAIR);
            cluster.wait(after_ms);
            cluster.disrupt(&[server], Disruption::Kill);
            await_exits(cluster, &PAIR);
            assert_eq!(missing_on(cluster, [2, 3]), [], "paused: {is_paused}, after {after_ms} ms");
        });
    }
}

#[test]
fn slow_syncs_of_the_receivers_leave_no_link_idle() {
    for (sync_ms, steps, has_leader) in [(5000, 6, true), (500, 150, true), (500, 150, false)] {
        SIMULATOR.run_script(1, &pool(3, 0), &["save.keep_every=1", "eval.every=0"], |cluster| {
            cluster.disrupt(&[2], Disruption::Kill);
            cluster.storage_only.insert(2);
            cluster.revive(2);
            cluster.wait_until("it saves", |it| it.committed_step() >= Some(steps));
            pause(cluster);
            let manifest = saved_step(cluster).1;
            let is_kept =
                |file: &FileId| file.kind.is_state() && manifest.kept.iter().any(|it| it.step == file.step);
            let kept = Vec::from_iter(
                cluster.files(0).into_keys().filter(|it| FileId::parse(it).is_some_and(|it| is_kept(&it))),
            );
            assert!(kept.len() as u64 >= steps);
            cluster.set_ailing(2, Ailment::SlowDisk { sync_ms }, true);
            let server = (!has_leader).then(|| cluster.leader());
            cluster.disrupt(server.as_slice(), Disruption::Kill);
            take_back(cluster, &PAIR);
            await_exits(cluster, &PAIR);
            let (files, scene) = (cluster.files(2), format!("syncs of {sync_ms} ms, leader: {has_leader}"));
            assert_eq!(kept.iter().filter(|it| !files.contains_key(*it)).count(), 0, "{scene}");
            assert_eq!(missing_on(cluster, [2]), [], "{scene}");
        });
    }
}

/// One host trains, so nearly all of the state is one file.
fn with_one_large_file(script: impl FnOnce(&mut Scripted<'_>)) {
    on_a_job(&Scenario { hosts_wanted: 1, ..pool(3, 0) }, |cluster| {
        pause(cluster);
        assert_eq!(PAIR.map(|host| missing_on(cluster, [host])), [[], []]);
        script(cluster);
    });
}

#[test]
fn partners_send_one_file_together_that_neither_could_send_in_time() {
    with_one_large_file(|cluster| {
        narrow_links(cluster, 20);
        take_back(cluster, &PAIR);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn the_pieces_of_a_partner_whose_copy_is_damaged_are_sent_again() {
    for damaged in PAIR {
        with_one_large_file(|cluster| {
            let shards = saved_step(cluster).1.shards;
            let name = shards.iter().max_by_key(|it| it.file.bytes).unwrap().file.to_string();
            cluster.recorder().excuse([name.clone()]);
            let mut files = cluster.files(damaged);
            files.insert(name.clone(), files[&name].iter().map(|byte| byte ^ 1).collect());
            cluster.replace_files(damaged, files);
            narrow_links(cluster, 10);
            take_back(cluster, &PAIR);
            await_exits(cluster, &PAIR);
            assert_eq!(missing_on(cluster, [2]), [], "h{damaged} is damaged");
        });
    }
}

#[test]
fn a_receiver_that_stands_still_for_a_while_gets_nothing_twice() {
    on_a_job(&pool(3, 0), |cluster| {
        pause(cluster);
        narrow_links(cluster, 17);
        take_back(cluster, &PAIR);
        cluster.wait(3000);
        cluster.disrupt(&[2], Disruption::Freeze);
        cluster.wait(5000);
        cluster.revive(2);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn a_receiver_that_returns_is_used_at_once_although_another_host_cannot_be_called() {
    on_a_job(&pool(3, 1), |cluster| {
        pause(cluster);
        let server = cluster.leader();
        cluster.bar_calls(server, 3);
        cluster.reset_links(3, &[server]);
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.wait(2000);
        narrow_links(cluster, 20);
        take_back(cluster, &PAIR);
        cluster.wait(2000);
        cluster.revive(2);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn what_spot_hosts_have_taken_goes_from_them_to_a_stable_host_that_returns() {
    on_a_job(&pool(3, 2), |cluster| {
        pause(cluster);
        cluster.disrupt(&[2], Disruption::Kill);
        narrow_links(cluster, 14);
        take_back(cluster, &PAIR);
        cluster.wait(18_000);
        cluster.revive(2);
        await_exits(cluster, &PAIR);
        assert_eq!(missing_on(cluster, [2]), []);
    });
}

#[test]
fn a_drain_moves_the_whole_forms_that_stand_in_for_a_broken_log() {
    on_a_job(&Scenario { snapshot_every: Some(4), ..pool(4, 0) }, |cluster| {
        pause(cluster);
        let gap = saved_step(cluster).1.log.files.pop().unwrap().file.to_string();
        cluster.recorder().excuse([gap.clone()]);
        for host in PAIR {
            let files: Files = cluster.files(host).into_iter().filter(|(name, _)| *name != gap).collect();
            cluster.replace_files(host, files);
        }
        cluster.wait(30_000);
        assert_eq!(missing_on(cluster, PAIR), []);
        assert_eq!(cluster.job("job").unwrap().reason.filter(|why| why.contains("lost")), None);
        narrow_links(cluster, 5);
        assert!(PAIR.iter().all(|&host| cluster.order(Order::Drain(host), 120_000)));
        assert_eq!([2, 3].map(|host| missing_on(cluster, [host])), [[], []]);
    });
}

#[test]
fn a_log_that_only_spot_hosts_could_take_gets_a_stable_copy_later() {
    on_a_job(&pool(3, 2), |cluster| {
        pause(cluster);
        let holders = |it: &Scripted<'_>| {
            let is_log = |name: &String| FileId::parse(name).is_some_and(|it| it.kind == Kind::Log);
            BTreeSet::from_iter(it.layout().hosts().filter(|&host| it.files(host).keys().any(is_log)))
        };
        let write = async |leader: trimtab_coordinator::Leader| {
            leader.write_log_copy(&"job".parse().unwrap(), "a line".into(), &[]).await;
            Ok(())
        };
        (0..3).for_each(|host| cluster.set_full(host, true));
        cluster.begin_request(write);
        cluster.wait_until("spot hosts have it", |it| holders(it).len() == 2);
        cluster.give_up_request();
        cluster.wait(30_000);
        (0..3).for_each(|host| cluster.set_full(host, false));
        cluster.ask(60_000, async |leader| Ok(leader.take_logs_to_copy())).unwrap();
        cluster.wait(30_000);
        let due = cluster.ask(60_000, async |leader| Ok(leader.take_logs_to_copy())).unwrap();
        assert!(due.contains(&"job".parse().unwrap()));
        cluster.ask(60_000, write).unwrap();
        assert!(holders(cluster).first() < Some(&3));
    });
}

/// This and the next four are among the known issues.
#[test]
#[should_panic(expected = "the step is lost")]
fn copies_to_receivers_that_lose_the_leader_are_not_sent_twice() {
    on_a_job(&pool(5, 0), |cluster| {
        pause(cluster);
        narrow_links(cluster, 22);
        take_back(cluster, &PAIR);
        cluster.wait(1000);
        let server = cluster.leader();
        cluster.cut(&[(2, server), (server, 2), (3, server), (server, 3)]);
        await_exits(cluster, &PAIR);
        assert!(missing_on(cluster, 2..5).is_empty(), "the step is lost");
    });
}

#[test]
#[should_panic(expected = "the step is lost")]
fn a_state_that_the_links_cannot_carry_within_a_notice_outlasts_its_holders() {
    on_a_job(&pool(3, 0), |cluster| {
        pause(cluster);
        narrow_links(cluster, 60);
        take_back(cluster, &PAIR);
        await_exits(cluster, &PAIR);
        assert!(missing_on(cluster, [2]).is_empty(), "the step is lost");
    });
}

#[test]
#[should_panic(expected = "the step is lost")]
fn a_step_outlasts_a_spot_host_and_its_stable_partner() {
    SIMULATOR.run_script(1, &Scenario { hosts_wanted: 4, ..pool(3, 1) }, &[], |cluster| {
        cluster.wait_until("it saves on all hosts", |it| it.committed_step() >= Some(20));
        let outlasts = |partner| missing_on(cluster, (0..3).filter(|&host| host != partner)).is_empty();
        assert!((0..3).all(outlasts), "the step is lost");
    });
}

#[test]
#[should_panic(expected = "the step is lost")]
fn a_job_of_one_copy_gets_a_second_on_a_spot_host() {
    let mut scenario = Scenario { hosts_wanted: 1, ..pool(1, 1) };
    scenario.layout.copies = 1;
    SIMULATOR.run_script(1, &scenario, &[], |cluster| {
        cluster.storage_only.insert(1);
        cluster.disrupt(&[1], Disruption::Kill);
        cluster.revive(1);
        cluster.wait_until("it saves", |it| it.committed_step() >= Some(6));
        pause(cluster);
        assert!(missing_on(cluster, [1]).is_empty(), "the step is lost");
    });
}

#[test]
#[should_panic(expected = "the step is lost")]
fn a_step_that_was_saved_while_one_rack_of_two_was_away_outlasts_the_other() {
    let mut scenario = pool(5, 0);
    scenario.layout.racks = 2;
    SIMULATOR.run_script(1, &scenario, &[], |cluster| {
        cluster.wait_until("it saves", |it| it.committed_step() >= Some(6));
        cluster.disrupt(&[1, 3], Disruption::Kill);
        cluster.wait_until("it goes on", |it| it.committed_step() >= Some(20));
        assert!(missing_on(cluster, [1, 3]).is_empty(), "the step is lost");
    });
}
