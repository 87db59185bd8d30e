//! Which of a file's copies lie on stable hosts: never too few, and never so many that the job has no room.

use std::collections::BTreeSet;

use trimtab_chaos::nemesis::{Ailment, Disruption, Node, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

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
