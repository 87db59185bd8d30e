//! Step records in TensorBoard's event format: protocol buffers in TFRecord frames.
//!
//! The messages below declare only the fields that are written, under their numbers in TensorBoard's
//! `event.proto` and `summary.proto`.

use std::io::{self, Read};
use std::path::PathBuf;

use prost::Message;

use crate::Scalars;
use crate::api::{JobStatus, StepRecord};

const CRC_BYTES: usize = 4;
/// The length of an event, and the checksum of that.
const HEADER_BYTES: usize = size_of::<u64>() + CRC_BYTES;

#[derive(Message)]
struct Event {
    #[prost(double, tag = "1")]
    wall_time: f64,
    #[prost(uint64, tag = "2")]
    step: u64,
    #[prost(string, optional, tag = "3")]
    file_version: Option<String>,
    #[prost(message, optional, tag = "5")]
    summary: Option<Summary>,
}

#[derive(Message)]
struct Summary {
    #[prost(message, repeated, tag = "1")]
    values: Vec<Scalar>,
}

#[derive(Message)]
struct Scalar {
    #[prost(string, tag = "1")]
    tag: String,
    /// Optional, because a plain field would leave a zero out.
    #[prost(float, optional, tag = "2")]
    value: Option<f32>,
}

/// Where a job's events go under a log folder. TensorBoard names the run after the folder.
pub fn file_path(job: &JobStatus) -> PathBuf {
    let run = format!("{}-{}", job.name, job.id).replace(|c: char| !c.is_alphanumeric() && c != '-', "_");
    [run, format!("events.out.tfevents.{}.trimtab", job.submitted_at as u64)].iter().collect()
}

/// The first bytes of an event file.
pub fn opening(job: &JobStatus) -> Vec<u8> {
    frame(&Event {
        wall_time: job.submitted_at,
        file_version: Some("brain.Event:2".into()),
        ..Event::default()
    })
}

/// Turns step records, in order, into the rest of an event file.
#[derive(Default)]
pub struct Encoder {
    scalars: Scalars,
}

impl Encoder {
    /// The bytes for the next step.
    pub fn step(&mut self, record: &StepRecord) -> Vec<u8> {
        let values =
            self.scalars.of(record).into_iter().map(|(tag, value)| Scalar { tag, value: Some(value as f32) });
        let summary = Some(Summary { values: values.collect() });
        frame(&Event { wall_time: record.finished_at(), step: record.step, file_version: None, summary })
    }
}

/// The whole events at the start of an event file.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Written {
    /// Their length.
    pub bytes: u64,
    /// How many of them are steps.
    pub steps: u64,
    /// The step of the last.
    pub last_step: u64,
}

/// Reads `file` up to the first event that is cut short or damaged.
pub fn written(mut file: impl Read) -> io::Result<Written> {
    let mut written = Written::default();
    loop {
        let mut bytes = Vec::new();
        file.by_ref().take(HEADER_BYTES as u64).read_to_end(&mut bytes)?;
        let Some((length, _)) =
            bytes.split_first_chunk::<8>().filter(|(length, crc)| **crc == masked_crc(*length))
        else {
            return Ok(written);
        };
        let body_bytes = u64::from_le_bytes(*length);
        file.by_ref().take(body_bytes.saturating_add(CRC_BYTES as u64)).read_to_end(&mut bytes)?;
        let body = bytes[HEADER_BYTES..]
            .split_last_chunk()
            .filter(|(body, crc)| body.len() as u64 == body_bytes && **crc == masked_crc(body));
        let Some(event) = body.and_then(|(body, _)| Event::decode(body).ok()) else { return Ok(written) };
        written.bytes += bytes.len() as u64;
        written.steps += u64::from(event.summary.is_some());
        written.last_step = event.step;
    }
}

/// Whether a whole event begins anywhere in `bytes`.
pub fn has_event(bytes: &[u8]) -> bool {
    (0..bytes.len()).any(|start| written(&bytes[start..]).is_ok_and(|written| written.bytes > 0))
}

fn masked_crc(bytes: &[u8]) -> [u8; CRC_BYTES] {
    crc32c::crc32c(bytes).rotate_right(15).wrapping_add(0xa282_ead8).to_le_bytes()
}

fn frame(event: &Event) -> Vec<u8> {
    let body = event.encode_to_vec();
    let length = (body.len() as u64).to_le_bytes();
    [&length[..], &masked_crc(&length), &body, &masked_crc(&body)].concat()
}
