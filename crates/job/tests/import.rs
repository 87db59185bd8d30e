//! Initial weights, read one checkpoint chunk at a time.

use std::fs;

use trimtab_job::{ImportSum, InitConfig, Job, JobSpec};
use trimtab_model::ChunkId;
use trimtab_model::weights::{ExportFile, ModelFolder, safetensors_header};

/// The weights and biases in the order of an export, and the sum of their shares of the digest.
fn read_all(job: &Job) -> (Vec<f32>, ImportSum) {
    let (import, description) = (job.import(&Default::default()).unwrap().unwrap(), job.description());
    let (layers, experts) = (description.moe_layers(), description.experts);
    let experts =
        (0..layers * experts).map(|at| ChunkId::Expert { layer: at / experts, expert: at % experts });
    let dense = (0..=layers).flat_map(|stage| {
        (0..description.stages[stage].chunks.len()).map(move |index| ChunkId::Dense { stage, index })
    });
    let chunks = experts.chain(dense).map(|chunk| {
        let mut weights = vec![0.0; description.size_of(chunk).parameters];
        let sum = import.weights(chunk, &mut weights).unwrap();
        weights.truncate(weights.len() - job.native().layout().unexported_in(chunk));
        (weights, sum)
    });
    let (mut all, mut total) = (Vec::new(), [0i64; 2]);
    for (values, sum) in chunks.chain((0..layers).map(|layer| import.bias(layer).unwrap())) {
        all.extend(values);
        total = [0, 1].map(|word| total[word].wrapping_add(sum[word]));
    }
    (all, total)
}

#[test]
fn the_chunks_are_an_exports_body_and_their_sum_shows_any_change() {
    let text = "steps = 1\ndata.path = 'data'\n[model]\nhidden = 70\nexperts = 3\nshared_experts = 1";
    let mut job = Job {
        spec: JobSpec::parse(text, &[]).unwrap(),
        vocab: 4001,
        data_digest: blake3::hash(b""),
        upload: None,
    };
    assert!(job.import(&Default::default()).unwrap().is_none());
    let (folder, (header, file_bytes)) = (
        tempfile::tempdir().unwrap(),
        safetensors_header(job.spec.tensors(job.vocab).unwrap(), |_| Default::default()),
    );
    let write = |values: &[f32]| {
        let bytes = header.iter().copied().chain(values.iter().flat_map(|value| value.to_le_bytes()));
        fs::write(folder.path().join(ExportFile::Weights.name()), bytes.collect::<Vec<_>>()).unwrap();
    };
    let values: Vec<f32> = (0..(file_bytes as usize - header.len()) / 4).map(|at| at as f32).collect();
    write(&values);
    fs::write(folder.path().join(ExportFile::Config.name()), job.config_json(None, 0).unwrap()).unwrap();
    let digest =
        ModelFolder::open(folder.path()).unwrap().sum(job.spec.tensors(job.vocab).unwrap()).unwrap().digest();
    job.spec.init = Some(InitConfig { path: folder.path().into(), digest: Some(digest), adapter: None });

    let (import, (read, sum)) = (job.import(&Default::default()).unwrap().unwrap(), read_all(&job));
    assert!(read == values);
    import.check(sum).unwrap();
    for at in [0, values.len() / 2, values.len() - 2] {
        let mut swapped = values.clone();
        swapped.swap(at, at + 1);
        write(&swapped);
        assert!(import.check(read_all(&job).1).unwrap_err().to_string().contains("put those back"));
    }
}

