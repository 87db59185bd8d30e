//! What forks and mixtures read, and which tokens `eval.sets` score.

use std::path::Path;

use tempfile::TempDir;
use trimtab_data::{Dataset, DatasetWriter, SpecialTokens, Token, write_synthetic};
use trimtab_job::{ForkPoint, Job, JobError, JobSpec, Rule};

const VOCAB: usize = 4096;

struct Folder(TempDir);

impl Folder {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn text(&self, name: &str, sources: &[(&str, usize)]) -> Dataset {
        write_synthetic(&self.0.path().join(name), VOCAB, sources).unwrap()
    }

    /// Every token of a conversation is its number.
    fn chat(&self, name: &str, tokens: fn(u32) -> usize) -> Dataset {
        let mut writer = DatasetWriter::create(&self.0.path().join(name), VOCAB, b"{}").unwrap();
        writer.add_conversations("chat", (0..3000).map(|it| Ok(vec![(it, true); tokens(it)]))).unwrap();
        writer.finish().unwrap()
    }
}

fn owned(settings: &[&str]) -> Vec<String> {
    settings.iter().map(ToString::to_string).collect()
}

fn spec(settings: &[&str]) -> JobSpec {
    JobSpec::parse(
        "steps = 200\ntokens_per_step = 512\nmodel.seq_len = 32\ndata.path = 'data'",
        &owned(settings),
    )
    .unwrap()
}

fn fork_again(parent: &Job, step: u64, settings: &[&str], made: Option<&Job>) -> Result<Job, JobError> {
    let open = |_: &str, path: &Path| Ok(Dataset::open(path)?);
    parent.fork_again(ForkPoint { job: "parent".into(), step }, &owned(settings), made, open)
}

fn fork(parent: &Job, step: u64, settings: &[&str]) -> Job {
    let made = fork_again(parent, step, settings, None).unwrap();
    assert_eq!(fork_again(parent, step, settings, Some(&made)).unwrap(), made);
    made
}

fn key(name: &str, data: &Dataset) -> String {
    format!("{name}={}", data.path().display())
}

/// The source and the tokens of each sequence in these steps.
fn read(job: &Job, steps: impl IntoIterator<Item = u64>) -> Vec<(usize, Vec<u32>)> {
    let batches = job.batches(job.open_data(&Default::default()).unwrap()).unwrap();
    let places =
        steps.into_iter().flat_map(|step| (0..batches.sequences(step)).map(move |index| (step, index)));
    places.map(|(step, index)| batches.read(step, index).map(|it| (it.source, it.tokens)).unwrap()).collect()
}

fn count(job: &Job, steps: impl IntoIterator<Item = u64>, source: usize) -> usize {
    read(job, steps).iter().filter(|it| it.0 == source).count()
}

fn first_scored(job: &Job) -> Vec<u32> {
    let sets = job.spec.open_eval_sets(&job.open_data(&Default::default()).unwrap()).unwrap();
    sets[0].sample.read(0).unwrap().tokens
}

#[test]
fn a_set_is_scored_on_what_the_job_and_its_parents_held_out() {
    let folder = Folder::new();
    let (chat, text) = (folder.chat("chat", |_| 9), folder.text("text", &[("a", 9000)]));
    let [whole, wrapped] =
        ["whole", "wrapped"].map(|it| Job::bind(spec(&[&format!("data.packing={it}")]), &chat).unwrap());
    let mut saved_without_packing = wrapped.clone();
    saved_without_packing.spec.data.packing = None;
    for parent in [whole, wrapped, saved_without_packing] {
        let own =
            parent.heldout(parent.open_data(&Default::default()).unwrap()).unwrap().read(0).unwrap().tokens;
        assert_eq!(first_scored(&fork(&parent, 3, &[&key("eval.sets.old", &chat)])), own);
        let on_text = fork(&parent, 3, &[&key("data.path", &text)]);
        assert_eq!(first_scored(&fork(&on_text, 5, &[&key("eval.sets.old", &chat)])), own);
    }
}

