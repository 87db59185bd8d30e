//! Forks that meet a fault while they are being made must reach their parent's digests.

use std::sync::LazyLock;

use rayon::prelude::*;
use trimtab_chaos::nemesis::{Disruption, Files, Layout, Node, Order, Testbed};
use trimtab_chaos::rng::Rng;
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, plant};
use trimtab_coordinator::{DesiredState, Leader};
use trimtab_job::placement::{HostShape, Parallelism};

const SEEDS: u64 = 24;
const FORKS_PER_SEED: usize = 3;
/// The simulator's job in which each host is an expert-parallel group of its own.
const VARIANT_IN_GROUPS: usize = 5;
/// Without decay the rate does not depend on `steps`. The low capacity makes hosts keep drop logs of their own.
const SETTINGS: [&str; 3] = ["optimizer.decay_share=0", "balance.capacity_factor=0.6", "eval.every=0"];

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Within about the time that a fork takes, stops some processes for a while. The store may lose its disk too.
fn disrupt(cluster: &mut Scripted<'_>, scenario: &Scenario, rng: &mut Rng) {
    let (layout, weather) = (scenario.layout, scenario.weather);
    cluster.wait(rng.within(0..=10 * (weather.network_ms_max + weather.disk_ms_max)));
    let (leader, host) = (cluster.leader(), rng.index(layout.host_count));
    let victims: Vec<Node> = rng.pick(&[
        vec![leader],
        vec![host],
        vec![leader, host],
        layout.hosts().collect(),
        layout.all().collect(),
    ]);
    cluster.disrupt(&victims, rng.pick(&[Disruption::Kill, Disruption::CutPower, Disruption::Freeze]));
    if rng.one_in(3) {
        let store = layout.store().start;
        cluster.disrupt(&[store], Disruption::Kill);
        cluster.replace_files(store, Files::new());
        cluster.revive(store);
    }
    cluster.wait(rng.within(0..=15_000));
    victims.into_iter().for_each(|node| cluster.revive(node));
}

/// Waits until `id` has saved `step` or a later one, and compares its digest with that of the job that was never forked.
fn assert_follows_the_parent(cluster: &mut Scripted<'_>, id: &str, step: u64) {
    let reached =
        |cluster: &Scripted<'_>| cluster.job(id).filter(|view| view.is_current && view.saved_step >= step);
    cluster.wait_until(&format!("{id} saves step {step}"), |cluster| reached(cluster).is_some());
    let view = reached(cluster).unwrap();
    let record = |cluster: &Scripted<'_>| {
        cluster.recorder().saved_after(0.0).into_iter().find(|record| record.step == view.saved_step)
    };
    cluster.wait_until("the parent gets as far", |cluster| record(cluster).is_some());
    assert_eq!(view.digest, Some(record(cluster).unwrap().digest), "{id} at step {}", view.saved_step);
}

/// Returns how many of its forks needed more than one attempt.
fn forks_interrupted(seed: u64, is_in_groups: bool) -> usize {
    let (mut scenario, mut settings) =
        (Scenario { has_rival: false, ..Scenario::of(seed) }, SETTINGS.to_vec());
    if is_in_groups {
        scenario.variant = VARIANT_IN_GROUPS;
        settings.push("balance.capacity_factor=1.1");
    }
    (scenario.hosts_wanted, scenario.layout.host_count) =
        (scenario.layout.copies, 2 * scenario.layout.copies + 1);
    (scenario.weather.phase_ms_max, scenario.save_every) = (300, 1 + seed % 3);
    let (rng, mut attempts) = (&mut Rng::new(seed, "forks"), Vec::new());
    SIMULATOR.run_script(seed, &scenario, &settings, |cluster| {
        cluster.wait_until("step 9 is saved", |cluster| {
            cluster.job("job").is_some_and(|job| job.saved_step >= 9)
        });
        if is_in_groups {
            let hosts = HostShape::uniform(scenario.hosts_wanted, 1, 1);
            assert_eq!(Parallelism::choose(&cluster.job_file(&settings), &hosts).groups.len(), hosts.len());
        }
        let mut fork = |cluster: &mut Scripted<'_>, from, id, settings: &[&str]| {
            attempts.push(cluster.fork(from, id, settings, |cluster| disrupt(cluster, &scenario, rng)));
        };
        fork(cluster, ("job", Some(5)), "short", &["steps=8"]);
        assert_follows_the_parent(cluster, "short", 8);
        fork(cluster, ("short", None), "extended", &["steps=13"]);
        assert_follows_the_parent(cluster, "extended", 13);
        cluster.verify("extended");

        fork(cluster, ("job", None), "unchanged", &[]);
        cluster.wait_until("the fork is listed", |cluster| cluster.job("unchanged").is_some());
        let forked_at = cluster.job("unchanged").unwrap().submission.job.spec.fork.as_ref().unwrap().step;
        assert_follows_the_parent(cluster, "unchanged", forked_at + 3);
    });
    attempts.into_iter().filter(|&attempts| attempts > 1).count()
}

