//! A job's coordinator: it forms one generation after another, and commits their steps. It does the I/O, and
//! `conclusion` decides.
//!
//! Invariant: a step is committed by swapping (generation, previous saved step) for (generation, step, manifest), so an older
//! generation can commit nothing, however late it wakes. A step whose acknowledgement was lost with a leader is swapped for itself.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::StepRecord;
use trimtab_protocol::{Fault, NEWEST_RECORDS, Report};

use crate::error::Deposed;
use crate::record::{DesiredState, JobRecord, Saved};
use crate::state::health::links::unverified;
use crate::state::jobs::generation::{Ending, Generation, Plan};
use crate::state::jobs::recoveries::{self, push_bounded};
use crate::state::jobs::successor::JOINING_WAIT_MAX;
use crate::state::jobs::wind_down::HandIn;
use crate::state::jobs::{blame, full_disks, own_code, suitability};
use crate::state::{Duty, Event};
use crate::tasks::health::links::{self, Investigation};
use crate::tasks::jobs::{records, takeover};
use crate::tasks::register;
use crate::tasks::term::Term;

/// After the first report of a fault, how long to wait for others, or for the loss that explains it.
const REPORT_WINDOW: Duration = Duration::from_millis(500);
/// The same, while all reports are only echoes of one that a slow link may be holding up.
const REPORT_WINDOW_FOR_ECHOES: Duration = Duration::from_secs(2);
const RETRY_FIRST: Duration = Duration::from_millis(25);
const RETRY_MAX: Duration = Duration::from_secs(2);
/// Parsing more than this takes over a millisecond, which other jobs' commits must not wait for.
const RECORD_BYTES_PARSED_IN_PLACE: usize = 256 << 10;
/// So many of a generation's first commits supersede the steps of an earlier one, which only the repairer removes.
const COMMITS_OVER_OLD_STEPS: u64 = 2;
const REMOVALS_AWAITED_FOR: Duration = Duration::from_secs(3);
/// A long notice must not stop a job whose hand-over cannot succeed.
const LAST_COPIES_AWAITED_FOR: Duration = Duration::from_secs(25);
const POLL: Duration = Duration::from_millis(50);

struct Driver<'a> {
    term: &'a Arc<Term>,
    job: &'a JobId,
    investigation: Investigation,
}

/// Runs `job` for as long as it has hosts. An adopted generation comes with its `duties`.
pub(crate) async fn drive(term: &Arc<Term>, job: &JobId, duties: Vec<Duty>) -> Result<(), Deposed> {
    let turn = term.state().jobs[job].live.turn.clone();
    let _turn = turn.lock().await;
    let mut driver = Driver { term, job, investigation: Investigation::default() };
    driver.carry_out_all(duties).await?;
    loop {
        if term.state().jobs[job].live.findings.are_waiting() {
            driver.carry_out_all(term.handle(Event::Ended(job, None, Ending::Dismissed))).await?;
        }
        term.handle(Event::Reschedule);
        driver.await_last_copies().await;
        driver.await_joining_hosts().await;
        if term.state().jobs[job].live.grant.is_empty() {
            term.handle(Event::DriverStopped(job));
            return Ok(());
        }
        let refusal = term.state().jobs[job].record.submission.job.spec.check_guard().err();
        if let Some(refusal) = refusal {
            driver.carry_out(Duty::Fail(refusal.to_string())).await?;
            continue;
        }
        let duties = match Plan::make(term, job).await? {
            Ok(plan) => term.handle(Event::Planned(plan.into())),
            Err(ending) => term.handle(Event::Ended(job, None, ending)),
        };
        driver.carry_out_all(duties).await?;
        let failures = term.state().jobs[job].live.failures;
        sleep((RETRY_FIRST * (1 << failures.min(10)) / 2).min(RETRY_MAX)).await;
    }
}