#[test]
fn only_a_new_job_is_refused_for_a_folder_whose_meaning_is_in_doubt() {
    let folder = tempfile::tempdir().unwrap();
    let data = trimtab_data::write_synthetic(&folder.path().join("data"), 64, &[("a", 600_000)]).unwrap();
    let text = "steps = 1\ndata.path = 'data'\nmodel = { hidden = 16, heads = 1, experts = 3, seq_len = 32 }";
    let source = Job::bind(JobSpec::parse(text, &[]).unwrap(), &data).unwrap();
    let (mut weights, file_bytes) =
        safetensors_header(source.spec.tensors(source.vocab).unwrap(), |_| Default::default());
    weights.resize(file_bytes as usize, 0);
    let write = |name: &str, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
    write(ExportFile::Weights.name(), &weights);
    let config = source.config_json(None, 0).unwrap();
    write(ExportFile::Config.name(), config.as_ref());
    let spec = JobSpec {
        init: Some(InitConfig { path: folder.path().into(), digest: None, adapter: None }),
        ..source.spec
    };
    let admitted = Job::bind(spec.clone(), &data).unwrap();

    let unknown_key = str::from_utf8(config.as_ref()).unwrap().replacen('{', r#"{"fixed": true,"#, 1);
    write("shard", &weights);
    for (name, text, complaint) in [
        (ExportFile::Config.name(), unknown_key.as_str(), "fixed = true"),
        ("model.safetensors.index.json", r#"{"weight_map": {"a": "shard"}}"#, "has both"),
        ("adapter_config.json", "{}", "merge the adapter"),
    ] {
        write(name, text.as_bytes());
        assert!(Job::bind(spec.clone(), &data).unwrap_err().to_string().contains(complaint));
        assert!(Job::bind_again(spec.clone(), &data, Some(&admitted)).unwrap() == admitted);
        admitted.import(&Default::default()).unwrap().unwrap().check(read_all(&admitted).1).unwrap();
    }
}

#[test]
fn a_config_that_would_take_far_more_memory_than_its_text_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let config = format!(r#"{{"padding": [{}0]}}"#, r#"{"":0},"#.repeat(500_000));
    fs::write(folder.path().join(ExportFile::Config.name()), config).unwrap();
    assert!(ModelFolder::read_config(folder.path()).unwrap_err().to_string().contains("too many values"));
}

#[test]
fn a_header_that_would_take_far_more_memory_than_its_text_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let shape = "0,".repeat(1 << 20);
    let header = format!(r#"{{"a":{{"dtype":"F32","shape":[{shape}0],"data_offsets":[0,0]}}}}"#);
    let file = [&(header.len() as u64).to_le_bytes(), header.as_bytes()].concat();
    fs::write(folder.path().join(ExportFile::Weights.name()), file).unwrap();
    assert!(ModelFolder::open(folder.path()).unwrap_err().to_string().contains("too many values"));
}

#[test]
fn a_job_that_did_not_store_the_settings_of_its_folder_exports_them_while_that_exists() {
    let folder = tempfile::tempdir().unwrap();
    let data = trimtab_data::write_synthetic(&folder.path().join("data"), 64, &[("a", 600_000)]).unwrap();
    let text = "steps = 1\ndata.path = 'data'\nmodel = { hidden = 16, heads = 1, experts = 3, seq_len = 32 }";
    let source = Job::bind(JobSpec::parse(text, &[]).unwrap(), &data).unwrap();
    let (mut weights, file_bytes) =
        safetensors_header(source.spec.tensors(source.vocab).unwrap(), |_| Default::default());
    weights.resize(file_bytes as usize, 0);
    let write = |file: ExportFile, bytes: &[u8]| fs::write(folder.path().join(file.name()), bytes).unwrap();
    write(ExportFile::Weights, &weights);
    write(ExportFile::Config, &source.config_json(None, 0).unwrap());
    write(ExportFile::GenerationConfig, br#"{"temperature": 0.6}"#);
    let init = [format!("init.path={}", folder.path().display())];
    let mut job = Job::bind(JobSpec::parse(text, &init).unwrap(), &data).unwrap();
    let (stored, roots) = (job.spec.base.take(), Default::default());

    assert!(stored.is_some());
    assert_eq!(job.with_settings_of_its_folder(&roots).unwrap().spec.base, stored);
    write(ExportFile::Weights, &[&weights[..weights.len() - 4], &1f32.to_le_bytes()].concat());
    assert!(job.with_settings_of_its_folder(&roots).is_none());
    write(ExportFile::Weights, &weights);
    let other = Job::bind(JobSpec::parse(text, &["model.experts=4".into()]).unwrap(), &data).unwrap();
    write(ExportFile::Config, &other.config_json(None, 0).unwrap());
    assert!(job.with_settings_of_its_folder(&roots).is_none());
}

#[test]
fn a_job_that_did_not_store_side_files_gets_them_from_a_folder_with_the_same_settings() {
    let folder = tempfile::tempdir().unwrap();
    let data = trimtab_data::write_synthetic(&folder.path().join("data"), 64, &[("a", 600_000)]).unwrap();
    let text = "steps = 1\ndata.path = 'data'\nmodel = { hidden = 16, heads = 1, experts = 3, seq_len = 32 }";
    let source = Job::bind(JobSpec::parse(text, &[]).unwrap(), &data).unwrap();
    let (mut weights, file_bytes) =
        safetensors_header(source.spec.tensors(source.vocab).unwrap(), |_| Default::default());
    weights.resize(file_bytes as usize, 0);
    let write = |name: &str, bytes: &[u8]| fs::write(folder.path().join(name), bytes).unwrap();
    write(ExportFile::Weights.name(), &weights);
    write(ExportFile::Config.name(), &source.config_json(None, 0).unwrap());
    let init = [format!("init.path={}", folder.path().display()), "rules=0".into()];
    let bind = || Job::bind(JobSpec::parse(text, &init).unwrap(), &data).unwrap();
    let (saved, roots, side) = (bind(), Default::default(), "preprocessor_config.json");
    write(side, b"{}");
    write(ExportFile::Tokenizer.name(), &data.tokenizer_json().unwrap());

    assert_eq!(bind().spec.protocol_needed(), Some(16));
    assert_eq!(saved.side_file(side, &roots).unwrap().unwrap(), b"{}");
    assert!(saved.base_model(&roots).post_processor().is_some());
    write(ExportFile::Config.name(), &source.config_json([7], 0).unwrap());
    assert_eq!(saved.side_file(side, &roots).unwrap(), None);
}
