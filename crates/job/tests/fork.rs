//! What a fork may change, and where its data goes on.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use tempfile::TempDir;
use trimtab_data::Dataset;
use trimtab_job::{ForkPoint, Job, JobError, JobSpec};

const SEQ_LEN: usize = 32;

fn job(settings: &[&str]) -> (TempDir, Job) {
    let folder = tempfile::tempdir().unwrap();
    let sources = [("a", 60_000), ("b", 30_000)];
    let data = trimtab_data::write_synthetic(&folder.path().join("data"), 64, &sources).unwrap();
    let text = format!("steps = 20\ntokens_per_step = 224\nmodel.seq_len = {SEQ_LEN}\ndata.path = 'data'");
    let settings: Vec<String> = settings.iter().map(ToString::to_string).collect();
    (folder, Job::bind(JobSpec::parse(&text, &settings).unwrap(), &data).unwrap())
}

fn fork(parent: &Job, step: u64, settings: &[&str]) -> Result<Job, JobError> {
    let settings: Vec<String> = settings.iter().map(ToString::to_string).collect();
    parent.fork(ForkPoint { job: "parent".into(), step }, &settings, |path| Ok(Dataset::open(path)?))
}

/// The source and the tokens of each sequence in these steps.
fn sequences(job: &Job, steps: RangeInclusive<u64>) -> Vec<(usize, Vec<u32>)> {
    let batches = job.batches(job.open_data(&Default::default()).unwrap()).unwrap();
    let read = |(step, sequence)| batches.read(step, sequence).map(|it| (it.source, it.tokens)).unwrap();
    steps.flat_map(|step| (0..batches.sequences(step)).map(move |index| (step, index))).map(read).collect()
}

#[test]
fn a_fork_that_keeps_the_mixture_and_the_batch_reads_its_parents_batches() {
    let (_folder, parent) = job(&[]);
    let child = fork(&parent, 5, &["steps=30", "optimizer.lr=1e-4"]).unwrap();
    assert_eq!(sequences(&child, 6..=30), sequences(&parent, 6..=30));
    assert_eq!(JobSpec::parse_saved(&child.spec.to_toml()).unwrap(), child.spec);
    assert_ne!(
        child.fingerprint(),
        fork(&parent, 6, &["steps=30", "optimizer.lr=1e-4"]).unwrap().fingerprint()
    );
}

#[test]
fn a_new_mixture_takes_effect_after_the_fork_as_if_it_had_been_planned() {
    let (first, second) = ("{ from_step = 1, weights = { a = 3, b = 1 } }", "weights = { a = 1, b = 4 }");
    let (_folder, parent) = job(&[&format!("data.mixture=[{first}]")]);
    for (given_step, effective_step) in [(1, 6), (6, 6), (9, 9)] {
        let child =
            fork(&parent, 5, &[&format!("data.mixture=[{{ from_step = {given_step}, {second} }}]")]).unwrap();
        let (_folder, planned) =
            job(&[&format!("data.mixture=[{first}, {{ from_step = {effective_step}, {second} }}]")]);
        assert_eq!(sequences(&child, 6..=20), sequences(&planned, 6..=20));
    }
}

#[test]
fn no_sequence_is_skipped_or_repeated_through_forks_that_change_the_batch_and_the_mixture() {
    let (_folder, parent) = job(&[]);
    let child = fork(&parent, 5, &["tokens_per_step=96"]).unwrap();
    let same_step =
        fork(&child, 5, &["data.mixture=[{ from_step = 1, weights = { a = 1, b = 2 } }]"]).unwrap();
    let grandchild = fork(&same_step, 9, &["tokens_per_step=352"]).unwrap();
    let read = [(&parent, 1..=5), (&same_step, 6..=9), (&grandchild, 10..=14)];
    let read: Vec<_> = read.into_iter().flat_map(|(job, steps)| sequences(job, steps)).collect();
    assert_eq!(read.len(), 5 * 7 + 4 * 3 + 5 * 11);

    for (source, name) in ["a", "b"].into_iter().enumerate() {
        let given: Vec<_> = read.iter().filter(|(from, _)| *from == source).cloned().collect();
        let only = format!("data.mixture=[{{ from_step = 1, weights = {{ {name} = 1 }} }}]");
        let (_folder, one_by_one) = job(&[&only, "tokens_per_step=32"]);
        let expected = sequences(&one_by_one, 1..=given.len() as u64);
        assert_eq!(BTreeSet::from_iter(given), BTreeSet::from_iter(expected));
    }
}

