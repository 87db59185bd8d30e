//! Members that may not vote tell each other what their disks hold, to agree on who starts a new cluster.
//!
//! Invariants:
//! - A member answers here only while its etcd is not serving the pool. When all of them answer, no write is in flight.
//! - Every member ranks the answers alike, and needs all of them, so at most one starts a cluster.
//! - A cluster that any disk still has data of is never replaced unless an operator has asked for that.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;
use trimtab_net::Purpose;

use super::{Config, Member};
use crate::failure::Outcome;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
const ANSWER_BYTES_MAX: usize = 64;

/// What a member's disk holds. A better disk compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Contents {
    Nothing,
    /// Data that no snapshot has been taken of.
    Unread,
    /// Data that etcd could not start on.
    Damaged,
    Snapshot {
        revision: u64,
    },
}

/// What a member that stands by tells the others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Status {
    pub contents: Contents,
    pub is_recovery_requested: bool,
}

/// What a member should do when every member stands by.
#[derive(Debug, PartialEq)]
pub enum Next {
    AwaitOthers,
    AwaitOperator,
    TakeSnapshot,
    StartCluster,
}

/// `all` has every member's id and status, and the first is ours.
pub fn decide(all: &[(&str, Status)]) -> Next {
    let (our_id, ours) = all[0];
    let statuses = || all.iter().map(|(_, status)| status);
    let has_data = statuses().any(|status| status.contents != Contents::Nothing);
    let is_best = all[1..].iter().all(|&(id, theirs)| (ours.contents, id) > (theirs.contents, our_id));
    if has_data && !statuses().any(|status| status.is_recovery_requested) {
        Next::AwaitOperator
    } else if ours.contents == Contents::Unread {
        Next::TakeSnapshot
    } else if is_best && statuses().all(|status| status.contents != Contents::Unread) {
        Next::StartCluster
    } else {
        Next::AwaitOthers
    }
}

/// Answers the other members until it is dropped.
pub struct Standby {
    pub status: watch::Sender<Status>,
    _answering: AbortOnDropHandle<()>,
}

impl Standby {
    pub async fn begin(config: &Config, status: Status) -> Outcome<Self> {
        let address = config.me.standby_address();
        let listening = config.endpoint.listen(&address).await;
        let mut acceptor =
            listening.map_err(|error| anyhow::anyhow!("cannot listen on {address}: {error}"))?;
        let (status, current) = watch::channel(status);
        let answering = tokio::spawn(async move {
            loop {
                let (mut sender, _receiver) = acceptor.next().await.1.split();
                let status = *current.borrow();
                // A caller that misses the answer asks again.
                let _ = sender.send(&status, Bytes::new()).await;
            }
        });
        Ok(Self { status, _answering: AbortOnDropHandle::new(answering) })
    }
}

/// The ids and statuses of the other members that stand by.
pub async fn others(config: &Config) -> Vec<(&str, Status)> {
    let ask = async |other: &Member| {
        let connection = config.endpoint.dial(&other.standby_address(), Purpose::Control).await.ok()?;
        let (_sender, mut receiver) = connection.split();
        Some(receiver.receive(ANSWER_BYTES_MAX).await.ok()?.0)
    };
    let answers = config.others.iter().map(|other| trimtab_net::awake::timeout(ANSWER_TIMEOUT, ask(other)));
    let answers = join_all(answers).await.into_iter().zip(&config.others);
    answers.filter_map(|(answer, other)| Some((other.id.as_str(), answer.ok()??))).collect()
}

#[cfg(test)]
mod tests {
    use super::Contents::*;
    use super::Next::*;
    use super::*;

    /// What each of three members decides, if recovery is requested of the last or of none.
    fn decisions(disks: [Contents; 3], is_requested: bool) -> [Next; 3] {
        [0, 1, 2].map(|us| {
            let mut all = [0, 1, 2].map(|member| {
                let is_recovery_requested = is_requested && member == 2;
                (["a", "b", "c"][member], Status { contents: disks[member], is_recovery_requested })
            });
            all.swap(0, us);
            decide(&all)
        })
    }

    #[test]
    fn only_empty_disks_start_a_cluster_unasked() {
        assert_eq!(decisions([Nothing; 3], false), [StartCluster, AwaitOthers, AwaitOthers]);
        for disk in [Unread, Damaged, Snapshot { revision: 7 }] {
            assert!(decisions([Nothing, disk, Nothing], false).iter().all(|next| *next == AwaitOperator));
        }
    }

    #[test]
    fn the_newest_snapshot_is_restored_once_every_disk_has_been_read() {
        let [old, new] = [3, 9].map(|revision| Snapshot { revision });
        assert_eq!(decisions([new, Unread, Nothing], true), [AwaitOthers, TakeSnapshot, AwaitOthers]);
        assert_eq!(decisions([old, new, new], true), [AwaitOthers, StartCluster, AwaitOthers]);
        assert_eq!(decisions([Damaged, Nothing, old], true), [AwaitOthers, AwaitOthers, StartCluster]);
    }
}
