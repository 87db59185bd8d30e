//! How many hosts a server can be reached by, so that a leader which is cut off from them gives way to a standby which is not.
//!
//! A host calls every server for as long as it has no leader, and the standbys when its leader orders a roll call. Invariants:
//! - A standby counts only hosts that it would accept, and that have a leader or have lacked one for some seconds.
//! - A leader counts a lost host for longer than a standby does, so a host that dies is no reason to give way.
//! - A leader whose hosts are still arriving does not count as cut off, so a large pool cannot keep changing its leader.
//! - A leader that cannot call its hosts gives way only to a standby that can, so two such servers do not take turns.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;
use trimtab_net::awake::timeout;
use trimtab_net::{Acceptor, Endpoint, Purpose};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::{Hello, HostInfo, MESSAGE_BYTES_MAX};

use crate::state::jobs::suitability::has_holders;
use crate::state::{Event, HostEntry, JobEntry, State};
use crate::tasks::election::standing::{Counters, Roster};
use crate::tasks::term::Term;

/// Hosts that can reach the leader are back sooner than this after losing their connections.
const ABSENT_FOR: Duration = Duration::from_secs(3);
/// A host calls about twice a second.
const CALLS_APART_MAX: Duration = Duration::from_secs(2);
/// A host that loses most of its packets gets single calls through to any server, but not this many in a row.
const STEADY_CALLS_MIN: u32 = 8;
/// A standby may go on counting a host for some seconds after the leader has last heard it.
const LOST_HOST_COUNTS_FOR: Duration = Duration::from_secs(6);
/// A host that has died or frozen has lost its session sooner than this.
const BARRED_FOR: Duration = Duration::from_secs(6);
const CALL_TIMEOUT: Duration = Duration::from_secs(2);
const COUNT_EVERY: Duration = Duration::from_millis(500);

/// The hosts that are calling a standby.
#[derive(Default)]
pub(crate) struct Callers {
    calls: Mutex<BTreeMap<HostId, LatestCall>>,
    /// Whether a host counts only if this server can call it too.
    calls_back: AtomicBool,
}

struct LatestCall {
    at: Instant,
    /// How many calls have followed each other closely, up to this one.
    in_a_row: u32,
    leaderless_for: Option<Duration>,
    info: HostInfo,
}

impl Callers {
    /// Hangs up on every host that calls, once it has said who it is.
    pub async fn turn_away(&self, acceptor: &mut Acceptor, endpoint: &Endpoint) -> Infallible {
        let mut hellos = JoinSet::new();
        loop {
            tokio::select! {
                biased;
                Some(hello) = hellos.join_next() => if let Ok(Some(hello)) = hello { self.note(hello) },
                call = acceptor.next() => if let (Purpose::Control, connection) = call {
                    let calling_back = self.calls_back.load(Relaxed).then(|| endpoint.clone());
                    hellos.spawn(async move {
                        let (_sender, mut receiver) = connection.split();
                        let hello: Hello = timeout(CALLS_APART_MAX, receiver.receive(MESSAGE_BYTES_MAX)).await.ok()?.ok()?.0;
                        match calling_back {
                            Some(endpoint) => can_call(&endpoint, &hello.info.peer).await.then_some(hello),
                            None => Some(hello),
                        }
                    });
                },
            }
        }
    }

    /// While the leader `is_barred` from calling its hosts, only those count that this server has called back.
    pub fn note_leader(&self, is_barred: bool) {
        if !self.calls_back.swap(is_barred, Relaxed) && is_barred {
            self.calls.lock().clear();
        }
    }

    fn note(&self, Hello { numerics, info, leaderless_for, .. }: Hello) {
        if numerics == NUMERICS_VERSION {
            let mut calls = self.calls.lock();
            let previous = calls.get(&info.peer.id).filter(|call| call.at.elapsed() <= CALLS_APART_MAX);
            let in_a_row = previous.map_or(1, |call| call.in_a_row.saturating_add(1));
            calls.insert(
                info.peer.id.clone(),
                LatestCall { at: Instant::now(), in_a_row, leaderless_for, info },
            );
        }
    }

    /// The hosts that keep calling.
    pub fn all(&self) -> Roster {
        self.roster(1)
    }

    /// Those that have a leader, or whose calls get through one after another.
    pub fn steady(&self) -> Roster {
        self.roster(STEADY_CALLS_MIN)
    }

    fn roster(&self, in_a_row_min: u32) -> Roster {
        let mut roster = Roster::default();
        for call in self.calls.lock().values().filter(|call| call.at.elapsed() <= CALLS_APART_MAX) {
            match call.leaderless_for {
                None => roster.led.push(call.info.peer.id.clone()),
                Some(time) if time >= ABSENT_FOR && call.in_a_row >= in_a_row_min => {
                    roster.leaderless.push(call.info.clone())
                }
                Some(_) => {}
            }
        }
        roster
    }
}

/// What a leader knows of its hosts.
#[derive(Clone, Copy, Default)]
pub(crate) struct Attendance {
    pub present: usize,
    /// The absent hosts that a standby may still be counting.
    pub just_lost: usize,
    /// More than half of the pool.
    pub majority: usize,
    /// Whether, for some seconds, half of the hosts or more have been away, or a job has lacked hosts.
    pub is_short: bool,
}