fn files_of(cluster: &Scripted<'_>, id: &str) -> usize {
    let names = cluster.layout().hosts().flat_map(|host| cluster.files(host).into_keys());
    names.filter(|name| name.starts_with(&format!("{id}."))).count()
}

/// Runs `script` on a calm cluster whose job has saved step 9. Says whether that ended without a panic.
fn passes(seed: u64, bug: Option<Bug>, script: impl Fn(&mut Scripted<'_>)) -> bool {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 5, server_count: 2, racks: 5, copies: 2, ..scenario.layout };
    (scenario.weather.phase_ms_max, scenario.weather.network_ms_max) = (1000, 4);
    plant(bug);
    let run = || {
        SIMULATOR.run_script(seed, &scenario, &SETTINGS, |cluster| {
            cluster.wait_until("step 9 is saved", |it| it.job("job").is_some_and(|job| job.saved_step >= 9));
            script(cluster);
        });
    };
    std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).is_ok()
}

#[test]
fn a_leader_that_froze_before_writing_a_forks_record_cannot_write_it_once_the_files_are_swept() {
    let script = |cluster: &mut Scripted<'_>| {
        // The parent moves on, so a later attempt cannot put the same files back.
        cluster.fork(("job", None), "late", &[], |cluster| {
            cluster.without_retries(|cluster| {
                let (frozen, write_the_record) = (cluster.leader(), cluster.hold_next_swap("jobs/late"));
                cluster.disrupt(&[frozen], Disruption::Freeze);
                assert!(files_of(cluster, "late") > 0);
                cluster.wait_until("the next leader sweeps", |it| files_of(it, "late") == 0);
                write_the_record();
                cluster.revive(frozen);
            });
        });
        cluster.wait_until("the fork is listed", |cluster| cluster.job("late").is_some());
        let listed_at = cluster.job("late").unwrap().saved_step;
        assert_follows_the_parent(cluster, "late", listed_at + 3);
    };
    assert!((0..3).all(|seed| passes(seed, None, script)));
    assert!(!passes(0, Some(Bug::SweepsUnfenced), script));
}

#[test]
fn a_leader_that_froze_in_a_sweep_does_not_remove_the_files_of_the_next_attempt() {
    let script = |cluster: &mut Scripted<'_>| {
        let mut sweeper = 0;
        cluster.fork(("job", Some(5)), "short", &["steps=8"], |cluster| {
            cluster.without_retries(|cluster| {
                let (first, _lost) = (cluster.leader(), cluster.hold_next_swap("jobs/short"));
                cluster.disrupt(&[first], Disruption::Kill);
                cluster.poll_until("the sweep is about to remove", 1, |it| it.record("jobs/short").is_some());
                sweeper = cluster.leader();
                cluster.disrupt(&[sweeper], Disruption::Freeze);
                cluster.revive(first);
            });
        });
        cluster.revive(sweeper);
        cluster.wait(1000);
        cluster.verify("short");
        assert_follows_the_parent(cluster, "short", 8);
    };
    assert!((0..3).all(|seed| passes(seed, None, script)));
    assert!((0..3).any(|seed| !passes(seed, Some(Bug::SweepsWithALapsedLease), script)));
}

#[test]
fn a_removal_that_the_network_holds_up_does_not_take_the_files_of_the_next_attempt() {
    let script = |cluster: &mut Scripted<'_>| {
        let mut cuts = Vec::new();
        cluster.fork(("job", Some(5)), "short", &["steps=8", "min_hosts=9", "hosts=9"], |cluster| {
            cluster.without_retries(|cluster| {
                let (first, _lost) = (cluster.leader(), cluster.hold_next_swap("jobs/short"));
                cluster.disrupt(&[first], Disruption::Kill);
                cluster.poll_until("the sweep is about to remove", 1, |it| it.record("jobs/short").is_some());
                let sweeper = cluster.leader();
                cuts.extend(cluster.layout().hosts().map(|host| (sweeper, host)));
                cluster.cut(&cuts);
                cluster.wait(100);
                cluster.disrupt(&[sweeper], Disruption::Freeze);
                cluster.revive(first);
            });
        });
        // Two writers of one file each have a partial file, and leave only one between them.
        let whole_files = |cluster: &Scripted<'_>| {
            let names = cluster.layout().hosts().flat_map(|host| cluster.files(host).into_keys());
            names.filter(|name| name.starts_with("short.") && !name.ends_with(".partial")).count()
        };
        let files = whole_files(cluster);
        cluster.mend(&cuts);
        cluster.wait(30_000);
        assert!(whole_files(cluster) >= files);
        cluster.verify("short");
    };
    assert!((0..3).all(|seed| passes(seed, None, script)));
    assert!(!passes(0, Some(Bug::SweepsWithALapsedLease), script));
}

