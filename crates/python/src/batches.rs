//! The very sequences that a job trains and is scored on, as arrays.

use std::path::PathBuf;
use std::sync::Arc;

use numpy::{PyArray1, PyArray2, PyArrayMethods};
use pyo3::prelude::*;
use trimtab_data::{BatchShape, DataError, Dataset, Heldout, NO_LOSS};
use trimtab_job::{Job, JobSpec};

use crate::value_error;

const TORCH_IGNORE_INDEX: i64 = -100;

/// Tokens as `[sequences, seq_len + 1]`, and each sequence's source.
type Sequences<'py> = (Bound<'py, PyArray2<i64>>, Bound<'py, PyArray1<i64>>);

#[pyclass(frozen, module = "trimtab._native")]
pub struct Batches {
    job: Job,
    data: Arc<Dataset>,
    heldout: Heldout,
    #[pyo3(get)]
    sources: Vec<String>,
}

#[pymethods]
impl Batches {
    #[new]
    fn new(job_file: PathBuf, overrides: Vec<String>) -> PyResult<Self> {
        let spec = JobSpec::read_resubmitted(&job_file, &overrides).map_err(value_error)?;
        // The batches depend on neither the initial weights nor the model's code.
        let mut spec = JobSpec { init: None, torch: None, ..spec };
        (spec.model.code, spec.model.digest, spec.model.args) = Default::default();
        let data = Arc::new(Dataset::open(&spec.data.path).map_err(value_error)?);
        let job = Job::bind(spec, &data).map_err(value_error)?;
        let sources = data.source_names().into_iter().map(str::to_owned).collect();
        Ok(Self { heldout: job.heldout(data.clone()), data, job, sources })
    }

    #[getter]
    fn vocab(&self) -> usize {
        self.job.vocab
    }

    fn train<'py>(&self, py: Python<'py>, step: u64) -> PyResult<Sequences<'py>> {
        let (batches, sequences) = self.at(step)?;
        self.collect(py, sequences, |index, tokens| batches.read(step, index, tokens))
    }

    fn heldout<'py>(&self, py: Python<'py>) -> PyResult<Sequences<'py>> {
        self.collect(py, self.heldout.sequences(), |index, tokens| self.heldout.read(index, tokens))
    }

    /// Of a step's batch, or without a step of the held-out sample.
    fn targets<'py>(&self, py: Python<'py>, step: Option<u64>) -> PyResult<Bound<'py, PyArray2<i64>>> {
        let batch = step.map(|step| self.at(step)).transpose()?;
        let seq_len = self.job.spec.model.seq_len;
        let sequences = batch.as_ref().map_or(self.heldout.sequences(), |(_, sequences)| *sequences);
        let (mut inputs, mut targets) = (vec![0; seq_len], vec![0; sequences * seq_len]);
        let read = |(index, row)| match step.zip(batch.as_ref()) {
            Some((step, (batches, _))) => batches.read_example(step, index, &mut inputs, row).map(drop),
            None => self.heldout.read_example(index, &mut inputs, row).map(drop),
        };
        py.detach(|| targets.chunks_mut(seq_len).enumerate().try_for_each(read)).map_err(value_error)?;
        let for_torch = |target| if target == NO_LOSS { TORCH_IGNORE_INDEX } else { i64::from(target) };
        PyArray1::from_iter(py, targets.into_iter().map(for_torch)).reshape([sequences, seq_len])
    }

    fn weights(&self, step: u64) -> PyResult<Vec<f64>> {
        self.at(step).map(|(batches, _)| batches.weights(step))
    }
}

impl Batches {
    /// The reader of `step`, and its number of sequences. A fork's steps up to its start have its parent's number.
    fn at(&self, step: u64) -> PyResult<(trimtab_data::Batches, usize)> {
        let JobSpec { steps, data: config, seed, model, .. } = &self.job.spec;
        if !(1..=*steps).contains(&step) {
            return Err(value_error(format!("the job has steps 1 to {steps}, and no step {step}")));
        }
        let phase = config.mixture.iter().rfind(|phase| phase.from_step <= step);
        let earlier = phase.and_then(|phase| phase.sequences_per_step);
        let sequences = earlier.map_or(self.job.batch_layout().sequences, |it| it as usize);
        let shape = BatchShape { sequences, seq_len: model.seq_len };
        let batches = trimtab_data::Batches::new(self.data.clone(), config, *seed, shape);
        Ok((batches.map_err(value_error)?, sequences))
    }

    fn collect<'py>(
        &self,
        py: Python<'py>,
        sequences: usize,
        read: impl Fn(usize, &mut [u32]) -> Result<usize, DataError> + Sync,
    ) -> PyResult<Sequences<'py>> {
        let width = self.job.spec.model.seq_len + 1;
        let mut tokens = vec![0; sequences * width];
        let sources: Result<Vec<_>, _> =
            py.detach(|| tokens.chunks_mut(width).enumerate().map(|(index, row)| read(index, row)).collect());
        let sources = sources.map_err(value_error)?.into_iter().map(|source| source as i64);
        let tokens = PyArray1::from_iter(py, tokens.into_iter().map(i64::from));
        Ok((tokens.reshape([sequences, width])?, PyArray1::from_iter(py, sources)))
    }
}
