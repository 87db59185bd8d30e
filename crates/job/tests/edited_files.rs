//! An edited job file is never taken for the job that it was before, unless it would give that job anywhere.

use std::fs;

use trimtab_job::{Job, JobSpec};
use trimtab_model::weights::{ExportFile, safetensors_header};

const FILE: &str = "steps = 9\ndata.path = 'data'\ntokens_per_step = 512\nmodel.seq_len = 32";

/// Keys whose defaults depend on the rest of the job.
const EDITS: &[&str] = &[
    "optimizer.lr=0.003",
    "balance.controller=steer",
    "balance.capacity_factor=1.25",
    "model.init_std=0.02",
    "numerics.forward_factors=int7",
    "numerics.backward_factors=int16",
    "numerics.head_samples=0",
    "numerics.factors=int16",
    "numerics.tiny_gradients=false",
    "numerics.tiny_gradients=true",
    "exchange.precision=f32",
];

#[test]
fn an_edited_job_file_is_another_job_or_has_the_fingerprint_of_a_fresh_one() {
    let folder = tempfile::tempdir().unwrap();
    let data = trimtab_data::write_synthetic(&folder.path().join("data"), 64, &[("a", 60_000)]).unwrap();
    let parse = |settings: &[&str]| {
        JobSpec::parse_file(
            "job.toml".as_ref(),
            FILE,
            &Vec::from_iter(settings.iter().map(ToString::to_string)),
        )
        .ok()
    };
    let source =
        Job::bind(parse(&["model={hidden=16, heads=1, experts=3, init_std=0.01}"]).unwrap(), &data).unwrap();
    let (mut weights, bytes) =
        safetensors_header(source.spec.tensors(source.vocab).unwrap(), |_| Default::default());
    weights.resize(bytes as usize, 0);
    fs::write(folder.path().join(ExportFile::Weights.name()), weights).unwrap();
    fs::write(folder.path().join(ExportFile::Config.name()), source.config_json(None, 0).unwrap()).unwrap();
    let init = format!("init.path={}", folder.path().display());

    let mut resumed = 0;
    for settings in [
        &[&*init][..],
        &["model.vocab=4096", "model.hidden=256"],
        &["optimizer.kind=muon", "model.init_std=0.002"],
    ] {
        let pairs = EDITS
            .iter()
            .enumerate()
            .flat_map(|(at, one)| EDITS[at..].iter().map(move |other| vec![*one, *other]));
        let specs =
            Vec::from_iter(pairs.chain([vec![]]).filter_map(|edits| parse(&[settings, &edits].concat())));
        let fresh =
            Vec::from_iter(specs.into_iter().map(|spec| (Job::bind(spec.clone(), &data).unwrap(), spec)));
        for ((earlier, _), (job, spec)) in
            fresh.iter().flat_map(|earlier| fresh.iter().map(move |it| (earlier, it)))
        {
            let again = Job::bind_again(spec.clone(), &data, Some(earlier)).unwrap();
            let is_resumed = again.fingerprint() == earlier.fingerprint();
            assert_eq!(
                is_resumed,
                job.fingerprint() == earlier.fingerprint(),
                "{:?}",
                earlier.spec.changes(&job.spec)
            );
            resumed += usize::from(is_resumed);
        }
    }
    assert!(resumed > 3 * EDITS.len());

    let named = parse(&[&[&*init], &EDITS[..4]].concat()).unwrap();
    let mut before_the_defaults = Job::bind(named, &data).unwrap();
    before_the_defaults.spec.base = None;
    let again = Job::bind_again(parse(&[&init]).unwrap(), &data, Some(&before_the_defaults));
    assert_eq!(again.unwrap(), before_the_defaults);
}
