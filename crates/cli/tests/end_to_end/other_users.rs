//! What one user leaves in a pool cannot mislead or expose another.

use std::fs;
use std::os::unix::fs::symlink;

use crate::security::{add_user, claim_id};
use crate::support::{Workspace, wait_for};

#[test]
fn a_name_stays_its_owners_when_another_user_takes_it_as_an_id() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root data");
    let [ada, bo] = ["ada", "bo"].map(|name| add_user(&workspace, name));
    claim_id(&mut workspace, &ada);
    workspace.run("submit job.toml --id adas --no-wait");
    claim_id(&mut workspace, &bo);
    workspace.run("submit job.toml --id small --set name=other --no-wait");
    assert_eq!(workspace.run("status small")[0]["user"], "bo");
    claim_id(&mut workspace, &ada);
    assert_eq!(workspace.run("status small")[0]["id"], "adas");
    assert_eq!(workspace.run("steps small --follow").len(), 12);
}

#[test]
fn weights_that_an_earlier_version_exported_for_one_job_are_not_for_another() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --id first --dir pool");
    workspace.run("export first data/.trimtab-init/first --dir pool");
    symlink(workspace.path("data/.trimtab-init/first"), workspace.path("link")).unwrap();
    for path in ["data/.trimtab-init/first", "link"] {
        let theft = workspace.try_run(&format!("submit job.toml --set init.path={path} --dir pool"));
        assert!(theft.stderr.contains("weights of another job"), "{theft:?}");
    }
}

#[test]
fn a_reason_cannot_send_codes_to_a_terminal_or_forge_a_row() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let folder = workspace.path("x\u{1b}[2J\u{9b}31m\nforged");
    fs::rename(workspace.path("data"), &folder).unwrap();
    symlink(&folder, workspace.path("data")).unwrap();
    workspace.run("submit job.toml --id odd --no-wait --set steps=1000000 --dir pool");
    workspace.run("pause odd --dir pool");
    fs::remove_dir_all(&folder).unwrap();
    workspace.run("resume odd --dir pool");

    let queue = || Some(workspace.try_run("queue --dir pool").stdout).filter(|text| text.contains("[2J"));
    let queue = wait_for("the reason to name the folder", queue);
    assert!(!queue.lines().any(|line| line.trim_start().starts_with("forged")), "{queue:?}");
    let others = ["queue --json", "status odd", "logs odd", "hosts"];
    let others = others.map(|line| workspace.try_run(&format!("{line} --dir pool")));
    for text in others.iter().flat_map(|ended| [&ended.stdout, &ended.stderr]).chain([&queue]) {
        assert!(!text.contains(['\u{1b}', '\u{9b}']), "{text:?}");
    }
}
