//! A job's rules: the number that new jobs store, and the keys that release 79db17ff stored.

use trimtab_data::Dataset;
use trimtab_job::{ForkPoint, Job, JobError, JobSpec, Rule};
use trimtab_model::Shortcuts;

/// Four rules matter to it.
const FILE: &str = "steps = 10\ndata.path = 'data'\nspikes.skip_above = 6\noptimizer.kind = 'muon'
model = { family = 'glm4_moe', expert_groups = 4, top_groups = 1, top_k = 2, init_std = 0.002 }";
const KEYS: [(&str, Rule); 3] = [
    ("numerics.tiny_gradients", Rule::TinyGradients),
    ("spikes.counts_skips", Rule::CountsSkips),
    ("balance.leaves_full_groups", Rule::LeavesFullGroups),
];

fn data(folder: &tempfile::TempDir) -> Dataset {
    trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap()
}

fn file(keys: &str) -> JobSpec {
    JobSpec::parse(&format!("{FILE}\n{keys}"), &[]).unwrap()
}

fn fork(job: &Job, change: &str) -> Job {
    let open = |path: &std::path::Path| Dataset::open(path).map_err(JobError::from);
    job.fork(ForkPoint { job: "parent".into(), step: 1 }, &[change.into()], open).unwrap()
}

#[test]
fn a_new_job_stores_one_number_which_earlier_hosts_are_not_given() {
    let folder = tempfile::tempdir().unwrap();
    let job = Job::bind(file(""), &data(&folder)).unwrap();
    let stored = job.spec.to_toml();
    assert!(stored.contains("\nrules = 45\n"), "{stored}");
    assert!(KEYS.iter().all(|(key, _)| !stored.contains(key.split_once('.').unwrap().1)));
    assert_eq!(job.spec.protocol_needed(), Some(16));
    assert_eq!(fork(&job, "steps=20").spec.rules, job.spec.rules);
}

#[test]
fn a_job_of_79db17ff_keeps_any_mix_of_its_keys() {
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    let mut fingerprints = std::collections::HashSet::new();
    for declined in 0..1 << KEYS.len() {
        let is_on = |at: usize| declined >> at & 1 == 0;
        let lines = |all: bool| {
            let named = KEYS.iter().enumerate().filter(|(at, _)| all || !is_on(*at));
            String::from_iter(named.map(|(at, (key, _))| format!("{key} = {}\n", is_on(at))))
        };
        let saved = Job::bind(file(&format!("{}rules = 0", lines(true))), &data).unwrap();
        let number: u64 = KEYS.iter().enumerate().filter(|it| is_on(it.0)).map(|(_, it)| it.1 as u64).sum();
        assert_eq!((saved.spec.rules.number(), saved.spec.protocol_needed()), (number, Some(15)));
        assert!(!saved.spec.to_toml().contains("\nrules ="));
        assert!(fingerprints.insert(saved.fingerprint()));

        for sent in [file(&lines(false)), saved.spec_to_submit(), file(&format!("rules = {number}"))] {
            assert_eq!(Job::bind_again(sent, &data, Some(&saved)).unwrap(), saved);
        }
        for sent in
            [file(&format!("rules = {number}")), JobSpec::parse(&saved.spec.to_report(), &[]).unwrap()]
        {
            assert_eq!(Job::bind(sent, &data).unwrap().fingerprint(), saved.fingerprint());
        }
        let reported = saved.spec.to_report().parse::<toml::Table>().unwrap();
        assert_eq!(reported["rules"].as_integer(), Some(number.cast_signed()));
        assert_eq!(fork(&saved, "steps=20").spec.rules, saved.spec.rules);
        assert_eq!(fork(&saved, "rules=45").spec.rules.number(), 45);
    }
}

