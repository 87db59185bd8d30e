//! Unfinished jobs that earlier commits saved. Each `tests/saved_by_*/README.md` says how its job was made.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;

use crate::fork::suggested_fork;
use crate::support::{Workspace, wait_until};

/// The saved files name this folder, and their hashes cover the name.
const DATA: &str = "/tmp/trimtab-ea8e7e9-data";

fn fixture(commit: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/saved_by_{commit}"))
}

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().flatten() {
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if from.is_dir() {
            copy_folder(&from, &to);
        } else {
            fs::copy(from, to).unwrap();
        }
    }
}

/// Returns the workspace, whose `run` folder has the job, and the job's saved step.
fn with_the_old_job(commit: &str) -> (Workspace, u64) {
    let staged = tempfile::tempdir_in("/tmp").unwrap();
    copy_folder(&fixture("ea8e7e9").join("data"), &staged.path().join("data"));
    // This fails if another test has put the same data there.
    let _ = fs::rename(staged.path().join("data"), DATA);
    let workspace = Workspace::new();
    copy_folder(&fixture(commit), &workspace.path("old"));
    fs::rename(workspace.path("old/run"), workspace.path("run")).unwrap();
    let then: serde_json::Value =
        serde_json::from_slice(&fs::read(workspace.path("old/status.json")).unwrap()).unwrap();
    let now = workspace.run("queue --dir run");
    ["id", "name", "saved_step", "digest"].iter().for_each(|key| assert_eq!(now[0][key], then[key]));
    (workspace, then["saved_step"].as_u64().unwrap())
}

fn assert_exports_the_old_weights(workspace: &Workspace, job: &str, step: u64) {
    workspace.run(&format!("export {job} exported-{job} --dir run --step {step}"));
    let [then, now] = ["old".into(), format!("exported-{job}")]
        .map(|folder: String| fs::read(workspace.path(&folder).join("model.safetensors")).unwrap());
    assert!(then == now);
}

#[test]
fn it_is_listed_verified_and_exported_but_never_resumed() {
    let (workspace, step) = with_the_old_job("e16754d");
    assert_eq!(workspace.run("steps old --dir run").len() as u64, step);
    let verified = &workspace.run("verify old --dir run")[0];
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(false)));
    assert!(verified["drops"].as_u64() > Some(0));
    assert_eq!(verified["drops"], workspace.run("drops old --dir run").len());
    assert_exports_the_old_weights(&workspace, "old", step);

    workspace.run("cluster up --dir run --hosts 1");
    let status = || workspace.run("status old --dir run").remove(0);
    wait_until("it to stall", || {
        status()["reason"].as_str().is_some_and(|why| why.contains("`trimtab fork run-"))
    });
    assert_eq!((&status()["state"], &status()["saved_step"]), (&json!("stalled"), &json!(step)));
}

#[test]
fn a_fork_carries_it_over_to_this_version() {
    let (workspace, step) = with_the_old_job("e16754d");
    let last = step + 4;
    let command = suggested_fork(&workspace, &format!("run old/job.toml --dir run --set steps={last}"));
    let records = workspace.run(&format!("{command} --set save.keep_every=1"));
    assert_eq!(records[..step as usize], workspace.run("steps old --dir run"));
    let loss = |step: u64| records[step as usize - 1]["loss"].as_f64().unwrap();
    assert!(loss(last) < loss(step) && loss(step + 1) < loss(1));
    assert_exports_the_old_weights(&workspace, "old-fork1", step);
    let verified = &workspace.run("verify old-fork1 --dir run")[0];
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(true)));
}

