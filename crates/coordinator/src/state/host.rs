//! A host as the leader knows it, and the events that change it. No I/O, but for a session's two queues.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;
use trimtab_job::Job;
use trimtab_protocol as protocol;
use trimtab_protocol::vitals::FromHost;
use trimtab_protocol::{GenerationId, HostInfo, LastRank, Report, Running};

use crate::inventory::Inventory;
use crate::state::departures::Notice;
use crate::state::health::Pulses;
use crate::state::health::backoff::Backoff;
use crate::state::jobs::recoveries::STANDSTILL_MIN;
use crate::state::namesakes::Tenancy;
use crate::state::readiness::AwaitedRepair;
use crate::state::{Order, State};

#[derive(Default)]
pub(crate) struct HostEntry {
    pub session: Option<Session>,
    pub backoff: Backoff,
    pub pulses: Pulses,
    pub last_rank: Option<LastRank>,
    /// When it became part of the pool, or its drain was ended, if that was in this term.
    pub added_at: Option<Instant>,
    /// When its latest session began.
    pub joined_at: Option<Instant>,
    /// When it was last heard.
    pub heard_at: Option<Instant>,
    /// Whether the revisions on its disk have been compared with the head since its present session began.
    pub is_examined: bool,
    /// When it was last heard in the latest session that has ended.
    pub lost_at: Option<Instant>,
    /// When a standstill of this server ended, for which the host may have left it. Then its next loss is not its fault.
    pub leader_woke_at: Option<Instant>,
    /// How it had introduced itself in that session.
    pub lost_info: Option<HostInfo>,
    /// Whether that session had a notice.
    pub had_notice: bool,
    /// The number of the session that was last told its neighbours, and those.
    pub told_neighbours: Option<(u64, Vec<Peer>)>,
    pub tenancy: Tenancy,
    /// Until when the copies that it has sent explain a link that looks slow.
    pub sends_repairs_until: Option<Instant>,
    pub draining: bool,
    /// Whether this term was told that, so that no older revision may undo it.
    pub has_drain_order: bool,
    /// Whether the repairer has found that no file depends on this host any more.
    pub drained: bool,
    /// From the last inventory.
    pub free_bytes: Option<u64>,
    pub stored_bytes: u64,
    pub file_count: u64,
    /// Whether it has answered the latest inventory of its present session.
    pub is_listed: bool,
    pub incarnation: Option<u64>,
}

impl HostEntry {
    /// Whether it is draining or has a notice, and so gets no new work.
    pub fn is_leaving(&self) -> bool {
        self.draining || self.session.as_ref().is_some_and(|session| session.notice.is_some())
    }

    /// Whether it has shown what it had from other leaders, and was heard so lately that it cannot have left for another.
    pub fn follows(&self) -> bool {
        self.is_examined
            && self
                .session
                .as_ref()
                .zip(self.heard_at)
                .is_some_and(|(it, at)| at.elapsed() < counted_for(&it.info))
    }

    /// Whether it has called itself a spot host in its latest session.
    pub fn is_spot(&self) -> bool {
        self.session.as_ref().map(|it| &it.info).or(self.lost_info.as_ref()).is_some_and(|info| info.is_spot)
    }
}

/// For how long a leader counts a host as its follower without hearing it.
pub(crate) fn counted_for(info: &HostInfo) -> Duration {
    info.heartbeat_timeout * 3 / 4
}

/// One connection of a host, which ends when this is dropped.
pub(crate) struct Session {
    /// Tells a host that has come back from one that never left.
    pub number: u64,
    pub info: HostInfo,
    /// The newest that the host speaks.
    pub protocol: u32,
    pub gone: CancellationToken,
    /// The generation that it was last told to start, and where that generation's reports go.
    pub generation: Option<(GenerationId, mpsc::Sender<(HostId, Report)>)>,
    pub orders: mpsc::UnboundedSender<protocol::roster::ToHost>,
    pub notice: Option<Notice>,
    /// From its question until it is told that it is ready.
    pub awaits_repair: Option<AwaitedRepair>,
    /// What it was working on when it connected, until that is stopped or adopted.
    pub running: Option<Running>,
    /// Whether it had no files when it connected.
    pub came_empty: bool,
    /// Until when its previous leader may still count it as a follower.
    pub counted_elsewhere_until: Instant,
}

impl Session {
    /// A job may be restored, or submitted while a host of an earlier release is away, so admission does not ensure this.
    pub fn can_read(&self, job: &Job) -> bool {
        Some(self.protocol) >= job.spec.protocol_needed()
    }

    /// The state cannot wait for room, so the queue is bounded by time: the session ends if its host stops reading.
    pub fn tell(&self, order: protocol::Order) {
        let _ = self.orders.send(order.into());
    }

    /// The inbox has room for all that a generation's hosts can say. It is closed once the generation ends.
    /// A report is never silently lost: if the inbox is full after all, the session ends.
    pub fn relay(&self, report: Report) {
        if let Some((_, inbox)) = &self.generation
            && let Err(mpsc::error::TrySendError::Full(_)) =
                inbox.try_send((self.info.peer.id.clone(), report))
        {
            self.gone.cancel();
        }
    }

    pub fn is_in(&self, generation: &GenerationId) -> bool {
        self.generation.as_ref().is_some_and(|(id, _)| id == generation)
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.gone.cancel();
    }
}

impl State {
    pub fn roll_call(&mut self) {
        for id in Vec::from_iter(self.hosts.keys().cloned()) {
            self.order([Order::Tell(id, protocol::Order::CallStandbys)]);
        }
    }

