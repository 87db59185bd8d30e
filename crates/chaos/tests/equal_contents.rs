//! Equal contents give files with equal names. No host may remove such a file while the manifest names it for another
//! purpose. The simulator checks every removal, so these tests only have to bring equal files about.

use std::collections::BTreeSet;

use trimtab_chaos::nemesis::{Layout, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

fn scenario(hosts: usize, copies: usize) -> Scenario {
    let mut scenario = Scenario { hosts_wanted: hosts, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: hosts, racks: hosts, copies, ..scenario.layout };
    scenario.weather.phase_ms_max = 20;
    scenario
}

fn files(cluster: &Scripted<'_>) -> impl Iterator<Item = File> {
    let files = cluster.layout().hosts().flat_map(|host| cluster.files(host));
    files.filter_map(|(name, bytes)| File::checked(&FileId::parse(&name)?, bytes))
}

/// Waits for `step`, and says whether its manifest names a file twice.
fn names_a_file_twice(cluster: &mut Scripted<'_>, step: u64) -> bool {
    cluster.poll_until("the step is saved", 1, |it| it.committed_step() >= Some(step));
    let file = files(cluster).find(|file| (file.id().kind, file.id().step) == (Kind::Manifest, step));
    let (manifest, mut seen) = (Manifest::from_file(&file.unwrap()).unwrap(), BTreeSet::new());
    manifest.files().any(|file| !seen.insert(file))
}

#[test]
fn a_file_that_two_hosts_wrote_stays_until_both_are_done_with_it() {
    let simulator = Simulator::new().unwrap();
    let scenario = Scenario { snapshot_every: Some(8), ..scenario(4, 2) };
    let idle_experts = ["model.top_k=1", "tokens_per_step=8", "balance.controller=none", "balance.slices=1"];
    for contents in [&idle_experts[..], &["model.init_std=1e-60"]] {
        let settings = [contents, &["model.experts=24", "save.keep_every=0", "eval.every=0"]].concat();
        simulator.run_script(0, &scenario, &settings, |cluster| {
            assert!((1..=30).filter(|&step| names_a_file_twice(cluster, step)).count() > 0);
            let state = files(cluster).filter(|file| file.id().kind.is_state());
            assert!(state.map(|file| file.id().step).min() >= Some(30 - 11), "old files stay");
            cluster.verify("job");
        });
    }
}

/// Each of two hosts drops a little over 4 MiB a step, so a save of two steps gives two equal files. On three hosts, the
/// next step is small enough to be merged with the second of them.
#[test]
fn a_file_that_a_drop_log_has_twice_stays_when_one_of_the_two_is_merged() {
    let mut scenario = Scenario { hosts_wanted: 2, save_every: 2, ..scenario(3, 2) };
    scenario.weather.phase_ms_max = 400;
    let settings = [
        "tokens_per_step=147456",
        "model.experts=64",
        "model.top_k=64",
        "balance.controller=none",
        "balance.capacity_factor=0.01",
        "parallelism.expert_parallel_size=3",
        "save.keep_every=0",
        "eval.every=0",
    ];
    let simulator = Simulator::new().unwrap();
    simulator.run_script(0, &scenario, &settings, |cluster| {
        // The job is admitted only with room for a million such steps.
        cluster.set_disk_capacity(1 << 60);
        cluster.end_random_audits();
        // A submission first saves the finished steps, so step 3 must not end before it.
        cluster.poll_until("both hosts write step 2", 1, |it| {
            let ids = it.layout().hosts().flat_map(|host| it.files(host)).map(|(name, _)| name);
            let is_shard =
                |name: &String| FileId::parse(name).is_some_and(|id| id.kind.is_state() && id.step == 2);
            BTreeSet::from_iter(ids.filter(is_shard)).len() >= 2
        });
        cluster.hold_trainers(true);
        assert!(names_a_file_twice(cluster, 2));
        let mut job = cluster.job_file(&[&settings[..], &["hosts=3"]].concat());
        job.spec.save.every = 1;
        let submitted = cluster.ask(30_000, move |leader| {
            let job = job.clone();
            async move { leader.submit(&"job".parse().unwrap(), "ada", job).await }
        });
        assert_eq!(submitted.unwrap().saved_step, 2);
        cluster.hold_trainers(false);
        assert!(!names_a_file_twice(cluster, 3));
        assert!(!names_a_file_twice(cluster, 4));
        // Each further step would take many seconds to simulate.
        cluster.hold_trainers(true);
        let read = |leader: trimtab_coordinator::Leader| async move {
            leader.steps(&"job".parse().unwrap(), 1, 3).await
        };
        let steps = cluster.ask(30_000, read).unwrap();
        assert_eq!(steps[2].layers[0].host_load.len(), 3, "step 3 was computed on two hosts");
    });
}
