//! Takes real training steps under a frozen, non-zero bias if the family has one, and writes out all that
//! `python/tests/test_oracle.py` compares with transformers.
//!
//! Usage: `oracle JOB.toml HOSTS OUT`. Each `OUT/STEP/` holds the model after that step as transformers loads it,
//! AdamW's moments, the step's batch and record, and this model's logits and choices for the *next* batch.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::try_join_all;
use safetensors::tensor::{Dtype, TensorView};
use trimtab_balance::Controller;
use trimtab_data::{Dataset, Sequence, write_synthetic};
use trimtab_engine_native::NativeEngine;
use trimtab_job::export::{NamedTensor, named_tensors};
use trimtab_job::placement::{HostShape, Placement};
use trimtab_job::{Job, JobSpec, StepRecord};
use trimtab_model::{
    ChunkId, Directions, Engine, Examples, ExpertUnits, Parameters, Pass, PassOptions, Role, chosen_scores,
    hugging_face,
};
use trimtab_net::collectives::Communicator;
use trimtab_train::{Checkpoint, Compute, Trainer, check_step};

const VOCAB: usize = 301;

/// Every chunk of a step's state, by number.
type State = BTreeMap<u32, Bytes>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [job_file, hosts, out] = &arguments[..] else { anyhow::bail!("usage: oracle JOB.toml HOSTS OUT") };
    let data_folder = tempfile::tempdir()?;
    let data = Arc::new(write_synthetic(data_folder.path(), VOCAB as _, &[("text", 200_000)])?);
    let job = Arc::new(Job::bind(JobSpec::read(Path::new(job_file), &[])?, &data)?);
    let mut saved = None;
    for step in 1..=job.spec.steps {
        let (record, mut state) = take_step(&job, &data, hosts.parse()?, saved).await?;
        if step == 1 && job.spec.init.is_none() && !job.spec.model.absorbs_bias() {
            plant_bias(&job, &mut state);
        }
        let folder = Path::new(out).join(step.to_string());
        fs::create_dir_all(&folder)?;
        let config = hugging_face::config_json(&job.spec.model, job.vocab);
        fs::write(folder.join("config.json"), config.to_string())?;
        let weights = named_tensors(&job, &state)?;
        let logits = logits(&job, &weights, &batch(&job, &data, step + 1)?)?;
        let tokens = Vec::from_iter(batch(&job, &data, step)?.into_iter().map(|sequence| sequence.tokens));
        let figures = serde_json::json!({ "record": record, "batch": tokens });
        fs::write(folder.join("step.json"), figures.to_string())?;
        write_tensors(&folder.join("model.safetensors"), &weights)?;
        write_tensors(&folder.join("next_logits.safetensors"), &logits)?;
        write_tensors(&folder.join("exp_avg.safetensors"), &moment(&job, &state, 1)?)?;
        write_tensors(&folder.join("exp_avg_sq.safetensors"), &moment(&job, &state, 2)?)?;
        saved = Some(Checkpoint::unguarded(step, state));
    }
    Ok(())
}

async fn take_step(
    job: &Arc<Job>,
    data: &Arc<Dataset>,
    hosts: usize,
    saved: Option<Checkpoint>,
) -> Result<(StepRecord, State)> {
    let placement = Arc::new(Placement::fresh(job, HostShape::uniform(hosts, 1, 1)));
    let on_host = async |communicator| {
        let (job, data, placement) = (job.clone(), data.clone(), placement.clone());
        let mut trainer = Trainer::start(
            Arc::new(NativeEngine::new(job.native())),
            job,
            data,
            communicator,
            placement,
            Compute::default(),
            saved.clone().into(),
        )
        .await?;
        trainer.step().await.map(|output| (output, trainer))
    };
    let (outputs, _trainers): (Vec<_>, Vec<_>) =
        try_join_all(Communicator::in_process(hosts).await.into_iter().map(on_host))
            .await?
            .into_iter()
            .unzip();
    let ids: Vec<String> = (0..hosts).map(|rank| format!("h{rank}")).collect();
    let reports = outputs.iter().map(|output| output.report.clone()).collect();
    let (record, _) = check_step(job, outputs.first().context("no hosts")?.summary.clone(), &ids, reports)?;
    let chunks = outputs
        .iter()
        .flat_map(|output| output.chunks.iter().map(|(index, bytes, _)| (*index, bytes.clone())));
    Ok((record, chunks.collect()))
}

/// The controllers are the last chunks.
fn plant_bias(job: &Job, state: &mut State) {
    let model = &job.spec.model;
    for (layer, (_, bytes)) in state.iter_mut().rev().take(model.moe_layers()).rev().enumerate() {
        let mut controller = Controller::new(&job.spec.balance, job.controller_shape(layer));
        controller.set_bias(
            &(0..model.experts)
                .map(|expert| ((expert * 7 + layer) % 5) as f32 * 0.05 - 0.11)
                .collect::<Vec<_>>(),
        );
        *bytes = controller.to_bytes().into();
    }
}

