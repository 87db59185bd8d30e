//! One source's tokens on disk: `NAME.tokens`, a bare little-endian array, and `NAME.sums`. The index of its
//! conversations is stored in the same way.
//!
//! - `NAME.sums` holds a short checksum of each page, keyed by the hash of the whole file and the
//!   page's place. A page or a checksum from anywhere else fails, yet opening reads nothing.
//! - Every read copies its pages and checks the copy, so a file that changes while a job runs
//!   gives an error, never a wrong token. See journal/decisions/data/checking-token-files.md.
//! - No file is mapped into memory, since whoever cut it short would kill the process.

use std::fs::File;
use std::io::{BufWriter, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rayon::prelude::*;

use crate::encoding::Encoding;
use crate::manifest::Array;
use crate::{DataError, Opener};

pub(crate) const PAGE_BYTES: usize = 4096;
pub(crate) const SUM_BYTES: usize = 8;
/// Bounds the memory that going through a whole file takes.
const PAGES_AT_ONCE: usize = 1 << 12;

#[derive(Debug)]
pub(crate) struct TokenFile {
    tokens: SizedFile,
    sums: SizedFile,
    hash: blake3::Hash,
    encoding: Encoding,
}

impl TokenFile {
    pub fn open(folder: &Path, array: &Array, opener: &Opener) -> Result<Self, DataError> {
        let tokens = SizedFile::open(folder.join(&array.name), array.bytes(), opener)?;
        let sums_bytes = tokens.bytes.div_ceil(PAGE_BYTES) * SUM_BYTES;
        let sums = SizedFile::open(folder.join(&array.sums_name), sums_bytes as u64, opener)?;
        Ok(Self { tokens, sums, hash: array.blake3, encoding: array.encoding })
    }

    /// Writes the checksums of a finished token file.
    pub fn write_sums(folder: &Path, array: &Array) -> Result<(), DataError> {
        let tokens = SizedFile::open(folder.join(&array.name), array.bytes(), &Opener::default())?;
        let path = folder.join(&array.sums_name);
        let mut out = BufWriter::new(File::create(&path).map_err(DataError::io(&path))?);
        tokens.for_each_run(|first_page, pages| {
            let pages = pages.par_chunks(PAGE_BYTES).enumerate();
            let sums: Vec<_> =
                pages.map(|(page, bytes)| page_sum(&array.blake3, first_page + page, bytes)).collect();
            out.write_all(sums.as_flattened()).map_err(DataError::io(&path))
        })?;
        out.flush().map_err(DataError::io(&path))
    }

    /// Fills `out` with the stored values from index `first` on, which must lie inside the file.
    pub fn read(&self, first: u64, mut out: &mut [u32]) -> Result<(), DataError> {
        self.check_sizes()?;
        let width = self.encoding.token_bytes();
        let mut offset = first as usize * width;
        let mut buffer = [0; PAGE_BYTES];
        while !out.is_empty() {
            let bytes = &self.copy_page(offset / PAGE_BYTES, &mut buffer)?[offset % PAGE_BYTES..];
            let (now, later) = out.split_at_mut(out.len().min(bytes.len() / width));
            assert!(!now.is_empty(), "a read ran past the end of a token file");
            if !self.encoding.decode(bytes, now) {
                return Err(DataError::damaged(&self.tokens.path, "holds a token outside the vocabulary"));
            }
            offset += now.len() * width;
            out = later;
        }
        Ok(())
    }

    /// Checks every page, and the whole against its hash.
    pub fn verify(&self) -> Result<(), DataError> {
        self.check_sizes()?;
        let (mut hasher, mut buffer) = (blake3::Hasher::new(), vec![0; PAGES_AT_ONCE * SUM_BYTES]);
        self.tokens.for_each_run(|first_page, pages| {
            hasher.update_rayon(pages);
            let sums = self.sums.read(first_page * SUM_BYTES, &mut buffer)?;
            (pages.par_chunks(PAGE_BYTES).zip(sums.par_chunks(SUM_BYTES)).enumerate())
                .try_for_each(|(page, (bytes, sum))| self.check_page(first_page + page, bytes, sum))
        })?;
        if hasher.finalize() != self.hash {
            return Err(DataError::damaged(&self.tokens.path, "has changed since it was prepared"));
        }
        Ok(())
    }

    /// Turns read-ahead off: a shuffled job wants one page here and one there.
    pub fn expect_scattered_reads(self) -> Self {
        // Only a hint, so a refusal costs nothing but speed.
        let _ = rustix::fs::fadvise(&self.tokens.file, 0, None, rustix::fs::Advice::Random);
        self
    }

    fn check_sizes(&self) -> Result<(), DataError> {
        [&self.tokens, &self.sums].iter().try_for_each(|it| check_size(&it.path, &it.file, it.bytes as u64))
    }

    fn copy_page<'a>(&self, page: usize, buffer: &'a mut [u8; PAGE_BYTES]) -> Result<&'a [u8], DataError> {
        let copy = self.tokens.read(page * PAGE_BYTES, buffer)?;
        self.check_page(page, copy, self.sums.read(page * SUM_BYTES, &mut [0; SUM_BYTES])?)?;
        Ok(copy)
    }

    fn check_page(&self, page: usize, bytes: &[u8], sum: &[u8]) -> Result<(), DataError> {
        if page_sum(&self.hash, page, bytes) == sum {
            return Ok(());
        }
        let problem =
            format!("(or its .sums) has changed since it was prepared, near byte {}", page * PAGE_BYTES);
        Err(DataError::damaged(&self.tokens.path, problem))
    }
}

