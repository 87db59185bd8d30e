//! The files of a prepared data set on S3, read through this machine's cache.
//!
//! A read takes its pages from the cache if they match their checksums, and otherwise fetches just those pages. So
//! training starts at once, whatever the size of the data. Meanwhile, one thread on each machine
//! copies the rest, after which the server is not needed.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path as Key;

use super::bucket::Bucket;
use super::cache::CacheEntry;
use crate::DataError;
use crate::manifest::{Array, MANIFEST_BYTES_MAX, MANIFEST_FILE, Manifest, check_tokenizer_size};
use crate::token_file::{PAGE_BYTES, SUM_BYTES, first_bad_page};

/// After this a host gives up its part in the job, which then says why it waits and tries again later.
const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// 4 MiB, which is large enough to hide a request's latency and arrives within the time limit at 2 Mbit/s.
const BLOCK_PAGES: u64 = 1024;
/// A mistaken path may name a whole corpus. Files that lie beyond so many objects are asked for one by one.
const LISTED_MAX: usize = 10_000;
const PREFETCH_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Holds the number of blocks that have been copied, and is locked by the process that copies.
const PROGRESS_FILE: &str = "prefetched";

#[derive(Debug)]
pub(crate) struct S3Dataset {
    bucket: Bucket,
    prefix: Key,
    manifest: Manifest,
    arrays: Vec<Array>,
    cache: Option<CacheEntry>,
    /// The cached values and sums of each array. Opened only for batches, since a server needs no tokens.
    cached_files: OnceLock<Option<Vec<[File; 2]>>>,
}

impl S3Dataset {
    /// Asks the server what is at `url`, and checks the size of every file. Its reads are at least as patient.
    pub fn open(url: &Path, retry_timeout: Duration) -> Result<Self, DataError> {
        let (bucket, prefix) = Bucket::at(url, retry_timeout)?;
        let objects = bucket.list_first(&prefix, LISTED_MAX)?;
        let size_of = |name: &str| {
            let key = prefix.clone().join(name);
            let bytes = match objects.iter().find(|object| object.location == key) {
                None if objects.len() == LISTED_MAX => bucket.head(&key)?.map(|object| object.size),
                listed => listed.map(|object| object.size),
            };
            Ok::<_, DataError>((bytes, key))
        };
        let (Some(bytes @ 1..), key) = size_of(MANIFEST_FILE)? else {
            return Err(DataError::NotPrepared(url.to_owned()));
        };
        let read = |bytes: u64| {
            let [json] = bucket.read([(&key, 0..bytes.min(MANIFEST_BYTES_MAX))])?;
            Manifest::parse(&json, &bucket.url(&key))
        };
        let manifest = match read(bytes) {
            // It may have been written again since it was listed.
            Err(DataError::Damaged { .. }) => read(bucket.head(&key)?.map_or(bytes, |object| object.size)),
            read => read,
        };
        let data = Self::with_manifest(url, manifest?, retry_timeout.max(READ_RETRY_TIMEOUT))?;
        let json = data.manifest.to_json();
        for name in [MANIFEST_FILE, &own_manifest_name(url)] {
            if data.cached_small_file(name, blake3::hash(json.as_bytes())).is_none() {
                data.cache_small_file(name, json.as_bytes());
            }
        }
        for (name, expected_bytes) in data.file_sizes() {
            let (bytes, key) = size_of(&name)?;
            let problem = match bytes {
                Some(bytes) if bytes == expected_bytes => continue,
                Some(bytes) => format!("has {bytes} bytes, and was prepared with {expected_bytes}"),
                None => "is missing".into(),
            };
            return Err(DataError::damaged(&bucket.url(&key), problem));
        }
        Ok(data)
    }

