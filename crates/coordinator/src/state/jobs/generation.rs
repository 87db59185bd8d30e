//! The leader's side of one generation: starting it, detecting that it must end, and stopping its hosts.
//!
//! Invariant: any fault ends it. Its hosts keep their unsaved work for the next one only if nothing casts doubt on that. For planned
//! changes see `wind_down`.

use std::collections::{BTreeMap, BTreeSet};

use tokio::sync::mpsc;
use tokio::time::Instant;
use trimtab_checkpoint::saved::Spread;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::SelfTest;
use trimtab_protocol as protocol;
use trimtab_protocol::{Assignment, Fault, GenerationId, HostInfo, LastRank, Report, Role};
use trimtab_replication::rule::Rule;

use crate::state::health::{is_too_slow_to_hold, links};
use crate::state::jobs::assign::{Restored, host_shapes, log_holders_by_file};
use crate::state::jobs::phase::Phase;
use crate::state::jobs::ranks::in_rank_order;
use crate::state::jobs::suitability::{
    could_add_a_domain, full_holders, must_add_a_domain, spare_holders, too_few_racks,
};
use crate::state::jobs::wind_down::WindDown;
use crate::state::register::Change;
use crate::state::{Duty, JobEntry, Order, State, Task};

/// Why a generation ended.
pub(crate) enum Ending {
    /// The job is done, its desired state or grant has changed, or its copies can be kept further apart.
    Dismissed,
    /// It could not be started, for this reason.
    Unformed(String),
    /// It could not be started, and these hosts did not say what their disks hold.
    Unlisted(Vec<HostId>),
    Lost(Vec<HostId>),
    /// All its hosts were waiting, as these words say.
    Deadlock(String),
    Faults(Vec<(HostId, Fault)>),
    /// Its hosts have tested the job's own code, and this is the result to hold all hosts to.
    Tested(SelfTest),
}

/// What an ending says of the work that hosts have finished, the mildest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Doubt {
    /// It is only about which hosts and disks are there.
    None,
    /// Some host could not go on. The others' work is kept, unless that has happened before in this step.
    Trouble,
    /// The arithmetic or the step itself is in question.
    Grave,
}

impl Doubt {
    fn of(fault: &Fault) -> Self {
        use Fault::*;
        match fault {
            Closed(_) | Cut(_) | WorkerKilled(_) | Disk(..) | DiskFull { .. } | Unreadable(_) => Self::None,
            Stuck(why) if why == protocol::vitals::PROCESS_IS_FROZEN => Self::None,
            Stuck(_) | Panicked | OverLimit(_) | Data(_) | Unsuitable(_) => Self::Trouble,
            Corrupt(..) | WrongResult(..) | Disputed { .. } | Diverged { .. } | Refused(_) | Model(_) => {
                Self::Grave
            }
        }
    }
}

impl Ending {
    /// A pass that `was_under_way` in a deadlock would stay in it.
    fn doubt(&self, was_under_way: bool) -> Doubt {
        match self {
            Self::Dismissed | Self::Lost(_) => Doubt::None,
            Self::Deadlock(_) if !was_under_way => Doubt::Trouble,
            Self::Faults(faults) => faults.iter().map(|(_, it)| Doubt::of(it)).max().unwrap_or(Doubt::None),
            _ => Doubt::Grave,
        }
    }

    /// Whether this host's own process has had trouble, and so may not go on with its work.
    fn is_trouble_of(&self, host: &HostId) -> bool {
        matches!(self, Self::Faults(faults) if faults.iter().any(|(id, it)| id == host && Doubt::of(it) != Doubt::None))
    }
}

/// A running generation.
pub(crate) struct Generation {
    pub id: GenerationId,
    /// Its hosts, sorted by id. `members` has the same hosts in order of rank.
    grant: Vec<HostId>,
    pub members: Vec<HostId>,
    /// The session of every host that computes or keeps copies.
    pub sessions: BTreeMap<HostId, u64>,
    pub inbox: mpsc::Receiver<(HostId, Report)>,
    /// Whether its hosts only test the job's own code, because there is no reference to train by yet.
    pub is_self_test: bool,
    /// How many of its steps this leader has committed.
    pub commits: u64,
    /// When the job's newest step was saved, in Unix seconds.
    pub saved_at: Option<f64>,
    /// The hosts with a notice that have said that they have left its pass on whole layers.
    pub handed_in: BTreeSet<HostId>,
    /// Whether the steward has said that such a pass is over.
    pub pass_has_ended: bool,
}

