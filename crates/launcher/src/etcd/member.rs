//! A member's name and addresses.

use std::str::FromStr;
use std::time::Duration;

use tokio::net::TcpStream;

use super::Config;

/// `ID=HOST:PORT`. Clients use PORT, the members' Raft PORT + 1, and members that stand by PORT + 2.
#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    /// Its name.
    pub id: String,
    /// Its machine's name or address.
    pub host: String,
    /// The first of its ports.
    pub port: u16,
}

impl FromStr for Member {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = || {
            let (id, address) = text.split_once('=')?;
            let (host, port) = address.rsplit_once(':')?;
            let port = port.parse().ok().filter(|port| (1..=u16::MAX - 2).contains(port))?;
            Some(Self { id: id.to_owned(), host: host.to_owned(), port })
        };
        parse().ok_or("give ID=HOST:PORT, as in e0=10.0.0.1:2379")
    }
}

impl Member {
    /// Where it serves clients.
    pub fn client_address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    pub(crate) fn peer_address(&self) -> String {
        format!("{}:{}", self.host, self.port + 1)
    }

    pub(crate) fn standby_address(&self) -> String {
        format!("{}:{}", self.host, self.port + 2)
    }

    pub(crate) fn client_url(&self, config: &Config) -> String {
        config.url(self.client_address())
    }

    pub(crate) fn peer_url(&self, config: &Config) -> String {
        config.url(self.peer_address())
    }

    /// Whether its etcd has started, with or without a majority.
    pub async fn is_listening(&self) -> bool {
        is_listening(&self.client_address()).await
    }
}

pub async fn is_listening(address: &str) -> bool {
    matches!(
        trimtab_net::awake::timeout(Duration::from_secs(1), TcpStream::connect(address)).await,
        Ok(Ok(_))
    )
}

impl Config {
    pub(super) fn url(&self, address: impl std::fmt::Display) -> String {
        format!("{}://{address}", if self.tls.is_some() { "https" } else { "http" })
    }
}
