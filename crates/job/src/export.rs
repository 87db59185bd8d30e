//! Saved chunks on their way out to a Hugging Face folder. The optimizer's state stays behind.
//!
//! A file is made in *pieces*, of which each needs only a few chunks. A piece of the model is one chunk, with any adapters added
//! to it. A piece of the adapters' own file is those of one bucket, or after those a chunk of the trained embedding or head.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::placement::{Bucket, Chunks, Content};
use crate::{Job, JobError, Rule};
use bytes::Bytes;
use trimtab_balance::Controller;
use trimtab_model::weights::{
    AdapterGroup, ExportDtype, TensorList, Vector, name_in_peft, safetensors_header, twin_tensors,
    with_twin_experts,
};
use trimtab_model::{ChunkId, ModelLayout, Role};
use trimtab_numerics::{Path, round_to_bf16_unbiased};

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

/// Consecutive bytes of a file.
pub struct Run {
    /// The piece that has them.
    pub piece: u32,
    /// The type of its values.
    pub dtype: ExportDtype,
    /// Their place, if the whole piece has that type.
    pub bytes: Range<usize>,
}

impl Run {
    fn new((piece, values): (u32, Range<usize>), dtype: ExportDtype) -> Self {
        Self { piece, dtype, bytes: values.start * dtype.bytes()..values.end * dtype.bytes() }
    }
}

/// Pieces, with ranges of their values.
type Runs = Vec<(u32, Range<usize>)>;

/// One of an export's files of tensors.
pub struct TensorFile {
    job: Job,
    chunks: Chunks,
    dtype: ExportDtype,
    /// Only for the built-in model.
    layout: Option<ModelLayout>,
    has_only_adapters: bool,
}

impl TensorFile {
    /// The whole model, into which any adapters are merged.
    pub fn of_model(job: &Job, dtype: ExportDtype) -> Self {
        let layout = job.spec.model.code.is_none().then(|| job.native().layout());
        Self { job: job.clone(), chunks: Chunks::of(job), dtype, layout, has_only_adapters: false }
    }

    /// The adapters alone.
    pub fn of_adapters(job: &Job, dtype: ExportDtype) -> Result<Self, JobError> {
        job.separable_adapters().map(|_| Self { has_only_adapters: true, ..Self::of_model(job, dtype) })
    }

    /// The chunks of the biases for which the model's class has no tensor.
    pub fn chunks_of_added_biases(&self) -> Result<Vec<u32>, JobError> {
        let model = self.job.spec.own_model()?.filter(|_| !self.job.spec.absorbs_bias());
        let is_added = |&(layer, _): &(usize, u32)| {
            model.as_ref().is_some_and(|model| model.parts_of(Vector::Bias(layer)).any(|it| it.is_added))
        };
        Ok(self.chunks.controllers().enumerate().filter(is_added).map(|(_, chunk)| chunk).collect())
    }

    /// Whether such a `saved` chunk changes any choice of an expert.
    pub fn is_biased(&self, chunk: u32, saved: &[u8]) -> Result<bool, ExportError> {
        Ok(self.values(chunk, saved, &[])?.iter().any(|&value| value != 0.0))
    }

