//! Decides which of two live processes with one id has the host's place. No I/O.
//!
//! Invariants:
//! - A process with an empty disk never displaces another.
//! - One that came empty gives way to one with files only until a step is saved, since it may then have what the other lacks.
//! - While a job lacks files, or may lack those of that host's former disk, the two take ever longer turns. Either may have them, and repair copies them meanwhile.
//! - No file counts as lost while a process with files waits for its turn, since no listing shows what that has.

use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;

use crate::state::{JobEntry, Order, Session, State};

const FIRST_TURN: Duration = Duration::from_secs(2);
const TURN_MAX: Duration = Duration::from_secs(600);
/// A process that is refused calls again after 5 s.
const RIVAL_GONE_AFTER: Duration = Duration::from_secs(15);

/// How a host's present process came by its place.
#[derive(Default)]
pub(crate) struct Tenancy {
    /// When it took the place from a process at another address, and how long its turn lasts.
    turn: Option<(Instant, Duration)>,
    /// The sum of all jobs' saved steps at that time, if it came with an empty disk.
    stands_in_at: Option<u64>,
    /// When a process with files last called while another had the place.
    contested_at: Option<Instant>,
}

impl State {
    /// Must be called before `session` replaces the host's last.
    pub(super) fn note_tenant(&mut self, session: &Session) {
        let peer = &session.info.peer;
        self.note_process(peer, session.came_empty);
        let Some(host) = self.hosts.get(&peer.id) else { return };
        let earlier = host.session.as_ref().map(|it| &it.info).or(host.lost_info.as_ref());
        if earlier.is_some_and(|earlier| earlier.peer.address == peer.address) {
            return;
        }
        let turn = host.tenancy.turn.map_or(FIRST_TURN, |(_, last)| (2 * last).min(TURN_MAX));
        let stands_in_at = session.came_empty.then(|| self.saved_steps());
        // A process that is displaced will call again. One whose session had ended may only have moved.
        let contested_at = host.session.is_some().then(Instant::now);
        let tenancy = Tenancy { turn: Some((Instant::now(), turn)), stands_in_at, contested_at };
        self.hosts.entry(peer.id.clone()).or_default().tenancy = tenancy;
    }

    /// The session of a host that has the same id, and another address, unless it must give way to `caller`.
    pub fn namesake(&self, caller: &Peer, is_empty: bool) -> Option<&Session> {
        let session =
            self.session(&caller.id).filter(|session| session.info.peer.address != caller.address)?;
        let Tenancy { turn, stands_in_at, .. } = self.hosts[&caller.id].tenancy;
        let has_nothing_new = stands_in_at.is_some_and(|steps| steps == self.saved_steps());
        let has_had_its_turn = turn.is_none_or(|(began, length)| began.elapsed() >= length);
        let gives_way = has_nothing_new || has_had_its_turn && self.may_need_files_of(&caller.id);
        (is_empty || !gives_way).then_some(session)
    }

    /// A process with files has called, and another has its id.
    pub(super) fn note_rival(&mut self, id: &HostId) {
        let was_contested = self.contested_host().is_some();
        if let Some(host) = self.hosts.get_mut(id) {
            host.tenancy.contested_at = Some(Instant::now());
        }
        if !was_contested {
            self.order([Order::Announce, Order::Repair]);
        }
    }

    /// A host for whose place a process with files is waiting.
    pub fn contested_host(&self) -> Option<&HostId> {
        let is_recent = |at: Instant| at.elapsed() < RIVAL_GONE_AFTER;
        self.hosts.iter().find(|(_, host)| host.tenancy.contested_at.is_some_and(is_recent)).map(|it| it.0)
    }

    fn saved_steps(&self) -> u64 {
        self.jobs.values().map(|job| job.record.saved_step()).fold(0, u64::wrapping_add)
    }

    fn may_need_files_of(&self, id: &HostId) -> bool {
        let lacks_files = |JobEntry { record, live }: &JobEntry| {
            live.copies.as_ref().is_some_and(|(copies, _)| copies.lost.is_some())
                || live.blocked.is_some() && live.proven_step > record.saved_step()
        };
        self.jobs.values().any(lacks_files) || self.register.unheard.replaced_hosts().any(|host| host == id)
    }
}
