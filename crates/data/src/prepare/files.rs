//! One input file, on this machine or on S3: its format, and how it is opened.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use parquet::file::reader::{ChunkReader, Length};

use crate::s3::Object;
use crate::{DataError, decoded};

/// As `zstd --long=31` needs. Only a file that was compressed so takes that much memory.
const ZSTD_WINDOW_LOG_MAX: u32 = 31;

/// Hears how many more bytes of input files have been read.
pub(super) type OnRead<'a> = &'a (dyn Fn(u64) + Sync);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    Text,
    Jsonl,
    /// An array of records, or records of several lines each.
    Json,
    /// CSV or TSV, with this delimiter.
    Table(u8),
    Parquet,
}

#[derive(Clone, Debug)]
pub(super) struct InputFile {
    pub path: PathBuf,
    pub bytes: u64,
    /// What its name says, until it has been [sniffed](super::sniff).
    pub format: Format,
    /// Changes whenever its contents do.
    pub version: String,
    pub object: Option<Object>,
}

impl InputFile {
    pub fn local(path: PathBuf) -> Result<Self, DataError> {
        let file = path.metadata().map_err(DataError::io(&path))?;
        let version = format!("{} {}.{}", file.ino(), file.ctime(), file.ctime_nsec());
        Ok(Self::new(path, file.len(), version, None))
    }

    pub fn on_s3(object: Object) -> Self {
        Self::new(object.url(), object.bytes(), object.version(), Some(object))
    }

    fn new(path: PathBuf, bytes: u64, version: String, object: Option<Object>) -> Self {
        let file = Self { path, bytes, format: Format::Text, version, object };
        let (suffix, is_compressed) = file.suffix();
        match suffix.as_str() {
            "parquet" if !is_compressed => Self { format: Format::Parquet, ..file },
            "jsonl" | "ndjson" => Self { format: Format::Jsonl, ..file },
            _ => file,
        }
    }

    /// In lower case.
    pub fn extension(&self) -> String {
        lower_case_extension(&self.path)
    }

    /// The extension before that of its compression, and whether it is compressed.
    pub fn suffix(&self) -> (String, bool) {
        match self.extension().as_str() {
            "gz" | "zst" | "zstd" => (lower_case_extension(&self.path.with_extension("")), true),
            other => (other.into(), false),
        }
    }

    /// Whether a sound file of its kind has some bytes even if it holds nothing.
    pub fn has_header(&self) -> bool {
        self.format == Format::Parquet || self.suffix().1
    }

    /// The file's text, decompressed and [`decoded`].
    pub fn open<'a>(&self, on_read: OnRead<'a>) -> io::Result<impl Read + Send + use<'a>> {
        let file = Reporting { file: self.open_at(0)?, on_read };
        let bytes: Box<dyn Read + Send> = match self.extension().as_str() {
            "gz" => Box::new(flate2::read::MultiGzDecoder::new(file)),
            "zst" | "zstd" => {
                let mut decoder = zstd::Decoder::new(file)?;
                decoder.window_log_max(ZSTD_WINDOW_LOG_MAX)?;
                Box::new(decoder)
            }
            _ => Box::new(file),
        };
        Ok(decoded(bytes))
    }

    /// The file's bytes from `position` on, as they are stored.
    pub fn open_at(&self, position: u64) -> io::Result<Box<dyn Read + Send>> {
        if let Some(object) = &self.object {
            return Ok(Box::new(object.stream_from(position)));
        }
        let mut file = File::open(&self.path)?;
        file.seek(SeekFrom::Start(position))?;
        Ok(Box::new(BufReader::new(file)))
    }

    /// Whether its stored bytes begin so.
    pub fn starts_with(&self, magic: &[u8]) -> Result<bool, DataError> {
        let mut start = Vec::new();
        let read = self.open_at(0).and_then(|reader| reader.take(magic.len() as u64).read_to_end(&mut start));
        read.map(|_| start == magic).map_err(|error| self.unreadable(error))
    }

    pub fn unreadable(&self, error: impl std::fmt::Display) -> DataError {
        let remedy =
            if self.object.is_some() { "repair it, or try again" } else { "repair it, or move it away" };
        DataError::Unreadable { path: self.path.clone(), problem: error.to_string(), remedy }
    }
}

fn lower_case_extension(path: &Path) -> String {
    let extension = path.extension().unwrap_or_default().to_string_lossy().to_lowercase();
    // Beam and TensorFlow put a shard's number after it.
    match Vec::from_iter(extension.split('-'))[..] {
        [kind, shard, "of", shards] if [shard, shards].iter().all(|it| it.parse::<u32>().is_ok()) => {
            kind.into()
        }
        _ => extension,
    }
}

impl Length for InputFile {
    fn len(&self) -> u64 {
        self.bytes
    }
}

/// Lets Parquet fetch only the columns that are used.
impl ChunkReader for InputFile {
    type T = Box<dyn Read + Send>;

    fn get_read(&self, start: u64) -> parquet::errors::Result<Self::T> {
        Ok(self.open_at(start)?)
    }

    fn get_bytes(&self, start: u64, length: usize) -> parquet::errors::Result<Bytes> {
        match &self.object {
            Some(object) => Ok(object.read(start..start + length as u64)?),
            None => File::open(&self.path)?.get_bytes(start, length),
        }
    }
}

struct Reporting<'a> {
    file: Box<dyn Read + Send>,
    on_read: OnRead<'a>,
}

impl Read for Reporting<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|bytes| (self.on_read)(*bytes as u64))
    }
}
