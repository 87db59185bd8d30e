//! The interface between this crate and the operating system. No other module touches a socket, so a
//! simulator only has to implement [`Network`] to run the rest unchanged.

use std::any::Any;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use async_trait::async_trait;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

/// The listen backlog. It is large because every host of a pool may connect to a server at the same moment.
const BACKLOG: u32 = 4096;
/// What the kernel takes for one link of a mesh, beyond the bytes that TCP has sent.
const UNSENT_BYTES_MAX: u32 = 256 << 10;

/// A reliable, ordered stream of bytes in both directions.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin + Any {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Stream for T {}

/// A socket that is bound to an address and accepts streams.
#[async_trait]
pub trait Listener: Send + 'static {
    /// The address as bound, with the port filled in if 0 was asked for.
    fn address(&self) -> String;

    /// The next incoming stream. Must be cancel safe.
    async fn accept(&mut self) -> io::Result<Box<dyn Stream>>;
}

/// A way to reach other processes by `host:port`.
#[async_trait]
pub trait Network: Send + Sync + 'static {
    /// Opens a stream. The caller is responsible for a timeout.
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>>;

    /// The same, but what is still unsent when the stream is dropped, or its process ends, is never sent.
    async fn connect_without_linger(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.connect(address).await
    }

    /// Binds an address.
    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>>;
}

/// The operating system's TCP stack.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tcp;

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        without_delay(TcpStream::connect(address).await?)
    }

    async fn connect_without_linger(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let stream = TcpStream::connect(address).await?;
        SockRef::from(&stream).set_linger(Some(Duration::ZERO))?;
        without_delay(stream)
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let wanted = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if wanted.is_ipv4() { TcpSocket::new_v4()? } else { TcpSocket::new_v6()? };
        // This lets a restarted process bind its old port while connections in TIME_WAIT remain.
        socket.set_reuseaddr(true)?;
        socket.bind(wanted)?;
        let listener = socket.listen(BACKLOG)?;
        Ok(Box::new(BoundTcp { address: listener.local_addr()?, listener }))
    }
}

struct BoundTcp {
    address: SocketAddr,
    listener: TcpListener,
}

#[async_trait]
impl Listener for BoundTcp {
    fn address(&self) -> String {
        self.address.to_string()
    }

    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        without_delay(self.listener.accept().await?.0)
    }
}

/// Frames are written whole, so Nagle's algorithm could only delay them.
fn without_delay(stream: TcpStream) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    Ok(Box::new(stream))
}

/// Keeps what TCP cannot send yet in this process, where it can be overtaken. Returns whether the stream stays on this machine.
pub(crate) fn prepare_for_mesh(stream: &dyn Stream) -> bool {
    let Some(stream) = (stream as &dyn Any).downcast_ref::<TcpStream>() else { return false };
    let ends = stream.local_addr().ok().zip(stream.peer_addr().ok());
    let stays_on_machine = ends.is_some_and(|(near, far)| near.ip() == far.ip() || far.ip().is_loopback());
    if !stays_on_machine && let Err(error) = SockRef::from(stream).set_tcp_notsent_lowat(UNSENT_BYTES_MAX) {
        tracing::debug!(%error, "cannot limit a socket's unsent bytes");
    }
    stays_on_machine
}
