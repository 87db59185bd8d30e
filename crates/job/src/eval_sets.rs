//! `eval.sets`: further data sets on which held-out loss is measured.
//!
//! Invariant: a bound job names each by its real path and its digest, so all hosts score the same tokens.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use trimtab_data::{DataConfig, DataError, Dataset, Heldout, Packing, canonical_s3_url, is_s3};

use crate::data_keys::doubt_about;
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
    /// The token at which its documents are masked from each other.
    pub end_of_text: Option<u32>,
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

    /// The digests that `earlier` has of its sets. A cache would answer for one, so it does not pass to another address on S3.
    pub(crate) fn digests_of_sets_in(&self, earlier: &Self) -> BTreeMap<String, String> {
        let mut digests = earlier.eval.digests.clone();
        let has_moved = |name: &str| {
            self.eval.sets.get(name).is_some_and(|path| {
                is_s3(path) && earlier.eval.sets.get(name) != canonical_s3_url(path).as_ref()
            })
        };
        digests.retain(|name, _| !has_moved(name));
        digests
    }

    /// `data` is what the job trains on. The digests that the spec has so far are of sets that were admitted earlier.
    /// Returns their lines of `data.doubt`.
    pub(crate) fn bind_eval_sets(
        &mut self,
        data: &Dataset,
        inherited: Option<&str>,
    ) -> Result<Vec<String>, JobError> {
        let (admitted, mut doubts) = (std::mem::take(&mut self.eval.digests), Vec::new());
        for (name, path) in self.eval.sets.clone() {
            let unusable = |error: DataError| match error.is_outage() {
                true => error.into(),
                false => JobError::key(key_of(&name), format!("cannot be used: {error}")),
            };
            let known = admitted.get(&name).and_then(|hex| Some((&*path, hex.parse().ok()?)));
            let set = Dataset::open_again(&path, data.opener().clone(), known).map_err(unusable)?;
            set.check_tokenizer_is_that_of(data, &key_of(&name))?;
            let mut config = self.config_of(&set, data);
            let is_admitted = admitted.get(&name) == Some(&set.digest().to_string());
            doubts.extend(doubt_about(
                &format!("`{}`", key_of(&name)),
                &set,
                inherited.filter(|_| is_admitted),
            ));
            if !is_admitted {
                self.check_scored_as_trained(&name, &set, &config, data)?;
            }
            config.measure_truncation(&set, self.model.seq_len).map_err(unusable)?;
            self.eval.digests.insert(name.clone(), set.digest().to_string());
            self.eval.sets.insert(name, set.path().to_owned());
        }
        Ok(doubts)
    }

    /// Wrapping holds out other conversations than packing does, so the job may have trained on those.
    fn check_scored_as_trained(
        &self,
        name: &str,
        set: &Dataset,
        config: &DataConfig,
        data: &Dataset,
    ) -> Result<(), JobError> {
        let may_have_packed = !self.wraps(data) && (data.has_loss_mask() || self.fork.is_some());
        if may_have_packed && set.has_loss_mask() && config.packing.is_none() {
            let problem = "does not say where its conversations end, since an earlier version prepared it, so it would \
                           hold out others than this job does; prepare it again in a new folder";
            return Err(JobError::key(key_of(name), problem));
        }
        Ok(())
    }

    /// Opens the sets of a bound job, which trains on `data`.
    pub fn open_eval_sets(&self, data: &Dataset) -> Result<Vec<EvalSet>, JobError> {
        let open = |(name, path): (&String, &PathBuf)| {
            let changed = || {
                let problem = "has changed since the job was submitted; put it back, or submit the job again under its id";
                JobError::key(key_of(name), format!("({}) {problem}", path.display()))
            };
            let digest = self.eval.digests.get(name).and_then(|hex| hex.parse().ok()).ok_or_else(changed)?;
            let set = Arc::new(Dataset::open_expecting(path, data.opener().clone(), digest)?);
            if set.digest() != digest {
                return Err(changed());
            }
            let sizes =
                Vec::from_iter((0..set.source_names().len()).map(|source| set.train_tokens(source) as f64));
            let (total, config) = (sizes.iter().sum::<f64>(), self.config_of(&set, data));
            // A token that the user has named instead of the data's own holds for every set.
            let own = set
                .end_of_text()
                .filter(|_| self.model.document_mask && self.model.end_of_text == data.end_of_text());
            Ok(EvalSet {
                name: name.clone(),
                end_of_text: own.or(self.model.end_of_text),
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

    fn config_of(&self, set: &Dataset, data: &Dataset) -> DataConfig {
        let can_pack =
            (0..set.source_names().len()).all(|it| !set.is_chat(it) || set.conversations(it).is_some());
        let packing = (can_pack && !self.wraps(data)).then_some(Packing::Whole);
        DataConfig { packing, mixture: Vec::new(), ..self.data.clone() }
    }
}

fn key_of(name: &str) -> String {
    format!("eval.sets.{name}")
}
