//! A job that began from the export of an earlier release takes the same export if it is made again.
//!
//! Those releases wrote zeros for a bias that the class lacks, and rounded the routers, or a part of them, with `--dtype bf16`.
//!
//! Invariant: the job gets exactly the values that it began with, since those alone have its digest.

use trimtab_model::weights::{ModelFolder, TensorList, TensorSum};

use crate::{InitConfig, JobError, JobSpec};

/// How a folder's routers must be read to give a job's initial weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routers {
    /// With the folder's values.
    AsTheyAre,
    /// Rounded to bfloat16.
    Rounded,
    /// Rounded, but for a matrix that is called `gate` or `router`.
    PartlyRounded,
}

/// The tensors in which two exports of one step may differ.
#[derive(Debug)]
pub(crate) struct ExportChanges {
    routers: TensorList,
    /// That of a router's matrix.
    shape: [usize; 2],
    /// The added biases that the folder lacks.
    zeros: TensorList,
}

impl ExportChanges {
    pub fn of(spec: &JobSpec, vocab: usize, folder: &ModelFolder) -> Result<Self, JobError> {
        let (present, zeros): (TensorList, _) =
            spec.tensors(vocab)?.into_iter().partition(|(name, _)| folder.has(name));
        let exact = spec.exact_tensors(vocab)?;
        let routers = present.into_iter().filter(|(name, _)| exact.contains(name)).collect();
        Ok(Self { routers, shape: [spec.model.experts, spec.model.hidden], zeros })
    }

    /// The tensors that such a reading rounds.
    pub fn rounded_for(&self, reading: Routers) -> TensorList {
        let is_rounded = |(name, shape): &&(String, Vec<usize>)| match reading {
            Routers::AsTheyAre => false,
            Routers::Rounded => true,
            Routers::PartlyRounded => {
                *shape != self.shape || !name.split('.').any(|it| it == "gate" || it == "router")
            }
        };
        self.routers.iter().filter(is_rounded).cloned().collect()
    }

    /// Fails unless some reading of `folder` has the digest of `init`. `sum` is that of all its tensors as they are.
    pub fn reading_for(
        &self,
        init: &InitConfig,
        folder: &ModelFolder,
        sum: TensorSum,
    ) -> Result<Routers, JobError> {
        let Err(mismatch) = init.check_digest(&sum.digest()) else { return Ok(Routers::AsTheyAre) };
        let zeros = TensorSum::of_zeros(&self.zeros);
        let fits =
            |sum: TensorSum| [sum, sum + zeros].iter().any(|it| init.check_digest(&it.digest()).is_ok());
        for reading in [Routers::AsTheyAre, Routers::Rounded, Routers::PartlyRounded] {
            if fits(sum + folder.change_by_rounding(&self.rounded_for(reading))?) {
                return Ok(reading);
            }
        }
        Err(mismatch)
    }
}
