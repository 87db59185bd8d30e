//! Job files as users write them, good and bad.

use proptest::prelude::*;
use trimtab_job::{Job, JobError, JobSpec, Rule};

const LEAST: &str = "steps = 10\ndata.path = 'data'";
const TIDE: &str = include_str!("../../../bench/tide.toml");

fn parse(text: &str, overrides: &[&str]) -> Result<JobSpec, JobError> {
    JobSpec::parse(text, &overrides.iter().map(|it| it.to_string()).collect::<Vec<_>>())
}

fn job(overrides: &[&str]) -> Job {
    Job {
        spec: parse(TIDE, overrides).unwrap(),
        vocab: 256,
        data_digest: blake3::hash(b"data"),
        upload: None,
    }
}

#[test]
fn a_job_survives_both_wire_formats() {
    let job = job(&["balance.capacity_factor=inf", "balance.count_lag=[0, 2]", "balance.controller=pid"]);
    assert_eq!(postcard::from_bytes::<Job>(&postcard::to_stdvec(&job).unwrap()).unwrap(), job);
    assert_eq!(serde_json::from_str::<Job>(&serde_json::to_string(&job).unwrap()).unwrap(), job);
}

#[test]
fn gates_are_softmax_unless_the_heads_are_odd_or_the_job_was_saved_without_the_key() {
    let gate = |spec: Result<JobSpec, JobError>| spec.unwrap().model.gate.name();
    assert_eq!(gate(parse(LEAST, &[])), "softmax");
    assert_eq!(gate(parse(LEAST, &["model.hidden=50"])), "sigmoid");
    assert_eq!(gate(JobSpec::parse_saved(LEAST)), "sigmoid");
    assert!(parse(LEAST, &["model.hidden=50", "model.gate=softmax"]).is_err());
    assert_ne!(job(&[]).fingerprint(), job(&["model.gate=sigmoid"]).fingerprint());
}

#[test]
fn only_a_new_built_in_model_gets_the_projection_and_the_gate_scale_unasked() {
    let keys =
        |spec: Result<JobSpec, JobError>| spec.map(|it| (it.model.router_projection, it.model.gate_scale));
    let top_1 = format!("{LEAST}\nmodel = {{ top_k = 1, experts = 128 }}");
    assert_eq!(keys(parse(LEAST, &[])).unwrap(), (true, 1.0));
    assert_eq!(keys(parse(&top_1, &[])).unwrap(), (true, 16.0));
    assert_eq!(keys(parse(&top_1, &["model.gate=sigmoid"])).unwrap(), (true, 1.0));
    assert_eq!(keys(JobSpec::parse_saved(&top_1)).unwrap(), (false, 1.0));
    for other in ["init.path=/x", "model.code=/x"] {
        assert_eq!(keys(parse(&top_1, &[other])).unwrap(), (false, 1.0));
    }
    let asked = ["init.path=/x", "model.router_projection=true", "model.gate_scale=4"];
    assert_eq!(keys(parse(&top_1, &asked)).unwrap(), (true, 4.0));
}

#[test]
fn under_late_counts_a_balance_group_is_a_small_part_of_the_batch() {
    for tokens in [4096, 32_768, 49_152, 262_144, 360_448, 4_194_304] {
        let layout = job(&["balance.count_lag=2", &format!("tokens_per_step={tokens}")]).batch_layout();
        assert!(tokens / layout.partitions / layout.balance_groups <= (tokens / 8).min(32_768), "{layout:?}");
    }
}

#[test]
fn only_short_sequences_are_routed_whole() {
    let layout =
        |seq_len: &str| job(&["tokens_per_step=4194304", "model.experts=512", seq_len]).batch_layout();
    let rounds = ["model.seq_len=128", "model.seq_len=4096"]
        .map(layout)
        .map(|it| (it.rounds, it.routes_whole_sequences));
    assert_eq!(rounds, [(2, true), (8, false)]);
}

#[test]
fn one_routing_round_uses_no_counts_of_its_own_step() {
    let layout = job(&["balance.slices=1"]).batch_layout();
    let corrects: Vec<bool> = layout.microbatches_of(3).map(|it| layout.corrects_bias(it)).collect();
    assert_eq!((layout.rounds, &corrects[..]), (1, &[false, false, false, true][..]));
}