#[test]
fn a_set_that_cannot_be_packed_is_refused_to_a_job_that_packs() {
    let folder = Folder::new();
    let (chat, old) = (folder.chat("chat", |_| 9), folder.chat("old", |_| 9));
    let path = old.path().join("dataset.json");
    let mut manifest: serde_json::Value = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    manifest["sources"][0].as_object_mut().unwrap().remove("index").unwrap();
    manifest["format"] = 2.into();
    std::fs::write(path, manifest.to_string()).unwrap();
    let set = key("eval.sets.old", &old);
    let refusal = Job::bind(spec(&[&set]), &chat).unwrap_err().to_string();
    assert!(refusal.contains("eval.sets.old") && refusal.contains("prepare it again"), "{refusal}");
    let mut admitted = Job::bind(spec(&[&set, "data.packing=wrapped"]), &chat).unwrap();
    admitted.spec.data.packing = Some(trimtab_data::Packing::Whole);
    Job::bind_again(spec(&[&set]), &chat, Some(&admitted)).unwrap();
}

#[test]
fn a_set_is_masked_at_its_own_end_of_text() {
    let folder = Folder::new();
    let [data, set] = [1, 2].map(|id| {
        let mut writer = DatasetWriter::create(&folder.0.path().join(id.to_string()), VOCAB, b"{}").unwrap();
        writer.set_special_tokens(SpecialTokens {
            end_of_text: Some(Token { id, text: "<end>".into() }),
            ..Default::default()
        });
        writer.add_source("a", [Ok(vec![id; 9000])]).unwrap();
        writer.finish().unwrap()
    });
    for (setting, token) in [("seed=1", 2), ("model.end_of_text=7", 7)] {
        let job = Job::bind(spec(&["model.document_mask=true", &key("eval.sets.set", &set), setting]), &data)
            .unwrap();
        assert_eq!(job.spec.open_eval_sets(&data).unwrap()[0].end_of_text, Some(token));
    }
}

#[test]
fn another_length_goes_on_with_the_next_conversation() {
    let lengths: [fn(u32) -> usize; 2] =
        [|it| if it < 2000 { 8 } else { 100 }, |it| if it < 900 { 100 } else { 8 }];
    for tokens in lengths {
        let folder = Folder::new();
        let parent = Job::bind(spec(&["data.order=sequential"]), &folder.chat("chat", tokens)).unwrap();
        let next = read(&parent, [21])[0].1[0];
        let taken = read(&fork(&parent, 20, &["model.seq_len=128"]), [21])[0].1[0];
        // One of its sequences has sixteen short ones, and some between those are held out.
        assert!((next..next + 20).contains(&taken), "the parent is at {next}, and the fork at {taken}");
    }
}

#[test]
fn the_default_mixture_follows_the_data_after_a_fork_that_changed_the_batch() {
    let folder = Folder::new();
    let first = Job::bind(spec(&[]), &folder.text("data", &[("a", 90_000), ("b", 10_000)])).unwrap();
    let grown = folder.text("grown", &[("a", 90_000), ("b", 270_000)]);
    let third = fork(&fork(&first, 5, &["tokens_per_step=1024"]), 9, &[&key("data.path", &grown)]);
    assert_eq!(count(&third, 10..20, 1), 240);
}

#[test]
fn phases_that_extend_the_parents_count_its_skipped_batches() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 90_000)]);
    let phases = "data.mixture=[{from_step=1, weights={a=1}}, {from_step=50, weights={b=1}}";
    let (skips, longer) =
        ("data.skip_steps=[[11, 50]]", format!("{phases}, {{from_step=90, weights={{a=1, b=1}}}}]"));
    let parent = Job::bind(spec(&[skips, &format!("{phases}]")]), &data).unwrap();
    let straight = Job::bind(spec(&[skips, &longer]), &data).unwrap();
    assert!(read(&fork(&parent, 20, &[&longer]), 21..70) == read(&straight, 21..70));
}

