//! Saved chunks on their way out to a Hugging Face folder. The optimizer's state stays behind.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::placement::{Bucket, Chunks, Content};
use crate::{Job, JobError};
use bytes::Bytes;
use trimtab_balance::Controller;
use trimtab_model::weights::{
    ExportDtype, TensorList, Vector, safetensors_header, twin_tensors, with_twin_experts,
};

/// Why a saved step cannot be exported.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// Saved bytes do not fit the job.
    #[error("the saved state cannot be used: {0}")]
    BadChunk(String),
    /// The job's tensors cannot be named.
    #[error(transparent)]
    Job(#[from] JobError),
}

/// Chunks, with ranges of their [`exported_bytes`].
pub type Runs = Vec<(u32, Range<usize>)>;

/// The header of an export's weights, the size of that whole file, and the values that follow the header.
pub fn weights_file(
    job: &Job,
    chunks: &Chunks,
    dtype: ExportDtype,
) -> Result<(Vec<u8>, u64, Runs), JobError> {
    let (mut tensors, mut runs) = exported_tensors(job, chunks)?;
    let has_finer_biases = dtype != ExportDtype::F32 && !job.spec.absorbs_bias();
    let biases = if has_finer_biases { chunks.controllers().len() } else { 0 };
    if has_finer_biases {
        // They move from the end to the start, where they are aligned whatever the other tensors' sizes are.
        tensors.rotate_right(biases);
        runs.sort_by_key(|(chunk, _)| !chunks.controllers().contains(chunk));
    }
    for (_, run) in runs.iter_mut().filter(|(chunk, _)| !chunks.controllers().contains(chunk)) {
        *run = run.start / size_of::<f32>() * dtype.bytes()..run.end / size_of::<f32>() * dtype.bytes();
    }
    let (header, file_bytes) =
        safetensors_header(tensors, |index| if index < biases { ExportDtype::F32 } else { dtype });
    Ok((header, file_bytes, runs))
}

/// The tensors of an export in f32, and their values.
fn exported_tensors(job: &Job, chunks: &Chunks) -> Result<(TensorList, Runs), JobError> {
    let (mut tensors, runs) = (job.spec.tensors(job.vocab)?, runs_of_tensors(job, chunks)?);
    // An own model's biases come last. It can start from them even if it absorbs them.
    tensors.truncate(tensors.len() - job.spec.probe().map_or(0, |probe| probe.absorbing_routers.len()));
    if job.spec.own_model()?.is_some() || with_twin_experts(&job.spec.model).is_none() {
        return Ok((tensors, runs));
    }
    let ((tensors, ranges), mut parts) = (twin_tensors(tensors), Vec::new());
    for values in ranges {
        let (mut skipped, mut wanted) = (values.start * size_of::<f32>(), values.len() * size_of::<f32>());
        for (chunk, run) in &runs {
            let start = run.start + skipped.min(run.len());
            let part = start..run.end.min(start + wanted);
            (skipped, wanted) = (skipped.saturating_sub(run.len()), wanted - part.len());
            parts.extend((!part.is_empty()).then_some((*chunk, part)));
        }
    }
    Ok((tensors, parts))
}

