//! The `[init]` section: weights to start from, in place of random ones.
//!
//! A bound job names a folder and the digest of its weights, and the digest is part of the job's
//! fingerprint. Optimizer moments, the schedule and the data all start afresh.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use toml::Value;
use trimtab_data::pretrained::TEMPLATES_FOLDER;
use trimtab_data::{DataRoots, Dataset, Opener, canonical_s3_url, is_s3};
use trimtab_model::hugging_face::plain_config;
use trimtab_model::torch::STOCK_CODE;
use trimtab_model::weights::{
    AdaptedFolder, AdapterFolder, BaseModel, FolderFile, ModelFolder, OpenFile, TensorList, UntrainedFile,
    with_twin_experts,
};
use trimtab_model::{ModelConfig, ModelLayout};

use crate::earlier_exports::ExportChanges;
use crate::{Job, JobError, JobSpec, init_tokenizer};

const HEAD: &str = "lm_head.weight";
const EMBEDDING: &str = ".embed_tokens.weight";
/// A tensor that is finer than bfloat16 nearly always shows that within so many values.
const SAMPLED_VALUES: usize = 256;

/// Where a job's initial weights and biases come from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct InitConfig {
    /// A Hugging Face folder, such as `trimtab export` writes. It may be on S3.
    pub path: PathBuf,
    /// The digest that the weights must have. Binding fills it in.
    pub digest: Option<String>,
    /// A PEFT folder with the adapters to go on from. The digest covers them too.
    pub adapter: Option<PathBuf>,
}

/// How much of the initial weights binding reads.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reading {
    Whole,
    /// The beginning of each tensor, which shows its name, shape and type. That gives no digest.
    Beginnings,
}

impl JobSpec {
    /// Reads the folder of `[init]`. A spec that goes on with `earlier` keeps what the folder had declared by then.
    pub(crate) fn bind_init(
        &mut self,
        data: &Dataset,
        earlier: Option<&Self>,
        reading: Reading,
    ) -> Result<(), JobError> {
        self.base = self.base.take().or_else(|| earlier?.base.clone());
        let Some(init) = &self.init else { return Ok(()) };
        let folder = init.open(self, data.vocab(), data.opener());
        let (init, usual) = if let Some(earlier) = earlier.filter(|spec| spec.init.is_some()) {
            let bound = folder
                .and_then(|folder| init.bind(self, &folder, data, earlier.init.as_ref(), Reading::Whole));
            (bound.or_else(|error| init.as_it_was(earlier, error))?, earlier.model.frozen_in_f32)
        } else {
            let folder = folder?;
            let init = init.bind(self, &folder, data, None, reading)?;
            let mut base = BaseModel::read(
                &folder,
                &init.path,
                data.special_tokens().chat_template.is_some(),
                init_tokenizer::pads_left(&folder)?,
                &data.opener().names_in(&init.path.join(TEMPLATES_FOLDER))?,
            )?;
            let config = folder.config()?;
            let untrained =
                self.untrained_in(&init.path, &config, data)?.filter(|_| reading == Reading::Whole);
            // Earlier releases cannot read such a folder, and know that of a job with side files.
            if untrained.is_some() || plain_config(config.clone()) != config {
                base.note_untrained(untrained, &init.path)?;
            }
            let (path, rope_theta) = (init.path.clone(), self.model.rope_theta);
            base.adapted =
                self.lora.is_some().then_some(AdaptedFolder { path, rope_theta, rope_scaling: None });
            self.base = Some(base);
            let values_max = if reading == Reading::Whole { usize::MAX } else { SAMPLED_VALUES };
            (init, self.frozen_weights_that_need_f32(&folder, data.vocab(), values_max)?)
        };
        // A value that means what the usual one does is also written like it.
        self.model.frozen_in_f32 =
            self.model.frozen_in_f32.filter(|it| *it != usual.unwrap_or_default()).or(usual);
        self.base.iter_mut().for_each(|base| base.move_to(&init.path));
        self.init = Some(init);
        Ok(())
    }