#[test]
fn a_job_that_was_saved_without_finer_integers_is_not_taken_for_one_with_them() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let bound = |keys: &[&str]| Job::bind(parse(LEAST, keys).unwrap(), &data).unwrap();
    let (muon, small) = ("optimizer.kind=muon", "model.init_std=0.002");
    for usual in [&[muon][..], &[small], &[muon, "model.init_std=0.005"]] {
        assert_eq!(bound(usual).spec.rules, Default::default(), "{usual:?}");
    }
    let mut saved = bound(&[muon, small]);
    assert_eq!(std::mem::take(&mut saved.spec.rules).number(), Rule::TinyGradients as u64);
    assert_eq!(serde_json::from_str::<Job>(&serde_json::to_string(&saved).unwrap()).unwrap(), saved);
    assert_ne!(bound(&[muon, small]).fingerprint(), saved.fingerprint());
    assert_eq!(bound(&[muon, small, "numerics.tiny_gradients=false"]).fingerprint(), saved.fingerprint());
}

#[test]
fn only_a_new_job_that_is_large_enough_gets_cheaper_arithmetic() {
    use trimtab_numerics::IntegerFactors::{Int7, Int16};
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let bound =
        |keys: &[&str], earlier| Job::bind_again(parse(LEAST, keys).unwrap(), &data, earlier).unwrap();
    let arithmetic = |job: Job| (job.native().head_samples, job.native().backward_factors);
    let large = ["model.vocab=4096", "model.hidden=256"];
    assert_eq!(arithmetic(bound(&[], None)), (0, Int16));
    assert_eq!(arithmetic(bound(&large[..1], None)), (0, Int16));
    assert_eq!(arithmetic(bound(&large[1..], None)), (0, Int16));
    assert_eq!(arithmetic(bound(&large, None)), (256, Int7));
    assert_eq!(arithmetic(bound(&[large[0], large[1], "numerics.factors=int16"], None)), (0, Int16));
    let mut saved = bound(&large, None);
    saved.spec.numerics = Default::default();
    assert_eq!(bound(&large, Some(&saved)), saved);
}

#[test]
fn a_saved_job_and_its_forks_keep_their_backward_factors() {
    use trimtab_numerics::IntegerFactors::{Int7, Int8, Int16};
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let file = |key: &str| parse(LEAST, &["model.hidden=512", key]).unwrap();
    let factors = |job: Job| job.native().backward_factors;
    let fork = |parent: &Job, change: &str| {
        let point = trimtab_job::ForkPoint { job: "parent".into(), step: 1 };
        let open = |path: &std::path::Path| trimtab_data::Dataset::open(path).map_err(JobError::from);
        parent.fork(point, &[change.into()], open).unwrap()
    };
    let mut fingerprints = Vec::new();
    for (key, expected) in [(None, Int16), (Some(Int16), Int16), (Some(Int8), Int8)] {
        let mut saved = Job::bind(file("seed=1"), &data).unwrap();
        saved.spec.numerics.backward_factors = key;
        fingerprints.push(saved.fingerprint());
        // A value that is no default was named, and is not taken for granted once it is left out.
        let unnamed = Job::bind_again(file("seed=1"), &data, Some(&saved)).unwrap();
        assert_eq!(unnamed == saved, expected == Int16);
        assert_eq!(Job::bind_again(saved.spec_to_submit(), &data, Some(&saved)).unwrap(), saved);
        assert_eq!(Job::bind(saved.spec_to_submit(), &data).unwrap().fingerprint(), saved.fingerprint());
        assert_eq!(factors(fork(&saved, "steps=20")), expected);
        assert_eq!(factors(fork(&saved, "numerics.backward_factors=int7")), Int7);
        for plain in ["numerics.factors=int16", "numerics.factors=bf16"] {
            assert_eq!(factors(fork(&saved, plain)), Int16);
            assert_eq!(factors(Job::bind(file(plain), &data).unwrap()), Int16);
        }
    }
    assert!(fingerprints[0] == fingerprints[1] && fingerprints[1] != fingerprints[2]);
    let refusal = parse(LEAST, &["numerics.factors=f32", "numerics.backward_factors=int7"]).unwrap_err();
    assert!(refusal.to_string().contains("numerics.backward_factors"));
}

