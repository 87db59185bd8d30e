//! A job's coordinator: it forms one generation after another, and commits their steps.
//!
//! Invariant: a step is committed by swapping (generation, previous saved step) for (generation, step, manifest), so an older
//! generation can commit nothing, however late it wakes.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::{SelfTest, StepRecord};
use trimtab_protocol::{CommitAck, Fault, Order, Report};

use crate::api::view;
use crate::election::store::Deposed;
use crate::health::links::{self, Investigation};
use crate::jobs::blame::Suspicion;
use crate::jobs::generation::{Ending, Generation};
use crate::jobs::schedule::reschedule;
use crate::jobs::{blame, full_disks, hung_data, output, own_code, records, recoveries};
use crate::record::{DesiredState, JobRecord, Saved};
use crate::term::Term;
use crate::term::job::{Interruption, JobEntry};
use crate::{health, register};

/// After the first report of a fault, how long to wait for others, or for the loss that explains it.
const REPORT_WINDOW: Duration = Duration::from_millis(500);
const RETRY_FIRST: Duration = Duration::from_millis(25);
const RETRY_MAX: Duration = Duration::from_secs(2);
/// A job is called stalled once this many generations in a row have failed without saving a step.
const STALLED_AFTER_GENERATIONS: u32 = 3;
/// A job fails if it passes a limit twice within this time.
const OVER_LIMIT_FORGIVEN_AFTER: Duration = Duration::from_secs(24 * 3600);
/// A failure of a job's own code is forgotten with the first step that is saved this long after it.
const STRIKES_FORGIVEN_AFTER: Duration = Duration::from_secs(3600);
/// Parsing more than this takes over a millisecond, which other jobs' commits must not wait for.
const RECORD_BYTES_PARSED_IN_PLACE: usize = 256 << 10;
const RECENT_RECORDS: usize = 128;
/// A spare that passes its probes this soon saves the job a second restart.
const JOINING_WAIT_MAX: Duration = Duration::from_secs(1);

struct Driver {
    term: Arc<Term>,
    job: JobId,
    /// The number of generations that have failed since the last saved step.
    failures: u32,
    refusals: u32,
    investigation: Investigation,
}

/// Runs `job` for as long as it has hosts.
pub(crate) async fn drive(term: Arc<Term>, job: JobId) -> Result<(), Deposed> {
    let turn = term.with_job(&job, |entry| entry.live.turn.clone());
    let _turn = turn.lock().await;
    let mut driver = Driver {
        term: term.clone(),
        job: job.clone(),
        failures: 0,
        refusals: 0,
        investigation: Investigation::default(),
    };
    loop {
        reschedule(&term);
        driver.await_joining_hosts().await;
        let has_hosts = term.with_job(&job, |entry| {
            entry.live.driven = !entry.live.grant.is_empty();
            entry.live.driven
        });
        if !has_hosts {
            term.repair.notify_one();
            return Ok(());
        }
        let ending = match Generation::form(&term, &job).await? {
            Ok(mut generation) => {
                // The hosts load and compute meanwhile, so this adds no delay.
                term.change_register(register::Change::RunBegins(&job, generation.manifest_holders.clone()));
                register::publish(&term).await?;
                let members = generation.members.clone();
                let ending = tokio::select! {
                    biased;
                    ending = driver.watch(&mut generation) => ending?,
                    never = links::probe_when_overdue(&term, &job, &members) => match never {},
                };
                generation.dismiss(&term);
                ending
            }
            Err(ending) => ending,
        };
        driver.conclude(ending).await?;
        sleep((RETRY_FIRST * (1 << driver.failures.min(10)) / 2).min(RETRY_MAX)).await;
    }
}

impl Driver {
    async fn await_joining_hosts(&self) {
        let (mut changes, deadline) = (self.term.control.subscribe(), Instant::now() + JOINING_WAIT_MAX);
        let is_waiting = || !links::unverified(&self.term.state.lock(), &self.job).is_empty();
        while is_waiting() && timeout_at(deadline, changes.changed()).await.is_ok() {}
    }

