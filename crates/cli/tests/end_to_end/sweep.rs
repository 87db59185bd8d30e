//! A sweep is queued once, trimmed while no client watches, and cancelled as a whole.

use serde_json::{Value, json};

use crate::support::{Workspace, wait_until};

#[test]
fn a_sweep_is_trimmed_by_the_pool_and_cancelled_with_one_command() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 6");
    let sweep = "sweep job.toml --dir pool --hosts 2 --no-wait --set steps=300000 --set eval.every=10 --set \
                 sweep.grace_steps=60 --vary optimizer.lr=1e-7,0.01,30";
    for wrong in [",-1", ",,", ",30", " --vary optimizer.lr=1", " --vary name=a,b", " --vary no.key=1"] {
        assert_eq!(workspace.try_run(&format!("{sweep}{wrong}")).status, Some(2), "{wrong}");
    }
    assert_eq!(workspace.try_run("sweep show small --dir pool").status, Some(2), "nothing was queued");

    let column = |runs: Vec<Value>, name: &str| Vec::from_iter(runs.iter().map(|run| run[name].clone()));
    assert_eq!(column(workspace.run(sweep), "id"), column(workspace.run(sweep), "id"));
    workspace.process("pool", "s0").kill();
    let states = || column(workspace.run("queue --dir pool"), "state");
    wait_until("two runs to be stopped", || states() == ["cancelled", "running", "cancelled"]);
    let runs = workspace.run("sweep show small --dir pool");
    let reason = |run: usize| runs[run]["reason"].as_str().unwrap();
    assert!(reason(0).starts_with("behind") && reason(2).starts_with("diverged"), "{runs:?}");
    assert!(runs[1]["values"]["optimizer.lr"] == 0.01 && runs[1]["evaluations"][0]["step"] == 10);

    workspace.ask("fork small,lr=0.01 --no-wait");
    let shown = workspace.try_run("sweep cancel small --dir pool").stdout;
    assert!(shown.contains("held-out loss") && shown.contains("optimizer.lr"), "{shown}");
    assert!(states()[..3] == ["cancelled"; 3] && states()[3] != "cancelled");
}

#[test]
fn a_sweep_has_one_job_for_each_combination_and_none_on_other_data() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let sweep = "sweep job.toml --dir pool --no-wait --hosts 99 --set min_hosts=99 --vary";
    let ids = |keys: &str| {
        Vec::from_iter(workspace.run(&format!("{sweep} {keys}")).iter().map(|it| it["id"].clone()))
    };
    std::thread::scope(|scope| (0..3).for_each(|_| drop(scope.spawn(|| ids("seed=1,2")))));
    let first = ids("seed=1,2 --set priority=1");
    assert_eq!(first.len(), 2);
    assert!(workspace.run("queue --dir pool").iter().all(|job| job["priority"] == 1));

    ["cancel", "delete"].iter().for_each(|order| drop(workspace.ask(&format!("{order} small,seed=2"))));
    let second = ids("seed=1,2");
    assert!(second.len() == 2 && second[0] == first[0] && second[1] != first[1], "{second:?}");
    // Neither of these changes the result.
    assert_eq!(ids("save.every=2,3").len(), 4);

    std::fs::remove_dir_all(workspace.path("data")).unwrap();
    trimtab_data::write_synthetic(&workspace.path("data"), 64, &[("a", 50_000)]).unwrap();
    let refused = workspace.try_run(&format!("{sweep} seed=1,2"));
    assert!(refused.status == Some(2) && refused.stderr.contains("sweep.name"), "{refused:?}");
    assert_eq!(ids("seed=1,2 --set sweep.name=anew").len(), 2);
}

#[test]
fn a_repeated_sweep_leaves_a_job_as_its_owner_has_changed_it() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let sweep = "sweep job.toml --dir pool --no-wait --hosts 99 --set min_hosts=99 --vary";
    let first = workspace.run(&format!("{sweep} seed=1,2")).remove(0);
    let id = first["id"].as_str().unwrap();
    let job_file = || workspace.ask(&format!("status {id}"))["job_file"].as_str().unwrap().to_owned();
    std::fs::write(workspace.path("member.toml"), job_file()).unwrap();
    workspace.ask(&format!(
        "submit member.toml --no-wait --id {id} --set save.keep_every=7 --set sweep.stop=false"
    ));
    let changed = job_file();
    assert!(changed.contains("keep_every = 7"));

    workspace.run(&format!("{sweep} seed=1,2,3 --set priority=1"));
    assert_eq!(job_file(), changed);
    assert_eq!(workspace.run("queue --dir pool").iter().filter(|job| job["priority"] == 1).count(), 2);
}

#[test]
fn only_the_pools_own_cancellation_has_a_reason_and_it_stays() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 4");
    let submit = |id: &str, keys: &str| {
        let sweep = "--set sweep.name=w --set sweep.grace_steps=60 --set eval.every=10 --set steps=300000";
        workspace.ask(&format!("submit job.toml --no-wait --hosts 2 --id {id} {sweep} {keys}"));
    };
    submit("by-hand", "--set optimizer.lr=1e-7");
    wait_until("its steps", || workspace.ask("status by-hand")["saved_step"].as_u64() >= Some(70));
    let step = workspace.ask("cancel by-hand")["saved_step"].as_u64().unwrap();
    submit("best", "");
    wait_until("it to lead", || workspace.ask("status best")["saved_step"].as_u64() > Some(step));
    submit("trimmed", "--set optimizer.lr=2e-7 --set tokens_per_step=4096");
    wait_until("the pool to cancel it", || workspace.ask("status trimmed")["state"] == "cancelled");
    let reasons = || {
        let runs = workspace.run("sweep show w --dir pool");
        [&runs[0], &runs[runs.len() - 1]].map(|run| run["reason"].as_str().map(String::from))
    };
    let before = reasons();
    assert!(
        before[0].is_none() && before[1].as_ref().is_some_and(|it| it.starts_with("behind")),
        "{before:?}"
    );
    ["cancel best", "delete best"].iter().for_each(|order| drop(workspace.ask(order)));
    workspace.process("pool", "s0").kill();
    assert_eq!(reasons(), before);
}

