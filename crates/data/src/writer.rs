//! Writes a data set from tokens.
//!
//! - An interrupted writer leaves nothing that opens.
//! - An existing data set is never replaced, because jobs may be reading it. Writing the same one
//!   again succeeds, so set-up scripts can be rerun, and records what an earlier release left out of its manifest.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};

use trimtab_numerics::Random;

use crate::encoding::{self, Encoding};
use crate::manifest::{
    self, Array, IndexEntry, MANIFEST_FILE, Manifest, PREPARER, SOURCE_TOKENS_MIN, SourceEntry,
    TOKENIZER_FILE, VOCAB_MAX,
};
use crate::packing::index_entry;
use crate::token_file::TokenFile;
use crate::{DataError, Dataset, SpecialTokens, StagedFolder};

/// Hashing and writing are slow for pieces as short as a conversation.
const WRITTEN_BYTES_MIN: usize = 1 << 18;
const COPIED_VALUES: usize = 1 << 22;

/// A data set being written, one source at a time.
#[derive(Debug)]
pub struct DatasetWriter {
    out: PathBuf,
    staging: StagedFolder,
    manifest: Manifest,
}

impl DatasetWriter {
    /// Starts a data set that will appear at `out`.
    pub fn create(out: &Path, vocab: usize, tokenizer_json: &[u8]) -> Result<Self, DataError> {
        if !(1..=VOCAB_MAX).contains(&vocab) {
            return Err(DataError::invalid("--vocab", format!("is {vocab}; use at most {VOCAB_MAX} tokens")));
        }
        let is_prepared = out.join(MANIFEST_FILE).exists();
        let staging =
            if is_prepared { StagedFolder::create_beside_contents(out) } else { StagedFolder::create(out) }?;
        write(&staging.path().join(TOKENIZER_FILE), tokenizer_json)?;
        let tokenizer_blake3 = blake3::hash(tokenizer_json);
        let manifest = Manifest {
            format: 1,
            vocab,
            tokenizer_blake3,
            sources: Vec::new(),
            special_tokens: SpecialTokens::default(),
            named_tokens: None,
            has_exact_scores: false,
        };
        Ok(Self { out: out.to_owned(), staging, manifest })
    }

    /// Names the tokens that have a special meaning.
    pub fn set_special_tokens(&mut self, special_tokens: SpecialTokens) {
        self.manifest.special_tokens = special_tokens;
    }

    /// Records every token that the tokenizer names, for exports and for sources that are added later.
    pub fn set_named_tokens(&mut self, named_tokens: Option<BTreeMap<String, String>>) {
        self.manifest.named_tokens = named_tokens;
    }

    /// Records that the scores of its Unigram tokenizer were read exactly.
    pub fn note_exact_scores(&mut self) {
        self.manifest.has_exact_scores = true;
    }

    /// Adds a source whose tokens are `runs`, end to end. One run is in memory at a time.
    pub fn add_source(
        &mut self,
        name: &str,
        runs: impl IntoIterator<Item = Result<Vec<u32>, DataError>>,
    ) -> Result<(), DataError> {
        let mut tokens = self.begin_source(name, false)?;
        runs.into_iter().try_for_each(|run| tokens.append(&run?))?;
        self.end_source(name, tokens, None)
    }

    /// Adds a source of conversations, in which each token comes with whether the model learns to predict it.
    pub fn add_conversations(
        &mut self,
        name: &str,
        conversations: impl IntoIterator<Item = Result<Vec<(u32, bool)>, DataError>>,
    ) -> Result<(), DataError> {
        let mut tokens = self.begin_source(name, true)?;
        let mut index = ArrayWriter::create(self.staging.path(), Array::index(name))?;
        let store = |&(token, is_target): &_| encoding::stored(token, is_target, self.manifest.vocab);
        let mut has_target = false;
        for conversation in conversations {
            let conversation = conversation?;
            has_target |= conversation.iter().any(|(_, is_target)| *is_target);
            tokens.append(&Vec::from_iter(conversation.iter().map(store)))?;
            index.append(&index_entry(&conversation))?;
        }
        let Array { values, blake3, .. } = index.finish()?;
        self.end_source(name, tokens, Some(IndexEntry { conversations: values / 2, blake3 }))?;
        let problem = "has nothing to learn from; check that its answers have the role \"assistant\"";
        has_target.then_some(()).ok_or_else(|| DataError::invalid(format!("--source {name}"), problem))
    }