#[test]
fn a_source_that_a_later_fork_takes_up_again_goes_on_where_it_was() {
    let folder = Folder::new();
    let (data, other) = (folder.text("data", &[("a", 90_000)]), folder.text("other", &[("a", 50_000)]));
    let first = Job::bind(spec(&[]), &data).unwrap();
    let away = fork(&fork(&first, 4, &[&key("data.path", &other)]), 6, &["model.seq_len=64"]);
    let back = fork(&away, 8, &[&key("data.path", &data), "model.seq_len=32"]);
    let sorted = |sequences| std::collections::BTreeSet::from_iter::<Vec<_>>(sequences);
    assert!(sorted(read(&back, 9..=12)) == sorted(read(&first, 5..=8)));
}

#[test]
fn many_short_phases_starve_no_source_and_a_saved_job_keeps_its_batches() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 90_000), ("c", 90_000)]);
    let phase =
        |step| format!("{{from_step={step}, weights={{a=30, b={}, c={}}}}}", 970 - 4 * step, 4 * step);
    let mixture = format!("data.mixture=[{}]", Vec::from_iter((1..=200).map(phase)).join(","));
    let job = Job::bind(spec(&[&mixture]), &data).unwrap();
    // Each phase owes it 0.48 sequences, which the first three round away.
    assert_eq!(count(&job, 1..=200, 0), 95);
    assert!(read(&fork(&job, 50, &["data.skip_steps=[51]"]), 51..100) == read(&job, 52..101));
    let plain = Job::bind(spec(&[]), &data).unwrap();
    assert_eq!(count(&fork(&plain, 100, &[&mixture]), 101..=200, 0), 47);

    let mut saved = job.clone();
    saved.spec.rules = Default::default();
    assert_eq!(count(&saved, 1..=200, 0), 0);
    assert_eq!(Job::bind_again(spec(&[&mixture]), &data, Some(&saved)).unwrap(), saved);
    assert_eq!(Job::bind(saved.spec_to_submit(), &data).unwrap().fingerprint(), saved.fingerprint());
    let reported = JobSpec::parse(&saved.spec.to_report(), &[]).unwrap();
    assert_eq!(Job::bind(reported, &data).unwrap().fingerprint(), saved.fingerprint());
    assert!(job.as_earlier_versions_bound_it(None).contains(&saved));
    assert!(read(&fork(&saved, 50, &["data.skip_steps=[51]"]), 51..60) == read(&saved, 52..61));
}

#[test]
fn the_report_of_an_old_fork_with_many_phases_has_no_later_key() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 90_000)]);
    let phases = Vec::from_iter((1..9).map(|it| format!("{{from_step={it}, weights={{a={it}, b=1}}}}")));
    let mut saved = Job::bind(spec(&[&format!("data.mixture=[{}]", phases.join(","))]), &data).unwrap();
    assert_eq!(std::mem::take(&mut saved.spec.rules).number(), Rule::CarriesQuotas as u64);
    let made = fork(&saved, 1, &[]);
    let report = made.spec.to_report();
    assert!(!report.contains("carries_quotas") && !report.contains("\nrules ="));
    let submitted =
        Job::bind_again(JobSpec::parse_resubmitted(&report, &[]).unwrap(), &data, Some(&made)).unwrap();
    assert_eq!(submitted.fingerprint(), made.fingerprint());
}

#[test]
fn a_repeated_fork_takes_nothing_that_its_parent_was_given_since() {
    let folder = Folder::new();
    let mut parent = Job::bind(spec(&["save.copies=3"]), &folder.text("data", &[("a", 9000)])).unwrap();
    let made = fork(&parent, 5, &["steps=300"]);
    (parent.spec.save.copies, parent.spec.priority) = (2, 7);
    assert_eq!(fork_again(&parent, 5, &["steps=300"], Some(&made)).unwrap(), made);
}

#[test]
fn a_fork_of_an_earlier_release_is_found_by_its_request() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 90_000)]);
    let parent = Job::bind(spec(&["data.skip_steps=[[2, 9]]"]), &data).unwrap();
    let phases = "data.mixture=[{from_step=1, weights={a=1}}";
    let parent = fork(&parent, 3, &[&format!("{phases}]"), "data.skip_steps=[[4, 9]]"]);
    let request =
        ["optimizer.eps=1e-15", "model.seq_len=64", &format!("{phases}, {{from_step=90, weights={{b=1}}}}]")];
    let mut made = fork(&parent, 20, &request);
    assert_eq!(std::mem::take(&mut made.spec.rules).number(), Rule::TinyGradients as u64);
    assert_ne!(std::mem::replace(&mut made.spec.data.mixture[1].from_step, 90), 90);
    made.spec.data.position.as_mut().unwrap().sources.clear();
    assert_eq!(fork_again(&parent, 20, &request, Some(&made)).unwrap(), made);
}

