//! A step that was saved as a gradient log can be used like one that was saved whole.

use std::fs;
use std::path::PathBuf;

use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;

use crate::support::{Workspace, digests, wait_until};

const LOGGED: &str = "--set save.snapshot_every=4";

fn files(workspace: &Workspace, folder: &str, prefix: &str, kind: &str) -> Vec<PathBuf> {
    let folders =
        fs::read_dir(workspace.path(folder)).unwrap().flatten().filter_map(|it| fs::read_dir(it.path()).ok());
    let is_wanted = |name: &str| name.starts_with(prefix) && name.ends_with(kind);
    let wanted = folders.flatten().flatten().filter(|file| is_wanted(&file.file_name().to_string_lossy()));
    wanted.map(|file| file.path()).collect()
}

#[test]
fn a_log_changes_no_digest_with_either_optimizer_or_with_skipped_steps() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3");
    for (id, keys, saving) in [
        ("adamw", "", "--set save.every=2"),
        ("muon", "--set optimizer.kind=\"muon\"", "--set save.copies=3"),
    ] {
        let records =
            workspace.run(&format!("submit job.toml --id {id} {keys} {LOGGED} {saving} --dir pool"));
        assert!(!files(&workspace, "pool/hosts", id, ".gradients").is_empty());
        assert_eq!(
            digests(&records),
            digests(&workspace.run(&format!("run job.toml --dir {id} --hosts 1 {keys}")))
        );
        assert_eq!(workspace.ask(&format!("verify {id}"))["recomputed"], true);
    }
}

#[test]
fn a_running_job_is_exported_and_archived_by_replay_and_a_paused_one_is_stored_whole() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3 --archive archive");
    workspace.ask(&format!("submit job.toml --no-wait --id long --set steps=300000 {LOGGED}"));
    wait_until("a full log", || workspace.saved_step("long") > 5);
    workspace.ask("export long early");
    workspace.ask("archive long");
    assert_eq!(files(&workspace, "archive/long", "", ".gradients"), [] as [PathBuf; 0]);
    let again = workspace.ask("restore long --id again");
    assert_eq!(workspace.ask("verify again")["recomputed"], true);
    let records = workspace.run("steps long --dir pool");
    assert_eq!(again["digest"], records[again["saved_step"].as_u64().unwrap() as usize - 1]["digest"]);

    let step = workspace.ask("pause long")["saved_step"].as_u64().unwrap();
    workspace.ask("export long replayed");
    assert_eq!(workspace.ask("verify long")["recomputed"], true);
    let has_whole_forms = || {
        let on_disks = files(&workspace, "pool/hosts", "long", "");
        let read = |path: &PathBuf| {
            File::checked(&FileId::parse(path.file_name()?.to_str()?)?, fs::read(path).ok()?.into())
        };
        let manifest =
            read(&files(&workspace, "pool/hosts", &format!("long.{step:09}."), ".manifest")[0]).unwrap();
        let forms = Manifest::from_file(&manifest).unwrap().whole_forms(manifest.id());
        let copies = |name: String| on_disks.iter().filter(|path| path.ends_with(&name)).count();
        !forms.is_empty() && forms.iter().all(|form| copies(form.file.to_string()) >= 2)
    };
    wait_until("the paused step to be stored whole", has_whole_forms);
    files(&workspace, "pool/hosts", "long", ".gradients").iter().for_each(|log| drop(fs::remove_file(log)));
    workspace.ask("export long whole");
    let weights = |folder: &str| fs::read(workspace.path(folder).join("model.safetensors")).unwrap();
    assert!(weights("whole") == weights("replayed"));

    workspace.ask("resume long");
    wait_until("more steps", || workspace.saved_step("long") > step + 5);
    workspace.ask("pause long");
    let records = workspace.run("steps long --dir pool");
    let (_run, solo) = workspace.start("run job.toml --dir solo --hosts 1 --set steps=300000");
    assert_eq!(digests(&records), digests(&solo.take(records.len()).collect::<Vec<_>>()));
}
