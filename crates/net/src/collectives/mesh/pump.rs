//! Moves a link's queues over its connection.
//!
//! All that may leave for the peer goes as one *batch*, in one write: a frame that lists signals and pieces of messages,
//! and then the pieces' bytes. No part of a message is delivered until all its pieces have matched their checksums.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};

use super::MeshErrorKind;
use super::assembly::Assembly;
use super::link::{Envelope, Link, Signal};
use super::outbox::Piece;
use super::uplink::{Turn, Uplink};
use super::window::Mark;
use crate::frame::{STRIDE_BYTES, checksum};
use crate::{ConnectionError, Receiver, Sender};

/// The limit on the messages that one peer has begun and not finished. It is far above those of a job that fits in memory.
const UNFINISHED_BYTES_MAX: usize = 16 << 30;
const UNFINISHED_MESSAGES_MAX: usize = 1 << 16;
const HEAD_BYTES_MAX: usize = 64 << 20;

#[derive(Serialize, Deserialize)]
struct Head {
    signals: Vec<Signal>,
    pieces: Vec<Label>,
    /// The receiver answers with [`Signal::MarkReached`] once it has read the pieces.
    is_marked: bool,
}

#[derive(Serialize, Deserialize)]
struct Label {
    envelope: Envelope,
    /// Only a message's first piece has them.
    part_bytes: Option<Vec<usize>>,
    bytes: usize,
    checksum: u32,
}

struct Pump<'a> {
    link: &'a Link,
    /// `None` if the peer is on this machine, where no queue forms.
    uplink: Option<&'a Uplink>,
    /// Those that the peer has yet to return, oldest first.
    marks: Mutex<VecDeque<Mark>>,
}

/// Runs until the peer's direction ends; an error means that the peer broke the protocol.
pub(super) async fn run(
    link: &Link,
    uplink: &Uplink,
    mut sender: Sender,
    mut receiver: Receiver,
) -> Result<(), MeshErrorKind> {
    // The supervisor judges silence, and only while somebody waits.
    sender.set_timeout(None);
    receiver.set_timeout(None);
    receiver.report_to(link.activity.clone());
    link.note_connected();
    let pump = Pump { link, uplink: (!sender.stays_on_machine()).then_some(uplink), marks: Mutex::default() };
    let write = async {
        // A peer that has finished refuses writes, but what it sent is still to be read.
        if let Err(error) = pump.write_all(&mut sender).await {
            tracing::debug!(peer = link.peer, %error, "cannot write to a link");
        }
        std::future::pending().await
    };
    let Err(error) = tokio::select! {
        biased;
        never = write => never,
        outcome = pump.read_all(&mut receiver) => outcome,
    };
    match error {
        ReadError::Connection(ConnectionError::Closed | ConnectionError::Io(_)) => Ok(()),
        ReadError::Connection(error) => {
            tracing::warn!(peer = link.peer, %error, "cannot read from a link");
            Err(MeshErrorKind::Protocol)
        }
        ReadError::Peer(kind) => Err(kind),
    }
}

