//! The folder that `model.code` names, in the form in which it is uploaded and stored.
//!
//! Invariants, which hold for a value that arrived through serde too:
//! - It holds regular files only, with relative paths that stay inside the folder. There are no links, modes or dates.
//! - Its size is bounded, both compressed and unpacked.
//! - The digest is computed here from the paths and contents, and is never taken on trust.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use base64::{Engine, prelude::BASE64_STANDARD};
use bytesize::ByteSize;
use flate2::{Compression, read::DeflateDecoder, write::DeflateEncoder};
use serde::{Deserialize, Serialize};
use walkdir::{DirEntry, WalkDir};

/// In base64 this is 1 MiB, which fits in one request to etcd.
const COMPRESSED_BYTES_MAX: usize = 768 << 10;
const UNPACKED_BYTES_MAX: usize = 8 << 20;
/// Each file takes a descriptor while a sandbox starts.
const FILES_MAX: usize = 256;
const PATH_BYTES_MAX: usize = 200;
/// A subfolder with one of these is a virtual environment, prepared data or a local cluster.
const MARKS_OF_OTHER_FOLDERS: [&str; 3] = ["pyvenv.cfg", "dataset.json", "control/layout.json"];

/// The contents of each file, by its path.
pub type Files = BTreeMap<String, Vec<u8>>;

/// A job's code. Cheap to clone.
#[derive(Clone, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Code {
    compressed: Arc<[u8]>,
    digest: blake3::Hash,
}

/// Why a folder or an upload cannot be a job's code.
#[derive(Debug, thiserror::Error)]
pub enum CodeError {
    /// The folder, or something in it, cannot be read.
    #[error("cannot read {}: {}", .0.display(), .1)]
    Unreadable(PathBuf, std::io::Error),
    /// It holds a link, a socket or the like.
    #[error("{} is not a regular file; copy what it refers to into the folder, or remove it", .0.display())]
    NotRegular(PathBuf),
    /// A path is not a plain relative one.
    #[error("the path {0:?} is too long, is not UTF-8 or leaves the folder; rename that file")]
    BadPath(String),
    /// It passes a limit.
    #[error(
        "the folder may hold {FILES_MAX} files and {}, or {} once compressed; keep only the model's source in it",
        ByteSize(UNPACKED_BYTES_MAX as u64),
        ByteSize(COMPRESSED_BYTES_MAX as u64)
    )]
    TooLarge,
    /// These bytes were not made by [`Code::pack`].
    #[error("the uploaded code is damaged; submit the job with `trimtab submit`")]
    Damaged,
}

impl Code {
    /// Reads `folder`, except for hidden files, Python's caches, and subfolders that are clearly not source.
    pub fn pack(folder: &Path) -> Result<Self, CodeError> {
        let (mut files, mut room_bytes) = (Files::new(), UNPACKED_BYTES_MAX);
        for entry in WalkDir::new(folder).min_depth(1).into_iter().filter_entry(is_source) {
            let entry = entry.map_err(|error| {
                let path = error.path().unwrap_or(folder).to_owned();
                CodeError::Unreadable(path, error.into_io_error().unwrap_or(std::io::ErrorKind::Other.into()))
            })?;
            if entry.file_type().is_dir() {
                continue;
            } else if !entry.file_type().is_file() {
                return Err(CodeError::NotRegular(entry.into_path()));
            }
            let mut bytes = Vec::new();
            std::fs::File::open(entry.path())
                .and_then(|file| file.take(room_bytes as u64 + 1).read_to_end(&mut bytes))
                .map_err(|error| CodeError::Unreadable(entry.path().to_owned(), error))?;
            let left_bytes = room_bytes.checked_sub(bytes.len()).filter(|_| files.len() < FILES_MAX);
            room_bytes = left_bytes.ok_or(CodeError::TooLarge)?;
            let path = entry.path().strip_prefix(folder).expect("the walk stays in the folder");
            let path = path.to_str().ok_or_else(|| CodeError::BadPath(path.display().to_string()))?;
            files.insert(path.to_owned(), bytes);
        }
        Self::from_files(&files)
    }

    /// The code that consists of these files.
    pub fn from_files(files: &BTreeMap<String, Vec<u8>>) -> Result<Self, CodeError> {
        Self::from_compressed(compress(&encode(files)))
    }

    fn from_compressed(compressed: Vec<u8>) -> Result<Self, CodeError> {
        let digest = blake3::hash(&encode(&decompress(&compressed)?));
        Ok(Self { compressed: compressed.into(), digest })
    }

    /// Covers every path and every byte. It does not depend on how they were compressed.
    pub fn digest(&self) -> blake3::Hash {
        self.digest
    }

    /// Its length as text.
    pub fn encoded_bytes(&self) -> usize {
        self.compressed.len().div_ceil(3) * 4
    }

    /// The contents of each file, by its path.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        decompress(&self.compressed).expect("it was checked when it was made")
    }

    /// Writes the files into `folder`, and replaces none that is there.
    pub fn unpack(&self, folder: &Path) -> std::io::Result<()> {
        write_files(&self.files(), folder)
    }
}

