//! Unfinished jobs that earlier commits saved. Each `tests/saved_by_*/README.md` says how its job was made.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

use crate::fork::suggested_fork;
use crate::support::{Workspace, digests, wait_until};

/// The saved files name this folder, and their hashes cover the name.
const DATA: &str = "/tmp/trimtab-ea8e7e9-data";
const FORMATS_2_AND_3: [&str; 2] = ["ea8e7e9", "e16754d"];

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
    FORMATS_2_AND_3.into_iter().for_each(read_without_resuming);
}

fn read_without_resuming(commit: &str) {
    let (workspace, step) = with_the_old_job(commit);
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
    FORMATS_2_AND_3.into_iter().for_each(fork_to_this_version);
}

fn fork_to_this_version(commit: &str) {
    let (workspace, step) = with_the_old_job(commit);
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

/// The weights and each of their two moments end to end, and the controllers, of every manifest of `step` on the host `h0`.
fn states_at(workspace: &Workspace, step: u64) -> Vec<(usize, [Vec<u8>; 4])> {
    let disk = workspace.path("run/hosts/h0");
    let read = |id: &FileId| File::checked(id, fs::read(disk.join(id.to_string())).unwrap().into()).unwrap();
    let state = |id: FileId| {
        let sources = Manifest::from_file(&read(&id)).unwrap().sources(|_| true, |_| Vec::new());
        let mut vectors: [Vec<u8>; 4] = Default::default();
        for (index, source) in sources.iter().enumerate() {
            let (shard, range) = (read(&source.snapshot.file), &source.snapshot.range);
            let chunk = &shard.bytes()[range.start as usize..range.end as usize];
            let into = if index < sources.len() - 2 { &mut vectors[..3] } else { &mut vectors[3..] };
            chunk.chunks(chunk.len() / into.len()).zip(into).for_each(|(run, vector)| vector.extend(run));
        }
        (sources.len(), vectors)
    };
    let ids = fs::read_dir(&disk).unwrap().flatten().filter_map(|it| FileId::parse(it.file_name().to_str()?));
    ids.filter(|id| id.kind == Kind::Manifest && id.step == step).map(state).collect()
}

#[test]
fn every_weight_and_moment_of_flat_chunks_reaches_its_place_in_a_fork() {
    let (workspace, step) = with_the_old_job("ea8e7e9_wide");
    assert_exports_the_old_weights(&workspace, "old", step);
    workspace.run(&format!("fork old --set steps={} --dir run", step + 1));
    assert_exports_the_old_weights(&workspace, "old-fork1", step);
    let [(chunks, state), (other_chunks, other_state)] = states_at(&workspace, step).try_into().unwrap();
    assert!(chunks != other_chunks && state == other_state);
    let verified = &workspace.run("verify old-fork1 --dir run")[0];
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(true)));
}

#[test]
fn a_step_of_format_2_passes_through_an_archive() {
    let (workspace, step) = with_the_old_job("ea8e7e9_wide");
    workspace.run("archive init archive");
    workspace.run("cluster up --dir run --hosts 2 --archive archive");
    workspace.run("archive old --dir run");
    workspace.run("cluster down --dir run");
    fs::remove_dir_all(workspace.path("run")).unwrap();
    workspace.run("cluster up --dir run --hosts 2 --archive archive");
    workspace.run("restore run-c7c66ae7b9 --dir run");
    assert_exports_the_old_weights(&workspace, "old", step);
}

#[test]
fn conversations_of_format_2_give_the_same_step_again() {
    let workspace = Workspace::new();
    copy_folder(&fixture("14289529_on_chat"), &workspace.path("old"));
    let (then, data) = (workspace.run("steps old --dir old/run"), workspace.path("old/data"));
    let now = workspace.run(&format!("fork old --step 3 --set data.path={} --dir old/run", data.display()));
    assert_eq!((digests(&now), then.len()), (digests(&then), 4));
}

#[test]
fn a_data_set_or_a_manifest_of_a_later_format_is_refused() {
    let workspace = Workspace::new();
    let file = workspace.path("data/dataset.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&fs::read(&file).unwrap()).unwrap();
    manifest["format"] = 99.into();
    fs::write(file, manifest.to_string()).unwrap();
    let ended = workspace.try_run("run job.toml --dir run");
    assert!(ended.status == Some(2) && ended.stderr.contains("has format 99"), "{ended:?}");

    let step = Manifest::before_first_step(0, blake3::hash(b"")).to_file("j".parse().unwrap(), 1);
    let later =
        File::new(step.id().job.clone(), 0, 1, Kind::Manifest, [&[99], &step.bytes()[1..]].concat().into());
    assert!(Manifest::from_file(&step).is_ok());
    assert!(Manifest::from_file(&later).unwrap_err().to_string().contains("use the version that wrote it"));
}

#[test]
fn a_migration_that_was_interrupted_is_finished_by_the_next_start_and_never_repeated() {
    let (workspace, step) = with_the_old_job("ea8e7e9_wide");
    let path = |name: &str| workspace.path("run").join(name);
    for folder in ["control", "hosts/h0", "hosts/h1", "servers/s0"] {
        assert!(path(folder).join("_format-2").exists() && !path(folder).join("_format-0").exists());
    }
    // It had got as far as the first disk.
    workspace.run("cluster down --dir run");
    fs::rename(path("control/_format-2"), path("control/_format-0")).unwrap();
    fs::remove_file(path("hosts/h1/_identity")).unwrap();
    assert_exports_the_old_weights(&workspace, "old", step);
    assert!(path("control/_format-2").exists() && path("hosts/h1/_identity").exists());

    workspace.run("cluster down --dir run");
    fs::remove_file(path("hosts/h1/_identity")).unwrap();
    let ended = workspace.try_run("cluster up --dir run --hosts 2");
    assert!(ended.stderr.contains("--former-pool none") && !path("hosts/h1/_identity").exists(), "{ended:?}");
}

#[test]
fn a_dry_run_does_not_migrate_a_stopped_pool() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("cluster down --dir pool");
    let [earlier, ours] = [1, 2].map(|format| workspace.path(&format!("pool/control/_format-{format}")));
    fs::rename(&ours, &earlier).unwrap();
    let lines = ["submit job.toml --dry-run --dir pool", "archive prune --dry-run --dir pool"];
    for line in lines {
        let ended = workspace.try_run(line);
        assert!(ended.status == Some(2) && ended.stderr.contains("an earlier release"), "{ended:?}");
        assert!(earlier.exists() && !ours.exists());
    }
    workspace.run("queue --dir pool");
    lines.into_iter().for_each(|line| drop(workspace.run(line)));
}

#[test]
fn a_pool_keeps_the_files_and_the_retired_keys_of_a_job_that_it_cannot_resume() {
    let (workspace, _) = with_the_old_job("ea8e7e9");
    workspace.run("cluster up --dir run --hosts 1");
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