#[test]
fn with_muon_only_a_saved_job_has_cheaper_arithmetic_that_it_does_not_name() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let file =
        |keys: &[&str]| parse(LEAST, &[&["model.vocab=4096", "model.hidden=256"], keys].concat()).unwrap();
    let bound = |keys: &[&str]| Job::bind(file(keys), &data).unwrap();
    let muon = "optimizer.kind=muon";
    for key in ["seed=2", "numerics.forward_factors=int7", "numerics.logit_factors=int16"] {
        let (new, mut old) = (bound(&[muon, key]), bound(&[muon, key]));
        old.spec.numerics = bound(&[key]).spec.numerics;
        assert_eq!((new.native().head_samples, old.native().head_samples), (0, 256));
        for job in [new, old] {
            assert_eq!(Job::bind_again(file(&[muon, key]), &data, Some(&job)).unwrap(), job);
            assert_eq!(Job::bind(job.spec_to_submit(), &data).unwrap().fingerprint(), job.fingerprint());
        }
    }
    let (new, named) =
        (bound(&[muon]), bound(&[muon, "numerics.head_samples=256", "numerics.backward_factors=int7"]));
    assert_eq!(Job::bind_again(file(&[muon]), &data, Some(&named)).unwrap().fingerprint(), new.fingerprint());
    assert!(new.as_earlier_versions_bound_it(None).iter().any(|it| it.fingerprint() == named.fingerprint()));
    for key in ["head_samples=64", "head_samples=0", "backward_factors=int16", "forward_factors=int7"] {
        let key = &format!("numerics.{key}");
        let (new, mut old) = (bound(&[muon, key]), bound(&[muon, key]));
        old.spec.numerics = bound(&[key]).spec.numerics;
        assert!(new.as_earlier_versions_bound_it(None).contains(&old), "{key}");
    }
}

#[test]
fn a_saved_job_and_its_forks_go_on_without_finer_integers() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let file = parse(LEAST, &["optimizer.kind=muon", "model.init_std=0.002"]).unwrap();
    let mut saved = Job::bind(file.clone(), &data).unwrap();
    saved.spec.rules = Default::default();
    assert_eq!(Job::bind_again(file, &data, Some(&saved)).unwrap(), saved);
    assert_eq!(Job::bind_again(saved.spec_to_submit(), &data, Some(&saved)).unwrap(), saved);
    assert_eq!(Job::bind(saved.spec_to_submit(), &data).unwrap().fingerprint(), saved.fingerprint());

    let key_of_fork = |parent: &Job, change: &str| {
        let point = trimtab_job::ForkPoint { job: "parent".into(), step: 1 };
        let open = |path: &std::path::Path| trimtab_data::Dataset::open(path).map_err(JobError::from);
        parent.fork(point, &[change.into()], open).unwrap().spec.follows(Rule::TinyGradients).then_some(true)
    };
    assert_eq!(key_of_fork(&saved, "steps=20"), None);
    assert_eq!(key_of_fork(&saved, "numerics.tiny_gradients=true"), Some(true));
    let usual = Job::bind(parse(LEAST, &[]).unwrap(), &data).unwrap();
    assert_eq!(key_of_fork(&usual, "steps=20"), None);
    assert_eq!(key_of_fork(&usual, "optimizer.eps=1e-15"), Some(true));
}

