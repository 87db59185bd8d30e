//! Fetches a model from the Hugging Face hub, by a name such as `OWNER/NAME` or `OWNER/NAME@REVISION`, into a plain folder.
//!
//! Invariants:
//! - A name is pinned to the commit that it meant when it was first fetched, so a job file goes on meaning the same weights.
//! - A file appears only once it is whole, and a model whose files are all there needs no network.
//! - Only settings, the tokenizer and safetensors are fetched, and no name from the hub leads out of the folder.

use std::collections::{BTreeMap, BTreeSet};
use std::env;
use std::fs::{self, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Deserialize;
use trimtab_launcher::failure::{Failure, Outcome};

/// Names the folder that holds the fetched models.
pub const CACHE_VARIABLE: &str = "TRIMTAB_MODEL_CACHE";
const SILENCE_MAX: Duration = Duration::from_secs(60);
const WEIGHTS: &str = "model.safetensors";
const INDEX: &str = "model.safetensors.index.json";
/// The tokenizer, and the settings that do not describe the weights.
pub const FILES_BESIDE_A_MODEL: [&str; 6] = [
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
];

/// A model's name on the hub.
pub struct HubName {
    repository: String,
    revision: String,
}

/// One commit of a model, whose settings and tokenizer have been fetched.
pub struct Snapshot {
    pub folder: PathBuf,
    /// What precedes a file's name in its address.
    address: String,
    files: BTreeSet<String>,
}

#[derive(Deserialize)]
struct Listing {
    sha: String,
    siblings: Vec<Sibling>,
}

#[derive(Deserialize)]
struct Sibling {
    rfilename: String,
}

#[derive(Deserialize)]
struct Index {
    weight_map: BTreeMap<String, String>,
}

fn is_plain(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_.".contains(&c))
}

impl HubName {
    /// `None` unless `path` has the form of such a name, and does not begin with something in the working directory.
    pub fn of(path: &Path) -> Option<Self> {
        let text = path.to_str()?;
        let (repository, revision) = text.split_once('@').unwrap_or((text, "main"));
        let (owner, name) = repository.split_once('/')?;
        ([owner, name, revision].into_iter().all(is_plain) && !Path::new(owner).exists())
            .then(|| Self { repository: repository.into(), revision: revision.into() })
    }

    /// Fetches all but the weights.
    pub fn fetch(&self) -> Outcome<Snapshot> {
        let Self { repository, revision } = self;
        let home = cache()?.join(repository);
        let pin = home.join(format!("{revision}.json"));
        download(&format!("api/models/{repository}/revision/{revision}"), &pin)?;
        let Some(listing) =
            serde_json::from_slice(&fs::read(&pin)?).ok().filter(|it: &Listing| is_plain(&it.sha))
        else {
            fs::remove_file(&pin)?;
            return Err(Failure::other(format!(
                "the hub's answer about {repository} is not the listing of a model"
            )));
        };
        let snapshot = Snapshot {
            folder: home.join(&listing.sha),
            address: format!("{repository}/resolve/{}", listing.sha),
            files: listing.siblings.into_iter().map(|it| it.rfilename).collect(),
        };
        ["config.json"]
            .into_iter()
            .chain(FILES_BESIDE_A_MODEL)
            .chain([INDEX])
            .filter(|name| snapshot.files.contains(*name))
            .try_for_each(|name| snapshot.fetch(name))?;
        Ok(snapshot)
    }
}

impl Snapshot {
    /// Fetches the shards that the index names, or else the one file of weights.
    pub fn fetch_weights(&self) -> Outcome {
        if !self.files.contains(INDEX) {
            return self.fetch(WEIGHTS);
        }
        let index: Index = serde_json::from_slice(&fs::read(self.folder.join(INDEX))?).context(INDEX)?;
        BTreeSet::from_iter(index.weight_map.values()).into_iter().try_for_each(|name| self.fetch(name))
    }

    fn fetch(&self, name: &str) -> Outcome {
        if !is_plain(name) || !self.files.contains(name) {
            return Err(Failure::bad_input(format!(
                "the hub has no {name:?} in {}; name a model with safetensors weights",
                self.address
            )));
        }
        download(&format!("{}/{name}", self.address), &self.folder.join(name))
    }
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

fn cache() -> Outcome<PathBuf> {
    let of_user = || variable("XDG_CACHE_HOME").or(variable("HOME").map(|home| home + "/.cache"));
    let folder = variable(CACHE_VARIABLE).or_else(|| Some(of_user()? + "/trimtab/models"));
    Ok(std::path::absolute(
        folder.ok_or_else(|| Failure::bad_input(format!("set {CACHE_VARIABLE} to a folder")))?,
    )?)
}

/// Writes the file `to`, unless it exists. It blocks, and may be called inside a runtime.
fn download(address: &str, to: &Path) -> Outcome {
    if to.exists() {
        return Ok(());
    }
    let endpoint = variable("HF_ENDPOINT").unwrap_or("https://huggingface.co".into());
    let url = format!("{}/{address}", endpoint.trim_end_matches('/'));
    if variable("HF_HUB_OFFLINE").is_some_and(|it| ["1", "on", "true", "yes"].contains(&&*it.to_lowercase()))
    {
        return Err(Failure::bad_input(format!(
            "there is no such folder here, and HF_HUB_OFFLINE forbids fetching {url}"
        )));
    }
    let work =
        || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(receive(&url, to));
    std::thread::scope(|scope| scope.spawn(work).join().expect("a download does not panic"))
}

async fn receive(url: &str, to: &Path) -> Outcome {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds with a C compiler alone")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let mut request =
        reqwest::Client::builder().read_timeout(SILENCE_MAX).connect_timeout(SILENCE_MAX).build()?.get(url);
    if let Some(token) = variable("HF_TOKEN") {
        request = request.bearer_auth(token);
    }
    let failed = || format!("cannot fetch {url}; the same command goes on after the files that are whole");
    let response = request.send().await.with_context(failed)?;
    if [401, 403, 404].contains(&response.status().as_u16()) {
        return Err(Failure::bad_input(format!(
            "there is no such folder here, and the hub answers {url} with {}; check the name, or set HF_TOKEN for a \
             private or gated model",
            response.status()
        )));
    }
    let (mut response, folder) = (response.error_for_status().with_context(failed)?, to.with_file_name(""));
    let unwritable = || format!("cannot write {}; {CACHE_VARIABLE} chooses another folder", to.display());
    fs::create_dir_all(&folder).with_context(unwritable)?;
    // Hosts may run under another account, so the umask alone decides who may read.
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(0o666))
        .tempfile_in(folder)
        .with_context(unwritable)?;
    let style = ProgressStyle::with_template("{msg} {wide_bar} {bytes}/{total_bytes}")
        .expect("the template is constant");
    let bar = ProgressBar::new(response.content_length().unwrap_or(0)).with_style(style);
    bar.set_message(to.file_name().unwrap_or_default().display().to_string());
    while let Some(bytes) = response.chunk().await.with_context(failed)? {
        file.write_all(&bytes).with_context(unwritable)?;
        bar.inc(bytes.len() as u64);
    }
    file.as_file().sync_all().with_context(unwritable)?;
    file.persist(to).with_context(unwritable)?;
    Ok(())
}
