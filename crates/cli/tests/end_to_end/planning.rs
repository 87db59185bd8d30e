//! What a dry run says of a job that is far too large for this machine.

use serde_json::Value;

use crate::support::Workspace;

/// The shape of ERNIE-4.5-21B-A3B.
const ABYSS: &str = "
steps = 250
tokens_per_step = 4_194_304
hosts = 128
data.path = 'data'
eval.tokens = 4096
[model]
layers = 28
dense_layers = 1
dense_width = 12288
hidden = 2560
heads = 20
kv_heads = 4
seq_len = 4096
experts = 64
shared_experts = 2
top_k = 6
expert_width = 1536
vocab = 103424
tie_embeddings = true
";
const PLAN: &str = "run abyss.toml --dry-run --threads 8 --memory-mib 25600";

fn workspace() -> Workspace {
    let workspace = Workspace::new();
    trimtab_data::write_synthetic(&workspace.path("long"), 64, &[("a", 2_000_000)]).unwrap();
    std::fs::write(workspace.path("abyss.toml"), ABYSS.replace("'data'", "'long'")).unwrap();
    workspace
}

fn number(value: &Value) -> f64 {
    value.as_f64().unwrap()
}

#[test]
fn one_command_gives_a_large_jobs_time_hosts_and_disks() {
    let workspace = workspace();
    let estimate = workspace.run(PLAN).remove(0);
    assert!(estimate["fleet"]["machines"] == 128 && number(&estimate["fleet"]["thread_gflops"]) >= 1.0);
    let [step, total, speed] =
        ["step_seconds", "total_seconds", "tokens_per_second"].map(|key| number(&estimate[key]));
    assert!((total / step - 250.0).abs() < 1e-6 && (speed * step - 4_194_304.0).abs() < 1.0, "{estimate}");

    let fewest = estimate["fewest"]["hosts"].as_u64().unwrap();
    let on = |hosts: u64| workspace.try_run(&format!("{PLAN} --thread-gflops 100 --hosts {hosts}"));
    let (enough, too_few) = (on(fewest), on(fewest - 1));
    assert!(enough.status == Some(0) && too_few.stderr.contains("does not fit"), "{enough:?} {too_few:?}");
    assert!(enough.stdout.contains(" days, at ") && !enough.stdout.contains("  not "), "{enough:?}");
    assert!(
        workspace.try_run(&format!("{PLAN} --thread-gflops 100 --alternatives")).stdout.contains("  not ")
    );
}

#[test]
fn spot_hosts_cost_time_and_room_on_the_stable_ones() {
    let workspace = workspace();
    let plan = format!("{PLAN} --thread-gflops 176 --spot 125");
    let estimate = workspace.run(&format!("{plan} --hosts 3")).remove(0);
    assert_eq!(workspace.run(&plan), std::slice::from_ref(&estimate));
    assert_eq!((&estimate["wanted"]["hosts"], &estimate["fleet"]["spot_hosts"]), (&128.into(), &125.into()));
    let kept_share = 250.0 * number(&estimate["step_seconds"]) / number(&estimate["total_seconds"]);
    let lost_share = number(&estimate["churn"]["lost_share"]);
    assert!(lost_share > 0.0 && (kept_share + lost_share - 1.0).abs() < 1e-6, "{estimate}");
    // One copy of the weights and of AdamW's state takes this much.
    assert!(number(&estimate["stable_disk_bytes"]) > 12.0 * number(&estimate["parameters"]));
    let refusal = workspace.try_run(&format!("{plan} --disk-mib 102400"));
    assert!(refusal.status == Some(2) && refusal.stderr.contains("--storage-only, and not 3"), "{refusal:?}");
}

#[test]
fn the_total_time_follows_a_ramp_and_its_skipped_steps() {
    let keys = "--set tokens_per_step=[{from_step=1,tokens=256},{from_step=6,tokens=512},{from_step=9,tokens=1024}] \
                --set data.skip_steps=[[2,3]]";
    let workspace = Workspace::new();
    let estimate = workspace.run(&format!("run job.toml --dry-run --thread-gflops 100 {keys}")).remove(0);
    let records = workspace.run(&format!("run job.toml --hosts 1 {keys}"));
    let trained: f64 = records.iter().map(|record| number(&record["tokens"])).sum();
    assert_eq!(
        (number(&estimate["total_seconds"]) * number(&estimate["tokens_per_second"])).round(),
        trained
    );
}