#[test]
fn the_fingerprint_covers_what_changes_the_result_and_nothing_else() {
    let plain = job(&[]);
    let harmless =
        "name=x hosts=3 min_hosts=1 priority=9 save.copies=3 balance.spill=false eval.every=1 data.path=/x";
    let same = job(&harmless.split(' ').collect::<Vec<_>>());
    assert_eq!((same.fingerprint(), same.batch_layout()), (plain.fingerprint(), plain.batch_layout()));
    for change in [
        "seed=2",
        "steps=9",
        "optimizer.lr=1",
        "exchange.precision=f32",
        "numerics.factors=bf16",
        "numerics.head_samples=16",
        "numerics.logit_factors=int7",
        "numerics.forward_factors=int7",
        "data.order=sequential",
    ] {
        assert_ne!(job(&[change]).fingerprint(), plain.fingerprint(), "{change}");
    }
    assert_ne!(Job { data_digest: blake3::hash(b"other"), ..job(&[]) }.fingerprint(), plain.fingerprint());
}

#[test]
fn a_job_names_the_later_keys_of_steer_only_if_it_uses_them() {
    let plain = job(&["model.family=mixtral"]);
    assert!(!["logits", "slack"].iter().any(|key| plain.spec.to_toml().contains(&format!("\n{key} ="))));
    for key in ["balance.steer.logits=true", "balance.steer.slack=0.1"] {
        assert_eq!(job(&["model.family=mixtral", key]).spec.protocol_needed(), Some(16), "{key}");
    }
}

#[test]
fn errors_name_the_key_and_the_remedy() {
    for (text, set, complaint) in [
        ("", "seed=1", "`data.path` is required"),
        ("data.path = 'x'", "seed=1", "`steps` is required"),
        (LEAST, "model.expert=4", "`model.expert` is not a key of a job file; use one of `layers`"),
        (LEAST, "stpes=4", "`stpes` is not a key"),
        (LEAST, "model.top_k=33", "`model.top_k` is 33, above model.experts (32)"),
        (LEAST, "model.layers=-1", "`model.layers` cannot be used"),
        (LEAST, "balance.controller=best", "expected one of `steer`"),
        (LEAST, "balance.steer.logits=true", "or set model.family to mixtral"),
        (LEAST, "balance={capacity_factor=1.1, steer.slack=0.15}", "beyond their capacity"),
        (LEAST, "balance={count_lag=2, steer.slack=0.15}", "experts could swing"),
        (LEAST, "tokens_per_step=1000", "such as 896"),
        (LEAST, "save.copies=1", "`save.copies` is 1: set it from 2"),
        (LEAST, "numerics.head_samples=3", "`numerics.head_samples` is 3: set it from 16"),
        (LEAST, "numerics={factors='f32', head_samples=256}", "factors other than f32"),
        (LEAST, "model=3", "`model` is a section: write its keys under [model]"),
        (LEAST, "priority=high", "expected a whole number"),
        (LEAST, "exchange.precision=fp16", "expected one of `int8`, `bf16`, `f32`"),
        (
            "steps = 1\ndata.path = 'x'\nmodel.code = 'x'",
            "torch.device=cuda",
            "`torch.device` no longer exists",
        ),
        (LEAST, "exchange.waves=2", "use parallelism.microbatch_tokens"),
        (LEAST, "init={job='a', step=1}", "`init.job` no longer exists: use `trimtab fork`"),
        (LEAST, "init={path='a', digest='b'}", "`init.digest` is filled in"),
        (LEAST, "retired.x=1", "`retired` is not a key"),
        (LEAST, "steps.x=1", "`steps` is not a section"),
        (LEAST, "steps", "write KEY=VALUE"),
        (LEAST, "data.mixture=[{from_step=2, weights={a=1}}]", "must be 1 in the first phase"),
        (LEAST, "data.mixture=[{from_step=1, weights={a=-1}}]", "`data.mixture.weights.a` is -1"),
        ("steps = ", "seed=1", "line 1"),
    ] {
        let error = parse(text, &[set]).unwrap_err().to_string();
        assert!(error.contains(complaint), "{error}");
    }
}

#[test]
fn binding_refuses_a_mixture_of_unknown_sources() {
    let folder = tempfile::tempdir().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 64, &[("code", 500)]).unwrap();
    let error = Job::bind(parse(TIDE, &[]).unwrap(), &data).unwrap_err().to_string();
    assert!(error.contains("data.mixture.weights.dictionary") && error.contains("use code"), "{error}");
    assert!(Job::bind(parse(LEAST, &[]).unwrap(), &data).unwrap().spec.data.path.is_absolute());
    assert!(job(&[]).check_data(&data).is_err());
}

