//! A job that has begun goes on without the folder of its initial weights.
//!
//! Invariant: a folder that is still there is always read, so other weights are never taken for the job's.

use std::path::{Component, Path, PathBuf};

use toml::{Table, Value};
use trimtab_data::{Opener, canonical_s3_url, follow_links};
use trimtab_model::hugging_face::config_json;
use trimtab_model::torch::STOCK_CODE;
use trimtab_model::weights::{AdapterFolder, ModelFolder};

use crate::init::open_file;
use crate::init_defaults::{built_in_keys, named_adapter, named_folder};
use crate::named_paths::look_beside;
use crate::parse::submitted_table;
use crate::{InitConfig, JobError, JobSpec};

impl JobSpec {
    /// If a job file names the folder that this job began from, and that is gone, the further settings that stand in for it.
    /// `find` locates a folder that exists.
    pub fn settings_for_a_lost_folder(
        &self,
        text: &str,
        overrides: &[String],
        opener: &Opener,
        find: impl Fn(&Path) -> Option<PathBuf>,
    ) -> Option<Vec<String>> {
        let job = submitted_table(text, overrides).ok()?;
        let all = [
            self.settings_for_a_lost_base(&job, opener, &find),
            self.settings_for_a_lost_adapter(&job, opener, &find),
        ];
        all.into_iter().flatten().reduce(|first, second| [first, second].concat())
    }

    fn settings_for_a_lost_adapter(
        &self,
        job: &Table,
        opener: &Opener,
        find: impl Fn(&Path) -> Option<PathBuf>,
    ) -> Option<Vec<String>> {
        let (named, bound) = (named_adapter(job)?, self.init.as_ref()?.adapter.as_ref()?);
        let is_gone = |it: &Path| AdapterFolder::open(it, open_file(opener)).is_err_and(|it| it.is_missing);
        let is_unnamed = |key: &str| job.get("lora").is_none_or(|lora| lora.get(key).is_none());
        let keys = Table::try_from(self.lora.as_ref()?).ok()?.into_iter().filter(|(key, _)| is_unnamed(key));
        let path = format!("init.adapter={}", Value::from(bound.to_str()?));
        is_lost(named, find(named), bound, is_gone)
            .then(|| keys.map(|(key, value)| format!("lora.{key}={value}")).chain([path]).collect())
    }

    fn settings_for_a_lost_base(
        &self,
        job: &Table,
        opener: &Opener,
        find: impl Fn(&Path) -> Option<PathBuf>,
    ) -> Option<Vec<String>> {
        let (named, bound) = (named_folder(job)?, &self.init.as_ref()?.path);
        let is_gone =
            |it: &Path| ModelFolder::config_in(it, &open_file(opener)).is_err_and(|it| it.is_missing);
        if !is_lost(named, find(named), bound, is_gone) {
            return None;
        }
        let is_unnamed = |key: &str| job.get("model").is_none_or(|model| model.get(key).is_none());
        let keys = self.keys_of_its_folder()?.into_iter().filter(|(key, _)| is_unnamed(key));
        let path = format!("init.path={}", Value::from(bound.to_str()?));
        Some(keys.map(|(key, value)| format!("model.{key}={value}")).chain([path]).collect())
    }

    /// The same for the job file at `path` on this machine.
    pub fn settings_for_a_lost_folder_in(
        &self,
        path: &Path,
        text: &str,
        overrides: &[String],
    ) -> Option<Vec<String>> {
        self.settings_for_a_lost_folder(text, overrides, &Opener::default(), |named| {
            let mut folder = named.to_owned();
            look_beside(path, &mut folder);
            Some(folder)
        })
    }

    fn keys_of_its_folder(&self) -> Option<Table> {
        let own = Table::try_from(&self.model).ok()?;
        let (mut keys, as_they_are) = match &self.model.code {
            None => (built_in_keys(&config_json(&self.model, 1)).ok()?, &["vocab"][..]),
            Some(code) if code.as_os_str() == STOCK_CODE => (Table::new(), &["vocab", "code", "args"][..]),
            Some(_) => return Some(Table::new()),
        };
        keys.remove("vocab");
        keys.extend(own.into_iter().filter(|(key, _)| as_they_are.contains(&key.as_str())));
        Some(keys)
    }

    /// Fails if a job that has saved no step yet could not begin.
    pub fn check_has_its_folder(&self, vocab: usize, opener: &Opener) -> Result<(), JobError> {
        let open =
            |init: &InitConfig| init.open(self, vocab, opener).and(init.open_adapter(self, vocab, opener));
        self.init.iter().try_for_each(|init| open(init).map(drop))
    }
}

impl InitConfig {
    /// The section of the `earlier` job, if this one names its folder, and has failed with `error` because that is gone.
    pub(crate) fn as_it_was(&self, earlier: &JobSpec, error: JobError) -> Result<Self, JobError> {
        let is_gone = matches!(&error, JobError::Init(error) | JobError::Adapter(error) if error.is_missing);
        let has_its_adapter = |bound: &Self| match (&self.adapter, &bound.adapter) {
            (Some(named), Some(bound)) => may_mean(named, bound),
            (named, bound) => named == bound,
        };
        let bound = earlier
            .init
            .clone()
            .filter(|it| is_gone && may_mean(&self.path, &it.path) && has_its_adapter(it));
        let bound = bound.ok_or(error)?;
        self.check_digest(bound.digest.as_deref().unwrap_or_default()).map(|()| bound)
    }
}

/// Whether a job file means the folder that was `bound`, and that is gone.
fn is_lost(named: &Path, found: Option<PathBuf>, bound: &Path, is_gone: impl Fn(&Path) -> bool) -> bool {
    let is_meant = may_mean(named, bound) || found.as_deref().is_some_and(|it| may_mean(it, bound));
    is_meant && is_gone(bound) && found.as_deref().is_none_or(is_gone)
}

/// A relative path was looked for in several folders.
fn may_mean(named: &Path, bound: &Path) -> bool {
    let is_dots = |part: &Component| matches!(part, Component::CurDir | Component::ParentDir);
    let tail = PathBuf::from_iter(named.components().skip_while(is_dots));
    canonical_s3_url(named).or_else(|| follow_links(named)).is_some_and(|it| it == bound)
        || !named.exists() && bound.ends_with(tail)
}