#[test]
fn forks_reach_their_parents_digests_whatever_fails_while_they_are_made() {
    assert_forks_endure(false);
}

/// At the capacity of [`SETTINGS`], the planner gives every job one group.
#[test]
fn forks_in_several_groups_reach_their_parents_digests_whatever_fails_while_they_are_made() {
    assert_forks_endure(true);
}

fn assert_forks_endure(is_in_groups: bool) {
    let seeds = std::env::var("TRIMTAB_FORK_SEEDS").map_or(SEEDS, |seeds| seeds.parse().unwrap());
    LazyLock::force(&SIMULATOR);
    let run = |seed| std::panic::catch_unwind(|| forks_interrupted(seed, is_in_groups)).map_err(|_| seed);
    let outcomes: Vec<Result<usize, u64>> = (0..seeds).into_par_iter().map(run).collect();
    assert_eq!(
        Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.err())),
        [0; 0],
        "these seeds failed"
    );
    let (interrupted, forks) =
        (outcomes.into_iter().flatten().sum::<usize>(), FORKS_PER_SEED * seeds as usize);
    println!("{interrupted} of {forks} forks were interrupted");
    assert!(4 * interrupted >= forks, "the faults miss the forks");
}

/// Returns the fork's step, or the refusal.
fn fork_unchanged(
    cluster: &mut Scripted<'_>,
    step: Option<u64>,
    id: &'static str,
    skips_damaged: bool,
) -> Result<u64, String> {
    let fork = move |leader: Leader| async move {
        let mut fork = leader.begin_fork(&"job".parse().unwrap(), step, &id.parse().unwrap()).await?;
        fork.skips_damaged = skips_damaged;
        let mut job = (*fork.parent).clone();
        job.spec.fork = Some(fork.point.clone());
        Ok(fork.finish("ada", job).await.map(|view| view.saved_step).map_err(|error| error.to_string()))
    };
    cluster.ask(30_000, fork).unwrap()
}

/// The job is forked at `step` while its first records are on no disk. They return, after the parent is deleted if `is_deleted`.
fn assert_history_returns_to_a_fork(step: Option<u64>, is_deleted: bool) {
    let mut scenario = Scenario { hosts_wanted: 2, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, copies: 2, ..scenario.layout };
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=5"], |cluster| {
        cluster.wait_until("some records are sealed", |it| it.committed_step() > Some(100));
        assert!(cluster.order(Order::Pause, 30_000));
        cluster.wait(30_000);
        let hosts = Vec::from_iter(cluster.layout().hosts());
        let names = hosts.iter().flat_map(|&host| cluster.files(host).into_keys());
        let records = names.filter_map(|it| FileId::parse(&it)).filter(|file| file.kind == Kind::Records);
        let name = records.min_by_key(|file| file.step).unwrap().to_string();
        let edit = |cluster: &mut Scripted<'_>, change: &mut dyn FnMut(Node, &mut Files)| {
            cluster.disrupt(&hosts, Disruption::Kill);
            for &host in &hosts {
                let mut files = cluster.files(host);
                change(host, &mut files);
                cluster.replace_files(host, files);
                cluster.revive(host);
            }
            cluster.wait(30_000);
        };
        let mut away = Vec::new();
        edit(cluster, &mut |_, files| away.push(files.remove_entry(&name)));
        let steps = format!("steps={}", step.or(cluster.committed_step()).unwrap() + 2);
        if step.is_some() {
            assert!(fork_unchanged(cluster, step, "fork", false).unwrap_err().contains("--skip-damaged"));
            assert_eq!(files_of(cluster, "fork"), 0);
            assert_eq!(fork_unchanged(cluster, step, "gap", true).ok(), step);
            edit(cluster, &mut |host, files| files.extend(away[host].take()));
            cluster.fork(("job", step), "fork", &[&steps], |_| ());
            cluster.verify("fork");
            return;
        }
        cluster.fork(("job", step), "fork", &[&steps], |_| ());
        if is_deleted {
            let delete = async |leader: Leader| {
                leader.set_desired_state(&"job".parse().unwrap(), DesiredState::Delete).await
            };
            assert!(cluster.ask(30_000, delete).is_some());
        }
        cluster.wait(30_000);
        let lost = |cluster: &Scripted<'_>| cluster.job("fork").unwrap().copies.unwrap().lost;
        assert!(lost(cluster).is_some());
        let mut manifests = Vec::new();
        if is_deleted {
            // N1196. A new leader cannot read what the fork lacks.
            let leader = cluster.leader();
            cluster.disrupt(&[leader], Disruption::Kill);
            edit(cluster, &mut |host, files| {
                let is_manifest =
                    |(name, _): &(String, _)| name.starts_with("fork.") && name.ends_with(".manifest");
                let taken: Files;
                (taken, *files) = std::mem::take(files).into_iter().partition(is_manifest);
                manifests.push(taken);
                files.extend(away[host].take());
            });
            cluster.revive(leader);
            cluster.wait(30_000);
        }
        edit(cluster, &mut |host, files| {
            files.extend(manifests.get(host).cloned().into_iter().flatten().chain(away[host].take()))
        });
        assert_eq!(lost(cluster), None, "the fork lacks history");
        assert_eq!(files_of(cluster, "job") <= hosts.len(), is_deleted);
        cluster.verify("fork");
    });
}