#[test]
fn the_default_batch_suits_any_sequence_length() {
    assert_eq!(parse(LEAST, &["model.seq_len=100"]).unwrap().tokens_per_step.largest(), 16_300);
}

fn hostile_override() -> impl Strategy<Value = String> {
    let keys = "seed steps tokens_per_step hosts min_hosts priority model.layers model.hidden model.heads \
        model.seq_len model.experts model.top_k model.expert_width model.shared_experts optimizer.warmup_steps \
        balance.slices balance.group_tokens balance.count_lag balance.capacity_factor save.keep_every eval.tokens model";
    let values = "0 1 2 3 7 64 1024 32768 65535 1048576 2147483648 9223372036854775807 18446744073709551615 -1 nan inf [] {} x";
    let choice = |words: &'static str| prop::sample::select(words.split_whitespace().collect::<Vec<_>>());
    (choice(keys), choice(values)).prop_map(|(key, value)| format!("{key}={value}"))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    #[test]
    fn any_job_file_is_refused_or_round_trips_and_tiles_its_batch(
        overrides in prop::collection::vec(hostile_override(), 0..5),
    ) {
        let Ok(spec) = JobSpec::parse(LEAST, &overrides) else { return Ok(()) };
        prop_assert_eq!(&JobSpec::parse(&spec.to_toml(), &[]).unwrap(), &spec);
        let units = spec.batch_layout();
        prop_assert_eq!(units.tokens(), spec.tokens_per_step.largest());
        for sequence in (0..units.sequences).take(100) {
            let rounds = (0..units.rounds).map(|round| units.round_positions(sequence, round).len());
            prop_assert_eq!(rounds.sum::<usize>(), units.seq_len);
            prop_assert!(units.balance_group_of(sequence) < units.balance_groups);
        }
        let sequences = (0..units.microbatches).map(|microbatch| units.sequences_in(microbatch));
        prop_assert_eq!(sequences.sum::<usize>(), units.sequences);
    }
}

#[test]
fn the_reference_has_every_key_with_its_default_and_its_examples_parse() {
    const REFERENCE: &str = include_str!("../../../docs/reference/job-file.md");
    let defaults: toml::Table = parse(LEAST, &[]).unwrap().to_toml().parse().unwrap();
    let mut keys: Vec<(String, toml::Value)> = defaults.into_iter().collect();
    while let Some((key, value)) = keys.pop() {
        if let toml::Value::Table(section) = value {
            keys.extend(section.into_iter().map(|(name, value)| (format!("{key}.{name}"), value)));
            continue;
        }
        let row = REFERENCE.lines().find(|line| line.starts_with(&format!("| `{key}`")));
        let row = row.unwrap_or_else(|| {
            panic!("docs/reference/job-file.md needs a row for `{key}`, by default {value}")
        });
        let documented = row.split('|').nth(2).unwrap().trim_matches([' ', '`']);
        assert!(
            documented == "required" || documented.parse() == Ok(value.clone()),
            "docs/reference/job-file.md: `{key}` is {value}"
        );
    }
    for example in REFERENCE.split("```toml\n").skip(1) {
        parse(example.split("```").next().unwrap(), &[]).unwrap();
    }
}

/// The fingerprints are those that a3b4286 computed, which still had the keys.
#[test]
fn a_saved_job_with_a_retired_key_keeps_its_fingerprint_and_is_trained_only_as_it_asked() {
    for (keys, fingerprint, is_trainable) in [
        ("balance = { capacity_scope = 'batch', steer.nudge = 'margins' }", "d5cec5179285166f", true),
        ("model.code = 'model'\ntorch.device = 'cpu'", "2ad50a64a879546e", true),
        ("balance.capacity_scope = 'partition'", "7018d024c63bfd30", false),
        ("balance = { steer.nudge = 'counts', pid.kd = 0.5 }", "016d95e71853c75b", false),
    ] {
        let spec = JobSpec::parse_saved(&format!("steps = 1\ndata.path = 'data'\n{keys}")).unwrap();
        assert_eq!(JobSpec::parse_saved(&spec.to_toml()).unwrap(), spec);
        assert_eq!(spec.check_trainable().is_ok(), is_trainable, "{keys}");
        let job = Job { spec, vocab: 256, data_digest: [7; 32].into(), upload: None };
        assert_eq!(&job.fingerprint().to_hex()[..16], fingerprint, "{keys}");
    }
}

