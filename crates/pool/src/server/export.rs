//! A saved step as a Hugging Face model: file by file to a client, or into a folder for `init.job`.
//!
//! The step stays pinned while its weights stream, so a running job goes on saving, and the server
//! holds a few chunks at a time. A chunk that cannot be read breaks the stream short of its length.

use std::path::{Path as FsPath, PathBuf};
use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use tokio::io::AsyncWriteExt;
use trimtab_coordinator::{JobView, Leader, SavedStep};
use trimtab_data::{Dataset, StagedFolder};
use trimtab_job::{InitConfig, Job};
use trimtab_train::{Pieces, exported_bytes};
use trimtab_weights::{ExportFile, config_json, safetensors_header, tokenizer_config_json};

use super::Server;
use super::error::{ApiError, Path, Query};
use super::jobs::find_own;
use crate::api::{EXPORTED_STEP_HEADER, ExportQuery, User};

const CHUNKS_IN_FLIGHT: usize = 8;
/// Inside a data set's folder, which every host that can run the job can read.
const INIT_FOLDER: &str = "init";

type Contents = BoxStream<'static, Result<Bytes, ApiError>>;

/// Download one file of a saved step as a Hugging Face model
#[utoipa::path(
    get, path = "/v1/jobs/{job}/export/{file}",
    params(
        ("job" = String, Path),
        ("file" = String, Path, description = "model.safetensors, config.json, tokenizer.json or tokenizer_config.json"),
        ExportQuery,
    ),
    responses((
        status = OK, description = "The file", content_type = "application/octet-stream",
        headers(("trimtab-step" = u64, description = "The step that it is of")),
    )),
)]
pub(super) async fn export(
    State(server): State<Server>,
    caller: User,
    Path((job, name)): Path<(String, String)>,
    Query(ExportQuery { step }): Query<ExportQuery>,
) -> Result<Response, ApiError> {
    let leader = server.leader()?;
    let id = find_own(&leader, &caller, &job)?.id;
    let file = ExportFile::ALL.into_iter().find(|file| file.name() == name).ok_or_else(|| {
        ApiError::not_found(format!(
            "an export has only {}",
            ExportFile::ALL.map(ExportFile::name).join(", ")
        ))
    })?;
    let busy = |_| ApiError::new(StatusCode::TOO_MANY_REQUESTS, "too many exports are running; try again");
    let turn = server.exports.clone().try_acquire_owned().map_err(busy)?;
    let saved = Arc::new(leader.open(&id, step).await?);
    let (bytes, contents) = contents(&saved, file).await?;
    let contents = contents.inspect(move |_| {
        let _until_the_stream_ends = &turn;
    });
    let headers = [
        (header::CONTENT_TYPE.as_str(), "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH.as_str(), bytes.to_string()),
        (EXPORTED_STEP_HEADER, saved.manifest().step.to_string()),
    ];
    Ok((headers, Body::from_stream(contents)).into_response())
}

/// A file's size, and its bytes.
async fn contents(saved: &Arc<SavedStep>, file: ExportFile) -> Result<(u64, Contents), ApiError> {
    let job = saved.job();
    let once = |bytes: Vec<u8>| stream::once(future::ok(bytes.into()));
    let whole = match file {
        ExportFile::Config => config_json(&job.spec.model, job.vocab),
        ExportFile::Tokenizer => tokenizer(job.clone()).await?,
        ExportFile::TokenizerConfig => tokenizer_config_json(),
        ExportFile::Weights => {
            let (header, bytes) = safetensors_header(&job.spec.model, job.vocab);
            return Ok((bytes, once(header).chain(weights(saved.clone())).boxed()));
        }
    };
    Ok((whole.len() as u64, once(whole).boxed()))
}

fn weights(saved: Arc<SavedStep>) -> Contents {
    let chunks = Pieces::of(saved.job());
    let read = move |number| {
        let saved = saved.clone();
        async move {
            exported_bytes(saved.job(), chunks, number, saved.chunk(number).await?)
                .map_err(ApiError::internal)
        }
    };
    let weights = stream::iter(0..chunks.count()).map(read).buffered(CHUNKS_IN_FLIGHT);
    weights.inspect_err(|error| tracing::warn!(%error, "an export broke off")).boxed()
}

async fn tokenizer(job: Arc<Job>) -> Result<Vec<u8>, ApiError> {
    let read = move || {
        let data = Dataset::open(&job.spec.data.path)?;
        job.check_data(&data)?;
        Ok(data.tokenizer_json()?)
    };
    let read: Result<_, trimtab_job::JobError> =
        tokio::task::spawn_blocking(read).await.map_err(ApiError::internal)?;
    read.map_err(|error| {
        ApiError::conflict(format!("the tokenizer is kept with the job's data, and {error}"))
    })
}

/// Turns `init.job` and `init.step` into `init.path`, by exporting that step beside the new job's
/// data. The new job then depends on the old one no more.
pub(super) async fn resolve_init(
    leader: &Leader,
    caller: &User,
    init: &mut InitConfig,
    data_folder: &FsPath,
) -> Result<(), ApiError> {
    let (Some(job), Some(step)) = (init.job.take(), init.step.take()) else { return Ok(()) };
    let blame = |error: ApiError| ApiError::new(error.status, format!("`init.job`: {error}"));
    let source = find_own(leader, caller, &job).map_err(blame)?;
    let name = init_folder_name(leader, &source, step).await.map_err(blame)?;
    let folder = data_folder.join(INIT_FOLDER).join(name);
    if !tokio::fs::try_exists(&folder).await.unwrap_or(false) {
        let saved = leader.open(&source.id, Some(step)).await.map_err(|error| blame(error.into()))?;
        // Detached, so that a large model is there for the client's next try if this one times out.
        let written =
            tokio::spawn(write_folder(Arc::new(saved), folder.clone())).await.map_err(ApiError::internal)?;
        if !tokio::fs::try_exists(&folder).await.unwrap_or(false) {
            written.map_err(blame)?;
        }
    }
    init.path = Some(folder);
    Ok(())
}

/// Named by the step's digest, since another version of the arithmetic gives the same job other weights; and by
/// the job file, since every user sees digests and should not be able to guess the name.
async fn init_folder_name(leader: &Leader, source: &JobView, step: u64) -> Result<String, ApiError> {
    let record = leader.steps(&source.id, step, 1).await?.pop().ok_or_else(|| {
        ApiError::not_found(format!(
            "step {step} is not saved; job {} has saved {}",
            source.id, source.saved_step
        ))
    })?;
    let name = blake3::keyed_hash(source.submission.job.fingerprint().as_bytes(), record.digest.as_bytes());
    Ok(format!("{:.16}-step-{step}", name.to_hex()))
}

async fn write_folder(saved: Arc<SavedStep>, folder: PathBuf) -> Result<(), ApiError> {
    let unwritable = |error: &dyn std::error::Error| {
        ApiError::invalid(format!(
            "{} cannot be written ({error}); export the step yourself, and set init.path",
            folder.display()
        ))
    };
    let staged = StagedFolder::create(&folder).map_err(|error| unwritable(&error))?;
    for file in ExportFile::ALL {
        let (_, mut contents) = contents(&saved, file).await?;
        let mut out = tokio::fs::File::create(staged.path().join(file.name()))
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
