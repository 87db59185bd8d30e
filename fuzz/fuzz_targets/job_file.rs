//! Any text is refused, or is a job that survives its own encoding, can be sized up and, if small, trains.
#![no_main]

use trimtab_fuzz::{DATA, train};
use trimtab_job::placement::footprint;
use trimtab_job::{Job, JobSpec};

const TRAINED_WORK_MAX: u64 = 4 << 20;
const TRAINED_MEMORY_BYTES_MAX: u64 = 40 << 20;

libfuzzer_sys::fuzz_target!(|text: &str| {
    // `^^` and two letters stand for so many brackets of so many dotted parts, which chance would never pile up.
    let text = match text.split_once("^^").filter(|(_, rest)| rest.len() >= 2 && rest.is_char_boundary(2)) {
        Some((before, rest)) => {
            let [brackets, parts] = [0, 1].map(|at| usize::from(rest.as_bytes()[at] % 96));
            let opening = format!("{{{}a = ", "a.".repeat(parts)).repeat(brackets);
            format!("{before}{opening}1{}{}", "}".repeat(brackets), &rest[2..])
        }
        None => text.to_owned(),
    };
    // Lines that start with `!` are given as --set.
    let (sets, lines): (Vec<&str>, Vec<&str>) = text.lines().partition(|line| line.starts_with('!'));
    let sets: Vec<String> = sets.iter().map(|set| set[1..].to_owned()).collect();
    let Ok(job) = JobSpec::parse(&lines.join("\n"), &sets).and_then(|spec| Job::bind(spec, &DATA)) else {
        return;
    };

    let decoded: Job = serde_json::from_slice(&serde_json::to_vec(&job).unwrap()).unwrap();
    assert!(decoded == job && decoded.fingerprint() == job.fingerprint());

    let [alone, _] = [1, job.spec.hosts.unwrap_or(2)].map(|hosts| footprint(&job, hosts));
    let tokens =
        (job.spec.tokens_per_step.largest() + job.spec.eval.tokens + job.spec.model.seq_len.pow(2)) as u64;
    if alone.parameters.saturating_mul(tokens) <= TRAINED_WORK_MAX
        && alone.memory.bytes(1) <= TRAINED_MEMORY_BYTES_MAX
    {
        let _diverged = train(&job, None, job.spec.steps.min(3));
    }
});
