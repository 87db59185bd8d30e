//! The job that goes with a request to replay a gradient log. The file service passes it on as bytes.

use bytes::Bytes;
use trimtab_job::Job;

/// A job as [`FileClient::replay`](trimtab_checkpoint::files::FileClient::replay) takes it.
pub fn encode_job(job: &Job) -> Bytes {
    postcard::to_stdvec(job).expect("plain data always encodes").into()
}

/// Reads what [`encode_job`] wrote.
pub fn decode_job(bytes: &[u8]) -> Option<Job> {
    postcard::from_bytes(bytes).ok()
}