    pub(super) fn host_joined(&mut self, session: Session, last_rank: Option<LastRank>) {
        let peer = session.info.peer.clone();
        self.arrivals += 1;
        self.forgotten.remove(&peer.id);
        let is_spot = session.info.is_spot;
        let is_new = !self.hosts.contains_key(&peer.id);
        self.note_tenant(&session);
        let host = self.hosts.entry(peer.id.clone()).or_default();
        (host.session, host.last_rank) = (Some(session), host.last_rank.take().or(last_rank));
        // A new host has no vote until the others have given it one.
        host.is_examined = is_new;
        host.added_at = host.added_at.or(is_new.then(Instant::now));
        host.backoff.arrived(*host.heard_at.insert(Instant::now()));
        (host.is_listed, host.joined_at) = (false, host.heard_at);
        host.draining |= is_new && self.register.drain_order(&peer.id).is_some_and(|order| order.draining);
        // Whoever is shown a new host may count on its vote.
        self.register.news += u64::from(is_new && !is_spot && self.register.has_quorum());
        if self.has_taken_over {
            self.end_earlier_work(&peer.id);
        }
        self.order([Order::Announce, Order::Repair]);
    }

    pub(super) fn hear(&mut self, id: &HostId, message: FromHost) {
        let Some(host) = self.hosts.get_mut(id) else { return };
        host.heard_at = Some(Instant::now());
        host.leader_woke_at.take_if(|at| at.elapsed() >= STANDSTILL_MIN);
        match message {
            FromHost::Pulse(pulse) => {
                host.session.iter_mut().for_each(|session| session.info.memory_bytes = pulse.memory_bytes);
                host.pulses.note(Instant::now(), pulse);
            }
            FromHost::Leaving(within) => {
                tracing::info!(host = %id, "leaving within {within:.0?}");
                host.session
                    .iter_mut()
                    .for_each(|session| session.notice = Some(Notice::of(within, session.info.is_spot)));
                self.hand_over_before_taking_over();
                self.order([Order::Announce, Order::Repair]);
            }
            FromHost::AwaitsRepair => {
                host.session.iter_mut().for_each(|it| it.awaits_repair = Some(AwaitedRepair::begin()));
                self.order([Order::Repair]);
            }
            FromHost::Report(generation, Report::Ready(mesh_id, outcome)) => {
                self.note_readiness(&generation.job, id, mesh_id, outcome)
            }
            FromHost::Report(generation, Report::Found(fault)) => self.hear_of_finding(id, generation, fault),
            FromHost::Report(generation, _)
                if !host.session.as_ref().is_some_and(|it| it.is_in(&generation)) => {}
            FromHost::Report(generation, Report::Vitals(vitals)) => {
                self.job(&generation.job).live.health.note_vitals(Instant::now(), id, vitals)
            }
            FromHost::Report(generation, Report::NothingToSave { saved_step }) => {
                self.job(&generation.job).live.wind_down.note_nothing_to_save(saved_step);
                self.order([Order::ShowProgress]);
            }
            FromHost::Report(generation, Report::LastStep(step)) => {
                self.note_last_step(&generation.job, step)
            }
            // There is no bound on these, so they must not take the room of reports that the driver needs.
            FromHost::Report(generation, Report::Output(lines, step)) => {
                self.note_output(&generation.job, lines, step)
            }
            FromHost::Report(_, report) => self.order([Order::Relay(id.clone(), report)]),
        }
    }

    pub(super) fn host_left(&mut self, id: &HostId, number: u64, heard_at: Instant) {
        self.note_departure(id, number, heard_at);
        if let Some(host) = self.hosts.get_mut(id) {
            if let Some(session) = host.session.take_if(|session| session.number == number) {
                (host.lost_info, host.had_notice) = (Some(session.info.clone()), session.notice.is_some());
            }
            host.lost_at = Some(heard_at);
        }
        self.order([Order::Announce, Order::Repair]);
    }

    pub(super) fn note_disk_use(&mut self, inventory: &Inventory, has_all_jobs: bool) {
        if has_all_jobs {
            self.count_stored_bytes(inventory);
        }
        let mut has_new_holder = false;
        for listed in &inventory.hosts {
            if let Some(host) = self.hosts.get_mut(&listed.peer.id) {
                host.free_bytes = Some(listed.free_bytes);
                host.incarnation = Some(listed.continuity.incarnation);
                host.stored_bytes = if has_all_jobs { listed.listed_bytes } else { host.stored_bytes };
                host.file_count = if has_all_jobs { listed.file_count } else { host.file_count };
                has_new_holder |= !std::mem::replace(&mut host.is_listed, true);
            }
        }
        if has_new_holder {
            self.order([Order::Announce]);
        }
        for id in &inventory.unanswered {
            self.hosts.entry(id.clone()).and_modify(|host| host.is_listed = false);
        }
    }

    pub(super) fn drain(&mut self, id: &HostId, draining: bool, now_ms: u64) {
        if let Some(host) = self.hosts.get_mut(id) {
            host.added_at = (host.draining && !draining).then(Instant::now).or(host.added_at);
            (host.draining, host.drained) = (draining, draining && host.drained);
            host.has_drain_order = true;
            self.register.give_drain_order(id, draining, now_ms);
        }
        self.order([Order::Announce, Order::Repair]);
    }

    pub(super) fn mark_drained(&mut self, unneeded: &BTreeSet<HostId>) {
        let released = unneeded.intersection(&self.draining_all_pass).filter(|id| !self.has_duty(id));
        let released = BTreeSet::from_iter(released.cloned());
        for (id, host) in &mut self.hosts {
            host.drained = host.draining && (released.contains(id) || host.drained && host.session.is_none());
        }
        self.order([Order::ShowProgress]);
    }
}