    /// Records that the documents of the source that was added last do not all end with the end-of-text token.
    pub fn note_unmarked_ends(&mut self) {
        self.manifest.sources.last_mut().into_iter().for_each(|it| it.has_unmarked_ends = true);
    }

    /// Adds every source of `old`, which has this one's tokenizer. Its files are linked if they can be, and else copied.
    pub fn add_sources_of(&mut self, old: &Dataset) -> Result<(), DataError> {
        let folder = self.staging.path();
        for (number, array) in old.manifest().arrays().into_iter().enumerate() {
            let link =
                |name: &String| fs::hard_link(old.path().join(name).canonicalize()?, folder.join(name));
            if link(&array.name).is_err() {
                let mut copy = ArrayWriter::create(folder, Array { values: 0, ..array.clone() })?;
                for first in (0..array.values).step_by(COPIED_VALUES) {
                    let mut values = vec![0; COPIED_VALUES.min((array.values - first) as usize)];
                    old.read_array(number, first, &mut values)?;
                    copy.append(&values)?;
                }
                if copy.finish()?.blake3 != array.blake3 {
                    return Err(DataError::damaged(
                        &old.path().join(array.name),
                        "has changed since it was prepared",
                    ));
                }
            } else if link(&array.sums_name).is_err() {
                TokenFile::write_sums(folder, &array)?;
            }
        }
        self.manifest.has_exact_scores |= old.manifest().has_exact_scores;
        self.manifest.sources.extend(old.manifest().sources.iter().cloned());
        Ok(())
    }

    fn begin_source(&self, name: &str, loss_mask: bool) -> Result<ArrayWriter, DataError> {
        check_names(self.manifest.sources.iter().map(|source| source.name.as_str()).chain([name]))?;
        ArrayWriter::create(
            self.staging.path(),
            Array::tokens(name, Encoding::new(self.manifest.vocab, loss_mask)),
        )
    }

    fn end_source(
        &mut self,
        name: &str,
        tokens: ArrayWriter,
        index: Option<IndexEntry>,
    ) -> Result<(), DataError> {
        let Array { values: tokens, blake3, .. } = tokens.finish()?;
        if tokens < SOURCE_TOKENS_MIN {
            let problem =
                format!("has {tokens} tokens; give it at least {SOURCE_TOKENS_MIN}, or leave it out");
            return Err(DataError::invalid(format!("--source {name}"), problem));
        }
        let (name, loss_mask) = (name.to_owned(), index.is_some());
        self.manifest.sources.push(SourceEntry {
            name,
            tokens,
            blake3,
            loss_mask,
            index,
            preparer: Some(PREPARER),
            has_unmarked_ends: false,
        });
        Ok(())
    }

    /// Puts the data set in place, and opens it.
    pub fn finish(mut self) -> Result<Dataset, DataError> {
        check_names(self.manifest.sources.iter().map(|source| source.name.as_str()))?;
        self.manifest.sources.sort_by(|a, b| a.name.cmp(&b.name));
        self.manifest.format = self.manifest.oldest_format();
        write(&self.staging.path().join(MANIFEST_FILE), self.manifest.to_json().as_bytes())?;
        if self.out.join(MANIFEST_FILE).exists() {
            let same = |old: &Dataset| old.is_whole_copy_of(&self.manifest).unwrap_or(false);
            let old = Dataset::open(&self.out).ok().filter(same).ok_or_else(|| holds_another(&self.out))?;
            if old.lacks_records_of(&self.manifest) {
                self.staging.replace_only(MANIFEST_FILE)?;
            }
        } else {
            self.staging.finish(MANIFEST_FILE)?;
        }
        Dataset::open(&self.out)
    }
}