    /// Its header, its whole size, and the values that follow the header. The biases in the chunks `left_out` get no tensor.
    pub fn plan(&self, left_out: &[u32]) -> Result<(Vec<u8>, u64, Vec<Run>), JobError> {
        if !self.has_only_adapters {
            return plan_of_model(&self.job, &self.chunks, self.dtype, left_out);
        }
        let (mut tensors, mut runs) = (TensorList::new(), Vec::new());
        for piece in self.chunks.buckets().map(|bucket| bucket.index() as u32) {
            let of_piece = self.group(piece).tensors();
            let values: usize = of_piece.iter().map(|(_, shape)| shape[0] * shape[1]).sum();
            runs.push(Run::new((piece, 0..values), self.dtype));
            tensors.extend(of_piece);
        }
        let layout = self.layout.as_ref().expect("the job has adapters");
        // PEFT wants a tied head under both its names.
        let tied =
            layout.trained_tables().filter(|_| layout.has_tied_head()).map(|it| (it, "lm_head.weight"));
        for (table, name) in layout.trained_tables().map(|it| (it, &*it.name)).chain(tied) {
            let dense =
                (0..layout.stages.len()).flat_map(|stage| self.chunks.of_bucket(Bucket::Stage(stage)));
            let parts = |chunk| layout.places_in(self.chunks.id(chunk)).map(move |place| (chunk, place));
            let own = dense.flat_map(parts).filter(|(_, (tensor, ..))| tensor.name == table.name);
            runs.extend(
                own.map(|(chunk, (_, values, _))| Run::new((self.buckets() + chunk, values), self.dtype)),
            );
            tensors.push((name_in_peft(name), table.shape.clone()));
        }
        let (header, file_bytes) = safetensors_header(tensors, |_| self.dtype);
        Ok((header, file_bytes, runs))
    }

    /// The chunk that a piece is made from, beside its adapters.
    pub fn chunk_of(&self, piece: u32) -> Option<u32> {
        piece.checked_sub(if self.has_only_adapters { self.buckets() } else { 0 })
    }

    fn buckets(&self) -> u32 {
        self.chunks.buckets().count() as u32
    }

    /// The chunks of the adapters that a piece needs. Neighbouring pieces often need the same.
    pub fn adapters_of(&self, piece: u32) -> Vec<u32> {
        let Some(layout) = self.layout.as_ref().filter(|_| self.job.spec.lora.is_some()) else {
            return Vec::new();
        };
        let among = match self.chunks.get(piece) {
            _ if self.has_only_adapters && piece >= self.buckets() => 0..0,
            _ if self.has_only_adapters => self.chunks.of_bucket(Bucket::at(piece as usize)),
            Some(Content::Model(ChunkId::Expert { layer, expert })) => self.chunks.of_expert(layer, expert),
            Some(Content::Model(id)) => self.chunks.of_bucket(Bucket::of(id)),
            _ => 0..0,
        };
        among.filter(|&chunk| layout.is_of_adapters(self.chunks.id(chunk))).collect()
    }

    /// The weights in a saved chunk of the model.
    pub fn weights(&self, chunk: u32, saved: &[u8]) -> Result<Vec<f32>, ExportError> {
        let size = self.chunks.description().size_of(self.chunks.id(chunk));
        if saved.len() as u64 != size.bytes() {
            return Err(self.misfit(chunk));
        }
        let precision = size.precision();
        let mut weights = vec![0.0; size.parameters];
        precision.decode(&saved[..size.parameters * precision.value_bytes()], &mut weights);
        Ok(weights)
    }

    /// A run, from its piece's `saved` chunk if that has one, and from the [`weights`](Self::weights) of its `adapters` end to end.
    pub fn bytes(
        &self,
        Run { piece, dtype, bytes }: Run,
        saved: &[u8],
        adapters: &[f32],
    ) -> Result<Bytes, ExportError> {
        let mut values = self.values(piece, saved, adapters)?;
        // The nearest bfloat16 of a tuned weight is often the one that it began as.
        let spec = &self.job.spec;
        let is_tuned = spec.init.is_some() || spec.base.is_some() || spec.follows(Rule::UnbiasedWeights);
        if dtype == ExportDtype::Bf16 && is_tuned {
            round_to_bf16_unbiased(Path::chosen(), 0, &mut values);
        }
        Ok(Bytes::from(dtype.encode(&values)).slice(bytes))
    }

    fn values(&self, piece: u32, saved: &[u8], adapters: &[f32]) -> Result<Vec<f32>, ExportError> {
        Ok(match self.chunks.get(piece) {
            _ if self.has_only_adapters => match self.chunk_of(piece) {
                Some(chunk) => self.weights(chunk, saved)?,
                None => self.group(piece).values(adapters),
            },
            Some(Content::Controller { layer }) => {
                let controller =
                    Controller::from_bytes(&self.job.spec.balance, self.job.controller_shape(layer), saved);
                controller.map_err(|_| self.misfit(piece))?.bias().to_vec()
            }
            _ => self.merged(piece, self.weights(piece, saved)?, adapters),
        })
    }