    fn is_stock(&self) -> bool {
        self.model.code.as_ref().is_some_and(|it| it.as_os_str() == STOCK_CODE)
    }

    /// The tensors of the folder at `path` that are not trained, unless exports are of another class than its `config` names.
    fn untrained_in(
        &self,
        path: &Path,
        config: &serde_json::Value,
        data: &Dataset,
    ) -> Result<Option<UntrainedFile>, JobError> {
        let class = &plain_config(config.clone())["model_type"];
        if self.own_model()?.is_some_and(|model| model.config()["model_type"] != *class) {
            return Ok(None);
        }
        let folder = ModelFolder::open_with(path, open_file(data.opener()))?;
        Ok(UntrainedFile::of(folder, &self.names_of_tensors(data.vocab())?)?)
    }

    fn names_of_tensors(&self, vocab: usize) -> Result<BTreeSet<String>, JobError> {
        let mut names = BTreeSet::from_iter(self.tensors(vocab)?.into_iter().map(|(name, _)| name));
        names.extend(self.own_model()?.iter().flat_map(|model| model.other_names()).cloned());
        Ok(names)
    }

    /// The tensors that the job takes from `folder`.
    fn tensors_from(&self, folder: &ModelFolder, vocab: usize) -> Result<TensorList, JobError> {
        let mut tensors = self.tensors(vocab)?;
        if let Some(model) = self.own_model()? {
            let added: BTreeSet<_> =
                model.parts().filter(|(_, it)| it.is_added).map(|(_, it)| it.name).collect();
            tensors.retain(|(name, _)| folder.has(name) || !added.contains(name));
        }
        Ok(tensors)
    }
}

impl Job {
    /// For a job from before jobs stored the settings of `init.path`: this one with them, if the folder still has its model.
    pub fn with_settings_of_its_folder(&self, roots: &DataRoots) -> Option<Self> {
        let init = self.spec.init.as_ref().filter(|_| self.spec.base.is_none())?;
        let folder = init.open(&self.spec, self.vocab, &self.opener(roots)).ok()?;
        if let Some(model) = self.spec.own_model().ok()? {
            model.check_config_of(&folder, self.spec.is_stock()).ok()?;
        }
        // Another model of the same sizes may have taken its place.
        let sum = folder.sum(self.spec.tensors_from(&folder, self.vocab).ok()?).ok()?;
        ExportChanges::of(&self.spec, self.vocab, &folder).ok()?.reading_for(init, &folder, sum).ok()?;
        Some(Self {
            spec: JobSpec { base: Some(self.read_base(&folder, roots)?), ..self.spec.clone() },
            ..self.clone()
        })
    }

    /// What its base model declared. What an earlier release did not store of side files comes from the folder, if that
    /// still has the same settings.
    pub fn base_model(&self, roots: &DataRoots) -> BaseModel {
        let stored = self.spec.base.clone().unwrap_or_default();
        let completed = || {
            // A fork has no `[init]`.
            let path = self.spec.init.as_ref().map(|it| it.path.clone()).or_else(|| stored.folder());
            let path = path.filter(|_| stored.may_be_incomplete())?;
            let folder = ModelFolder::open_with(&path, open_file(&self.opener(roots))).ok()?;
            stored.completed_from(self.read_base(&folder, roots)?)
        };
        completed().unwrap_or(stored)
    }

    /// The contents of a side file of its base model, if that had it.
    pub fn side_file(&self, name: &str, roots: &DataRoots) -> Result<Option<Vec<u8>>, JobError> {
        let open = open_file(&self.opener(roots));
        // Completing a job takes a pass over the folder's weights.
        let has_file = self
            .spec
            .init
            .as_ref()
            .is_some_and(|init| self.spec.base.is_none() && open(&init.path.join(name)).is_ok());
        let completed = has_file.then(|| self.with_settings_of_its_folder(roots)).flatten();
        Ok(completed.as_ref().unwrap_or(self).base_model(roots).side_file(name, &open)?)
    }

