//! A prepared folder or S3 prefix, open for reading. Opening reads no tokens, so its cost does not grow with the data.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use crate::manifest::{Array, Manifest, TOKENIZER_BYTES_MAX, TOKENIZER_FILE, check_tokenizer_size};
use crate::s3::{Bucket, S3Dataset, is_s3};
use crate::special_tokens::PostProcessor;
use crate::split::{Part, Split};
use crate::token_file::TokenFile;
use crate::{DataError, Opener, PackedSource, Sequence, SpecialTokens};

/// A data set. Sources are numbered in the order of their names.
#[derive(Debug)]
pub struct Dataset {
    path: PathBuf,
    manifest: Manifest,
    digest: blake3::Hash,
    files: Files,
    opener: Opener,
    /// By source and `seq_len`.
    packed: Mutex<BTreeMap<(usize, usize), Arc<PackedSource>>>,
}

#[derive(Debug)]
enum Files {
    Local(Vec<TokenFile>),
    S3(Arc<S3Dataset>),
}

impl Dataset {
    /// Opens a folder or an `s3://BUCKET/PREFIX`, and checks the size of every file. Contents are checked as they
    /// are read.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, DataError> {
        Self::open_with(path.as_ref(), Opener::default())
    }

    /// The same, for a command that reads all of it, and so waits out an outage of S3.
    #[cfg(feature = "prepare")]
    pub fn open_for_transfer(path: &Path) -> Result<Self, DataError> {
        if is_s3(path) { crate::s3::open_for_transfer(path).map(Self::on_s3) } else { Self::open(path) }
    }

    /// Like [`Self::open`], with every local file opened by `opener`.
    pub fn open_with(path: &Path, opener: Opener) -> Result<Self, DataError> {
        if is_s3(path) {
            return Ok(Self { opener, ..Self::on_s3(S3Dataset::open(path, Bucket::FIRST_CONTACT_TIMEOUT)?) });
        }
        let manifest = Manifest::read(path, &opener)?;
        let path = opener.canonicalize(path).map_err(DataError::io(path))?;
        let open = |array| TokenFile::open(&path, &array, &opener).map(TokenFile::expect_scattered_reads);
        let files = Files::Local(manifest.arrays().into_iter().map(open).collect::<Result<_, _>>()?);
        Ok(Self { path, digest: manifest.digest(), manifest, files, opener, packed: Mutex::default() })
    }

    /// Like [`Self::open_with`], but needs no S3 server if this machine has cached a data set with `digest`. The caller
    /// still compares the digests.
    pub fn open_expecting(path: &Path, opener: Opener, digest: blake3::Hash) -> Result<Self, DataError> {
        if is_s3(path) {
            return Ok(Self { opener, ..Self::on_s3(S3Dataset::open_expecting(path, digest)?) });
        }
        Self::open_with(path, opener)
    }

    /// Like [`Self::open_with`]. While the S3 server is down, the cache answers if `known` is this path, with the digest that
    /// it had before. The server is asked first, so that data which has changed is still noticed.
    pub fn open_again(
        path: &Path,
        opener: Opener,
        known: Option<(&Path, blake3::Hash)>,
    ) -> Result<Self, DataError> {
        Self::open_with(path, opener.clone()).or_else(|error| {
            let known = known.filter(|(before, _)| error.is_outage() && *before == path);
            let cached = known.and_then(|(_, digest)| S3Dataset::open_cached(path, digest));
            cached.unwrap_or(Err(error)).map(|data| Self { opener, ..Self::on_s3(data) })
        })
    }

    pub(crate) fn on_s3(data: S3Dataset) -> Self {
        let manifest = data.manifest().clone();
        Self {
            path: data.url(),
            digest: manifest.digest(),
            manifest,
            files: Files::S3(Arc::new(data)),
            opener: Opener::default(),
            packed: Mutex::default(),
        }
    }

    /// What this was opened with. A job's initial weights are opened with the same.
    pub fn opener(&self) -> &Opener {
        &self.opener
    }

    /// The folder, as an absolute path without links; or the `s3://` address.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Covers every token, the sources' names and the tokenizer; not the folder's place.
    pub fn digest(&self) -> blake3::Hash {
        self.digest
    }

    /// Every token is below this.
    pub fn vocab(&self) -> usize {
        self.manifest.vocab
    }

    /// The sources' names, by number.
    pub fn source_names(&self) -> Vec<&str> {
        self.manifest.sources.iter().map(|source| source.name.as_str()).collect()
    }

    /// The number of the source that has this name, and tokens with this digest.
    pub(crate) fn find_source(&self, name: &str, digest: blake3::Hash) -> Option<usize> {
        let sources = &self.manifest.sources;
        sources
            .binary_search_by_key(&name, |it| &it.name)
            .ok()
            .filter(|&found| sources[found].blake3 == digest)
    }

    /// How many tokens of a source are trained on.
    pub fn train_tokens(&self, source: usize) -> u64 {
        self.split(source).tokens(Part::Train)
    }

    /// How many tokens of a source are held out.
    pub fn heldout_tokens(&self, source: usize) -> u64 {
        self.split(source).tokens(Part::Heldout)
    }

    /// Whether any target can be [`NO_LOSS`](crate::NO_LOSS).
    pub fn has_loss_mask(&self) -> bool {
        self.manifest.sources.iter().any(|source| source.loss_mask)
    }

    /// Whether a source holds conversations.
    pub fn is_chat(&self, source: usize) -> bool {
        self.manifest.sources[source].loss_mask
    }

    /// How many conversations a source has. Data sets before format 3 do not say.
    pub fn conversations(&self, source: usize) -> Option<u64> {
        self.manifest.sources[source].index.as_ref().map(|index| index.conversations)
    }

    /// The token that follows each document, if there is one.
    pub fn end_of_text(&self) -> Option<u32> {
        self.manifest.special_tokens.end_of_text.as_ref().map(|token| token.id)
    }

    /// The tokens at which generation stops: those that end a conversation's turn, and the one after each document.
    pub fn stop_tokens(&self) -> Result<Vec<u32>, DataError> {
        let special = self.special_tokens();
        let json = special.eos_token.as_ref().map(|_| self.tokenizer_json()).transpose()?;
        let mut tokens = Vec::from_iter(
            json.and_then(|json| special.end_of_turn(&json)).into_iter().chain(self.end_of_text()),
        );
        for opener in &special.turn_openers {
            if !tokens.contains(&opener.id) {
                tokens.push(opener.id);
            }
        }
        Ok(tokens)
    }

    /// What an export says about the tokenizer, beside its file.
    pub fn special_tokens(&self) -> &SpecialTokens {
        &self.manifest.special_tokens
    }

    /// Every token that the user's tokenizer names, if that was recorded.
    pub(crate) fn named_tokens(&self) -> Option<&BTreeMap<String, String>> {
        self.manifest.named_tokens.as_ref()
    }

    /// The keys of an export's `tokenizer_config.json`. What begins and ends a text is as the data has it.
    pub fn tokenizer_config(&self) -> Result<serde_json::Value, DataError> {
        let mut tokens = self.special_tokens().clone();
        let named = self.named_tokens().cloned().into_iter().flatten();
        tokens.other_tokens.extend(named.filter(|(name, _)| name != "bos_token" && name != "eos_token"));
        Ok(tokens.tokenizer_config(&self.tokenizer_json()?))
    }

    /// The tokenizer's file, checked against the digest.
    pub fn tokenizer_json(&self) -> Result<Vec<u8>, DataError> {
        let path = self.path.join(TOKENIZER_FILE);
        self.check_tokenizer(match &self.files {
            Files::S3(data) => data.small_file(TOKENIZER_FILE, self.manifest.tokenizer_blake3)?,
            Files::Local(_) => {
                let unreadable = |error| DataError::damaged(&path, format!("cannot be read ({error})"));
                let (file, mut json) = (self.opener.open(&path).map_err(unreadable)?, Vec::new());
                check_tokenizer_size(&path, file.metadata().map_err(unreadable)?.len())?;
                file.take(TOKENIZER_BYTES_MAX).read_to_end(&mut json).map_err(unreadable)?;
                json
            }
        })
    }

    /// The tokenizer's file for an export, which encodes a text as the data has it.
    ///
    /// Tokenizing adds nothing to a document's start, so a post-processor's tokens are left out. They stay only if the data
    /// begins with the same token, as token files may. Conversations count only where there is nothing else.
    pub fn exported_tokenizer_json(&self) -> Result<Vec<u8>, DataError> {
        let json = self.tokenizer_json()?;
        let Some(PostProcessor { first_token, json_without }) = PostProcessor::that_adds_tokens(&json) else {
            return Ok(json);
        };
        let has_only_chat = self.manifest.sources.iter().all(|source| source.loss_mask);
        for (source, entry) in self.manifest.sources.iter().enumerate() {
            if (has_only_chat || !entry.loss_mask) && Some(self.first_token(source)?) == first_token {
                return Ok(json);
            }
        }
        Ok(json_without)
    }

    /// Fails unless every token means the same as in `other`. `key` names this data set.
    pub fn check_tokenizer_is_that_of(&self, other: &Self, key: &str) -> Result<(), DataError> {
        let meaning = |data: &Self| {
            let mut json: serde_json::Value =
                serde_json::from_slice(&data.tokenizer_json()?).unwrap_or_default();
            let parts = ["added_tokens", "normalizer", "pre_tokenizer", "model"];
            Ok::<_, DataError>(parts.map(|part| json.get_mut(part).map(serde_json::Value::take)))
        };
        let is_same_file = self.manifest.tokenizer_blake3 == other.manifest.tokenizer_blake3;
        if self.vocab() == other.vocab() && (is_same_file || meaning(self)? == meaning(other)?) {
            return Ok(());
        }
        let (path, other) = (self.path.display(), other.path.display());
        let problem = format!(
            "({path}) has another tokenizer than {other}; prepare it with --tokenizer or --from {other}"
        );
        Err(DataError::invalid(key, problem))
    }

    pub(crate) fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn first_token(&self, source: usize) -> Result<u32, DataError> {
        let mut token = [0];
        self.read_array(source, 0, &mut token)?;
        crate::encoding::remove_mask(&mut token, self.vocab());
        Ok(token[0])
    }

    fn check_tokenizer(&self, json: Vec<u8>) -> Result<Vec<u8>, DataError> {
        if blake3::hash(&json) == self.manifest.tokenizer_blake3 {
            return Ok(json);
        }
        Err(DataError::damaged(&self.path.join(TOKENIZER_FILE), "has changed since it was prepared"))
    }

    /// Whether preparing it again would change nothing. The digest does not cover all special tokens.
    pub(crate) fn is_whole_copy_of(&self, new: &Manifest) -> Result<bool, DataError> {
        let is_same = self.digest == new.digest()
            && *self.special_tokens() == new.special_tokens
            && self.named_tokens().zip(new.named_tokens.as_ref()).is_none_or(|(old, new)| old == new);
        match is_same.then(|| self.verify_all()) {
            Some(Err(error @ DataError::Unreachable { .. })) => Err(error),
            verified => Ok(verified.is_some_and(|it| it.is_ok())),
        }
    }

    /// Whether the source's documents run into each other, with no token between them.
    pub fn has_unmarked_ends(&self, source: usize) -> bool {
        self.manifest().sources[source].has_unmarked_ends
    }

    /// Whether `new`, which describes the same tokens, has names of tokens or a preparer that an earlier release did not record here.
    pub(crate) fn lacks_records_of(&self, new: &Manifest) -> bool {
        self.named_tokens().is_none() && new.named_tokens.as_ref().is_some_and(|it| !it.is_empty())
            || self.manifest().sources.iter().zip(&new.sources).any(|(old, new)| old.preparer < new.preparer)
    }

    /// Reads the whole data set, and checks it against the digest. On S3 this reads the server's copy.
    pub fn verify_all(&self) -> Result<(), DataError> {
        match &self.files {
            Files::Local(files) => {
                self.tokenizer_json().and_then(|_| files.iter().try_for_each(TokenFile::verify))
            }
            Files::S3(data) => {
                self.check_tokenizer(data.fetch_small_file(TOKENIZER_FILE)?).and_then(|_| data.verify())
            }
        }
    }

    /// What is worth checking before a job starts: all of a folder, but on S3 only the tokenizer, since a job need
    /// not wait for a download. Hosts check every page as they read it.
    pub fn verify_before_training(&self) -> Result<(), DataError> {
        /// Enough to hash faster than most disks read.
        const THREADS: usize = 4;
        if is_s3(&self.path) {
            return self.tokenizer_json().map(drop);
        }
        // A server checks many users' data. On rayon's shared threads, one mount that hung would stop all those checks.
        let threads = rayon::ThreadPoolBuilder::new().num_threads(THREADS).build();
        threads
            .map_err(|error| DataError::io(&self.path)(std::io::Error::other(error)))?
            .install(|| self.verify_all())
    }

    /// The sequence from `position` of one part of a source, which starts again whenever it runs out.
    pub(crate) fn read_stream(
        &self,
        source: usize,
        part: Part,
        mut position: u64,
        seq_len: usize,
    ) -> Result<Sequence, DataError> {
        let (split, mut stored) = (self.split(source), vec![0; seq_len + 1]);
        let mut out = stored.as_mut_slice();
        while !out.is_empty() {
            position %= split.tokens(part);
            let (first, contiguous) = split.locate(part, position);
            let (now, later) = out.split_at_mut(out.len().min(contiguous as usize));
            self.read_array(source, first, now)?;
            position += now.len() as u64;
            out = later;
        }
        Ok(Sequence::new(source, stored, self.vocab(), Vec::new()))
    }

    /// The layout of a source's conversations, which is worked out once.
    pub(crate) fn packed(&self, source: usize, seq_len: usize) -> Result<Arc<PackedSource>, DataError> {
        let mut known = self.packed.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(packed) = known.get(&(source, seq_len)) {
            return Ok(packed.clone());
        }
        let packed = Arc::new(PackedSource::new(self, source, seq_len)?);
        known.insert((source, seq_len), packed.clone());
        Ok(packed)
    }

    /// Fills `entries` from a source's index, from the conversation `first` on, which starts at `first_token`.
    pub(crate) fn read_index(
        &self,
        source: usize,
        first: u64,
        first_token: u64,
        entries: &mut [[u32; 2]],
    ) -> Result<(), DataError> {
        self.read_array(self.manifest.index_array(source), 2 * first, entries.as_flattened_mut())?;
        let source = &self.manifest.sources[source];
        if first_token + entries.iter().map(|&[tokens, _]| u64::from(tokens)).sum::<u64>() > source.tokens {
            let path = self.path.join(Array::index(&source.name).name);
            return Err(DataError::damaged(&path, "counts more tokens than its source has"));
        }
        Ok(())
    }

    /// Fills `out` with stored values from the index `first` on. A source's tokens are the array with its number.
    pub(crate) fn read_array(&self, array: usize, first: u64, out: &mut [u32]) -> Result<(), DataError> {
        match &self.files {
            Files::Local(files) => files[array].read(first, out),
            Files::S3(data) => data.read(array, first, out),
        }
    }

    /// From now on, data on S3 is read through this machine's cache, and copied there. A server never needs that.
    pub(crate) fn start_caching(&self) {
        if let Files::S3(data) = &self.files {
            data.start_caching();
        }
    }

    fn split(&self, source: usize) -> Split {
        Split::of(self.manifest.sources[source].tokens)
    }
}
