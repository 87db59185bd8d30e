//! A running job that keeps no step is archived all the same.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::support::{Workspace, wait_for, wait_until};

#[test]
fn a_running_job_is_archived_at_first_and_then_within_six_hours_whoever_leads() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --threads 1 --archive archive");
    workspace.ask("submit job.toml --id long --no-wait --set steps=1000000 --set save.snapshot_every=8");
    let archived_after = |pool: &str, earlier: u64| {
        wait_for("a step in the archive", || {
            std::thread::sleep(Duration::from_millis(200));
            workspace.run(&format!("status long --dir {pool}"))[0]["archived_step"]
                .as_u64()
                .filter(|&step| step > earlier)
        })
    };
    let first = archived_after("pool", 0);
    assert!(
        workspace.try_run("status long --dir pool").stdout.contains(&format!("archived  step {first}, "))
    );
    workspace.run("cluster down --dir pool");

    // The next copy is due in a few seconds, by what the archive alone tells the next leader.
    let then = SystemTime::now() - Duration::from_secs(5 * 3600 - 10);
    for index in fs::read_dir(workspace.path("archive/long/indices")).unwrap() {
        fs::File::open(index.unwrap().path()).unwrap().set_modified(then).unwrap();
    }
    workspace.run("cluster up --dir other --hosts 2 --threads 1 --archive archive");
    assert_eq!(workspace.run("restore long --dir other")[0]["saved_step"], first);
    assert_eq!(archived_after("other", 0), first);
    let archived_at = workspace.run("status long --dir other")[0]["archived_at"].as_f64().unwrap();
    assert!((archived_at - then.duration_since(UNIX_EPOCH).unwrap().as_secs_f64()).abs() < 2.0);

    // A leader's first check copies a job too, so the job must rest until that has ended.
    wait_until("the check", || {
        fs::read_to_string(workspace.path("other/logs/s0.log")).unwrap().contains("checked the archive")
    });
    workspace.run("resume long --dir other");
    archived_after("other", first);
}