/// N1183.
#[test]
fn history_that_was_away_when_a_job_was_forked_returns_to_the_fork() {
    [false, true].into_iter().for_each(|is_deleted| assert_history_returns_to_a_fork(None, is_deleted));
}

/// N1184. The fork needs only the first part of that file.
#[test]
fn a_fork_of_a_step_within_history_that_is_away_is_refused_unless_it_may_skip_that() {
    assert_history_returns_to_a_fork(Some(5), false);
}

/// Forks a job while the disks of its two hosts are full, and returns the answer. Once they have room, a refused
/// request is repeated, and the fork must train.
fn fork_while_its_own_disks_are_full(host_count: usize) -> Result<u64, String> {
    let mut scenario = Scenario { hosts_wanted: 2, snapshot_every: Some(8), ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, copies: 2, ..scenario.layout };
    let mut answer = None;
    SIMULATOR.run_script(0, &scenario, &SETTINGS, |cluster| {
        cluster.poll_until("step 11 is saved", 1, |it| it.committed_step() >= Some(11));
        for host in cluster.job("job").unwrap().hosts {
            cluster.set_full(host.as_str()[1..].parse().unwrap(), true);
        }
        let first = answer.insert(fork_unchanged(cluster, None, "fork", false)).clone();
        (0..host_count).for_each(|host| cluster.set_full(host, false));
        let forked_at = first.or_else(|_| fork_unchanged(cluster, None, "fork", false)).unwrap();
        assert_follows_the_parent(cluster, "fork", forked_at + 3);
    });
    answer.unwrap()
}

/// N1185. The hosts that have the snapshots cannot store what they replay.
#[test]
fn a_job_with_a_gradient_log_is_forked_while_its_own_disks_are_full() {
    assert_eq!(fork_while_its_own_disks_are_full(5), Ok(11));
}

/// The full disks are half of the pool, with the one that breaks ties.
#[test]
fn a_fork_that_no_majority_has_room_for_is_unconfirmed_and_loses_nothing() {
    let refusal = fork_while_its_own_disks_are_full(4).unwrap_err();
    assert!(refusal.contains("it is not confirmed"), "{refusal}");
}

#[test]
fn a_fork_leaves_its_id_to_a_restore_that_a_change_of_leader_has_cut_short() {
    let begin_restore = |leader: Leader| async move {
        let id = "again".parse().unwrap();
        let _reservation = leader.reserve_id(&id, 1).await?;
        leader.begin_import(&id, 1).await.map(drop)?;
        leader.import_file(&File::new(id, 1, 1, Kind::Shard, "weights".into()), 2).await
    };
    let mut scenario = Scenario::clean(0);
    (scenario.layout.host_count, scenario.layout.server_count, scenario.layout.copies) = (3, 1, 2);
    SIMULATOR.run_script(1, &scenario, &SETTINGS, |cluster| {
        cluster.wait_until("it runs", |it| it.job("job").is_some_and(|job| job.saved_step > 3));
        cluster.ask(20_000, begin_restore).unwrap();
        let server = cluster.leader();
        cluster.disrupt(&[server], Disruption::Kill);
        cluster.revive(server);
        cluster.ask(20_000, |_| async { Ok(()) }).unwrap();
        // It gets the id in the end, since this restore never goes on.
        cluster.fork(("job", None), "again", &[], |cluster| {
            cluster.wait(5000);
            assert!(cluster.job("again").is_none(), "the fork has taken the id");
        });
        cluster.verify("again");
    });
}