/// The hosts of a generation that is started or adopted.
pub(super) struct Roster {
    pub id: GenerationId,
    pub mesh_id: u128,
    /// By rank.
    pub members: Vec<HostId>,
    /// The session of every host that computes or keeps copies.
    pub sessions: BTreeMap<HostId, u64>,
    pub manifest_holders: Vec<HostId>,
    pub has_whole_layers: bool,
}

/// A generation that has fenced off the older ones, with its hosts as they were when it was planned.
pub(crate) struct Plan {
    pub id: GenerationId,
    pub grant: Vec<HostId>,
    /// The members by rank, and then the spares that may keep copies, each with the number of its session.
    pub hosts: Vec<(HostId, u64)>,
    /// The same for hosts that have no room for the job. They only keep the frozen weights that they have.
    pub full_hosts: Vec<(HostId, u64)>,
    /// By rank.
    pub trainers: Vec<(HostInfo, Option<LastRank>)>,
    /// That of all trainers.
    pub protocol: u32,
    pub confirm_step: Option<u64>,
    /// Rank 0's role, if it is a successor that trains already.
    pub prepared: Option<Role>,
    pub assignments: Vec<Assignment>,
    /// The most that one host has to send before the saved step has all its copies.
    pub repair_bytes: u64,
    pub saved_at: Option<f64>,
}

impl Plan {
    pub fn choose_hosts(
        state: &State,
        restored: &Restored,
        id: GenerationId,
        saved_at: Option<f64>,
    ) -> Result<Self, Ending> {
        let (live, now) = (&state.jobs[&id.job].live, Instant::now());
        let grant = live.grant.clone();
        let heir =
            state.jobs[&id.job].heir().filter(|it| it.begins_after == Some(restored.record.saved_step()));
        let prepared = heir.map(|it| it.role.clone());
        let mut members = match &prepared {
            Some(role) => role.members.iter().map(|peer| peer.id.clone()).collect(),
            None => in_role_order(state, &id.job, &grant),
        };
        let confirm_step = live.suspicion.unconfirmed.as_ref().map(|(step, _)| *step);
        if confirm_step.is_some() && !members.is_empty() {
            // Optimizer updates are not cross-checked, so each must be made by another host than before.
            members.rotate_left(1);
        }
        let present = members.iter().filter(|member| state.session(member).is_some());
        let mut hosts = Vec::from_iter(present.filter_map(|member| restored.inventory.host(member)));
        let complete =
            !members.is_empty() && hosts.len() == members.len() && state.have_one_protocol(&members);
        let copies = restored.record.submission.job.spec.save.copies;
        let mut spread = Spread::of(hosts.iter().map(|host| host.site()), copies);
        for spare in spare_holders(state, &id.job, now) {
            let Some(host) = restored.inventory.host(&spare.id) else { continue };
            let is_wanted =
                spare.backoff.is_none() || hosts.len() < copies || spread.gains_a_stable_host(host.site());
            if is_wanted && !is_too_slow_to_hold(state, &id.job, &spare.id) {
                spread.add(host.site());
                hosts.push(host);
            }
        }
        let rule = Rule::new(copies, state.stable_host_count());
        if !complete || !rule.is_met_by(hosts.iter().map(|host| host.site())) {
            let unlisted = restored.inventory.unanswered.clone();
            return Err(if unlisted.is_empty() { Ending::Dismissed } else { Ending::Unlisted(unlisted) });
        }
        let min_racks = state.min_racks(&restored.record.submission.job.spec);
        // A host that is slow, or in backoff, is the last resort for a rack.
        let mut racks = BTreeSet::from_iter(hosts.iter().map(|host| &host.domain));
        for spare in spare_holders(state, &id.job, now) {
            let host = restored.inventory.host(&spare.id);
            hosts.extend(host.filter(|host| racks.len() < min_racks && racks.insert(&host.domain)));
        }
        if let Some(why) = too_few_racks(hosts.iter().map(|host| &host.domain), min_racks) {
            return Err(Ending::Unformed(why));
        }

        let trainers = trainers(state, &id.job, &members);
        let with_session = |id: &HostId| Some((id.clone(), state.session(id)?.number));
        let hosts = hosts.iter().filter_map(|host| with_session(&host.peer.id)).collect();
        let full_hosts = full_holders(state, &id.job, now).filter_map(with_session).collect();
        Ok(Self {
            protocol: members.first().and_then(|id| state.session(id)).map_or(0, |it| it.protocol),
            id,
            grant,
            hosts,
            full_hosts,
            trainers,
            confirm_step,
            prepared,
            assignments: Vec::new(),
            repair_bytes: 0,
            saved_at,
        })
    }
}

