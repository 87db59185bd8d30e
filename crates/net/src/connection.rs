//! Typed messages with a binary payload, over an authenticated stream.
//!
//! Timeouts count from the last byte transferred, so a large message on a slow link does not time out. The
//! stream closes when both halves are dropped.

use std::any::Any;
use std::io::{self, IoSlice};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{BufMut, Bytes};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, ReadHalf, WriteHalf};
use tokio::net::{TcpStream, UnixStream};
use tokio::time::sleep;

use super::awake::Stopwatch;
use super::frame::{self, Decoder, STRIDE_BYTES};
use super::handshake::DeferredEncryption;
use super::traffic::TrafficMeter;
use super::version::{self, Protocols};
use super::{ConnectionError, Stream, network};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// The read buffer lets a small frame arrive in one system call. Large frames bypass it.
const READ_AHEAD_BYTES: usize = 8 << 10;

/// A stream whose other end is a member of the pool.
pub struct Connection {
    stream: Box<dyn Stream>,
    deferred: Option<DeferredEncryption>,
    peer_protocol: u32,
    meter: Arc<TrafficMeter>,
}

impl Connection {
    pub(super) fn new(stream: Box<dyn Stream>, deferred: Option<DeferredEncryption>) -> Self {
        Self { stream, deferred, peer_protocol: Protocols::ours().newest, meter: Arc::default() }
    }

    pub(super) fn counted_by(self, meter: &Arc<TrafficMeter>) -> Self {
        Self { meter: meter.clone(), ..self }
    }

    pub(super) fn with_peer(self, protocols: Protocols) -> Self {
        Self { peer_protocol: protocols.newest, ..self }
    }

    /// The newest protocol of the other end, which may be later than any of this one.
    pub fn peer_protocol(&self) -> u32 {
        self.peer_protocol
    }

    /// A connection between a process and its own child, which needs no handshake.
    pub fn local(socket: UnixStream) -> Self {
        Self::new(Box::new(socket), None)
    }

    /// Takes an accepted mesh connection apart, so that another process can [adopt](super::Endpoint::adopt) it.
    /// Returns its socket and whether it must be encrypted, or `None` if it is not a TCP connection.
    pub fn into_socket(self) -> Option<(OwnedFd, bool)> {
        let stream: Box<dyn Any> = self.stream;
        let socket = stream.downcast::<TcpStream>().ok()?.into_std().ok()?;
        Some((socket.into(), self.deferred.is_some()))
    }

    pub(super) fn is_ready(&self) -> bool {
        self.deferred.is_none()
    }

    /// Like [`Self::split`], for a mesh connection. If that must be encrypted, this waits until the other end opens
    /// it too, so the caller is responsible for a timeout.
    pub async fn open(self) -> Result<(Sender, Receiver), ConnectionError> {
        let stays_on_machine = network::prepare_for_mesh(&*self.stream);
        let (sender, receiver) = match self.deferred {
            Some(deferred) => deferred.start(self.stream).await?.split(),
            None => self.split(),
        };
        Ok((Sender { stays_on_machine, ..sender }, receiver))
    }

    /// Splits the connection into its two directions, each with a timeout of 30 seconds.
    pub fn split(self) -> (Sender, Receiver) {
        assert!(self.deferred.is_none(), "a mesh connection must be opened, or it would not be encrypted");
        let (reader, writer) = tokio::io::split(self.stream);
        let (timeout, moved_bytes) = (Some(DEFAULT_TIMEOUT), Arc::<AtomicU64>::default());
        let protocol = self.peer_protocol.min(Protocols::ours().newest);
        let receiver = Receiver {
            protocol,
            reader: BufReader::with_capacity(READ_AHEAD_BYTES, reader),
            decoder: Decoder::default(),
            timeout,
            waited: None,
            activity: Arc::default(),
            meter: self.meter.clone(),
            moved_bytes: moved_bytes.clone(),
        };
        (
            Sender {
                protocol,
                writer,
                timeout,
                torn: false,
                stays_on_machine: false,
                meter: self.meter,
                moved_bytes,
            },
            receiver,
        )
    }
}

/// The sending half of a connection.
pub struct Sender {
    protocol: u32,
    writer: WriteHalf<Box<dyn Stream>>,
    timeout: Option<Duration>,
    /// Set when a frame was left half written. No further frame can be sent after that.
    torn: bool,
    stays_on_machine: bool,
    meter: Arc<TrafficMeter>,
    moved_bytes: Arc<AtomicU64>,
}