#[test]
fn a_job_of_the_last_arithmetic_is_exported_and_forked_from_its_gradient_log_but_never_resumed() {
    let (workspace, step) = with_the_old_job("4fcd48e_with_log");
    assert_eq!(workspace.run("steps old --dir run").len() as u64, step);
    let verified = &workspace.run("verify old --dir run")[0];
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(false)));
    assert_exports_the_old_weights(&workspace, "old", step);

    let refused = workspace.try_run("run old/job.toml --dir run");
    assert!(refused.stderr.contains("was saved with arithmetic version 5"), "{refused:?}");
    let command = suggested_fork(&workspace, &format!("run old/job.toml --dir run --set steps={}", step + 4));
    let records = workspace.run(&format!("{command} --set save.keep_every=1"));
    assert_eq!(records[..step as usize], workspace.run("steps old --dir run"));
    assert_exports_the_old_weights(&workspace, "old-fork1", step);
    let verified = &workspace.run("verify old-fork1 --dir run")[0];
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(true)));
}

#[test]
fn a_format_that_is_no_longer_read_names_the_commit_that_reads_it_and_keeps_its_files() {
    let (workspace, _) = with_the_old_job("ea8e7e9");
    workspace.run("cluster up --dir run --hosts 1");
    let names_the_commit = |text: &str| text.contains("commit a3b4286 can export");
    for command in ["export old exported", "fork old"] {
        let ended = workspace.try_run(&format!("{command} --dir run"));
        assert!(names_the_commit(&ended.stderr), "{ended:?}");
    }
    wait_until("it to stall", || {
        workspace.run("status old --dir run")[0]["reason"].as_str().is_some_and(names_the_commit)
    });
    workspace.run("submit job.toml --hosts 1 --set save.copies=1 --dir run");
    workspace.run("cluster down --dir run");
    let names = |run: PathBuf| -> Vec<String> {
        let files = fs::read_dir(run.join("hosts/h0")).unwrap().flatten();
        files.map(|file| file.file_name().into_string().unwrap()).collect()
    };
    let now = names(workspace.path("run"));
    // The register and the submission are written again, as for any job.
    for name in names(fixture("ea8e7e9").join("run")) {
        assert!(
            name.ends_with(".register") || name.ends_with(".card") || now.contains(&name),
            "{name} is gone"
        );
    }
    let is_its_submission = |name: &&String| name.starts_with("run-") && name.ends_with(".card");
    let submission = workspace.path("run/hosts/h0").join(now.iter().find(is_its_submission).unwrap());
    assert!(fs::read_to_string(submission).unwrap().contains(r"\nwaves = 2\n"));
}

/// Every key that a saved job can have under `path`. They are found in the refusal of one that it cannot have.
fn keys_under(path: &[&str]) -> Vec<String> {
    let fields = |unknown: serde_json::Value| {
        let file = path.iter().rev().fold(unknown, |value, key| json!({ *key: value }));
        let refusal = serde_json::from_value::<trimtab_job::JobSpec>(file).err()?.to_string();
        let known = refusal.strip_prefix("unknown field `?`")?.split('`').skip(1).step_by(2);
        Some(Vec::from_iter(known.map(str::to_owned)))
    };
    match fields(json!({"?": 0})) {
        Some(fields) => fields.iter().flat_map(|field| keys_under(&[path, &[field]].concat())).collect(),
        None => match fields(json!([{"?": 0}])) {
            Some(fields) => fields.iter().map(|field| format!("{}.{field}", path.join("."))).collect(),
            None => vec![path.join(".")],
        },
    }
}

/// A process drops the connection on which it gets a job with a key that it does not know.
#[test]
fn a_job_key_that_the_last_release_cannot_read_comes_with_a_later_protocol() {
    let mut first_protocols = std::collections::BTreeMap::new();
    for line in include_str!("job_keys.txt").lines().filter(|line| !line.starts_with('#')) {
        let (protocol, keys) = line.split_once(':').unwrap();
        first_protocols.extend(keys.split_whitespace().map(|key| (key, protocol.parse::<u32>().unwrap())));
    }
    let keys = keys_under(&[]);
    for key in &keys {
        let first = first_protocols.remove(key.as_str());
        assert!(
            first.is_some_and(|first| first <= trimtab_net::PROTOCOL_VERSION),
            "list `{key}` in job_keys.txt, and raise PROTOCOL_VERSION if it has been released; all keys: {keys:?}"
        );
    }
    assert!(first_protocols.is_empty(), "these keys were not found: {first_protocols:?}");
}
