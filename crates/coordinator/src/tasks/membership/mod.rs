//! Tracks the hosts of the pool, and serves the control connection of each.
//!
//! Invariants:
//! - A host is present exactly while its session is open. A new connection with the same id and address ends the old
//!   session, so a restart is always noticed. One from another address is welcome only once the old session has ended, since it
//!   may be another machine, which lacks the host's files. [`State::namesake`] has the exceptions.
//! - The store records only which stable hosts exist, which are draining and by what order, and which are forgotten while the register
//!   still lists them. Its record ends with the term that wrote it, so no earlier leader's swap can follow an order.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;
use trimtab_metastore::{MetaStoreError, decode, encode};
use trimtab_net::awake::{Stopwatch, timeout};
use trimtab_net::{Acceptor, Connection, Purpose};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::{Greeting, Hello, MESSAGE_BYTES_MAX, send_with_beats};

use crate::error::Deposed;
use crate::state::register::drains::DrainOrder;
use crate::state::{Event, HostEntry, Session, State, counted_for};
use crate::store::TermStore;
use crate::tasks::term::Term;

const KEY: &str = "hosts";
/// A new leader stops waiting for hosts once none has connected for this long.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(3);
const ARRIVAL_WAIT_MAX: Duration = Duration::from_secs(60);
const NAMESAKE_POLL: Duration = Duration::from_millis(50);
const REMEMBER_EVERY: Duration = Duration::from_millis(500);

/// Serves the connection of every host that calls.
pub(crate) async fn admit(term: &Arc<Term>, acceptor: &mut Acceptor) {
    let mut sessions = JoinSet::new();
    for number in 0.. {
        if let (Purpose::Control, connection) = acceptor.next().await {
            while sessions.try_join_next().is_some() {}
            sessions.spawn(serve_host(term.clone(), number, connection));
        }
    }
}

/// Serves one host's connection until it ends.
async fn serve_host(term: Arc<Term>, number: u64, connection: Connection) {
    let protocol = connection.peer_protocol();
    let (mut sender, mut receiver) = connection.split();
    let Ok((Hello { numerics, info, last_rank, leaderless_for, idle_for, running, is_empty }, _)) =
        receiver.receive(MESSAGE_BYTES_MAX).await
    else {
        return;
    };
    let Some(leaderless_for) = leaderless_for else {
        // It answers the roll call of a server that still believes that it leads, and leaves that one if it is welcome here.
        if !term.tenure.borrow().is_lapsing() && term.state().session(&info.peer.id).is_none() {
            let greeting = greet(&term, numerics, &info.peer, is_empty);
            let _ = timeout(info.heartbeat_timeout, sender.send(&greeting, Bytes::new())).await;
        }
        return;
    };
    let worked_at = idle_for.and_then(|idle_for| Instant::now().checked_sub(idle_for));
    let heartbeat_timeout = info.heartbeat_timeout;
    sender.set_timeout(Some(heartbeat_timeout));
    receiver.set_timeout(Some(heartbeat_timeout));
    if !is_empty && term.state().namesake(&info.peer, is_empty).is_some() {
        term.handle(Event::Contested(&info.peer.id));
    }
    if timeout(heartbeat_timeout / 2, await_word_of_namesake(&term, &info.peer, is_empty)).await.is_err() {
        // The host calls again.
        return;
    }
    let greeting = greet(&term, numerics, &info.peer, is_empty);
    if sender.send(&greeting, Bytes::new()).await.is_err() || greeting.is_err() {
        return;
    }

    let (id, gone) = (info.peer.id.clone(), CancellationToken::new());
    let (orders, outbox) = mpsc::unbounded_channel();
    let session = Session {
        number,
        counted_elsewhere_until: Instant::now() + counted_for(&info).saturating_sub(leaderless_for),
        info,
        protocol,
        gone: gone.clone(),
        generation: None,
        orders,
        notice: None,
        awaits_repair: None,
        running,
        came_empty: is_empty,
    };
    tracing::debug!(host = %id, "joined");
    term.handle(Event::Joined(session.into(), last_rank, worked_at));

    let mut heard_at = Instant::now();
    let listen = async {
        while let Ok((message, _)) = receiver.receive(MESSAGE_BYTES_MAX).await {
            heard_at = Instant::now();
            term.handle(Event::Heard(&id, message));
        }
    };
    tokio::select! {
        biased;
        () = gone.cancelled() => {}
        () = send_with_beats(sender, outbox, heartbeat_timeout) => {}
        () = listen => {}
    }
    tracing::info!(host = %id, "lost");
    term.handle(Event::Left(&id, number, heard_at));
}