impl Sender {
    /// See [`Self::send_paced`].
    pub const HALT: Duration = Duration::from_secs(1);

    /// The newest that both ends speak.
    pub fn protocol(&self) -> u32 {
        self.protocol
    }

    /// Counts the bytes of the frames that its connection has carried, both ways.
    pub fn moved_bytes(&self) -> Arc<AtomicU64> {
        self.moved_bytes.clone()
    }

    /// Sets how long a send may go without transferring a byte. `None` disables the timeout.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.timeout = timeout;
    }

    /// Sends a message without copying the payload. If this call is cancelled, later sends fail.
    pub async fn send(&mut self, head: &impl Serialize, payload: Bytes) -> Result<(), ConnectionError> {
        self.send_paced(head, payload, &|| None).await
    }

    /// Like [`Self::send`], but after each stride of a long payload it rests for as long as `pause` says. Between rests of
    /// [`Self::HALT`] it sends only one byte, which keeps the other end waiting.
    pub async fn send_paced(
        &mut self,
        head: &impl Serialize,
        payload: Bytes,
        pause: &(dyn Fn() -> Option<Duration> + Sync),
    ) -> Result<(), ConnectionError> {
        let (prefix, head) = self.begin(head, payload.len())?;
        let mut checksum = crc32fast::Hasher::new();
        let (mut batch, mut batch_bytes) = (vec![IoSlice::new(&prefix)], 0);
        for mut chunk in head.chunks(STRIDE_BYTES).chain(payload.chunks(STRIDE_BYTES)) {
            if batch_bytes >= STRIDE_BYTES {
                self.write_all(&mut batch).await?;
                batch.clear();
                batch_bytes = 0;
                while let Some(pause) = pause() {
                    sleep(pause).await;
                    let Some((byte, rest)) = chunk.split_at_checked(1).filter(|_| pause == Self::HALT) else {
                        break;
                    };
                    checksum.update(byte);
                    self.write_all(&mut [IoSlice::new(byte)]).await?;
                    within(self.timeout, &mut None, self.writer.flush()).await?;
                    chunk = rest;
                }
            }
            checksum.update(chunk);
            batch.push(IoSlice::new(chunk));
            batch_bytes += chunk.len();
        }
        let trailer = checksum.finalize().to_le_bytes();
        batch.push(IoSlice::new(&trailer));
        self.end(&mut batch).await
    }

    /// Sends a frame without a payload, and in the same write `raw` bytes, whose lengths and checksums `head` must give.
    pub(crate) async fn send_with_raw(
        &mut self,
        head: &impl Serialize,
        raw: &[&[u8]],
    ) -> Result<(), ConnectionError> {
        let (prefix, head) = self.begin(head, 0)?;
        let trailer = crc32fast::hash(&head).to_le_bytes();
        let frame = [&prefix[..], &head, &trailer];
        let mut slices = Vec::from_iter(frame.iter().chain(raw).map(|slice| IoSlice::new(slice)));
        self.end(&mut slices).await
    }

    /// Whether the other end is a process of this machine.
    pub(crate) fn stays_on_machine(&self) -> bool {
        self.stays_on_machine
    }

    /// Returns the prefix and the encoded head of a frame.
    fn begin(
        &mut self,
        head: &impl Serialize,
        payload_bytes: usize,
    ) -> Result<(Vec<u8>, Vec<u8>), ConnectionError> {
        let head = version::encode(self.protocol, head)?;
        let head_bytes = u32::try_from(head.len()).map_err(|_| postcard::Error::SerializeBufferFull)?;
        if std::mem::replace(&mut self.torn, true) {
            return Err(ConnectionError::Closed);
        }
        Ok((frame::prefix(head_bytes, payload_bytes as u64), head))
    }

    async fn end(&mut self, last_slices: &mut [IoSlice<'_>]) -> Result<(), ConnectionError> {
        self.write_all(last_slices).await?;
        within(self.timeout, &mut None, self.writer.flush()).await?;
        self.torn = false;
        Ok(())
    }

    /// Tells the other end that nothing more will come.
    pub async fn finish(&mut self) -> Result<(), ConnectionError> {
        within(self.timeout, &mut None, self.writer.shutdown()).await
    }

    async fn write_all(&mut self, mut slices: &mut [IoSlice<'_>]) -> Result<(), ConnectionError> {
        while !slices.is_empty() {
            match within(self.timeout, &mut None, self.writer.write_vectored(slices)).await? {
                0 => return Err(ConnectionError::Closed),
                written => {
                    self.meter.note_sent(written);
                    self.moved_bytes.fetch_add(written as u64, Relaxed);
                    IoSlice::advance_slices(&mut slices, written);
                }
            }
        }
        Ok(())
    }
}

/// The receiving half of a connection.
pub struct Receiver {
    protocol: u32,
    reader: BufReader<ReadHalf<Box<dyn Stream>>>,
    decoder: Decoder,
    timeout: Option<Duration>,
    waited: Option<Stopwatch>,
    activity: Arc<Activity>,
    meter: Arc<TrafficMeter>,
    moved_bytes: Arc<AtomicU64>,
}

/// A receiver's progress, which another task reads to check that the peer is alive.
#[derive(Default)]
pub struct Activity {
    /// Set whenever a byte arrives. The watching task clears it.
    pub heard: AtomicBool,
    /// Whether part of a frame has arrived and the rest has not.
    pub inside_frame: AtomicBool,
    /// How much of frames has arrived in all.
    pub frame_bytes: AtomicU64,
}

impl Receiver {
    /// Sets how long a receive may go without a byte. `None` disables the timeout.
    pub fn set_timeout(&mut self, timeout: Option<Duration>) {
        self.timeout = timeout;
    }

    /// Makes this receiver record its progress in `activity`.
    pub fn report_to(&mut self, activity: Arc<Activity>) {
        self.activity = activity;
    }

    /// Receives the next message, whose head and payload together must fit in `limit_bytes`. The payload is
    /// aligned to 8 bytes. This is cancel safe: a later call continues with the same partial frame and the
    /// same timeout.
    pub async fn receive<T: DeserializeOwned>(
        &mut self,
        limit_bytes: usize,
    ) -> Result<(T, Bytes), ConnectionError> {
        loop {
            let read =
                within(self.timeout, &mut self.waited, self.reader.read_buf(&mut self.decoder.space()))
                    .await
                    .inspect(|&bytes| self.meter.note_received(bytes));
            self.waited = None;
            let bytes = read? as u64;
            if bytes == 0 {
                return Err(ConnectionError::Closed);
            }
            self.activity.frame_bytes.fetch_add(bytes, Relaxed);
            self.moved_bytes.fetch_add(bytes, Relaxed);
            let frame = self.decoder.advance(limit_bytes)?;
            self.activity.heard.store(true, Relaxed);
            self.activity.inside_frame.store(self.decoder.is_inside_frame(), Relaxed);
            if let Some(frame) = frame {
                return Ok((version::decode(self.protocol, &frame.head)?, frame.payload));
            }
        }
    }

    /// Appends to `buffer` some of the raw bytes that follow a frame. It has no timeout, and is not cancel safe.
    pub(crate) async fn receive_raw(
        &mut self,
        buffer: &mut Vec<u8>,
        bytes: usize,
        checksum: u32,
    ) -> Result<(), ConnectionError> {
        let start = buffer.len();
        let mut space = buffer.limit(bytes);
        while space.has_remaining_mut() {
            self.activity.inside_frame.store(true, Relaxed);
            match self.reader.read_buf(&mut space).await? {
                0 => return Err(ConnectionError::Closed),
                read => self.meter.note_received(read),
            }
            self.activity.heard.store(true, Relaxed);
        }
        self.activity.inside_frame.store(false, Relaxed);
        if crc32fast::hash(&buffer[start..]) == checksum { Ok(()) } else { Err(ConnectionError::Corrupt) }
    }
}

async fn within<T>(
    timeout: Option<Duration>,
    waited: &mut Option<Stopwatch>,
    operation: impl Future<Output = io::Result<T>>,
) -> Result<T, ConnectionError> {
    let Some(timeout) = timeout else { return Ok(operation.await?) };
    let waited = waited.get_or_insert_with(|| Stopwatch::for_limit(timeout));
    Ok(waited.timeout_at(timeout, operation).await.map_err(|_| ConnectionError::TimedOut(timeout))??)
}