#[test]
fn a_value_that_nests_deeply_is_refused_before_anything_walks_it() {
    let nested = |brackets: usize, parts: usize| {
        format!("{{{} = ", vec!["a"; parts].join(".")).repeat(brackets) + "1" + &"}".repeat(brackets)
    };
    let own_model = format!("{LEAST}\nmodel.code = 'code'");
    parse(&format!("{own_model}\nmodel.args.x = {}", nested(4, 4)), &[]).unwrap();
    // The last is the deepest that the parser itself accepts.
    for deep in [nested(6, 6), nested(20, 70), nested(78, 78)] {
        let in_the_file = parse(&format!("{own_model}\nmodel.args.x = {deep}"), &[]);
        let as_an_override = parse(&own_model, &[&format!("model.args.x={deep}")]);
        for refused in [in_the_file, as_an_override] {
            assert!(refused.unwrap_err().to_string().contains("nests more than"));
        }
    }
}

const OWN_MODEL: &str = r#"
steps = 10
data.path = 'data'
model = { code = 'code', vocab = 512, layers = 1, hidden = 32, heads = 1, experts = 4, top_k = 2, gate = 'sigmoid' }
[torch.probe]
vocab = 512
groups = 1
top_groups = 1
dense = [{ name = 'dense', shape = [32] }]
expert = [{ name = 'expert', shape = [32] }]
chunks = [[32, 64]]
expert_optimizer_values = 64
costs = { dense_macs_per_token = 1, activation_bytes_per_token = 1, trial_seq_len = 16 }
observed = '{"may_run_as_written":true}'
checkpoint = '''{"config": {}, "dense": [{"name": "dense", "shape": [32]}],
    "layers": [{"expert": [{"name": "{expert}", "shape": [32]}], "bias": {"name": "bias", "shape": [4]}}]}'''
"#;

#[test]
fn a_job_that_an_earlier_server_admitted_and_its_forks_never_run_as_written() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let sent = JobSpec::parse_saved(OWN_MODEL).unwrap();
    let new = Job::bind(sent.clone(), &data).unwrap();
    let mut old = new.clone();
    old.spec.torch.clone_from(&sent.torch);
    assert_eq!(old.fingerprint(), new.fingerprint());

    let open = |path: &std::path::Path| trimtab_data::Dataset::open(path).map_err(JobError::from);
    for (job, observed) in [(new, r#"{"runs_as_written":true}"#), (old, r#"{"may_run_as_written":true}"#)] {
        let again = Job::bind_again(sent.clone(), &data, Some(&job)).unwrap();
        let point = trimtab_job::ForkPoint { job: "parent".into(), step: 1 };
        let fork = job.fork(point, &[], open).unwrap();
        for it in [job, again, fork] {
            assert_eq!(it.spec.probe().unwrap().observed.as_deref(), Some(observed));
        }
    }
}

#[test]
fn only_a_new_job_detaches_its_metrics() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let saved = Job::bind(JobSpec::parse_saved(OWN_MODEL).unwrap(), &data).unwrap();
    let sent = JobSpec::parse_saved(&OWN_MODEL.replace("may_run_as_written", "may_detach_metrics")).unwrap();
    let detaches = |earlier| {
        Job::bind_again(sent.clone(), &data, earlier).unwrap().spec.probe().unwrap().detaches_metrics()
    };
    assert!(detaches(None) && !detaches(Some(&saved)));
}