struct ArrayWriter {
    folder: PathBuf,
    array: Array,
    file: File,
    hasher: blake3::Hasher,
    unwritten: Vec<u8>,
}

impl ArrayWriter {
    fn create(folder: &Path, array: Array) -> Result<Self, DataError> {
        let path = folder.join(&array.name);
        let file = File::create(&path).map_err(DataError::io(&path))?;
        Ok(Self {
            folder: folder.to_owned(),
            array,
            file,
            hasher: blake3::Hasher::new(),
            unwritten: Vec::new(),
        })
    }

    fn append(&mut self, values: &[u32]) -> Result<(), DataError> {
        self.array.encoding.encode(values, &mut self.unwritten);
        self.array.values += values.len() as u64;
        if self.unwritten.len() < WRITTEN_BYTES_MIN { Ok(()) } else { self.flush() }
    }

    fn flush(&mut self) -> Result<(), DataError> {
        self.hasher.update(&self.unwritten);
        self.file.write_all(&self.unwritten).map_err(DataError::io(&self.folder.join(&self.array.name)))?;
        self.unwritten.clear();
        Ok(())
    }

    fn finish(mut self) -> Result<Array, DataError> {
        self.flush()?;
        self.array.blake3 = self.hasher.finalize();
        TokenFile::write_sums(&self.folder, &self.array).map(|()| self.array)
    }
}

pub(crate) fn holds_another(out: &Path) -> DataError {
    DataError::bad_input(
        out,
        "holds a different or damaged data set; delete it, or choose another folder, which gets its sources with --from",
    )
}

/// Checks the names of a data set's sources.
pub(crate) fn check_names<'a>(names: impl IntoIterator<Item = &'a str>) -> Result<(), DataError> {
    let mut seen = std::collections::BTreeSet::new();
    for name in names {
        let refuse = |problem| Err(DataError::invalid(format!("--source {name}"), problem));
        if !manifest::is_source_name(name) {
            return refuse("needs a name of 1 to 64 letters, digits, `-` and `_`");
        }
        if !seen.insert(name) {
            return refuse("is given twice; give each source its own name");
        }
    }
    if !(1..=manifest::SOURCES_MAX).contains(&seen.len()) {
        return Err(DataError::invalid(
            "--source",
            format!("must be given 1 to {} times", manifest::SOURCES_MAX),
        ));
    }
    Ok(())
}

/// Writes a made-up data set for tests and simulations, with the given number of tokens a source.
///
/// Each source has a skewed vocabulary of its own, and half of its tokens follow from the one
/// before, so routers see imbalance and loss can fall. It has no real tokenizer.
pub fn write_synthetic(out: &Path, vocab: usize, sources: &[(&str, usize)]) -> Result<Dataset, DataError> {
    let mut writer = DatasetWriter::create(out, vocab, b"{}")?;
    for (source, (name, tokens)) in (0..).zip(sources) {
        let run = (0..*tokens as u64).scan(0, |previous, index| {
            let bits = Random::new(source, "synthetic").bits(index);
            let skewed = (bits >> 32) % ((bits >> 8) % vocab as u64 + 1) + source * vocab as u64 / 3;
            *previous = if bits.is_multiple_of(2) { *previous * 5 + 1 } else { skewed } % vocab as u64;
            Some(*previous as u32)
        });
        writer.add_source(name, [Ok(run.collect())])?;
    }
    writer.finish()
}

fn write(path: &Path, bytes: &[u8]) -> Result<(), DataError> {
    fs::write(path, bytes).map_err(DataError::io(path))
}