    /// The file of its base model's untrained tensors, if that had any, and the hash that it must have.
    pub fn untrained(&self, roots: &DataRoots) -> Result<Option<(UntrainedFile, String)>, JobError> {
        let Some(base) = &self.spec.base else { return Ok(None) };
        Ok(base.untrained(&self.spec.names_of_tensors(self.vocab)?, open_file(&self.opener(roots)))?)
    }

    fn read_base(&self, folder: &ModelFolder, roots: &DataRoots) -> Option<BaseModel> {
        let has_template = self.open_data(roots).is_ok_and(|it| it.special_tokens().chat_template.is_some());
        let templates = self.opener(roots).names_in(&folder.path().join(TEMPLATES_FOLDER)).ok()?;
        BaseModel::read(
            folder,
            folder.path(),
            has_template,
            init_tokenizer::pads_left(folder).ok()?,
            &templates,
        )
        .ok()
    }
}

impl InitConfig {
    /// Opens the folder. For the native model, also checks that its `config.json` gives the job's sizes.
    pub(crate) fn open(
        &self,
        spec: &JobSpec,
        vocab: usize,
        opener: &Opener,
    ) -> Result<ModelFolder, JobError> {
        let open = || ModelFolder::open_with(&self.path, open_file(opener));
        if spec.torch.is_some() {
            let (folder, model) = (open()?, spec.own_model()?.filter(|model| model.has_class()));
            return Ok(model.iter().fold(folder, ModelFolder::into_names_of));
        }
        let (theirs, their_vocab) = ModelFolder::read_config_with(&self.path, &open_file(opener))?;
        if theirs.experts == 2
            && let Some(twin) = with_twin_experts(&spec.model)
            && let Some(folder) = open()?.into_published(&twin).without_twin_experts()?
        {
            Self::check_sizes((&spec.model, vocab), (&ModelConfig { experts: 1, ..theirs }, their_vocab))?;
            return Ok(folder);
        }
        Self::check_sizes((&spec.model, vocab), (&theirs, their_vocab))?;
        Ok(open()?.into_published(&spec.model))
    }

    /// Opens the folder of the adapters, if there is one, and checks that they are the job's.
    pub(crate) fn open_adapter(
        &self,
        spec: &JobSpec,
        vocab: usize,
        opener: &Opener,
    ) -> Result<Option<(AdapterFolder, ModelLayout)>, JobError> {
        let Some(path) = &self.adapter else { return Ok(None) };
        let folder = AdapterFolder::open(path, open_file(opener)).map_err(JobError::Adapter)?;
        let lora =
            spec.lora.as_ref().ok_or_else(|| JobError::key("init.adapter", "needs [lora]; add that"))?;
        let layout = ModelLayout::new(&spec.model, vocab).for_training(&spec.model, Some(lora), false);
        let folder = folder.into_names_of(&layout);
        folder.check_fits(lora, &layout, spec.model.experts).map_err(JobError::Adapter)?;
        Ok(Some((folder, layout)))
    }

    /// Fails unless a job's model can start from the weights of another. Each comes with its vocabulary's size.
    fn check_sizes(
        (model, vocab): (&ModelConfig, usize),
        (theirs, their_vocab): (&ModelConfig, usize),
    ) -> Result<(), JobError> {
        let remedy = |(key, value): (&str, Option<Value>)| {
            value.map_or(format!("no {key}"), |it| format!("{key} = {it}"))
        };
        let mut remedies = Vec::from_iter(model.differences(theirs).into_iter().map(remedy));
        let their_rows = theirs.padded_vocab(their_vocab);
        if their_rows > vocab && model.padded_vocab(vocab) != their_rows {
            remedies.push(format!("model.vocab = {their_rows}"));
        }
        if !remedies.is_empty() {
            let problem = format!(
                "holds a model that computes something else; set {}, or edit the folder's config.json if you mean to change it",
                remedies.join(", ")
            );
            return Err(JobError::key("init.path", problem));
        }
        if their_rows != model.padded_vocab(vocab) {
            return Err(init_tokenizer::other_tokenizer());
        }
        Ok(())
    }