#[test]
fn an_own_model_that_began_without_finer_integers_goes_on_from_its_unchanged_job_file() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let mut sent = JobSpec::parse_saved(&format!("optimizer.kind = 'muon'{OWN_MODEL}")).unwrap();
    let offer = r#"{"aligned_chunks":[[16,32],[16,32]]}"#;
    sent.torch.as_mut().unwrap().probe.as_mut().unwrap().observed = Some(offer.into());
    let mut old = Job::bind(sent.clone(), &data).unwrap();
    assert_eq!(
        (std::mem::take(&mut old.spec.rules).number(), old.spec.probe().unwrap().chunks.len()),
        (Rule::TinyGradients as u64, 2)
    );
    old.spec.torch.clone_from(&sent.torch);
    assert_eq!(Job::bind_again(sent, &data, Some(&old)).unwrap(), old);
}

#[test]
fn a_fork_asks_nothing_of_its_own_model_that_the_trial_has_not_found_sound() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let open = |path: &std::path::Path| trimtab_data::Dataset::open(path).map_err(JobError::from);
    let changes =
        ["balance.capacity_factor=2.0", "exchange.precision=bf16", "exchange.precision=int8", "steps=20"];
    for (observed, accepted) in [
        (r#"{"bears":["other_choices","bf16"]}"#, [true, true, false, true]),
        (r#"{"bears":["bf16","int8"]}"#, [false, true, true, true]),
        ("{}", [false, false, false, true]),
    ] {
        let keys = "exchange.precision = 'f32'\nbalance = { controller = 'aux', capacity_factor = inf }";
        let mut spec = JobSpec::parse_saved(&format!("{keys}{OWN_MODEL}")).unwrap();
        spec.torch.as_mut().unwrap().probe.as_mut().unwrap().observed = Some(observed.into());
        let (job, point) =
            (Job::bind(spec, &data).unwrap(), trimtab_job::ForkPoint { job: "parent".into(), step: 1 });
        assert_eq!(
            changes.map(|it| job.fork(point.clone(), &[it.into()], open).is_ok()),
            accepted,
            "{observed}"
        );
    }
}

#[test]
fn only_a_new_job_gets_the_later_rules_that_matter_to_it() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let open = |path: &std::path::Path| trimtab_data::Dataset::open(path).map_err(JobError::from);
    let fork = |job: &Job, change: &str| {
        job.fork(trimtab_job::ForkPoint { job: "parent".into(), step: 1 }, &[change.into()], open).unwrap()
    };
    let rules = |job: &Job| {
        [Rule::CountsSkips, Rule::LeavesFullGroups].map(|it| job.spec.follows(it).then_some(true))
    };
    let parse = |keys| JobSpec::parse(&format!("steps = 10\ndata.path = 'data'\n{keys}"), &[]).unwrap();
    let plain = Job::bind(parse(""), &data).unwrap();
    assert_eq!(
        [rules(&plain), rules(&fork(&plain, "spikes.skip_above=6"))],
        [[None, None], [Some(true), None]]
    );

    let sent = parse(
        "spikes.skip_above = 6\nmodel = { family = 'glm4_moe', expert_groups = 4, top_groups = 1, top_k = 2 }",
    );
    let new = Job::bind(sent.clone(), &data).unwrap();
    let mut old = new.clone();
    assert!(old.spec.follows(Rule::MovesWholeTokens));
    old.spec.rules = Default::default();
    assert!(new.spec.protocol_needed().is_some() && new.fingerprint() != old.fingerprint());
    assert!(new.as_earlier_versions_bound_it(None).contains(&old));
    for (job, rule) in [(new, Some(true)), (old, None)] {
        assert_eq!(Job::bind_again(sent.clone(), &data, Some(&job)).unwrap(), job);
        assert_eq!(Job::bind(job.spec_to_submit(), &data).unwrap().fingerprint(), job.fingerprint());
        assert_eq!(rules(&fork(&job, "steps=20")), [rule; 2]);
    }
}

/// N1263. Each of the two submissions is within the limit.
#[test]
fn the_first_probe_counts_toward_the_size_of_a_job_that_is_submitted_again() {
    let folder = tempfile::TempDir::new().unwrap();
    let data = trimtab_data::write_synthetic(folder.path(), 300, &[("prose", 100_000)]).unwrap();
    let [mut first, mut second] = [(); 2].map(|()| JobSpec::parse_saved(OWN_MODEL).unwrap());
    first.torch.as_mut().unwrap().probe.as_mut().unwrap().observed = Some("o".repeat(150_000));
    second.model.code = Some("c".repeat(150_000).into());
    assert!(Job::bind(second.clone(), &data).is_ok());
    assert!(Job::bind_again(second, &data, Some(&Job::bind(first, &data).unwrap())).is_err());
}

