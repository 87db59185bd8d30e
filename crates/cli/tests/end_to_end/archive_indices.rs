//! A restore gives the union of a job's indices, and a prune takes nothing from that.

use std::fs;
use std::time::{Duration, SystemTime};

use serde_json::json;
use trimtab_checkpoint::files::{File, Kind};

use crate::archive::{
    archive_kept_steps, assert_refused, assert_sound, files, flip_a_bit, indices, pause_after,
};
use crate::support::{Workspace, digests, wait_until};

const UP: &str = "cluster up --dir pool --hosts 2 --archive archive";
/// It drops so much that each host has a drop log of its own.
const DROPS: &str = "--set balance.capacity_factor=0.8 --set balance.overflow=drop";

fn bytes_in(workspace: &Workspace, folder: &str) -> u64 {
    files(workspace, folder).iter().map(|file| file.metadata().unwrap().len()).sum()
}

/// Archives the job `long` at two steps, and returns those.
fn archive_twice(workspace: &Workspace) -> [u64; 2] {
    workspace.run(UP);
    workspace.ask("submit job.toml --id long --no-wait --set steps=20000 --set save.keep_every=0");
    let mut step = 0;
    [(); 2].map(|()| {
        step = pause_after(workspace, "long", step + 3);
        workspace.ask("archive long");
        step
    })
}

#[test]
fn a_pool_that_is_behind_the_archive_or_keeps_fewer_steps_takes_nothing_from_it() {
    let workspace = Workspace::new();
    // The two pools train the same job, and only the second keeps steps.
    let submit = format!("submit job.toml --id twin --no-wait --set steps=20000 {DROPS}");
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.ask(&submit);
    let behind = pause_after(&workspace, "twin", 5);
    workspace.run("cluster up --dir ahead --hosts 3 --archive archive");
    workspace.run(&format!("{submit} --set save.keep_every=4 --dir ahead"));
    wait_until("a later step", || {
        workspace.run("status twin --dir ahead")[0]["saved_step"].as_u64() > Some(behind)
    });
    workspace.run("pause twin --dir ahead");
    let ahead = workspace.run("archive twin --dir ahead")[0]["step"].as_u64().unwrap();
    workspace.run("cluster down --dir ahead");
    let archived =
        Vec::from_iter(files(&workspace, "archive").into_iter().map(|it| (fs::read(&it).unwrap(), it)));

    workspace.run(UP);
    assert_eq!(workspace.ask("archive twin")["step"], behind);
    assert_eq!(workspace.ask("restore twin --id first")["saved_step"], ahead);
    let later = pause_after(&workspace, "twin", ahead);
    workspace.ask("archive twin");
    assert!(archived.iter().all(|(content, file)| fs::read(file).unwrap() == *content));

    workspace.run("archive prune archive");
    for _ in 0..2 {
        assert_eq!(workspace.ask("restore twin --id again")["saved_step"], later);
    }
    assert_eq!(workspace.run("steps again --dir pool"), workspace.run("steps twin --dir pool"));
    assert_sound(&workspace, "again");
    // A fork takes its hash chain and the lengths of its drop logs from the kept step's manifest.
    workspace.ask("fork again --step 4 --id fork --no-wait");
    pause_after(&workspace, "fork", later);
    assert_sound(&workspace, "fork");
    let [ours, forks] =
        ["twin", "fork"].map(|job| digests(&workspace.run(&format!("steps {job} --dir pool"))));
    assert!(forks.starts_with(&ours));
}

#[test]
fn a_job_is_restored_at_a_kept_step_with_its_history_and_trains_on() {
    let workspace = Workspace::new();
    workspace.run(UP);
    let records =
        workspace.run(&format!("submit job.toml --id done --dir pool --set save.keep_every=3 {DROPS}"));
    let drops = workspace.run("drops done --dir pool");
    workspace.ask("archive done");
    workspace.run("archive prune archive");
    assert_refused(&workspace, "restore done --step 6 --dir pool", "--id");
    assert_refused(&workspace, "restore done --step 7 --id early --dir pool", "has step 6 and step 9");
    for _ in 0..2 {
        assert_eq!(workspace.ask("restore done --step 6 --id early")["state"], "paused");
    }
    assert_eq!(workspace.run("steps early --dir pool"), records[..6]);
    assert_sound(&workspace, "early");
    workspace.ask("export early kept --step 3");
    workspace.ask("resume early");
    assert_eq!(digests(&workspace.run("steps early --follow --dir pool")), digests(&records));
    assert_eq!(workspace.run("drops early --dir pool"), drops);
    assert_sound(&workspace, "early");
}

