//! Reading a part of a job's history.

use std::fs;

use serde_json::json;

use crate::support::Workspace;

#[test]
fn steps_drops_and_verify_take_a_range_and_a_choice_of_fields() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let records = workspace.run("submit job.toml --set balance.capacity_factor=0.9 --dir pool");
    let run = |line: &str| workspace.run(&format!("{line} --dir pool"));
    assert_eq!(run("steps small --from 3 --to 5"), records[2..5]);
    assert_eq!(run("steps small --from 11 --to 99 --follow"), records[10..]);
    assert!(run("steps small --from 4294967296 --follow").is_empty());

    let drops = run("drops small --from 4 --to 5 --fields step,expert");
    let in_step = |step: u64| drops.iter().filter(|drop| drop["step"] == step).count();
    let expected = [4, 5].map(
        |step| json!({"step": step, "loss": records[step - 1]["loss"], "dropped": in_step(step as u64)}),
    );
    assert_eq!(run("steps small --from 4 --to 5 --fields loss,dropped"), expected);
    assert_eq!((in_step(4) + in_step(5), drops[0].as_object().unwrap().len()), (drops.len(), 2));
    let verified = workspace.ask("verify small --from 4 --to 5");
    assert_eq!((&verified["history"], &verified["drops"]), (&json!([4, 5]), &json!(drops.len())));

    assert_eq!(run("steps small --parquet table")[0]["rows"], 12);
    assert!(fs::read(workspace.path("table/part-000000.parquet")).unwrap().starts_with(b"PAR1"));
    for wrong in ["steps small --fields los", "steps small --from 5 --to 4", "steps small --parquet table"] {
        assert_eq!(workspace.try_run(&format!("{wrong} --dir pool")).status, Some(2), "{wrong}");
    }
}

#[test]
fn a_dry_run_counts_the_history_of_every_step_and_refuses_no_job_for_it() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    let wide = "submit job.toml --dry-run --set model.experts=512 --set model.layers=8";
    let estimate = workspace.ask(&format!("{wide} --set steps=2000000000"));
    // A count and a bias for each expert cannot take less than a byte together.
    assert!(estimate["wanted"]["disk_bytes"].as_u64().unwrap() > 2_000_000_000 * 512 * 8);
}

#[test]
fn a_renamed_job_stays_one_run_in_tensorboard_and_its_restored_copy_is_another() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id my-copy --dir pool");
    let path = |id: &str| workspace.ask(&format!("tensorboard id:{id} logs"))["path"].clone();
    let before = path("my-copy");
    workspace.run("submit job.toml --id my-copy --set name=renamed --dir pool");
    assert_eq!(workspace.ask("status id:my-copy")["name"], "renamed");
    assert_eq!(path("my-copy"), before);
    workspace.ask("archive id:my-copy");
    workspace.ask("restore my-copy --id copy");
    assert_ne!(path("copy"), before);
}
