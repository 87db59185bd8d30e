//! A job file bound to its data: all that a result depends on.
//!
//! Invariant: [`Job::bind`] makes every job that a pool confirms, and it makes none that serde could not give back.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_data::{Batches, DataConfig, DataRoots, Dataset, Heldout, Packing};
use trimtab_model::torch::Probe;

use crate::data_keys::mixes_conversations;
use crate::init::Reading;
use crate::{BatchLayout, JobError, JobSpec, Rule, Upload};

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
    /// What `model.code` held. [`Job::bind`] leaves it out, and [`Job::with_upload`] adds it.
    #[serde(default)]
    pub upload: Option<Upload>,
}

impl Job {
    /// Binds a spec to the data set at its `data.path`, and to the weights of `[init]`, which it reads whole.
    pub fn bind(spec: JobSpec, data: &Dataset) -> Result<Self, JobError> {
        Self::bind_again(spec, data, None)
    }

    /// Like [`Job::bind`], for a spec that goes on with `earlier` if there is one. A job that was saved without
    /// a [`Rule`] does not get it unless the spec names it, and so keeps its fingerprint and its bits.
    /// The folder of `[init]` is not judged anew, so the caller must refuse other initial weights than `earlier` has.
    pub fn bind_again(spec: JobSpec, data: &Dataset, earlier: Option<&Self>) -> Result<Self, JobError> {
        Self::bind_reading(spec, data, earlier, Reading::Whole)
    }

    /// Like [`Job::bind_again`], for a job that is only planned. Of new initial weights it checks names, shapes and types,
    /// which takes seconds at any size. They get no digest, so the job must not be trained.
    pub fn bind_to_plan(spec: JobSpec, data: &Dataset, earlier: Option<&Self>) -> Result<Self, JobError> {
        Self::bind_reading(spec, data, earlier, Reading::Beginnings)
    }

    fn bind_reading(
        mut spec: JobSpec,
        data: &Dataset,
        earlier: Option<&Self>,
        reading: Reading,
    ) -> Result<Self, JobError> {
        spec.settle_left_out(earlier.map(|job| &job.spec));
        let declined = spec.declined_shortcuts()
            | if mixes_conversations(data) { 0 } else { Rule::WeighsSequences as u64 };
        spec.settle_arithmetic(earlier.map(|job| &job.spec), data.vocab());
        if data.path().to_str().is_none() {
            return Err(JobError::key("data.path", "leads to a folder whose path is not UTF-8; rename it"));
        }
        spec.data.path = data.path().to_owned();
        spec.validate()?;
        spec.bind_data(data, earlier)?;
        spec.settle_epochs(data)?;
        spec.check_probed(data.vocab())?;
        spec.check_model_size(data.vocab())?;
        spec.own_model()?;
        spec.bind_init(data, earlier.map(|job| &job.spec), reading)?;
        spec.settle_rules(earlier.map(|job| &job.spec), declined);
        spec.align_chunks(earlier.map(|job| &job.spec))?;
        if spec.fork.is_none() && earlier.and_then(|job| job.spec.probe()).is_none() {
            spec.accept_running_as_written();
        }
        let job = Self { spec, vocab: data.vocab(), data_digest: data.digest(), upload: None };
        let job = earlier.and_then(|earlier| job.with_probe_of(earlier)).unwrap_or(job);
        job.check_tuning(earlier.is_none() && job.spec.fork.is_none())?;
        job.spec.check_storable().map(|()| job)
    }

    /// This job with the probe of `earlier`, if it is then the same job. Another version may describe the same code otherwise,
    /// also in parts that the fingerprint leaves out, and the saved steps have the layout and the bits of the first probe.
    pub fn with_probe_of(&self, earlier: &Self) -> Option<Self> {
        let (probe, mut job) = (earlier.spec.probe()?.clone(), self.clone());
        let torch = job.spec.torch.as_mut()?;
        torch.probe = Some(probe);
        if earlier.spec.torch.as_ref()?.key_order.is_none() {
            torch.key_order = None;
        }
        (job.fingerprint() == earlier.fingerprint()).then_some(job)
    }

    /// This job with the paths at which `other`, which has the same fingerprint, has found the same contents.
    pub fn with_paths_of(&self, other: &Self) -> Self {
        let (mut job, found) = (self.clone(), &other.spec);
        job.spec.data.path.clone_from(&found.data.path);
        if let (Some(init), Some(found)) = (&mut job.spec.init, &found.init) {
            init.path.clone_from(&found.path);
            init.adapter.clone_from(&found.adapter);
            job.spec.base.iter_mut().for_each(|base| base.move_to(&found.path));
        }
        for (name, path) in &mut job.spec.eval.sets {
            let is_same =
                self.spec.eval.digests.get(name).is_some_and(|it| found.eval.digests.get(name) == Some(it));
            if let Some(found) = found.eval.sets.get(name).filter(|_| is_same) {
                path.clone_from(found);
            }
        }
        job
    }

