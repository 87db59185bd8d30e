//! A job's coordinator: it forms one epoch after another, and commits their steps.
//!
//! Invariants:
//! - An epoch is fenced into the store before any host hears of it.
//! - A step is committed by swapping (epoch, step - 1) for (epoch, step, manifest), so an older epoch
//!   can commit nothing, however late it wakes.
//! - Any doubt ends the epoch. Unsaved work is dropped, never repaired.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};
use trimtab_store::{
    HostId, JobId,
    files::{FileId, Kind},
    sabotage::{Bug, planted},
};

use super::{
    Recovery, Wish,
    assign::assignments,
    blame::{self, Verdict},
    jobs::{self, JobRecord, Saved},
    restore::{Restored, restore},
    schedule::{offers, reschedule},
    term::{Deposed, State, Term},
};
use crate::{
    protocol::{Assignment, EpochId, Fault, Order, Receipt, Report},
    train::StepRecord,
};

/// After the first report of a fault, how long to wait for others, or for the loss that explains it.
const REPORT_WINDOW: Duration = Duration::from_millis(500);
const RETRY_FIRST: Duration = Duration::from_millis(25);
const RETRY_MAX: Duration = Duration::from_secs(2);
/// A job is called stalled once this many epochs in a row have failed without saving a step.
const STALLED_AFTER_EPOCHS: u32 = 3;
/// A step that fails its checks this often is no accident, and the job fails.
const REFUSALS_MAX: u32 = 8;
const AVOID_FOR: Duration = Duration::from_secs(30);
const UNSURVEYED_PENALTY: Duration = Duration::from_secs(5);
/// Speeds are noisy while an epoch warms up.
const SPEED_SETTLES_AFTER: Duration = Duration::from_secs(20);
const RECENT_RECORDS: usize = 128;
const RECOVERIES_KEPT: usize = 100;

/// Why an epoch ended.
enum Ending {
    /// The job is done, or its wish or grant has changed.
    Dismissed,
    /// It could not be started, for this reason.
    Unformed(String),
    Lost(Vec<HostId>),
    Faults(Vec<(HostId, Fault)>),
}

/// A running epoch.
struct Epoch {
    id: EpochId,
    members: Vec<HostId>,
    /// The session of every host that computes or keeps copies.
    sessions: BTreeMap<HostId, u64>,
    inbox: mpsc::Receiver<(HostId, Report)>,
    began: Instant,
}

struct Driver {
    term: Arc<Term>,
    job: JobId,
    /// Epochs that have failed since the last saved step, and how many of those refused a step.
    failures: u32,
    refusals: u32,
    /// What interrupted the job, and when, until it saves a step again.
    interruption: Option<(String, Instant)>,
}

/// Runs `job` for as long as it has hosts.
pub(super) async fn drive(term: Arc<Term>, job: JobId) -> Result<(), Deposed> {
    let turn = term.with_job(&job, |entry| entry.live.turn.clone());
    let _turn = turn.lock().await;
    let mut driver =
        Driver { term: term.clone(), job: job.clone(), failures: 0, refusals: 0, interruption: None };
    loop {
        reschedule(&term);
        let has_hosts = term.with_job(&job, |entry| {
            entry.live.driven = !entry.live.grant.is_empty();
            entry.live.driven
        });
        if !has_hosts {
            term.repair.notify_one();
            return Ok(());
        }
        let ending = match driver.form().await? {
            Ok(mut epoch) => {
                let ending = driver.watch(&mut epoch).await?;
                driver.dismiss(&epoch);
                ending
            }
            Err(ending) => ending,
        };
        driver.conclude(ending).await?;
        sleep((RETRY_FIRST * (1 << driver.failures.min(10)) / 2).min(RETRY_MAX)).await;
    }
}

