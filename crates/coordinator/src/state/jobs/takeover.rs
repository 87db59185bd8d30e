//! A new leader adopts the generations that hosts are still running, and interrupts those that it cannot. No I/O.
//!
//! Invariants:
//! - It decides once, before it answers any client. A host that connects later is interrupted.
//! - It adopts a generation only if the store has lost no revision, the job's record is current, the record and the register both
//!   name that generation, all of its ranks report it, and every host that they write to is present. None of those may be
//!   draining, since the last leader may have released it, and its order to stop may have been lost.
//! - Adopting writes no record. The generation's steps are committed by the usual swap, so any fence still ends it.

use std::collections::BTreeMap;

use tokio::time::Instant;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::DataRoots;
use trimtab_protocol::{self as protocol, GenerationId, Running};

use crate::state::jobs::generation::Roster;
use crate::state::jobs::phase::Phase;
use crate::state::{Duty, Interruption, JobEntry, Order, State, Task};

/// The cause of an interruption for which no other is known.
pub(crate) const CHANGE_OF_LEADER: &str = "the leading server was restarted or replaced";

/// The hosts that report one generation, by rank.
type Ranks<'a> = BTreeMap<usize, (&'a HostId, &'a Running)>;

impl JobEntry {
    /// Whether its generation is an earlier leader's, which this term has neither fenced nor committed a step of.
    pub fn is_adopted(&self) -> bool {
        self.record.wants_hosts() && self.live.adopted_generation == Some(self.record.generation)
    }
}

impl Interruption {
    pub fn is_only_a_change_of_leader(&self) -> bool {
        self.cause == CHANGE_OF_LEADER && self.first.is_none()
    }
}

impl State {
    /// Whether some hosts are running a generation of which others have yet to connect.
    pub fn awaits_members(&self) -> bool {
        self.reported_generations().values().any(|ranks| !is_complete(ranks))
    }

    /// Keeps a job that has just been found current from being fenced, until [`Self::take_over`] decides.
    pub fn put_off_fence(&mut self, job: &JobId, was_rewound: bool) {
        let may_adopt = self.trains && !self.has_taken_over && self.register.lists_a_run(job);
        if may_adopt
            && (!was_rewound || planted(Bug::AdoptsAFencedGeneration))
            && self.reported_generations().get(job).is_some_and(is_complete)
        {
            let JobEntry { record, live } = self.job(job);
            live.adopted_generation = Some(record.generation);
        }
    }

    pub(super) fn may_commit_an_adopted_step(&self, job: &JobId) -> bool {
        let entry = &self.jobs[job];
        entry.is_adopted() && (!self.has_taken_over || entry.live.phase.has_generation())
    }

    pub fn take_over(&mut self, data_roots: &DataRoots) {
        let reported = self.reported_generations();
        let rosters = Vec::from_iter(reported.values().filter_map(|ranks| self.roster(ranks, data_roots)));
        rosters.into_iter().for_each(|roster| self.adopt(roster));
        self.has_taken_over = true;
        for JobEntry { live, .. } in
            self.jobs.values_mut().filter(|it| it.is_adopted() && !it.live.phase.is_driven())
        {
            (live.adopted_generation, live.awaits_fence, live.is_fence_due) = (None, true, true);
        }
        Vec::from_iter(self.hosts.keys().cloned()).iter().for_each(|host| self.end_earlier_work(host));
    }

    /// For a host whose generation is not adopted, or has lost it. What it has finished may still count, as the next one finds out.
    pub fn end_earlier_work(&mut self, host: &HostId) {
        if let Some(running) = self.hosts.get_mut(host).and_then(|it| it.session.as_mut()?.running.take()) {
            let entry = self.jobs.get_mut(&running.generation.job).filter(|it| it.record.wants_hosts());
            let end = if entry.is_some() { protocol::Order::Interrupt } else { protocol::Order::Stop };
            entry.into_iter().for_each(|it| it.live.may_have_a_pass |= running.has_whole_layers);
            self.order([Order::Tell(host.clone(), end(running.generation))]);
        }
    }

