//! A job file bound to its data: all that a result depends on.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_data::{BatchShape, Batches, Dataset, Heldout};

use crate::{BatchLayout, JobError, JobSpec};

/// A job. One that arrives through serde has been checked like a job file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// The job file, with `data.path` absolute.
    #[serde(with = "as_toml")]
    pub spec: JobSpec,
    /// The data set's vocabulary.
    pub vocab: usize,
    /// The data set's digest. A host whose copy has another is refused.
    pub data_digest: blake3::Hash,
}

impl Job {
    /// Binds a spec to the data set at its `data.path`, and to the weights of `[init]`, which it reads whole.
    pub fn bind(mut spec: JobSpec, data: &Dataset) -> Result<Self, JobError> {
        if data.path().to_str().is_none() {
            return Err(JobError::key("data.path", "leads to a folder whose path is not UTF-8; rename it"));
        }
        spec.data.path = data.path().to_owned();
        spec.validate()?;
        spec.check_model_size(data.vocab())?;
        spec.data.check_sources(data)?;
        if let Some(init) = &mut spec.init {
            init.bind(&spec.model, data)?;
        }
        Ok(Self { spec, vocab: data.vocab(), data_digest: data.digest() })
    }

    /// Equal for two jobs exactly when nothing that changes the result differs.
    pub fn fingerprint(&self) -> blake3::Hash {
        crate::fingerprint::fingerprint(&self.spec, self.data_digest)
    }

    /// The units of this job's steps.
    pub fn batch_layout(&self) -> BatchLayout {
        self.spec.batch_layout()
    }

    /// The fewest hosts to go on with.
    pub fn min_hosts(&self) -> usize {
        self.spec.min_hosts()
    }

    /// Fails unless `data` is the data set that the job was bound to.
    pub fn check_data(&self, data: &Dataset) -> Result<(), JobError> {
        if data.digest() == self.data_digest && data.vocab() == self.vocab {
            return Ok(());
        }
        let problem = format!(
            "({}) holds data with digest {:.12}, and the job's has {:.12}; put the job's data back",
            data.path().display(),
            data.digest().to_hex(),
            self.data_digest.to_hex()
        );
        Err(JobError::key("data.path", problem))
    }

    /// Opens the job's data. Data on S3 that this machine has cached needs no server.
    pub fn open_data(&self) -> Result<Arc<Dataset>, JobError> {
        let data = Dataset::open_expecting(&self.spec.data.path, self.data_digest)?;
        self.check_data(&data).map(|()| Arc::new(data))
    }

    /// The job's training sequences. Fails if `data` is not the job's.
    pub fn batches(&self, data: Arc<Dataset>) -> Result<Batches, JobError> {
        self.check_data(&data)?;
        let BatchLayout { sequences, seq_len, .. } = self.batch_layout();
        Ok(Batches::new(data, &self.spec.data, self.spec.seed, BatchShape { sequences, seq_len })?)
    }

    /// The job's held-out sample.
    pub fn heldout(&self, data: Arc<Dataset>) -> Heldout {
        Heldout::new(data, self.spec.eval.tokens, self.spec.model.seq_len)
    }
}

/// A spec has optional keys and `inf`, which postcard and JSON cannot both carry. Its text they can.
mod as_toml {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use crate::JobSpec;

    pub fn serialize<S: Serializer>(spec: &JobSpec, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&spec.to_toml())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<JobSpec, D::Error> {
        JobSpec::parse_saved(&String::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