    /// Commits the generation's steps until something ends it.
    async fn watch(&mut self, generation: &mut Generation) -> Result<Ending, Deposed> {
        if generation.is_self_test {
            return Ok(self.await_self_tests(generation).await);
        }
        let mut changes = self.term.control.subscribe();
        changes.mark_changed();
        let (mut faults, mut deadline, mut serving) = (Vec::new(), None, 0);
        loop {
            tokio::select! {
                biased;
                Some((host, report)) = generation.inbox.recv() => match report {
                    Report::Prepared { manifest, records_json } => match self.parse(records_json).await {
                        Ok(records) => {
                            if !self.commit(generation, manifest, records).await? {
                                return Ok(Ending::Dismissed);
                            }
                        }
                        Err(error) => return Ok(Ending::Faults(vec![(host, Fault::Refused(error))])),
                    },
                    // A wrong result needs no other report, and another ending must not be allowed to hide
                    // it.
                    Report::Failed(fault @ Fault::WrongResult(..)) => return Ok(Ending::Faults(vec![(host, fault)])),
                    Report::Output(lines) => output::log(&self.job, &lines),
                    Report::SelfTested(_) | Report::Vitals(_) => {}
                    Report::Serving => {
                        serving += 1;
                        if serving == generation.members.len() {
                            recoveries::note_serving(&self.term, &self.job);
                        }
                    }
                    Report::Failed(fault) => {
                        faults.push((host, fault));
                        deadline.get_or_insert(Instant::now() + REPORT_WINDOW);
                    }
                },
                _ = changes.changed() => {
                    if let Some(ending) = generation.reason_to_end(&self.term) {
                        return Ok(ending);
                    }
                }
                () = sleep_until(deadline.unwrap_or(generation.began)), if deadline.is_some() => {
                    return Ok(Ending::Faults(faults));
                }
            }
        }
    }

    async fn parse(&self, records_json: Vec<Bytes>) -> Result<Vec<Arc<StepRecord>>, String> {
        if records_json.iter().map(Bytes::len).sum::<usize>() <= RECORD_BYTES_PARSED_IN_PLACE {
            return parse_records(&records_json);
        }
        let parsed = self.term.config.platform.compute(async move { parse_records(&records_json) }).await;
        parsed.map_err(|crash| crash.to_string())?
    }

    /// Waits for every host, since one that fails at once must not decide for those that are still importing.
    async fn await_self_tests(&self, generation: &mut Generation) -> Ending {
        let mut changes = self.term.control.subscribe();
        changes.mark_changed();
        let (mut tests, mut faults) = (Vec::new(), Vec::new());
        while tests.len() + faults.len() < generation.members.len() {
            tokio::select! {
                biased;
                Some((host, report)) = generation.inbox.recv() => match report {
                    Report::SelfTested(test) => tests.push((host, test)),
                    Report::Failed(fault) => faults.push((host, fault)),
                    Report::Output(lines) => output::log(&self.job, &lines),
                    Report::Prepared { .. } | Report::Serving | Report::Vitals(_) => {}
                },
                _ = changes.changed() => {
                    if let Some(ending) = generation.reason_to_end(&self.term) {
                        return ending;
                    }
                }
            }
        }
        if tests.is_empty() {
            return Ending::Faults(faults);
        }
        own_code::choose_reference(&tests).map_or_else(Ending::Faults, Ending::Tested)
    }

    /// The next generation copies the changed submission to the disks before it computes a step.
    async fn set_reference(&self, reference: SelfTest) -> Result<(), Deposed> {
        tracing::info!(job = %self.job, "its hosts must have {}", reference.platform);
        let set = |now: Option<&JobRecord>| {
            let mut next = now.filter(|now| now.wants_hosts())?.with_desired_state(DesiredState::Run);
            next.submission.reference = Some(reference);
            Some(next)
        };
        records::update(&self.term, &self.job, set).await.map(drop)
    }

