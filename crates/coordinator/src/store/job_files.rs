//! A job's record as the metadata store holds it. A long job file has a key of its own, because the record is written again
//! for every step. The record then has that key in the file's place.
//!
//! Invariants:
//! - A file is stored before the first record that names it, and removed after the last.
//! - Its key holds its hash, and the term and the version that stored it. No key is used twice, so a removal that comes late
//!   cannot take a file that is needed again.
//! - A record that has its file inline is read whatever its length, as earlier versions wrote it.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::value::{RawValue, to_raw_value};
use trimtab_checkpoint::JobId;
use trimtab_job::Job;
use trimtab_metastore::{Entry, decode, encode};

use crate::record::JobRecord;

/// A job file with every default written out takes about half of this.
const INLINE_BYTES_MAX: usize = 3 << 10;

type Fields = BTreeMap<String, Box<RawValue>>;

/// The key and the value under which the record's job file must be stored, unless it is short.
pub(crate) fn entry(id: &JobId, record: &JobRecord) -> Option<(String, Entry)> {
    let (file, (version, revision)) =
        (encode(&without_code(&record.submission.job)), record.submission.age());
    let key = || format!("job-files/{id}/{:x}.{version}.{revision}/{}", record.term_id, blake3::hash(&file));
    (file.len() > INLINE_BYTES_MAX).then(key).map(|key| (key, file))
}

/// The record as it is stored: without its code, and without its job file if that is under `file_key`.
pub(crate) fn encode_record(record: &JobRecord, file_key: Option<&str>) -> Entry {
    let mut record = record.clone();
    let job = &mut record.submission.job;
    *job = if file_key.is_some() { job.without_details().into() } else { without_code(job) };
    let Some(key) = file_key else { return encode(&record) };
    replace_job(&encode(&record), to_raw_value(key).expect("a string always encodes"))
        .expect("it is a record")
}

/// The key of the job file that a stored record names, if it has none inline.
pub(crate) fn key_in(stored: &[u8]) -> Option<String> {
    let (_, submission) = split(stored)?;
    serde_json::from_str(submission.get("job")?.get()).ok()
}

/// A stored record with the `file` under `key` inline. `None` if that is damaged.
pub(crate) fn inline(stored: &[u8], key: &str, file: &[u8]) -> Option<Entry> {
    replace_job(stored, decode(key.ends_with(blake3::hash(file).to_hex().as_str()).then_some(file))?)
}

fn without_code(job: &Arc<Job>) -> Arc<Job> {
    if job.upload.is_some() { Job { upload: None, ..Job::clone(job) }.into() } else { job.clone() }
}

/// The fields of a record, and those of its submission.
fn split(stored: &[u8]) -> Option<(Fields, Fields)> {
    let record: Fields = decode(Some(stored))?;
    let submission = serde_json::from_str(record.get("card")?.get()).ok()?;
    Some((record, submission))
}

fn replace_job(stored: &[u8], job: Box<RawValue>) -> Option<Entry> {
    let (mut record, mut submission) = split(stored)?;
    submission.insert("job".into(), job);
    record.insert("card".into(), to_raw_value(&submission).ok()?);
    Some(encode(&record))
}