impl Driver<'_> {
    async fn carry_out_all(&mut self, duties: Vec<Duty>) -> Result<(), Deposed> {
        let mut duties = VecDeque::from(duties);
        while let Some(duty) = duties.pop_front() {
            duties.extend(self.carry_out(duty).await?);
        }
        self.term.handle(Event::DutiesDone(self.job));
        Ok(())
    }

    /// Returns the duties that follow from this one.
    async fn carry_out(&mut self, duty: Duty) -> Result<Vec<Duty>, Deposed> {
        let Self { term, job, .. } = *self;
        match duty {
            Duty::Watch(mut generation) => {
                let (members, mut early_probes) = (generation.members.clone(), None);
                let ending = tokio::select! {
                    biased;
                    ending = self.watch(&mut generation) => ending?,
                    never = links::probe_when_overdue(term, job, &members) => match never {},
                    never = links::probe_when_idle(term, job, &members, &mut early_probes) => match never {},
                };
                let duties = term.handle(Event::Ended(job, Some(&generation), ending));
                self.investigation.early_probes = early_probes
                    .filter(|_| matches!(duties[..], [Duty::Investigate(..) | Duty::ProbeTheRest(_)]));
                return Ok(duties);
            }
            Duty::Investigate(reported, faults, began_at) => {
                let hosts = term.state().jobs[job].live.grant.clone();
                self.investigation.run(term, job, &hosts, &reported).await;
                return Ok(term.handle(Event::Investigated(job, faults, began_at)));
            }
            Duty::ProbeTheRest(reported) => {
                let hosts = term.state().jobs[job].live.grant.clone();
                self.investigation.probe_the_rest(term, job, &hosts, &reported).await;
            }
            Duty::PublishRegister => register::publish(term).await?,
            // The next generation copies the changed submission to the disks before it computes a step.
            Duty::SetReference(reference) => {
                tracing::info!(%job, "its hosts must have {}", reference.platform);
                let set = |now: Option<&JobRecord>| {
                    let mut next = now.filter(|now| now.wants_hosts())?.with_desired_state(DesiredState::Run);
                    next.submission.reference = Some(reference);
                    Some(next)
                };
                records::update(term, job, set).await?;
            }
            Duty::DiscardUncommittedStep { accused } => {
                records::update(term, job, |now| Some(now?.fenced_and_accusing(&accused))).await?;
            }
            Duty::Fail(cause) => {
                let fail = |now: &JobRecord| now.with_desired_state(DesiredState::Fail(cause));
                records::update(term, job, |now| now.filter(|now| now.wants_hosts()).map(fail)).await?;
                term.announce();
            }
        }
        Ok(Vec::new())
    }

    /// Loading and saving would take the links that the saved step needs to outlast its holders.
    async fn await_last_copies(&self) {
        let began_at = Instant::now();
        let must_wait = || {
            let live = &self.term.state().jobs[self.job].live;
            live.is_endangered && !live.grant.is_empty()
        };
        while must_wait() && began_at.elapsed() < LAST_COPIES_AWAITED_FOR {
            sleep(POLL).await;
        }
    }

    async fn await_joining_hosts(&self) {
        let (mut changes, deadline) = (self.term.changes(), Instant::now() + JOINING_WAIT_MAX);
        let is_waiting = || {
            let state = self.term.state();
            state.jobs[self.job].heir().is_none() && !unverified(&state, self.job).is_empty()
        };
        while is_waiting() && timeout_at(deadline, changes.changed()).await.is_ok() {}
    }

    /// Commits the generation's steps until something ends it.
    async fn watch(&mut self, generation: &mut Generation) -> Result<Ending, Deposed> {
        let mut changes = self.term.changes();
        changes.mark_changed();
        let (mut faults, mut deadline, mut serving, mut tests) = (Vec::new(), None, 0, Vec::new());
        let mut first_fault_at = None;
        // A self-test waits for every host, since one that fails at once must not decide for those that are still importing.
        while !generation.is_self_test || tests.len() + faults.len() < generation.members.len() {
            let (host, report) = tokio::select! {
                biased;
                Some(message) = generation.inbox.recv() => message,
                _ = changes.changed() => match generation.reason_to_end(&self.term.state()) {
                    Some(ending) => return Ok(ending),
                    None => continue,
                },
                () = sleep_until(deadline.unwrap_or_else(Instant::now)), if deadline.is_some() => break,
            };
            match report {
                Report::SelfTested(test) if generation.is_self_test => tests.push((host, test)),
                Report::Failed(fault) if generation.is_self_test => faults.push((host, fault)),
                _ if generation.is_self_test => {}
                // The step may have been finished from work that the finding is about.
                Report::Prepared { .. } if self.term.state().jobs[self.job].live.findings.are_waiting() => {
                    return Ok(Ending::Dismissed);
                }
                Report::Prepared { manifest, records_json } => match self.parse_newest(&records_json).await {
                    Ok(records) => {
                        if !self.commit(generation, manifest, records, records_json).await? {
                            // The commit may lack a witness because that host was lost.
                            return Ok(match generation.reason_to_end(&self.term.state()) {
                                Some(lost @ Ending::Lost(_)) => lost,
                                _ => Ending::Dismissed,
                            });
                        }
                    }
                    Err(error) => return Ok(Ending::Faults(vec![(host, Fault::Refused(error))])),
                },
                // A wrong result needs no other report, and another ending must not be allowed to hide it.
                Report::Failed(fault @ Fault::WrongResult(..)) => {
                    return Ok(Ending::Faults(vec![(host, fault)]));
                }
                Report::Failed(fault) => {
                    let live = &self.term.state().jobs[self.job].live;
                    let are_closures = faults.iter().all(|(_, it)| matches!(it, Fault::Closed(_)));
                    match live.hand_in_shown_by(&host, &fault, generation) {
                        Some(HandIn::Over) if are_closures => return Ok(Ending::Dismissed),
                        Some(_) => continue,
                        None => {}
                    }
                    faults.push((host, fault));
                    let window =
                        if blame::are_echoes(&faults) { REPORT_WINDOW_FOR_ECHOES } else { REPORT_WINDOW };
                    deadline = Some(*first_fault_at.get_or_insert(Instant::now()) + window);
                }
                Report::Serving => {
                    serving += 1;
                    if serving == generation.members.len() {
                        self.term.handle(Event::Serving(self.job));
                    }
                }
                Report::SelfTested(_)
                | Report::Vitals(_)
                | Report::Ready(..)
                | Report::Found(_)
                | Report::LastStep(_)
                | Report::Output(..)
                | Report::NothingToSave { .. } => {}
            }
        }
        if tests.is_empty() {
            return Ok(Ending::Faults(faults));
        }
        Ok(own_code::choose_reference(&tests).map_or_else(Ending::Faults, Ending::Tested))
    }

    async fn parse_newest(&self, records_json: &[Bytes]) -> Result<Vec<Arc<StepRecord>>, String> {
        let records_json = records_json[records_json.len().saturating_sub(NEWEST_RECORDS)..].to_vec();
        if records_json.iter().map(Bytes::len).sum::<usize>() <= RECORD_BYTES_PARSED_IN_PLACE {
            return parse_records(&records_json);
        }
        let parsed = self.term.config.platform.compute(async move { parse_records(&records_json) }).await;
        parsed.map_err(|crash| crash.to_string())?
    }

    /// Hosts write no further step until a commit is acknowledged, so the repairer can first remove what that has superseded.
    async fn await_removals(&self) {
        let asked_at = Instant::now();
        self.term.repair.notify_one();
        while *self.term.collected_as_of.lock() <= Some(asked_at) && asked_at.elapsed() < REMOVALS_AWAITED_FOR
        {
            sleep(POLL).await;
        }
    }

    /// Says whether staying hosts have got all files of a step before its generation had to end.
    async fn await_hand_over(&self, generation: &Generation, manifest: &FileId) -> bool {
        self.term.handle(Event::AwaitsHandOver(self.job, Some(manifest.clone())));
        while self.term.state().jobs[self.job].live.awaits_hand_over.is_some() {
            if generation.reason_to_end(&self.term.state()).is_some() {
                self.term.handle(Event::AwaitsHandOver(self.job, None));
                return false;
            }
            sleep(POLL).await;
        }
        true
    }

    /// Commits a step by swapping the job's record. Returns whether the generation continues.
    async fn commit(
        &mut self,
        generation: &mut Generation,
        manifest: FileId,
        steps: Vec<Arc<StepRecord>>,
        records_json: Vec<Bytes>,
    ) -> Result<bool, Deposed> {
        let previous_step = manifest.previous_saved_step();
        let record = steps.last().expect("a prepared step has a record").clone();
        let is_adopted = self.term.state().jobs[self.job].is_adopted();
        if is_adopted && !takeover::check_first_step(self.term, generation, &manifest).await {
            return Ok(false);
        }
        if self.term.state().may_leave_with_a_step(self.job)
            && !self.await_hand_over(generation, &manifest).await
        {
            return Ok(false);
        }
        let interruption = self.term.state().jobs[self.job].live.interruption.clone();
        // A step that has waited for this leader has the time at which it was prepared, so only the next one shows the delay.
        let interruption = interruption.filter(|it| !(is_adopted && it.is_only_a_change_of_leader()));
        let recovery = interruption.map(|interruption| {
            interruption.ended_by(&record, generation.saved_at, generation.members.len())
        });
        let advance = |now: Option<&JobRecord>| {
            let is_next = |now: &&JobRecord| {
                now.generation == generation.id.number
                    && (now.saved_step() == previous_step || now.has_saved(&manifest))
            };
            let mut next = now.filter(|now| is_next(now) || planted(Bug::NoFencing))?.clone();
            next.saved = Some(Saved { manifest, digest: record.digest.clone() });
            if let Some(recovery) = recovery.clone() {
                push_bounded(&mut next.recoveries, recovery, recoveries::STORED_MAX);
            }
            Some(next)
        };
        let is_stored = records::update_or_commit(self.term, self.job, Some(records_json), advance).await?;
        if !is_stored || self.term.state().jobs[self.job].live.is_unwitnessed {
            return Ok(false);
        }
        (self.investigation, generation.saved_at) = (Investigation::default(), Some(record.saved_at));
        generation.commits += 1;
        if generation.commits <= COMMITS_OVER_OLD_STEPS
            && previous_step > 0
            && full_disks::are_tight(&self.term.state(), generation)
        {
            self.await_removals().await;
        }
        self.term.handle(Event::Committed(generation, steps, recovery));
        let state = self.term.state();
        Ok(!state.jobs[self.job].record.is_done()
            && !state.jobs[self.job].live.wind_down.is_overdue
            && !suitability::could_add_a_domain(&state, self.job, Instant::now()))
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