/// The `hosts` of a job's next generation, by rank.
pub(super) fn in_role_order(state: &State, job: &JobId, hosts: &[HostId]) -> Vec<HostId> {
    let mut members = in_rank_order(job, hosts, |host| state.hosts.get(host)?.last_rank.as_ref());
    // Rank 0 writes the manifest and the history.
    let is_stable = |id: &HostId| state.hosts.get(id).is_some_and(|host| !host.is_spot());
    if let Some(first_stable) = members.iter().position(is_stable) {
        members.swap(0, first_stable);
    }
    members
}

/// What a placement is to assume of those `members` that are connected, and what each did last.
pub(super) fn trainers(state: &State, job: &JobId, members: &[HostId]) -> Vec<(HostInfo, Option<LastRank>)> {
    let trainer = |id| Some((state.session(id)?.info.clone(), state.hosts[id].last_rank.clone()));
    let mut trainers: Vec<_> = members.iter().filter_map(trainer).collect();
    for (info, _) in &mut trainers {
        info.memory_bytes = state.jobs[job].live.breaches.plannable_bytes(info.memory_bytes);
    }
    trainers
}

impl Generation {
    /// Why the generation must end, given the current state of its hosts and its job. `None` if it can
    /// continue.
    pub fn reason_to_end(&self, state: &State) -> Option<Ending> {
        let lost = state.lost_sessions(&self.sessions);
        if !lost.is_empty() {
            return Some(Ending::Lost(lost));
        }
        let entry = &state.jobs[&self.id.job];
        if let Some(why) = &entry.live.health.deadlock {
            return Some(Ending::Deadlock(why.clone()));
        }
        // A host that was moved to another job and back since the last check has abandoned this generation.
        let on_task = |id: &HostId| state.session(id).is_some_and(|session| session.is_in(&self.id));
        let goes_on = entry.record.generation == self.id.number
            && entry.live.grant == self.grant
            && entry.live.proven_step <= entry.record.saved_step()
            && self.members.iter().all(on_task)
            && !entry.live.wind_down.is_overdue
            && !entry.live.findings.are_waiting()
            && !self.sessions.keys().any(|id| is_too_slow_to_hold(state, &self.id.job, id))
            && !must_add_a_domain(state, &self.id.job, Instant::now());
        (!goes_on).then_some(Ending::Dismissed)
    }
}

impl State {
    pub(super) fn lost_sessions(&self, sessions: &BTreeMap<HostId, u64>) -> Vec<HostId> {
        let is_lost = |id: &&HostId| self.session(id).is_none_or(|session| session.number != sessions[*id]);
        sessions.keys().filter(is_lost).cloned().collect()
    }

