//! What follows from a saved step, and from the end of a generation, for the job and for its hosts. No I/O.
//!
//! Invariant: every ending but a dismissal is noted as an interruption, and makes the next generation wait longer.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::StepRecord;
use trimtab_job::placement::change_in_groups;
use trimtab_protocol::{CommitAck, Fault};

use crate::cause;
use crate::record::Recovery;
use crate::state::health::backoff::DISK_IS_HUNG;
use crate::state::jobs::blame::{self, Verdict};
use crate::state::jobs::generation::{Ending, Generation};
use crate::state::jobs::hung_data::Occasion;
use crate::state::jobs::phase::Phase;
use crate::state::jobs::recoveries::{self, push_bounded};
use crate::state::jobs::{full_disks, own_code, suitability};
use crate::state::{Duty, JobEntry, Live, Order, State, health};

/// A job is called stalled once this many generations in a row have failed without saving a step.
const STALLED_AFTER_GENERATIONS: u32 = 3;
/// A failure of a job's own code is forgotten with the first step that is saved this long after it.
const STRIKES_FORGIVEN_AFTER: Duration = Duration::from_secs(3600);
const UNLISTED_PENALTY: Duration = Duration::from_secs(5);
const RECENT_RECORDS: usize = 128;

/// What to tell the job's owner, and whether it is the end of the job.
type Outcome = (String, bool);

impl Live {
    /// Takes note of an `ending`, and says whether closed links in it repeat an earlier failure. After a loss on whole layers they
    /// do not, since a host that cannot go on with the old pass closes its links to those that can.
    fn is_repeated(&mut self, ending: &Ending) -> bool {
        let are_closures =
            |faults: &[(HostId, Fault)]| faults.iter().all(|it| matches!(it.1, Fault::Closed(_)));
        let has_only_closures = matches!(ending, Ending::Faults(faults) if are_closures(faults));
        let had_only_closures = std::mem::replace(&mut self.had_only_closures, has_only_closures);
        self.failures > 0 && (self.steward.is_none() || had_only_closures)
    }
}

impl State {
    pub fn note_commit(
        &mut self,
        generation: &Generation,
        steps: Vec<Arc<StepRecord>>,
        recovery: Option<Recovery>,
    ) {
        let (now, step) = (Instant::now(), self.jobs[&generation.id.job].record.saved_step());
        for id in generation.sessions.keys() {
            self.hosts.entry(id.clone()).and_modify(|host| host.backoff.served(now));
        }
        self.show_saved_output(&generation.id.job);
        let entry = self.job(&generation.id.job);
        let (commit_ack, live) =
            (CommitAck { step, pinned: entry.pinned_steps().collect() }, &mut entry.live);
        let spec = &entry.record.submission.job.spec;
        live.wind_down.follow_ramp(change_in_groups(
            &entry.record.submission.job,
            generation.members.len(),
            [steps[0].step - 1, step],
        ));
        if live.breaches.note_commit(now) {
            live.wind_down.plan_again();
        }
        if live.steward.is_some() {
            live.health.time_first_step(now, &steps[0], &spec.save);
        }
        live.health.note_commit(now, &steps, &spec.save);
        if spec.tokens_at(spec.save.next_after(step, spec.steps)) != spec.tokens_at(steps[0].step) {
            live.health.forget_pace();
        }
        (live.failures, live.suspicion.refusals, live.strikes.kills, live.trail, live.trouble) =
            Default::default();
        (live.spot_losses, live.has_kept_work_through_trouble, live.may_have_a_pass) =
            (None, false, live.steward.is_some());
        live.phase.go_to(Phase::Steady);
        if live.struck_at.take_if(|at| now - *at > STRIKES_FORGIVEN_AFTER).is_some() {
            live.strikes.hosts.clear();
        }
        live.suspicion.unconfirmed.take_if(|(unconfirmed_step, _)| *unconfirmed_step <= step);
        if let Some(recovery) = recovery {
            live.interruption = None;
            push_bounded(&mut live.recoveries, recovery, recoveries::REMEMBERED_MAX);
        }
        log_spikes(
            &generation.id.job,
            live.recent.back().map_or(steps[0].step - 1, |last| last.step),
            &steps,
        );
        if live.recent.back().is_some_and(|last| last.step + 1 != steps[0].step) {
            live.recent.clear();
        }
        steps.into_iter().for_each(|record| push_bounded(&mut live.recent, record, RECENT_RECORDS));
        self.acknowledge(generation, commit_ack);
        self.order([Order::ShowProgress]);
        self.wind_down_after_commit(&generation.id.job, now);
    }

