//! `init.job`: starting a job from a step of another job in the pool.
//!
//! The step is exported to a folder beside the new job's data, which every host that can run the job can reach.
//! The new job then no longer depends on the old one.
//!
//! Invariants:
//! - Checking a job writes nothing. Only a submission that has passed every check exports the step.
//! - The folder can be read by the pool's system account alone, its name cannot be guessed, and only its
//!   job's owner may name it in `init.path`.
//! - Whoever can write to the data may have made, or may swap, any folder on the way. So the files are private too.
//! - The folder is removed with the last job that names it.

use std::ffi::OsStr;
use std::fs::Permissions;
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use futures::TryStreamExt;
use rustix::fs::OFlags;
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader, SavedStep};
use trimtab_data::{Dataset, StagedFolder, is_s3};
use trimtab_job::{InitConfig, Job, JobSpec};
use trimtab_model::weights::ExportFile;

use super::Server;
use super::error::ApiError;
use super::export::{contents, from_data};
use super::lookup::find_own;
use crate::api::User;

/// The parent of all such folders, inside a data set's folder.
const PRIVATE_FOLDER: &str = ".trimtab-init";
const PRIVATE_FOLDER_MODE: u32 = 0o700;
const PRIVATE_FILE_MODE: u32 = 0o600;

/// The step that `init.job` and `init.step` name.
pub(super) struct InitSource {
    job: JobView,
    step: u64,
    /// What `init.digest` demands of the weights.
    expected_digest: Option<String>,
}

impl InitSource {
    /// Takes `[init]` out of `spec` if it names a job.
    pub(super) fn take(leader: &Leader, caller: &User, spec: &mut JobSpec) -> Result<Option<Self>, ApiError> {
        let Some(InitConfig { job: Some(job), step: Some(step), digest, .. }) =
            spec.init.take_if(|init| init.job.is_some())
        else {
            return Ok(None);
        };
        let job = find_own(leader, caller, &job).map_err(about_init_job)?;
        Ok(Some(Self { job, step, expected_digest: digest }))
    }

    /// Opens the step. Fails unless it is there and suits `job`.
    pub(super) async fn open_for(&self, leader: &Leader, job: &Job) -> Result<SavedStep, ApiError> {
        if is_s3(&job.spec.data.path) {
            let problem = "needs `data.path` to be a folder; export the step yourself, and set init.path";
            return Err(about_init_job(ApiError::invalid(problem)));
        }
        let source = &self.job.submission.job;
        InitConfig::check_source(job, source).map_err(ApiError::invalid)?;
        if source.data_digest != job.data_digest && token_numbers(source)? != token_numbers(job)? {
            return Err(ApiError::invalid(InitConfig::other_tokenizer()));
        }
        let Self { job: JobView { id, saved_step, .. }, step, .. } = self;
        if step > saved_step {
            let unsaved = format!("step {step} is not saved; job {id} has saved {saved_step}");
            return Err(about_init_job(ApiError::not_found(unsaved)));
        }
        leader.open(id, Some(*step)).await.map_err(|error| about_init_job(error.into()))
    }

    /// The folder for job `id`. The same request always gives the same one, so that it may be repeated.
    pub(super) fn folder(&self, server: &Server, caller: &User, id: &JobId, data: &Dataset) -> PathBuf {
        let request = format!("{} {id} {} {}", caller.user, self.job.id, self.step);
        let name = blake3::keyed_hash(server.admin_token_hash.as_bytes(), request.as_bytes());
        let name = blake3::keyed_hash(name.as_bytes(), self.job.submission.job.fingerprint().as_bytes());
        data.path().join(PRIVATE_FOLDER).join(format!("{id}-{:.32}", name.to_hex()))
    }

    /// Exports the step to `folder`, and returns the `[init]` section that reads it.
    pub(super) async fn export(
        &self,
        leader: &Leader,
        job: &Job,
        folder: &Path,
    ) -> Result<InitConfig, ApiError> {
        let parent = folder.parent().expect("the folder lies in a data set");
        make_private(parent).await.map_err(|error| about_init_job(unwritable(parent, &error)))?;
        let exists = async || tokio::fs::try_exists(folder).await.unwrap_or(false);
        if !exists().await {
            let written = write_folder(self.open_for(leader, job).await?.into(), folder).await;
            // A repeat of this request may have finished first.
            if !exists().await {
                written.map_err(about_init_job)?;
            }
        }
        let digest = self.expected_digest.clone();
        Ok(InitConfig {
            path: Some(folder.to_owned()),
            digest,
            is_export_of_job: true,
            ..InitConfig::default()
        })
    }
}