    /// Orders the plan's hosts to start, unless they or the job's grant have changed since it was made.
    pub fn start_generation(&mut self, plan: Plan) {
        let Plan {
            id,
            grant,
            hosts,
            full_hosts,
            trainers,
            protocol: _,
            confirm_step,
            prepared,
            mut assignments,
            repair_bytes,
            saved_at,
        } = plan;
        let members = Vec::from_iter(trainers.into_iter().map(|(info, _)| info.peer.id));
        let planned_sessions = BTreeMap::from_iter(hosts.into_iter().chain(full_hosts));
        assignments.iter_mut().for_each(|assignment| assignment.role.confirm_step = confirm_step);
        self.add_findings(&id.job, &members, &mut assignments);
        let involved = assignments.iter().flat_map(Assignment::holders);
        let sessions: BTreeMap<HostId, u64> =
            involved.filter_map(|peer| Some((peer.id.clone(), *planned_sessions.get(&peer.id)?))).collect();
        let heir = self.jobs[&id.job].heir().filter(|it| it.role == assignments[0].role);
        let live = &self.jobs[&id.job].live;
        // A successor that has begun with such a host is better handed over again than stopped.
        let is_leaving = |id: &HostId| {
            self.hosts[id].is_leaving()
                && (self.may_be_released(id) || !heir.is_some_and(|it| it.has(id)))
                && !self.stays_for_the_step(live, id)
        };
        if live.grant != grant
            || !self.lost_sessions(&sessions).is_empty()
            || sessions.keys().any(is_leaving)
            || prepared.is_some() && heir.is_none_or(|it| !self.lost_sessions(&it.sessions).is_empty())
        {
            return self.drop_successor(&id.job);
        }
        if prepared.is_some() {
            self.job(&id.job).live.successor = None;
        } else {
            self.drop_successor(&id.job);
            // All hosts need rank 0's weights, so holding it back is enough.
            assignments[0].awaits_repair_for = self.time_for_repair(&id.job, repair_bytes);
        }
        assignments.iter_mut().for_each(|it| it.may_follow_a_pass = self.jobs[&id.job].live.may_have_a_pass);
        assignments[0].follows_a_fault = self.jobs[&id.job].live.interruption.is_some();
        if !assignments[0].awaits_repair_for.is_zero() {
            let release = Task::Release(id.clone(), members[0].clone(), assignments[0].awaits_repair_for);
            self.order([Order::Start(release)]);
        }
        let assignments = links::read_over_dead_links_last(self, assignments);
        let Assignment { role: Role { mesh_id, job, reference, .. }, copyset, saved_step, .. } =
            &assignments[0];
        let is_self_test = job.runs_code() && reference.is_none();
        let how = if prepared.is_some() { "handed over" } else { "starting" };
        tracing::info!(job = %id.job, generation = id.number, hosts = members.len(), "{how} after step {saved_step}");
        let manifest_holders = copyset.iter().map(|peer| peer.id.clone()).collect();
        let has_whole_layers = assignments[0].placement.parallelism.has_whole_layers();
        let roster = Roster { id, mesh_id: *mesh_id, members, sessions, manifest_holders, has_whole_layers };
        let generation = Generation { saved_at, ..self.watch_generation(roster, is_self_test) };
        self.job(&generation.id.job).live.log_holders = log_holders_by_file(&assignments);
        let chunks = assignments[0].placement.chunks_by_owner();
        for ((member, assignment), owned_chunks) in generation.members.iter().zip(assignments).zip(chunks) {
            let last_rank =
                LastRank { generation: generation.id.clone(), rank: assignment.rank, owned_chunks };
            self.hosts.entry(member.clone()).and_modify(|host| host.last_rank = Some(last_rank));
            self.order([Order::Tell(member.clone(), protocol::Order::Start(assignment.into()))]);
        }
        // The hosts load and compute while the register is published, so that adds no delay.
        self.order([Duty::PublishRegister, Duty::Watch(generation)].map(Order::Next));
    }

    /// Makes this the job's running generation. Its members must be connected, and be the job's grant.
    pub(super) fn watch_generation(&mut self, roster: Roster, is_self_test: bool) -> Generation {
        let Roster { id, mesh_id, members, sessions, manifest_holders, has_whole_layers } = roster;
        self.change_register(Change::RunBegins { job: &id.job, mesh_id, manifest_holders });
        // Room for one prepared step, and for each host to say that it serves, that it has handed in, and to report one fault.
        let (reports, inbox) = mpsc::channel(3 * members.len() + 1);
        for member in &members {
            if let Some(session) = self.hosts.get_mut(member).and_then(|host| host.session.as_mut()) {
                (session.generation, session.running) = (Some((id.clone(), reports.clone())), None);
            }
        }
        let shapes = host_shapes(members.iter().filter_map(|id| Some(&self.session(id)?.info)));
        let JobEntry { record, live } = self.job(&id.job);
        let (saved_step, saved_by) = record.saved_position();
        live.interruption.iter_mut().for_each(|it| it.began_at = it.began_at(saved_step));
        let machines = members.iter().cloned().zip(shapes.iter().map(|shape| shape.machine));
        live.health.begin_generation(machines.collect(), saved_by == id.number);
        live.involved = sessions.keys().cloned().collect();
        live.phase.go_to(if saved_by == id.number { Phase::Steady } else { Phase::FirstStep });
        live.steward = has_whole_layers.then(|| members[0].clone());
        live.may_have_a_pass |= has_whole_layers;
        live.step_hosts = members.iter().filter(|_| has_whole_layers).cloned().collect();
        live.wind_down =
            if is_self_test { WindDown::default() } else { WindDown::of(id.clone(), members[0].clone()) };
        Generation {
            id,
            grant: live.grant.clone(),
            members,
            sessions,
            inbox,
            is_self_test,
            commits: 0,
            saved_at: None,
            handed_in: BTreeSet::new(),
            pass_has_ended: false,
        }
    }