#[test]
fn a_family_sets_what_it_needs_and_refuses_what_its_class_lacks() {
    assert_eq!(job(&["model.family=ernie4_5_moe"]).fingerprint(), job(&[]).fingerprint());
    assert_eq!(job(&["model.family=glm4_moe"]).fingerprint(), job(&["model.gate=sigmoid"]).fingerprint());
    assert_ne!(job(&["model.family=mixtral"]).fingerprint(), job(&[]).fingerprint());
    assert!(job(&["model.family=olmoe"]).spec.model.qk_norm);
    for family in trimtab_model::Family::ALL {
        assert_eq!(job(&[&format!("model.family={}", family.name())]).spec.model.family(), family);
    }
    for (family, key, value) in [
        ("mixtral", "model.gate", "sigmoid"),
        ("mixtral", "model.normalize_gates", "false"),
        ("mixtral", "model.dense_layers", "1"),
        ("qwen3_moe", "model.qk_norm", "false"),
        ("qwen3_moe", "model.shared_experts", "1"),
        ("olmoe", "model.expert_groups", "2"),
        ("granitemoe", "model.attention_bias", "true"),
        ("mixtral", "model.sliding_window", "8"),
        ("mixtral", "model.layer_types", "['full_attention', 'full_attention']"),
        ("mixtral", "model.swiglu_limit", "7"),
        ("gpt_oss", "model.layer_types", "['sliding_attention']"),
        ("gpt_oss", "model.sliding_window", "0"),
        ("gpt_oss", "model.shared_experts", "1"),
        ("qwen3_next", "model.logit_softcap", "30"),
        (
            "qwen3_next",
            "model.linear_attention",
            "{ key_heads = 2, value_heads = 3, key_dim = 8, value_dim = 8, conv_kernel = 4 }",
        ),
        ("qwen3_5_moe", "model.dense_layers", "1"),
        ("gemma4", "model.embedding_multiplier", "1"),
        ("gemma4", "model.rope_scaling", "{ rope_type = 'linear', factor = 2 }"),
        (
            "gemma4",
            "model.full_attention",
            "{ head_dim = 8, kv_heads = 0, rope_theta = 9, rotary_dim = 2, values_are_keys = true }",
        ),
        ("glm4_moe", "model.kv_lora_rank", "8"),
        ("glm4_moe", "model.expert_groups", "3"),
        ("deepseek_v3", "model.kv_heads", "1"),
        ("deepseek_v3", "model.logits_scaling", "2"),
        ("deepseek_v3", "model.rope_scaling", "{ rope_type = 'linear', factor = 0.5 }"),
    ] {
        let refusal =
            parse(LEAST, &[&format!("model.family={family}"), &format!("{key}={value}")]).unwrap_err();
        assert!(refusal.to_string().starts_with(&format!("`{key}`")), "{family}: {refusal}");
    }
}

#[test]
fn the_steps_of_a_job_that_was_tuned_with_the_defaults_of_pre_training_are_found_by_its_job_file() {
    let earlier = job(&["init.path=/x", "optimizer.lr=0.003", "balance.controller=steer"]).fingerprint();
    let finds =
        |keys| job(keys).as_earlier_versions_bound_it(None).iter().any(|it| it.fingerprint() == earlier);
    assert!(finds(&["init.path=/x"]) && !finds(&["init.path=/x", "optimizer.lr=0.001"]));
}

#[test]
fn a_job_file_may_be_saved_as_powershell_saves_it() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("job.toml");
    let text = format!("\u{feff}{}", LEAST.replace('\n', "\r\n"));
    std::fs::write(&file, Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes))).unwrap();
    assert_eq!(JobSpec::read(&file, &[]).unwrap(), parse(LEAST, &[]).unwrap());
}
