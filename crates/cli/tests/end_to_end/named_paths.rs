//! A path in a job file leads to one folder wherever the job is run, and never to what is the pool's own.

use std::fs;
use std::os::unix::fs::symlink;

use crate::support::Workspace;

fn write_data(workspace: &Workspace, folder: &str) {
    trimtab_data::write_synthetic(&workspace.path(folder), 64, &[("other", 60_000)]).unwrap();
}

#[track_caller]
fn assert_refused(workspace: &Workspace, line: &str, words: &[&str]) {
    let ended = workspace.try_run(line);
    assert!(ended.status == Some(2) && words.iter().all(|it| ended.stderr.contains(it)), "{line}: {ended:?}");
}

#[test]
fn a_name_of_two_things_here_and_beside_the_job_file_is_refused() {
    let workspace = Workspace::new();
    write_data(&workspace, "lab/web");
    write_data(&workspace, "lab/data");
    fs::copy(workspace.path("job.toml"), workspace.path("lab/job.toml")).unwrap();
    let plan = "run lab/job.toml --dry-run --set data.path=web";
    for key in ["data.path", "init.path", "init.adapter", "eval.sets.x", "model.code"] {
        let line = format!("{plan} --set init.path=none --set {key}=data");
        assert_refused(&workspace, &line, &[key.trim_end_matches(".x"), "/data or ", "/lab/data;"]);
    }
    workspace.run(plan);
    symlink("lab/web", workspace.path("web")).unwrap();
    workspace.run(plan);
}

#[test]
fn so_is_one_under_two_roots_or_under_a_root_and_where_its_client_finds_it() {
    let workspace = Workspace::new();
    ["a/web", "b/web", "a/only", "b/mine/only"].iter().for_each(|folder| write_data(&workspace, folder));
    fs::copy(workspace.path("job.toml"), workspace.path("b/mine/job.toml")).unwrap();
    workspace.run("cluster up --dir pool --hosts 2 --data-root a --data-root b");
    let flags = "--dir pool --no-wait --set data.path";
    assert_refused(&workspace, &format!("submit job.toml {flags}=web"), &["/a/web or ", "/b/web;"]);
    assert_refused(
        &workspace,
        &format!("submit b/mine/job.toml {flags}=only"),
        &["/b/mine/only or ", "/a/only;"],
    );
    assert_refused(&workspace, &format!("submit b/mine/job.toml {flags}=./only"), &["/a/only;"]);
    workspace.ask("submit job.toml --id parent --set data.path=only");
    symlink("b/mine/only", workspace.path("only")).unwrap();
    assert_refused(&workspace, &format!("fork parent --set steps=20 {flags}=only"), &["/a/only;"]);
}

#[test]
fn a_link_in_a_base_model_exports_nothing_of_the_pool() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root . --archive archive --host-disks disks");
    ["submit job.toml --id base", "archive base", "export base model"]
        .iter()
        .for_each(|it| drop(workspace.ask(it)));
    let archived =
        fs::read_dir(workspace.path("archive/base/files")).unwrap().next().unwrap().unwrap().path();
    let on_a_disk = workspace.process("pool", "h0").dir.join("_identity");
    let secrets =
        ["pool/cluster.json", "pool/control/secret", "pool/logs/s0.log"].map(|it| workspace.path(it));
    let link = workspace.path("model/tokenizer.model");
    let point_at = |file| {
        let _ = fs::remove_file(&link);
        symlink(file, &link).unwrap();
    };
    for file in secrets.into_iter().chain([archived, on_a_disk]) {
        point_at(file);
        assert_refused(&workspace, "submit job.toml --dir pool --set init.path=model", &["tokenizer.model"]);
    }
    point_at(workspace.path("job.toml"));
    workspace.ask("submit job.toml --id tuned --set init.path=model");
    workspace.ask("export tuned tuned");
    assert!(workspace.path("tuned/tokenizer.model").exists());
}
