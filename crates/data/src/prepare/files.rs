//! One input file, on this machine or on S3: its format, and how it is opened.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::PathBuf;

use bytes::Bytes;
use parquet::file::reader::{ChunkReader, Length};

use crate::DataError;
use crate::s3::Object;

/// Hears how many more bytes of input files have been read.
pub(super) type OnRead<'a> = &'a (dyn Fn(u64) + Sync);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    Text,
    Jsonl,
    Parquet,
}

#[derive(Clone, Debug)]
pub(super) struct InputFile {
    pub path: PathBuf,
    pub bytes: u64,
    object: Option<Object>,
}

impl InputFile {
    pub fn local(path: PathBuf) -> Result<Self, DataError> {
        Ok(Self { bytes: path.metadata().map_err(DataError::io(&path))?.len(), path, object: None })
    }

    pub fn on_s3(object: Object) -> Self {
        Self { path: object.url(), bytes: object.bytes(), object: Some(object) }
    }

    pub fn format(&self) -> Format {
        let name = self.path.to_string_lossy().to_lowercase();
        let inner = name.trim_end_matches(".gz").trim_end_matches(".zst");
        // Corpora such as C4 ship JSON lines as `.json.gz`, while a plain `.json` is usually one document.
        let compressed_json = inner != name && inner.ends_with(".json");
        if name.ends_with(".parquet") {
            Format::Parquet
        } else if inner.ends_with(".jsonl") || inner.ends_with(".ndjson") || compressed_json {
            Format::Jsonl
        } else {
            Format::Text
        }
    }

    fn extension(&self) -> Option<String> {
        self.path.extension().map(|extension| extension.to_string_lossy().to_lowercase())
    }

    /// Whether a sound file of its kind has some bytes even if it holds nothing.
    pub fn has_header(&self) -> bool {
        matches!(self.extension().as_deref(), Some("gz" | "zst" | "parquet"))
    }

    /// The file's bytes, decompressed.
    pub fn open<'a>(&self, on_read: OnRead<'a>) -> io::Result<Box<dyn Read + Send + 'a>> {
        let file = Reporting { file: self.open_at(0)?, on_read };
        Ok(match self.extension().as_deref() {
            Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
            Some("zst") => Box::new(zstd::Decoder::new(file)?),
            _ => Box::new(file),
        })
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

    pub fn unreadable(&self, error: impl std::fmt::Display) -> DataError {
        let remedy =
            if self.object.is_some() { "repair it, or try again" } else { "repair it, or move it away" };
        DataError::bad_input(&self.path, format!("cannot be read ({error}); {remedy}"))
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