    /// Like `open`, but needs no server if this machine has seen a data set with `digest`, and asks none if that was at `url`.
    pub fn open_expecting(url: &Path, digest: blake3::Hash) -> Result<Self, DataError> {
        let Some(cached) = Self::open_cached(url, digest) else { return Self::open(url, READ_RETRY_TIMEOUT) };
        if cached_manifest(&own_manifest_name(url), digest).is_some() {
            return cached;
        }
        let found =
            Self::open(url, Bucket::FIRST_CONTACT_TIMEOUT).ok().filter(|it| it.manifest.digest() == digest);
        found.map_or(cached, Ok)
    }

    /// `None` if this machine has cached no data set with `digest`.
    pub fn open_cached(url: &Path, digest: blake3::Hash) -> Option<Result<Self, DataError>> {
        let cached =
            [&own_manifest_name(url), MANIFEST_FILE].into_iter().find_map(|it| cached_manifest(it, digest));
        cached.map(|manifest| Self::with_manifest(url, manifest, READ_RETRY_TIMEOUT))
    }

    fn with_manifest(url: &Path, manifest: Manifest, retry_timeout: Duration) -> Result<Self, DataError> {
        let (bucket, prefix) = Bucket::at(url, retry_timeout)?;
        let cache = CacheEntry::open(manifest.digest()).inspect_err(|error| warn_uncached(url, error)).ok();
        Ok(Self { bucket, prefix, arrays: manifest.arrays(), manifest, cache, cached_files: OnceLock::new() })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    pub fn url(&self) -> PathBuf {
        self.bucket.url(&self.prefix)
    }

    /// A whole file, from the cache if that has it with `hash`. The caller checks what comes from the server.
    pub fn small_file(&self, name: &str, hash: blake3::Hash) -> Result<Vec<u8>, DataError> {
        self.cached_small_file(name, hash).map_or_else(|| self.fetch_small_file(name), Ok)
    }

    pub fn fetch_small_file(&self, name: &str) -> Result<Vec<u8>, DataError> {
        let key = self.prefix.clone().join(name);
        let get = self.bucket.request(&key, async |store, key| store.get(&key).await);
        let object = self.bucket.wait(&key, get)?;
        let size = object.meta.size;
        check_tokenizer_size(&self.bucket.url(&key), size)?;
        let [bytes] = match self.bucket.wait(&key, object.bytes()) {
            Err(error) if error.is_outage() => self.bucket.read([(&key, 0..size)])?,
            whole => [whole?],
        };
        self.cache_small_file(name, &bytes);
        Ok(bytes.into())
    }

    fn cached_small_file(&self, name: &str, hash: blake3::Hash) -> Option<Vec<u8>> {
        fs::read(self.cache.as_ref()?.path(name)).ok().filter(|bytes| blake3::hash(bytes) == hash)
    }

    fn cache_small_file(&self, name: &str, bytes: &[u8]) {
        // A full disk only costs another fetch.
        let _ = self.cache.as_ref().map(|cache| fs::write(cache.path(name), bytes));
    }

    /// Fills `out` with an array's stored values from index `first` on, which must lie inside the file.
    pub fn read(&self, array: usize, first: u64, out: &mut [u32]) -> Result<(), DataError> {
        let entry @ Array { encoding, .. } = &self.arrays[array];
        let [start, end] = [first, first + out.len() as u64].map(|at| at * encoding.token_bytes() as u64);
        let bytes = self.pages(array, start / PAGE_BYTES as u64..end.div_ceil(PAGE_BYTES as u64))?;
        if encoding.decode(&bytes[start as usize % PAGE_BYTES..], out) {
            return Ok(());
        }
        Err(DataError::damaged(&self.tokens_url(entry), "holds a token outside the vocabulary"))
    }

    /// Reads all tokens from the server, and checks them against the digest.
    pub fn verify(&self) -> Result<(), DataError> {
        self.arrays.iter().try_for_each(|array| {
            let mut hasher = blake3::Hasher::new();
            for pages in self.blocks(array) {
                hasher.update(&self.fetch(array, pages)?[0]);
            }
            let changed = || DataError::damaged(&self.tokens_url(array), "has changed since it was prepared");
            (hasher.finalize() == array.blake3).then_some(()).ok_or_else(changed)
        })
    }

    /// The checked tokens of some pages.
    fn pages(&self, array: usize, pages: Range<u64>) -> Result<Bytes, DataError> {
        match self.read_cache(array, &pages) {
            Some(tokens) => Ok(tokens),
            None => {
                let parts = self.fetch(&self.arrays[array], pages.clone())?;
                // A full disk only costs another fetch.
                let _ = self.write_cache(array, &pages, &parts);
                Ok(parts[0].clone())
            }
        }
    }

    fn read_cache(&self, array: usize, pages: &Range<u64>) -> Option<Bytes> {
        let entry = &self.arrays[array];
        // A process that does not fill the cache, or not yet, still uses what is there.
        let open = |name: &str| File::open(self.cache.as_ref()?.path(name)).ok();
        let files = match self.cached_files.get() {
            Some(files) => &files.as_ref()?[array],
            None => &[open(&entry.name)?, open(&entry.sums_name)?],
        };
        let read = |file: &File, range: &Range<u64>| {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start).ok().map(|()| bytes)
        };
        let ranges = self.byte_ranges(entry, pages);
        let (tokens, sums) = (read(&files[0], &ranges[0])?, read(&files[1], &ranges[1])?);
        first_bad_page(&entry.blake3, pages.start, &tokens, &sums).is_none().then(|| tokens.into())
    }

