//! Everything that can change a leader's state, and what follows from it.
//!
//! Invariant: once a term has begun, [`State::handle`] is the only way in. It does no I/O and never waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::{DataRoots, StepRecord};
use trimtab_protocol::vitals::FromHost;
use trimtab_protocol::{Fault, LastRank, Preparation};

use crate::config::LAPSE;
use crate::inventory::Inventory;
use crate::record::{JobRecord, Recovery};
use crate::state::health::{self, Case, links};
use crate::state::jobs::draft::Draft;
use crate::state::jobs::generation::{Ending, Generation, Plan};
use crate::state::lacked::Lacked;
use crate::state::register::{self, CachedSuspects};
use crate::state::shortages::Progress;
use crate::state::{Copies, HolderSets, Leaver, Order, Session, State};

/// Something that one of the leader's tasks has seen or done.
pub(crate) enum Event<'a> {
    // From the hosts' connections.
    /// A host has connected, and says where and until when it last trained.
    Joined(Box<Session>, Option<LastRank>, Option<Instant>),
    /// A process with files has called, and another has this id.
    Contested(&'a HostId),
    Heard(&'a HostId, FromHost),
    /// The session with this number has ended, and its host was last heard at this time.
    Left(&'a HostId, u64, Instant),
    /// No file depends on these hosts, which have a notice.
    HandedOver(Vec<Leaver>),
    /// The saved steps of these jobs have last copies on such hosts, and the unsaved steps with these manifests have none.
    LastCopiesCounted(BTreeSet<JobId>, Vec<FileId>),
    /// At its pace so far, this host would not hand its saved steps over in time.
    HandOverIsBehind(&'a HostId),
    HandOverEnded,

    /// The hosts have gathered, and the store has been compared with their disks. Clients are about to be answered.
    TakeOver {
        data_roots: &'a DataRoots,
        now_s: f64,
    },

    // From timers.
    /// The grants may be out of date.
    Reschedule,
    /// Likewise, and jobs may need a driver or probes.
    Tick,
    /// The hosts have sent another second of vitals.
    Look,
    /// This server may give way, so the standbys must learn how many hosts reach them.
    RollCall,

    // From the metadata store and the register.
    /// The store has this record. If the last is true, it is witnessed too.
    RecordWritten(&'a JobId, Box<JobRecord>, bool),
    /// The store still has the record that was last written.
    RecordConfirmed(&'a JobId),
    Register(register::Change<'a>),

    // From a job's driver, in the order of a generation's life.
    /// These hosts did not list the job's files in all the time that a listing may take.
    ListingsOverdue(&'a JobId, Vec<HostId>),
    Planned(Box<Plan>),
    /// Every expert has processed tokens.
    Serving(&'a JobId),
    /// The step with this manifest is written, perhaps only to hosts that have a notice. Without one, it is given up.
    AwaitsHandOver(&'a JobId, Option<FileId>),
    /// The job's record has moved to the last of these steps.
    Committed(&'a Generation, Vec<Arc<StepRecord>>, Option<Recovery>),
    SuccessorPlanned(&'a Draft, Vec<Preparation>),
    /// A generation has ended, or could not be formed.
    Ended(&'a JobId, Option<&'a Generation>, Ending),
    /// The links that these faults complain of have been probed. The first was reported at this time.
    Investigated(&'a JobId, Vec<(HostId, Fault)>, Instant),
    /// The driver has done all that followed from an ending.
    DutiesDone(&'a JobId),
    DriverStopped(&'a JobId),

    // From probes and checkups.
    Links(links::Finding<'a>),
    /// The hosts of a case are used again. If they are soon slow again, they must pass their tests for this long.
    TakenBack(&'a Case, Duration),
    /// The job was no faster without the hosts of this case.
    NoFaster(&'a Case),
    /// The link of this host is narrow, as these words say.
    NarrowLink(&'a JobId, &'a HostId, String),
    /// A sound link has carried so many bytes a second in this test.
    CapacityTested(&'a health::CapacityTest, f64),
    /// The idle disks of this test would need these seconds for one host's part of a save.
    SpareDisksTested(&'a health::DiskTest, Vec<f64>),
    /// How far the hosts were starved in this test.
    SlowToLoad(&'a health::LoadingTest, &'a health::Starvation),
    /// The host cannot read the job's data, for this reason.
    DataUnread(&'a JobId, &'a HostId, String),
    /// A read of its data has hung on a host on which the job got stuck.
    DataHung(&'a JobId),
    DataProbeEnded(&'a JobId, &'a HostId),
    DiskProbeEnded(&'a HostId),

    // From restore and repair.
    /// The disks have listed the files of one job, or of all.
    Inventoried(&'a Inventory, Option<&'a JobId>),
    /// The disks may prove steps that the records lack.
    StepsFound(&'a Inventory),
    /// The records have been moved forward to what this inventory of all jobs shows.
    CaughtUp(&'a Inventory),
    /// Why a job's saved step cannot be loaded, or that it can, while these hosts are away.
    Blocked(&'a JobId, Option<String>, BTreeSet<HostId>),
    /// The next leader will inherit this.
    LackedHandedOver(&'a BTreeMap<JobId, Lacked>),
    /// Whether a job must wait for a later step on the disks, which clients may have seen.
    AwaitsAdoption(&'a JobId, bool),
    /// Whether the step that the disks prove is whole on none of them, though every host has answered.
    StepLost(&'a JobId, bool),
    /// The job is about to go on from a step that was saved at this time.
    ResumesFrom(&'a JobId, Instant),
    /// Nothing is left of that step.
    StepGivenUp(&'a JobId),
    /// Only files from before this generation prove that step, and the job has saved steps without it since.
    StepSuperseded(&'a JobId, u64),
    /// A job's record is being moved to a step whose copies these hosts have. Without hosts, that has ended.
    Adopting(&'a JobId, BTreeSet<HostId>),
    /// A job's record has been moved forward to a step on the disks.
    Adopted(&'a JobId),
    /// A job's newest records are not worth their memory.
    EvictRecords(&'a JobId),
    Counted(&'a JobId, (Copies, HolderSets)),
    Repair(&'a JobId, Progress<'a>),
    /// A repair pass is about to look at the pool.
    RepairBegins,
    /// A repair pass has ended, and no file depends on these hosts.
    Repaired(&'a BTreeSet<HostId>),
    /// The pass that began at this time has left missing copies of these jobs in the queue.
    JobsInRepair(BTreeSet<JobId>, Instant),
    /// Some of this job's state has left crowded disks, and no more of it can.
    Relieved(&'a JobId),

    // From clients.
    Drain {
        host: &'a HostId,
        draining: bool,
        now_ms: u64,
    },
    Forget(&'a HostId),
    /// A job is about to be paused.
    Pausing(&'a JobId),
    /// A client's order is about to end the job's generation.
    OrderBegins(&'a JobId),
    /// That order has been carried out, refused or given up.
    OrderEnded(&'a JobId),
    /// A job may try all hosts again at once.
    Release(&'a JobId),
    SuspectsFound(&'a JobId, CachedSuspects),
    Verifying(&'a JobId, Weak<AtomicU64>),
}

impl State {
    /// Takes in an event, and returns what must now be done, in order.
    pub fn handle(&mut self, event: Event<'_>) -> Vec<Order> {
        self.notice_standstill();
        match event {
            Event::Joined(session, last_rank, worked_at) => {
                if let Some((last_rank, worked_at)) = last_rank.as_ref().zip(worked_at) {
                    self.date_change_of_leader(&last_rank.generation, worked_at);
                }
                self.host_joined(*session, last_rank);
            }
            Event::Contested(host) => self.note_rival(host),
            Event::Heard(host, message) => self.hear(host, message),
            Event::Left(host, session, heard_at) => self.host_left(host, session, heard_at),
            Event::HandedOver(hosts) => self.let_go(hosts),
            Event::LastCopiesCounted(endangered, safe) => self.note_last_copies(&endangered, &safe),
            Event::HandOverIsBehind(host) => self.keep_for_handing_over(host),
            Event::HandOverEnded => {
                self.note_last_copies(&BTreeSet::new(), &[]);
                self.is_handing_over = false;
                self.start_handover();
            }

            Event::TakeOver { data_roots, now_s } => {
                std::mem::take(&mut self.inherited_set_aside).restore(self, now_s);
                self.take_over(data_roots);
            }

            Event::Reschedule => self.reschedule(),
            Event::Tick => {
                self.tell_neighbours();
                self.tick();
            }
            Event::Look => health::look(self),
            Event::RollCall => self.roll_call(),

            Event::RecordWritten(job, record, is_witnessed) => {
                self.record_written(job, *record, is_witnessed)
            }
            Event::RecordConfirmed(job) => {
                _ = self.job(job).live.written_at.take_if(|at| at.elapsed() > LAPSE)
            }
            Event::Register(change) => self.change_register(change),

            Event::ListingsOverdue(job, hosts) => self.start_disk_probes(job, hosts),
            Event::Planned(plan) => self.start_generation(*plan),
            Event::AwaitsHandOver(job, manifest) => self.job(job).live.awaits_hand_over = manifest,
            Event::Serving(job) => self.note_serving(job),
            Event::Committed(generation, steps, recovery) => self.note_commit(generation, steps, recovery),
            Event::SuccessorPlanned(draft, preparations) => self.prepare_successor(draft, preparations),
            Event::Ended(job, generation, ending) => self.conclude(job, generation, ending),
            Event::Investigated(job, faults, began_at) => self.judge(job, &faults, began_at),
            Event::DutiesDone(job) => self.acknowledge_findings(job),
            Event::DriverStopped(job) => self.driver_stopped(job),

            Event::Links(finding) => links::note(self, finding),
            Event::TakenBack(case, well_for) => case.close(self, well_for),
            Event::NoFaster(case) => case.tolerate(self),
            Event::SpareDisksTested(test, saves_s) => test.note_result(self, &saves_s),
            Event::CapacityTested(test, bytes_per_s) => test.note_result(self, bytes_per_s),
            Event::NarrowLink(job, holder, why) => self.note_narrow_link(job, holder, why),
            Event::SlowToLoad(test, starvation) => test.leave_out(self, starvation),
            Event::DataUnread(job, host, why) => self.job(job).live.note_unread_data(host, why),
            Event::DataHung(job) => self.probe_data_on_other_hosts(job),
            Event::DataProbeEnded(job, host) => drop(self.job(job).live.data_probes.remove(host)),
            Event::DiskProbeEnded(host) => self.end_disk_probe(host),

            Event::Inventoried(inventory, job) => self.note_disk_use(inventory, job.is_none()),
            Event::StepsFound(inventory) => self.note_proven_steps(inventory),
            Event::CaughtUp(inventory) => {
                self.mark_current_jobs(inventory);
                self.note_unconfirmed_jobs(inventory);
            }
            Event::Blocked(job, why, away) => {
                self.note_lacked(job, away, why.is_none());
                self.block(job, why);
            }
            Event::LackedHandedOver(lacked) => self.note_handed_over(lacked),
            Event::AwaitsAdoption(job, awaits) => self.job(job).live.awaits_adoption = awaits,
            Event::ResumesFrom(job, saved_at) => self.date_from_saved_step(job, saved_at),
            Event::StepLost(job, is_lost) => self.job(job).live.is_step_lost = is_lost,
            Event::StepGivenUp(job) => {
                let live = &mut self.job(job).live;
                (live.proven_step, live.is_step_lost, live.gave_up_step_at) =
                    (0, false, Some(Instant::now()));
                self.block(job, None);
            }
            Event::StepSuperseded(job, generation) => {
                let live = &mut self.job(job).live;
                (live.proven_step, live.proofs_from_generation) = (0, generation);
                self.order([Order::Announce]);
            }
            Event::Adopting(job, hosts) => self.job(job).live.adopts_from = hosts,
            Event::Adopted(job) => self.note_adoption(job),
            Event::EvictRecords(job) => self.job(job).live.recent.clear(),
            Event::Counted(job, copies) => self.job(job).live.copies = Some(copies),
            Event::Repair(job, progress) => self.note_repair(job, progress),
            Event::RepairBegins => {
                let is_unused = |id: &&HostId| {
                    self.hosts[*id].draining && !self.has_duty(id) && !self.is_last_stable_host(id)
                };
                self.draining_all_pass = self.hosts.keys().filter(is_unused).cloned().collect();
            }
            Event::Repaired(unneeded) => self.mark_drained(unneeded),
            Event::Relieved(job) => self.job(job).live.full_disks.note_relief(),
            Event::JobsInRepair(jobs, began_at) => self.note_jobs_in_repair(&jobs, began_at),

            Event::Drain { host, draining, now_ms } => self.drain(host, draining, now_ms),
            Event::Forget(host) => {
                self.forget(host);
                self.obey_drain_orders();
            }
            Event::Pausing(job) => {
                self.job(job).live.wind_down.ask_for_pause(Instant::now());
                self.reschedule();
            }
            Event::OrderBegins(job) => self.job(job).live.wind_down.begin_order(),
            Event::OrderEnded(job) => self.end_order(job),
            Event::Release(job) => self.release(job),
            Event::SuspectsFound(job, suspects) => self.job(job).live.suspects = Some(suspects),
            Event::Verifying(job, step) => self.job(job).live.verified_step = step,
        }
        self.draining_all_pass.retain(|id| self.hosts.get(id).is_some_and(|host| host.draining));
        std::mem::take(&mut self.orders)
    }
}