    /// Orders the hosts that are still working for `generation` to stop, unless they have gone on to its heir.
    pub(super) fn dismiss(&mut self, generation: &Generation, ending: &Ending) {
        let Generation { id, members, .. } = generation;
        let JobEntry { record, live } = self.job(&id.job);
        let is_sound = match ending.doubt(live.health.ended_within_a_pass) {
            Doubt::None => true,
            Doubt::Trouble => !std::mem::replace(&mut live.has_kept_work_through_trouble, true),
            Doubt::Grave => false,
        };
        // A step on whole layers is worth the wait for a host that the job cannot do without.
        let awaits_a_host = live.may_have_a_pass && record.wants_hosts();
        let goes_on = is_sound && (awaits_a_host || !live.grant.is_empty());
        live.choose_stayers(generation, goes_on);
        let stop = |host| match goes_on && !ending.is_trouble_of(host) {
            true => protocol::Order::Interrupt(id.clone()),
            false => protocol::Order::Stop(id.clone()),
        };
        if could_add_a_domain(self, &id.job, Instant::now()) {
            let entry = self.job(&id.job);
            entry.live.ended_for_a_domain_after = Some(entry.record.saved_step());
        }
        let live = &mut self.job(&id.job).live;
        live.involved.clear();
        live.phase.go_to(Phase::Forming);
        live.log_holders.clear();
        live.health.end_generation();
        if std::mem::take(&mut live.wind_down).is_due() {
            self.order([Order::Announce, Order::Repair]);
        }
        for member in members {
            let session = self.hosts.get_mut(member).and_then(|host| host.session.as_mut());
            if let Some(session) = session.filter(|session| session.is_in(id)) {
                session.generation = None;
                if !self.jobs[&id.job].heir().is_some_and(|it| it.has(member)) {
                    self.order([Order::Tell(member.clone(), stop(member))]);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::tests::pool;

    #[test]
    fn a_frozen_process_that_was_killed_is_like_a_lost_host_and_a_stuck_one_that_lives_loses_its_own_work() {
        let (host, other): (HostId, HostId) = ("h1".parse().unwrap(), "h2".parse().unwrap());
        let outcome = |why: &str| {
            let faults =
                vec![(host.clone(), Fault::Stuck(why.into())), (other.clone(), Fault::Closed(host.clone()))];
            let ending = Ending::Faults(faults);
            (ending.doubt(true), [&host, &other].map(|it| ending.is_trouble_of(it)))
        };
        assert_eq!(outcome(protocol::vitals::PROCESS_IS_FROZEN), (Doubt::None, [false; 2]));
        assert_eq!(outcome("the computation is blocked"), (Doubt::Trouble, [true, false]));
    }

    /// Ends one generation of three hosts for each of these faults of the second, with no step saved in between. Returns for each
    /// which hosts may keep their work.
    fn keepers_after<const COUNT: usize>(faults: [Fault; COUNT]) -> [Vec<bool>; COUNT] {
        let state = &mut pool();
        let (job, members) =
            (state.jobs.keys().next().unwrap().clone(), Vec::from_iter(state.hosts.keys().cloned()));
        state.job(&job).live.grant.clone_from(&members);
        state.job(&job).live.phase.go_to(Phase::Forming);
        faults.map(|fault| {
            let roster = Roster {
                id: GenerationId { job: job.clone(), number: 1 },
                mesh_id: 1,
                members: members.clone(),
                sessions: members.iter().cloned().zip(0..).collect(),
                manifest_holders: Vec::new(),
                has_whole_layers: true,
            };
            let generation = state.watch_generation(roster, false);
            state.dismiss(&generation, &Ending::Faults(vec![(members[1].clone(), fault)]));
            let keeps = |order| match order {
                Order::Tell(_, protocol::Order::Interrupt(_)) => Some(true),
                Order::Tell(_, protocol::Order::Stop(_)) => Some(false),
                _ => None,
            };
            state.orders.drain(..).filter_map(keeps).collect()
        })
    }

    #[test]
    fn a_second_trouble_before_a_saved_step_discards_all_work_and_so_does_a_grave_fault_at_once() {
        let (loss, stuck) =
            (Fault::Closed("c".parse().unwrap()), Fault::Stuck("the computation is blocked".into()));
        let keepers = keepers_after([loss.clone(), stuck, loss, Fault::Panicked]);
        assert_eq!(keepers, [[true; 3], [true, false, true], [true; 3], [false; 3]]);
        let host: HostId = "b".parse().unwrap();
        for grave in [Fault::Refused(String::new()), Fault::WrongResult(host, String::new())] {
            assert_eq!(keepers_after([grave]), [[false; 3]]);
        }
    }
}
