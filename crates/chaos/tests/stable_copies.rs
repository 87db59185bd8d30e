//! Which of a file's copies lie on stable hosts: never too few, and never so many that the job has no room.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, Shard};
use trimtab_coordinator::Leader;
use trimtab_job::placement::stable_disk_bytes;

/// Runs `script` on a calm cluster whose first hosts are stable, once its job has trained on all hosts for 20 s.
fn on_a_job(
    [stable, spot_hosts]: [usize; 2],
    copies: usize,
    settings: &[&str],
    script: impl FnOnce(&mut Scripted<'_>),
) {
    let hosts = stable + spot_hosts;
    let mut scenario = Scenario { hosts_wanted: hosts, spot_hosts, save_every: 1, ..Scenario::clean(0) };
    (scenario.layout.host_count, scenario.layout.copies, scenario.weather.phase_ms_max) =
        (hosts, copies, 100);
    // The scenario's own value would replace the setting.
    scenario.snapshot_every =
        settings.iter().find_map(|it| it.strip_prefix("save.snapshot_every=")?.parse().ok());
    Simulator::new().unwrap().run_script(1, &scenario, settings, |cluster| {
        await_all_hosts(cluster);
        cluster.wait(20_000);
        script(cluster);
    });
}

fn await_all_hosts(cluster: &mut Scripted<'_>) {
    let count = cluster.layout().host_count;
    cluster.wait_until("all hosts train", |it| it.job("job").is_some_and(|job| job.hosts.len() == count));
}

fn saved_step(cluster: &Scripted<'_>) -> u64 {
    cluster.committed_step().unwrap()
}

fn save_more(cluster: &mut Scripted<'_>, steps: u64) {
    let goal = saved_step(cluster) + steps;
    cluster.wait_until("it saves steps", |it| saved_step(it) >= goal);
}

fn saved_manifest(cluster: &Scripted<'_>) -> Manifest {
    let step = saved_step(cluster);
    let files = (0..cluster.layout().host_count).flat_map(|host| cluster.files(host));
    let manifests = files.filter_map(|(name, bytes)| {
        let id = FileId::parse(&name).filter(|id| id.kind == Kind::Manifest && id.step == step)?;
        File::checked(&id, bytes)
    });
    Manifest::from_file(&manifests.max_by_key(|file| file.id().generation).unwrap()).unwrap()
}

/// The fewest of the `hosts` that have any one file of the saved step's state.
fn fewest_copies_on(cluster: &Scripted<'_>, hosts: impl Iterator<Item = Node>) -> usize {
    let disks = Vec::from_iter(hosts.map(|host| BTreeSet::from_iter(cluster.files(host).into_keys())));
    let copies = |file: &FileId| disks.iter().filter(|disk| disk.contains(&file.to_string())).count();
    saved_manifest(cluster).shard_files().map(copies).min().unwrap()
}

/// Loses the hosts so often that they are in backoff for half a minute.
fn put_in_backoff(cluster: &mut Scripted<'_>, hosts: &[Node]) {
    for _ in 0..6 {
        await_all_hosts(cluster);
        save_more(cluster, 1);
        cluster.disrupt(hosts, Disruption::Kill);
        cluster.wait(500);
        hosts.iter().for_each(|&host| cluster.revive(host));
        cluster.wait(500);
    }
}

fn assert_stable_copies_after(copies: usize, trouble: impl FnOnce(&mut Scripted<'_>, &[Node])) {
    on_a_job([3, 5], copies, &["save.keep_every=0"], |cluster| {
        trouble(cluster, &[1, 2]);
        for _ in 0..15 {
            save_more(cluster, 1);
            assert!(fewest_copies_on(cluster, 0..3) >= copies - 1);
            cluster.wait(3000);
        }
    });
}

#[test]
fn stable_hosts_in_backoff_keep_the_copies_that_no_other_could() {
    assert_stable_copies_after(3, put_in_backoff);
    assert_stable_copies_after(4, put_in_backoff);
}

#[test]
fn slow_stable_hosts_keep_the_copies_that_no_other_could() {
    for ailment in [Ailment::SlowProcessor { times: 50 }, Ailment::SlowDisk { sync_ms: 1000 }] {
        assert_stable_copies_after(3, |cluster, hosts| {
            hosts.iter().for_each(|&host| assert!(cluster.set_ailing(host, ailment, true)));
        });
    }
}

#[test]
fn stable_hosts_with_dead_links_keep_the_copies_that_no_other_could() {
    assert_stable_copies_after(3, |cluster, hosts| {
        cluster.cut(&Vec::from_iter(hosts.iter().flat_map(|&host| [5, 6, 7].map(|spot| (host, spot)))));
    });
}

#[test]
fn a_job_saves_nothing_on_one_stable_host_while_the_others_are_full() {
    on_a_job([3, 3], 3, &["save.keep_every=0"], |cluster| {
        [1, 2].into_iter().for_each(|host| cluster.set_full(host, true));
        cluster.wait(20_000);
        assert!(fewest_copies_on(cluster, 0..3) >= 2);
        cluster.set_full(1, false);
        save_more(cluster, 3);
        assert!(fewest_copies_on(cluster, 0..3) >= 2);
    });
}

#[test]
fn a_drain_gives_its_stable_copies_to_a_host_in_backoff_before_it_ends() {
    on_a_job([3, 3], 3, &["save.keep_every=0"], |cluster| {
        put_in_backoff(cluster, &[2]);
        save_more(cluster, 3);
        assert!(cluster.order(Order::Pause, 25_000));
        assert!(cluster.order(Order::Drain(1), 60_000));
        assert_eq!(fewest_copies_on(cluster, [0, 2].into_iter()), 2);
    });
}

/// What the job's state takes on the `hosts`.
fn state_bytes_on(cluster: &Scripted<'_>, hosts: impl Iterator<Item = Node>) -> u64 {
    let files =
        hosts.flat_map(|host| cluster.files(host).into_keys()).filter_map(|name| FileId::parse(&name));
    files.filter(|file| file.kind.is_state()).map(|file| file.bytes).sum()
}

/// The files of the first step that the saved step names, which are its frozen weights.
fn frozen_files(cluster: &Scripted<'_>) -> BTreeSet<FileId> {
    saved_manifest(cluster).shard_files().filter(|file| file.step == 1).cloned().collect()
}

fn replace_with_empty_hosts(cluster: &mut Scripted<'_>, hosts: &[Node], after_ms: u64) {
    cluster.disrupt(hosts, Disruption::Kill);
    hosts.iter().for_each(|&host| cluster.replace_files(host, Files::new()));
    cluster.wait(after_ms);
    hosts.iter().for_each(|&host| cluster.revive(host));
}

const LARGE_FROZEN_WEIGHTS: [&str; 4] =
    ["save.keep_every=0", "lora.rank=1", "lora.targets=['q_proj']", "model.expert_width=256"];

#[test]
fn frozen_weights_stay_in_their_files_and_once_on_the_stable_hosts_while_spot_hosts_are_replaced() {
    on_a_job([3, 5], 2, &LARGE_FROZEN_WEIGHTS, |cluster| {
        let (frozen, before_bytes) = (frozen_files(cluster), state_bytes_on(cluster, 0..3));
        for (host, turn) in (3..8).cycle().zip(0..10) {
            if turn % 2 == 0 {
                assert!(cluster.give_notice(host, 25_000));
                cluster.wait_until("it exits", |it| it.has_exited(host));
            }
            replace_with_empty_hosts(cluster, &[host], 2000);
            await_all_hosts(cluster);
            save_more(cluster, 2);
        }
        assert_eq!(frozen_files(cluster), frozen);
        let bytes = state_bytes_on(cluster, 0..3);
        assert!(bytes <= before_bytes * 11 / 10, "{before_bytes} bytes have become {bytes}");
    });
}

/// The stable hosts' disks are as full as repair has made them, with too little room for a save.
fn fill_the_stable_disks_with_second_copies(cluster: &mut Scripted<'_>) {
    cluster.disrupt(&[3, 4, 5, 6, 7], Disruption::Kill);
    (3..8).for_each(|host| cluster.replace_files(host, Files::new()));
    cluster.wait(20_000);
    assert_eq!(fewest_copies_on(cluster, 0..3), 2);
    for host in 0..3 {
        let used_bytes: usize = cluster.files(host).values().map(|bytes| bytes.len()).sum();
        cluster.set_disk_capacity_of(host, used_bytes as u64 * 21 / 20);
    }
    (3..8).for_each(|host| cluster.revive(host));
}

#[test]
fn second_copies_return_to_the_spot_hosts_and_leave_room_for_saves() {
    let kept = ["save.keep_every=4", "model.expert_width=32"];
    let logged = [kept[0], kept[1], "save.snapshot_every=4"];
    for settings in [&LARGE_FROZEN_WEIGHTS[..], &kept, &logged] {
        on_a_job([3, 5], 2, &[settings, &["min_hosts=5"]].concat(), |cluster| {
            let frozen = frozen_files(cluster);
            fill_the_stable_disks_with_second_copies(cluster);
            let began_s = cluster.now_s();
            save_more(cluster, 6);
            assert!(cluster.now_s() - began_s < 30.0, "{settings:?}: {} s", cluster.now_s() - began_s);
            assert_eq!(frozen_files(cluster), frozen);
            assert!(fewest_copies_on(cluster, 0..3) >= 1 && fewest_copies_on(cluster, 0..8) >= 2);
        });
    }
}

const SPOT_HOSTS: [Node; 5] = [3, 4, 5, 6, 7];

/// How a job saves, and the percentage of the admitted room that each stable host has.
type Layout = (&'static str, [u64; 3]);
const LOGGED: [Layout; 2] =
    [("save.snapshot_every=8", [35, 35, 35]), ("save.snapshot_every=8", [21, 35, 49])];
const WHOLE: Layout = ("save.snapshot_every=1", [37, 37, 37]);

/// Runs `script` on a job for each of the `layouts`. Its three stable hosts only store.
fn on_the_admitted_room(layouts: &[Layout], script: impl Fn(&mut Scripted<'_>)) {
    for &(form, percents) in layouts {
        let model = ["model.experts=24", "model.expert_width=256"];
        let settings =
            [&model[..], &[form, "save.keep_every=0", "save.rollback_share=0", "min_hosts=1"]].concat();
        on_a_job([3, 5], 2, &settings, |cluster| {
            let mut job = cluster.job_file(&settings);
            job.spec.steps = 300;
            cluster.storage_only.extend(0..3);
            for (host, percent) in percents.into_iter().enumerate() {
                // A quarter of so small a disk is its reserve.
                cluster.set_disk_capacity_of(host, stable_disk_bytes(&job) * percent / 75);
                cluster.disrupt(&[host], Disruption::Kill);
                cluster.revive(host);
            }
            save_more(cluster, 12);
            script(cluster);
        });
    }
}

fn lose_all_spot_hosts(cluster: &mut Scripted<'_>) {
    cluster.disrupt(&SPOT_HOSTS, Disruption::Kill);
    SPOT_HOSTS.iter().for_each(|&host| cluster.replace_files(host, Files::new()));
    cluster.wait(15_000);
}

fn assert_saves_each_step_in_time(cluster: &mut Scripted<'_>, steps: u64) {
    for _ in 0..steps {
        let began_s = cluster.now_s();
        save_more(cluster, 1);
        assert!(cluster.now_s() - began_s < 30.0, "it stood for {} s", cluster.now_s() - began_s);
        assert!(fewest_copies_on(cluster, 0..3) >= 1);
    }
}

fn lose_all_spot_hosts_five_times(cluster: &mut Scripted<'_>) {
    for (returning, pause_ms, steps) in [(5, 0, 10), (5, 700, 1), (1, 0, 10), (2, 3000, 2), (4, 0, 10)] {
        lose_all_spot_hosts(cluster);
        for &host in &SPOT_HOSTS[..returning] {
            cluster.revive(host);
            cluster.wait(pause_ms);
        }
        assert_saves_each_step_in_time(cluster, steps);
    }
}

#[test]
fn a_job_goes_on_in_the_admitted_room_however_often_all_spot_hosts_are_lost() {
    on_the_admitted_room(&LOGGED, lose_all_spot_hosts_five_times);
}

#[test]
fn a_job_without_a_log_goes_on_in_the_admitted_room() {
    on_the_admitted_room(&[WHOLE], |cluster| {
        lose_all_spot_hosts_five_times(cluster);
        let generations = cluster.job("job").unwrap().generation;
        assert!(generations <= 20, "it took {generations} generations");
    });
}

#[test]
fn a_job_that_was_paused_and_stored_whole_goes_on_in_the_admitted_room() {
    on_the_admitted_room(&[LOGGED[0], LOGGED[1], WHOLE], |cluster| {
        for loses_spot_hosts in [false, true] {
            assert!(cluster.order(Order::Pause, 25_000));
            cluster.wait(30_000);
            if loses_spot_hosts {
                lose_all_spot_hosts(cluster);
                SPOT_HOSTS.iter().for_each(|&host| cluster.revive(host));
            }
            assert!(cluster.order(Order::Resume, 25_000));
            assert_saves_each_step_in_time(cluster, 10);
        }
    });
}

#[test]
fn a_reader_keeps_no_job_from_its_room_and_finds_the_files_that_have_moved() {
    on_a_job([3, 5], 2, &[&LARGE_FROZEN_WEIGHTS[..], &["min_hosts=5"]].concat(), |cluster| {
        let open = async |leader: Leader| leader.open(&"job".parse().unwrap(), None).await;
        let reader = Arc::new(cluster.ask(10_000, open).unwrap());
        fill_the_stable_disks_with_second_copies(cluster);
        assert_saves_each_step_in_time(cluster, 6);
        let read = move |_| {
            let reader = reader.clone();
            async move {
                for Shard { file, chunks } in &reader.manifest().shards {
                    reader.file(file).await?;
                    reader.chunk(chunks[0].index).await?;
                }
                Ok(())
            }
        };
        assert!(cluster.ask(30_000, read).is_some());
    });
}

#[test]
fn readers_that_follow_each_other_keep_only_what_their_steps_need() {
    on_a_job([3, 3], 2, &["save.keep_every=0"], |cluster| {
        let open = |cluster: &mut Scripted<'_>| {
            let request = async |leader: Leader| leader.open(&"job".parse().unwrap(), None).await;
            cluster.ask(10_000, request).unwrap()
        };
        let mut reader = open(cluster);
        let first_step = saved_step(cluster);
        for host in 3..6 {
            replace_with_empty_hosts(cluster, &[host], 2000);
            await_all_hosts(cluster);
        }
        let has_state_of = |cluster: &Scripted<'_>, step: u64| {
            let names = (0..6).flat_map(|host| cluster.files(host).into_keys());
            names.filter_map(|name| FileId::parse(&name)).any(|it| it.kind.is_state() && it.step <= step)
        };
        cluster.wait(25_000);
        assert!(has_state_of(cluster, first_step));
        let last_step = saved_step(cluster);
        for _ in 0..4 {
            cluster.wait(12_000);
            drop(std::mem::replace(&mut reader, open(cluster)));
        }
        assert!(!has_state_of(cluster, last_step));
    });
}

/// Gives a notice to a stable host whose partner has come back empty or with rotten shards, and destroys its disk once it exits.
fn assert_hands_over_the_only_good_copies(trouble: impl FnOnce(&mut Scripted<'_>, Node, Node)) {
    on_a_job([4, 0], 2, &["save.keep_every=0", "model.expert_width=64"], |cluster| {
        assert!(cluster.order(Order::Pause, 25_000));
        cluster.wait(30_000);
        let shard = saved_manifest(cluster).shard_files().next().unwrap().to_string();
        let holders = Vec::from_iter((0..4).filter(|&host| cluster.files(host).contains_key(&shard)));
        let (leaver, partner) = (holders[0], holders[1]);
        assert!(cluster.set_ailing(leaver, Ailment::NarrowLink { kbit_per_s: 2000 }, true));
        cluster.recorder().excuse(cluster.files(partner).into_keys());
        trouble(cluster, leaver, partner);
        assert!(cluster.give_notice(leaver, 25_000));
        cluster.poll_until("it exits", 1, |it| it.has_exited(leaver));
        cluster.replace_files(leaver, Files::new());
        let is_good_on = |file: &FileId, host| {
            cluster.files(host).remove(&file.to_string()).and_then(|it| File::checked(file, it)).is_some()
        };
        for file in saved_manifest(cluster).shard_files() {
            assert!((0..4).any(|host| is_good_on(file, host)), "{file} is lost");
        }
    });
}

#[test]
fn a_host_whose_disk_cannot_sync_leaves_with_no_last_copy() {
    assert_hands_over_the_only_good_copies(|cluster, leaver, partner| {
        cluster.fail_syncs(leaver);
        cluster.replace_files(partner, Files::new());
    });
}

#[test]
fn a_copy_that_is_known_to_be_damaged_lets_no_host_leave() {
    assert_hands_over_the_only_good_copies(|cluster, _, partner| {
        let mut files = cluster.files(partner);
        files.iter_mut().filter(|(name, _)| name.ends_with(".shard")).for_each(|(_, it)| it.truncate(1));
        cluster.replace_files(partner, files);
    });
}

fn rot_shards(cluster: &mut Scripted<'_>, host: Node) {
    let mut files = cluster.files(host);
    for (_, bytes) in files.iter_mut().filter(|(name, _)| name.ends_with(".shard")) {
        *bytes = Vec::from_iter(bytes.iter().map(|byte| !byte)).into();
    }
    cluster.replace_files(host, files);
}

#[test]
fn a_copy_whose_damage_nobody_has_found_lets_no_host_leave() {
    assert_hands_over_the_only_good_copies(|cluster, _, partner| rot_shards(cluster, partner));
}

#[test]
fn nor_does_one_that_cannot_be_reread_within_the_notice() {
    assert_hands_over_the_only_good_copies(|cluster, _, partner| {
        rot_shards(cluster, partner);
        assert!(cluster.set_ailing(partner, Ailment::HungReads, true));
    });
}

/// Swaps the shards of the two hosts that have a paused job with those of the two that do not.
fn move_every_shard(cluster: &mut Scripted<'_>) {
    let disks = [0, 1, 2, 3].map(|host| cluster.files(host));
    let (having, lacking): (Vec<Node>, Vec<Node>) =
        (0..4).partition(|&host| disks[host].keys().any(|name| name.ends_with(".shard")));
    assert_eq!(having.len(), 2);
    for (from, to) in having.into_iter().zip(lacking) {
        let (shards, rest): (Files, Files) =
            disks[from].clone().into_iter().partition(|(name, _)| name.ends_with(".shard"));
        cluster.replace_files(to, disks[to].clone().into_iter().chain(shards).collect());
        cluster.replace_files(from, rest);
    }
}

/// Runs `script` on a paused job, once for each of several times. Each request of the leader takes 100 ms.
fn at_each_stage_of_a_request(script: impl Fn(&mut Scripted<'_>, u64)) {
    for after_ms in [150, 250, 350, 450] {
        let mut scenario = Scenario { hosts_wanted: 2, snapshot_every: Some(4), ..Scenario::clean(0) };
        (scenario.layout.host_count, scenario.layout.copies) = (4, 2);
        Simulator::new().unwrap().run_script(1, &scenario, &["save.keep_every=0"], |cluster| {
            cluster.wait_until("it saves", |it| it.committed_step() >= Some(6));
            assert!(cluster.order(Order::Pause, 25_000));
            cluster.wait(12_000);
            (0..4)
                .for_each(|host| _ = cluster.set_ailing(host, Ailment::DelayedLink { delay_ms: 100 }, true));
            script(cluster, after_ms);
        });
    }
}

#[test]
fn verify_finds_the_copies_that_move_while_it_runs() {
    at_each_stage_of_a_request(|cluster, after_ms| {
        let attempts = Arc::new(AtomicUsize::new(0));
        let counted = attempts.clone();
        let found = cluster.begin_request(move |leader: Leader| {
            counted.fetch_add(1, Relaxed);
            async move { leader.verify(&"job".parse().unwrap()).await }
        });
        cluster.poll_until("it begins", 1, |_| attempts.load(Relaxed) > 0);
        cluster.wait(after_ms);
        move_every_shard(cluster);
        cluster.poll_until("it answers", 1, |_| found.lock().is_some());
        assert_eq!(found.lock().take().unwrap().problems, [""; 0], "after {after_ms} ms");
        assert_eq!(attempts.load(Relaxed), 1, "after {after_ms} ms");
    });
}

#[test]
fn so_does_a_fork() {
    at_each_stage_of_a_request(|cluster, after_ms| {
        let attempts = cluster.fork(("job", None), "fork", &[], |cluster| {
            cluster.wait(after_ms);
            move_every_shard(cluster);
        });
        assert_eq!(attempts, 1, "after {after_ms} ms");
    });
}
