//! A blocking client for one bucket, configured by the usual `AWS_*` variables.
//!
//! Requests run on two threads of their own, so a caller may be on any thread, inside a runtime or not.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::{HttpError, HttpErrorKind};
use object_store::path::Path as Key;
use object_store::{BackoffConfig, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use tokio::runtime::Runtime;

use super::per_process::PerProcess;
use super::replies::{Connector, code_in};
use crate::DataError;

const BACKOFF_MAX: Duration = Duration::from_secs(2);
/// The client's own limit for a request, from its first byte to the last of its answer.
#[cfg(feature = "prepare")]
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// 0.26 Mbit/s. An upload that is slower still is taken for a dead connection.
#[cfg(feature = "prepare")]
const UPLOAD_BYTES_PER_SECOND_MIN: u64 = 32 << 10;

static RUNTIME: LazyLock<PerProcess<Runtime>> = LazyLock::new(|| PerProcess::new(start_runtime()));

fn start_runtime() -> Runtime {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(2).thread_name("s3").enable_all().build().expect("two threads can be started")
}

#[derive(Clone)]
pub(crate) struct Bucket {
    name: String,
    settings: Arc<AmazonS3Builder>,
    store: Arc<PerProcess<Arc<AmazonS3>>>,
    /// How long a failing request is tried again.
    retry_timeout: Duration,
}

/// The settings hold a secret.
impl std::fmt::Debug for Bucket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Bucket({})", self.name)
    }
}

pub(super) fn parse(url: &Path) -> Option<(&str, Key)> {
    let rest = url.to_str()?.strip_prefix("s3://")?;
    let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
    let is_name = bucket.starts_with(|c: char| c.is_ascii_alphanumeric())
        && bucket.bytes().all(|c| c.is_ascii_alphanumeric() || b".-_".contains(&c));
    Some((bucket, Key::parse(key).ok().filter(|_| is_name)?))
}

pub(super) fn url_of(bucket: &str, key: &Key) -> PathBuf {
    format!("s3://{bucket}/{key}").trim_end_matches('/').into()
}

/// A client's settings for the bucket that `url` names, from the usual `AWS_*` variables, and the key within it.
pub fn s3_settings(url: &Path) -> Result<(AmazonS3Builder, Key), DataError> {
    let (name, key) =
        parse(url).ok_or_else(|| DataError::bad_input(url, "is malformed; write s3://BUCKET/PREFIX"))?;
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let settings = AmazonS3Builder::from_env().with_bucket_name(name).with_http_connector(Connector);
    // As in the AWS tools, an endpoint that is spelt with http:// is consent enough.
    let endpoints = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint];
    let endpoint = endpoints.iter().find_map(|key| settings.get_config_value(key));
    let is_plain = endpoint.is_some_and(|it| it.starts_with("http://"));
    Ok((if is_plain { settings.with_allow_http(true) } else { settings }, key))
}

impl Bucket {
    /// For a person who waits at a prompt and may have mistyped the address.
    pub const FIRST_CONTACT_TIMEOUT: Duration = Duration::from_secs(3);

    /// The bucket that `url` names, and the key within it. Sends nothing.
    pub fn at(url: &Path, retry_timeout: Duration) -> Result<(Self, Key), DataError> {
        Self::with_settings(url, s3_settings(url)?, retry_timeout)
    }

    /// The same, with the time for requests that send so many `bytes`.
    #[cfg(feature = "prepare")]
    pub fn for_uploads(url: &Path, retry_timeout: Duration, bytes: u64) -> Result<(Self, Key), DataError> {
        let ((settings, key), sending) =
            (s3_settings(url)?, Duration::from_secs(bytes / UPLOAD_BYTES_PER_SECOND_MIN));
        let timeout = AmazonS3ConfigKey::Client(object_store::ClientConfigKey::Timeout);
        let settings = settings.with_config(timeout, format!("{}s", (REQUEST_TIMEOUT + sending).as_secs()));
        Self::with_settings(url, (settings, key), retry_timeout + sending)
    }

    fn with_settings(
        url: &Path,
        (settings, key): (AmazonS3Builder, Key),
        retry_timeout: Duration,
    ) -> Result<(Self, Key), DataError> {
        let name = settings.get_config_value(&AmazonS3ConfigKey::Bucket).unwrap_or_default();
        let backoff = BackoffConfig { max_backoff: BACKOFF_MAX, ..BackoffConfig::default() };
        let builder = settings.with_retry(RetryConfig { backoff, max_retries: usize::MAX, retry_timeout });
        let store = Arc::new(builder.clone().build().map_err(|error| refusal(url, &error))?);
        let (settings, store) = (Arc::new(builder), Arc::new(PerProcess::new(store)));
        Ok((Self { name, settings, store, retry_timeout }, key))
    }

    fn store(&self) -> &Arc<AmazonS3> {
        let connect =
            || AmazonS3Builder::clone(&self.settings).build().expect("these settings worked before");
        self.store.get(|| Arc::new(connect()))
    }

    pub fn url(&self, key: &Key) -> PathBuf {
        url_of(&self.name, key)
    }

    /// Every object under `prefix`.
    pub fn list(&self, prefix: &Key) -> Result<Vec<ObjectMeta>, DataError> {
        self.list_first(prefix, usize::MAX)
    }