fn greet(term: &Term, numerics: u32, peer: &Peer, is_empty: bool) -> Greeting {
    if numerics != NUMERICS_VERSION {
        return Err(format!(
            "it computes with arithmetic version {numerics} and the server with {NUMERICS_VERSION}, so their bits \
             would differ; run the same version of trimtab on both"
        ));
    }
    match term.state().namesake(peer, is_empty) {
        Some(session) => Err(format!(
            "the host at {} also calls itself {}; stop it, or give each host an --id of its own",
            session.info.peer.address, peer.id
        )),
        None => Ok(()),
    }
}

/// Waits until a host with the same id has gone, or has shown that it still runs.
async fn await_word_of_namesake(term: &Term, peer: &Peer, is_empty: bool) {
    let began = Some(Instant::now());
    let is_silent =
        |state: &State| state.namesake(peer, is_empty).is_some() && state.hosts[&peer.id].heard_at <= began;
    while is_silent(&term.state()) {
        sleep(NAMESAKE_POLL).await;
    }
}

/// Waits until every known and expected host is here, or they have stopped coming.
pub(crate) async fn await_hosts(term: &Term) {
    let mut changes = term.changes();
    let (mut most_present, mut last_arrival) = (0, Duration::ZERO);
    let mut waited = Stopwatch::for_limit(ARRIVAL_TIMEOUT);
    loop {
        let present = term.state().hosts.values().filter(|host| host.session.is_some()).count();
        // A store with no hosts may have been lost, and then only `expected_hosts` says how many there are.
        let count_is_known =
            term.config.expected_hosts > 0 || term.store.lock(KEY).await.last_seen().is_some();
        if count_is_known && present >= term.known_hosts() && has_every_jobs_hosts(&term.state()) {
            return;
        }
        if present > most_present {
            (most_present, last_arrival) = (present, waited.elapsed());
        }
        let limit = (last_arrival + ARRIVAL_TIMEOUT).min(ARRIVAL_WAIT_MAX);
        if waited.timeout_at(limit, changes.changed()).await.is_err() {
            return;
        }
    }
}

/// Spot hosts are known only as the hosts that jobs had under the last leader, or have by the word of others.
fn has_every_jobs_hosts(state: &State) -> bool {
    let mut inherited = state.jobs.values().flat_map(|entry| &entry.live.inherited);
    inherited.all(|id| state.session(id).is_some() || state.forgotten.contains_key(id))
        && !state.awaits_members()
}

/// The store's record.
type Listing = BTreeMap<HostId, Listed>;

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Listed {
    Draining(bool),
    ForgottenAtRevision(u64),
    Ordered(DrainOrder),
}

/// A stored record without its term, which earlier versions did not add.
fn first_line(stored: &[u8]) -> &[u8] {
    stored.split(|&byte| byte == b'\n').next().unwrap_or_default()
}

/// Reads the store's record into `state`.
pub(crate) async fn load(store: &TermStore, state: &mut State) -> Result<(), MetaStoreError> {
    let stored = store.inner.get(KEY).await?;
    for (id, listed) in decode::<Listing>(stored.as_deref().map(first_line)).unwrap_or_default() {
        match listed {
            Listed::Draining(draining) => {
                drop(state.hosts.insert(id, HostEntry { draining, ..HostEntry::default() }))
            }
            Listed::Ordered(order) => {
                state.hosts.insert(id, HostEntry { draining: order.draining, ..HostEntry::default() });
                state.register.note_drain_order(order);
            }
            Listed::ForgottenAtRevision(number) => drop(state.forgotten.insert(id, number)),
        }
    }
    store.expect(KEY, stored);
    Ok(())
}

impl State {
    fn listing(&self) -> Listing {
        let known = self.hosts.iter().filter(|(_, host)| !host.is_spot()).map(|(id, host)| {
            let order = self.register.drain_order(id).cloned();
            (id.clone(), order.map_or(Listed::Draining(host.draining), Listed::Ordered))
        });
        let forgotten = self.forgotten.iter().filter(|(id, _)| self.register.may_list(id));
        known
            .chain(forgotten.map(|(id, &number)| (id.clone(), Listed::ForgottenAtRevision(number))))
            .collect()
    }
}

/// Keeps the store's list of hosts current.
pub(crate) async fn remember(term: &Arc<Term>) -> Result<Infallible, Deposed> {
    loop {
        store(term, false).await?;
        sleep(REMEMBER_EVERY).await;
    }
}

/// Writes the list of hosts to the store, if it has changed or an order is to be confirmed.
pub(crate) async fn store(term: &Arc<Term>, is_ordered: bool) -> Result<(), Deposed> {
    let term = term.clone();
    // The swap runs in its own task, so that it cannot be cancelled halfway.
    let write = tokio::spawn(async move {
        let mut stored = term.store.lock(KEY).await;
        let listing = term.state().listing();
        let new = encode(&listing);
        if !is_ordered && stored.last_seen().map_or(listing.is_empty(), |stored| first_line(stored) == new) {
            return Ok(());
        }
        stored.swap([new, format!("\n{}", term.id).into_bytes()].concat()).await
    });
    write.await.unwrap_or(Err(Deposed))
}