#[test]
fn a_job_warns_of_an_evaluation_set_that_an_earlier_release_prepared() {
    let folder = Folder::new();
    let [data, old] = ["data", "old"].map(|name| folder.text(name, &[(name, 90_000)]));
    let path = old.path().join("dataset.json");
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("preparer", "unknown")).unwrap();
    let set = |data: &Dataset| format!("eval.sets.other='{}'", data.path().display());
    let warnings = |job: &Job| Vec::from_iter(job.spec.data_warnings());
    let job = Job::bind(spec(&[&set(&old)]), &data).unwrap();
    assert!(
        matches!(&warnings(&job)[..], [it] if it.contains("prepared `eval.sets.other`, and it may have"))
    );
    assert_eq!(warnings(&fork(&job, 3, &[])), warnings(&job));
    assert!(warnings(&fork(&job, 3, &[&set(&data)])).is_empty());
}

#[test]
fn a_fork_for_each_phase_reads_what_one_job_with_all_of_them_does() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 37_000), ("c", 11_000)]);
    let phases = Vec::from_iter((0..8).map(|it| (1 + 3 * it, 32 * (5 + it))));
    let ramp = |phases: &[(u64, u64)]| {
        let sizes = phases.iter().map(|(step, tokens)| format!("{{from_step={step}, tokens={tokens}}}"));
        format!("tokens_per_step=[{}]", Vec::from_iter(sizes).join(","))
    };
    let straight = Job::bind(spec(&[&ramp(&phases)]), &data).unwrap();
    for at_first in 1..phases.len() {
        let mut job = Job::bind(spec(&[&ramp(&phases[..at_first])]), &data).unwrap();
        let past = phases[at_first].0 - 1;
        assert!(read(&job, 1..=past) == read(&straight, 1..=past));
        assert!(read(&fork(&job, past - 1, &[&ramp(&phases)]), past..30) == read(&straight, past..30));
        for &(step, tokens) in &phases[at_first..] {
            job = fork(&job, step - 1, &[&format!("tokens_per_step={tokens}")]);
            assert!(read(&job, step..step + 3) == read(&straight, step..step + 3), "{at_first}, {step}");
        }
    }
}

#[test]
fn an_edited_mixture_counts_the_batches_that_any_ancestor_has_skipped() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 90_000)]);
    let mixture = |step, b| {
        format!(
            "data.mixture=[{{from_step=1, weights={{a=1}}}}, {{from_step={step}, weights={{a=1, b={b}}}}}]"
        )
    };
    for (old, new) in [(50, 50), (70, 70), (70, 80)] {
        let first = Job::bind(spec(&[&mixture(old, 1)]), &data).unwrap();
        let straight = Job::bind(spec(&[&mixture(new, 3), "data.skip_steps=[[5, 45]]"]), &data).unwrap();
        let once = fork(&first, 4, &["data.skip_steps=[[5, 45]]"]);
        let twice = fork(&fork(&first, 4, &["data.skip_steps=[[5, 44]]"]), 9, &["data.skip_steps=[10]"]);
        for parent in [once, twice] {
            let edited = fork(&parent, 20, &[&mixture(new, 3)]);
            assert_eq!(count(&edited, 21..60, 1), count(&straight, 21..60, 1), "{old}, {new}");
        }
    }
}

#[test]
fn the_default_mixture_follows_the_data_after_a_fork_that_went_back_to_it() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000), ("b", 10_000)]);
    let first = Job::bind(spec(&["data.mixture=[{from_step=1, weights={a=1}}]"]), &data).unwrap();
    let grown = folder.text("grown", &[("a", 90_000), ("b", 270_000)]);
    let third = fork(&fork(&first, 5, &["data.mixture=[]"]), 9, &[&key("data.path", &grown)]);
    assert_eq!(count(&third, 10..20, 1), 120);
}

