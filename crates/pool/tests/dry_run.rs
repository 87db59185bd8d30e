//! A dry run's figures against measured ones, which `journal/decisions/step/dry-run.md` has. Sizes may miss by 20%, and
//! times by 30%.

use trimtab_job::placement::{HostShape, MachineSpeeds};
use trimtab_job::{Job, JobSpec};
use trimtab_pool::api::Estimate;

const TIDE: &str = include_str!("../../../bench/tide.toml");
const REEF: &str = include_str!("../../../bench/reef.toml");
const MEASURED_SPEEDS: MachineSpeeds = MachineSpeeds { thread_flop_per_s: 210e9, link_bytes_per_s: 285e6 };

fn estimate(file: &str, settings: &[&str], vocab: usize, sources: &[&str], hosts: &[HostShape]) -> Estimate {
    let spec = JobSpec::parse(file, &Vec::from_iter(settings.iter().map(ToString::to_string))).unwrap();
    let job = Job { spec, vocab, data_digest: blake3::hash(b""), upload: None };
    trimtab_pool::estimate(&job, sources, hosts, MEASURED_SPEEDS)
}

#[track_caller]
fn assert_within(share: f64, estimated: f64, measured: &[f64]) {
    assert!(measured.iter().all(|it| (estimated / it - 1.0).abs() <= share), "{estimated} for {measured:?}");
}

#[test]
fn a_small_jobs_memory_includes_the_host_and_the_allocator() {
    let settings = ["hosts=128", "model.experts=512", "tokens_per_step=4194304"];
    let tide = estimate(TIDE, &settings, 1024, &["code"], &HostShape::uniform(128, 8, 1));
    assert_within(0.2, tide.plan.memory_bytes as f64, &[393e6, 416e6]);
    assert_within(0.3, tide.step_seconds, &[1.12, 1.24]);
}

#[test]
fn a_step_waits_for_its_slowest_machine() {
    let reef = estimate(REEF, &[], 32_768, &["code"], &HostShape::uniform(16, 1, 8));
    assert_within(0.3, reef.step_seconds, &[8.24, 9.37]);
}

#[test]
fn no_disk_is_expected_for_drops_that_nothing_forces() {
    let reef = estimate(REEF, &[], 32_768, &["code"], &HostShape::uniform(16, 1, 8));
    assert_within(0.2, reef.wanted.disk_used_bytes as f64, &[578e6]);
}

#[test]
fn the_history_counts_every_source_and_every_evaluation() {
    let file = "steps = 31_100\nhosts = 2\ntokens_per_step = 64\ndata.path = 'data'\neval = { tokens = 4800, every = 1 }
        model = { layers = 1, hidden = 8, heads = 1, seq_len = 8, experts = 4, top_k = 2, expert_width = 4 }";
    let sources = ["padding-source-0000"; 600];
    let padded = estimate(file, &[], 256, &sources, &HostShape::uniform(2, 2, 1));
    // Six disks held 74 to 77 MiB each.
    assert_within(0.2, padded.history_bytes as f64, &[6.0 * 74.0, 6.0 * 77.0].map(|mib| mib * 1_048_576.0));
}
