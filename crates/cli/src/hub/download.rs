//! Requests to the hub. They block, and may be made inside a runtime.
//!
//! Invariants:
//! - A request is repeated after a fault that may pass, and a download goes on from the byte at which it stopped.
//! - The end of a connection is never taken for the end of a file.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, anyhow};
use indicatif::{ProgressBar, ProgressStyle};
use reqwest::header::{CONTENT_RANGE, RANGE, RETRY_AFTER};
use reqwest::{Response, StatusCode};
use serde::de::DeserializeOwned;
use trimtab_launcher::failure::{Failure, Outcome};

use super::{CACHE_VARIABLE, Listed, settings};

const SILENCE_MAX: Duration = Duration::from_secs(60);
const AT_ONCE: Duration = Duration::from_secs(5);
/// After each attempt that has brought nothing new. transformers makes as many.
const PAUSES_MS: [u64; 5] = [500, 1000, 2000, 4000, 8000];
/// The hub counts requests in windows of this length.
const ASKED_PAUSE_MAX: Duration = Duration::from_secs(300);

enum Fault {
    Passing { error: anyhow::Error, asked_pause: Option<Duration> },
    Final(Failure),
}

fn passing(error: impl Into<anyhow::Error>) -> Fault {
    Fault::Passing { error: error.into(), asked_pause: None }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Final(Failure::other(format!(
            "cannot write to the cache of models ({error}); {CACHE_VARIABLE} chooses another folder"
        )))
    }
}

pub fn listing<T: DeserializeOwned + Send>(url: &str) -> Outcome<T> {
    let attempt = async || {
        let text = send(url, 0).await?.bytes().await.map_err(passing)?;
        serde_json::from_slice(&text).map_err(|error| match error.is_eof() {
            true => passing(error),
            false => {
                Fault::Final(Failure::other(format!("the answer to {url} is not the listing of a model")))
            }
        })
    };
    repeat(url, attempt, || 0)
}

/// A small file, if the hub gives it at the first attempt and without delay.
pub fn at_once(url: &str) -> Option<Vec<u8>> {
    let fetch = async || Some(send(url, 0).await.ok()?.bytes().await.ok()?.to_vec());
    repeat(url, async || Ok(tokio::time::timeout(AT_ONCE, fetch()).await.ok().flatten()), || 0).ok()?
}

/// Appends to `file` what it lacks of the `listed` one.
pub fn complete(file: &File, url: &str, listed: &Listed) -> Outcome {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes}")?;
    let bar = ProgressBar::new(0).with_style(style).with_message(listed.rfilename.clone());
    // Where nothing gives the size, a second reply must end at the same byte.
    let mut last_end = None;
    let attempt = async || {
        let size = receive(file, url, listed.size, &bar).await?;
        let bytes = file.metadata()?.len();
        let size = size.or(last_end.replace(bytes).filter(|end| *end == bytes));
        if size.is_none_or(|size| bytes < size) {
            return Err(passing(anyhow!("the reply ended after {bytes} bytes")));
        }
        if size == Some(bytes)
            && listed.sha256().map_or(Ok(true), |hash| sha256(file).map(|it| it == hash))?
        {
            return Ok(());
        }
        file.set_len(0)?;
        Err(passing(anyhow!("its size or its hash is not the one that the hub lists")))
    };
    repeat(url, attempt, || file.metadata().map_or(0, |it| it.len()))
}

/// Returns the size of the whole file, if that is known.
async fn receive(
    mut file: &File,
    url: &str,
    size: Option<u64>,
    bar: &ProgressBar,
) -> Result<Option<u64>, Fault> {
    let mut first = file.metadata()?.len();
    if size.is_some_and(|size| first >= size) {
        return Ok(size);
    }
    let mut response = send(url, first).await?;
    let range = response.headers().get(CONTENT_RANGE).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let stated = if response.status() != StatusCode::PARTIAL_CONTENT {
        first = 0;
        response.content_length()
    } else if range.starts_with(&format!("bytes {first}-")) {
        range.rsplit('/').next().and_then(|total| total.parse().ok())
    } else {
        file.set_len(0)?;
        return Err(passing(anyhow!("the reply has other bytes than were asked for")));
    };
    file.set_len(first)?;
    bar.set_length(size.or(stated).unwrap_or(0));
    bar.set_position(first);
    while let Some(bytes) = response.chunk().await.map_err(passing)? {
        file.write_all(&bytes)?;
        bar.inc(bytes.len() as u64);
    }
    Ok(size.or(stated))
}

