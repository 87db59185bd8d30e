//! Known issues of planning, restores and local pools. Each test asserts the promise, and is expected to fail.

use crate::support::{Workspace, is_alive};

#[test]
#[should_panic(expected = "the server was restarted")]
fn a_pool_that_was_shrunk_grows_without_a_restart() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2");
    workspace.run("cluster up --dir pool --hosts 1");
    let server = workspace.process("pool", "s0");
    workspace.run("cluster up --dir pool --hosts 3");
    assert!(is_alive(server.pid), "the server was restarted");
}

#[test]
#[should_panic(expected = "the ramp has fewer replica groups")]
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

#[test]
#[should_panic(expected = "the earlier step passes for the newest")]
fn a_plain_restore_is_no_repeat_of_one_that_named_a_step() {
    let workspace = Workspace::new();
    workspace.run("cluster up --dir pool --hosts 2 --archive archive");
    workspace.run("submit job.toml --id first --set save.keep_every=4 --dir pool");
    workspace.ask("archive first");
    workspace.ask("restore first --id second --step 4");
    let is_refused = workspace.try_run("restore first --id second --dir pool").status == Some(2);
    assert!(is_refused || workspace.saved_step("second") == 12, "the earlier step passes for the newest");
}