    fn merged(&self, chunk: u32, mut weights: Vec<f32>, mut adapters: &[f32]) -> Vec<f32> {
        let Some(layout) = &self.layout else { return weights };
        let (vector, place) = layout.place_of(self.chunks.id(chunk));
        for adapter in vector.adapters() {
            let values = adapters.split_off(..adapter.values.len()).expect("the caller has read them all");
            adapter.add_to_run(values, place.start, &mut weights);
        }
        layout.publish(self.chunks.id(chunk), &mut weights);
        weights
    }

    fn group(&self, piece: u32) -> AdapterGroup<'_> {
        let layout = self.layout.as_ref().expect("the job has adapters");
        match Bucket::at(piece as usize) {
            Bucket::Stage(stage) => AdapterGroup::of_stage(layout, stage),
            Bucket::Experts(layer) => AdapterGroup::of_experts(layout, layer, self.job.spec.model.experts),
        }
    }

    fn misfit(&self, chunk: u32) -> ExportError {
        ExportError::BadChunk(format!("{} does not fit the job", self.chunks.describe(chunk)))
    }
}

fn plan_of_model(
    job: &Job,
    chunks: &Chunks,
    dtype: ExportDtype,
    left_out: &[u32],
) -> Result<(Vec<u8>, u64, Vec<Run>), JobError> {
    let (tensors, runs) = exported_tensors(job, chunks)?;
    let first_bias = tensors.len() - if job.spec.absorbs_bias() { 0 } else { chunks.controllers().len() };
    // Those in f32 come first, where they are aligned whatever the other tensors' sizes are.
    let mut parts = [ExportDtype::F32, dtype].map(|it| (it, TensorList::new(), Vec::<Range<usize>>::new()));
    let (exact, mut end) = (job.spec.exact_tensors(job.vocab)?, 0);
    for (index, (name, shape)) in tensors.into_iter().enumerate() {
        let stays_exact = dtype == ExportDtype::F32 || index >= first_bias || exact.contains(&name);
        let (_, tensors, ranges) = &mut parts[usize::from(!stays_exact)];
        let start = end;
        end += shape.iter().product::<usize>();
        let layer = index.checked_sub(first_bias);
        if layer.is_some_and(|layer| left_out.contains(&(chunks.controllers().start + layer as u32))) {
            continue;
        }
        match ranges.last_mut() {
            Some(last) if last.end == start => last.end = end,
            _ => ranges.push(start..end),
        }
        tensors.push((name, shape));
    }
    let mut planned = Vec::new();
    for (dtype, _, ranges) in &parts {
        planned.extend(cut(&runs, ranges).into_iter().map(|run| Run::new(run, *dtype)));
    }
    let [(_, exact, _), (_, rounded, _)] = parts;
    let count = exact.len();
    let (header, file_bytes) =
        safetensors_header(
            [exact, rounded].concat(),
            |index| if index < count { ExportDtype::F32 } else { dtype },
        );
    Ok((header, file_bytes, planned))
}

/// Those `ranges` of the values that `runs` have end to end.
fn cut(runs: &Runs, ranges: &[Range<usize>]) -> Runs {
    let mut parts = Vec::new();
    for values in ranges {
        let (mut skipped, mut wanted) = (values.start, values.len());
        for (chunk, run) in runs {
            let start = run.start + skipped.min(run.len());
            let part = start..run.end.min(start + wanted);
            (skipped, wanted) = (skipped.saturating_sub(run.len()), wanted - part.len());
            parts.extend((!part.is_empty()).then_some((*chunk, part)));
        }
    }
    parts
}

