//! Bad input gets exit status 2 and a message that names it, and changes nothing on disk.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::support::{Workspace, digests};

fn assert_refused(workspace: &Workspace, line: &str, named: &str) {
    let ended = workspace.try_run(&format!("{line} --json"));
    assert_eq!((ended.status, ended.stdout.as_str()), (Some(2), ""), "{line}: {}", ended.stderr);
    assert!(ended.stderr.contains(named), "{line}: {}", ended.stderr);
}

fn contents(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entry = |path: PathBuf| {
        if path.is_dir() { contents(&path) } else { [(path.clone(), fs::read(path).unwrap())].into() }
    };
    fs::read_dir(folder).unwrap().flat_map(|file| entry(file.unwrap().path())).collect()
}

#[test]
fn a_bad_job_or_flag_starts_nothing() {
    let workspace = Workspace::new();
    fs::write(workspace.path("broken.toml"), "steps = = 3").unwrap();
    for (line, named) in [
        ("run absent.toml", "absent.toml"),
        ("run broken.toml", "line 1"),
        ("run job.toml --set model.expertz=4", "expertz"),
        ("run job.toml --set model.top_k=8", "top_k"),
        ("run job.toml --set steps", "steps"),
        ("run job.toml --set data.path='absent'", "absent"),
        ("run job.toml --set data.mixture=[{from_step=1,weights={klingon=1.0}}]", "klingon"),
        ("run job.toml --hosts 0", "hosts"),
        ("run job.toml --hosts 2 --set save.copies=3", "save.copies"),
        ("run job.toml --hosts 3 --set min_hosts=4", "min_hosts"),
        ("run job.toml --hosts 2 --set save.copies=1", "save.copies"),
        ("run job.toml --store zookeeper", "--store"),
        ("run job.toml --store https://127.0.0.1:2379", "certificates"),
        ("cluster up --hosts 0", "--hosts"),
        ("cluster up --hosts 2 --data-root absent", "--data-root"),
        ("cluster down", "no cluster"),
        ("status small", "no cluster"),
    ] {
        assert_refused(&workspace, &format!("{line} --dir fresh"), named);
        assert!(!workspace.path("fresh").exists(), "{line}");
    }
    assert_refused(&workspace, "run job.toml --dir job.toml", "job.toml");
}

#[test]
fn saved_steps_are_not_touched() {
    let workspace = Workspace::new();
    let line = "run job.toml --dir run --hosts 2";
    let expected = digests(&workspace.run(line));
    let before = contents(&workspace.path("run"));

    assert_refused(&workspace, &format!("{line} --set seed=99"), "`seed`");
    assert_refused(&workspace, &format!("{line} --set model.experts=9"), "`model.experts`");
    assert_refused(&workspace, &format!("{line} --store etcd"), "--store embedded");

    let tokens = workspace.path("data/b.tokens");
    let sound = fs::read(&tokens).unwrap();
    let mut changed = sound.clone();
    changed[1000] ^= 1;
    for damaged in [&changed[..], &sound[..sound.len() / 2]] {
        fs::write(&tokens, damaged).unwrap();
        assert_refused(&workspace, line, "b.tokens");
    }
    fs::write(&tokens, sound).unwrap();
    trimtab_data::write_synthetic(&workspace.path("other"), 64, &[("a", 50_000), ("b", 30_000)]).unwrap();
    assert_refused(&workspace, &format!("{line} --set data.path='other'"), "`data.path`");

    assert!(contents(&workspace.path("run")) == before);
    assert_eq!(digests(&workspace.run(line)), expected);
}

#[test]
fn a_folder_in_use_is_refused() {
    let workspace = Workspace::new();
    let line = "run job.toml --dir run --hosts 2 --set steps=1000000";
    let (_command, mut records) = workspace.start(line);
    records.next().unwrap();
    assert_refused(&workspace, line, "in use");
    assert_refused(&workspace, "cluster up --dir run --hosts 2", "in use");
    assert_eq!(workspace.run("status small --dir run")[0]["state"], "running");
}

#[test]
fn a_server_must_be_told_how_many_hosts_to_expect() {
    let workspace = Workspace::new();
    // Without the check, the missing files are named instead.
    let server = "server --id s --dir s --secret-file absent --token-file absent";
    assert_refused(&workspace, server, "--expect-hosts");
    assert_refused(&workspace, &format!("{server} --expect-hosts 0"), "--expect-hosts");
}

#[test]
fn a_chat_template_that_meets_no_conversation_is_warned_of() {
    let workspace = Workspace::new();
    std::fs::write(workspace.path("chat.jinja"), include_str!("../../../../examples/chat_template.jinja"))
        .unwrap();
    let record = concat!(r#"{"instruction": "Why?", "output": "Because.", "text": "Why? Because."}"#, "\n");
    std::fs::write(workspace.path("a.jsonl"), record.repeat(200)).unwrap();
    for (field, is_warned_of) in [("output", false), ("text", true)] {
        let ended = workspace.try_run(&format!(
            "data prepare {field} --source a=a.jsonl --chat-template chat.jinja --field {field}"
        ));
        assert_eq!(
            (ended.status, ended.stderr.contains("only stored")),
            (Some(0), is_warned_of),
            "{ended:?}"
        );
    }
}