    /// This job as earlier versions would have bound the same job file, for one whose steps are all that is left of it.
    /// `probe` is what the client has sent, before its chunks were aligned.
    pub fn as_earlier_versions_bound_it(&self, probe: Option<&Probe>) -> Vec<Self> {
        let mut jobs = Vec::new();
        let forms = |it: &Probe| it.before_own_inputs().into_iter().chain([it.as_of_earlier_releases()]);
        let earlier = [self.spec.probe(), probe].into_iter().flatten().flat_map(forms);
        for probe in earlier.map(Some).chain([probe.cloned(), probe.and_then(Probe::before_the_guard)]) {
            for numerics in self
                .spec
                .numerics
                .earlier_forms()
                .into_iter()
                .chain(self.spec.earlier_arithmetic_of_muon(self.vocab))
            {
                let mut job = self.clone();
                job.spec.numerics = numerics;
                if let (Some(torch), Some(probe)) = (&mut job.spec.torch, &probe) {
                    torch.probe = Some(probe.clone());
                }
                let specs =
                    job.spec.with_defaults_of_pre_training().into_iter().filter(|it| it.validate().is_ok());
                jobs.extend(specs.map(|spec| Self { spec, ..job.clone() }));
            }
        }
        for mut job in jobs.clone().into_iter().filter(|job| job.spec.model.frozen_in_f32.is_some()) {
            job.spec.model.frozen_in_f32 = None;
            jobs.push(job);
        }
        let with_rules = |rules: crate::Rules| {
            jobs.iter().map(move |job| Self {
                spec: JobSpec { rules: rules.clone(), ..job.spec.clone() },
                ..job.clone()
            })
        };
        self.spec.earlier_rules().into_iter().flat_map(with_rules).collect()
    }

    /// A spec that gives this job's fingerprint wherever it is bound, also where the job is not known.
    pub fn spec_to_submit(&self) -> JobSpec {
        let mut spec = self.spec.clone();
        spec.data.packing.get_or_insert(Packing::Wrapped);
        spec.pin_arithmetic();
        if spec.freezes_weights() && spec.init.is_some() {
            spec.model.frozen_in_f32.get_or_insert_default();
        }
        spec.pin_rules();
        spec
    }

    /// What is kept of a deleted job: its name, its steps, its copies and the digest of its code. It is small for every job.
    pub fn without_details(&self) -> Self {
        let mut spec = JobSpec::parse_saved("steps = 1\ndata.path = 'deleted'").expect("the least job file");
        (spec.name, spec.steps) = (self.spec.name.clone(), self.spec.steps);
        (spec.hosts, spec.save.copies) = (self.spec.hosts, self.spec.save.copies);
        if self.runs_code() {
            (spec.model.code, spec.torch) = (Some("deleted".into()), Some(Default::default()));
            spec.model.digest.clone_from(&self.spec.model.digest);
        }
        Self { spec, vocab: self.vocab, data_digest: self.data_digest, upload: None }
    }

    /// Equal for two jobs exactly when nothing that changes the result differs.
    pub fn fingerprint(&self) -> blake3::Hash {
        crate::fingerprint::fingerprint(&self.spec, self.data_digest)
    }

    /// The units of this job's largest steps.
    pub fn batch_layout(&self) -> BatchLayout {
        self.spec.batch_layout()
    }

    /// The fewest hosts to go on with.
    pub fn min_hosts(&self) -> usize {
        self.spec.min_hosts()
    }

    /// Where its data was found, and the digest that it had there.
    pub fn known_data(&self) -> (&std::path::Path, blake3::Hash) {
        (&self.spec.data.path, self.data_digest)
    }

    /// The same for whichever of its data and its `eval.sets` was found at `path`.
    pub fn known_at<'p>(&self, path: &'p std::path::Path) -> Option<(&'p std::path::Path, blake3::Hash)> {
        if self.spec.data.path == path {
            return Some((path, self.data_digest));
        }
        let (name, _) = self.spec.eval.sets.iter().find(|(_, set)| *set == path)?;
        Some((path, self.spec.eval.digests.get(name)?.parse().ok()?))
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

    /// Opens the job's data, and follows no link that leads out of `roots`. Data on S3 that this machine has cached needs no server.
    pub fn open_data(&self, roots: &DataRoots) -> Result<Arc<Dataset>, JobError> {
        let data = Dataset::open_expecting(&self.spec.data.path, self.opener(roots), self.data_digest)?;
        self.check_data(&data).map(|()| Arc::new(data))
    }

    /// For the folders that the job is bound to.
    pub(crate) fn opener(&self, roots: &DataRoots) -> trimtab_data::Opener {
        let init = self.spec.init.iter().flat_map(|init| [&init.path].into_iter().chain(&init.adapter));
        let bound = [&self.spec.data.path].into_iter().chain(init);
        roots.opener_for(bound.chain(self.spec.eval.sets.values()).cloned().collect())
    }

    /// The job's training sequences. Fails if `data` is not the job's.
    pub fn batches(&self, data: Arc<Dataset>) -> Result<Batches, JobError> {
        self.check_data(&data)?;
        self.spec.batches(data).map(Batches::cached)
    }

    /// The job's held-out sample.
    pub fn heldout(&self, data: Arc<Dataset>) -> Result<Heldout, JobError> {
        Ok(Heldout::new(data, &self.spec.data, self.spec.eval.tokens, self.spec.model.seq_len)?)
    }
}

impl JobSpec {
    pub(crate) fn batches(&self, data: Arc<Dataset>) -> Result<Batches, JobError> {
        let sizes = self.tokens_per_step.0.iter();
        let ramp = Vec::from_iter(sizes.map(|it| (it.from_step, (it.tokens / self.model.seq_len) as u64)));
        let (mixture, carries_quotas) = (self.phases(&data)?, self.follows(Rule::CarriesQuotas));
        let config = DataConfig { mixture, carries_quotas, ..self.data.clone() };
        Ok(Batches::planned(data, &config, self.seed, self.model.seq_len, &ramp)?)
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
