//! `trimtab fork`. The simulator's tests aim faults at it far more often than these can.

use std::collections::BTreeSet;
use std::fs;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::security::status_of;
use crate::support::{Workspace, digests, is_alive, signal, wait_for, wait_until};

/// Enough drops for the hosts to keep drop logs of their own.
const KEPT: &str = "--set save.keep_every=3 --set balance.capacity_factor=0.8";

fn assert_sound(workspace: &Workspace, job_and_dir: &str) {
    assert_eq!(workspace.run(&format!("verify {job_and_dir}"))[0]["problems"], json!([]));
}

/// The status of one attempt to fork the job `parent` in `pool`. The program would repeat it.
pub fn fork_parent_once(workspace: &Workspace, request: &Value) -> u16 {
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    let ask =
        || status_of(&address, "POST", "/v1/jobs/parent/fork?ticket=once", &token, &request.to_string());
    wait_for("the fork's outcome", || Some(ask()).filter(|&status| status != 202))
}

/// Likewise, but with those repeats.
fn fork_parent(workspace: &Workspace, request: &Value) -> u16 {
    wait_for("an answer other than 503", || {
        Some(fork_parent_once(workspace, request)).filter(|&it| it != 503)
    })
}

/// The `trimtab fork` command that a refusal suggests.
pub fn suggested_fork(workspace: &Workspace, line: &str) -> String {
    let refused = workspace.try_run(line);
    assert_eq!(refused.status, Some(2), "{refused:?}");
    let command = refused.stderr.lines().find_map(|line| line.trim().strip_prefix("trimtab fork "));
    format!("fork {}", command.unwrap_or_else(|| panic!("{refused:?}")))
}

#[test]
fn a_fork_has_its_parents_history_and_digests_and_outlives_it() {
    let workspace = Workspace::new();
    let longer = workspace.solo_digests(&format!("{KEPT} --set steps=20"));
    workspace.run("cluster up --dir pool --hosts 3");
    let parent = workspace.run(&format!("submit job.toml --dir pool --id parent {KEPT}"));
    let drops = workspace.run("drops parent --dir pool");
    assert_ne!(digests(&parent)[11], longer[11], "the rate has decayed");

    // Its history up to step 6 has since been merged with that of later steps.
    let same = workspace.run("fork parent --dir pool --step 6 --id same --hosts 2");
    assert_eq!((digests(&same), &same[..6]), (digests(&parent), &parent[..6]));
    assert_eq!(workspace.run("drops same --dir pool"), drops);

    // A host and the server die while this one is made.
    let (command, mut queued) =
        workspace.start("fork small --dir pool --step 9 --set steps=20 --id longer --no-wait");
    let has_a_file = |host: &str| {
        let files = fs::read_dir(workspace.path("pool/hosts").join(host)).unwrap().flatten();
        files.into_iter().any(|file| file.file_name().to_string_lossy().starts_with("longer."))
    };
    let victims = ["s0", "h0"].map(|id| workspace.process("pool", id));
    while !["h0", "h1", "h2"].into_iter().any(has_a_file) && is_alive(command.0.id()) {}
    victims.iter().for_each(|victim| victim.kill());
    let status: Value = queued.next().unwrap();
    assert_eq!(
        (&status["name"], &status["parent"]),
        (&json!("small-fork2"), &json!({"id": "parent", "step": 9}))
    );

    workspace.run("delete parent --dir pool");
    wait_until("the parent's state to be removed", || {
        let hosts = fs::read_dir(workspace.path("pool/hosts")).unwrap().flatten();
        let mut names =
            hosts.flat_map(|host| fs::read_dir(host.path()).unwrap().flatten()).map(|file| file.file_name());
        !names.any(|name| {
            name.to_str().is_some_and(|name| name.starts_with("parent.") && !name.ends_with(".card"))
        })
    });
    assert_eq!(digests(&workspace.run("steps longer --dir pool --follow")), longer);
    assert!(workspace.try_run("status longer --dir pool").stdout.contains("parent, at step 9"));
    workspace.run("export same exported --dir pool --step 6");
    wait_until("all copies", || workspace.try_run("verify longer --dir pool").status == Some(0));
    wait_until("all copies", || workspace.try_run("verify same --dir pool").status == Some(0));
}