#[test]
fn a_fork_that_names_its_rules_gets_no_others() {
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    let [new, old] = ["", "rules = 0"].map(|keys| Job::bind(file(keys), &data).unwrap());
    assert_eq!(fork(&new, "rules=0").spec.rules, old.spec.rules);
    let settings = new.spec.settings_for_a_fork(&old.spec);
    assert_eq!(Vec::from_iter(settings.iter().map(ToString::to_string)), ["`rules` was 45 and is now 0"]);
}

#[test]
fn the_rules_of_a_later_release_are_refused() {
    let text = format!("{FILE}\nrules = {}", 1u64 << 40);
    for refusal in [JobSpec::parse(&text, &[]), JobSpec::parse_saved(&text)] {
        assert!(refusal.unwrap_err().to_string().contains("only a later release knows"));
    }
    for keys in ["rules = -1", "rules = 'new'", "spikes.counts_skips = 1"] {
        let refusal = JobSpec::parse(&format!("{FILE}\n{keys}"), &[]).unwrap_err().to_string();
        assert!(refusal.starts_with(&format!("`{}` must", keys.split_once(' ').unwrap().0)), "{refusal}");
    }
}

#[test]
fn only_a_new_wide_job_gets_the_cheaper_arithmetic_and_its_keys_can_decline_that() {
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    let wide =
        "steps = 10\ntokens_per_step = 32768\ndata.path = 'data'\nmodel = { hidden = 512, vocab = 4096 }";
    let file =
        |keys: &[&str]| JobSpec::parse(wide, &Vec::from_iter(keys.iter().map(|it| it.to_string()))).unwrap();
    let (none, new) = (Shortcuts::default(), Job::bind(file(&[]), &data).unwrap());
    let exact_forward = Shortcuts {
        rounds_activations: true,
        integer_attention: true,
        long_spans: true,
        longer_spans: true,
        ..none
    };
    for (keys, expected) in [
        (&[][..], Shortcuts { gate_and_up_of_bytes: true, ..exact_forward }),
        (&["tokens_per_step=16384"], exact_forward),
        (&["numerics.forward_factors='int16'"], exact_forward),
        (&["numerics.backward_factors='int16'"], none),
        (&["numerics.factors='int16'", "numerics.backward_factors='int7'"], none),
        (&["model.hidden=256"], none),
        (&["optimizer.kind='muon'", "numerics.backward_factors='int7'"], none),
        (&["rules=0"], none),
    ] {
        let job = Job::bind(file(keys), &data).unwrap();
        assert_eq!(job.native().shortcuts, expected, "{keys:?}");
        assert_eq!(fork(&job, "steps=20").native().shortcuts, expected, "{keys:?}");
        for sent in [file(keys), job.spec_to_submit(), JobSpec::parse(&job.spec.to_report(), &[]).unwrap()] {
            assert_eq!(Job::bind(sent.clone(), &data).unwrap().fingerprint(), job.fingerprint(), "{keys:?}");
            assert_eq!(Job::bind_again(sent, &data, Some(&job)).unwrap(), job, "{keys:?}");
        }
    }
    let saved = Job::bind(file(&["rules=0"]), &data).unwrap();
    assert_eq!(Job::bind_again(file(&[]), &data, Some(&saved)).unwrap(), saved);
    assert!(new.as_earlier_versions_bound_it(None).iter().any(|it| it.fingerprint() == saved.fingerprint()));
    assert_eq!(fork(&new, "numerics.factors='int16'").native().shortcuts, none);
}

fn wide(keys: &[&str]) -> JobSpec {
    let file = "steps = 10\ndata.path = 'data'\nmodel = { hidden = 512, vocab = 4096, seq_len = 512 }";
    JobSpec::parse(file, &Vec::from_iter(keys.iter().map(|it| it.to_string()))).unwrap()
}