#[test]
fn only_a_prune_deletes_and_it_deletes_what_it_has_announced() {
    let workspace = Workspace::new();
    let [first, later] = archive_twice(&workspace);
    assert_eq!(workspace.ask(&format!("restore long --id first --step {first}"))["saved_step"], first);
    assert_eq!(workspace.ask("verify first")["recomputed"], true);
    let leave = |content: &'static str, suffix: &str, hours: u64| {
        let file = File::new("long".parse().unwrap(), 1, 1, Kind::Shard, content.into());
        let path = workspace.path(&format!("archive/long/files/{}{suffix}", file.id()));
        fs::write(&path, content).unwrap();
        fs::File::open(&path)
            .unwrap()
            .set_modified(SystemTime::now() - Duration::from_secs(hours * 3600))
            .unwrap();
        path
    };
    let recent = ["", "#1"].map(|suffix| leave("of a copy in progress", suffix, 23));
    let old = ["", "#1"].map(|suffix| leave("of an interrupted copy", suffix, 25));

    let (before, bytes) = (files(&workspace, "archive/long"), bytes_in(&workspace, "archive/long/files"));
    let announced = workspace.run("archive prune archive --dry-run").remove(0)["jobs"].take();
    assert_eq!(files(&workspace, "archive/long"), before);
    assert!(announced[0]["steps"].as_array().unwrap().contains(&first.into()), "{announced}");
    assert_eq!(workspace.ask("archive prune")["jobs"], announced);
    assert_eq!(announced[0]["bytes"], bytes - bytes_in(&workspace, "archive/long/files"));
    assert!(recent.iter().all(|it| it.exists()) && !old.iter().any(|it| it.exists()));

    let archived = workspace.ask("archive long");
    assert_eq!(archived["copied_bytes"], 0);
    // Beside those are two copies of the index, and the claim.
    assert_eq!(archived["files"], files(&workspace, "archive/long").len() - recent.len() - 3);
    assert_eq!(workspace.ask("archive prune")["jobs"], json!([]));
    assert_eq!(workspace.ask("restore long --id again")["saved_step"], later);
    assert_sound(&workspace, "again");
}

#[test]
fn a_prune_spares_the_earlier_steps_of_a_job_whose_newest_is_damaged() {
    let workspace = Workspace::new();
    let [_, later] = archive_twice(&workspace);
    workspace.run("cluster down --dir pool");
    let before = files(&workspace, "archive");
    for ends in [&[".shard"][..], &[".records"], &[".manifest"], &[".json", ".copy"]] {
        let is_hit =
            |name: &str| name.contains(&format!("{later:09}.")) && ends.iter().any(|end| name.ends_with(end));
        let flip = || before.iter().filter(|it| is_hit(&it.to_string_lossy())).for_each(|it| flip_a_bit(it));
        flip();
        let ended = workspace.try_run("archive prune archive");
        assert!(ended.status == Some(1) && ended.stdout.contains("damaged"), "{ends:?}: {ended:?}");
        assert_eq!(files(&workspace, "archive"), before);
        flip();
    }
}

#[test]
fn a_prune_spares_the_last_step_of_a_job_that_another_pool_has_trained_further() {
    let workspace = Workspace::new();
    let [_, last] = archive_twice(&workspace);
    workspace.ask("cancel long");
    workspace.ask("delete long");
    workspace.run("cluster down --dir pool");
    fs::remove_dir_all(workspace.path("pool")).unwrap();
    workspace.run(UP);
    workspace.ask("restore long");
    pause_after(&workspace, "long", last + 2);
    workspace.ask("archive long");
    workspace.run("archive prune archive");
    assert_eq!(workspace.ask(&format!("restore long --id again --step {last}"))["saved_step"], last);
}

#[test]
fn an_archive_whose_index_is_damaged_or_gone_can_be_restored() {
    let workspace = Workspace::new();
    let records = archive_kept_steps(&workspace);
    workspace.ask("delete done");
    let index = indices(&workspace, "done").pop().unwrap();
    let assert_restored = |id: &str, flags: &str| {
        workspace.ask(&format!("restore done --id {id} {flags}"));
        assert_eq!(workspace.run(&format!("steps {id} --dir pool")), records);
        assert_eq!(workspace.ask(&format!("export {id} {id}-weights --step 6"))["step"], 6);
    };
    flip_a_bit(&index);
    assert_restored("damaged", "");
    fs::remove_file(&index).unwrap();
    assert_restored("gone", "");
    fs::remove_dir_all(index.parent().unwrap()).unwrap();
    assert_refused(&workspace, "restore done --id plain --dir pool", "every index");
    assert_restored("given", "--job-file job.toml");
}

#[test]
fn an_index_of_an_earlier_step_gives_the_newest() {
    let workspace = Workspace::new();
    let [_, later] = archive_twice(&workspace);
    workspace.run("cluster down --dir pool");
    let copies = files(&workspace, "archive/long/indices");
    copies
        .iter()
        .filter(|it| it.to_string_lossy().contains(&format!("/{later:09}.")))
        .for_each(|it| flip_a_bit(it));

    workspace.run("cluster up --dir new --hosts 2 --archive archive");
    assert_refused(&workspace, "restore long --dir new", "--skip-damaged");
    assert_eq!(workspace.run("restore long --skip-damaged --dir new")[0]["saved_step"], later);
    assert_eq!(workspace.run("verify long --dir new")[0]["problems"], json!([]));
}
