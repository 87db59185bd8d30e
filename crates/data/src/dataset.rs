//! A prepared folder, open for reading. Opening costs a few system calls a source, whatever its size.

use std::fs;
use std::path::{Path, PathBuf};

use crate::DataError;
use crate::manifest::{Manifest, TOKENIZER_FILE};
use crate::split::{Part, Split};
use crate::token_file::TokenFile;

/// A data set. Sources are numbered in the order of their names.
#[derive(Debug)]
pub struct Dataset {
    path: PathBuf,
    manifest: Manifest,
    digest: blake3::Hash,
    files: Vec<TokenFile>,
}

impl Dataset {
    /// Opens a folder and checks the size of every file. Contents are checked as they are read.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, DataError> {
        let manifest = Manifest::read(path.as_ref())?;
        let path = fs::canonicalize(&path).map_err(DataError::io(path.as_ref()))?;
        let open =
            |source| TokenFile::open(&path, source, manifest.vocab).map(TokenFile::expect_scattered_reads);
        let files = manifest.sources.iter().map(open).collect::<Result<_, _>>()?;
        Ok(Self { path, digest: manifest.digest(), manifest, files })
    }

    /// The folder, as an absolute path without links.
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

    /// How many tokens of a source are trained on.
    pub fn train_tokens(&self, source: usize) -> u64 {
        self.split(source).tokens(Part::Train)
    }

    /// How many tokens of a source are held out.
    pub fn heldout_tokens(&self, source: usize) -> u64 {
        self.split(source).tokens(Part::Heldout)
    }

    /// The tokenizer's file, checked against the digest.
    pub fn tokenizer_json(&self) -> Result<Vec<u8>, DataError> {
        let path = self.path.join(TOKENIZER_FILE);
        let bytes = fs::read(&path)
            .map_err(|error| DataError::damaged(&path, format!("cannot be read ({error})")))?;
        if blake3::hash(&bytes) != self.manifest.tokenizer_blake3 {
            return Err(DataError::damaged(&path, "has changed since it was prepared"));
        }
        Ok(bytes)
    }

    /// Reads the whole data set, on all cores, and checks it against the digest.
    pub fn verify_all(&self) -> Result<(), DataError> {
        self.tokenizer_json()?;
        self.files.iter().try_for_each(TokenFile::verify)
    }

    /// Fills `out` from `position` of one part of a source, starting again whenever it runs out.
    pub(crate) fn read(
        &self,
        source: usize,
        part: Part,
        mut position: u64,
        mut out: &mut [u32],
    ) -> Result<(), DataError> {
        let split = self.split(source);
        while !out.is_empty() {
            position %= split.tokens(part);
            let (first, contiguous) = split.locate(part, position);
            let (now, later) = out.split_at_mut(out.len().min(contiguous as usize));
            self.files[source].read(first, now)?;
            position += now.len() as u64;
            out = later;
        }
        Ok(())
    }

    fn split(&self, source: usize) -> Split {
        Split::of(self.manifest.sources[source].tokens)
    }
}
