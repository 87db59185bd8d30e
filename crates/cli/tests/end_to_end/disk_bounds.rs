//! What the pool counts and admits, against the bytes on real disks.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use serde_json::Value;

use crate::security::{add_user, claim_id};
use crate::support::{Workspace, wait_for, wait_until};

/// What the files of these jobs take on all hosts. A file with several names counts once.
fn bytes_on_disks(workspace: &Workspace, jobs: &[&str]) -> u64 {
    let hosts = workspace.listing("pool").processes.into_iter().filter(|process| process.role == "host");
    let files = hosts.flat_map(|host| walkdir::WalkDir::new(host.dir)).flatten();
    let is_of_a_job = |name: &str| jobs.iter().any(|job| name.starts_with(&format!("{job}.")));
    let files = files.filter(|file| is_of_a_job(&file.file_name().to_string_lossy()));
    let sizes = files.filter_map(|file| file.metadata().ok()).map(|it| (it.ino(), it.len()));
    BTreeMap::from_iter(sizes).into_values().sum()
}

fn bytes(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

#[test]
fn a_user_is_charged_for_equal_files_and_added_copies_but_not_for_links() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 4 --data-root data");
    let ada = add_user(&workspace, "ada");
    claim_id(&mut workspace, &ada);
    let keys = "--hosts 2 --set steps=4 --set save.keep_every=1 --set model.expert_width=256";
    let counted_bytes =
        bytes(&workspace.run(&format!("submit job.toml {keys} --dry-run"))[0]["counted_disk_bytes"]);
    for id in ["a", "b"] {
        workspace.run(&format!("submit job.toml {keys} --id {id}"));
    }
    let job_bytes = bytes_on_disks(&workspace, &["a"]);
    assert!((job_bytes..job_bytes * 11 / 10).contains(&counted_bytes), "{counted_bytes} for {job_bytes}");
    for id in ["c", "d"] {
        workspace.run(&format!("fork id:a --id {id} --set steps=6"));
    }
    let taken_bytes = wait_for("the user's true bytes", || {
        let shown_bytes = bytes(&workspace.run("user list --dir pool")[1]["disk_bytes"]);
        let taken_bytes = bytes_on_disks(&workspace, &["a", "b", "c", "d"]);
        (shown_bytes.abs_diff(taken_bytes) < job_bytes / 20).then_some(taken_bytes)
    });

    let cap_gib = (taken_bytes + job_bytes * 3 / 4) as f64 / f64::from(1 << 30);
    workspace.run(&format!("user set ada --max-disk-gib {cap_gib} --dir pool"));
    let with_copies = |id: &str, copies: usize| {
        workspace.try_run(&format!("submit job.toml {keys} --id {id} --set save.copies={copies} --no-wait"))
    };
    assert!(with_copies("b", 4).stderr.contains("--max-disk-gib"));
    assert_eq!(with_copies("b", 3).status, Some(0));
    assert!(with_copies("a", 3).stderr.contains("--max-disk-gib"));
}

#[test]
fn a_job_ends_on_the_least_disks_that_admit_it_and_its_room_is_free_once_it_is_deleted() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    let keys = "--hosts 2 --set steps=7 --set save.snapshot_every=2 --set model.hidden=64 --set model.experts=4 \
                --set model.expert_width=1024 --set tokens_per_step=64";
    let needed_bytes =
        bytes(&workspace.ask(&format!("submit job.toml {keys} --dry-run"))["wanted"]["disk_bytes"]);
    let mib = needed_bytes.div_ceil(1 << 20) + 1;
    let _hosts = ["h0", "h1"].map(|id| {
        let mut host = workspace.process("pool", id);
        host.kill();
        host.argv.push(format!("--disk-mib={mib}"));
        host.start_by_hand(&workspace)
    });
    let free_bytes =
        || workspace.run("hosts --dir pool").into_iter().map(|host| host["disk_free_bytes"].as_u64());
    wait_until("the small disks", || free_bytes().all(|free| free.is_some_and(|free| free <= mib << 20)));
    workspace.ask(&format!("submit job.toml {keys} --id a --no-wait"));
    wait_until("the last step", || workspace.saved_step("a") == 7);

    wait_until("the full disks", || free_bytes().all(|free| free < Some(mib << 19)));
    workspace.run("delete id:a --dir pool");
    workspace.ask(&format!("submit job.toml {keys} --id b --no-wait"));
    wait_until("the last step", || workspace.saved_step("b") == 7);
}
