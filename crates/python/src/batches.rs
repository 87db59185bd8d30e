//! The very sequences that a job trains and is scored on, as arrays.

use std::path::PathBuf;
use std::sync::Arc;

use numpy::{PyArray1, PyArray2, PyArrayMethods};
use pyo3::prelude::*;
use trimtab_data::{DataError, Dataset, Heldout, NO_LOSS};
use trimtab_job::{Job, JobSpec};

use crate::value_error;

const TORCH_IGNORE_INDEX: i64 = -100;

/// Tokens as `[sequences, seq_len + 1]`, and each sequence's source.
type Sequences<'py> = (Bound<'py, PyArray2<i64>>, Bound<'py, PyArray1<i64>>);

#[pyclass(frozen, module = "trimtab._native")]
pub struct Batches {
    job: Job,
    batches: trimtab_data::Batches,
    heldout: Heldout,
    #[pyo3(get)]
    sources: Vec<String>,
}

#[pymethods]
impl Batches {
    #[new]
    fn new(job_file: PathBuf, overrides: Vec<String>) -> PyResult<Self> {
        let spec = JobSpec::read(&job_file, &overrides).map_err(value_error)?;
        // The batches depend on neither the initial weights nor the model's code.
        let mut spec = JobSpec { init: None, torch: None, ..spec };
        (spec.model.code, spec.model.digest, spec.model.args) = Default::default();
        let data = Arc::new(Dataset::open(&spec.data.path).map_err(value_error)?);
        let job = Job::bind(spec, &data).map_err(value_error)?;
        let sources = data.source_names().into_iter().map(str::to_owned).collect();
        let batches = job.batches(data.clone()).map_err(value_error)?;
        Ok(Self { batches, heldout: job.heldout(data), job, sources })
    }

    #[getter]
    fn vocab(&self) -> usize {
        self.job.vocab
    }

    fn train<'py>(&self, py: Python<'py>, step: u64) -> PyResult<Sequences<'py>> {
        self.check_step(step)?;
        self.collect(py, self.job.batch_layout().sequences, |index, tokens| {
            self.batches.read(step, index, tokens)
        })
    }

    fn heldout<'py>(&self, py: Python<'py>) -> PyResult<Sequences<'py>> {
        self.collect(py, self.heldout.sequences(), |index, tokens| self.heldout.read(index, tokens))
    }

    /// Of a step's batch, or without a step of the held-out sample.
    fn targets<'py>(&self, py: Python<'py>, step: Option<u64>) -> PyResult<Bound<'py, PyArray2<i64>>> {
        step.map(|step| self.check_step(step)).transpose()?;
        let seq_len = self.job.spec.model.seq_len;
        let sequences = step.map_or(self.heldout.sequences(), |_| self.job.batch_layout().sequences);
        let (mut inputs, mut targets) = (vec![0; seq_len], vec![0; sequences * seq_len]);
        let read = |(index, row)| match step {
            Some(step) => self.batches.read_example(step, index, &mut inputs, row).map(drop),
            None => self.heldout.read_example(index, &mut inputs, row).map(drop),
        };
        py.detach(|| targets.chunks_mut(seq_len).enumerate().try_for_each(read)).map_err(value_error)?;
        let for_torch = |target| if target == NO_LOSS { TORCH_IGNORE_INDEX } else { i64::from(target) };
        PyArray1::from_iter(py, targets.into_iter().map(for_torch)).reshape([sequences, seq_len])
    }

    fn weights(&self, step: u64) -> PyResult<Vec<f64>> {
        self.check_step(step).map(|()| self.batches.weights(step))
    }
}

impl Batches {
    fn check_step(&self, step: u64) -> PyResult<()> {
        let steps = self.job.spec.steps;
        if (1..=steps).contains(&step) {
            return Ok(());
        }
        Err(value_error(format!("the job has steps 1 to {steps}, and no step {step}")))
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
