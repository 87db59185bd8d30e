//! A network inside one process that never fails, for tests and examples.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::DuplexStream;
use tokio::sync::mpsc;

use super::network::{Listener, Network, Stream};

const PIPE_BYTES: usize = 256 << 10;
const BACKLOG: usize = 1024;

/// Pipes between tasks. Any string is an address, and clones share their addresses.
#[derive(Clone, Debug, Default)]
pub struct InMemory {
    listeners: Arc<Mutex<BTreeMap<String, mpsc::Sender<DuplexStream>>>>,
}

#[async_trait]
impl Network for InMemory {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let listener = self.listeners.lock().get(address).cloned().ok_or(io::ErrorKind::ConnectionRefused)?;
        let (near, far) = tokio::io::duplex(PIPE_BYTES);
        listener.send(far).await.map_err(|_| io::ErrorKind::ConnectionRefused)?;
        Ok(Box::new(near))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        let mut listeners = self.listeners.lock();
        if listeners.get(address).is_some_and(|listener| !listener.is_closed()) {
            return Err(io::ErrorKind::AddrInUse.into());
        }
        let (sender, incoming) = mpsc::channel(BACKLOG);
        listeners.insert(address.to_owned(), sender);
        Ok(Box::new(BoundInMemory { address: address.to_owned(), incoming }))
    }
}

struct BoundInMemory {
    address: String,
    incoming: mpsc::Receiver<DuplexStream>,
}

#[async_trait]
impl Listener for BoundInMemory {
    fn address(&self) -> String {
        self.address.clone()
    }

    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.incoming.recv().await.ok_or(io::ErrorKind::NotConnected)?))
    }
}
