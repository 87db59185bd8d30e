//! Servers write only to a place that `archive init` has made an archive, and read those of earlier releases as they are.

use std::fs;

use serde_json::Value;

use crate::archive::{archive_kept_steps, archived_file, assert_refused, files, has_index, indices};
use crate::support::{Workspace, wait_until};

const UP: &str = "cluster up --dir pool --hosts 2 --archive archive";

#[test]
fn nothing_is_written_into_a_bare_mount_point_until_it_is_made_an_archive() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.path("archive")).unwrap();
    let started = workspace.try_run(UP);
    assert!(started.status == Some(0) && started.stderr.contains("archive init"), "{started:?}");
    workspace.run("submit job.toml --id j --dir pool");
    for command in ["archive j", "delete j", "restore j --id again", "archive prune", "archive prune archive"]
    {
        assert_refused(&workspace, &format!("{command} --dir pool"), "may not be mounted");
    }
    let log = || fs::read_to_string(workspace.path("pool/logs/s0.log")).unwrap();
    wait_until("the server's own attempt", || log().contains("not archived"));
    assert_eq!(fs::read_dir(workspace.path("archive")).unwrap().count(), 0);

    assert_eq!(workspace.run("archive init archive")[0]["created"], true);
    assert_eq!(workspace.run("archive --dir pool j")[0]["step"], 12);
    assert_eq!(workspace.run("archive init archive")[0]["created"], false);
    assert!(has_index(&workspace, "j", 12));

    // It is unmounted under the running server.
    workspace.run("submit job.toml --id k --dir pool");
    workspace.ask("archive k");
    fs::rename(workspace.path("archive"), workspace.path("volume")).unwrap();
    assert_refused(&workspace, "archive k --dir pool", "may not be mounted");
    workspace.run("cluster down --dir pool");
    workspace.run(UP);
    assert_refused(&workspace, "archive k --dir pool", "may not be mounted");
    assert!(!workspace.path("archive").exists());
}

#[test]
fn an_archive_of_a_later_format_and_a_wrong_place_are_refused() {
    let workspace = Workspace::new();
    archive_kept_steps(&workspace);
    fs::write(workspace.path("archive/.trimtab-archive/format-3"), "").unwrap();
    for command in
        ["archive done", "restore done --id again", "archive prune archive", "archive init archive"]
    {
        assert_refused(&workspace, &format!("{command} --dir pool"), "format 3");
    }
    assert_refused(&workspace, "archive init job.toml", "job.toml");
    assert_refused(&workspace, "archive init other://place", "give a folder");
}

#[test]
fn a_server_raises_the_format_before_it_writes_and_a_reader_does_not() {
    let workspace = Workspace::new();
    archive_kept_steps(&workspace);
    workspace.run("cluster down --dir pool");
    let [earlier, ours] =
        [1, 2].map(|format| workspace.path(&format!("archive/.trimtab-archive/format-{format}")));
    fs::rename(&ours, earlier).unwrap();
    workspace.run("archive prune archive");
    assert!(!ours.exists());
    workspace.run(UP);
    workspace.ask("submit job.toml --id later");
    workspace.ask("archive later");
    assert!(ours.exists());
}

/// Leaves the job `done` as the oldest releases did, with one index and no marker.
fn archive_without_a_format(workspace: &Workspace) -> Vec<Value> {
    let records = archive_kept_steps(workspace);
    workspace.run("cluster down --dir pool");
    let mut index: Value =
        serde_json::from_slice(&fs::read(&indices(workspace, "done")[0]).unwrap()).unwrap();
    index.as_object_mut().unwrap().remove("pool").unwrap();
    fs::write(workspace.path("archive/done/000000012.json"), index.to_string()).unwrap();
    for folder in ["pool", "archive/done/indices", "archive/.trimtab-archive"] {
        fs::remove_dir_all(workspace.path(folder)).unwrap();
    }
    workspace.run(UP);
    records
}

#[test]
fn an_earlier_releases_archive_is_read_unchanged_and_init_adds_copies_of_its_index() {
    let workspace = Workspace::new();
    let records = archive_without_a_format(&workspace);
    let (shard, spares) = (archived_file(&workspace, 6, "shard"), workspace.path("archive/done/spares"));
    fs::create_dir(&spares).unwrap();
    fs::rename(&shard, spares.join(shard.file_name().unwrap())).unwrap();
    let before = files(&workspace, "archive");
    workspace.ask("restore done --id first");
    assert_eq!(workspace.run("steps first --dir pool"), records);
    assert_eq!(files(&workspace, "archive"), before);

    workspace.run("archive init archive");
    workspace.run("archive prune archive");
    assert!(files(&workspace, "archive").is_superset(&before));
    fs::write(workspace.path("archive/done/000000012.json"), [0; 4096]).unwrap();
    workspace.ask("restore done --id second");
    assert_eq!(workspace.run("steps second --dir pool"), records);
}

#[test]
fn an_earlier_releases_archive_whose_index_is_damaged_can_be_restored() {
    let workspace = Workspace::new();
    let records = archive_without_a_format(&workspace);
    fs::write(workspace.path("archive/done/000000012.json"), [0; 4096]).unwrap();
    let restore = "restore done --id again --dir pool";
    assert_refused(&workspace, &format!("{restore} --skip-damaged"), "--job-file");
    assert_refused(&workspace, &format!("{restore} --job-file job.toml --set seed=2"), "of that job file");
    for _ in 0..2 {
        workspace.run(&format!("{restore} --job-file job.toml"));
    }
    assert_eq!(workspace.run("steps again --dir pool"), records);
    assert_eq!(workspace.ask("export again kept --step 6")["step"], 6);

    // A pool that trains the job again gives it a new index.
    workspace.run("archive init archive");
    workspace.run("submit job.toml --id done --dir pool");
    workspace.ask("archive done");
    assert_eq!(workspace.ask("restore done --id third")["digest"], records[11]["digest"]);
}