/// Writes `files` into `folder`.
pub fn write_files(files: &Files, folder: &Path) -> std::io::Result<()> {
    std::fs::create_dir_all(folder)?;
    files.iter().try_for_each(|(path, bytes)| {
        let path = folder.join(path);
        std::fs::create_dir_all(path.parent().unwrap_or(folder))?;
        std::fs::File::create_new(path)?.write_all(bytes)
    })
}

fn is_source(entry: &DirEntry) -> bool {
    let name = entry.file_name().as_encoded_bytes();
    let is_other_folder = || MARKS_OF_OTHER_FOLDERS.iter().any(|mark| entry.path().join(mark).exists());
    !name.starts_with(b".") && name != b"__pycache__" && !is_other_folder()
}

fn encode(files: &Files) -> Vec<u8> {
    postcard::to_stdvec(files).expect("plain data always encodes")
}

fn compress(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = DeflateEncoder::new(Vec::new(), Compression::default());
    encoder.write_all(bytes).and_then(|()| encoder.finish()).expect("writing to memory cannot fail")
}

fn decompress(compressed: &[u8]) -> Result<Files, CodeError> {
    let mut bytes = Vec::new();
    let mut decoder = DeflateDecoder::new(compressed).take(UNPACKED_BYTES_MAX as u64 + 1);
    decoder.read_to_end(&mut bytes).map_err(|_| CodeError::Damaged)?;
    // The encoding begins with the number of files.
    let (count, _) = postcard::take_from_bytes::<usize>(&bytes).map_err(|_| CodeError::Damaged)?;
    if compressed.len() > COMPRESSED_BYTES_MAX || bytes.len() > UNPACKED_BYTES_MAX || count > FILES_MAX {
        return Err(CodeError::TooLarge);
    }
    let files: Files = postcard::from_bytes(&bytes).map_err(|_| CodeError::Damaged)?;
    let is_plain = |path: &String| {
        path.len() <= PATH_BYTES_MAX
            && path
                .split('/')
                .all(|part| !matches!(part, "" | "." | "..") && !part.contains(char::is_control))
            && path.match_indices('/').all(|(end, _)| !files.contains_key(&path[..end]))
    };
    match files.keys().find(|path| !is_plain(path)) {
        Some(path) => Err(CodeError::BadPath(path.chars().take(PATH_BYTES_MAX).collect())),
        None => Ok(files),
    }
}

impl PartialEq for Code {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest
    }
}

/// The source stays out of logs.
impl std::fmt::Debug for Code {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "Code({:.12})", self.digest.to_hex())
    }
}

impl From<Code> for String {
    fn from(code: Code) -> Self {
        BASE64_STANDARD.encode(code.compressed)
    }
}

impl TryFrom<String> for Code {
    type Error = CodeError;

    fn try_from(text: String) -> Result<Self, CodeError> {
        Self::from_compressed(BASE64_STANDARD.decode(text).map_err(|_| CodeError::Damaged)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn files(paths: &[&str]) -> Files {
        paths.iter().map(|path| (path.to_string(), path.as_bytes().to_vec())).collect()
    }

    fn upload(files: &Files) -> Result<Code, CodeError> {
        BASE64_STANDARD.encode(compress(&encode(files))).try_into()
    }

    #[test]
    fn a_folder_is_packed_without_what_is_not_source() {
        let (folder, source) = (tempfile::tempdir().unwrap(), files(&["model.py", "layers/norm.py"]));
        write_files(&source, folder.path()).unwrap();
        let rest = [".env", ".git/config", "__pycache__/a.pyc", "venv/pyvenv.cfg", "run/control/layout.json"];
        write_files(&files(&rest), folder.path()).unwrap();
        let code = Code::pack(folder.path()).unwrap();
        assert_eq!(Code::try_from(String::from(code.clone())).unwrap().files(), source);

        std::fs::write(folder.path().join("layers/norm.py"), "changed").unwrap();
        assert_ne!(Code::pack(folder.path()).unwrap(), code);
        std::os::unix::fs::symlink("/etc/passwd", folder.path().join("link")).unwrap();
        assert!(matches!(Code::pack(folder.path()), Err(CodeError::NotRegular(_))));
    }

    #[test]
    fn the_digest_never_changes() {
        let code = Code::from_files(&files(&["a"])).unwrap();
        assert_eq!(code.digest(), blake3::hash(b"\x01\x01a\x01a"), "this would strand every saved job");
    }

    #[test]
    fn an_upload_cannot_name_anything_outside_its_folder() {
        for paths in [&["../a"][..], &["/etc/a"], &["a/../../b"], &[""], &["a\0b"], &["a/"], &["a", "a/b"]] {
            assert!(matches!(upload(&files(paths)), Err(CodeError::BadPath(_))), "{paths:?}");
        }
    }

    #[test]
    fn an_upload_is_bounded_before_and_after_it_is_unpacked() {
        let mut noise = vec![0; COMPRESSED_BYTES_MAX];
        blake3::Hasher::new().finalize_xof().fill(&mut noise);
        let many = (0..=FILES_MAX).map(|index| (index.to_string(), Vec::new())).collect();
        let one = |bytes| Files::from([("a".into(), bytes)]);
        for files in [one(noise), one(vec![0; 4 * UNPACKED_BYTES_MAX]), many] {
            assert!(matches!(upload(&files), Err(CodeError::TooLarge)));
        }
    }
}