    /// Commits a step by swapping the job's record. Returns whether the generation continues.
    async fn commit(
        &mut self,
        generation: &Generation,
        manifest: FileId,
        new_records: Vec<Arc<StepRecord>>,
    ) -> Result<bool, Deposed> {
        let (step, previous_saved_step) = (manifest.step, manifest.previous_saved_step());
        let record = new_records.last().expect("a prepared step has a record").clone();
        let interruption = self.term.with_job(&self.job, |entry| entry.live.interruption.clone());
        let recovery = interruption.map(|interruption| {
            interruption.ended_by(&record, generation.resumed_step_saved_at, generation.members.len())
        });
        let advance = |now: Option<&JobRecord>| {
            let is_next = |now: &&JobRecord| {
                now.generation == generation.id.number && now.saved_step() == previous_saved_step
            };
            let mut next = now.filter(|now| is_next(now) || planted(Bug::NoFencing))?.clone();
            next.saved = Some(Saved { manifest, digest: record.digest.clone() });
            if let Some(recovery) = recovery.clone() {
                push_bounded(&mut next.recoveries, recovery, recoveries::STORED_MAX);
            }
            Some(next)
        };
        if !records::update(&self.term, &self.job, advance).await? {
            return Ok(false);
        }

        let (state, now) = (&mut *self.term.state.lock(), Instant::now());
        for id in generation.sessions.keys() {
            state.hosts.entry(id.clone()).and_modify(|host| host.backoff.served(now));
        }
        let entry = state.job(&self.job);
        entry.live.health.note_commit(now, &new_records);
        (entry.live.strikes.kills, entry.live.trail) = Default::default();
        if entry.live.struck_at.take_if(|at| now - *at > STRIKES_FORGIVEN_AFTER).is_some() {
            entry.live.strikes.hosts.clear();
        }
        (self.failures, self.refusals, self.investigation) = (0, 0, Investigation::default());
        (entry.live.trouble, entry.live.awaits_first_step) = (None, false);
        entry.live.unconfirmed.take_if(|(unconfirmed_step, _)| *unconfirmed_step <= step);
        if let Some(recovery) = recovery {
            entry.live.interruption = None;
            push_bounded(&mut entry.live.recoveries, recovery, recoveries::REMEMBERED_MAX);
        }
        if new_records[0].step > previous_saved_step + 1 {
            entry.live.recent.clear();
        }
        new_records
            .into_iter()
            .for_each(|record| push_bounded(&mut entry.live.recent, record, RECENT_RECORDS));
        let (commit_ack, goes_on) =
            (CommitAck { step, pinned: entry.pinned_steps().collect() }, !entry.record.is_done());
        if let Some(session) = state.hosts.get(&generation.members[0]).and_then(|host| host.session.as_ref())
        {
            session.order(Order::Committed(generation.id.clone(), commit_ack));
        }
        self.term.progress.send_replace(());
        Ok(goes_on)
    }

    /// Applies the consequences of an ending to the hosts and to the job.
    async fn conclude(&mut self, ending: Ending) -> Result<(), Deposed> {
        let began_at = recoveries::began_at(&self.term, &ending);
        let (cause, fatal) = match ending {
            Ending::Dismissed => return Ok(()),
            Ending::Unformed(why) => (why, false),
            Ending::Lost(hosts) => (self.count_losses(&hosts), false),
            Ending::Tested(reference) => return self.set_reference(reference).await,
            Ending::Faults(faults) if full_disks::leave_out(&self.term, &self.job, &faults) => {
                (faults.iter().find_map(|(_, fault)| full_disks::cause(fault)).unwrap_or_default(), false)
            }
            Ending::Faults(faults) => match (self.judge_own_code(&faults).await?, &faults[..]) {
                (Some(outcome), _) => outcome,
                (_, [(_, Fault::WrongResult(culprit, what))]) => self.quarantine(culprit, what).await?,
                _ => {
                    self.investigate_links(&faults).await;
                    let outcome = self.judge(&faults);
                    let failure = self.term.state.lock().follow_faults(&self.job, &faults);
                    hung_data::probe_stuck_hosts(&self.term, &self.job, &faults);
                    failure.map_or(outcome, |why| (why, true))
                }
            },
        };
        tracing::warn!(job = %self.job, "the generation ended: {cause}");
        self.failures += 1;
        self.term.with_job(&self.job, |entry| {
            let first = || Interruption { began_at, ..Interruption::now(cause.clone()) };
            entry.live.interruption.get_or_insert_with(first).serving_seconds = None;
        });
        if fatal {
            let fail = |now: Option<&JobRecord>| {
                Some(now.filter(|now| now.wants_hosts())?.with_desired_state(DesiredState::Fail(cause)))
            };
            records::update(&self.term, &self.job, fail).await?;
        } else if self.failures >= STALLED_AFTER_GENERATIONS {
            self.term.with_job(&self.job, |entry| entry.live.trouble = Some(cause));
        }
        self.term.announce();
        Ok(())
    }

    async fn investigate_links(&mut self, faults: &[(HostId, Fault)]) {
        let reported = blame::failed_links(faults, self.failures > 0);
        let ends = Vec::from_iter(reported.iter().flat_map(|(reporter, peer)| [reporter, peer]));
        if !reported.is_empty() && !health::leave_out_if_slow(&mut self.term.state.lock(), &self.job, &ends) {
            let hosts = self.term.with_job(&self.job, |entry| entry.live.grant.clone());
            self.investigation.run(&self.term, &hosts, &reported).await;
        }
    }

    fn count_losses(&self, lost: &[HostId]) -> String {
        let mut state = self.term.state.lock();
        health::leave_out_if_slow(&mut state, &self.job, &Vec::from_iter(lost));
        for id in lost {
            state.hosts.entry(id.clone()).and_modify(|host| {
                host.backoff.lost();
                if host.session.is_some() {
                    host.backoff.arrived(Instant::now());
                }
            });
        }
        match lost {
            [host] => format!("host {host} was lost"),
            _ => format!("{} hosts were lost, {} among them", lost.len(), lost[0]),
        }
    }