impl Driver {
    /// Finds the saved step, fences the old epoch, and starts a new one on the granted hosts.
    async fn form(&self) -> Result<Result<Epoch, Ending>, Deposed> {
        let (term, job) = (&self.term, &self.job);
        let Some(restored) = restore(term, job).await? else { return Ok(Err(Ending::Dismissed)) };
        let Restored { record, survey, .. } = &restored;
        let copies = record.card.job.spec.save.copies;
        // Before any step is saved, the disks must be able to say whose it is.
        let card = record.card.to_file(job);
        let card_holders = survey.replicate(card.id(), Some(&card), copies).await;
        if card_holders.len() < copies {
            let why = format!("only {} of {copies} hosts could write to their disks", card_holders.len());
            return Ok(Err(Ending::Unformed(why)));
        }

        // Past every epoch on the disks too, in case the store has forgotten some.
        let number = survey.files(job).map(|file| file.epoch).fold(record.epoch, u64::max) + 1;
        let fence = |now: Option<&JobRecord>| {
            let mut next = now.filter(|now| *now == record && now.wants_hosts())?.clone();
            next.epoch = number;
            Some(next)
        };
        if !jobs::update(term, job, fence).await? {
            return Ok(Err(Ending::Dismissed));
        }
        // What fenced epochs left unsaved can never be committed, and may be what fills a disk.
        let unsaved = |file: &&FileId| file.kind != Kind::Card && file.step > record.saved_step();
        survey.remove(survey.files(job).filter(unsaved).collect()).await;
        Ok(self.start(&restored, EpochId { job: job.clone(), number }))
    }

    /// Sends the assignments. The lock is held throughout, so they match the grant of this instant.
    fn start(&self, restored: &Restored, id: EpochId) -> Result<Epoch, Ending> {
        let (state, now) = (&mut *self.term.state.lock(), Instant::now());
        let members = state.jobs[&self.job].live.grant.clone();
        let session = |state: &State, host: &HostId| Some(state.hosts.get(host)?.session.as_ref()?.number);
        let mut hosts = Vec::new();
        for member in &members {
            match restored.survey.host(member).filter(|_| session(state, member).is_some()) {
                Some(host) => hosts.push(host),
                None if restored.survey.unanswered.contains(member) => {
                    let why = "it does not say what its disk holds".to_owned();
                    apply(
                        state,
                        &self.job,
                        Verdict::SetAside { host: member.clone(), penalty: UNSURVEYED_PENALTY, why },
                    );
                }
                None => {}
            }
        }
        let complete = !members.is_empty() && hosts.len() == members.len();
        let spares = offers(state, now).into_iter().filter(|offer| members.binary_search(&offer.id).is_err());
        hosts.extend(spares.filter_map(|offer| restored.survey.host(&offer.id)));
        if !complete || hosts.len() < restored.record.card.job.spec.save.copies {
            return Err(match restored.survey.unanswered.first() {
                Some(host) => Ending::Unformed(format!("host {host} does not say what its disk holds")),
                None => Ending::Dismissed,
            });
        }

        let name = blake3::hash(format!("{} {} {}", self.term.id, id.job, id.number).as_bytes());
        let mesh_id = u128::from_le_bytes(*name.as_bytes().first_chunk().expect("a hash has 32 bytes"));
        let assignments = assignments(restored, &id, mesh_id, &hosts, members.len());
        let involved = assignments.iter().flat_map(|assignment: &Assignment| &assignment.copyset);
        let sessions: BTreeMap<HostId, u64> =
            involved.filter_map(|peer| Some((peer.id.clone(), session(state, &peer.id)?))).collect();
        // Room for one prepared step, and one fault from each host.
        let (reports, inbox) = mpsc::channel(members.len() + 1);
        for (member, assignment) in members.iter().zip(assignments) {
            if let Some(session) = state.hosts.get_mut(member).and_then(|host| host.session.as_mut()) {
                session.epoch = Some((id.clone(), reports.clone()));
                session.order(Order::Start(Box::new(assignment)));
            }
        }
        let live = &mut state.job(&self.job).live;
        (live.involved, live.awaits_first_step) = (sessions.keys().cloned().collect(), true);
        tracing::info!(job = %id.job, epoch = id.number, hosts = members.len(), "starting after step {}", restored.record.saved_step());
        Ok(Epoch { id, members, sessions, inbox, began: now })
    }

