//! The leader's side of one generation: starting it, detecting that it must end, and stopping its hosts.
//!
//! Invariants:
//! - A generation's number is written to the store, which fences all older ones, before any host hears of it.
//! - Planning holds no lock and runs on a thread of its own, so no job file can delay the commits of another job.
//! - Any fault ends it. Unsaved work is dropped and computed again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{sync::mpsc, time::Instant};
use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::SelfTest;
use trimtab_protocol::{Assignment, Fault, GenerationId, HostInfo, LastRank, Order, Report};

use crate::election::store::Deposed;
use crate::health::links;
use crate::jobs::assign::assignments;
use crate::jobs::blame::Verdict;
use crate::jobs::ranks::in_rank_order;
use crate::jobs::restore::{Restored, restore};
use crate::jobs::schedule::offers;
use crate::jobs::{records, recoveries};
use crate::record::JobRecord;
use crate::term::host::HostEntry;
use crate::term::{State, Term};

const UNLISTED_PENALTY: Duration = Duration::from_secs(5);

/// Why a generation ended.
pub(crate) enum Ending {
    /// The job is done, or its desired state or grant has changed.
    Dismissed,
    /// It could not be started, for this reason.
    Unformed(String),
    Lost(Vec<HostId>),
    Faults(Vec<(HostId, Fault)>),
    /// Its hosts have tested the job's own code, and this is the result to hold all hosts to.
    Tested(SelfTest),
}

/// A running generation.
pub(crate) struct Generation {
    pub id: GenerationId,
    /// Its hosts, sorted by id. `members` has the same hosts in order of rank.
    grant: Vec<HostId>,
    pub members: Vec<HostId>,
    /// The hosts that keep its manifests.
    pub manifest_holders: Vec<HostId>,
    /// The session of every host that computes or keeps copies.
    pub sessions: BTreeMap<HostId, u64>,
    pub inbox: mpsc::Receiver<(HostId, Report)>,
    pub began: Instant,
    /// Whether its hosts only test the job's own code, because there is no reference to train by yet.
    pub is_self_test: bool,
    /// When the step that it starts from was saved, in Unix seconds.
    pub resumed_step_saved_at: Option<f64>,
}

/// The hosts of a generation, as they were when it was planned.
struct Roster {
    grant: Vec<HostId>,
    /// The members by rank, and then the spares that may keep copies, each with the number of its session.
    hosts: Vec<(HostId, u64)>,
    /// By rank.
    trainers: Vec<(HostInfo, Option<LastRank>)>,
    confirm_step: Option<u64>,
}

fn session(state: &State, host: &HostId) -> Option<u64> {
    Some(state.hosts.get(host)?.session.as_ref()?.number)
}

impl Generation {
    /// Finds the saved step, fences the old generation, and starts a new one on the granted hosts.
    pub async fn form(term: &Arc<Term>, job: &JobId) -> Result<Result<Self, Ending>, Deposed> {
        let Some(restored) = restore(term, job).await? else { return Ok(Err(Ending::Dismissed)) };
        let Restored { record, inventory, .. } = &restored;
        let copies = record.submission.job.spec.save.copies;
        // The submission goes to the disks before any step does, so that a lost store can be rebuilt from
        // them.
        let submission = record.submission.to_file(job);
        let submission_holders = inventory.replicate(submission.id(), Some(&submission), copies).await;
        if submission_holders.len() < copies {
            let why =
                format!("only {} of {copies} hosts could write to their disks", submission_holders.len());
            return Ok(Err(Ending::Unformed(why)));
        }

        // The number exceeds every generation on the disks too, in case the store has lost some.
        let number = inventory.files(job).map(|file| file.generation).fold(record.generation, u64::max) + 1;
        let fence = |now: Option<&JobRecord>| {
            let mut next = now.filter(|now| *now == record && now.wants_hosts())?.clone();
            next.generation = number;
            Some(next)
        };
        if !records::update(term, job, fence).await? {
            return Ok(Err(Ending::Dismissed));
        }
        // The unsaved files of fenced generations can never be committed, and may be what fills a disk.
        let unsaved = |file: &&FileId| file.kind != Kind::Submission && file.step > record.saved_step();
        inventory.remove(inventory.files(job).filter(unsaved).collect()).await;
        let saved_at = recoveries::saved_at(term, job, &restored).await;
        let (id, restored) = (GenerationId { job: job.clone(), number }, Arc::new(restored));
        let planned = Self::plan(term, &restored, &id).await;
        Ok(planned.and_then(|(roster, assignments)| {
            Self::start(term, &restored, id, roster, assignments, saved_at)
        }))
    }

