//! Fetches a model from the Hugging Face hub, by a name such as `OWNER/NAME` or `OWNER/NAME@REVISION`, into a plain folder.
//!
//! Invariants:
//! - A name is pinned to the commit that it meant when it was first fetched, so a job file goes on meaning the same weights.
//! - A file appears only once it is whole, and a model whose files are all there needs no network.
//! - The folder has every file that decides which weights and tokens transformers takes, so it is judged like any other.
//!   Offline, it may lack the further chat templates and the side files, which earlier releases did not fetch.
//! - Only settings, the tokenizer and safetensors are fetched, and no name from the hub leads out of the folder.

mod cut_short;
mod download;
mod partial;
mod settings;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use trimtab_data::{TOKENIZER_FILE, pretrained};
use trimtab_launcher::failure::{Failure, Outcome};
use trimtab_model::weights::{ExportFile, INDEX_FILE, side_files};

use self::partial::Partial;
pub use self::settings::CACHE_VARIABLE;

/// A model's name on the hub.
pub struct HubName {
    repository: String,
    revision: String,
}

/// One commit of a model, whose settings and tokenizer have been fetched.
pub struct Snapshot {
    pub folder: PathBuf,
    /// Its revision is the commit.
    name: HubName,
    files: Vec<Listed>,
}

#[derive(Serialize, Deserialize)]
struct Listing {
    sha: String,
    /// The cache of transformers has only the files that were needed, so a pin that was taken from there lists none.
    siblings: Option<Vec<Listed>>,
}

/// A file of a model. A mirror may give only its name.
#[derive(Default, Serialize, Deserialize)]
struct Listed {
    rfilename: String,
    size: Option<u64>,
    lfs: Option<serde_json::Value>,
}

#[derive(Deserialize)]
struct Index {
    weight_map: BTreeMap<String, String>,
}

fn is_plain(name: &str) -> bool {
    name.starts_with(|c: char| c.is_ascii_alphanumeric() || c == '_')
        && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_.+=".contains(&c))
}

impl Listed {
    fn sha256(&self) -> Option<Vec<u8>> {
        hex::decode(self.lfs.as_ref()?["sha256"].as_str()?).ok()
    }
}

impl HubName {
    /// `None` unless `path` has the form of such a name, and does not begin with something in the working directory.
    pub fn of(path: &Path) -> Option<Self> {
        let text = path.to_str()?;
        let (repository, revision) = text.split_once('@').unwrap_or((text, "main"));
        let (owner, name) = repository.split_once('/')?;
        ([owner, name].into_iter().chain(revision.split('/')).all(is_plain) && !Path::new(owner).exists())
            .then(|| Self { repository: repository.into(), revision: revision.into() })
    }

    /// Fetches all but the weights.
    pub fn fetch(&self) -> Outcome<Snapshot> {
        let Listing { sha, siblings } = match self.listing()? {
            Some(listing) => listing,
            None => {
                let (sha, _) = self.in_cache_of_transformers().ok_or_else(|| offline(&self.listing_url()))?;
                self.pin(&Listing { sha, siblings: None })?
            }
        };
        let folder = self.home()?.join(&sha);
        let name = Self { repository: self.repository.clone(), revision: sha };
        let files = siblings.map_or_else(|| name.files(&folder), Ok)?;
        let snapshot = Snapshot { folder, name, files };
        let settings = [ExportFile::Config, ExportFile::GenerationConfig, ExportFile::AdapterConfig];
        let is_needed = |name: &&str| {
            settings.iter().any(|file| file.name() == *name)
                || pretrained::is_of_a_tokenizer(name)
                || is_side_file(name)
                || pretrained::is_older_vocabulary(name) && snapshot.listed(TOKENIZER_FILE).is_none()
        };
        snapshot
            .files
            .iter()
            .map(|it| &*it.rfilename)
            .filter(is_needed)
            .try_for_each(|it| snapshot.fetch(it))?;
        Ok(snapshot)
    }

