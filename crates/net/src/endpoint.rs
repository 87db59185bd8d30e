//! Dialling and listening. Callers only see connections that have passed the handshake.
//!
//! Handshakes run concurrently, and both their number and their duration are bounded. A client that connects
//! and sends nothing therefore holds one slot briefly and delays nobody.

use std::collections::VecDeque;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::handshake::{Credentials, DeferredEncryption};
use super::{Connection, ConnectionError, Listener, Network, Purpose, Secret, Stream, Traffic};
use crate::awake::timeout;

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
const HANDSHAKES_MAX: usize = 256;
/// When every slot is taken, the oldest handshake is aborted once it has run for this long.
const HANDSHAKE_TIME_ASSURED: Duration = Duration::from_secs(2);
const ADMITTED_MAX: usize = 1024;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// A network and the credentials with which this process uses it.
#[derive(Clone)]
pub struct Endpoint {
    network: Arc<dyn Network>,
    credentials: Arc<Credentials>,
}

impl Endpoint {
    /// A connection is encrypted if either of its ends sets `encrypt`.
    pub fn new(network: Arc<dyn Network>, secret: Secret, encrypt: bool) -> Self {
        Self { network, credentials: Arc::new(Credentials::new(secret, encrypt)) }
    }

    /// Connects to a member of the pool. It makes one attempt, which takes at most ten seconds.
    pub async fn dial(&self, address: &str, purpose: Purpose) -> Result<Connection, ConnectionError> {
        let attempt = async {
            let stream = match purpose {
                // A file that was given up must not take the link from one that is needed.
                Purpose::Files => self.network.connect_without_linger(address),
                _ => self.network.connect(address),
            };
            self.credentials.introduce(stream.await?, purpose).await
        };
        timeout(HANDSHAKE_TIME_MAX, attempt)
            .await
            .map_err(|_| ConnectionError::TimedOut(HANDSHAKE_TIME_MAX))?
    }

    /// The secret and whether to encrypt, from which a child process makes an endpoint of its own.
    pub fn credentials(&self) -> (&Secret, bool) {
        (&self.credentials.secret, self.credentials.encrypt)
    }

    /// What the connections of this endpoint and its clones have carried since the last call.
    pub fn take_traffic(&self) -> Traffic {
        self.credentials.meter.take()
    }

    /// Continues a mesh connection that another process has accepted; see [`Connection::into_socket`].
    pub fn adopt(&self, socket: OwnedFd, purpose: Purpose, must_encrypt: bool) -> io::Result<Connection> {
        let credentials = self.credentials.clone();
        let deferred = must_encrypt.then_some(DeferredEncryption { credentials, purpose, is_dialler: false });
        Ok(Connection::new(Box::new(TcpStream::from_std(socket.into())?), deferred)
            .counted_by(&self.credentials.meter))
    }

    /// Accepts connections from members of the pool at `address` until the acceptor is dropped.
    pub async fn listen(&self, address: &str) -> io::Result<Acceptor> {
        let listener = self.network.listen(address).await?;
        let address = listener.address();
        let (sender, admitted) = mpsc::channel(ADMITTED_MAX);
        let task = tokio::spawn(accept_forever(listener, self.credentials.clone(), sender));
        Ok(Acceptor { address, admitted, _task: AbortOnDropHandle::new(task) })
    }
}

/// The connections that members of the pool make to one address.
pub struct Acceptor {
    address: String,
    admitted: mpsc::Receiver<(Purpose, Connection)>,
    _task: AbortOnDropHandle<()>,
}

impl Acceptor {
    /// The address as bound, with the port filled in if 0 was asked for.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// The next authenticated connection. Cancel safe.
    pub async fn next(&mut self) -> (Purpose, Connection) {
        match self.admitted.recv().await {
            Some(admitted) => admitted,
            // The accepting task ends only when its runtime shuts down.
            None => std::future::pending().await,
        }
    }
}

async fn accept_forever(
    mut listener: Box<dyn Listener>,
    credentials: Arc<Credentials>,
    admitted: mpsc::Sender<(Purpose, Connection)>,
) {
    let mut handshakes = VecDeque::<(Instant, AbortOnDropHandle<()>)>::new();
    loop {
        let stream = match listener.accept().await {
            Ok(stream) => stream,
            Err(error) => {
                // The usual cause is the limit on open files, which is temporary.
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        handshakes.retain(|(_, task)| !task.is_finished());
        if handshakes.len() == HANDSHAKES_MAX
            && let Some((started, oldest)) = handshakes.pop_front()
        {
            tokio::select! {
                biased;
                _ = oldest => {}
                () = sleep_until(started + HANDSHAKE_TIME_ASSURED) => {}
            }
        }
        let task = tokio::spawn(admit(stream, credentials.clone(), admitted.clone()));
        handshakes.push_back((Instant::now(), AbortOnDropHandle::new(task)));
    }
}

async fn admit(
    stream: Box<dyn Stream>,
    credentials: Arc<Credentials>,
    admitted: mpsc::Sender<(Purpose, Connection)>,
) {
    match timeout(HANDSHAKE_TIME_MAX, credentials.admit(stream)).await {
        // Fails only if the acceptor is gone, and then closing the connection is right.
        Ok(Ok(member)) => drop(admitted.send(member).await),
        Ok(Err(error @ (ConnectionError::WrongSecret | ConnectionError::Version { .. }))) => {
            tracing::warn!(%error, "refused a connection");
        }
        Ok(Err(error)) => tracing::debug!(%error, "a handshake failed"),
        Err(_) => tracing::debug!("a handshake timed out"),
    }
}
