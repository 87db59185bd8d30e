//! Exports a saved step as a Hugging Face model, one file at a time.
//!
//! The step is pinned while its weights are streamed, so a running job can go on saving, and the server holds
//! only a few chunks in memory. A chunk that is known to be missing is refused at once. If another cannot be read, the
//! response ends before its declared length. A client may ask for the rest of the weights with `Range` and `If-Range`,
//! for which the step is [held](super::held_steps).
//!
//! Downloads run within their user's budget, so that one user cannot block another. A download ends when its token
//! is revoked, and the listener closes one that the client has stopped reading.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use tokio::sync::{OnceCell, mpsc, oneshot};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::files_at_once;
use trimtab_coordinator::SavedStep;
use trimtab_data::{DataError, DataRoots, Dataset, with_post_processor};
use trimtab_job::Job;
use trimtab_job::export::{Run, TensorFile};
use trimtab_model::weights::{ExportFile, generation_config_json, tokenizer_config_json};

use super::Server;
use super::budget::Work;
use super::error::{ApiError, Path, Query};
use super::lookup::{find_own, for_step};
use super::users::authenticate;
use crate::api::{EXPECTED_HASH_HEADER, EXPORTED_STEP_HEADER, ExportQuery, ROUNDED_BASE_HEADER, User};

const CHUNKS_IN_FLIGHT: usize = 8;

type Contents = BoxStream<'static, Result<Bytes, ApiError>>;

/// What a response holds of a file.
struct Extent {
    file_bytes: u64,
    first_byte: u64,
    /// Only the weights have one.
    entity_tag: Option<String>,
    /// Only the untrained tensors have one.
    expected_hash: Option<String>,
}

/// Download one file of a saved step as a Hugging Face model
#[utoipa::path(
    get, path = "/v1/jobs/{job}/export/{file}",
    params(
        ("job" = String, Path),
        ("file" = String, Path, description = "model.safetensors, untrained.safetensors, config.json, generation_config.json, tokenizer.json, tokenizer_config.json, code, adapter_model.safetensors, adapter_config.json, or a side file of the base model such as preprocessor_config.json"),
        ExportQuery,
    ),
    responses((
        status = OK, description = "The file", content_type = "application/octet-stream",
        headers(
            ("trimtab-step" = u64, description = "The step that it is of"),
            ("trimtab-rounded-base" = String, description = "A weight of the adapters' base that the job has rounded to bfloat16, if there is one"),
            ("trimtab-blake3" = String, description = "The hash that untrained.safetensors has unless the base model's folder has changed"),
        ),
    )),
)]
pub(super) async fn export(
    State(server): State<Server>,
    caller: User,
    request_headers: HeaderMap,
    Path((job, name)): Path<(String, String)>,
    Query(query @ ExportQuery { step, .. }): Query<ExportQuery>,
) -> Result<Response, ApiError> {
    let leader = for_step(&server.leader()?, &job, step);
    let id = find_own(&leader, &caller, &job)?.id;
    let file = ExportFile::named(&name).ok_or_else(|| {
        let names = Vec::from_iter(ExportFile::possible().map(ExportFile::name));
        ApiError::not_found(format!("an export has only {}", names.join(", ")))
    })?;
    let turn = server.budgets.take_turn(&caller, Work::Export)?;
    let ((opened, has_opened), (pieces, mut next_pieces)) = (oneshot::channel(), mpsc::channel(1));
    let (roots, conditions) = (server.data_roots.clone(), request_headers.clone());
    if !file.has_tensors() {
        server.held_steps.release_sent(&caller.user, &id);
    }
    let held = (conditions.get(header::IF_RANGE).filter(|_| file.has_tensors()))
        .and_then(|tag| server.held_steps.find(&leader, &caller.user, &id, tag.as_bytes()))
        .filter(|held| step.is_none_or(|step| step == held.manifest().step));
    let opener = leader.clone();
    let reading = AbortOnDropHandle::new(tokio::spawn(turn.run(async move {
        let saved = Arc::new(match reopen(held).await {
            Some(saved) => saved,
            None => opener.open(&id, step).await?,
        });
        let (extent, mut contents) = contents(&saved, &roots, file, query, &conditions).await?;
        let is_adapter = matches!(file, ExportFile::AdapterWeights);
        let rounded = is_adapter.then(|| saved.job().rounded_base_weight(&roots)).flatten();
        let _ = opened.send((saved, extent, rounded));
        while let Some(piece) = contents.next().await
            && pieces.send(piece).await.is_ok()
        {}
        Ok(())
    })));
    let Ok((saved, Extent { file_bytes, first_byte, entity_tag, expected_hash }, rounded)) = has_opened.await
    else {
        reading.await.map_err(ApiError::internal)??;
        return Err(ApiError::internal("the export ended before it began"));
    };
    let step = saved.manifest().step;
    let hold = (entity_tag.clone().filter(|_| !saved.is_kept()))
        .map(|tag| server.held_steps.hold((caller.user, tag), (leader, saved), file_bytes - first_byte));
    let contents = stream::poll_fn(move |context| next_pieces.poll_recv(context)).map(move |bytes| {
        let _until_the_stream_ends = &reading;
        match (&hold, &bytes) {
            (Some(hold), Ok(bytes)) => hold.note_sent(bytes.len()),
            (Some(hold), Err(_)) => hold.note_failure(),
            (None, _) => {}
        }
        authenticate(&request_headers, &server).and(bytes)
    });
    let headers = [
        (header::CONTENT_TYPE.as_str(), "application/octet-stream".to_owned()),
        (header::CONTENT_LENGTH.as_str(), (file_bytes - first_byte).to_string()),
        (EXPORTED_STEP_HEADER, step.to_string()),
    ];
    let range = (first_byte > 0).then(|| format!("bytes {first_byte}-{}/{file_bytes}", file_bytes - 1));
    let status = if range.is_some() { StatusCode::PARTIAL_CONTENT } else { StatusCode::OK };
    let (range, entity_tag) =
        (range.map(|it| [(header::CONTENT_RANGE, it)]), entity_tag.map(|it| [(header::ETAG, it)]));
    let rounded = rounded.map(|it| [(ROUNDED_BASE_HEADER, it)]);
    let hash = expected_hash.map(|it| [(EXPECTED_HASH_HEADER, it)]);
    Ok((status, headers, range, entity_tag, rounded, hash, Body::from_stream(contents)).into_response())
}