#[test]
fn run_says_how_to_fork_and_that_command_trains() {
    let workspace = Workspace::new();
    let flat = "--set optimizer.decay_share=0";
    let longer = workspace.solo_digests(&format!("{flat} --set steps=16"));
    let first = workspace.run(&format!("run job.toml --dir run --hosts 2 {flat}"));
    let command =
        suggested_fork(&workspace, &format!("run job.toml --dir run --hosts 2 {flat} --set steps=16"));
    assert_eq!(digests(&workspace.run(&command)), longer);
    assert_eq!(digests(&workspace.run(&command)), longer);
    assert_eq!(workspace.run("queue --dir run").len(), 2, "the repeated command resumed its fork");

    let mixture = "data.mixture=[{from_step=1,weights={b=1}}]";
    let changed = workspace
        .run(&format!("fork small --dir run --set steps=14 --set tokens_per_step=512 --set {mixture}"));
    assert_eq!((&changed[..12], &changed[12]["tokens"]), (&first[..], &json!(512)));
    assert_sound(&workspace, "small-fork2 --dir run");
    assert!(workspace.survivors("run").is_empty());

    let refused =
        workspace.try_run(&format!("run job.toml --dir run --hosts 2 {flat} --set model.experts=8"));
    assert!(refused.stderr.contains("`model.experts`") && !refused.stderr.contains("fork"), "{refused:?}");
}

#[test]
fn a_diverged_job_goes_on_with_a_lower_rate() {
    let workspace = Workspace::new();
    workspace.run("run job.toml --dir run --hosts 2 --set steps=4");
    let failed = workspace
        .try_run("fork small --dir run --set steps=12 --set optimizer.lr=1e30 --set save.keep_every=4");
    assert!(failed.status == Some(1) && failed.stderr.contains("`trimtab fork"), "{failed:?}");
    let rescued = workspace.run("fork small-fork1 --dir run --step 4 --set optimizer.lr=1e-3");
    assert!(rescued[11]["loss"].as_f64() < rescued[0]["loss"].as_f64());
}

#[test]
fn a_fork_that_cannot_be_made_is_refused_and_writes_nothing() {
    let mut workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --data-root .");
    workspace.run("submit job.toml --dir pool --id parent");
    for (arguments, words) in [
        (
            "--set model.experts=8",
            "`model.experts` is 7 in job parent, and a fork cannot change it; leave it out",
        ),
        ("--set optimizer.rate=1", "`optimizer.rate` is not a key"),
        ("--set steps=5", "`steps` is 5, before step 12"),
        ("--step 4", "step 4 is not kept"),
        ("--id parent", "belongs to another job"),
    ] {
        let refused = workspace.try_run(&format!("fork parent --dir pool {arguments}"));
        assert!(refused.status == Some(2) && refused.stderr.contains(words), "{refused:?}");
    }
    let token = workspace.run("user add eve --dir pool")[0]["token"].as_str().unwrap().to_owned();
    workspace.environment.extend([("TRIMTAB_URL", workspace.listing("pool").url), ("TRIMTAB_TOKEN", token)]);
    let refused = workspace.try_run("fork parent");
    assert!(refused.status != Some(0) && refused.stderr.contains("admin"), "{refused:?}");
    assert_eq!(workspace.run("queue").len(), 1);
    let files = fs::read_dir(workspace.path("pool/hosts/h0")).unwrap().flatten();
    assert!(files.into_iter().all(|file| file.file_name().to_string_lossy().starts_with(['p', '_'])));

    workspace.run("submit job.toml --id hers");
    assert_eq!(workspace.run("fork hers --no-wait")[0]["user"], "eve");
    assert_eq!(workspace.run("fork hers --no-wait --dir pool")[0]["state"], "done");
}

#[test]
fn a_fork_is_submitted_again_with_its_data_elsewhere_after_its_parent_is_deleted() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent --set steps=2");
    workspace.ask("fork parent --id longer --no-wait --set steps=1000000 --set tokens_per_step=512");
    workspace.ask("pause longer");
    workspace.ask("delete parent");
    fs::write(workspace.path("fork.toml"), workspace.ask("status longer")["job_file"].as_str().unwrap())
        .unwrap();
    fs::rename(workspace.path("data"), workspace.path("moved")).unwrap();

    let submit = "submit fork.toml --no-wait --set data.path=moved";
    for (arguments, words) in [
        ("", "`trimtab fork parent --step 2`"),
        ("--id new", "`trimtab fork parent --step 2`"),
        ("--id longer --set fork.step=3", "belongs to another job"),
        ("--id longer --set optimizer.lr=1", "belongs to another job"),
    ] {
        let refused = workspace.try_run(&format!("{submit} {arguments} --dir pool"));
        assert!(refused.status == Some(2) && refused.stderr.contains(words), "{arguments}: {refused:?}");
    }
    assert_eq!(workspace.ask(&format!("{submit} --id longer --set priority=3"))["priority"], 3);
    workspace.ask("resume longer");
    workspace.saves_on("longer", 2);
}

