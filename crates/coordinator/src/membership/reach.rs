//! How many hosts a server can be reached by, so that a leader which is cut off from them gives way to a standby which is not.
//!
//! A host calls every server for as long as it has no leader. Invariants:
//! - A standby counts only hosts that it would accept, and that have been calling for some seconds.
//! - A leader whose hosts are still arriving does not count as cut off, so a large pool cannot keep changing its leader.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::HostId;
use trimtab_net::{Acceptor, Purpose};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::{Hello, MESSAGE_BYTES_MAX};

use crate::term::Term;

/// Hosts that can reach the leader are back sooner than this after losing their connections.
const ABSENT_FOR: Duration = Duration::from_secs(3);
/// A host without a leader calls at least twice a second.
const CALLS_APART_MAX: Duration = Duration::from_secs(2);
const COUNT_EVERY: Duration = Duration::from_millis(500);

/// The hosts that are calling a standby, each with the times of its first and its latest call.
#[derive(Default)]
pub(crate) struct Callers(Mutex<BTreeMap<HostId, (Instant, Instant)>>);

impl Callers {
    /// Hangs up on every host that calls, once it has said who it is.
    pub async fn turn_away(&self, acceptor: &mut Acceptor) -> Infallible {
        let mut hellos = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(hello) = hellos.join_next() => if let Ok(Some(hello)) = hello { self.note(hello) },
                call = acceptor.next() => if let (Purpose::Control, connection) = call {
                    hellos.spawn(async move {
                        let (_sender, mut receiver) = connection.split();
                        Some(timeout(CALLS_APART_MAX, receiver.receive(MESSAGE_BYTES_MAX)).await.ok()?.ok()?.0)
                    });
                },
            }
        }
    }

    fn note(&self, Hello { numerics, info, unclaimed, .. }: Hello) {
        if numerics == NUMERICS_VERSION && unclaimed.is_none() {
            let (mut calls, now) = (self.0.lock(), Instant::now());
            let (first, latest) = calls.entry(info.peer.id).or_insert((now, now));
            if now - std::mem::replace(latest, now) > CALLS_APART_MAX {
                *first = now;
            }
        }
    }

    /// How many hosts have had no leader for some seconds.
    pub fn count(&self) -> usize {
        let calls = self.0.lock();
        let keeps_calling = |(first, latest): &&(Instant, Instant)| {
            *latest - *first >= ABSENT_FOR && latest.elapsed() <= CALLS_APART_MAX
        };
        calls.values().filter(keeps_calling).count()
    }
}

/// Keeps the number of present hosts in `few_hosts`, while half or more have been away for some seconds.
pub(crate) async fn count_hosts(term: &Term, few_hosts: &watch::Sender<Option<usize>>) -> Infallible {
    // When the shortage began or last eased, and the most hosts that were present during it.
    let mut shortage: Option<(Instant, usize)> = None;
    loop {
        sleep(COUNT_EVERY).await;
        let present = term.state().hosts.values().filter(|host| host.session.is_some()).count();
        shortage = (2 * present <= term.known_hosts())
            .then(|| shortage.filter(|&(_, most)| present <= most).unwrap_or((Instant::now(), present)));
        few_hosts.send_replace(shortage.filter(|(since, _)| since.elapsed() >= ABSENT_FOR).map(|_| present));
    }
}