    /// Stops the generation's hosts, if it had begun, and applies the consequences of its ending.
    pub fn conclude(&mut self, job: &JobId, generation: Option<&Generation>, ending: Ending) {
        let ending = self.with_findings(job, ending);
        if generation.is_none() || !matches!(ending, Ending::Dismissed) || self.jobs[job].heir().is_none() {
            self.drop_successor(job);
            self.job(job).live.awaited_by_successor.clear();
        }
        generation.into_iter().for_each(|generation| self.dismiss(generation, &ending));
        self.end_output(job, &ending);
        let standstill = self.take_standstill(job, &ending);
        let began_at = standstill.as_ref().map_or(recoveries::began_at(self, job, &ending), |it| it.start);
        if let Ending::Faults(faults) = &ending {
            self.note_findings(job, faults);
        }
        // Finished work outlives a lost host, so such a job is stalled only once its step is overdue. That needs a usual time.
        let is_judged_by_time =
            matches!(ending, Ending::Lost(_)) && self.jobs[job].live.health.usual_step().is_some();
        let is_repeated = self.job(job).live.is_repeated(&ending);
        let is_wrong_result = |(_, fault): &&(HostId, Fault)| matches!(fault, Fault::WrongResult(..));
        let outcome = match ending {
            Ending::Dismissed => return,
            Ending::Unformed(why) | Ending::Deadlock(why) => (why, false),
            Ending::Unlisted(hosts) => {
                let why = DISK_IS_HUNG;
                for host in self.jobs[job].live.grant.clone().into_iter().filter(|id| hosts.contains(id)) {
                    self.apply(job, Verdict::SetAside { host, penalty: UNLISTED_PENALTY, why: why.into() });
                }
                (format!("host {} does not say what its disk holds", hosts[0]), false)
            }
            Ending::Lost(hosts) => {
                if hosts.iter().any(|id| self.hosts.get(id).is_some_and(|host| host.is_spot())) {
                    self.job(job).live.spot_losses.get_or_insert((0, Instant::now())).0 += 1;
                }
                let losses = self.count_losses(job, &hosts);
                let seconds = standstill.map(|it| (it.end - it.start).as_secs());
                (seconds.map_or(losses, |it| format!("the leading server stood still for {it} s")), false)
            }
            Ending::Tested(reference) => return self.order([Order::Next(Duty::SetReference(reference))]),
            Ending::Faults(faults) if full_disks::leave_out(self, job, &faults) => {
                (faults.iter().find_map(|(_, fault)| full_disks::cause(fault)).unwrap_or_default(), false)
            }
            Ending::Faults(faults) => {
                match (self.judge_own_code(job, &faults), faults.iter().find(is_wrong_result)) {
                    (Some(outcome), _) => outcome,
                    (_, Some((_, Fault::WrongResult(culprit, what)))) => {
                        self.after_wrong_result(culprit, what)
                    }
                    _ => return self.investigate_or_judge(job, faults, began_at, is_repeated),
                }
            }
        };
        self.interrupt(job, outcome, began_at, is_judged_by_time);
    }

    fn interrupt(
        &mut self,
        job: &JobId,
        (mut cause, is_fatal): Outcome,
        began_at: Instant,
        is_judged_by_time: bool,
    ) {
        cause::shorten(&mut cause, cause::BYTES_MAX);
        tracing::warn!(%job, "the generation ended: {cause}");
        let live = &mut self.job(job).live;
        live.failures += 1;
        live.note_fault(cause.clone(), began_at);
        if is_fatal {
            return self.order([Order::Next(Duty::Fail(cause))]);
        }
        if live.failures >= STALLED_AFTER_GENERATIONS && !is_judged_by_time {
            live.trouble = Some(cause);
        }
        self.order([Order::Announce]);
    }

    fn count_losses(&mut self, job: &JobId, lost: &[HostId]) -> String {
        let blamed = self.hold_losses_against(lost);
        blamed.iter().for_each(|id| self.job(job).live.health.note_loss(id));
        // A process that has died closes its connection at once, and that is no reason to give up other hosts.
        let was_silent = |id: &&HostId| {
            let heard_at = self.hosts.get(*id).and_then(|host| host.lost_at);
            heard_at.is_none_or(|at| at.elapsed() >= trimtab_protocol::HostInfo::DEFAULT_HEARTBEAT_TIMEOUT)
        };
        let silent = Vec::from_iter(blamed.into_iter().filter(was_silent));
        health::leave_out_if_slow(self, job, &silent);
        match lost {
            [host] => format!("host {host} was lost"),
            _ => format!("{} hosts were lost, {} among them", lost.len(), lost[0]),
        }
    }