#[test]
fn a_sweep_refuses_another_job_or_sample_under_a_members_values() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    trimtab_data::write_synthetic(&workspace.path("other"), 64, &[("a", 50_000)]).unwrap();
    let sweep = "sweep job.toml --dir pool --vary seed=1,2";
    workspace.run(sweep);
    for key in ["eval.tokens=512", "data.path=other", "model.layers=3"] {
        let refused = workspace.try_run(&format!("{sweep},3 --set {key}"));
        assert!(refused.status == Some(2) && refused.stderr.contains("sweep.name"), "{key}: {refused:?}");
    }
    assert_eq!(workspace.run(sweep).len(), 2);
}

#[test]
fn the_id_that_an_earlier_client_proposes_adds_no_member_and_two_pools_share_no_id() {
    let workspace = Workspace::new();
    let [id, other] = ["pool", "other"].map(|dir| {
        workspace.run(&format!("cluster up --dir {dir} --hosts 2"));
        workspace.run(&format!("sweep job.toml --dir {dir} --vary seed=1,2"))[0]["id"]
            .as_str()
            .unwrap()
            .to_owned()
    });
    assert_ne!(id, other);
    let job_file = workspace.ask(&format!("status {id}"))["job_file"].as_str().unwrap().to_owned();
    let hash = blake3::hash(format!("{job_file} None").as_bytes()).to_hex();
    let body = serde_json::json!({"id": format!("j123456-{hash:.8}"), "job_file": job_file}).to_string();
    let (address, token) = (workspace.process("pool", "s0").address, workspace.listing("pool").token);
    assert_eq!(crate::security::final_status_of(&address, "POST", "/v1/jobs", &token, &body), 200);
    assert_eq!(workspace.run("sweep show small --dir pool").len(), 2);
}

#[test]
fn a_repeated_sweep_gives_moved_data_to_a_job_that_its_owner_has_changed() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let sweep = "sweep job.toml --dir pool --no-wait --hosts 99 --set min_hosts=99 --vary seed=1,2";
    let first = workspace.run(sweep).remove(0);
    let id = first["id"].as_str().unwrap();
    let job_file = || workspace.ask(&format!("status {id}"))["job_file"].as_str().unwrap().to_owned();
    std::fs::write(workspace.path("member.toml"), job_file()).unwrap();
    workspace.ask(&format!("submit member.toml --no-wait --id {id} --set save.keep_every=7"));
    std::fs::rename(workspace.path("data"), workspace.path("moved")).unwrap();
    for _ in 0..2 {
        workspace.run(&format!("{sweep} --set data.path=moved"));
        let now = job_file();
        assert!(now.contains("/moved") && now.contains("keep_every = 7"), "{now}");
    }
}

#[test]
fn a_sweep_tells_zero_steps_from_one() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    for _ in 0..2 {
        let runs = workspace.run(
            "sweep job.toml --dir pool --no-wait --vary steps=0,1 --vary balance.capacity_factor=2.0,3.0",
        );
        let values =
            runs.iter().map(|run| json!([run["values"]["steps"], run["values"]["balance.capacity_factor"]]));
        assert_eq!(Value::from_iter(values), json!([[0, 2.0], [0, 3.0], [1, 2.0], [1, 3.0]]));
    }
}

#[test]
fn a_sweep_tells_epochs_apart_although_its_jobs_have_one_name() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let sweep =
        format!("sweep job.toml --dir pool --no-wait --set name={} --vary epochs=0.01,0.02", "n".repeat(64));
    for _ in 0..2 {
        let values = workspace.run(&sweep).into_iter().map(|run| run["values"]["epochs"].clone());
        assert_eq!(Vec::from_iter(values), [0.01, 0.02]);
    }
}

#[test]
fn a_later_job_of_a_sweep_gets_no_rule_that_the_others_were_admitted_without() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let sweep = "sweep job.toml --dir pool --no-wait --set spikes.skip_above=6";
    let has_rules = |run: Value| {
        let status = workspace.ask(&format!("status {}", run["id"].as_str().unwrap()));
        status["job_file"].as_str().unwrap().lines().any(|it| it.starts_with("rules = ") && it != "rules = 0")
    };
    let rules_of =
        |flags: &str| Vec::from_iter(workspace.run(&format!("{sweep} {flags}")).into_iter().map(has_rules));
    assert_eq!(rules_of("--vary seed=1,2 --set sweep.name=new"), [true; 2]);
    // An earlier release has bound a job like this.
    assert_eq!(rules_of("--vary seed=1 --set rules=0"), [false]);
    for _ in 0..2 {
        assert_eq!(rules_of("--vary seed=1,2"), [false; 2]);
    }
}

#[test]
fn a_fork_never_shows_its_parents_held_out_loss() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("submit job.toml --dir pool --id parent --set steps=4 --set eval.every=2");
    workspace.run("fork parent --dir pool --id wide --set model.rope_theta=7");
    let heldout = |job| workspace.ask(&format!("status {job}"))["recent"]["heldout_loss"].clone();
    assert!(heldout("parent").is_number() && heldout("wide").is_null());
}