/// A step that was held for a download, unless it can no longer be read.
async fn reopen(held: Option<Arc<SavedStep>>) -> Option<SavedStep> {
    let saved = held?.reopened().await;
    saved.check_readable().await.is_ok().then_some(saved)
}

/// Where a client that has the start of this very file wants to go on. Any other request for a range gets the whole.
fn first_wanted_byte(conditions: &HeaderMap, entity_tag: &str) -> Option<u64> {
    conditions.get(header::IF_RANGE).filter(|theirs| *theirs == entity_tag)?;
    conditions.get(header::RANGE)?.to_str().ok()?.strip_prefix("bytes=")?.strip_suffix('-')?.parse().ok()
}

/// A file's bytes, as far as they are wanted. This reads the job's data, so it must run within the user's budget.
async fn contents(
    saved: &Arc<SavedStep>,
    roots: &DataRoots,
    file: ExportFile,
    ExportQuery { dtype, with_untrained, .. }: ExportQuery,
    conditions: &HeaderMap,
) -> Result<(Extent, Contents), ApiError> {
    let has_settings =
        ExportFile::ALL.contains(&file) && !file.has_tensors() || file == ExportFile::GenerationConfig;
    let completed = has_settings.then(|| saved.job().with_settings_of_its_folder(roots)).flatten();
    let job = completed.as_ref().unwrap_or(saved.job());
    let once = |bytes: Vec<u8>| stream::once(future::ok(bytes.into()));
    let base = job.spec.base.clone().unwrap_or_default();
    let whole = match file {
        ExportFile::Config | ExportFile::GenerationConfig => {
            saved.check_job_file()?;
            // The weights stay usable when the data is gone. The tokenizer's files then report that.
            let in_data = || from_data(job, roots, Dataset::stop_tokens).unwrap_or_default();
            let stop_tokens = job.spec.data.stop_tokens.clone().unwrap_or_else(in_data);
            let config = job
                .config_json(stop_tokens.clone(), saved.manifest().numerics)
                .map_err(ApiError::internal)?;
            match file {
                ExportFile::Config if with_untrained => {
                    dtype.declared_in(base.with_prediction_layers(&config))
                }
                ExportFile::Config => dtype.declared_in(config),
                _ => generation_config_json(&config, &base, &stop_tokens)
                    .ok_or_else(|| ApiError::not_found("the model has no settings for generation"))?,
            }
        }
        ExportFile::Tokenizer => match job.base_model(roots).post_processor() {
            // A prompt begins as the base model has learnt, whatever the job's data begins with.
            Some(theirs) => {
                let json = from_data(job, roots, Dataset::tokenizer_json)?;
                with_post_processor(&json, &theirs).unwrap_or(json)
            }
            None => from_data(job, roots, Dataset::exported_tokenizer_json)?,
        },
        ExportFile::Side(name) => (job.side_file(name, roots))
            .map_err(|error| ApiError::conflict(error.to_string()))?
            .ok_or_else(|| ApiError::not_found(format!("the job's base model has no {name}")))?,
        ExportFile::TokenizerConfig => {
            saved.check_job_file()?;
            let keys = |data: &Dataset| data.tokenizer_config();
            let config = job.config_json(None, saved.manifest().numerics).map_err(ApiError::internal)?;
            tokenizer_config_json(from_data(job, roots, keys)?, &config, &job.base_model(roots))
        }
        ExportFile::Code => {
            let upload =
                job.upload.as_ref().ok_or_else(|| ApiError::not_found("the job has no model.code"))?;
            String::from(upload.code.clone()).into_bytes()
        }
        ExportFile::Untrained => {
            let (file, hash) =
                (job.untrained(roots).map_err(|error| ApiError::conflict(error.to_string()))?)
                    .ok_or_else(|| ApiError::not_found("the job's base model has no untrained tensors"))?;
            let extent =
                Extent { file_bytes: file.bytes, first_byte: 0, entity_tag: None, expected_hash: Some(hash) };
            let pieces = stream::iter(file.pieces()).map_ok(Bytes::from).map_err(ApiError::internal);
            return Ok((extent, pieces.boxed()));
        }
        ExportFile::AdapterConfig => job.adapter_config_json()?,
        ExportFile::Weights | ExportFile::AdapterWeights => {
            let tensors = match file {
                ExportFile::Weights => TensorFile::of_model(job, dtype),
                _ => TensorFile::of_adapters(job, dtype)?,
            };
            // Once the response has begun, it can no longer say why it ends.
            saved.check_readable().await?;
            let left_out = unused_biases(saved, &tensors).await?;
            let (mut header, file_bytes, mut runs) = tensors.plan(&left_out).map_err(ApiError::internal)?;
            // Another version may lay out the same step in another way.
            let entity_tag =
                format!("\"{}-{:.16}\"", saved.manifest().digest(), blake3::hash(&header).to_hex());
            let first_byte =
                first_wanted_byte(conditions, &entity_tag).filter(|it| *it < file_bytes).unwrap_or(0);
            let mut skipped = first_byte as usize;
            skipped -= header.drain(..skipped.min(header.len())).len();
            runs.retain_mut(|Run { bytes: run, .. }| {
                let bytes = skipped.min(run.len());
                (run.start, skipped) = (run.start + bytes, skipped - bytes);
                run.start < run.end
            });
            let extent = Extent { file_bytes, first_byte, entity_tag: Some(entity_tag), expected_hash: None };
            return Ok((extent, once(header).chain(weights(saved.clone(), tensors, runs)).boxed()));
        }
    };
    Ok((
        Extent { file_bytes: whole.len() as u64, first_byte: 0, entity_tag: None, expected_hash: None },
        once(whole).boxed(),
    ))
}

