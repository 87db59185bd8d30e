//! A loss spike is shown, and can be rolled back or kept out of the weights.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;
use trimtab_checkpoint::files::{FileId, Kind};

use crate::support::{Workspace, digests, wait_for, wait_until};

const ON_JUNK: &str =
    "--set data.path=junk --set data.order=sequential --set steps=160 --set tokens_per_step=256";

/// Its data counts round and round, but for some junk that about step 130 reaches.
fn workspace_with_junk() -> Workspace {
    let workspace = Workspace::new();
    let mut writer = trimtab_data::DatasetWriter::create(&workspace.path("junk"), 64, b"{}").unwrap();
    let token = |at: u32| {
        let noise = u32::from(blake3::hash(&at.to_le_bytes()).as_bytes()[0]);
        if (34_000..34_700).contains(&at) { noise % 64 } else { at % 8 * 2 + noise % 2 }
    };
    writer.add_source("text", [Ok((0..60_000).map(token).collect())]).unwrap();
    writer.finish().unwrap();
    workspace
}

/// A report lacks its figures while the hosts are slow.
fn report(workspace: &Workspace, job: &str) -> Value {
    wait_for("recent figures", || {
        Some(workspace.ask(&format!("status {job}"))).filter(|it| it["recent"].is_object())
    })
}

fn steps_with_manifests(workspace: &Workspace, job: &str) -> BTreeSet<u64> {
    let disks = fs::read_dir(workspace.path("pool/hosts")).unwrap().flatten();
    let files = disks.filter_map(|disk| fs::read_dir(disk.path()).ok()).flatten().flatten();
    let names = files.filter_map(|file| FileId::parse(file.file_name().to_str()?));
    names.filter(|it| it.job.as_str() == job && it.kind == Kind::Manifest).map(|it| it.step).collect()
}

#[test]
fn the_command_that_is_printed_after_a_spike_works() {
    let workspace = workspace_with_junk();
    let ended = workspace.try_run(&format!("run job.toml {ON_JUNK} --hosts 1 --dir pool"));
    let (_, command) = ended.stderr.rsplit_once("To go back: trimtab ").unwrap();
    let command = command.lines().next().unwrap();
    assert!(workspace.ask("status small")["warnings"].to_string().contains(command));
    assert_eq!(workspace.run(&command.replace(", ", ",").replace('\'', "")).len(), 160);
}

#[test]
fn a_spike_is_shown_and_a_fork_of_the_step_that_was_kept_passes_over_its_batches() {
    let workspace = workspace_with_junk();
    workspace.run("cluster up --dir pool --hosts 3 --archive archive");
    let (_submit, mut records) = workspace
        .start(&format!("submit job.toml --id first {ON_JUNK} --set save.snapshot_every=4 --dir pool"));
    records.find(|record| record["step"] == 105).unwrap();
    workspace.process("pool", "h0").kill();
    assert_eq!(records.last().unwrap()["step"], 160);

    let status = report(&workspace, "first");
    let spike = &status["recent"]["spike"];
    let (first_step, last_step) = (spike["first_step"].as_u64().unwrap(), &spike["last_step"]);
    assert!((120..140).contains(&first_step) && spike["kept_step"] == 100, "{spike}");
    let skip = format!("data.skip_steps=[[{first_step}, {last_step}]]");
    assert!(
        status["warnings"].to_string().contains(&format!("trimtab fork first --step 100 --set '{skip}'"))
    );
    assert!(
        workspace
            .run("logs first --dir pool")
            .iter()
            .any(|line| line.to_string().contains("the loss spiked"))
    );
    wait_until("the other steps to go", || {
        steps_with_manifests(&workspace, "first") == [100, 159, 160].into()
    });

    let parent = workspace.run("steps first --dir pool");
    let fork = workspace
        .run(&format!("fork first --id second --step 100 --set {} --dir pool", skip.replace(' ', "")));
    let shared = digests(&fork).iter().zip(digests(&parent)).take_while(|(ours, its)| *ours == its).count();
    assert_eq!(shared as u64, first_step - 1);
    assert_eq!(fork[159]["spike"], Value::Null);
    assert_eq!(workspace.ask("verify second")["recomputed"], true);

    workspace.ask("archive first");
    workspace.ask("restore first --id restored");
    assert_eq!(report(&workspace, "restored")["recent"]["spike"]["kept_step"], Value::Null);
    assert_eq!(workspace.ask("verify restored")["recomputed"], true);

    let without = workspace.run(&format!("submit job.toml {ON_JUNK} --set save.rollback_share=0 --dir pool"));
    assert_eq!((digests(&without), &without[159]["spike"]["kept_step"]), (digests(&parent), &Value::Null));
}

#[test]
fn outliers_make_no_update_whatever_the_hosts_and_the_faults() {
    let workspace = workspace_with_junk();
    let keys = format!("{ON_JUNK} --set spikes.skip_above=6");
    let solo = workspace.run(&format!("run job.toml --dir solo --hosts 1 {keys}"));
    let skipped = Vec::from_iter((1..=160).filter(|step| solo[step - 1]["update_skipped"] == true));
    let (first, last) = (skipped[0], skipped[skipped.len() - 1]);
    assert!((120..140).contains(&first) && (3..=4).contains(&skipped.len()), "{skipped:?}");

    // Each fork starts from saved figures, and the last of them ends with a skipped step, which its log must replay.
    workspace.run("cluster up --dir pool --hosts 3");
    let saving = format!("--set save.snapshot_every=8 --set save.keep_every={}", first - 1);
    let (_submit, mut records) =
        workspace.start(&format!("submit job.toml --id whole {keys} {saving} --dir pool"));
    records.find(|record| record["step"] == first - 10).unwrap();
    workspace.process("pool", "h1").kill();
    assert_eq!(records.last().unwrap()["digest"], solo[159]["digest"]);
    let again = format!("fork whole --id again --step {} --set save.keep_every={last} --dir pool", first - 1);
    assert_eq!(digests(&workspace.run(&again)), digests(&solo));
    workspace.run(&format!("fork whole --id short --step {} --set steps={last} --dir pool", first - 1));
    assert_eq!(workspace.ask("verify short")["recomputed"], true);

    let weights = |line: String, folder: &str| {
        workspace.ask(&line);
        let bytes = fs::read(workspace.path(folder).join("model.safetensors")).unwrap();
        // The two layers' biases come last, and go on balancing.
        bytes[..bytes.len() - 2 * 7 * size_of::<f32>()].to_vec()
    };
    let before = weights(format!("export whole before --step {}", first - 1), "before");
    assert!(before == weights(format!("export again after --step {last}"), "after"));
}
