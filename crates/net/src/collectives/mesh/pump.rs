//! Moves a link's queues over its connection.
//!
//! A message is one frame. Its parts lie end to end in the payload, each padded so that the next is aligned;
//! the receiver slices them out, and a relay forwards them, without a copy.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::MeshErrorKind;
use super::link::{Envelope, Item, Link, Signal};
use crate::{ConnectionError, PAYLOAD_ALIGNMENT, Receiver, Sender};

/// Far above any message of a job that fits in a host's memory.
const FRAME_BYTES_MAX: usize = 16 << 30;

#[derive(Serialize, Deserialize)]
enum Head {
    Signal(Signal),
    Message { envelope: Envelope, part_bytes: Vec<usize> },
}

/// Runs until the peer's direction ends; an error means that the peer broke the protocol.
pub(super) async fn run(
    link: &Link,
    mut sender: Sender,
    mut receiver: Receiver,
) -> Result<(), MeshErrorKind> {
    // The supervisor judges silence, and only while somebody waits.
    sender.set_timeout(None);
    receiver.set_timeout(None);
    receiver.report_to(link.activity.clone());
    link.note_connected();
    let write = async {
        // A peer that has finished refuses writes, but what it sent is still to be read.
        if let Err(error) = write_all(link, &mut sender).await {
            tracing::debug!(peer = link.peer, %error, "cannot write to a link");
        }
        std::future::pending().await
    };
    tokio::select! {
        biased;
        never = write => never,
        outcome = read_all(link, &mut receiver) => outcome,
    }
}

async fn write_all(link: &Link, sender: &mut Sender) -> Result<(), ConnectionError> {
    const PADDING: [u8; PAYLOAD_ALIGNMENT] = [0; PAYLOAD_ALIGNMENT];
    while let Some(item) = link.next_to_write().await {
        match item {
            Item::Signal(signal) => sender.send(&Head::Signal(signal), Bytes::new()).await?,
            Item::Message(envelope, parts) => {
                let head = Head::Message { envelope, part_bytes: parts.iter().map(Bytes::len).collect() };
                let slices: Vec<&[u8]> = parts
                    .iter()
                    .flat_map(|part| [&part[..], &PADDING[..padding_after(part.len())]])
                    .collect();
                sender.send_slices(&head, &slices).await?;
                link.note_written(envelope);
            }
        }
    }
    sender.finish().await
}

async fn read_all(link: &Link, receiver: &mut Receiver) -> Result<(), MeshErrorKind> {
    loop {
        let item = match receiver.receive(FRAME_BYTES_MAX).await {
            Ok((Head::Signal(signal), _)) => Item::Signal(signal),
            Ok((Head::Message { envelope, part_bytes }, payload)) => {
                let parts = split(&payload, &part_bytes).ok_or(MeshErrorKind::Protocol)?;
                Item::Message(envelope, parts)
            }
            Err(ConnectionError::Closed | ConnectionError::Io(_)) => return Ok(()),
            Err(error) => {
                tracing::warn!(peer = link.peer, %error, "cannot read from a link");
                return Err(MeshErrorKind::Protocol);
            }
        };
        link.note_read(item)?;
    }
}

fn padding_after(part_bytes: usize) -> usize {
    part_bytes.wrapping_neg() % PAYLOAD_ALIGNMENT
}

fn split(payload: &Bytes, part_bytes: &[usize]) -> Option<Vec<Bytes>> {
    let mut start = 0usize;
    let mut parts = Vec::with_capacity(part_bytes.len());
    for &bytes in part_bytes {
        let end = start.checked_add(bytes).filter(|&end| end <= payload.len())?;
        parts.push(payload.slice(start..end));
        start = end + padding_after(bytes);
    }
    (start == payload.len()).then_some(parts)
}