#[test]
fn each_fork_skips_the_batches_that_its_parent_reads_at_the_steps_that_it_names() {
    let mixture = "data.mixture=[{from_step=1, weights={a=3, b=2}}, {from_step=17, weights={a=1, b=4}}]";
    let (_folder, parent) = job(&[mixture]);
    let of_parent =
        |steps: &[u64]| Vec::from_iter(steps.iter().flat_map(|&step| sequences(&parent, step..=step)));
    let child = fork(&parent, 3, &["data.skip_steps=[5, [7, 8], 9, 19]"]).unwrap();
    assert_eq!(sequences(&child, 4..=8), of_parent(&[4, 6, 10, 11, 12]));
    assert_eq!(sequences(&fork(&child, 6, &["steps=30"]).unwrap(), 14..=15), of_parent(&[18, 20]));
    let grandchild = fork(&child, 6, &["data.skip_steps=[[8, 11]]"]).unwrap();
    assert_eq!(sequences(&grandchild, 7..=11), of_parent(&[11, 16, 17, 18, 20]));
    let second_try = fork(&child, 3, &["data.skip_steps=[7]"]).unwrap();
    assert_eq!(sequences(&second_try, 4..=8), of_parent(&[4, 6, 10, 12, 13]));
    for wrong in ["[6]", "[[9, 8]]", "[0]", "[[7, 8, 9]]", "['a']", "7"] {
        let error = fork(&child, 6, &[&format!("data.skip_steps={wrong}")]).unwrap_err().to_string();
        assert!(error.starts_with("`data.skip_steps"), "{error}");
    }
}

#[test]
fn a_ramp_reads_what_a_fork_for_each_size_reads() {
    let (_folder, ramp) = job(&["tokens_per_step=[{from_step=1, tokens=224}, {from_step=6, tokens=352}]"]);
    let (_folder, small) = job(&[]);
    let expected = sequences(&fork(&small, 5, &["tokens_per_step=352"]).unwrap(), 6..=9);
    assert_eq!((sequences(&ramp, 1..=5), sequences(&ramp, 6..=9)), (sequences(&small, 1..=5), expected));
    let added = fork(&small, 2, &["tokens_per_step=[{from_step=6, tokens=352}]"]).unwrap();
    assert_eq!(sequences(&added, 3..=9), sequences(&ramp, 3..=9));
    for wrong in
        ["[]", "[{from_step=9, tokens=32}, {from_step=1, tokens=64}]", "[{from_step=9, tokens=33}]", "[32]"]
    {
        let error = fork(&small, 2, &[&format!("tokens_per_step={wrong}")]).unwrap_err().to_string();
        assert!(error.starts_with("`tokens_per_step"), "{error}");
    }
}