    /// Returns what to tell the job's owner, and whether it is the end of the job.
    async fn quarantine(&self, culprit: &HostId, what: &str) -> Result<(String, bool), Deposed> {
        if !self.term.state.lock().try_quarantine(culprit, &self.job, format!("it computed {what} wrongly")) {
            let why = format!(
                "one host after another disagrees with the rest, last {culprit} about {what}, so the job's own \
                 computation is probably not reproducible; `trimtab hosts` shows whom it has had quarantined"
            );
            return Ok((why, true));
        }
        self.discard_uncommitted_step().await?;
        self.term.announce();
        register::publish(&self.term).await?;
        Ok((format!("host {culprit} computed {what} wrongly, and was quarantined"), false))
    }

    /// The step before a wrong result may be durable and not yet committed. Unless it is fenced off, the next generation
    /// adopts it.
    async fn discard_uncommitted_step(&self) -> Result<(), Deposed> {
        let fence = |now: Option<&JobRecord>| {
            let mut next = now?.clone();
            next.generation += 1;
            Some(next)
        };
        records::update(&self.term, &self.job, fence).await.map(drop)
    }

    /// Like [`Self::judge`], for the faults that a job's own code can cause. `None` if there are none.
    async fn judge_own_code(&self, faults: &[(HostId, Fault)]) -> Result<Option<(String, bool)>, Deposed> {
        let outcome = {
            let state = &mut *self.term.state.lock();
            let JobEntry { record, live } = &state.jobs[&self.job];
            let usable = view::trainers(state).into_iter().filter(|id| !live.unsuitable.contains_key(id));
            let (job, mut strikes) = (&record.submission.job, live.strikes.clone());
            let judgement = own_code::judge(faults, usable.count() > job.min_hosts(), &mut strikes);
            let Some(judgement) = judgement.filter(|_| job.runs_code()) else { return Ok(None) };
            for (host, why) in judgement.unsuitable {
                if let Some(session) = state.hosts.get(&host).and_then(|host| host.session.as_ref()) {
                    let number = session.number;
                    state.job(&self.job).live.unsuitable.insert(host, (number, why));
                }
            }
            let live = &mut state.job(&self.job).live;
            if strikes.hosts != live.strikes.hosts {
                live.struck_at = Some(Instant::now());
            }
            live.strikes = strikes;
            for (_, fault) in faults {
                if let Fault::Disputed { step, .. } = fault {
                    live.unconfirmed = Some((*step, fault.to_string()));
                }
            }
            (judgement.cause, judgement.is_fatal)
        };
        if faults.iter().any(|(_, fault)| matches!(fault, Fault::WrongResult(..))) {
            self.discard_uncommitted_step().await?;
        }
        Ok(Some(outcome))
    }

    /// Carries out the judgement on `faults`. Returns the likeliest cause, and whether it is the end of the job.
    fn judge(&mut self, faults: &[(HostId, Fault)]) -> (String, bool) {
        let state = &mut *self.term.state.lock();
        let live = &state.jobs[&self.job].live;
        let over_limit_at = live.over_limit_at.filter(|at| at.elapsed() < OVER_LIMIT_FORGIVEN_AFTER);
        let (unconfirmed, was_over_limit) = (live.unconfirmed.clone(), over_limit_at.is_some());
        let before = Suspicion { refusals: self.refusals, unconfirmed, was_over_limit };
        let offences = |id: &HostId| state.hosts.get(id).map_or(0, |host| host.backoff.offences());
        let judgement = blame::judge(faults, live.grant.len(), offences, before);
        judgement.verdicts.into_iter().for_each(|verdict| state.apply(&self.job, verdict));
        self.refusals = judgement.suspicion.refusals;
        let live = &mut state.job(&self.job).live;
        live.unconfirmed = judgement.suspicion.unconfirmed;
        live.over_limit_at =
            judgement.suspicion.was_over_limit.then(|| over_limit_at.unwrap_or_else(Instant::now));
        (judgement.cause, judgement.is_fatal)
    }
}

fn parse_records(records_json: &[Bytes]) -> Result<Vec<Arc<StepRecord>>, String> {
    let parse = |json: &Bytes| serde_json::from_slice(json).map(Arc::new).map_err(|error| error.to_string());
    if records_json.is_empty() {
        Err("it has no record".into())
    } else {
        records_json.iter().map(parse).collect()
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T, length_max: usize) {
    if queue.len() >= length_max {
        queue.pop_front();
    }
    queue.push_back(item);
}
