//! A model that no host holds alone, on hosts that have only some layers each.

use serde_json::{Value, json};

use crate::isolation::pool_with;
use crate::support::{Workspace, digests, wait_for, wait_until};

const MODEL: &str = "--set model.layers=8 --set model.hidden=64 --set model.experts=12 --set model.expert_width=512 \
    --set parallelism.microbatch_tokens=128 --set steps=8";
const STAGES: &str = "--set parallelism.pipeline_stages=4";

#[test]
fn a_pipeline_shows_its_progress_survives_a_loss_and_is_verified_by_several_hosts() {
    let workspace = Workspace::new();
    let estimate =
        |hosts| workspace.run(&format!("run job.toml --dry-run --hosts {hosts} {MODEL} {STAGES}")).remove(0);
    assert_eq!(estimate(4)["plan"]["pipeline_stages"], 4);
    assert_eq!(estimate(4)["alternatives"][0]["plan"]["pipeline_stages"], 1);
    let too_little_for_one = (estimate(1)["wanted"]["memory_bytes"].as_u64().unwrap() >> 20) - 1;
    let mut hosts = pool_with(&workspace, &format!("--memory-mib {too_little_for_one}"));

    workspace.ask(&format!("submit job.toml --no-wait --id deep --hosts 4 {MODEL} {STAGES}"));
    wait_for("progress within a step after the first", || {
        let status = workspace.ask("status deep");
        let share = status["computing"]["share_done"].as_f64()?;
        assert!(status["computing"]["step"].as_u64() > status["saved_step"].as_u64(), "{status}");
        (status["saved_step"] != 0 && 0.0 < share && share < 1.0).then_some(())
    });
    drop(hosts.remove(1));
    workspace.await_status("deep", "the job to be done", |it| it["state"] == "done");

    let records = workspace.run("steps deep --dir pool");
    assert_eq!(digests(&records), workspace.solo_digests(MODEL));
    let has_first_layer = |record: &Value| {
        Vec::from_iter(record["layers"][0]["host_load"].as_object().unwrap().values().map(|load| load != 0))
    };
    for (record, hosts) in [(&records[0], 4), (&records[7], 3)] {
        let has = has_first_layer(record);
        assert_eq!((has.len(), has.iter().filter(|&&has| has).count()), (hosts, 1));
    }
    let fields = workspace.run("steps deep --dir pool --fields busiest_host");
    assert!(fields.iter().all(|it| it["busiest_host"].as_f64().unwrap() <= 1.3), "{fields:?}");

    wait_until("the copies to be back", || workspace.ask("status deep")["copies"]["files_short"] == 0);
    let verified = workspace.ask("verify deep");
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(true)), "{verified}");
}

#[test]
fn replicas_of_whole_layers_survive_a_loss_and_are_verified() {
    let (workspace, model) = (Workspace::new(), format!("{MODEL} --set model.layers=2 --set steps=12"));
    let mut hosts = pool_with(&workspace, "--memory-mib 1024");
    workspace.ask(&format!(
        "submit job.toml --no-wait --id whole --hosts 4 {model} --set parallelism.whole_layers=true"
    ));
    workspace.await_status("whole", "a saved step", |it| it["saved_step"] != 0);
    drop(hosts.remove(1));
    workspace.await_status("whole", "the job to be done", |it| it["state"] == "done");

    let records = workspace.run("steps whole --dir pool");
    assert_eq!(digests(&records), workspace.solo_digests(&model));
    let loads = records[0]["layers"][0]["host_load"].as_object().unwrap();
    assert!((2..4).contains(&loads.values().filter(|&load| load != 0).count()), "{loads:?}");

    wait_until("the copies to be back", || workspace.ask("status whole")["copies"]["files_short"] == 0);
    let verified = workspace.ask("verify whole");
    assert_eq!((&verified["problems"], &verified["recomputed"]), (&json!([]), &json!(true)), "{verified}");
}

#[test]
fn a_ramp_is_planned_for_its_largest_size() {
    let workspace = Workspace::new();
    let run = "run job.toml --dry-run --hosts 32 --threads 4 --link-mb-per-s 250 --set steps=10000 \
               --set eval.tokens=512 --set model={layers=4,hidden=256,seq_len=512,experts=16,expert_width=512}";
    let [ramp, constant] =
        ["[{from_step=1,tokens=8192},{from_step=10,tokens=1048576}]", "1048576"].map(|tokens| {
            let plan = workspace.try_run(&format!("{run} --set tokens_per_step={tokens}"));
            let (before, _) = plan.stdout.split_once(" replica group").unwrap_or_else(|| panic!("{plan:?}"));
            before.rsplit(' ').next().unwrap().parse::<u32>().unwrap()
        });
    assert!(ramp >= constant, "the ramp has fewer replica groups");
}
