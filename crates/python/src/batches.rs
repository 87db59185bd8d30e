//! The very sequences that a job trains and is scored on, as arrays.

use std::path::PathBuf;
use std::sync::Arc;

use numpy::{PyArray1, PyArray2, PyArrayMethods};
use pyo3::prelude::*;
use trimtab_data::{Dataset, NO_LOSS, Sequence};
use trimtab_job::{Job, JobSpec};

use crate::value_error;

const TORCH_IGNORE_INDEX: i64 = -100;

type Rows<'py> = Bound<'py, PyArray2<i64>>;
/// Tokens as `[sequences, seq_len + 1]`, and each sequence's source.
type Sequences<'py> = (Rows<'py>, Bound<'py, PyArray1<i64>>);

#[pyclass(frozen, module = "trimtab._native")]
pub struct Batches {
    job: Job,
    data: Arc<Dataset>,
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
        spec.eval.sets.clear();
        let data = Arc::new(Dataset::open(&spec.data.path).map_err(value_error)?);
        let job = Job::bind(spec, &data).map_err(value_error)?;
        let sources = data.source_names().into_iter().map(str::to_owned).collect();
        Ok(Self { data, job, sources })
    }

    #[getter]
    fn vocab(&self) -> usize {
        self.job.vocab
    }

    fn train<'py>(&self, py: Python<'py>, step: u64) -> PyResult<Sequences<'py>> {
        self.tokens(py, Some(step))
    }

    fn heldout<'py>(&self, py: Python<'py>) -> PyResult<Sequences<'py>> {
        self.tokens(py, None)
    }

    /// Of a step's batch, or without a step of the held-out sample.
    fn targets<'py>(&self, py: Python<'py>, step: Option<u64>) -> PyResult<Rows<'py>> {
        let sequences = py.detach(|| self.read(step))?;
        rows(py, sequences.len(), sequences.iter().flat_map(|it| &it.targets).copied())
    }

    fn document_starts<'py>(&self, py: Python<'py>, step: Option<u64>) -> PyResult<Rows<'py>> {
        let sequences = py.detach(|| self.read(step))?;
        let end_of_text = self.job.spec.model.end_of_text.or(self.data.end_of_text());
        rows(py, sequences.len(), sequences.iter().flat_map(|it| it.document_starts(end_of_text)))
    }

    fn weights(&self, step: u64) -> PyResult<Vec<f64>> {
        self.at(step).map(|(batches, _)| batches.weights(step))
    }
}

impl Batches {
    /// The reader of `step`, and its number of sequences. A fork's steps up to its start have its parent's number.
    fn at(&self, step: u64) -> PyResult<(trimtab_data::Batches, usize)> {
        let JobSpec { steps, data: config, .. } = &self.job.spec;
        if !(1..=*steps).contains(&step) {
            return Err(value_error(format!("the job has steps 1 to {steps}, and no step {step}")));
        }
        if let Some(position) = config.position.as_ref().filter(|it| step <= it.step.into()) {
            return Err(value_error(format!(
                "the steps up to {} need the job file of the fork's parent",
                position.step
            )));
        }
        let batches = self.job.batches(self.data.clone()).map_err(value_error)?;
        let sequences = batches.sequences(step);
        Ok((batches, sequences))
    }

    fn tokens<'py>(&self, py: Python<'py>, step: Option<u64>) -> PyResult<Sequences<'py>> {
        let sequences = py.detach(|| self.read(step))?;
        let sources = PyArray1::from_iter(py, sequences.iter().map(|it| it.source as i64));
        Ok((rows(py, sequences.len(), sequences.iter().flat_map(|it| &it.tokens).copied())?, sources))
    }

    fn read(&self, step: Option<u64>) -> PyResult<Vec<Sequence>> {
        let Some(step) = step else {
            let sample = self.job.heldout(self.data.clone()).map_err(value_error)?;
            return (0..sample.sequences()).map(|index| sample.read(index).map_err(value_error)).collect();
        };
        let (batches, sequences) = self.at(step)?;
        (0..sequences).map(|index| batches.read(step, index).map_err(value_error)).collect()
    }
}

fn rows(py: Python<'_>, sequences: usize, values: impl Iterator<Item = u32>) -> PyResult<Rows<'_>> {
    let mut all = Vec::new();
    values.for_each(|value| all.push(if value == NO_LOSS { TORCH_IGNORE_INDEX } else { i64::from(value) }));
    let width = all.len() / sequences;
    PyArray1::from_vec(py, all).reshape([sequences, width])
}