    fn write_cache(&self, array: usize, pages: &Range<u64>, parts: &[Bytes; 2]) -> io::Result<()> {
        let Some(Some(files)) = self.cached_files.get() else { return Ok(()) };
        let ranges = self.byte_ranges(&self.arrays[array], pages);
        (0..2).try_for_each(|part| files[array][part].write_all_at(&parts[part], ranges[part].start))
    }

    /// The tokens and the sums of some pages, from the server, checked.
    fn fetch(&self, array: &Array, pages: Range<u64>) -> Result<[Bytes; 2], DataError> {
        let keys = [&array.name, &array.sums_name].map(|name| self.prefix.clone().join(name.as_str()));
        let [tokens, sums] = self.byte_ranges(array, &pages);
        let expected_bytes = (tokens.end - tokens.start) as usize;
        let parts = self.bucket.read([(&keys[0], tokens), (&keys[1], sums)])?;
        let short = (parts[0].len() != expected_bytes).then_some(pages.end - 1);
        let Some(page) = first_bad_page(&array.blake3, pages.start, &parts[0], &parts[1]).or(short) else {
            return Ok(parts);
        };
        let problem = format!(
            "(or its .sums) has changed since it was prepared, near byte {}",
            page * PAGE_BYTES as u64
        );
        Err(DataError::damaged(&self.tokens_url(array), problem))
    }

    /// Where some pages lie in a array's tokens and in its sums.
    fn byte_ranges(&self, array: &Array, pages: &Range<u64>) -> [Range<u64>; 2] {
        let file_bytes = array.bytes();
        let (page, sum) = (PAGE_BYTES as u64, SUM_BYTES as u64);
        [pages.start * page..file_bytes.min(pages.end * page), pages.start * sum..pages.end * sum]
    }

    fn page_count(&self, array: &Array) -> u64 {
        array.bytes().div_ceil(PAGE_BYTES as u64)
    }

    fn blocks(&self, array: &Array) -> impl Iterator<Item = Range<u64>> + use<> {
        let pages = self.page_count(array);
        (0..pages).step_by(BLOCK_PAGES as usize).map(move |first| first..pages.min(first + BLOCK_PAGES))
    }

    /// The names and sizes of each array's tokens and sums.
    fn file_sizes(&self) -> Vec<(String, u64)> {
        let sizes = |array: &Array| {
            let [tokens, sums] = self.byte_ranges(array, &(0..self.page_count(array)));
            [(array.name.clone(), tokens.end), (array.sums_name.clone(), sums.end)]
        };
        self.arrays.iter().flat_map(sizes).collect()
    }

