//! Saved chunks on their way out to a Hugging Face folder. The optimizer's state stays behind.

use std::collections::BTreeMap;

use bytes::Bytes;
use trimtab_balance::Controller;
use trimtab_job::Job;
use trimtab_placement::Content;

use super::controller_shape;
use crate::{Chunks, TrainError};

/// Turns a saved chunk into a part of an export's body. Those of all chunks, in order, are the values of
/// [`trimtab_weights::tensors`].
pub fn exported_bytes(job: &Job, chunks: &Chunks, number: u32, saved: Bytes) -> Result<Bytes, TrainError> {
    let exported = chunks.get(number).and_then(|content| match content {
        Content::Model(id) => {
            let size = chunks.description().size_of(id);
            let fits = saved.len() == size.state_values * size_of::<f32>();
            fits.then(|| saved.slice(..size.parameters * size_of::<f32>()))
        }
        Content::Controller { layer } => {
            let controller =
                Controller::from_bytes(&job.spec.balance, controller_shape(job, layer), &saved).ok()?;
            Some(Bytes::copy_from_slice(bytemuck::cast_slice(controller.bias())))
        }
    });
    exported.ok_or_else(|| TrainError::BadChunk(format!("{} does not fit the job", chunks.describe(number))))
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
pub fn named_tensors(job: &Job, saved: &BTreeMap<u32, Bytes>) -> Result<Vec<NamedTensor>, TrainError> {
    let (chunks, mut bytes) = (Chunks::of(job), Vec::new());
    for number in 0..chunks.count() {
        let missing = || TrainError::BadChunk(format!("{} is missing", chunks.describe(number)));
        bytes.extend(exported_bytes(job, &chunks, number, saved.get(&number).ok_or_else(missing)?.clone())?);
    }
    let mut values = bytes.as_chunks().0.iter().map(|value| f32::from_le_bytes(*value));
    let cut = |(name, shape): (String, Vec<usize>)| NamedTensor {
        name,
        values: values.by_ref().take(shape.iter().product()).collect(),
        shape,
    };
    Ok(trimtab_weights::tensors(&job.spec.model, job.vocab).into_iter().map(cut).collect())
}