    /// Commits the epoch's steps until something ends it.
    async fn watch(&mut self, epoch: &mut Epoch) -> Result<Ending, Deposed> {
        let mut changes = self.term.control.subscribe();
        changes.mark_changed();
        let (mut faults, mut deadline) = (Vec::new(), None);
        loop {
            tokio::select! {
                biased;
                Some((host, report)) = epoch.inbox.recv() => match report {
                    Report::Prepared { manifest, record_json } => match serde_json::from_slice(&record_json) {
                        Ok(record) => {
                            if !self.commit(epoch, manifest, record).await? {
                                return Ok(Ending::Dismissed);
                            }
                        }
                        Err(error) => return Ok(Ending::Faults(vec![(host, Fault::Refused(error.to_string()))])),
                    },
                    Report::Failed(fault) => {
                        faults.push((host, fault));
                        deadline.get_or_insert(Instant::now() + REPORT_WINDOW);
                    }
                },
                _ = changes.changed() => {
                    if let Some(ending) = self.reason_to_end(epoch) {
                        return Ok(ending);
                    }
                }
                () = sleep_until(deadline.unwrap_or(epoch.began)), if deadline.is_some() => {
                    return Ok(Ending::Faults(faults));
                }
            }
        }
    }

    fn reason_to_end(&self, epoch: &Epoch) -> Option<Ending> {
        let state = self.term.state.lock();
        let host = |id: &HostId| state.hosts.get(id);
        let present = |id: &HostId, number: u64| {
            host(id).and_then(|host| host.session.as_ref()).is_some_and(|session| session.number == number)
        };
        let lost: Vec<HostId> = epoch
            .sessions
            .iter()
            .filter(|(id, number)| !present(id, **number))
            .map(|(id, _)| id.clone())
            .collect();
        if !lost.is_empty() {
            return Some(Ending::Lost(lost));
        }
        let entry = &state.jobs[&self.job];
        // A host that was lent to another job and returned since the last look has dropped this epoch.
        let on_task = |id: &HostId| {
            host(id)
                .and_then(|host| host.session.as_ref()?.epoch.as_ref())
                .is_some_and(|(task, _)| *task == epoch.id)
        };
        let goes_on = entry.record.epoch == epoch.id.number
            && entry.live.grant == epoch.members
            && entry.live.proven_step <= entry.record.saved_step()
            && epoch.members.iter().all(on_task)
            && epoch.sessions.keys().filter_map(host).all(|host| !host.draining);
        (!goes_on).then_some(Ending::Dismissed)
    }

    /// The swap that makes a step exist. Says whether the epoch goes on.
    async fn commit(&mut self, epoch: &Epoch, manifest: FileId, record: StepRecord) -> Result<bool, Deposed> {
        let step = manifest.step;
        let advance = |now: Option<&JobRecord>| {
            let is_next = |now: &&JobRecord| now.epoch == epoch.id.number && now.saved_step() + 1 == step;
            let mut next = now.filter(|now| is_next(now) || planted(Bug::NoFencing))?.clone();
            next.saved = Some(Saved { manifest, digest: record.digest.clone() });
            Some(next)
        };
        if !jobs::update(&self.term, &self.job, advance).await? {
            return Ok(false);
        }

        let (state, now) = (&mut *self.term.state.lock(), Instant::now());
        for id in epoch.sessions.keys() {
            state.hosts.entry(id.clone()).and_modify(|host| host.standing.served(now));
        }
        if let Some(verdict) = blame::too_slow(&record).filter(|_| now - epoch.began > SPEED_SETTLES_AFTER) {
            apply(state, &self.job, verdict);
        }
        let entry = state.job(&self.job);
        (self.failures, self.refusals) = (0, 0);
        (entry.live.trouble, entry.live.awaits_first_step) = (None, false);
        if let Some((cause, since)) = self.interruption.take() {
            let (at, seconds, hosts) = (record.saved_at, (now - since).as_secs_f64(), epoch.members.len());
            push_bounded(
                &mut entry.live.recoveries,
                Recovery { step, at, cause, seconds, hosts },
                RECOVERIES_KEPT,
            );
        }
        push_bounded(&mut entry.live.recent, Arc::new(record), RECENT_RECORDS);
        let (receipt, goes_on) =
            (Receipt { step, pinned: entry.pinned_steps().collect() }, !entry.record.is_done());
        if let Some(session) = state.hosts.get(&epoch.members[0]).and_then(|host| host.session.as_ref()) {
            session.order(Order::Committed(epoch.id.clone(), receipt));
        }
        self.term.progress.send_replace(());
        Ok(goes_on)
    }

