//! A pool of three racks confirms no step in one rack alone, unless its user chooses that.

use std::sync::LazyLock;

use trimtab_chaos::nemesis::{Ailment, Disruption, Layout, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::Leader;

static SIMULATOR: LazyLock<Simulator> = LazyLock::new(|| Simulator::new().unwrap());

/// Runs `script` once two racks have gone, one after the other. Hosts 0 and 3 are the third.
fn with_one_rack_left(settings: &[&str], script: impl FnOnce(&mut Scripted<'_>)) {
    let mut scenario = Scenario { hosts_wanted: 4, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, racks: 3, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(
        0,
        &scenario,
        &[&["eval.every=0", "save.keep_every=0"], settings].concat(),
        |cluster| {
            for host in [1, 2] {
                save_more(cluster);
                cluster.disrupt(&[host], Disruption::Kill);
                cluster.wait(10_000);
            }
            script(cluster);
        },
    );
}

fn save_more(cluster: &mut Scripted<'_>) {
    let step = cluster.committed_step().unwrap_or(0) + 3;
    cluster.wait_until("more steps are saved", |it| it.committed_step() >= Some(step));
}

#[test]
fn a_job_waits_for_a_second_rack_also_under_a_leader_that_never_saw_one() {
    with_one_rack_left(&[], |cluster| {
        let (step, servers) = (cluster.committed_step(), Vec::from_iter(cluster.layout().servers()));
        cluster.wait(10_000);
        cluster.disrupt(&servers, Disruption::Kill);
        servers.into_iter().for_each(|server| cluster.revive(server));
        cluster.wait(60_000);
        assert_eq!(cluster.committed_step(), step);
        assert!(cluster.job("job").unwrap().reason.unwrap().contains("save.min_racks"));
        cluster.revive(1);
        save_more(cluster);
    });
}

#[test]
fn a_user_may_choose_one_rack() {
    with_one_rack_left(&["save.min_racks=1"], save_more);
}

#[test]
fn a_rack_whose_hosts_are_forgotten_no_longer_counts() {
    with_one_rack_left(&[], |cluster| {
        let forget = |leader: Leader| async move { leader.forget(&"h1".parse().unwrap()).await };
        assert!(cluster.ask(60_000, forget).is_some());
        save_more(cluster);
    });
}

/// Runs `script` once the hosts that are `away` have gone, one after the other.
fn without_hosts(
    (host_count, spot_hosts): (usize, usize),
    racks: usize,
    away: &[Node],
    script: impl FnOnce(&mut Scripted<'_>),
) {
    let mut scenario = Scenario { hosts_wanted: 2, spot_hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count, racks, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    SIMULATOR.run_script(0, &scenario, &["eval.every=0", "save.keep_every=0"], |cluster| {
        save_more(cluster);
        for &host in away {
            cluster.disrupt(&[host], Disruption::Kill);
            cluster.wait(12_000);
        }
        script(cluster);
    });
}

#[test]
fn a_drain_waits_for_the_default_number_of_racks() {
    without_hosts((5, 1), 3, &[1, 2], |cluster| {
        assert!(!cluster.order(Order::Drain(4), 60_000));
        let reason =
            cluster.ask(10_000, async |leader: Leader| leader.list_hosts()).unwrap().remove(4).reason;
        assert!(reason.as_ref().unwrap().contains("save.min_racks"), "{reason:?}");
    });
}

#[test]
fn a_fork_is_not_confirmed_in_one_rack() {
    with_one_rack_left(&[], |cluster| {
        cluster.fork(("job", None), "fork", &[], |cluster| {
            cluster.wait(30_000);
            assert_eq!(cluster.record("jobs/fork"), None);
            cluster.revive(1);
        });
    });
}

#[test]
fn a_rack_counts_under_a_new_leader_until_all_its_hosts_are_forgotten() {
    without_hosts((5, 0), 3, &[1, 4], |cluster| {
        let server = cluster.leader();
        cluster.disrupt(&[server], Disruption::Kill);
        cluster.revive(server);
        save_more(cluster);
        let forget = async |leader: Leader| leader.forget(&"h1".parse().unwrap()).await;
        assert!(cluster.ask(60_000, forget).is_some());
        cluster.wait(12_000);
        cluster.disrupt(&[2], Disruption::Kill);
        cluster.wait(1000);
        let step = cluster.committed_step();
        cluster.wait(30_000);
        assert_eq!(cluster.committed_step(), step);
        assert!(cluster.job("job").unwrap().reason.unwrap().contains("save.min_racks"));
    });
}

/// The steps whose manifests and states these `hosts` have.
fn steps_on(cluster: &Scripted<'_>, hosts: &[Node]) -> Vec<u64> {
    let files = trimtab_chaos::nemesis::Files::from_iter(hosts.iter().flat_map(|&host| cluster.files(host)));
    let whole = files.iter().filter_map(|(name, content)| {
        let id = FileId::parse(name).filter(|it| it.kind == Kind::Manifest)?;
        let manifest = Manifest::from_file(&File::checked(&id, content.clone())?).ok()?;
        manifest.shard_files().all(|it| files.contains_key(&it.to_string())).then_some(id.step)
    });
    whole.collect()
}

/// Its manifest may have reached only the first of its two racks.
#[test]
fn no_step_is_adopted_in_one_rack_whenever_in_its_save_the_second_goes() {
    for after_ms in (0..1000).step_by(40) {
        without_hosts((4, 0), 3, &[1], |cluster| {
            cluster.set_ailing(2, Ailment::SlowDisk { sync_ms: 100 }, true);
            save_more(cluster);
            cluster.wait(after_ms);
            cluster.disrupt(&[2], Disruption::CutPower);
            cluster.wait(20_000);
            assert!(
                steps_on(cluster, &[1, 2]).contains(&cluster.committed_step().unwrap()),
                "after {after_ms} ms"
            );
        });
    }
}

#[test]
fn a_rack_of_two_that_returns_keeps_its_last_step_until_it_has_a_newer_one() {
    without_hosts((5, 0), 2, &[], |cluster| {
        let (small, spanned_step) = ([1, 3], cluster.committed_step());
        cluster.disrupt(&small, Disruption::Kill);
        (0..3).for_each(|_| save_more(cluster));
        assert!(cluster.order(Order::Pause, 60_000));
        for host in small {
            cluster.set_ailing(host, Ailment::NarrowLink { kbit_per_s: 50 }, true);
            cluster.revive(host);
        }
        cluster.poll_until("it has only the saved step and the one before", 10, |it| {
            let steps = steps_on(it, &small);
            assert!(
                steps.iter().max().copied() >= spanned_step,
                "the other rack has the only whole step at {}",
                it.now_s()
            );
            steps.contains(&it.committed_step().unwrap())
                && steps.iter().all(|step| step + 1 >= it.committed_step().unwrap())
        });
    });
}

#[test]
fn full_disks_are_not_taken_for_a_lack_of_racks() {
    without_hosts((3, 0), 3, &[], |cluster| {
        let used_bytes =
            |it: &Scripted<'_>, host| it.files(host).values().map(|it| it.len() as u64).sum::<u64>();
        for host in [1, 2] {
            let disk_bytes = used_bytes(cluster, host) / 2 + (24 << 10);
            cluster.set_disk_capacity_of(host, disk_bytes);
        }
        cluster.wait_until("it waits for room", |it| {
            it.job("job").unwrap().reason.is_some_and(|why| why.contains("waits for disk space"))
        });
    });
}