/// The tensors of an export, and their values.
fn exported_tensors(job: &Job, chunks: &Chunks) -> Result<(TensorList, Runs), JobError> {
    let (mut tensors, runs) = (job.spec.tensors(job.vocab)?, runs_of_tensors(job, chunks)?);
    // An own model's biases come last. It can start from them even if it absorbs them.
    tensors.truncate(tensors.len() - job.spec.probe().map_or(0, |probe| probe.absorbing_routers.len()));
    if job.spec.own_model()?.is_some() || with_twin_experts(&job.spec.model).is_none() {
        return Ok((tensors, runs));
    }
    let (tensors, ranges) = twin_tensors(tensors);
    Ok((tensors, cut(&runs, &ranges)))
}

/// The values of the model's own tensors. A chunk comes several times if its values belong to tensors that stack all
/// experts of a layer.
fn runs_of_tensors(job: &Job, chunks: &Chunks) -> Result<Runs, JobError> {
    let (experts, controllers) = (chunks.description().experts, chunks.controllers());
    let mut runs: Vec<(u32, Range<usize>)> = Vec::new();
    let mut add = |chunk, range: Range<usize>| match runs.last_mut() {
        Some((last, run)) if *last == chunk && run.end == range.start => run.end = range.end,
        _ => runs.push((chunk, range)),
    };
    let Some(model) = job.spec.own_model()? else {
        let (layout, layers) = (job.native().layout(), chunks.description().moe_layers());
        for layer in 0..layers {
            for (expert, part) in layout.expert_parts(layer) {
                add(chunks.of_expert(layer, expert).start, part.in_chunk);
            }
        }
        for chunk in (0..=layers).flat_map(|stage| chunks.of_bucket(Bucket::Stage(stage))) {
            let places = layout.places_in(chunks.id(chunk));
            let exported = places
                .filter(|(tensor, ..)| tensor.role != Role::RouterInput && !tensor.role.is_of_adapter());
            exported.for_each(|(_, in_chunk, _)| add(chunk, in_chunk));
        }
        if !job.spec.model.absorbs_bias() {
            controllers.for_each(|chunk| add(chunk, 0..experts));
        }
        return Ok(runs);
    };
    let mut dense =
        chunks.of_bucket(Bucket::Stage(0)).zip(job.spec.probe().into_iter().flat_map(|it| &it.chunks));
    for (vector, part) in model.parts() {
        match vector {
            Vector::Expert(layer, expert) => {
                add(chunks.of_bucket(Bucket::Experts(layer)).start + expert as u32, part.in_vector);
            }
            // The dense vector is exported whole, in its own order.
            Vector::Dense => dense.by_ref().for_each(|(chunk, &[weights, _])| add(chunk, 0..weights)),
            Vector::Bias(_) if job.spec.absorbs_bias() => {}
            Vector::Bias(layer) => add(controllers.start + layer as u32, part.in_vector),
        }
    }
    Ok(runs)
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
    let (file, mut bytes) = (TensorFile::of_model(job, ExportDtype::F32), Vec::new());
    let missing = |chunk| ExportError::BadChunk(format!("{} is missing", file.chunks.describe(chunk)));
    let read = |chunk| saved.get(&chunk).ok_or_else(|| missing(chunk));
    for (chunk, range) in runs_of_tensors(job, &file.chunks)? {
        let mut adapters = Vec::new();
        for chunk in file.adapters_of(chunk) {
            adapters.extend(file.weights(chunk, read(chunk)?)?);
        }
        bytes.extend(file.bytes(Run::new((chunk, range), ExportDtype::F32), read(chunk)?, &adapters)?);
    }
    let mut values = bytes.as_chunks().0.iter().map(|value| f32::from_le_bytes(*value));
    let cut = |(name, shape): (String, Vec<usize>)| NamedTensor {
        name,
        values: values.by_ref().take(shape.iter().product()).collect(),
        shape,
    };
    Ok(job.spec.tensors(job.vocab)?.into_iter().map(cut).collect())
}