    /// The generations that hosts report, as far as nothing has fenced them.
    fn reported_generations(&self) -> BTreeMap<&JobId, Ranks<'_>> {
        let mut reported = BTreeMap::<_, Ranks<'_>>::new();
        for (id, host) in &self.hosts {
            let running = host.session.as_ref().and_then(|session| session.running.as_ref());
            if let Some(running) = running.filter(|it| it.is_adoptable && self.still_names(it)) {
                reported.entry(&running.generation.job).or_default().insert(running.rank, (id, running));
            }
        }
        reported
    }

    fn still_names(
        &self,
        Running { generation: GenerationId { job, number }, mesh_id, .. }: &Running,
    ) -> bool {
        let is_listed = self.register.generation(job) == *number
            && self.register.runs.get(job).is_some_and(|run| run.mesh_id == Some(*mesh_id));
        self.jobs.get(job).is_some_and(|it| it.record.wants_hosts() && it.record.generation == *number)
            && (is_listed || planted(Bug::AdoptsAFencedGeneration))
    }

    /// `None` unless the generation can go on.
    fn roster(&self, ranks: &Ranks<'_>, data_roots: &DataRoots) -> Option<Roster> {
        let (_, first @ Running { generation: id, mesh_id, .. }) = ranks.get(&0)?;
        let entry @ JobEntry { record, .. } = &self.jobs[&id.job];
        let may_go_on = is_complete(ranks)
            && entry.is_adopted()
            && entry.may_run(Instant::now())
            && !self.may_be_behind(&id.job)
            && first.data_roots == *data_roots
            && record.submission.job.spec.check_guard().is_ok();
        let holders = ranks.values().flat_map(|(_, running)| &running.holders).map(|peer| {
            let session = self.session(&peer.id).filter(|session| session.info.peer == *peer)?;
            (!self.hosts[&peer.id].draining).then(|| (peer.id.clone(), session.number))
        });
        may_go_on.then_some(Roster {
            id: id.clone(),
            mesh_id: *mesh_id,
            members: ranks.values().map(|&(host, _)| host.clone()).collect(),
            sessions: holders.collect::<Option<_>>()?,
            manifest_holders: self.register.runs.get(&id.job)?.manifest_holders.clone(),
            has_whole_layers: first.has_whole_layers,
        })
    }

    fn adopt(&mut self, roster: Roster) {
        let (job, number) = (roster.id.job.clone(), roster.id.number);
        let JobEntry { record, live } = self.job(&job);
        let saved_step = record.saved_step();
        tracing::info!(%job, generation = number, hosts = roster.members.len(), "adopted after step {saved_step}");
        (live.grant, live.inherited) = (roster.members.clone(), Vec::new());
        live.phase.go_to(Phase::Forming);
        live.grant.sort();
        // The last leader may have ended an interruption after it last wrote its handover.
        let has_ended = |(step, _)| record.recoveries.back().is_some_and(|recovery| recovery.step > step);
        if live.interruption.as_ref().is_none_or(|it| it.handed_over.is_some_and(has_ended)) {
            let began_at = live.interruption.as_ref().map_or_else(Instant::now, |it| it.began_at);
            live.interruption = Some(Interruption { began_at, ..Interruption::now(CHANGE_OF_LEADER.into()) });
        }
        let generation = self.watch_generation(roster, false);
        for member in &generation.members {
            self.order([Order::Tell(
                member.clone(),
                protocol::Order::Adopt(generation.id.clone(), saved_step),
            )]);
        }
        let duties = vec![Duty::PublishRegister, Duty::Watch(generation)];
        self.order([Order::Start(Task::Drive(job, duties)), Order::Announce]);
    }
}

fn is_complete(ranks: &Ranks<'_>) -> bool {
    ranks.get(&0).is_some_and(|(_, running)| running.size == ranks.len())
}
