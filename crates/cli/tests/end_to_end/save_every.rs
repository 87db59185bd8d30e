//! `save.every` changes when steps become visible, and nothing else.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use serde_json::Value;

use crate::support::{Workspace, digests, signal, wait_until};

const LOSSY: &str = "--set balance.capacity_factor=0.9";

#[test]
fn skipped_steps_appear_with_the_next_saved_one_and_equal_those_of_a_job_that_saves_all() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --archive archive");
    let keys = format!("{LOSSY} --set save.every=5 --set save.keep_every=7");
    let records = workspace.run(&format!("submit job.toml --id sparse {keys} --dir pool"));
    assert_eq!(digests(&records), workspace.solo_digests(LOSSY));
    let saves = records.chunk_by(|one, next| one["saved_at"] == next["saved_at"]);
    assert_eq!(saves.map(|run| run.last().unwrap()["step"].clone()).collect::<Vec<Value>>(), [5, 7, 10, 12]);
    assert_eq!(workspace.run("drops sparse --dir pool"), workspace.run("drops small --dir solo"));
    assert!(workspace.ask("status sparse")["recent"]["tokens_per_second"].as_f64().unwrap() > 0.0);

    workspace.ask("export sparse kept --step 7");
    assert!(workspace.try_run("export sparse skipped --step 11 --dir pool").stderr.contains("not kept"));
    workspace.ask("archive sparse");
    workspace.ask("restore sparse --id again");
    for job in ["sparse", "again"] {
        assert_eq!(workspace.ask(&format!("verify {job}"))["recomputed"], true);
    }
}

#[test]
fn the_interval_may_change_between_pauses_kills_and_the_loss_of_the_store() {
    let workspace = Workspace::new();
    let keys = format!("{LOSSY} --set steps=300000");
    workspace.run("cluster up --dir pool --hosts 3");
    let mut saved = 0;
    // The longest is more than the leader is sent at once.
    for (every, victim) in [(7, "h0"), (150, "h1"), (1, "h2"), (10, "h0")] {
        workspace.ask(&format!("submit job.toml --no-wait --id long {keys} --set save.every={every}"));
        workspace.ask("resume long");
        for kill in [true, false] {
            saved = workspace.saved_step("long");
            wait_until("a saved step", || workspace.saved_step("long") > saved);
            if kill {
                let victim = workspace.process("pool", victim);
                victim.kill();
                workspace.successor("pool", &victim);
            }
        }
        let mut shown = BTreeSet::new();
        for count in [1, 2] {
            wait_until("a step that the interval selects", || {
                shown.insert(workspace.saved_step("long"));
                shown.iter().filter(|step| step.is_multiple_of(every)).count() >= count
            });
        }
        let records = workspace.run("steps long --dir pool");
        let hosts = |step: u64| {
            Vec::from_iter(records[step as usize - 1]["layers"][0]["host_load"].as_object().unwrap().keys())
        };
        for step in shown.into_iter().filter(|step| !step.is_multiple_of(every)) {
            assert_ne!(hosts(step), hosts(step + 1), "step {step} was saved although no host joined");
        }
        saved = workspace.ask("pause long")["saved_step"].as_u64().unwrap();
        assert_eq!(workspace.run("steps long --dir pool").len() as u64, saved);
    }
    workspace.ask("resume long");
    wait_until("a saved step", || workspace.saved_step("long") > saved);
    let (shown, store) = (workspace.run("steps long --dir pool"), workspace.process("pool", "s0").dir);
    // A server that can still act would have the finished steps saved.
    signal(workspace.process("pool", "s0").pid, Signal::STOP);
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(&store).unwrap();

    let rebuilt = workspace.run("steps long --dir pool");
    assert!(rebuilt.starts_with(&shown) && rebuilt.len().is_multiple_of(10));
    assert_eq!(workspace.ask("verify long")["recomputed"], true);

    // An ordinary stop may save a step that the interval does not select.
    workspace.run("cluster up --dir pool --hosts 3");
    wait_until("a saved step", || workspace.saved_step("long") > rebuilt.len() as u64);
    let shown = workspace.run("steps long --dir pool");
    assert!(shown.starts_with(&rebuilt));
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(store).unwrap();
    let rebuilt = workspace.run("steps long --dir pool");
    assert!(rebuilt.starts_with(&shown));
    assert_eq!(workspace.ask("verify long")["recomputed"], true);
    let (_run, solo) = workspace.start(&format!("run job.toml --dir solo --hosts 1 {keys}"));
    assert_eq!(digests(&rebuilt), digests(&solo.take(rebuilt.len()).collect::<Vec<_>>()));
}

#[test]
fn a_dry_run_advises_an_interval_only_where_saving_is_dear() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let advises = |keys| {
        workspace
            .try_run(&format!("submit job.toml --dry-run --thread-gflops 120 {keys} --dir pool"))
            .stdout
            .contains("save.every")
    };
    assert!(advises("--set model.experts=512"));
    assert!(!advises("--set tokens_per_step=262144"));
}
