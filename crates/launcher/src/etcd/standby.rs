//! Members that may not vote tell each other how long their logs are, to agree on who founds the cluster.
//!
//! A member answers here only while its etcd is not running. Every member ranks the answers alike, and
//! needs all of them, so at most one founds.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio_util::task::AbortOnDropHandle;
use trimtab_net::Purpose;

use super::log::Position;
use super::{Config, Member};
use crate::failure::Outcome;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_BYTES_MAX: usize = 64;

/// Answers the other members until it is dropped.
pub struct Standby {
    _answering: AbortOnDropHandle<()>,
}

impl Standby {
    /// `position` is `None` for an empty disk.
    pub async fn begin(config: &Config, position: Option<Position>) -> Outcome<Self> {
        let address = config.me.standby_address();
        let listening = config.endpoint.listen(&address).await;
        let mut acceptor =
            listening.map_err(|error| anyhow::anyhow!("cannot listen on {address}: {error}"))?;
        let answering = tokio::spawn(async move {
            loop {
                let (mut sender, _receiver) = acceptor.next().await.1.split();
                // A caller that misses the answer asks again.
                let _ = sender.send(&position, Bytes::new()).await;
            }
        });
        Ok(Self { _answering: AbortOnDropHandle::new(answering) })
    }
}

/// The other members' positions, if every one of them stands by.
pub async fn positions(config: &Config) -> Option<Vec<Option<Position>>> {
    let ask = async |other: &Member| {
        let connection = config.endpoint.dial(&other.standby_address(), Purpose::Control).await.ok()?;
        let (_sender, mut receiver) = connection.split();
        Some(receiver.receive(ANSWER_BYTES_MAX).await.ok()?.0)
    };
    let answers = tokio::time::timeout(ANSWER_TIMEOUT, join_all(config.others.iter().map(ask))).await;
    answers.ok()?.into_iter().collect()
}

/// Whether ours is the longest log, by Raft's own rule. The members' ids break a tie.
pub fn founds(config: &Config, ours: Option<Position>, others: &[Option<Position>]) -> bool {
    others.iter().zip(&config.others).all(|(&theirs, other)| (ours, &other.id) > (theirs, &config.me.id))
}