    /// Whether the name is pinned to the model in `folder`. This needs no network.
    pub fn is_pinned_to(&self, folder: &Path) -> bool {
        let pinned = self.pinned().and_then(|listing| Ok(self.home()?.join(listing.sha).canonicalize()?));
        pinned.is_ok_and(|it| it == folder)
    }

    /// The listing that the name is pinned to. `None` if there is none yet, and the hub may not be asked.
    fn listing(&self) -> Outcome<Option<Listing>> {
        match self.pin_path()?.exists() {
            true => self.pinned().map(Some),
            false if settings::is_offline() => Ok(None),
            false => self.pin(&download::listing(&self.listing_url())?).map(Some),
        }
    }

    /// Returns the listing of whoever has pinned the name first.
    fn pin(&self, listing: &Listing) -> Outcome<Listing> {
        write(&self.pin_path()?, &serde_json::to_vec(listing)?[..])?;
        self.pinned()
    }

    fn pinned(&self) -> Outcome<Listing> {
        let pin = self.pin_path()?;
        match serde_json::from_slice::<Listing>(&fs::read(&pin)?) {
            Ok(listing) if is_plain(&listing.sha) => Ok(listing),
            _ => {
                fs::remove_file(&pin)?;
                let repository = &self.repository;
                Err(Failure::other(format!(
                    "the hub's answer about {repository} is not the listing of a model"
                )))
            }
        }
    }

    /// The files of a commit. Offline, they are those in its `folder` and in the cache of transformers.
    fn files(&self, folder: &Path) -> Outcome<Vec<Listed>> {
        if let Some(files) = self.listing()?.and_then(|it| it.siblings) {
            return Ok(files);
        } else if !settings::is_offline() {
            return Ok(download::listing::<Listing>(&self.listing_url())?.siblings.unwrap_or_default());
        }
        let mut names = BTreeSet::new();
        let theirs = self.in_cache_of_transformers().map(|(_, folder)| folder);
        for folder in theirs.as_deref().into_iter().chain([folder]).filter(|it| it.is_dir()) {
            names.extend(pretrained::names_in(folder)?);
        }
        // transformers keeps only what it has needed, and marks what it has asked for in vain.
        let marks = theirs
            .as_deref()
            .and_then(|it| Some(it.parent()?.with_file_name(".no_exist").join(&self.revision)));
        let is_known =
            |name: &str| names.contains(name) || marks.as_ref().is_some_and(|it| it.join(name).exists());
        let has_older_files = names.iter().any(|name| pretrained::is_older_vocabulary(name));
        let needed =
            [pretrained::CONFIG_FILE].into_iter().chain((!has_older_files).then_some(TOKENIZER_FILE));
        if let Some(name) = needed.into_iter().find(|name| !is_known(name)) {
            return Err(Failure::bad_input(format!(
                "the cache of transformers has {} without its {name}, and HF_HUB_OFFLINE forbids fetching that; load its \
                 tokenizer once with AutoTokenizer, or unset the variable. If it has no tokenizer, name the folder {}",
                self.repository,
                theirs.as_deref().unwrap_or(folder).display()
            )));
        }
        Ok(names.into_iter().map(|rfilename| Listed { rfilename, ..Listed::default() }).collect())
    }

    /// The commit, and the folder in which transformers keeps its files.
    fn in_cache_of_transformers(&self) -> Option<(String, PathBuf)> {
        let home = settings::cache_of_transformers()?
            .join(format!("models--{}", self.repository.replace('/', "--")));
        let commit = fs::read_to_string(home.join("refs").join(&self.revision));
        let commit = commit.as_deref().unwrap_or(&self.revision).trim();
        let folder = home.join("snapshots").join(commit);
        (is_plain(commit) && folder.is_dir()).then(|| (commit.to_owned(), folder))
    }

    fn home(&self) -> Outcome<PathBuf> {
        Ok(settings::cache()?.join(&self.repository))
    }

    fn pin_path(&self) -> Outcome<PathBuf> {
        Ok(self.home()?.join(format!("{}.json", self.escaped_revision())))
    }

    fn listing_url(&self) -> String {
        settings::url_of(&format!(
            "api/models/{}/revision/{}?blobs=true",
            self.repository,
            self.escaped_revision()
        ))
    }