    async fn plan(
        term: &Term,
        restored: &Arc<Restored>,
        id: &GenerationId,
    ) -> Result<(Roster, Vec<Assignment>), Ending> {
        let roster = Self::choose_hosts(term, restored, id)?;
        let name = blake3::hash(format!("{} {} {}", term.id, id.job, id.number).as_bytes());
        let mesh_id = u128::from_le_bytes(*name.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let (restored, id) = (restored.clone(), id.clone());
        let plan = async move {
            let hosts =
                Vec::from_iter(roster.hosts.iter().filter_map(|(host, _)| restored.inventory.host(host)));
            let trainers = Vec::from_iter(roster.trainers.iter().map(|(info, last)| (info, last.as_ref())));
            let assignments = assignments(&restored, &id, mesh_id, &hosts, &trainers);
            (roster, assignments)
        };
        let planned = term.config.platform.compute(plan).await;
        planned.map_err(|crash| Ending::Unformed(format!("it could not be planned: {crash}")))
    }

    fn choose_hosts(term: &Term, restored: &Restored, id: &GenerationId) -> Result<Roster, Ending> {
        let (state, now) = (&mut *term.state.lock(), Instant::now());
        let grant = state.jobs[&id.job].live.grant.clone();
        let mut members = in_rank_order(&id.job, &grant, |host| state.hosts.get(host)?.last_rank.as_ref());
        let confirm_step = state.jobs[&id.job].live.unconfirmed.as_ref().map(|(step, _)| *step);
        if confirm_step.is_some() && !members.is_empty() {
            // Optimizer updates are not cross-checked, so each must be made by another host than before.
            members.rotate_left(1);
        }
        let mut hosts = Vec::new();
        for member in &members {
            match restored.inventory.host(member).filter(|_| session(state, member).is_some()) {
                Some(host) => hosts.push(host),
                None if restored.inventory.unanswered.contains(member) => {
                    let why = "it does not say what its disk holds".to_owned();
                    state.apply(
                        &id.job,
                        Verdict::SetAside { host: member.clone(), penalty: UNLISTED_PENALTY, why },
                    );
                }
                None => {}
            }
        }
        let complete = !members.is_empty() && hosts.len() == members.len();
        let spares = offers(state, now).into_iter().filter(|offer| grant.binary_search(&offer.id).is_err());
        let spares = spares.filter(|offer| !state.jobs[&id.job].live.full_disks.has(&offer.id));
        hosts.extend(spares.filter_map(|offer| restored.inventory.host(&offer.id)));
        if !complete || hosts.len() < restored.record.submission.job.spec.save.copies {
            return Err(match restored.inventory.unanswered.first() {
                Some(host) => Ending::Unformed(format!("host {host} does not say what its disk holds")),
                None => Ending::Dismissed,
            });
        }

        let trainer = |member| {
            let host = state.hosts.get(member)?;
            Some((host.session.as_ref()?.info.clone(), host.last_rank.clone()))
        };
        let with_session = |id: &HostId| Some((id.clone(), session(state, id)?));
        let hosts = hosts.iter().filter_map(|host| with_session(&host.peer.id)).collect();
        Ok(Roster { grant, hosts, trainers: members.iter().filter_map(trainer).collect(), confirm_step })
    }

    /// Sends the assignments, unless their hosts have changed meanwhile. The lock is held throughout, so they match the
    /// grant of this instant.
    fn start(
        term: &Term,
        restored: &Restored,
        id: GenerationId,
        Roster { grant, hosts, trainers, confirm_step }: Roster,
        mut assignments: Vec<Assignment>,
        resumed_step_saved_at: Option<f64>,
    ) -> Result<Self, Ending> {
        let (state, now) = (&mut *term.state.lock(), Instant::now());
        let members = Vec::from_iter(trainers.into_iter().map(|(info, _)| info.peer.id));
        let planned_sessions = BTreeMap::from_iter(hosts);
        assignments.iter_mut().for_each(|assignment| assignment.confirm_step = confirm_step);
        assignments[0].times_quarantined =
            members.iter().map(|id| state.register.quarantine().count(id)).collect();
        let involved = assignments.iter().flat_map(Assignment::holders);
        let sessions: BTreeMap<HostId, u64> =
            involved.filter_map(|peer| Some((peer.id.clone(), *planned_sessions.get(&peer.id)?))).collect();
        let has_same_sessions = sessions.iter().all(|(host, &number)| session(state, host) == Some(number));
        if state.jobs[&id.job].live.grant != grant || !has_same_sessions {
            return Err(Ending::Dismissed);
        }
        let manifest_holders = assignments[0].copyset.iter().map(|peer| peer.id.clone()).collect();
        let assignments = links::read_over_dead_links_last(state, assignments);
        state.job(&id.job).live.health.begin_generation(&assignments[0]);
        // Room for one prepared step, and for each host to say that it serves and to report one fault.
        let (reports, inbox) = mpsc::channel(2 * members.len() + 1);
        for (member, assignment) in members.iter().zip(assignments) {
            if let Some(HostEntry { session: Some(session), last_rank, .. }) = state.hosts.get_mut(member) {
                *last_rank = Some(assignment.last_rank());
                session.generation = Some((id.clone(), reports.clone()));
                session.order(Order::Start(Box::new(assignment)));
            }
        }
        let live = &mut state.job(&id.job).live;
        (live.involved, live.awaits_first_step) = (sessions.keys().cloned().collect(), true);
        tracing::info!(job = %id.job, generation = id.number, hosts = members.len(), "starting after step {}", restored.record.saved_step());
        let submission = &restored.record.submission;
        let is_self_test = submission.job.runs_code() && submission.reference.is_none();
        Ok(Self {
            id,
            grant,
            members,
            manifest_holders,
            sessions,
            inbox,
            began: now,
            is_self_test,
            resumed_step_saved_at,
        })
    }

    /// Why the generation must end, given the current state of its hosts and its job. `None` if it can
    /// continue.
    pub fn reason_to_end(&self, term: &Term) -> Option<Ending> {
        let state = term.state.lock();
        let host = |id: &HostId| state.hosts.get(id);
        let present = |id: &HostId, number: u64| {
            host(id).and_then(|host| host.session.as_ref()).is_some_and(|session| session.number == number)
        };
        let lost: Vec<HostId> = self
            .sessions
            .iter()
            .filter(|(id, number)| !present(id, **number))
            .map(|(id, _)| id.clone())
            .collect();
        if !lost.is_empty() {
            return Some(Ending::Lost(lost));
        }
        let entry = &state.jobs[&self.id.job];
        // A host that was moved to another job and back since the last check has abandoned this generation.
        let on_task = |id: &HostId| {
            host(id)
                .and_then(|host| host.session.as_ref()?.generation.as_ref())
                .is_some_and(|(task, _)| *task == self.id)
        };
        let goes_on = entry.record.generation == self.id.number
            && entry.live.grant == self.grant
            && entry.live.proven_step <= entry.record.saved_step()
            && self.members.iter().all(on_task)
            && self.sessions.keys().filter_map(host).all(|host| !host.draining);
        (!goes_on).then_some(Ending::Dismissed)
    }

    /// Stops the hosts that are still working for it.
    pub fn dismiss(&self, term: &Term) {
        let state = &mut *term.state.lock();
        let live = &mut state.job(&self.id.job).live;
        (live.involved, live.awaits_first_step) = (Vec::new(), false);
        live.health.end_generation();
        for member in &self.members {
            let session = state.hosts.get_mut(member).and_then(|host| host.session.as_mut());
            if let Some(session) = session
                && session.generation.take_if(|(id, _)| *id == self.id).is_some()
            {
                session.order(Order::Stop(self.id.clone()));
            }
        }
    }
}