#[test]
fn a_source_goes_on_in_its_order_after_another_has_been_added_before_it() {
    let only_b = "data.mixture=[{from_step=1, weights={b=1}}]";
    let (folder, parent) = job(&[only_b]);
    let with_tokenizer = |name: &str, json: &[u8]| {
        let mut writer = trimtab_data::DatasetWriter::create(&folder.path().join(name), 64, json).unwrap();
        writer.add_sources_of(&parent.open_data(&Default::default()).unwrap()).unwrap();
        writer.add_source("added", [Ok(vec![7; 9000])]).unwrap();
        format!("data.path={}", writer.finish().unwrap().path().display())
    };
    let path = with_tokenizer("more", b"{ }");
    let child = fork(&parent, 5, &[&path, "data.mixture=[{from_step=1, weights={added=1, b=1}}]"]).unwrap();
    let of_source = |job, steps, source| {
        BTreeSet::from_iter(sequences(job, steps).into_iter().filter(|it| it.0 == source).map(|it| it.1))
    };
    assert_eq!(of_source(&child, 6..=9, 2), of_source(&parent, 6..=7, 1));
    assert!(
        fork(&parent, 5, &[&path]).unwrap_err().to_string().contains("gives the new source added no share")
    );
    let other = with_tokenizer("other", br#"{"model": {}}"#);
    assert!(fork(&parent, 5, &[&other, only_b]).unwrap_err().to_string().contains("another tokenizer"));
}

#[test]
fn longer_sequences_go_on_from_the_next_token_of_a_source_that_is_read_in_order() {
    let (_folder, parent) = job(&["data.order=sequential", "data.mixture=[{from_step=1, weights={b=1}}]"]);
    let child = fork(&parent, 4, &["model.seq_len=112"]).unwrap();
    let inputs = |job| Vec::from_iter(sequences(job, 5..=7).into_iter().flat_map(|it| it.1[1..].to_vec()));
    assert_eq!(inputs(&child), inputs(&parent));
}

#[test]
fn what_a_fork_cannot_change_is_refused_with_its_key() {
    let (_folder, parent) = job(&[]);
    for setting in [
        "model.experts=4",
        "model.norm_eps=0.1",
        "seed=2",
        "data.order=sequential",
        "balance.controller=pid",
        "steps=4",
    ] {
        let (key, error) = (setting.split('=').next().unwrap(), fork(&parent, 5, &[setting]).unwrap_err());
        assert!(error.to_string().starts_with(&format!("`{key}` ")), "{error}");
    }
    let job_file = fork(&parent, 5, &[]).unwrap().spec.to_report();
    assert!(JobSpec::parse(&job_file, &[]).unwrap_err().to_string().contains("trimtab fork parent --step 5"));
    let own_batch = "data.mixture=[{ from_step = 1, weights = { a = 1 }, sequences_per_step = 3 }]";
    assert!(fork(&parent, 5, &[own_batch]).unwrap_err().to_string().contains("sequences_per_step"));
}

#[test]
fn a_job_that_was_saved_without_packing_and_its_forks_go_on_wrapping_conversations() {
    let folder = tempfile::tempdir().unwrap();
    let mut writer = trimtab_data::DatasetWriter::create(folder.path(), 64, b"{}").unwrap();
    let conversation = |number: u32| Ok(vec![(number % 64, true); 5 + number as usize % 20]);
    writer.add_conversations("chat", (0..500).map(conversation)).unwrap();
    let data = writer.finish().unwrap();
    let spec = JobSpec::parse("steps = 20\ntokens_per_step = 512\ndata.path = 'data'", &[]).unwrap();
    let new = Job::bind(spec.clone(), &data).unwrap();
    let mut saved = new.clone();
    (saved.spec.data.packing, saved.spec.data.stop_tokens) = (None, None);
    assert!(saved.fingerprint() != new.fingerprint() && sequences(&saved, 4..=4) != sequences(&new, 4..=4));

    assert_eq!(Job::bind_again(spec, &data, Some(&saved)).unwrap().fingerprint(), saved.fingerprint());
    for job in [&saved, &new] {
        assert_eq!(Job::bind(job.spec_to_submit(), &data).unwrap().fingerprint(), job.fingerprint());
        assert_eq!(sequences(&fork(job, 3, &["steps=30"]).unwrap(), 4..=5), sequences(job, 4..=5));
    }
    assert!(fork(&saved, 3, &["data.packing=whole"]).unwrap_err().to_string().contains("data.packing"));
}

#[test]
fn a_table_in_a_setting_changes_only_the_keys_that_it_names() {
    let given = ["optimizer.lr=2e-5", "save.copies=3", "balance.steer.dither=10", "spikes.skip_above=6"];
    let (_folder, parent) = job(&given);
    for (table, dotted) in [
        ("optimizer={weight_decay=0.2}", "optimizer.weight_decay=0.2"),
        ("save={every=5}", "save.every=5"),
        ("balance={steer={}, capacity_factor=2}", "balance.capacity_factor=2"),
        ("optimizer={}", "steps=20"),
    ] {
        assert_eq!(fork(&parent, 5, &[table]).unwrap().spec, fork(&parent, 5, &[dotted]).unwrap().spec);
        let new = |last| {
            JobSpec::parse(
                "steps = 20\ndata.path = 'data'",
                &[&given[..], &[last]].concat().iter().map(ToString::to_string).collect::<Vec<_>>(),
            )
        };
        assert_eq!(new(table).unwrap(), new(dotted).unwrap());
    }
    assert!(!fork(&parent, 5, &["spikes={}"]).unwrap().spec.to_toml().contains("skip_above"));
}

#[test]
fn a_fork_may_change_the_type_of_ropes_scaling_or_remove_it() {
    let yarn =
        "model.rope_scaling={rope_type='yarn', factor=2.0, original_max_position_embeddings=8, beta_fast=9}";
    let (_folder, parent) = job(&[yarn]);
    let scaling = |table: &str| {
        let child = fork(&parent, 5, &[&format!("model.rope_scaling={table}")]).unwrap();
        serde_json::json!(child.spec.model.rope_scaling)
    };
    assert_eq!(
        scaling("{rope_type='linear', factor=4}"),
        serde_json::json!({"rope_type": "linear", "factor": 4.0})
    );
    assert_eq!(scaling("{rope_type='llama3', low_freq_factor=1, high_freq_factor=4}")["factor"], 2.0);
    assert_eq!(scaling("{rope_type='yarn', factor=4}")["beta_fast"], 9.0);
    assert!(scaling("{}").is_null());
}

#[test]
fn a_fork_without_a_step_of_its_own_takes_nothing_new_to_evaluate() {
    let (folder, parent) = job(&[]);
    let other = folder.path().join("other");
    trimtab_data::write_synthetic(&other, 64, &[("c", 40_000)]).unwrap();
    let [data, set] = ["data.path", "eval.sets.other"].map(|key| format!("{key}={}", other.display()));
    for setting in [&*data, &set, "eval.tokens=64"] {
        let refusal = fork(&parent, 20, &[setting]).unwrap_err().to_string();
        assert!(refusal.contains("would have no effect"), "{refusal}");
        fork(&parent, 20, &[setting, "steps=21"]).unwrap();
    }
    fork(&parent, 20, &[]).unwrap();
}
