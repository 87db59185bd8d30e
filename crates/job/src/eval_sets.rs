//! `eval.sets`: further data sets on which held-out loss is measured.
//!
//! Invariant: a bound job names each by its real path and its digest, so all hosts score the same tokens.

use std::path::PathBuf;
use std::sync::Arc;

use trimtab_data::{DataConfig, Dataset, Heldout, Opener, Packing};

use crate::{JobError, JobSpec};

const SETS_MAX: usize = 32;
const NAME_BYTES_MAX: usize = 64;
/// A record counts assignments by source and expert only for so many sources, and if that takes at most so many numbers.
const COUNTED_SOURCES_MAX: usize = 256;
const SOURCE_COUNTS_MAX: usize = 1 << 20;

/// One of `eval.sets`, open for reading.
pub struct EvalSet {
    /// Its key.
    pub name: String,
    /// Its held-out sample.
    pub sample: Heldout,
    /// Each source's share of its tokens.
    pub weights: Vec<f64>,
}

impl JobSpec {
    /// Replaces the path of each set by the one that `find` gives for its key and its path.
    pub fn find_eval_sets<E>(&mut self, find: impl Fn(&str, &PathBuf) -> Result<PathBuf, E>) -> Result<(), E>
    where
        E: From<JobError>,
    {
        self.check_eval_sets()?;
        let mut sets = self.eval.sets.iter_mut();
        sets.try_for_each(|(name, path)| find(&key_of(name), path).map(|found| *path = found))
    }

    pub(crate) fn check_eval_sets(&self) -> Result<(), JobError> {
        let is_plain = |name: &String| {
            (1..=NAME_BYTES_MAX).contains(&name.len())
                && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_".contains(&c))
        };
        if self.eval.sets.len() <= SETS_MAX && self.eval.sets.keys().all(is_plain) {
            return Ok(());
        }
        let problem =
            format!("may have {SETS_MAX} names, each of up to {NAME_BYTES_MAX} letters, digits, `-` and `_`");
        Err(JobError::key("eval.sets", problem))
    }

    /// `data` is what the job trains on.
    pub(crate) fn bind_eval_sets(&mut self, data: &Dataset) -> Result<(), JobError> {
        self.eval.digests.clear();
        for (name, path) in self.eval.sets.clone() {
            let unusable = |error| JobError::key(key_of(&name), format!("cannot be used: {error}"));
            let set = Dataset::open_with(&path, data.opener().clone()).map_err(unusable)?;
            set.check_tokenizer_is_that_of(data, &key_of(&name))?;
            self.config_of(&set).measure_truncation(&set, self.model.seq_len).map_err(unusable)?;
            self.eval.digests.insert(name.clone(), set.digest().to_string());
            self.eval.sets.insert(name, set.path().to_owned());
        }
        Ok(())
    }

    /// Opens the sets of a bound job. `opener` is that of its data.
    pub fn open_eval_sets(&self, opener: &Opener) -> Result<Vec<EvalSet>, JobError> {
        let open = |(name, path): (&String, &PathBuf)| {
            let changed = || {
                let problem = "has changed since the job was submitted; put it back, or submit the job again under its id";
                JobError::key(key_of(name), format!("({}) {problem}", path.display()))
            };
            let digest = self.eval.digests.get(name).and_then(|hex| hex.parse().ok()).ok_or_else(changed)?;
            let set = Arc::new(Dataset::open_expecting(path, opener.clone(), digest)?);
            if set.digest() != digest {
                return Err(changed());
            }
            let sizes =
                Vec::from_iter((0..set.source_names().len()).map(|source| set.train_tokens(source) as f64));
            let (total, config) = (sizes.iter().sum::<f64>(), self.config_of(&set));
            Ok(EvalSet {
                name: name.clone(),
                sample: Heldout::new(set, &config, self.eval.tokens, self.model.seq_len)?,
                weights: sizes.iter().map(|size| size / total).collect(),
            })
        };
        self.eval.sets.iter().map(open).collect()
    }

    /// How many numbers an evaluation's record has in `demand_by_source`, for data of so many `sources`.
    pub fn source_counts(&self, sources: usize) -> usize {
        let counts = sources * self.model.moe_layers() * self.model.experts;
        if sources <= COUNTED_SOURCES_MAX && counts <= SOURCE_COUNTS_MAX { counts } else { 0 }
    }

    fn config_of(&self, set: &Dataset) -> DataConfig {
        let can_pack =
            (0..set.source_names().len()).all(|it| !set.is_chat(it) || set.conversations(it).is_some());
        let packing = self.data.packing.or(Some(Packing::Whole)).filter(|_| can_pack);
        DataConfig { packing, mixture: Vec::new(), ..self.data.clone() }
    }
}

fn key_of(name: &str) -> String {
    format!("eval.sets.{name}")
}