#[test]
fn the_keys_that_binding_sets_stay_out_of_a_suggested_fork_and_in_a_report() {
    let folder = Folder::new();
    let data = folder.text("data", &[("a", 90_000)]);
    let keys = ["model={family='glm4_moe', experts=16, expert_groups=4}", "spikes.skip_above=6"];
    let job = Job::bind(spec(&keys), &data).unwrap();
    let edited = Job::bind(spec(&[&keys[..], &["balance.overflow=drop"]].concat()), &data).unwrap();
    let settings = job.spec.settings_for_a_fork(&edited.spec);
    assert_eq!(Vec::from_iter(settings.iter().map(|it| it.key.as_str())), ["balance.overflow"]);
    for saved in job.as_earlier_versions_bound_it(None) {
        let reported = JobSpec::parse(&saved.spec.to_report(), &[]).unwrap();
        assert_eq!(Job::bind(reported, &data).unwrap().fingerprint(), saved.fingerprint());
    }
}

/// Conversations of 17 tokens leave half of each sequence empty, and those of 99 are cut.
fn mixed_chats(folder: &Folder) -> Dataset {
    let mut writer = DatasetWriter::create(&folder.0.path().join("chats"), VOCAB, b"{}").unwrap();
    for (name, tokens) in [("half", 17), ("long", 99), ("short", 4)] {
        writer.add_conversations(name, (0..400).map(|it| Ok(vec![(it, true); tokens]))).unwrap();
    }
    writer.finish().unwrap()
}

#[test]
fn one_epoch_has_each_sequence_of_each_source_once() {
    let folder = Folder::new();
    let data = mixed_chats(&folder);
    let bound = |more: &str, earlier: Option<&Job>| {
        let text =
            format!("epochs = 1\ntokens_per_step = 32\nmodel.seq_len = 32\ndata.path = 'data'\n{more}");
        Job::bind_again(JobSpec::parse(&text, &[]).unwrap(), &data, earlier).unwrap()
    };
    let distinct =
        |job: &Job| std::collections::BTreeSet::from_iter(read(job, 1..=job.spec.steps)).len() as u64;
    let (new, saved) = (bound("", None), bound("rules = 0", None));
    assert_eq!(distinct(&new), new.spec.steps);
    assert!(distinct(&saved) < saved.spec.steps);
    assert_eq!(bound("", Some(&saved)), saved);
    for parent in [new, saved] {
        assert_eq!(read(&fork(&parent, 7, &[]), 8..40), read(&parent, 8..40));
        let larger = fork(&parent, 7, &["tokens_per_step=64"]);
        let [ours, theirs] =
            [read(&larger, 8..108), read(&parent, 8..208)].map(std::collections::BTreeSet::from_iter);
        assert!(ours.symmetric_difference(&theirs).count() <= 4);
    }
}

#[test]
fn only_a_job_that_begins_to_mix_conversations_weighs_sequences() {
    let folder = Folder::new();
    let (one, several) = (folder.chat("one", |_| 9), mixed_chats(&folder));
    let parent = Job::bind(spec(&[]), &one).unwrap();
    let jobs = [&fork(&parent, 7, &[]), &fork(&parent, 7, &[&key("data.path", &several)]), &parent];
    assert_eq!(jobs.map(|it| it.spec.follows(Rule::WeighsSequences)), [false, true, false]);
}

#[test]
fn default_shares_that_a_fork_wrote_out_follow_a_new_length() {
    let folder = Folder::new();
    let larger = fork(&Job::bind(spec(&[]), &mixed_chats(&folder)).unwrap(), 7, &["tokens_per_step=1024"]);
    assert!(!larger.spec.data.mixture.is_empty());
    let other = key("data.path", &folder.chat("one", |_| 9));
    for settings in [&["model.seq_len=64"][..], &["model.seq_len=64", &other]] {
        assert!(fork(&larger, 9, settings).spec.data.mixture.is_empty());
    }
}
