//! A job that is admitted stays within its hosts' memory.

use crate::isolation::pool_with;
use crate::support::{Workspace, wait_for};

/// Runs a job on hosts that have only what admission asks for.
fn assert_fits(keys: &str) {
    assert_fits_in(keys, |workspace, dry_run| {
        (workspace.try_run(dry_run).records()[0]["wanted"]["memory_bytes"].as_u64().unwrap() >> 20) + 1
    });
}

/// The same with the least memory for which it gets whole layers.
fn assert_whole_layers_fit(keys: &str) {
    assert_fits_in(&format!("{keys} parallelism.whole_layers=true"), |workspace, dry_run| {
        let has_none = |mib: &u64| {
            let ended = workspace.try_run(&format!("{dry_run} --thread-gflops 200 --memory-mib {mib}"));
            ended.status != Some(0) || ended.records()[0]["plan"]["whole_layers"] != true
        };
        let sizes = Vec::from_iter((64..1024).step_by(4));
        sizes[sizes.partition_point(has_none)]
    });
}

/// `least_mib` is given the command for the job's dry run.
fn assert_fits_in(keys: &str, least_mib: impl FnOnce(&Workspace, &str) -> u64) {
    let workspace = Workspace::new();
    let job = format!("job.toml --set {}", keys.replace(' ', " --set "));
    let mib = least_mib(&workspace, &format!("run {job} --threads 1 --dry-run --json"));
    let _hosts = pool_with(&workspace, &format!("--memory-mib {mib}"));
    workspace.run(&format!("submit {job} --id tight --dir pool --no-wait"));
    // The work is too much for one limit of time, so each wait is only for another part of a step.
    let progress = || {
        let status = workspace.ask("status tight");
        (status["state"].clone(), ["step", "share_done"].map(|key| status["computing"][key].as_f64()))
    };
    let mut last = progress();
    while last.0 != "done" {
        assert!(last.0 != "failed", "{}", workspace.ask("status tight"));
        last = wait_for("progress", || {
            Some(progress()).filter(|now| now.1 > last.1 || now.0 == "done" || now.0 == "failed")
        });
    }
    let log = workspace.try_run("logs tight --dir pool").stdout;
    assert!(!log.lines().any(|it| it.contains("generation ended") && it.contains("memory")), "{log}");
}

#[test]
fn a_job_that_logs_most_assignments_and_seldom_saves_fits() {
    assert_fits(
        "hosts=1 steps=12 save.every=12 tokens_per_step=131072 balance.controller=none balance.capacity_factor=1 \
         balance.overflow=drop model.layers=1 model.hidden=4 model.heads=1 model.expert_width=1 model.experts=256 \
         model.top_k=16 model.init_std=1e-60",
    );
}

#[test]
fn a_job_that_checks_every_chunk_of_large_experts_fits() {
    assert_fits(
        "hosts=2 steps=2 tokens_per_step=512 checks.one_in=1 lora.rank=8 model.layers=1 model.hidden=1024 \
         model.head_dim=8 model.experts=8 model.top_k=8 model.expert_width=812 model.seq_len=512",
    );
}

#[test]
fn the_steward_of_many_experts_and_microbatches_fits() {
    assert_whole_layers_fit(
        "hosts=4 steps=1 tokens_per_step=7680 parallelism.microbatch_tokens=64 parallelism.partition_tokens=512 \
         model.layers=8 model.hidden=16 model.experts=512 model.expert_width=4 model.seq_len=64",
    );
}

#[test]
fn the_wide_shares_of_a_step_that_is_redone_fit() {
    assert_whole_layers_fit(
        "hosts=3 steps=2 tokens_per_step=6144 optimizer.eps=1e-10 parallelism.microbatch_tokens=128 model.layers=1 \
         model.hidden=128 model.experts=48 model.expert_width=2048 model.top_k=8 model.seq_len=128",
    );
}