    /// Spares those that may only have left this server while it stood still, and returns the others.
    pub(super) fn hold_losses_against<'a>(&mut self, lost: &'a [HostId]) -> Vec<&'a HostId> {
        let mut blamed = Vec::new();
        for id in lost {
            if let Some(host) = self.hosts.get_mut(id) {
                if host.leader_woke_at.take().is_some() {
                    continue;
                }
                host.backoff.lost();
                if host.session.is_some() {
                    host.backoff.arrived(Instant::now());
                }
            }
            blamed.push(id);
        }
        blamed
    }

    fn after_wrong_result(&self, culprit: &HostId, what: &str) -> Outcome {
        if !self.register.quarantine().holds(culprit) {
            let why = format!(
                "one host after another disagrees with the rest, last {culprit} about {what}, so the job's own \
                 computation is probably not reproducible; `trimtab hosts` shows whom it has had quarantined"
            );
            return (why, true);
        }
        (format!("host {culprit} computed {what} wrongly, and was quarantined"), false)
    }

    /// Like [`Self::judge`], for the faults that a job's own code can cause. `None` if there are none.
    fn judge_own_code(&mut self, id: &JobId, faults: &[(HostId, Fault)]) -> Option<Outcome> {
        let JobEntry { record, live } = &self.jobs[id];
        let can_spare_a_host = suitability::hosts_to_spare(self, id, |_| true) > Some(0);
        let (job, mut strikes) = (&record.submission.job, live.strikes.clone());
        let judgement =
            own_code::judge(faults, can_spare_a_host, &mut strikes).filter(|_| job.runs_code())?;
        for (host, why) in judgement.unsuitable {
            if let Some(number) = self.session(&host).map(|session| session.number) {
                self.job(id).live.unsuitable.insert(host, (number, why));
            }
        }
        let live = &mut self.job(id).live;
        if strikes.hosts != live.strikes.hosts {
            live.struck_at = Some(Instant::now());
        }
        live.strikes = strikes;
        for (_, fault) in faults {
            if let Fault::Disputed { step, .. } = fault {
                live.suspicion.unconfirmed = Some((*step, fault.to_string()));
            }
        }
        let kills = faults.iter().filter(|(_, fault)| matches!(fault, Fault::WorkerKilled(_)));
        let kills = Vec::from_iter(kills.cloned());
        if !kills.is_empty() && !judgement.is_fatal {
            self.follow_faults(id, &kills);
        }
        Some((judgement.cause, judgement.is_fatal))
    }

    /// Failed links are probed before anybody is blamed, unless a slow host explains them.
    fn investigate_or_judge(
        &mut self,
        job: &JobId,
        faults: Vec<(HostId, Fault)>,
        began_at: Instant,
        is_repeated: bool,
    ) {
        let reported = blame::failed_links(&faults, is_repeated);
        if reported.is_empty() {
            return self.judge(job, &faults, began_at);
        }
        if health::leave_out_slow_ends(self, job, &reported) {
            self.judge(job, &faults, began_at);
            return self.order([Order::Next(Duty::ProbeTheRest(reported))]);
        }
        self.order([Order::Next(Duty::Investigate(reported, faults, began_at))]);
    }

    /// Carries out the judgement of `blame` and `following` on `faults`.
    pub fn judge(&mut self, job: &JobId, faults: &[(HostId, Fault)], began_at: Instant) {
        let live = &self.jobs[job].live;
        let offences = |id: &HostId| self.hosts.get(id).map_or(0, |host| host.backoff.offences());
        let judgement = blame::judge(faults, live.grant.len(), offences, live.suspicion.clone());
        judgement.verdicts.into_iter().for_each(|verdict| self.apply(job, verdict));
        let live = &mut self.job(job).live;
        live.suspicion = judgement.suspicion;
        let breach = faults.iter().find_map(|(_, fault)| match fault {
            Fault::OverLimit(why) => Some(why.clone()),
            _ => None,
        });
        let fatal_breach = breach.filter(|_| live.breaches.note_breach(Instant::now()));

        let failure = self.follow_faults(job, faults).or(fatal_breach);
        for (host, fault) in faults {
            match fault {
                Fault::Stuck(_) => self.start_data_probe(job, host, Occasion::StuckHere),
                Fault::Data(_) => self.start_data_probe(job, host, Occasion::RefusedHere),
                _ => {}
            }
        }
        if faults.iter().any(|(_, fault)| matches!(fault, Fault::Data(_))) {
            self.probe_data_on_other_hosts(job);
        }
        self.interrupt(
            job,
            failure.map_or((judgement.cause, judgement.is_fatal), |why| (why, true)),
            began_at,
            false,
        );
    }
}

/// Logs what the newly committed `steps` show of spikes since `known_step`.
fn log_spikes(job: &JobId, known_step: u64, steps: &[Arc<StepRecord>]) {
    let spike = steps.last().and_then(|last| last.spike);
    if let Some(spike) = spike.filter(|it| it.first_step > known_step || it.last_step >= Some(known_step)) {
        tracing::warn!(%job, "{spike}");
    }
    for StepRecord { step, loss, gradient_norm, .. } in
        steps.iter().map(|it| &**it).filter(|it| it.update_skipped)
    {
        tracing::info!(%job, "step {step} made no update: its loss is {loss:.2}, and its gradient's norm {gradient_norm:.2}");
    }
}