    fn escaped_revision(&self) -> String {
        self.revision.replace('/', "%2F")
    }
}

impl Snapshot {
    /// Fetches what transformers loads: the one file of weights, or else the shards that the index names.
    pub fn fetch_weights(&self) -> Outcome {
        let whole = ExportFile::Weights.name();
        if self.listed(whole).is_some() || self.listed(INDEX_FILE).is_none() {
            return self.fetch(whole);
        }
        self.fetch(INDEX_FILE)?;
        let index: Index =
            serde_json::from_slice(&fs::read(self.folder.join(INDEX_FILE))?).context(INDEX_FILE)?;
        BTreeSet::from_iter(index.weight_map.values()).into_iter().try_for_each(|name| self.fetch(name))
    }

    /// Whether the model has a template for tools that could not be fetched.
    pub fn lacks_tool_use_template(&self) -> bool {
        self.listed(pretrained::TOOL_USE_FILE).is_some()
            && !self.folder.join(pretrained::TOOL_USE_FILE).exists()
    }

    fn listed(&self, name: &str) -> Option<&Listed> {
        self.files.iter().find(|file| file.rfilename == name && name.split('/').all(is_plain))
    }

    /// Writes a file of the folder, unless it is there already.
    fn fetch(&self, name: &str) -> Outcome {
        let HubName { repository, revision } = &self.name;
        let (address, to) = (format!("{repository}/resolve/{revision}"), self.folder.join(name));
        let url = settings::url_of(&format!("{address}/{name}"));
        let mark = self.name.home()?.join(".whole").join(revision).join(name);
        if self.listed(name).is_some_and(|listed| cut_short::is_cut_short(&to, listed, &url, &mark)) {
            let removed = fs::remove_file(&to).or_else(|error| if to.exists() { Err(error) } else { Ok(()) });
            removed.with_context(|| unwritable(&to))?;
        }
        match self.listed(name) {
            Some(_) if to.exists() => return Ok(()),
            listed if settings::is_offline() => {
                let theirs = listed.and(self.name.in_cache_of_transformers());
                match theirs.and_then(|(_, folder)| File::open(folder.join(name)).ok()) {
                    Some(file) => write(&to, file)?,
                    None if name.starts_with(pretrained::TEMPLATES_FOLDER)
                        || is_side_file(name) && self.listed(TOKENIZER_FILE).is_some() =>
                    {
                        tracing::warn!(
                            "HF_HUB_OFFLINE forbids fetching {url}, so what you make of this model lacks it"
                        );
                        return Ok(());
                    }
                    None => return Err(offline(&url)),
                }
            }
            Some(listed) => fill(&to, |file| download::complete(file, &url, listed))?,
            None => {
                return Err(Failure::bad_input(format!(
                    "the hub has no {name:?} in {address}; name a model with safetensors weights"
                )));
            }
        }
        cut_short::set_mark(&mark);
        Ok(())
    }
}

fn is_side_file(name: &str) -> bool {
    side_files().any(|it| it == name)
}

fn offline(url: &str) -> Failure {
    Failure::bad_input(format!("there is no such folder here, and HF_HUB_OFFLINE forbids fetching {url}"))
}

/// Makes the file `to`, unless it exists. `complete` is given what earlier attempts have left of it.
fn fill(to: &Path, complete: impl FnOnce(&File) -> Outcome) -> Outcome {
    let Some(partial) = Partial::of(to).with_context(|| unwritable(to))? else { return Ok(()) };
    complete(&partial.file)?;
    Ok(partial.finish().with_context(|| unwritable(to))?)
}

fn write(to: &Path, mut contents: impl Read) -> Outcome {
    fill(to, |mut file| {
        let copied = file.set_len(0).and_then(|()| io::copy(&mut contents, &mut file));
        Ok(copied.map(drop).with_context(|| unwritable(to))?)
    })
}

fn unwritable(path: &Path) -> String {
    format!("cannot write {}; {CACHE_VARIABLE} chooses another folder", path.display())
}