/// The first of the pages in `tokens`, which start at `first_page`, that does not match its part of `sums`.
pub(crate) fn first_bad_page(
    file_hash: &blake3::Hash,
    first_page: u64,
    tokens: &[u8],
    sums: &[u8],
) -> Option<u64> {
    let mut sums = sums.chunks(SUM_BYTES);
    let mut pages = (first_page..).zip(tokens.chunks(PAGE_BYTES));
    let bad = pages.find(|(page, bytes)| sums.next() != Some(&page_sum(file_hash, *page as usize, bytes)));
    bad.map(|(page, _)| page)
}

fn page_sum(file_hash: &blake3::Hash, page: usize, bytes: &[u8]) -> [u8; SUM_BYTES] {
    let mut key = *file_hash.as_bytes();
    key[..8].copy_from_slice(&(page as u64).to_le_bytes());
    *blake3::keyed_hash(&key, bytes).as_bytes().first_chunk().expect("a hash is longer than a checksum")
}

#[derive(Debug)]
struct SizedFile {
    path: PathBuf,
    file: File,
    bytes: usize,
}

impl SizedFile {
    fn open(path: PathBuf, bytes: u64, opener: &Opener) -> Result<Self, DataError> {
        let file = opener.open(&path).map_err(|error| match error.kind() {
            ErrorKind::NotFound => DataError::damaged(&path, "is missing"),
            _ => DataError::io(&path)(error),
        })?;
        check_size(&path, &file, bytes)?;
        Ok(Self { path, file, bytes: bytes as usize })
    }

    /// Fills as much of `buffer` as the file has from `offset` on.
    fn read<'a>(&self, offset: usize, buffer: &'a mut [u8]) -> Result<&'a [u8], DataError> {
        let length = buffer.len().min(self.bytes - offset);
        let copy = &mut buffer[..length];
        self.file.read_exact_at(copy, offset as u64).map_err(|error| match error.kind() {
            ErrorKind::UnexpectedEof => DataError::damaged(&self.path, "was cut short while it was read"),
            _ => DataError::io(&self.path)(error),
        })?;
        Ok(copy)
    }

    /// Gives `visit` all of the file in runs of pages, each with the number of its first.
    fn for_each_run(
        &self,
        mut visit: impl FnMut(usize, &[u8]) -> Result<(), DataError>,
    ) -> Result<(), DataError> {
        let mut buffer = vec![0; self.bytes.min(PAGES_AT_ONCE * PAGE_BYTES)];
        (0..self.bytes.div_ceil(PAGE_BYTES))
            .step_by(PAGES_AT_ONCE)
            .try_for_each(|first_page| visit(first_page, self.read(first_page * PAGE_BYTES, &mut buffer)?))
    }
}

fn check_size(path: &Path, file: &File, expected_bytes: u64) -> Result<(), DataError> {
    let bytes = file.metadata().map_err(DataError::io(path))?.len();
    if bytes == expected_bytes {
        return Ok(());
    }
    Err(DataError::damaged(path, format!("has {bytes} bytes, and was prepared with {expected_bytes}")))
}