#[test]
fn a_forks_own_command_applies_its_settings_again_and_follows_its_data() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent --set steps=2");
    let fork = |id: &str, keys: &str| {
        workspace.run(&format!("fork parent --dir pool --id {id} --set steps=3 {keys}"));
        workspace.ask(&format!("status {id}"))["job_file"].as_str().unwrap().to_owned()
    };
    let link_to =
        |folder| std::os::unix::fs::symlink(workspace.path(folder), workspace.path("link")).unwrap();
    for keep_every in [7, 9, 7] {
        let job_file = fork("plain", &format!("--set save.keep_every={keep_every}"));
        assert!(job_file.contains(&format!("keep_every = {keep_every}")));
    }
    link_to("data");
    let linked = "--set data.path=link --set priority=4";
    fs::write(workspace.path("fork.toml"), fork("linked", linked)).unwrap();
    workspace.ask("submit fork.toml --no-wait --id linked --set priority=5");

    fs::rename(workspace.path("data"), workspace.path("moved")).unwrap();
    fs::remove_file(workspace.path("link")).unwrap();
    link_to("moved");
    workspace.run("submit job.toml --dir pool --id parent --set steps=2 --set data.path=moved");
    assert!(fork("plain", "--set save.keep_every=7").contains("/moved"));
    workspace.ask("delete parent");
    let job_file = fork("linked", linked);
    assert!(job_file.contains("/moved") && job_file.contains("priority = 4"), "{job_file}");
}

#[test]
fn a_forks_own_command_needs_neither_its_parent_nor_that_jobs_data() {
    for id in ["", "--id child"] {
        let workspace = Workspace::new();
        workspace.run("run job.toml --dir run --hosts 2 --set steps=2");
        let vocab = trimtab_data::Dataset::open(workspace.path("data")).unwrap().vocab();
        trimtab_data::write_synthetic(&workspace.path("other"), vocab, &[("c", 60_000)]).unwrap();
        let fork = format!(
            "fork small --dir run {id} --set data.path=other --set tokens_per_step=512 --set data.skip_steps=[[3,3]] --set steps=5"
        );
        let first = digests(&workspace.run(&fork));
        fs::remove_dir_all(workspace.path("data")).unwrap();
        assert_eq!(digests(&workspace.run(&fork)), first);
        workspace.run("delete small --dir run");
        assert_eq!(digests(&workspace.run(&fork)), first);
        for (old, new) in [(" --set steps=5", ""), ("small", "smal"), ("--dir", "--step 1 --dir")] {
            let refused = workspace.try_run(&fork.replace(old, new));
            assert!(refused.status == Some(2) && refused.stderr.contains("no job"), "{refused:?}");
        }
    }
}

#[test]
fn the_suggested_fork_has_the_arithmetic_of_the_edited_job_file() {
    let workspace = Workspace::new();
    let run = "run job.toml --hosts 1 --set steps=1 --set model.hidden=256 --set model.vocab=4096";
    let numerics = |job: &str| {
        let status = workspace.run(&format!("status {job}")).remove(0);
        trimtab_job::JobSpec::parse_saved(status["job_file"].as_str().unwrap())
            .unwrap()
            .result_keys()
            .numerics
    };
    workspace.run(&format!("{run} --dir run"));
    for (id, edit) in [("a", "exchange.precision=f32"), ("b", "numerics.factors=int16")] {
        let fork = suggested_fork(&workspace, &format!("{run} --dir run --set {edit}"));
        workspace.run(&format!("{fork} --id {id}"));
        workspace.run(&format!("{run} --dir {id} --set {edit}"));
        assert_eq!(numerics(&format!("{id} --dir run")), numerics(&format!("small --dir {id}")));
    }
}

#[test]
fn a_forks_own_command_finds_it_after_the_parent_has_trained_on() {
    let workspace = Workspace::new();
    let train_past = |step: u64| {
        let (mut run, mut records) = workspace.start("run job.toml --dir run --hosts 2 --set steps=1000000");
        records.nth(step as usize).unwrap();
        signal(run.0.id(), Signal::INT);
        run.0.wait().unwrap();
    };
    let fork = "fork small --dir run --set optimizer.lr=0.001 --no-wait";
    train_past(0);
    let first = workspace.run(fork).remove(0);
    workspace.run(&format!("pause {} --dir run", first["id"].as_str().unwrap()));
    train_past(first["parent"]["step"].as_u64().unwrap());
    assert_eq!(workspace.run(fork)[0]["id"], first["id"]);
    assert_ne!(workspace.run(&fork.replace("0.001", "0.002"))[0]["parent"], first["parent"]);
}

#[test]
fn a_fork_keeps_the_kept_step_that_it_starts_from_whatever_else_it_keeps() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let parent = workspace.run(&format!("submit job.toml --dir pool --id parent {KEPT}"));
    workspace.run("fork parent --dir pool --step 3 --id fork --set save.keep_every=5");
    workspace.run("delete parent --dir pool");
    assert_eq!(digests(&workspace.run("fork fork --dir pool --step 3 --id again")), digests(&parent));
    assert_sound(&workspace, "fork --dir pool");
}