/// The values of the model's own tensors. A chunk comes several times if its values belong to tensors that stack all
/// experts of a layer.
fn runs_of_tensors(job: &Job, chunks: &Chunks) -> Result<Runs, JobError> {
    let (experts, controllers) = (chunks.description().experts, chunks.controllers());
    let values = |chunk| chunks.parameters(chunk);
    let bytes = |values: Range<usize>| values.start * size_of::<f32>()..values.end * size_of::<f32>();
    let mut runs: Vec<(u32, Range<usize>)> = Vec::new();
    let mut add = |chunk, range: Range<usize>| match runs.last_mut() {
        Some((last, run)) if *last == chunk && run.end == range.start => run.end = range.end,
        _ => runs.push((chunk, range)),
    };
    let Some(model) = job.spec.own_model()? else {
        let (layout, layers) = (job.native().layout(), chunks.description().moe_layers());
        for layer in 0..layers {
            let first = chunks.of_bucket(Bucket::Experts(layer)).start;
            for (expert, part) in layout.expert_parts(layer) {
                add(first + expert as u32, bytes(part.in_chunk));
            }
        }
        for chunk in (0..=layers).flat_map(|stage| chunks.of_bucket(Bucket::Stage(stage))) {
            add(chunk, bytes(0..values(chunk) - layout.unexported_in(chunks.id(chunk))));
        }
        if !job.spec.model.absorbs_bias() {
            controllers.for_each(|chunk| add(chunk, bytes(0..experts)));
        }
        return Ok(runs);
    };
    let mut dense =
        chunks.of_bucket(Bucket::Stage(0)).zip(job.spec.probe().into_iter().flat_map(|it| &it.chunks));
    for (vector, part) in model.parts() {
        match vector {
            Vector::Expert(layer, expert) => {
                add(chunks.of_bucket(Bucket::Experts(layer)).start + expert as u32, bytes(part.in_vector));
            }
            // The dense vector is exported whole, in its own order.
            Vector::Dense => dense.by_ref().for_each(|(chunk, &[weights, _])| add(chunk, bytes(0..weights))),
            Vector::Bias(_) if job.spec.absorbs_bias() => {}
            Vector::Bias(layer) => add(controllers.start + layer as u32, bytes(part.in_vector)),
        }
    }
    Ok(runs)
}

/// The weights or the bias in a saved chunk. A bias stays in f32, since the small differences of its values choose experts.
pub fn exported_bytes(
    job: &Job,
    chunks: &Chunks,
    number: u32,
    saved: Bytes,
    dtype: ExportDtype,
) -> Result<Bytes, ExportError> {
    let exported = chunks.get(number).and_then(|content| match content {
        Content::Model(id) => {
            let size = chunks.description().size_of(id);
            let fits = saved.len() == size.state_values * size_of::<f32>();
            let weights = fits.then(|| saved.slice(..size.parameters * size_of::<f32>()))?;
            Some(dtype.rounded(&weights).map_or(weights, Bytes::from))
        }
        Content::Controller { layer } => {
            let controller =
                Controller::from_bytes(&job.spec.balance, job.controller_shape(layer), &saved).ok()?;
            Some(Bytes::copy_from_slice(bytemuck::cast_slice(controller.bias())))
        }
    });
    exported.ok_or_else(|| ExportError::BadChunk(format!("{} does not fit the job", chunks.describe(number))))
}

/// One tensor of a model, as transformers names and shapes it.
#[derive(Clone, Debug, PartialEq)]
pub struct NamedTensor {
    /// Its full name.
    pub name: String,
    /// `[out, in]`, or `[width]`.
    pub shape: Vec<usize>,
    /// Row-major.
    pub values: Vec<f32>,
}

/// Decodes all the chunks of a saved step into the model's weights and biases.
pub fn named_tensors(job: &Job, saved: &BTreeMap<u32, Bytes>) -> Result<Vec<NamedTensor>, ExportError> {
    let (chunks, mut bytes) = (Chunks::of(job), Vec::new());
    for (number, range) in runs_of_tensors(job, &chunks)? {
        let missing = || ExportError::BadChunk(format!("{} is missing", chunks.describe(number)));
        bytes.extend(
            exported_bytes(
                job,
                &chunks,
                number,
                saved.get(&number).ok_or_else(missing)?.clone(),
                ExportDtype::F32,
            )?
            .slice(range),
        );
    }
    let mut values = bytes.as_chunks().0.iter().map(|value| f32::from_le_bytes(*value));
    let cut = |(name, shape): (String, Vec<usize>)| NamedTensor {
        name,
        values: values.by_ref().take(shape.iter().product()).collect(),
        shape,
    };
    Ok(job.spec.tensors(job.vocab)?.into_iter().map(cut).collect())
}
