//! The job that goes with a request to replay a gradient log. The file service passes it on as bytes.

use bytes::Bytes;
use trimtab_job::Job;

/// A job as [`FileClient::replay`](trimtab_checkpoint::files::FileClient::replay) takes it.
pub fn encode_job(job: &Job) -> Bytes {
    postcard::to_stdvec(&job_to_replay(job)).expect("plain data always encodes").into()
}

/// A replay reads no data, routes nothing and evaluates nothing. So it goes without those keys for them that a host of protocol 14 cannot read.
pub fn job_to_replay(job: &Job) -> Job {
    let mut job = job.clone();
    job.spec.rules = job.spec.rules.of_replay();
    job.spec.data.doubt = None;
    if let Some(position) = &mut job.spec.data.position {
        (position.left_sources, position.remainders) = Default::default();
    }
    job
}

/// Reads what [`encode_job`] wrote.
pub fn decode_job(bytes: &[u8]) -> Option<Job> {
    postcard::from_bytes(bytes).ok()
}