#[test]
fn a_fork_that_wants_more_copies_than_its_parent_has_them_when_it_is_confirmed() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --no-restart");
    workspace.run(&format!("submit job.toml --dir pool --id parent {KEPT}"));
    let request = |id| json!({"id": id, "step": 3, "set": ["save.copies=3", "hosts=3"]});
    assert_eq!(fork_parent(&workspace, &request("refused")), 422, "there is no third host");
    workspace.run("cluster up --dir pool --hosts 3 --no-restart");
    let third = workspace.process("pool", "h2").pid;
    signal(third, Signal::KILL);
    wait_until("the third host to end", || !is_alive(third));
    assert_eq!(fork_parent_once(&workspace, &request("fork")), 503, "no third host can have a copy");
    workspace.run("cluster up --dir pool --hosts 3");
    workspace.run("fork parent --dir pool --id third --step 3 --set save.copies=3 --hosts 3");
}

#[test]
fn a_fork_in_a_runs_folder_gets_the_hosts_for_its_copies() {
    let workspace = Workspace::new();
    let expected = workspace.solo_digests("--set steps=14 --set optimizer.schedule=constant");
    workspace.run("run job.toml --dir run --hosts 1 --set optimizer.schedule=constant");
    for (id, flags) in [("two", "--hosts 2"), ("three", "--hosts 3 --set save.copies=3")] {
        workspace.run(&format!("fork small --dir run --id {id} --set steps=14 {flags}"));
        assert_eq!(digests(&workspace.run(&format!("steps {id} --dir run"))), expected);
    }
}

#[test]
fn forks_that_are_made_at_once_get_different_names() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent");
    let fork = || workspace.run("fork parent --dir pool --no-wait")[0]["name"].as_str().unwrap().to_owned();
    let names = std::thread::scope(|scope| [(); 6].map(|()| scope.spawn(fork)).map(|it| it.join().unwrap()));
    assert_eq!(BTreeSet::from_iter(&names).len(), names.len(), "{names:?}");
}

#[test]
fn a_fork_that_was_made_without_finer_integers_is_found_by_its_command() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent");
    let fork = "fork parent --dir pool --id fork --set steps=14 --set optimizer.eps=1e-15";
    let without = format!("{fork} --set numerics.tiny_gradients=false");
    assert_eq!(workspace.run(&without), workspace.run(&without));
    for other in [fork, &format!("{fork} --set numerics.tiny_gradients=true")] {
        let refused = workspace.try_run(other);
        assert!(refused.stderr.contains("belongs to another job"), "{refused:?}");
    }
}

#[test]
fn a_fork_is_refused_with_the_cause_while_too_few_hosts_are_in_service() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent");
    workspace.run("drain h1 --no-wait --dir pool");
    assert_eq!(fork_parent(&workspace, &json!({})), 409);
    let refused = workspace.try_run("fork parent --dir pool --id fork");
    assert!(refused.stderr.contains("only 1 can take files (host h1 is draining)"), "{refused:?}");
    workspace.run("drain h1 --undo --dir pool");
    workspace.run("fork parent --dir pool --id fork");
}

#[test]
fn a_ramp_has_the_digests_of_a_fork_for_each_size() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 3");
    workspace.run("submit job.toml --id small --set tokens_per_step=64 --set save.keep_every=4 --dir pool");
    workspace.run("fork id:small --id large --step 4 --set tokens_per_step=8192 --dir pool");
    let forks = workspace.run("fork large --step 8 --set tokens_per_step=1024 --dir pool");
    let ramp =
        "--set tokens_per_step=[{from_step=1,tokens=64},{from_step=5,tokens=8192},{from_step=9,tokens=1024}]";
    assert_eq!(workspace.solo_digests(ramp), digests(&forks));
    assert_eq!(digests(&workspace.run(&format!("submit job.toml {ramp} --dir pool"))), digests(&forks));
}

#[test]
fn a_forks_own_command_keeps_the_settings_that_it_does_not_name() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent --set steps=2");
    let fork = || workspace.run("fork parent --dir pool --id child --set steps=3");
    let job_file = || workspace.ask("status child")["job_file"].as_str().unwrap().to_owned();
    fork();
    fs::write(workspace.path("fork.toml"), job_file()).unwrap();
    assert!(workspace.command("cp", "-r data copy").status().unwrap().success());
    workspace
        .ask("submit fork.toml --no-wait --id child --set data.path=copy --set parallelism.recompute=true");
    let changed = job_file();
    assert!(changed.contains("/copy") && changed.contains("recompute = true"));
    fork();
    assert_eq!(job_file(), changed);
}