#[derive(Debug, thiserror::Error)]
#[error(transparent)]
enum ReadError {
    Connection(#[from] ConnectionError),
    Peer(#[from] MeshErrorKind),
}

impl Pump<'_> {
    async fn write_all(&self, sender: &mut Sender) -> Result<(), ConnectionError> {
        let (link, woken) = (self.link, &self.link.wake_writer);
        let mut ticket = self.uplink.map(|uplink| uplink.ticket(woken.clone()));
        if ticket.is_some() {
            self.write(sender, Vec::new(), &[], Some(Mark::probe(Instant::now()))).await?;
        }
        while !link.has_written_all() {
            let turn = match (&mut ticket, link.first_bulk()) {
                (_, None) => Turn::Later(None),
                (None, Some(_)) => Turn::Now(STRIDE_BYTES),
                (Some(ticket), Some(order)) => ticket.ask(order),
            };
            match turn {
                Turn::Now(room_bytes) => {
                    let (signals, pieces) = link.take(room_bytes.min(STRIDE_BYTES), true);
                    let bytes = pieces.iter().filter(|piece| piece.is_bulk).map(|piece| piece.bytes).sum();
                    let mark = ticket.as_mut().and_then(|ticket| ticket.spend(bytes));
                    self.write(sender, signals, &pieces, mark).await?;
                }
                Turn::Later(due) => match (link.take(STRIDE_BYTES, false), due) {
                    ((signals, pieces), _) if signals.len() + pieces.len() > 0 => {
                        // The write may block, and the others must not wait for it.
                        ticket.iter_mut().for_each(|ticket| ticket.step_aside());
                        self.write(sender, signals, &pieces, None).await?;
                    }
                    (_, Some(due)) => _ = timeout_at(due, woken.notified()).await,
                    (_, None) => woken.notified().await,
                },
            }
        }
        sender.finish().await
    }

    async fn write(
        &self,
        sender: &mut Sender,
        signals: Vec<Signal>,
        pieces: &[Piece],
        mark: Option<Mark>,
    ) -> Result<(), ConnectionError> {
        let label = |piece: &Piece| Label {
            envelope: piece.envelope,
            part_bytes: piece.part_bytes.clone(),
            bytes: piece.bytes,
            checksum: checksum(&piece.slices),
        };
        let head = Head { signals, pieces: pieces.iter().map(label).collect(), is_marked: mark.is_some() };
        self.marks.lock().extend(mark);
        let slices = Vec::from_iter(pieces.iter().flat_map(|piece| &piece.slices).map(|slice| &slice[..]));
        sender.send_with_raw(&head, &slices).await?;
        pieces.iter().filter(|piece| piece.is_last).for_each(|piece| self.link.note_written(piece.envelope));
        Ok(())
    }

    async fn read_all(&self, receiver: &mut Receiver) -> Result<std::convert::Infallible, ReadError> {
        const BROKEN: MeshErrorKind = MeshErrorKind::Protocol;
        let (mut unfinished, mut unfinished_bytes) = (BTreeMap::<Envelope, Assembly>::new(), 0);
        let mut quickest = Duration::MAX;
        loop {
            let (Head { signals, pieces, is_marked }, _) = receiver.receive(HEAD_BYTES_MAX).await?;
            for signal in signals {
                match signal {
                    Signal::Ping => self.link.signal(Signal::Pong),
                    Signal::Pong => {}
                    Signal::Echo => self.link.signal(Signal::EchoReply),
                    Signal::EchoReply => self.link.echo.lock().note_returned(),
                    Signal::MarkReached => {
                        let (mark, uplink) = self.marks.lock().pop_front().zip(self.uplink).ok_or(BROKEN)?;
                        quickest = quickest.min(mark.sent_at.elapsed());
                        uplink.note_returned(mark, quickest);
                    }
                }
            }
            for Label { envelope, part_bytes, bytes, checksum } in pieces {
                let mut message = match (unfinished.remove(&envelope), part_bytes) {
                    (Some(begun), None) => {
                        unfinished_bytes -= begun.bytes();
                        begun
                    }
                    (None, Some(part_bytes)) if unfinished.len() < UNFINISHED_MESSAGES_MAX => {
                        Assembly::new(part_bytes, UNFINISHED_BYTES_MAX - unfinished_bytes).ok_or(BROKEN)?
                    }
                    _ => return Err(BROKEN.into()),
                };
                receiver.receive_raw(message.room_for(bytes).ok_or(BROKEN)?, bytes, checksum).await?;
                if message.is_complete() {
                    self.link.deliver(envelope, message.into_parts())?;
                } else {
                    unfinished_bytes += message.bytes();
                    unfinished.insert(envelope, message);
                }
            }
            if is_marked {
                self.link.return_mark()?;
            }
        }
    }
}