#[test]
fn a_ramp_has_the_arithmetic_of_its_first_size_and_so_has_a_fork_for_each_size() {
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    for (first, second) in [(16_384, 32_768), (32_768, 16_384), (16_384, 512), (512, 32_768)] {
        let sizes =
            format!("tokens_per_step=[{{from_step=1,tokens={first}}},{{from_step=2,tokens={second}}}]");
        let ramp = Job::bind(wide(&[&sizes]), &data).unwrap();
        let parent = Job::bind(wide(&[&format!("tokens_per_step={first}")]), &data).unwrap();
        for job in [&parent, &fork(&parent, &format!("tokens_per_step={second}"))] {
            assert_eq!(ramp.native().shortcuts, job.native().shortcuts, "{sizes}");
        }
        assert_eq!(Job::bind_again(wide(&[&sizes]), &data, Some(&ramp)).unwrap(), ramp, "{sizes}");
    }
}

#[test]
fn a_ramp_that_was_saved_with_the_rules_of_its_largest_size_keeps_them_even_if_it_is_lost() {
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    let sizes = "tokens_per_step=[{from_step=1,tokens=16384},{from_step=2,tokens=32768}]";
    let new = Job::bind(wide(&[sizes]), &data).unwrap();
    let rules = format!("rules={}", new.spec.rules.number() + Rule::GateAndUpOfBytes as u64);
    let saved = Job::bind(wide(&[sizes, &rules]), &data).unwrap();
    assert_eq!(Job::bind_again(wide(&[sizes]), &data, Some(&saved)).unwrap(), saved);
    assert!(new.as_earlier_versions_bound_it(None).iter().any(|it| it.fingerprint() == saved.fingerprint()));
}

#[test]
fn a_fork_never_gains_the_arithmetic_that_its_parent_has_declined() {
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    let (exact_forward, exact_backward) =
        ("numerics.forward_factors='int16'", "numerics.backward_factors='int16'");
    for (keys, change) in [
        (&[exact_forward, "tokens_per_step=1024"][..], "tokens_per_step=32768"),
        (&[exact_forward, exact_backward, "tokens_per_step=32768"], "numerics.backward_factors='int7'"),
    ] {
        let parent = Job::bind(wide(keys), &data).unwrap();
        let shortcuts = fork(&parent, change).native().shortcuts;
        assert!(shortcuts.long_spans && !shortcuts.gate_and_up_of_bytes, "{change}");
    }
    let parent = Job::bind(wide(&["numerics.factors='int16'"]), &data).unwrap();
    assert_eq!(fork(&parent, "numerics.backward_factors='int7'").native().shortcuts, Shortcuts::default());
}

#[test]
fn only_a_new_job_with_large_experts_and_small_steps_gets_long_expert_chunks() {
    const TUNING: &str = "steps = 10\ndata.path = 'data'\ntokens_per_step = 4096
model = { layers = 2, hidden = 256, heads = 4, seq_len = 128, experts = 4, top_k = 2, expert_width = 704 }";
    let folder = tempfile::tempdir().unwrap();
    let data = data(&folder);
    let bind = |keys: &[&str], saved: Option<&Job>| {
        let keys = Vec::from_iter(keys.iter().map(|&key| key.to_owned()));
        Job::bind_again(JobSpec::parse(TUNING, &keys).unwrap(), &data, saved).unwrap()
    };
    let chunks = |job: Job| (job.spec.follows(Rule::LongExpertChunks), job.batch_layout().expert_chunk_rows);
    assert_eq!(chunks(bind(&[], None)), (true, 128));
    assert_eq!(chunks(bind(&[], Some(&bind(&["rules=0"], None)))), (false, 16));
    assert_eq!(chunks(bind(&["model.expert_width=64"], None)), (false, 16));
    assert_eq!(chunks(bind(&["tokens_per_step=65536"], None)), (false, 256));
    // Nine billion weights need more hosts for their state than 64 chunks could level.
    assert_eq!(chunks(bind(&["model.layers=64", "model.experts=128", "model.hidden=512"], None)).1, 16);
}
