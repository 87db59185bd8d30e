//! Takes real training steps under a frozen, non-zero bias, and writes out all that
//! `python/tests/test_oracle.py` compares with transformers.
//!
//! Usage: `oracle JOB.toml HOSTS OUT`. Each `OUT/STEP/` holds the model after that step as transformers loads it,
//! AdamW's moments, the step's batch and record, and this model's logits for the *next* batch.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;
use safetensors::tensor::{Dtype, TensorView};
use trimtab_balance::{Controller, Shape, top_k};
use trimtab_collectives::Lane;
use trimtab_data::{Dataset, write_synthetic};
use trimtab_engine_native::{DenseWeights, ExpertWeights, Layout, Model, Scratch, Tape, hugging_face};
use trimtab_job::{Job, JobSpec};
use trimtab_train::{NamedTensor, Pieces, StepRecord, Trainer, close_books, named_tensors};

const VOCAB: usize = 301;

/// Every piece of a step's state, by number.
type State = Vec<(u32, Bytes)>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [job_file, hosts, out] = &arguments[..] else { anyhow::bail!("usage: oracle JOB.toml HOSTS OUT") };
    let data_folder = tempfile::tempdir()?;
    let data = Arc::new(write_synthetic(data_folder.path(), VOCAB as _, &[("text", 200_000)])?);
    let job = Arc::new(Job::bind(JobSpec::parse(&fs::read_to_string(job_file)?, &[])?, &data)?);
    let mut saved = None;
    for step in 1..=job.spec.steps {
        let (record, mut state) = take_step(&job, &data, hosts.parse()?, saved).await?;
        if step == 1 {
            plant_bias(&job, &mut state);
        }
        let folder = Path::new(out).join(step.to_string());
        fs::create_dir_all(&folder)?;
        let config = hugging_face::config_json(&job.spec.model, job.vocab);
        fs::write(folder.join("config.json"), config.to_string())?;
        let weights = named_tensors(&job, state.clone())?;
        let logits = logits(&job, &weights, &batch(&job, &data, step + 1)?);
        let figures = serde_json::json!({ "record": record, "batch": batch(&job, &data, step)? });
        fs::write(folder.join("step.json"), figures.to_string())?;
        write_tensors(&folder.join("model.safetensors"), &weights)?;
        write_tensors(&folder.join("next_logits.safetensors"), &[logits])?;
        write_tensors(&folder.join("exp_avg.safetensors"), &moment(&job, &state, 1)?)?;
        write_tensors(&folder.join("exp_avg_sq.safetensors"), &moment(&job, &state, 2)?)?;
        saved = Some((step, state));
    }
    Ok(())
}

async fn take_step(
    job: &Arc<Job>,
    data: &Arc<Dataset>,
    hosts: usize,
    saved: Option<(u64, State)>,
) -> Result<(StepRecord, State)> {
    let on_host = async |lane: Lane| {
        let mut saved = saved.clone();
        if let Some((_, state)) = &mut saved {
            state.retain(|(piece, _)| Pieces::of(job).home(*piece, hosts) == lane.rank());
        }
        let mut trainer = Trainer::start(job.clone(), data.clone(), lane, 1, saved).await?;
        trainer.step().await.map(|output| (output, trainer))
    };
    let (outputs, _trainers): (Vec<_>, Vec<_>) =
        try_join_all(Lane::in_process(hosts).await.into_iter().map(on_host)).await?.into_iter().unzip();
    let ids: Vec<String> = (0..hosts).map(|rank| format!("h{rank}")).collect();
    let reports = outputs.iter().map(|output| output.report.clone()).collect();
    let (record, _) = close_books(job, outputs.first().context("no hosts")?.summary.clone(), &ids, reports)?;
    let pieces = outputs
        .iter()
        .flat_map(|output| output.chunks.iter().map(|(index, bytes, _)| (*index, bytes.clone())));
    Ok((record, pieces.collect::<BTreeMap<_, _>>().into_iter().collect()))
}