    fn tokens_url(&self, array: &Array) -> PathBuf {
        self.url().join(&array.name)
    }

    pub fn start_caching(self: &Arc<Self>) {
        self.cached_files.get_or_init(|| self.open_cache());
    }

    fn open_cache(self: &Arc<Self>) -> Option<Vec<[File; 2]>> {
        let cache = self.cache.as_ref()?;
        let start = || {
            let (is_new, progress) = (cache.reserve(&self.file_sizes())?, cache.file(PROGRESS_FILE)?);
            if is_new {
                progress.set_len(0)?;
            }
            let open = |array: &Array| Ok([cache.file(&array.name)?, cache.file(&array.sums_name)?]);
            let files = self.arrays.iter().map(open).collect::<io::Result<_>>()?;
            let data = Arc::downgrade(self);
            thread::Builder::new().name("prefetch".into()).spawn(move || prefetch(&data, &progress))?;
            Ok(files)
        };
        start().inspect_err(|error| warn_uncached(&self.url(), error)).ok()
    }

    /// Puts one block in the cache, unless it is there.
    fn prefetch_block(&self, array: usize, pages: &Range<u64>) -> Result<(), Box<dyn std::error::Error>> {
        if self.read_cache(array, pages).is_none() {
            self.write_cache(array, pages, &self.fetch(&self.arrays[array], pages.clone())?)?;
        }
        Ok(())
    }
}

/// Data sets with one digest share their tokens in the cache, but may differ in what it leaves out, such as `pad_token`.
fn own_manifest_name(url: &Path) -> String {
    let url = crate::canonical_s3_url(url).unwrap_or_else(|| url.to_owned());
    format!("{}.json", blake3::hash(url.as_os_str().as_encoded_bytes()))
}

fn cached_manifest(name: &str, digest: blake3::Hash) -> Option<Manifest> {
    let path = super::cache::root().join(digest.to_string()).join(name);
    Manifest::parse(&fs::read(&path).ok()?, &path).ok().filter(|manifest| manifest.digest() == digest)
}

/// Copies the data set into the cache, going on where any earlier process stopped, until it is whole or closed.
fn prefetch(data: &Weak<S3Dataset>, progress: &File) -> Option<()> {
    data.upgrade()?.cached_files.wait();
    while progress.try_lock().is_err() {
        thread::sleep(PREFETCH_RETRY_INTERVAL);
        data.upgrade()?;
    }
    let mut copied = [0; 8];
    let copied = progress.read_exact_at(&mut copied, 0).map_or(0, |()| u64::from_le_bytes(copied));
    let arrays: Vec<_> =
        data.upgrade().map(|data| data.arrays.iter().map(|array| data.blocks(array)).collect())?;
    let blocks = (0..).zip(arrays).flat_map(|(array, blocks)| blocks.map(move |pages| (array, pages)));
    for (count, (array, pages)) in (1u64..).zip(blocks).skip(copied as usize) {
        let mut has_warned = false;
        while let Err(error) = { data.upgrade()?.prefetch_block(array, &pages) } {
            if !std::mem::replace(&mut has_warned, true) {
                tracing::warn!("copying the data to this machine is held up: {error}");
            }
            thread::sleep(PREFETCH_RETRY_INTERVAL);
        }
        let _ = progress.write_all_at(&count.to_le_bytes(), 0);
    }
    tracing::info!("{} is cached whole on this machine", data.upgrade()?.url().display());
    Some(())
}

fn warn_uncached(url: &Path, error: &io::Error) {
    tracing::warn!(
        "{} is not cached in {} ({error}), so training will wait whenever its server is down; \
         TRIMTAB_DATA_CACHE names another folder",
        url.display(),
        super::cache::root().display()
    );
}