/// Asks for the bytes from `first` on. The reply may have all of them.
async fn send(url: &str, first: u64) -> Result<Response, Fault> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let client = reqwest::Client::builder().read_timeout(SILENCE_MAX).connect_timeout(SILENCE_MAX).build();
    let mut request = client.map_err(|error| Fault::Final(error.into()))?.get(url);
    if let Some(token) = settings::token() {
        request = request.bearer_auth(token);
    }
    if first > 0 {
        request = request.header(RANGE, format!("bytes={first}-"));
    }
    let response = request.send().await.map_err(|error| match error.is_builder() {
        true => Fault::Final(error.into()),
        false => passing(error),
    })?;
    let status = response.status();
    match status.as_u16() {
        200..300 => Ok(response),
        416 if first > 0 => Box::pin(send(url, 0)).await,
        401 | 403 | 404 => Err(Fault::Final(Failure::bad_input(format!(
            "there is no such folder here, and the hub answers {url} with {status}; check the name, or set HF_TOKEN \
             for a private or gated model"
        )))),
        408 | 429 | 500.. => Err(Fault::Passing {
            error: anyhow!("the hub answers {status}"),
            asked_pause: asked_pause(&response),
        }),
        _ => Err(Fault::Final(Failure::other(format!("the hub answers {url} with {status}")))),
    }
}

/// The hub itself writes `RateLimit: "api";r=0;t=55`.
fn asked_pause(response: &Response) -> Option<Duration> {
    let header = |name: &str| response.headers().get(name)?.to_str().ok();
    let until_reset = || header("ratelimit")?.split(';').find_map(|part| part.trim().strip_prefix("t="));
    let seconds = header(RETRY_AFTER.as_str()).or_else(until_reset)?.parse().ok()?;
    Some(Duration::from_secs(seconds).min(ASKED_PAUSE_MAX))
}

fn repeat<T: Send>(
    url: &str,
    mut attempt: impl AsyncFnMut() -> Result<T, Fault> + Send,
    bytes_so_far: impl Fn() -> u64 + Send,
) -> Outcome<T> {
    let work = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut pauses, mut most_bytes) = (PAUSES_MS.iter(), bytes_so_far());
        loop {
            let (error, asked_pause) = match runtime.block_on(attempt()) {
                Ok(answer) => return Ok(answer),
                Err(Fault::Final(failure)) => return Err(failure),
                Err(Fault::Passing { error, asked_pause }) => (error, asked_pause),
            };
            if bytes_so_far() > most_bytes {
                (pauses, most_bytes) = (PAUSES_MS.iter(), bytes_so_far());
            }
            let failed = || format!("cannot fetch {url}; the same command goes on where this one stopped");
            let pause = Duration::from_millis(*pauses.next().ok_or(error).with_context(failed)?);
            std::thread::sleep(pause.max(asked_pause.unwrap_or_default()));
        }
    };
    std::thread::scope(|scope| scope.spawn(work).join().expect("a download does not panic"))
}

fn sha256(file: &File) -> io::Result<Vec<u8>> {
    let (mut hasher, mut buffer) = (ring::digest::Context::new(&ring::digest::SHA256), vec![0; 1 << 20]);
    let mut offset = 0;
    while let bytes @ 1.. = file.read_at(&mut buffer, offset)? {
        hasher.update(&buffer[..bytes]);
        offset += bytes as u64;
    }
    Ok(hasher.finish().as_ref().to_vec())
}