    /// The first `count` objects under `prefix`, or all if there are fewer.
    pub fn list_first(&self, prefix: &Key, count: usize) -> Result<Vec<ObjectMeta>, DataError> {
        let (mut objects, mut pages) =
            (Vec::new(), self.store().list(Some(prefix)).take(count).try_chunks(1000));
        loop {
            // Page by page, so that the time limit is not on the length of the listing.
            let next = async move { Ok((pages.try_next().await.map_err(|error| error.1)?, pages)) };
            let (Some(page), rest) = self.wait(prefix, next)? else { return Ok(objects) };
            objects.extend(page);
            pages = rest;
        }
    }

    /// The object at `key`, if there is one.
    pub fn head(&self, key: &Key) -> Result<Option<ObjectMeta>, DataError> {
        let head = self.request(key, async |store, key| match store.head(&key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            answer => answer.map(Some),
        });
        self.wait(key, head)
    }

    /// The bytes of several objects, fetched side by side.
    pub fn read<const N: usize>(&self, parts: [(&Key, Range<u64>); N]) -> Result<[Bytes; N], DataError> {
        self.read_version(parts, None, || ())
    }

    /// The same, of objects that must have `entity_tag` if one is given. `on_arrival` is called as bytes come in.
    ///
    /// It may take any time while it moves: an attempt that has brought some bytes is followed by one for the rest.
    pub fn read_version<const N: usize>(
        &self,
        mut parts: [(&Key, Range<u64>); N],
        entity_tag: Option<&str>,
        on_arrival: fn(),
    ) -> Result<[Bytes; N], DataError> {
        let mut contents =
            parts.each_ref().map(|(_, range)| Vec::with_capacity((range.end - range.start) as usize));
        while let Some(&(first, _)) = parts.iter().find(|(_, rest)| !rest.is_empty()) {
            let (sender, arrived) = mpsc::channel();
            let unfinished = parts.iter().enumerate().filter(|(_, (_, rest))| !rest.is_empty());
            let reads = unfinished.map(|(part, (key, rest))| {
                let (options, sender) = (
                    GetOptions::new().with_range(Some(rest.clone())).with_if_match(entity_tag),
                    sender.clone(),
                );
                self.request(key, async move |store, key| {
                    let mut pieces = store.get_opts(&key, options).await?.into_stream();
                    while let Some(piece) = pieces.try_next().await? {
                        on_arrival();
                        drop(sender.send((part, piece)));
                    }
                    Ok(())
                })
            });
            let (outcome, mut has_moved) = (self.wait(first, futures::future::try_join_all(reads)), false);
            for (part, piece) in arrived.try_iter() {
                contents[part].extend_from_slice(&piece);
                parts[part].1.start += piece.len() as u64;
                has_moved |= !piece.is_empty();
            }
            match outcome {
                Err(error) if !(has_moved && error.is_outage()) => return Err(error),
                Ok(_) if !has_moved => return Err(self.outage(first, "the reply was empty".into())),
                _ => {}
            }
        }
        Ok(contents.map(Bytes::from))
    }

    fn outage(&self, key: &Key, problem: String) -> DataError {
        DataError::Unreachable { url: self.url(key), problem, is_outage: true }
    }

    pub(super) fn request<F, R>(&self, key: &Key, request: F) -> R
    where
        F: FnOnce(Arc<AmazonS3>, Key) -> R,
    {
        request(self.store().clone(), key.clone())
    }

    /// Runs a request about `key`, which an error names.
    pub(super) fn wait<T: Send + 'static>(
        &self,
        key: &Key,
        request: impl Future<Output = object_store::Result<T>> + Send + 'static,
    ) -> Result<T, DataError> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let task = RUNTIME.get(start_runtime).spawn(async move { drop(sender.send(request.await)) });
        // The client gives up by itself on a server that refuses. This is for one that says nothing.
        let limit = self.retry_timeout * 2 + BACKOFF_MAX;
        let started = Instant::now();
        if let Ok(answer) = receiver.recv_timeout(limit) {
            return answer.map_err(|error| refusal(&self.url(key), &error));
        }
        task.abort();
        Err(self.outage(key, format!("no answer in {} s", started.elapsed().as_secs())))
    }
}

fn refusal(url: &Path, error: &object_store::Error) -> DataError {
    // The outer messages repeat the address and the retry settings.
    let causes = std::iter::successors(Some(error as &dyn std::error::Error), |error| error.source());
    let is_down = causes.clone().filter_map(|cause| cause.downcast_ref::<HttpError>()).any(|error| {
        use HttpErrorKind::{Connect, Decode, Interrupted, Request, Timeout};
        matches!(error.kind(), Connect | Request | Timeout | Interrupted | Decode)
    });
    let cause = causes.last().map(ToString::to_string).unwrap_or_default();
    let code = code_in(&cause);
    let problem = code.unwrap_or(&cause).trim_end_matches([' ', ':']).to_owned();
    match error {
        object_store::Error::NotFound { .. } if code != Some("NoSuchBucket") => {
            DataError::damaged(url, "is missing")
        }
        object_store::Error::InvalidPath { source } => DataError::bad_input(
            url,
            format!("has an object whose key is no path ({source}); rename or remove it"),
        ),
        object_store::Error::Precondition { .. } => {
            DataError::bad_input(url, "was replaced while it was being read; start again")
        }
        _ => {
            let is_outage =
                is_down || ["5", "408", "429"].iter().any(|it| cause.contains(&format!("status code: {it}")));
            DataError::Unreachable { url: url.to_owned(), problem, is_outage }
        }
    }
}
