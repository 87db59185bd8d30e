//! A step that is kept stays kept, whatever becomes of `save.keep_every` and of the hosts that have its manifest.

use trimtab_chaos::nemesis::{Layout, Order, Testbed};
use trimtab_chaos::sim::{Scenario, Scripted, Simulator};
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

const LIMIT_MS: u64 = 30_000;

fn scenario() -> Scenario {
    let mut scenario = Scenario { hosts_wanted: 4, ..Scenario::clean(0) };
    scenario.layout = Layout { host_count: 4, racks: 4, copies: 2, ..scenario.layout };
    scenario.weather.phase_ms_max = 100;
    scenario
}

/// Returns the step at which the job has stopped.
fn pause_after(cluster: &mut Scripted<'_>, step: u64) -> u64 {
    cluster.wait_until("the step is saved", |it| it.committed_step() >= Some(step));
    assert!(cluster.order(Order::Pause, LIMIT_MS));
    cluster.committed_step().unwrap()
}

fn set_keep_every(cluster: &mut Scripted<'_>, steps: u64) {
    let job = cluster.job_file(&[&format!("save.keep_every={steps}")]);
    let submitted = cluster.ask(LIMIT_MS, move |leader| {
        let job = job.clone();
        async move { leader.submit(&"job".parse().unwrap(), "ada", job).await }
    });
    assert!(submitted.is_some());
}

fn files(cluster: &Scripted<'_>) -> Vec<File> {
    let files = cluster.layout().hosts().flat_map(|host| cluster.files(host));
    files.filter_map(|(name, bytes)| File::checked(&FileId::parse(&name)?, bytes)).collect()
}

fn manifest(cluster: &Scripted<'_>, step: u64) -> (FileId, Manifest) {
    let is_it = |file: &File| (file.id().kind, file.id().step) == (Kind::Manifest, step);
    let file = files(cluster).into_iter().find(is_it).expect("the step has a manifest");
    (file.id().clone(), Manifest::from_file(&file).unwrap())
}

#[test]
fn a_step_with_a_log_is_stored_whole_once_it_is_kept() {
    let scenario = Scenario { snapshot_every: Some(8), ..scenario() };
    Simulator::new().unwrap().run_script(0, &scenario, &["save.keep_every=0"], |cluster| {
        let step = pause_after(cluster, 12);
        set_keep_every(cluster, step);
        assert!(cluster.order(Order::Resume, LIMIT_MS));
        pause_after(cluster, step + 10);
        cluster.wait(25_000);
        let ((id, manifest), files) = (manifest(cluster, step), files(cluster));
        let whole_forms = manifest.whole_forms(&id);
        assert!(!whole_forms.is_empty());
        for shard in whole_forms {
            assert_eq!(files.iter().filter(|file| *file.id() == shard.file).count(), 2, "{}", shard.file);
        }
        cluster.verify("job");
    });
}

#[test]
fn the_saved_step_stays_kept_when_fewer_steps_are_to_be_kept() {
    Simulator::new().unwrap().run_script(0, &scenario(), &["save.keep_every=1"], |cluster| {
        let step = pause_after(cluster, 3);
        set_keep_every(cluster, 50_000);
        set_keep_every(cluster, 0);
        assert!(cluster.order(Order::Resume, LIMIT_MS));
        let last = pause_after(cluster, step + 5);
        assert!(manifest(cluster, last).1.kept.iter().map(|kept| kept.step).eq(1..=step));
        cluster.verify("job");
    });
}

/// A known issue.
#[test]
#[should_panic(expected = "names every kept step")]
fn a_manifest_does_not_grow_with_the_steps_that_were_kept_before_it() {
    Simulator::new().unwrap().run_script(0, &scenario(), &["save.keep_every=1"], |cluster| {
        pause_after(cluster, 50);
        let [early, late] = [5, 50].map(|step| manifest(cluster, step).1.kept.len());
        assert!(late < 5 * early, "it names every kept step: {early} and then {late}");
    });
}
