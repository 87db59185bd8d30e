//! A job that has begun goes on without the folder of its initial weights.
//!
//! Invariant: a folder that is still there is always read, so other weights are never taken for the job's.

use std::path::{Component, Path, PathBuf};

use toml::{Table, Value};
use trimtab_data::{Opener, canonical_s3_url, follow_links};
use trimtab_model::hugging_face::config_json;
use trimtab_model::torch::STOCK_CODE;
use trimtab_model::weights::ModelFolder;

use crate::init::open_file;
use crate::init_defaults::{built_in_keys, named_folder};
use crate::parse::{look_beside, submitted_table};
use crate::{InitConfig, JobError, JobSpec};

impl JobSpec {
    /// If a job file names the folder that this job began from, and that is gone, the further settings that stand in for it.
    /// `find` locates a folder that exists.
    pub fn settings_for_a_lost_folder(
        &self,
        text: &str,
        overrides: &[String],
        opener: &Opener,
        find: impl FnOnce(&Path) -> Option<PathBuf>,
    ) -> Option<Vec<String>> {
        let (job, bound) = (submitted_table(text, overrides).ok()?, &self.init.as_ref()?.path);
        let named = named_folder(&job)?;
        let is_gone =
            |it: &Path| ModelFolder::config_in(it, &open_file(opener)).is_err_and(|it| it.is_missing);
        let found = find(named);
        let is_meant = may_mean(named, bound) || found.as_deref().is_some_and(|it| may_mean(it, bound));
        if !(is_meant && is_gone(bound) && found.as_deref().is_none_or(is_gone)) {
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
        self.init.iter().try_for_each(|init| init.open(self, vocab, opener).map(drop))
    }
}

impl InitConfig {
    /// The section of the `earlier` job, if this one names its folder, and has failed with `error` because that is gone.
    pub(crate) fn as_it_was(&self, earlier: &JobSpec, error: JobError) -> Result<Self, JobError> {
        let is_gone = matches!(&error, JobError::Init(error) if error.is_missing);
        let bound = earlier.init.clone().filter(|it| is_gone && may_mean(&self.path, &it.path));
        let bound = bound.ok_or(error)?;
        self.check_digest(bound.digest.as_deref().unwrap_or_default()).map(|()| bound)
    }
}

/// A relative path was looked for in several folders.
fn may_mean(named: &Path, bound: &Path) -> bool {
    let is_dots = |part: &Component| matches!(part, Component::CurDir | Component::ParentDir);
    let tail = PathBuf::from_iter(named.components().skip_while(is_dots));
    canonical_s3_url(named).or_else(|| follow_links(named)).is_some_and(|it| it == bound)
        || !named.exists() && bound.ends_with(tail)
}