/// The chunks of the biases for which the class has no tensor, if all of them are zeros. Other programs refuse such tensors.
async fn unused_biases(saved: &SavedStep, file: &TensorFile) -> Result<Vec<u32>, ApiError> {
    let chunks = file.chunks_of_added_biases().map_err(ApiError::internal)?;
    for &chunk in &chunks {
        if file.is_biased(chunk, &saved.chunk(chunk).await?).map_err(ApiError::internal)? {
            return Ok(Vec::new());
        }
    }
    Ok(chunks)
}

fn weights(saved: Arc<SavedStep>, file: TensorFile, runs: Vec<Run>) -> Contents {
    let (file, expert_bytes) = (Arc::new(file), saved.job().description().expert.bytes());
    // The chunks of the last piece's adapters, and their weights.
    let mut last: Arc<(Vec<u32>, OnceCell<Vec<f32>>)> = Arc::default();
    let read = move |run: Run| {
        let chunks = file.adapters_of(run.piece);
        if chunks != last.0 {
            last = Arc::new((chunks, OnceCell::new()));
        }
        let (saved, file, adapters) = (saved.clone(), file.clone(), last.clone());
        async move {
            let adapters = adapters.1.get_or_try_init(|| read_adapters(&saved, &file, &adapters.0)).await?;
            let chunk = match file.chunk_of(run.piece) {
                Some(chunk) => saved.chunk(chunk).await?,
                None => Bytes::new(),
            };
            file.bytes(run, &chunk, adapters).map_err(ApiError::internal)
        }
    };
    let weights = stream::iter(runs).map(read).buffered(files_at_once(CHUNKS_IN_FLIGHT, [expert_bytes]));
    weights.inspect_err(|error| tracing::warn!(%error, "an export broke off")).boxed()
}

async fn read_adapters(saved: &SavedStep, file: &TensorFile, chunks: &[u32]) -> Result<Vec<f32>, ApiError> {
    let mut weights = Vec::new();
    for &chunk in chunks {
        weights.extend(file.weights(chunk, &saved.chunk(chunk).await?).map_err(ApiError::internal)?);
    }
    Ok(weights)
}

/// This may block for as long as the data's file system does.
fn from_data<T>(
    job: &Job,
    roots: &DataRoots,
    read: fn(&Dataset) -> Result<T, DataError>,
) -> Result<T, ApiError> {
    let read = job.open_data(roots).and_then(|data| Ok(read(&data)?));
    read.map_err(|error| {
        ApiError::conflict(format!("the tokenizer is kept with the job's data, and {error}"))
    })
}
