//! A sweep is queued once, trimmed while no client watches, and cancelled as a whole.

use serde_json::Value;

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