/// What passes between the lease's renewals and the term.
#[derive(Default)]
pub(crate) struct Reach {
    pub attendance: Mutex<Attendance>,
    /// Whether it lacks a majority only because it cannot call hosts that have called it.
    pub is_barred: AtomicBool,
    pub roll_call: Notify,
    pub term: OnceLock<Weak<Term>>,
    pub counters: Mutex<Counters>,
}

/// Keeps the attendance current, and orders the roll calls.
pub(crate) async fn count_hosts(term: &Arc<Term>, reach: &Reach) -> Infallible {
    reach.term.get_or_init(|| Arc::downgrade(term));
    // When the shortage began or last eased, and the most hosts that were present during it.
    let mut shortage: Option<(Instant, usize)> = None;
    loop {
        sleep(COUNT_EVERY).await;
        let (present, just_lost) = present_and_just_lost(&term.state());
        let majority = term.known_hosts() / 2 + 1;
        let lacks_voters = term.state().missing_majority().is_some();
        shortage = (present < majority || lacks_voters || has_a_job_that_lacks_hosts(&term.state()))
            .then(|| shortage.filter(|&(_, most)| present <= most).unwrap_or((Instant::now(), present)));
        let is_short = shortage.is_some_and(|(since, _)| since.elapsed() >= ABSENT_FOR);
        *reach.attendance.lock() = Attendance { present, just_lost, majority, is_short };
        // If another server has taken the lease, the hosts find that out before this one does.
        if reach.roll_call.notified().now_or_never().is_some() || term.tenure.borrow().is_lapsing() {
            term.handle(Event::RollCall);
        }
    }
}

/// Keeps [`Reach::is_barred`] current. A host that lists no files may only have a disk that hangs, so it is called to find out.
pub(crate) async fn call_hosts(term: &Term, reach: &Reach) -> Infallible {
    let mut barred_since = None;
    loop {
        sleep(COUNT_EVERY).await;
        let (present, unlisted) = {
            let state = term.state();
            let present = state.hosts.iter().filter(|(_, host)| host.session.is_some());
            let unlisted = present.clone().filter(|(_, host)| !host.is_listed);
            let unlisted = unlisted.filter_map(|(id, _)| Some(state.session(id)?.info.peer.clone()));
            (BTreeSet::from_iter(present.map(|(id, _)| id.clone())), Vec::from_iter(unlisted))
        };
        let are_needed = |peers: &[&Peer]| {
            let (state, ids) = (term.state(), BTreeSet::from_iter(peers.iter().map(|peer| &peer.id)));
            state.is_majority(|id| present.contains(id))
                && !state.is_majority(|id| present.contains(id) && !ids.contains(id))
        };
        let mut silent = Vec::from_iter(&unlisted);
        // Hosts that have just arrived are listed within a moment.
        if barred_since.is_some_and(|since: Instant| since.elapsed() >= CALL_TIMEOUT) {
            let call = async |peer| (!can_call(&term.config.endpoint, peer).await).then_some(peer);
            silent = join_all(silent.into_iter().map(&call)).await.into_iter().flatten().collect();
        }
        barred_since = are_needed(&silent).then(|| barred_since.unwrap_or_else(Instant::now));
        reach.is_barred.store(barred_since.is_some_and(|since| since.elapsed() >= BARRED_FOR), Relaxed);
    }
}

async fn can_call(endpoint: &Endpoint, peer: &Peer) -> bool {
    timeout(CALL_TIMEOUT, endpoint.dial(&peer.address, Purpose::Files)).await.is_ok_and(|it| it.is_ok())
}

fn present_and_just_lost(state: &State) -> (usize, usize) {
    let absent = state.hosts.values().filter(|host| host.session.is_none());
    (state.hosts.len() - absent.clone().count(), absent.filter_map(counted_info).count())
}

/// What a leader knows of a host that it counts, which is one that is present or was just lost.
pub(super) fn counted_info(host: &HostEntry) -> Option<&HostInfo> {
    let is_just_lost = host.lost_at.is_some_and(|at| at.elapsed() < LOST_HOST_COUNTS_FOR);
    host.session.as_ref().map(|session| &session.info).or(host.lost_info.as_ref().filter(|_| is_just_lost))
}

/// Whether some job could not run even if it had the pool to itself. One that merely waits for its turn is no reason to
/// restart all others.
fn has_a_job_that_lacks_hosts(state: &State) -> bool {
    let trainers =
        Vec::from_iter(state.trainers().into_iter().filter_map(|id| Some(&state.session(id)?.info)));
    let has = |count: usize, suits: &dyn Fn(&HostInfo) -> bool| {
        trainers.iter().filter(|info| suits(info)).take(count).count() == count
    };
    let mut waiting = state.jobs.values().filter(|it| it.record.wants_hosts() && it.live.grant.is_empty());
    waiting.any(|entry @ JobEntry { record, live }| {
        let (job, left_out) = (&record.submission.job, live.left_out());
        let trains = |info: &HostInfo| {
            info.memory_bytes >= live.memory_need.bytes(info.threads) && !left_out.contains_key(&info.peer.id)
        };
        !live.is_current
            || live.blocked.is_some()
            || !has_holders(state, entry, |_| true)
            || !has(live.hosts_needed.max(job.min_hosts()), &trains)
    })
}