    fn dismiss(&self, epoch: &Epoch) {
        let state = &mut *self.term.state.lock();
        let live = &mut state.job(&self.job).live;
        (live.involved, live.awaits_first_step) = (Vec::new(), false);
        for member in &epoch.members {
            let session = state.hosts.get_mut(member).and_then(|host| host.session.as_mut());
            if let Some(session) = session
                && session.epoch.take_if(|(id, _)| *id == epoch.id).is_some()
            {
                session.order(Order::Stop(epoch.id.clone()));
            }
        }
    }

    /// Draws the consequences of an ending, for the hosts and for the job.
    async fn conclude(&mut self, ending: Ending) -> Result<(), Deposed> {
        let (cause, fatal) = match ending {
            Ending::Dismissed => return Ok(()),
            Ending::Unformed(why) => (why, false),
            Ending::Lost(hosts) => (self.count_losses(&hosts), false),
            Ending::Faults(faults) => self.judge(&faults),
        };
        tracing::warn!(job = %self.job, "the epoch ended: {cause}");
        self.failures += 1;
        self.interruption.get_or_insert((cause.clone(), Instant::now()));
        if fatal {
            let fail = |now: Option<&JobRecord>| {
                Some(now.filter(|now| now.wants_hosts())?.with_wish(Wish::Fail(cause)))
            };
            jobs::update(&self.term, &self.job, fail).await?;
        } else if self.failures >= STALLED_AFTER_EPOCHS {
            self.term.with_job(&self.job, |entry| entry.live.trouble = Some(cause));
        }
        self.term.announce();
        Ok(())
    }

    fn count_losses(&self, lost: &[HostId]) -> String {
        let mut state = self.term.state.lock();
        for id in lost {
            state.hosts.entry(id.clone()).and_modify(|host| {
                host.standing.lost();
                if host.session.is_some() {
                    host.standing.arrived(Instant::now());
                }
            });
        }
        match lost {
            [host] => format!("host {host} was lost"),
            _ => format!("{} hosts were lost, {} among them", lost.len(), lost[0]),
        }
    }

    /// The likeliest cause, and whether it is the end of the job.
    fn judge(&mut self, faults: &[(HostId, Fault)]) -> (String, bool) {
        let state = &mut *self.term.state.lock();
        let hosts = state.jobs[&self.job].live.grant.len();
        let offences = |id: &HostId| state.hosts.get(id).map_or(0, |host| host.standing.offences());
        for verdict in blame::judge(faults, hosts, self.failures > 0, offences) {
            apply(state, &self.job, verdict);
        }
        let weight = |(_, fault): &&(HostId, Fault)| match fault {
            Fault::Diverged(_) => 0,
            Fault::Closed(_) => 2,
            _ => 1,
        };
        let (host, fault) = faults.iter().min_by_key(weight).expect("a report opened the window");
        self.refusals += u32::from(matches!(fault, Fault::Refused(_)));
        match fault {
            Fault::Diverged(why) => (why.clone(), true),
            _ => (format!("host {host} reports that {fault}"), self.refusals >= REFUSALS_MAX),
        }
    }
}

fn apply(state: &mut State, job: &JobId, verdict: Verdict) {
    let now = Instant::now();
    match verdict {
        Verdict::Avoid { host, why } => drop(state.job(job).live.avoid.insert(host, (now + AVOID_FOR, why))),
        Verdict::SetAside { host: id, penalty, why } => {
            if let Some(host) = state.hosts.get_mut(&id) {
                tracing::warn!(host = %id, "set aside: {why}");
                host.standing.set_aside(now, penalty, why);
            }
        }
    }
}

fn push_bounded<T>(queue: &mut std::collections::VecDeque<T>, item: T, length_max: usize) {
    if queue.len() >= length_max {
        queue.pop_front();
    }
    queue.push_back(item);
}
