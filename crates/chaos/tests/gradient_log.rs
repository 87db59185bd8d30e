//! A job that keeps a gradient log must be as safe as one that saves whole copies.
//!
//! The nemesis excuses a file whose copy it has destroyed, and a log's files outlive many steps. So these tests look at the
//! disks with no excuses, and demand that each of a chunk's hosts has all of it.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Files, Layout, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{Extent, File, FileId, Kind, Source};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_checkpoint::saved::Manifest;

const HOSTS: usize = 5;
/// So long that the chunks' turns mend hardly anything while a test lasts.
const LONG_LOG: u64 = 64;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` on a calm cluster whose job has saved step 6.
fn run(hosts: usize, copies: usize, snapshot_every: u64, script: impl FnOnce(&mut Scripted<'_>)) {
    run_with(&[], hosts, copies, snapshot_every, script);
}

fn run_with(
    further: &[&str],
    hosts: usize,
    copies: usize,
    snapshot_every: u64,
    script: impl FnOnce(&mut Scripted<'_>),
) {
    let mut scenario =
        Scenario { hosts_wanted: hosts, snapshot_every: Some(snapshot_every), ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: hosts, racks: hosts, copies, ..scenario.layout };
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (20, 30);
    let settings = ["save.keep_every=0", "model.experts=60", "tokens_per_step=512", "eval.every=0"];
    SIMULATOR.run_script(0, &scenario, &[&settings, further].concat(), |cluster| {
        save_more(cluster, 6);
        script(cluster);
    });
}

fn save_more(cluster: &mut Scripted<'_>, steps: u64) {
    let step = cluster.committed_step().unwrap_or(0) + steps;
    cluster.poll_until("more steps are saved", 1, |it| it.committed_step() >= Some(step));
}

fn intact_files(disk: &Files) -> Vec<File> {
    disk.iter().filter_map(|(name, bytes)| File::checked(&FileId::parse(name)?, bytes.clone())).collect()
}

/// The chunks of the committed step, and for each the number of disks that alone have all of it.
fn chunks(cluster: &Scripted<'_>) -> Vec<(Source, usize)> {
    chunks_and_holders(cluster).into_iter().map(|(source, holders)| (source, holders.len())).collect()
}

fn chunks_and_holders(cluster: &Scripted<'_>) -> Vec<(Source, BTreeSet<usize>)> {
    let disks: Vec<Vec<File>> =
        cluster.layout().hosts().map(|host| intact_files(&cluster.files(host))).collect();
    let is_committed = |file: &&File| {
        file.id().job.as_str() == "job"
            && file.id().kind == Kind::Manifest
            && Some(file.id().step) == cluster.committed_step()
    };
    let manifest = Manifest::from_file(disks.iter().flatten().find(is_committed).unwrap()).unwrap();
    let count = |source: Source| {
        let has_all =
            |&host: &usize| source.extents().all(|it| disks[host].iter().any(|file| *file.id() == it.file));
        let holders = (0..disks.len()).filter(has_all).collect();
        (source, holders)
    };
    manifest.sources(|_| true, |_| Vec::new()).into_iter().map(count).collect()
}

fn fewest_holders(cluster: &Scripted<'_>) -> usize {
    chunks(cluster).into_iter().map(|(_, holders)| holders).min().unwrap()
}

/// Changes the files of a running host whose names end in `suffix`. `None` removes one.
fn spoil(cluster: &mut Scripted<'_>, host: usize, suffix: &str, change: fn(Vec<u8>) -> Option<Vec<u8>>) {
    let (chosen, mut files): (Files, Files) =
        cluster.files(host).into_iter().partition(|(name, _)| name.ends_with(suffix));
    cluster.recorder().excuse(chosen.keys().cloned());
    files.extend(chosen.into_iter().filter_map(|(name, bytes)| Some((name, change(bytes.into())?.into()))));
    cluster.replace_files(host, files);
}

fn tear(bytes: Vec<u8>) -> Option<Vec<u8>> {
    Some(bytes[..bytes.len() / 2].to_vec())
}

fn flip(bytes: Vec<u8>) -> Option<Vec<u8>> {
    Some(bytes.into_iter().map(|byte| byte ^ 1).collect())
}

#[test]
fn snapshots_rotate_and_old_files_go() {
    run(HOSTS, 2, 4, |cluster| {
        for _ in 0..12 {
            save_more(cluster, 1);
            let mut lengths: Vec<usize> =
                chunks(cluster).iter().map(|(source, _)| source.log.len()).collect();
            lengths.sort_unstable();
            lengths.dedup();
            assert_eq!((lengths, fewest_holders(cluster)), (vec![0, 1, 2, 3], 2));
            let names = (0..HOSTS).flat_map(|host| cluster.files(host).into_keys());
            let state = names.filter_map(|name| FileId::parse(&name)).filter(|file| file.kind.is_state());
            assert!(state.map(|file| file.step + 7).min() >= cluster.committed_step());
        }
        cluster.verify("job");
    });
}

#[test]
fn a_step_that_is_begun_after_an_entry_was_torn_or_removed_has_all_its_copies() {
    LazyLock::force(&SIMULATOR);
    for (bug, holders) in [(None, 2), (Some(Bug::ContinuesAnIncompleteLog), 1)] {
        plant(bug);
        for change in [tear, |_| None] {
            run(HOSTS, 2, LONG_LOG, |cluster| {
                spoil(cluster, 1, ".gradients", change);
                assert_eq!(fewest_holders(cluster), 1);
                save_more(cluster, 2);
                assert_eq!(fewest_holders(cluster), holders, "{bug:?}");
            });
        }
    }
}

#[test]
fn frozen_weights_are_saved_once_and_again_only_where_a_copy_is_lost() {
    // Each of the 60 experts has a frozen chunk, and then one of adapters.
    let saved_at = |cluster: &Scripted<'_>| {
        Vec::from_iter(chunks(cluster).iter().step_by(2).take(60).map(|(it, _)| it.snapshot.file.step))
    };
    for snapshot_every in [1, 4] {
        run_with(&["lora.rank=2", "save.keep_every=4"], HOSTS, 2, snapshot_every, |cluster| {
            assert!(cluster.order(Order::Pause, 30_000) && cluster.order(Order::Resume, 30_000));
            save_more(cluster, 4);
            assert_eq!(saved_at(cluster), [1; 60]);

            spoil(cluster, 1, ".shard", |_| None);
            save_more(cluster, 2);
            assert_eq!(fewest_holders(cluster), 2);
            assert!(saved_at(cluster).contains(&1));
            // The kept steps still name the first files.
            save_more(cluster, 6);
            cluster.wait(30_000);
            cluster.verify("job");
        });
    }
}

#[test]
fn an_entry_that_has_rotted_is_found_and_its_chunk_is_saved_again() {
    run(HOSTS, 2, LONG_LOG, |cluster| {
        let began = cluster.committed_step().unwrap();
        spoil(cluster, 1, ".gradients", flip);
        cluster.wait_until("every chunk has its copies", |it| fewest_holders(it) == 2);
        assert!(cluster.committed_step().unwrap() < began + LONG_LOG - 10, "only the rotation mended it");
    });
}

#[test]
fn the_first_step_after_a_loss_has_all_its_copies_and_most_logs_go_on() {
    for (copies, lost) in [(2, 0), (2, 3), (3, 1), (3, 6)] {
        run(7, copies, LONG_LOG, |cluster| {
            cluster.disrupt(&[lost], Disruption::CutPower);
            spoil(cluster, lost, "", |_| None);
            cluster.poll_until("the job recovers", 1, |it| !it.job("job").unwrap().recoveries.is_empty());
            assert_eq!(fewest_holders(cluster), copies);
            assert!(chunks(cluster).iter().filter(|(source, _)| source.log.len() > 3).count() >= 15);
            let recovery = cluster.job("job").unwrap().recoveries.remove(0);
            // The lost host owned nine chunks. Only a controller and a few turns may have been left to this step's save.
            let late =
                chunks(cluster).iter().filter(|(it, _)| it.snapshot.file.step == recovery.step).count();
            assert!(late <= 4, "{late} chunks, with {copies} copies and without host {lost}");
            assert!(recovery.serving_seconds.is_some_and(|seconds| seconds > 0.0), "{recovery:?}");
        });
    }
}

/// A chunk travels once for each further disk that gets it. The job has eight hosts, of which the first three are stable.
/// It is among the known issues. What must hold already has other messages, and is checked for all seeds first.
#[test]
#[should_panic(expected = "the leaver's chunks travelled again")]
fn replacing_a_host_sends_only_its_own_copies_and_each_of_them_once() {
    const LEAVER: usize = 4;
    let mut repeats = Vec::new();
    for seed in 0..4 {
        let mut scenario =
            Scenario { hosts_wanted: 8, spot_hosts: 6, snapshot_every: Some(4), ..Scenario::clean(0) };
        scenario.layout = Layout { host_count: 9, racks: 9, copies: 2, ..scenario.layout };
        scenario.weather.phase_ms_max = 200;
        let settings = ["save.keep_every=0", "model.experts=64", "tokens_per_step=512", "eval.every=0"];
        SIMULATOR.run_script(seed, &scenario, &settings, |cluster| {
            cluster.answers_while_computing = true;
            save_more(cluster, 8);
            // The first notice finds a spare. After the second, a chunk may go both to a new owner and to a new partner,
            // and a few others may leave a host that now has more than its share.
            for (leaver, journeys_max, others_max) in [(LEAVER, 1, 0), (LEAVER + 1, 2, 8)] {
                let experts = |it: &Scripted<'_>| chunks_and_holders(it).into_iter().take(64).map(|it| it.1);
                let before = Vec::from_iter(experts(cluster));
                let mut ever = before.clone();
                assert!(before.iter().any(|it| it.contains(&leaver)) && cluster.give_notice(leaver, 25_000));
                for _ in 0..10 {
                    save_more(cluster, 1);
                    ever.iter_mut().zip(experts(cluster)).for_each(|(ever, now)| ever.extend(now));
                }
                assert!(cluster.has_exited(leaver));
                let journeys = |was_held: bool| {
                    let chunks = before.iter().zip(&ever).filter(|it| it.0.contains(&leaver) == was_held);
                    Vec::from_iter(chunks.map(|(before, ever)| ever.len() - before.len()))
                };
                let (held, others) = (journeys(true), journeys(false));
                assert!(!held.contains(&0), "seed {seed}: {held:?}");
                assert!(
                    others.iter().sum::<usize>() <= others_max,
                    "seed {seed}, without {leaver}: {others:?}"
                );
                repeats.extend(held.iter().any(|&it| it > journeys_max).then_some((seed, held)));
            }
            cluster.verify("job");
        });
    }
    assert!(repeats.is_empty(), "the leaver's chunks travelled again: {repeats:?}");
}

/// Hosts 0 and 2 keep each other's copies, and could read nothing. With so many microbatches a step takes longer than a
/// save, so just after a commit their memory is not ahead of it.
#[test]
fn survivors_go_on_from_their_memory() {
    let one_by_one = [
        "parallelism.microbatch_tokens=32",
        "parallelism.microbatches_in_flight=1",
        "parallelism.expert_parallel_size=4",
    ];
    run_with(&one_by_one, 4, 2, LONG_LOG, |cluster| {
        for host in [0, 2] {
            spoil(cluster, host, ".gradients", flip);
        }
        cluster.disrupt(&[3], Disruption::Kill);
        save_more(cluster, 2);
    });
}

#[test]
fn a_fork_of_a_logged_step_follows_its_parent() {
    run_with(&["hosts=2"], HOSTS, 2, LONG_LOG, |cluster| {
        cluster.fork(("job", None), "fork", &[], |_| ());
        let has_own_step = |it: &Scripted<'_>| {
            it.job("fork")
                .filter(|view| view.saved_step > view.submission.job.spec.fork.as_ref().unwrap().step)
        };
        cluster.wait_until("the fork saves a step", |it| has_own_step(it).is_some());
        let fork = has_own_step(cluster).unwrap();
        let record = |it: &Scripted<'_>| {
            it.recorder().saved_after(0.0).into_iter().find(|it| it.step == fork.saved_step)
        };
        cluster.wait_until("the parent gets as far", |it| record(it).is_some());
        assert_eq!(fork.digest, Some(record(cluster).unwrap().digest));
    });
}

/// Such an entry grows with `save.every`, and would pass the limit on a file long before its chunk does.
#[test]
fn a_chunk_gets_a_snapshot_instead_of_an_entry_that_is_longer() {
    let mut scenario = Scenario { save_every: 20, snapshot_every: Some(4), ..Scenario::clean(0) };
    scenario.weather.phase_ms_max = 20;
    SIMULATOR.run_script(0, &scenario, &["save.keep_every=0", "eval.every=0"], |cluster| {
        for _ in 0..3 {
            save_more(cluster, 20);
            for (source, _) in chunks(cluster) {
                let bytes = |extent: &Extent| extent.range.end - extent.range.start;
                assert!(source.log.iter().all(|entry| bytes(entry) <= bytes(&source.snapshot)), "{source:?}");
            }
        }
        cluster.verify("job");
    });
}

/// N1144. One slow disk takes two minutes to store its whole forms of the paused job.
#[test]
fn whole_forms_that_are_slow_to_store_keep_no_lost_copy_waiting() {
    run_with(&["model.layers=4"], HOSTS, 2, LONG_LOG, |cluster| {
        assert!(cluster.order(Order::Pause, 30_000));
        let name = format!("job.{:09}", cluster.committed_step().unwrap());
        let is_manifest = |it: &String| it.starts_with(&name) && it.ends_with(".manifest");
        let holders = |cluster: &Scripted<'_>| {
            Vec::from_iter((0..HOSTS).filter(|&host| cluster.files(host).keys().any(is_manifest)))
        };
        let first = holders(cluster);
        let slow = (0..HOSTS).rfind(|host| !first.contains(host)).unwrap();
        cluster.set_ailing(slow, Ailment::SlowDisk { sync_ms: 4000 }, true);
        cluster.wait(15_000);
        spoil(cluster, first[0], ".manifest", |_| None);
        cluster.wait(30_000);
        assert_eq!(holders(cluster).len(), 2, "the lost copy still waits");

        cluster.wait(600_000);
        let files = Vec::from_iter((0..HOSTS).flat_map(|host| intact_files(&cluster.files(host))));
        let manifest = files.iter().find(|file| is_manifest(&file.id().to_string())).unwrap();
        for shard in Manifest::from_file(manifest).unwrap().whole_forms(manifest.id()) {
            assert!(files.iter().filter(|file| *file.id() == shard.file).count() >= 2, "{}", shard.file);
        }
    });
}

#[test]
fn frozen_weights_keep_their_first_files_through_changes_of_hosts() {
    run_with(&["lora.rank=2", "save.keep_every=4"], HOSTS, 2, 1, |cluster| {
        for host in 0..HOSTS {
            if host % 2 == 0 {
                assert!(cluster.take_back(host, 25_000));
                cluster.wait_until("it exits", |it| it.has_exited(host));
            }
            cluster.disrupt(&[host], Disruption::Kill);
            spoil(cluster, host, "", |_| None);
            for has_returned in [false, true] {
                if has_returned {
                    cluster.revive(host);
                    cluster.wait_until("it trains", |it| it.job("job").unwrap().hosts.len() == HOSTS);
                }
                save_more(cluster, 2);
                assert!(fewest_holders(cluster) >= 2);
                let mut frozen = chunks(cluster).into_iter().step_by(2).take(60);
                assert!(frozen.all(|(it, _)| it.snapshot.file.step == 1), "host {host}, {has_returned}");
            }
        }
    });
}
