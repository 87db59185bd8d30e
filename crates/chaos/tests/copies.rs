//! Each file has its copies in as many racks as there can be, and no more copies than it should have.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_coordinator::{DesiredState, HostState, Leader};

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` once a job on two of four hosts has saved a few steps.
fn run(racks: usize, snapshot_every: Option<u64>, settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: 2, snapshot_every, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, racks, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(0, &scenario, &[&["eval.every=0"], settings].concat(), |cluster| {
        save_more(cluster, 3);
        script(cluster);
    });
}

fn save_more(cluster: &mut Scripted<'_>, steps: u64) -> u64 {
    let step = cluster.committed_step().unwrap_or(0) + steps;
    cluster.poll_until("more steps are saved", 1, |it| it.committed_step() >= Some(step));
    step
}

/// Each copy of the job's files, with its host.
fn copies(cluster: &Scripted<'_>) -> Vec<(FileId, Node)> {
    let of_host =
        |host| cluster.files(host).into_keys().filter_map(move |name| Some((FileId::parse(&name)?, host)));
    cluster.layout().hosts().flat_map(of_host).filter(|(file, _)| file.job.as_str() == "job").collect()
}

/// The fewest racks that have any one manifest, snapshot or gradient of `step`.
fn fewest_racks(cluster: &Scripted<'_>, step: u64) -> usize {
    let mut copies = copies(cluster);
    copies.retain(|(file, _)| file.step == step && (file.kind.is_state() || file.kind == Kind::Manifest));
    // A generation that was stopped in that step may have left files that no manifest names.
    let generation =
        copies.iter().filter(|(file, _)| file.kind == Kind::Manifest).map(|(file, _)| file.generation).max();
    copies.retain(|(file, _)| Some(file.generation) >= generation);
    copies.sort();
    let racks = |copies: &[(FileId, Node)]| {
        BTreeSet::from_iter(copies.iter().map(|(_, host)| cluster.layout().rack(*host))).len()
    };
    copies.chunk_by(|left, right| left.0 == right.0).map(racks).min().unwrap_or(0)
}

/// Stops the rack that the job does not train in, until the job has gone on without it. Returns its hosts.
fn stop_the_other_rack(cluster: &mut Scripted<'_>) -> Vec<Node> {
    let layout = cluster.layout();
    let trainer: Node = cluster.job("job").unwrap().hosts[0].as_str()[1..].parse().unwrap();
    let others = Vec::from_iter(layout.hosts().filter(|&host| layout.rack(host) != layout.rack(trainer)));
    cluster.disrupt(&others, Disruption::Kill);
    let step = save_more(cluster, 5);
    assert_eq!(fewest_racks(cluster, step), 1);
    others
}

#[test]
fn a_running_job_saves_to_a_rack_that_has_returned_even_if_that_only_stores() {
    for (snapshot_every, only_stores) in [(None, false), (None, true), (Some(4), false), (Some(4), true)] {
        run(2, snapshot_every, &["save.keep_every=0"], |cluster| {
            let others = stop_the_other_rack(cluster);
            cluster.storage_only.extend(others.iter().filter(|_| only_stores));
            others.into_iter().for_each(|host| cluster.revive(host));
            cluster.wait(8000);
            for _ in 0..10 {
                let step = save_more(cluster, 1);
                assert_eq!(fewest_racks(cluster, step), 2, "{snapshot_every:?}, {only_stores}");
            }
        });
    }
}

/// Its disk takes the first steps and is then full. Once they are removed, it seems to have room again.
#[test]
fn a_rack_with_too_small_a_disk_does_not_end_one_generation_after_another() {
    run(2, None, &["save.keep_every=0"], |cluster| {
        let (small, step) = (stop_the_other_rack(cluster)[0], cluster.committed_step().unwrap());
        let state = copies(cluster).into_iter().filter(|(file, _)| file.step == step && file.kind.is_state());
        let step_bytes = state.map(|(file, _)| file.bytes).sum::<u64>() / 2;
        cluster.storage_only.insert(small);
        cluster.set_disk_capacity_of(small, 3 * step_bytes);
        let generation = |cluster: &Scripted<'_>| cluster.job("job").unwrap().generation;
        let before = generation(cluster);
        cluster.revive(small);
        cluster.wait(60_000);
        // The disk is tried twice, and each try takes a generation with it and one without.
        assert!((2..=4).contains(&(generation(cluster) - before)), "{}", generation(cluster) - before);

        cluster.set_disk_capacity_of(small, step_bytes * 100);
        cluster.wait(70_000);
        for _ in 0..10 {
            let step = save_more(cluster, 1);
            assert_eq!(fewest_racks(cluster, step), 2);
        }
    });
}

/// The store is slow to commit the next step, so these two stay the newest.
#[test]
fn the_newest_two_steps_of_a_running_job_are_copied_to_a_rack_that_has_returned() {
    run(2, None, &["save.keep_every=0"], |cluster| {
        let (others, step) = (stop_the_other_rack(cluster), cluster.committed_step().unwrap());
        let _held_back = cluster.hold_next_swap("jobs/job");
        others.into_iter().for_each(|host| cluster.revive(host));
        cluster.wait(2000);
        assert_eq!(cluster.committed_step(), Some(step));
        assert_eq!([step - 1, step].map(|step| fewest_racks(cluster, step)), [2, 2]);
    });
}

#[test]
fn a_rack_may_be_lost_two_seconds_after_another_has_returned() {
    run(2, None, &["save.keep_every=0"], |cluster| {
        let others = stop_the_other_rack(cluster);
        others.into_iter().for_each(|host| cluster.revive(host));
        cluster.wait(2000);
        let step = save_more(cluster, 1);
        assert_eq!(fewest_racks(cluster, step), 2, "the saved step is lost with its rack");
    });
}

/// The next save is far off, so a generation that ended only with it would put it in one rack.
#[test]
fn no_further_step_is_saved_in_one_rack_once_another_has_returned() {
    run(2, None, &["save.keep_every=0", "save.every=8"], |cluster| {
        let layout = cluster.layout();
        let trainer: Node = cluster.job("job").unwrap().hosts[0].as_str()[1..].parse().unwrap();
        let others = Vec::from_iter(layout.hosts().filter(|&host| layout.rack(host) != layout.rack(trainer)));
        cluster.disrupt(&others, Disruption::Kill);
        save_more(cluster, 16);
        let step = cluster.committed_step().unwrap();
        others.into_iter().for_each(|host| cluster.revive(host));
        save_more(cluster, 1);
        let next = cluster.committed_step().unwrap();
        assert_eq!([step, next].map(|step| fewest_racks(cluster, step)), [2, 2]);
    });
}

#[test]
fn a_job_that_asks_for_two_racks_saves_nothing_while_one_is_away() {
    run(2, None, &["save.keep_every=0", "save.min_racks=2"], |cluster| {
        let layout = cluster.layout();
        let away = Vec::from_iter(layout.hosts().filter(|&host| layout.rack(host) != layout.rack(0)));
        cluster.disrupt(&away, Disruption::Kill);
        cluster.wait(10_000);
        let view = cluster.job("job").unwrap();
        assert!(view.hosts.is_empty() && view.reason.unwrap().contains("save.min_racks"));
        assert_eq!(fewest_racks(cluster, cluster.committed_step().unwrap()), 2);
        cluster.revive(away[0]);
        let step = save_more(cluster, 1);
        assert_eq!(fewest_racks(cluster, step), 2);
    });
}

#[test]
fn a_rack_that_comes_and_goes_does_not_stop_a_job() {
    for up_ms in [150, 400, 1500] {
        run(2, None, &["save.keep_every=0"], |cluster| {
            let (others, began_s) = (stop_the_other_rack(cluster), cluster.now_s());
            let step = save_more(cluster, 20);
            let step_s = (cluster.now_s() - began_s) / 20.0;
            for _ in 0..30 {
                others.iter().for_each(|&host| cluster.revive(host));
                cluster.wait(up_ms);
                cluster.disrupt(&others, Disruption::Kill);
                cluster.wait(2000 - up_ms);
            }
            let saved = cluster.committed_step().unwrap() - step;
            assert!(saved as f64 * step_s > 30.0, "{saved} steps of {step_s} s, up for {up_ms} ms");
        });
    }
}

#[test]
fn every_file_is_copied_off_a_disk_that_can_be_read_but_not_synced() {
    run(4, None, &[], |cluster| {
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.wait(15_000);
        let before = copies(cluster);
        let is_newest =
            |file: &FileId| file.kind == Kind::Manifest && Some(file.step) == cluster.committed_step();
        let holders =
            Vec::from_iter(before.iter().filter(|(file, _)| is_newest(file)).map(|(_, host)| *host));
        let (failing, replaced) = (holders[0], holders[1]);
        cluster.fail_syncs(failing);
        cluster.recorder().excuse(cluster.files(replaced).into_keys());
        cluster.replace_files(replaced, Files::new());
        cluster.wait(30_000);
        let after = copies(cluster);
        let is_saved =
            |file: &FileId| file.kind != Kind::Submission && Some(file.step) <= cluster.committed_step();
        for (file, _) in before.iter().filter(|(file, _)| is_saved(file)) {
            assert!(after.iter().filter(|(it, host)| it == file && *host != failing).count() >= 2, "{file}");
        }
    });
}

#[test]
fn the_copies_that_a_rolling_restart_has_added_go_again() {
    for (snapshot_every, is_paused) in [(None, true), (Some(4), true), (Some(4), false)] {
        run(4, snapshot_every, &["save.keep_every=5"], |cluster| {
            let step = save_more(cluster, 15);
            assert!(!is_paused || cluster.order(Order::Pause, 30_000));
            let most_copies = |cluster: &Scripted<'_>| {
                let mut copies = copies(cluster);
                copies.retain(|(file, _)| file.kind.is_state() && (is_paused || file.step <= step));
                copies.sort();
                copies.chunk_by(|left, right| left.0 == right.0).map(<[_]>::len).max()
            };
            let mut has_had_surplus = false;
            for host in cluster.layout().hosts() {
                cluster.disrupt(&[host], Disruption::Kill);
                cluster.wait(5000);
                has_had_surplus |= most_copies(cluster) > Some(2);
                cluster.revive(host);
                cluster.wait(500);
            }
            assert!(has_had_surplus);
            cluster.wait(25_000);
            assert_eq!(most_copies(cluster), Some(2), "{snapshot_every:?}, {is_paused}");
            cluster.verify("job");
        });
    }
}

/// Pauses a job that has kept many steps, and lets `harm` make one host's copies useless. The others must soon have two of each file.
fn assert_repair_goes_on(harm: impl FnOnce(&mut Scripted<'_>, Node)) {
    run(2, None, &["save.keep_every=1"], |cluster| {
        save_more(cluster, 60);
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.wait(30_000);
        let (step, held) = (cluster.committed_step().unwrap(), copies(cluster));
        let victim =
            (0..4).max_by_key(|host| held.iter().filter(|(_, holder)| holder == host).count()).unwrap();
        harm(cluster, victim);
        cluster.wait(60_000);
        let mut left = copies(cluster);
        left.retain(|(file, host)| file.kind.is_state() && file.step <= step && *host != victim);
        left.sort();
        let short = left.chunk_by(|one, other| one.0 == other.0).filter(|copies| copies.len() < 2);
        assert_eq!(short.count(), 0, "files have one copy");
    });
}

/// N995.
#[test]
fn missing_copies_are_made_within_a_rack_that_cannot_reach_the_other() {
    assert_repair_goes_on(|cluster, victim| {
        let layout = cluster.layout();
        let pairs = layout.hosts().flat_map(|one| layout.hosts().map(move |other| (one, other)));
        cluster.cut(&Vec::from_iter(pairs.filter(|&(one, other)| layout.rack(one) != layout.rack(other))));
        cluster.disrupt(&[victim], Disruption::Kill);
    });
}

/// N996.
#[test]
fn attempts_to_mend_a_disk_that_cannot_sync_hold_up_no_missing_copy() {
    assert_repair_goes_on(|cluster, victim| {
        cluster.set_ailing(victim, Ailment::SlowDisk { sync_ms: 500 }, true);
        cluster.fail_syncs(victim);
    });
}

/// N998. The first files in the queue are those of a host that reaches no other. Some have twins in the other job.
#[test]
fn files_that_cannot_be_sent_hold_up_no_other_jobs_copies() {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, racks: 5, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=1"], |cluster| {
        cluster.submit("larger", "ada", &["eval.every=0", "save.keep_every=1"]);
        save_more(cluster, 15);
        let hosts_of = |cluster: &Scripted<'_>, job| -> Vec<Node> {
            cluster.job(job).unwrap().hosts.iter().map(|host| host.as_str()[1..].parse().unwrap()).collect()
        };
        let (first, second) = (hosts_of(cluster, "job"), hosts_of(cluster, "larger"));
        assert!(cluster.order(Order::Pause, 30_000));
        // The other job's history must not spread to a host that is killed together with one of its own.
        cluster.set_full(first[1], true);
        cluster.wait_until("the other job is larger", |it| it.job("larger").unwrap().saved_step > 40);
        let pause = async |leader: Leader| {
            leader.set_desired_state(&"larger".parse().unwrap(), DesiredState::Pause).await
        };
        assert!(cluster.ask(30_000, pause).is_some());
        cluster.wait(30_000);
        cluster.cut(&Vec::from_iter((0..5).flat_map(|host| [(first[0], host), (host, first[0])])));
        cluster.disrupt(&[first[1], second[1]], Disruption::Kill);
        cluster.wait(60_000);
        let copies = cluster.job("larger").unwrap().copies.unwrap();
        assert_eq!((copies.fewest, copies.files_short), (2, 0));
    });
}

/// N999. That host's copies are surplus, and each is reread before another is removed.
#[test]
fn a_host_whose_reads_hang_does_not_hold_up_the_next_pass() {
    run(4, None, &["save.keep_every=1"], |cluster| {
        save_more(cluster, 60);
        let holder: Node = cluster.job("job").unwrap().hosts[0].as_str()[1..].parse().unwrap();
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.disrupt(&[holder], Disruption::Kill);
        cluster.wait(60_000);
        cluster.set_ailing(holder, Ailment::HungReads, true);
        cluster.revive(holder);
        // The first pass waits for that host's old revision.
        cluster.wait(40_000);
        let held = copies(cluster);
        let spare =
            (0..4).min_by_key(|host| held.iter().filter(|(_, holder)| holder == host).count()).unwrap();
        let drain = move |leader: Leader| async move {
            leader.drain(&format!("h{spare}").parse().unwrap(), true).await
        };
        assert!(cluster.ask(30_000, drain).is_some());
        cluster.wait(30_000);
        let state = cluster.ask(30_000, move |leader| async move { Ok(leader.hosts()[spare].state) });
        assert_eq!(state, Some(HostState::Drained));
    });
}

/// N1072. One rack is away while both jobs are trained.
#[test]
fn files_that_cannot_be_sent_keep_no_other_job_from_a_second_rack() {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 8, racks: 2, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=1"], |cluster| {
        let layout = cluster.layout();
        let away = Vec::from_iter(layout.hosts().filter(|&host| layout.rack(host) != layout.rack(0)));
        cluster.disrupt(&away, Disruption::Kill);
        cluster.submit("other", "ada", &["eval.every=0", "save.keep_every=0", "seed=5"]);
        cluster.wait_until("both have saved", |it| it.job("other").unwrap().saved_step > 0);
        save_more(cluster, 30);
        let hosts = cluster.job("job").unwrap().hosts;
        let [mute, dead] = [0, 1].map(|index| hosts[index].as_str()[1..].parse::<Node>().unwrap());
        assert!(cluster.order(Order::Pause, 30_000));
        let pause = async |leader: Leader| {
            leader.set_desired_state(&"other".parse().unwrap(), DesiredState::Pause).await
        };
        assert!(cluster.ask(30_000, pause).is_some());
        cluster.cut(&Vec::from_iter(layout.hosts().flat_map(|host| [(mute, host), (host, mute)])));
        cluster.disrupt(&[dead], Disruption::Kill);
        away.into_iter().for_each(|host| cluster.revive(host));
        cluster.wait(120_000);
        assert_eq!(cluster.job("other").unwrap().copies.unwrap().fewest_domains, 2);
    });
}

/// N1181. That host has the emptiest disk, so the other job's history is to move there.
#[test]
fn moves_to_a_host_that_reaches_no_other_keep_no_surplus_copy_from_going() {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 6, racks: 6, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=5"], |cluster| {
        let mute = 5;
        save_more(cluster, 3);
        cluster.disrupt(&[mute], Disruption::Kill);
        save_more(cluster, 10);
        let holder: Node = cluster.job("job").unwrap().hosts[0].as_str()[1..].parse().unwrap();
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.submit("longer", "ada", &["eval.every=0", "save.keep_every=0"]);
        cluster.wait_until("it has a long history", |it| it.job("longer").unwrap().saved_step > 400);
        let pause = async |leader: Leader| {
            leader.set_desired_state(&"longer".parse().unwrap(), DesiredState::Pause).await
        };
        assert!(cluster.ask(30_000, pause).is_some());
        cluster.disrupt(&[holder], Disruption::Kill);
        cluster.wait(60_000);
        cluster.cut(&Vec::from_iter((0..6).flat_map(|host| [(mute, host), (host, mute)])));
        [mute, holder].into_iter().for_each(|host| cluster.revive(host));
        cluster.wait(180_000);
        let mut held = copies(cluster);
        held.retain(|(file, _)| file.kind.is_state());
        held.sort();
        let surplus = held.chunk_by(|one, other| one.0 == other.0).filter(|copies| copies.len() > 2);
        assert_eq!(surplus.count(), 0, "files have a surplus copy");
    });
}