/// The controllers are the last pieces.
fn plant_bias(job: &Job, state: &mut State) {
    let model = &job.spec.model;
    for (layer, (_, bytes)) in state.iter_mut().rev().take(model.layers).rev().enumerate() {
        let shape = Shape { experts: model.experts, top_k: model.top_k, seed: job.spec.seed, layer };
        let mut controller = Controller::new(&job.spec.balance, shape);
        controller.set_bias(
            &(0..model.experts)
                .map(|expert| ((expert * 7 + layer) % 5) as f32 * 0.05 - 0.11)
                .collect::<Vec<_>>(),
        );
        *bytes = controller.to_bytes().into();
    }
}

/// A piece holds weights, first moments and second moments; rotating it puts a moment in the weights' place.
fn moment(job: &Job, state: &State, order: usize) -> Result<Vec<NamedTensor>> {
    let mut rotated = state.clone();
    for (_, bytes) in rotated.iter_mut().rev().skip(job.spec.model.layers) {
        let (before, after) = bytes.split_at(bytes.len() / 3 * order);
        *bytes = [after, before].concat().into();
    }
    Ok(named_tensors(job, rotated)?)
}

/// Each sequence with its last target.
fn batch(job: &Job, data: &Arc<Dataset>, step: u64) -> Result<Vec<Vec<u32>>> {
    let batches = job.batches(data.clone())?;
    let mut sequences = vec![vec![0; job.spec.model.seq_len + 1]; job.geometry().sequences];
    for (sequence, tokens) in sequences.iter_mut().enumerate() {
        batches.read(step, sequence, tokens)?;
    }
    Ok(sequences)
}

/// The trainer never holds a batch's logits, so these come from the same passes, called in the plainest way.
fn logits(job: &Job, tensors: &[NamedTensor], batch: &[Vec<u32>]) -> NamedTensor {
    let config = &job.spec.model;
    let model = Model::new(config, job.vocab, job.spec.tokens_per_step as u64, job.spec.factors());
    let named: BTreeMap<&str, &[f32]> =
        tensors.iter().map(|tensor| (&*tensor.name, &*tensor.values)).collect();
    let flat = |prefix: &str, layout: &Layout| -> Vec<f32> {
        layout
            .tensors()
            .iter()
            .filter(|tensor| !tensor.range.is_empty())
            .flat_map(|tensor| named[&*format!("{prefix}{}", tensor.name)])
            .copied()
            .collect()
    };
    let (mut dense, mut expert, mut tape, mut scratch) =
        <(DenseWeights, ExpertWeights, Tape, Scratch)>::default();
    model.load_dense(&flat("", model.dense_layout()), &mut dense);
    let tokens: Vec<u32> = batch.iter().flat_map(|sequence| &sequence[..config.seq_len]).copied().collect();
    let mut stream = vec![0.0; tokens.len() * config.hidden];
    model.embed(&dense, &tokens, &mut stream);
    let (mut scores, mut chosen) = (vec![0.0; config.experts], vec![0; config.top_k]);
    let mut outputs = vec![0.0; config.top_k * config.hidden];
    for layer in 0..config.layers {
        model.layer_forward(&dense, layer, &mut stream, &mut tape, &mut scratch);
        for (normed, row) in tape.normed().chunks(config.hidden).zip(stream.chunks_mut(config.hidden)) {
            model.router_scores(&dense, layer, normed, &mut scores, &mut scratch);
            top_k(&scores, named[&*hugging_face::bias_tensor(config, layer).0], config.top_k, &mut chosen);
            for (&choice, output) in chosen.iter().zip(outputs.chunks_mut(config.hidden)) {
                model.load_expert(
                    &flat(&hugging_face::expert_prefix(layer, choice as usize), model.expert_layout()),
                    &mut expert,
                );
                model.expert_forward(&expert, normed, output, &mut scratch);
            }
            model.combine(
                &chosen.iter().map(|&choice| scores[choice as usize]).collect::<Vec<_>>(),
                &outputs,
                row,
            );
        }
    }
    NamedTensor {
        name: "logits".into(),
        shape: vec![batch.len(), config.seq_len, job.vocab],
        values: model.logits(&dense, &stream, &mut scratch),
    }
}

fn write_tensors(file: &Path, tensors: &[NamedTensor]) -> Result<()> {
    let mut views = Vec::new();
    for NamedTensor { name, shape, values } in tensors {
        views.push((name, TensorView::new(Dtype::F32, shape.clone(), bytemuck::cast_slice(values))?));
    }
    Ok(fs::write(file, safetensors::serialize(views, None)?)?)
}