/// Refuses an `init.path` that leads into another user's folder. `folder` must have no links in it.
pub(super) fn check_may_read(leader: &Leader, caller: &User, folder: &Path) -> Result<(), ApiError> {
    let is_private = folder.iter().any(|part| part == PRIVATE_FOLDER);
    if is_private && !readers(leader, folder).any(|job| caller.must_own(&job.submission.user).is_ok()) {
        return Err(ApiError::forbidden("`init.path` holds the initial weights of another user's job"));
    }
    Ok(())
}

/// Removes `folder` if the pool made it and no job, other than one that is `leaving`, names it.
pub(super) async fn remove_if_unused(leader: &Leader, folder: &Path, leaving: Option<&JobId>) {
    let is_private = folder.parent().and_then(Path::file_name) == Some(OsStr::new(PRIVATE_FOLDER));
    if is_private
        && readers(leader, folder).all(|job| Some(&job.id) == leaving)
        && let Err(error) = tokio::fs::remove_dir_all(folder).await
        && error.kind() != std::io::ErrorKind::NotFound
    {
        tracing::warn!("no job needs {} any more, but it cannot be removed: {error}", folder.display());
    }
}

/// The folder that `job` reads its initial weights from.
pub(super) fn folder_of(job: &JobView) -> Option<&Path> {
    job.submission.job.spec.init.as_ref()?.path.as_deref()
}

fn readers(leader: &Leader, folder: &Path) -> impl Iterator<Item = JobView> {
    leader.jobs().into_iter().filter(move |job| folder_of(job) == Some(folder))
}

fn about_init_job(error: ApiError) -> ApiError {
    ApiError::new(error.status, format!("`init.job`: {error}"))
}

fn token_numbers(job: &Job) -> Result<Value, ApiError> {
    let tokenizer: Value =
        serde_json::from_slice(&from_data(job, Dataset::tokenizer_json).map_err(about_init_job)?)
            .unwrap_or_default();
    Ok(tokenizer["model"]["vocab"].clone())
}

fn unwritable(folder: &Path, error: &dyn std::error::Error) -> ApiError {
    ApiError::invalid(format!(
        "{} cannot be written ({error}); export the step yourself, and set init.path",
        folder.display()
    ))
}

/// Creates `folder`, or makes sure that it is the server's own and no link. Root could change the mode of anyone's folder,
/// and its owner could change it back.
async fn make_private(folder: &Path) -> io::Result<()> {
    tokio::fs::DirBuilder::new().recursive(true).mode(PRIVATE_FOLDER_MODE).create(folder).await?;
    let no_link = (OFlags::NOFOLLOW | OFlags::DIRECTORY).bits() as i32;
    let opened = tokio::fs::File::options().read(true).custom_flags(no_link).open(folder).await?;
    if opened.metadata().await?.uid() != rustix::process::geteuid().as_raw() {
        return Err(io::Error::other("it belongs to another account, which could read the weights"));
    }
    opened.set_permissions(Permissions::from_mode(PRIVATE_FOLDER_MODE)).await
}

async fn write_folder(saved: Arc<SavedStep>, folder: &Path) -> Result<(), ApiError> {
    let unwritable = |error: &dyn std::error::Error| unwritable(folder.parent().unwrap_or(folder), error);
    let staged = StagedFolder::create(folder).map_err(|error| unwritable(&error))?;
    for file in ExportFile::ALL {
        let (_, mut contents) = contents(&saved, file).await?;
        let mut out = tokio::fs::File::options()
            .write(true)
            .create_new(true)
            .mode(PRIVATE_FILE_MODE)
            .open(staged.path().join(file.name()))
            .await
            .map_err(|error| unwritable(&error))?;
        while let Some(bytes) = contents.try_next().await? {
            out.write_all(&bytes).await.map_err(|error| unwritable(&error))?;
        }
        out.flush().await.map_err(|error| unwritable(&error))?;
    }
    let finished = tokio::task::spawn_blocking(|| staged.finish(ExportFile::Config.name()))
        .await
        .map_err(ApiError::internal)?;
    finished.map_err(|error| unwritable(&error))
}