/// A chunk holds weights, first moments and second moments; rotating it puts a moment in the weights' place.
fn moment(job: &Job, state: &State, order: usize) -> Result<Vec<NamedTensor>> {
    let mut rotated = state.clone();
    for (_, bytes) in rotated.iter_mut().rev().skip(job.spec.model.moe_layers()) {
        let (before, after) = bytes.split_at(bytes.len() / 3 * order);
        *bytes = [after, before].concat().into();
    }
    Ok(named_tensors(job, &rotated)?)
}

fn batch(job: &Job, data: &Arc<Dataset>, step: u64) -> Result<Vec<Sequence>> {
    let batches = job.batches(data.clone())?;
    (0..job.batch_layout().sequences).map(|sequence| Ok(batches.read(step, sequence)?)).collect()
}

/// The trainer never holds a batch's logits, so these come from the same passes, called in the plainest way.
fn logits(job: &Job, tensors: &[NamedTensor], batch: &[Sequence]) -> Result<[NamedTensor; 2]> {
    let config = &job.spec.model;
    let (engine, layout) = (NativeEngine::new(job.native()), job.native().layout());
    let named: BTreeMap<&str, &[f32]> =
        tensors.iter().map(|tensor| (&*tensor.name, &*tensor.values)).collect();
    let flat = |chunk| -> Vec<f32> {
        let values = layout.parts_of(chunk).flat_map(|part| match part.role {
            Role::RouterInput => vec![0.0; part.in_chunk.len()],
            _ => named[&*part.name][part.first..][..part.in_chunk.len()].to_vec(),
        });
        let mut values = Vec::from_iter(values);
        layout.unpublish(chunk, &mut values);
        values
    };
    let stages = engine.description().stages.iter().enumerate().map(|(stage, it)| {
        let values = (0..it.chunks.len()).flat_map(|index| flat(ChunkId::Dense { stage, index }));
        engine.load_stage(stage, &Parameters::exact(&Vec::from_iter(values)), Directions::Forward)
    });
    let stages = stages.collect::<Result<Vec<_>, _>>()?;
    let tokens: Vec<u32> = batch.iter().flat_map(Sequence::inputs).copied().collect();
    let options = PassOptions {
        unit: 0,
        step: 1,
        training: false,
        recompute: false,
        target_share: 1.0,
        checks_model: false,
    };
    let document_starts_t = batch.iter().flat_map(|it| it.document_starts(config.end_of_text)).collect();
    let examples = Examples { inputs_t: tokens.clone(), targets_t: tokens.clone(), document_starts_t };
    let mut pass = engine.begin_native_pass(examples, options);
    let mut choices = Vec::new();
    for layer in 0..config.moe_layers() {
        pass.forward(&stages, layer)?;
        let mut controller = Controller::new(&job.spec.balance, job.controller_shape(layer));
        layout.bias_tensor(layer).inspect(|(name, _)| controller.set_bias(named[&**name]));
        let (mut scores_te, mut chosen_tk) =
            (vec![0.0; tokens.len() * config.experts], vec![0; tokens.len() * config.top_k]);
        pass.score(&stages, &Vec::from_iter(0..tokens.len() as u32), &mut scores_te);
        controller.steering(1, 0).choose_for_evaluation(&scores_te, &mut chosen_tk);
        choices.extend(chosen_tk.iter().map(|&expert| expert as f32));
        pass.set_choices(&chosen_tk, &Vec::from_iter(chosen_scores(&scores_te, &chosen_tk, config.top_k)))?;
        let (mut output_td, mut output_d) =
            (vec![0.0; tokens.len() * config.hidden], vec![0.0; config.hidden]);
        for (assignment, (&expert, gate)) in chosen_tk.iter().zip(pass.gates()?).enumerate() {
            let weights = flat(ChunkId::Expert { layer, expert: expert as usize });
            let row =
                assignment / config.top_k * config.hidden..(assignment / config.top_k + 1) * config.hidden;
            engine.expert_forward(
                &*engine.load_expert(layer, 0, &Parameters::exact(&weights), Directions::Forward)?,
                &ExpertUnits::one(0),
                &pass.expert_inputs()[row.clone()],
                &mut output_d,
            )?;
            output_td[row].iter_mut().zip(&output_d).for_each(|(sum, output)| *sum += gate * output);
        }
        pass.add_moe_output(&output_td)?;
    }
    let shape = vec![batch.len(), config.seq_len, config.padded_vocab(job.vocab)];
    let logits = NamedTensor { name: "logits".into(), shape, values: pass.logits(&stages) };
    let shape = vec![config.moe_layers(), choices.len() / config.moe_layers() / config.top_k, config.top_k];
    Ok([logits, NamedTensor { name: "choices".into(), shape, values: choices }])
}

fn write_tensors(file: &Path, tensors: &[NamedTensor]) -> Result<()> {
    let mut views = Vec::new();
    for NamedTensor { name, shape, values } in tensors {
        views.push((name, TensorView::new(Dtype::F32, shape.clone(), bytemuck::cast_slice(values))?));
    }
    Ok(fs::write(file, safetensors::serialize(views, None)?)?)
}