    /// Fails if the weights that were read, whose digest is `found`, are not the job's.
    pub(crate) fn check_digest(&self, found: &str) -> Result<(), JobError> {
        let Some(expected) = self.digest.as_ref().filter(|expected| *expected != found) else {
            return Ok(());
        };
        let problem = format!(
            "({}){} holds weights with digest {found:.12}, and the job's have {expected:.12}; put those back",
            self.path.display(),
            if self.adapter.is_some() { " with `init.adapter`" } else { "" }
        );
        Err(JobError::key("init.path", problem))
    }

    /// What a folder means is in doubt only for a new job. For one that was `admitted`, its keys and digest settle it.
    fn bind(
        &self,
        spec: &JobSpec,
        folder: &ModelFolder,
        data: &Dataset,
        admitted: Option<&Self>,
        reading: Reading,
    ) -> Result<Self, JobError> {
        let is_admitted = admitted.is_some();
        if !is_admitted {
            folder.check_unambiguous()?;
            if spec.torch.is_none() {
                folder.check_needs_no_code()?;
                folder.check_config_understood()?;
            }
            init_tokenizer::check(folder, &data.tokenizer_json()?)?;
        }
        let tensors = spec.tensors_from(folder, data.vocab())?;
        let own_model = spec.own_model()?;
        if let Some(model) = &own_model {
            if !is_admitted {
                model.check_config_of(folder, spec.is_stock())?;
            }
            model.check_format_of(folder)?;
        }
        let adapter = self.open_adapter(spec, data.vocab(), data.opener())?;
        if let Some((adapter, layout)) =
            adapter.as_ref().filter(|_| !is_admitted && reading == Reading::Whole)
        {
            adapter.check_copies_of(folder, layout).map_err(JobError::Adapter)?;
        }
        let of_adapter = adapter.map(|(folder, layout)| folder.sum(&layout, spec.model.experts));
        let mut sum = of_adapter.transpose().map_err(JobError::Adapter)?.unwrap_or_default();
        match reading {
            Reading::Whole => sum += folder.sum(tensors.clone())?,
            Reading::Beginnings => {
                for (name, shape) in &tensors {
                    folder.read(name, shape, 0, &mut [0.0][..usize::from(!shape.contains(&0))])?;
                }
            }
        }
        match &own_model {
            Some(model) => model.check_tensors_of(folder)?,
            None => {
                let mut used: BTreeSet<_> = tensors.into_iter().map(|(name, _)| name).collect();
                // Some programs save a tied matrix under both its names.
                let embedding =
                    used.iter().find(|name| name.ends_with(EMBEDDING)).expect("every model has one");
                if folder.has(HEAD)
                    && (reading == Reading::Beginnings
                        || folder.checksum(HEAD)? == folder.checksum(embedding)?)
                {
                    used.insert(HEAD.into());
                }
                folder.check_has_only(&used)?;
            }
        }
        let changes = ExportChanges::of(spec, data.vocab(), folder)?;
        let as_before = admitted.filter(|before| changes.reading_for(before, folder, sum).is_ok());
        let digest = as_before.and_then(|before| before.digest.clone()).unwrap_or_else(|| sum.digest());
        let digest = (reading == Reading::Whole).then_some(digest);
        digest.iter().try_for_each(|digest| self.check_digest(digest))?;
        let canonical = |key, path: &Path| {
            let path = canonical_s3_url(path).or_else(|| data.opener().canonicalize(path).ok());
            path.filter(|path| path.to_str().is_some())
                .ok_or_else(|| JobError::key(key, "must be a folder with a UTF-8 path"))
        };
        let adapter = self.adapter.as_ref().map(|path| canonical("init.adapter", path)).transpose()?;
        Ok(Self { path: canonical("init.path", &self.path)?, digest, adapter })
    }
}

pub(crate) fn open_file(opener: &Opener) -> OpenFile {
    let opener = opener.clone();
    Arc::new(move |path: &Path| {
        if !is_s3(path) {
            return opener.open(path)?.try_into();
        }
        let object = opener.open_s3(path)?;
        Ok(FolderFile {
            bytes: object.bytes(),
            read_at: Box::new(move |buffer, at| object.read_exact_at(buffer, at)),
        })
    })
}
