//! One host's part in one generation: take up the state, then train and save side by side.
//!
//! Invariants:
//! - Starting, resuming, resizing, preemption and recovery all take this one path. A successor differs only in that it inherits
//!   its state, and trains before the leader has started it.
//! - Nothing is saved unless the trainer began from the very step that the leader names.
//! - Training is never more than `UNSAVED_STEPS_MAX` ahead of the saver, or of its predecessor's.
//! - A step that diverges is reported only after every step before it has been through the saver.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use futures::future::{BoxFuture, Either, maybe_done, select, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::Instant,
};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::{FileClient, FileError, Source};
use trimtab_checkpoint::sabotage::{Bug, Tamper, planted};
use trimtab_checkpoint::saved::HashedChunk;
use trimtab_engine_native::NativeEngine;
use trimtab_job::Job;
use trimtab_model::Engine;
use trimtab_net::collectives::{Communicator, Mesh};

use super::faults::{crash_fault, link_fault, train_fault};
use super::leader_link::{LeaderLink, Reporter};
use super::vitals;
use super::{Host, saver::Saver};
use crate::chunk_reader::{ChunkReader, ReadError};
use crate::recovery::{beside_the_pass, recover};
use crate::save_orders::SaveOrders;
use crate::successor::Will;
use crate::winding_up::LotControl;
use trimtab_protocol::{Assignment, Fault, Report, Role};
use trimtab_train::{
    Checks, Compute, Inheritance, LateChunks, Lots, OpenLot, Origin, Resident, StepEnding, StepOutput,
    Trainer,
};

const TRAIN_CHANNEL: u8 = 0;
const SAVE_CHANNEL: u8 = 1;
/// One step being saved, and the next being computed.
const UNSAVED_STEPS_MAX: usize = 2;
/// A host with more threads reads a chunk on each.
const READS_AT_ONCE_MIN: usize = 4;

/// A step on its way to the saver, or why it diverged. The permit is returned once it is saved.
type Computed = (Result<StepOutput, Fault>, OwnedSemaphorePermit);

/// What a successor begins from. Any other generation loads the saved step.
type Inherited = Option<BoxFuture<'static, Inheritance>>;

/// What stays the same throughout a generation.
struct Generation {
    host: Arc<Host>,
    role: Role,
    mesh: Mesh,
    lot: LotControl,
    will: Will,
}

/// What the thread that trains is given.
struct Training {
    engine: Arc<dyn Engine>,
    role: Role,
    communicator: Communicator,
    origin: Origin,
    resident: Resident,
    lots: (Lots, OpenLot),
    tamper: Tamper,
    save_orders: SaveOrders,
    reporter: Reporter,
    will: Will,
    unsaved: Arc<Semaphore>,
    begun: oneshot::Sender<Begun>,
    computed: mpsc::Sender<Computed>,
}

/// What a trainer began from.
struct Begun {
    step: u64,
    /// Of the chunks that it has.
    hashes: BTreeMap<u32, blake3::Hash>,
    /// With a gradient log, the saver may need those chunks themselves.
    lent: Vec<HashedChunk>,
    late: Arc<LateChunks>,
    /// Fails if the trainer ends before that, as when its first step diverges.
    experts_served: oneshot::Receiver<()>,
}

/// Does this host's part, and then waits to be dropped.
pub(super) async fn run(host: Arc<Host>, role: Role, inherited: Inherited, leader: LeaderLink, will: Will) {
    let (mesh, reporter) = (host.join_mesh(role.mesh_id, role.rank, &role.members), leader.reporter.clone());
    mesh.open_links();
    let _says_when_it_ends = leader.lot.ended.clone().drop_guard();
    let generation = Generation { host, role, mesh, lot: leader.lot.clone(), will };
    // Peers would notice a panic by the mesh closing, but a job on one host has none.
    let ended = AbortOnDropHandle::new(tokio::spawn(generation.take_part(inherited, leader))).await;
    if let Some(fault) = ended.unwrap_or(Some(Fault::Panicked)) {
        reporter.report_failure(fault).await;
    }
}

impl Generation {
    /// Returns only once an interruption's lot is wound up, or with a fault after which the mesh must not take in any more of what peers send.
    async fn take_part(self, inherited: Inherited, mut leader: LeaderLink) -> Option<Fault> {
        let (reporter, orders) = (&leader.reporter.clone(), leader.save_orders.clone());
        let outcome = tokio::select! {
            biased;
            never = orders.announce_last_step(reporter), if self.role.rank == 0 => match never {},
            outcome = self.test_and_train(inherited, &mut leader) => outcome,
            Some(never) = self.lot.interruption.run_until_cancelled(vitals::report(reporter, &self.mesh, &self.lot.meter, &self.host)) => match never {},
            never = orders.answer(reporter), if self.role.rank == 0 => match never {},
        };
        self.lot.ended.cancel();
        if self.lot.interruption.is_cancelled() {
            return None;
        }
        if let Err(fault) = outcome {
            match reporter.assignment.get().map(|it| &it.generation) {
                Some(id) => {
                    tracing::info!(job = %id.job, generation = id.number, "giving up the generation: {fault}")
                }
                None => tracing::info!("giving up the successor: {fault}"),
            }
            if matches!(fault, Fault::OverLimit(_)) {
                return Some(fault);
            }
            reporter.report_failure(fault).await;
        }
        // The mesh stays until the order to stop: peers may still be reading the last commit ack from it.
        std::future::pending().await
    }

    /// A job's own model must pass its self-test first. In the job's first generation that is all that the hosts do.
    async fn test_and_train(&self, inherited: Inherited, leader: &mut LeaderLink) -> Result<(), Fault> {
        let Self { host, role: Role { job, reference, .. }, .. } = self;
        let Some(model) = host.engines.own_model(&host.config, job).await? else {
            return self.train_and_save(Arc::new(NativeEngine::new(job.native())), inherited, leader).await;
        };
        let work = async {
            let Some(reference) = reference else {
                leader.reporter.report(Report::SelfTested(model.self_test().await?)).await;
                // The model stays warm for as long as the slowest host takes.
                return std::future::pending().await;
            };
            model.reproduce(reference).await?;
            self.train_and_save(model.engine(), inherited, leader).await
        };
        let outcome = work.await.map_err(|fault| model.explain(fault));
        // What is printed after a hand-over is the successor's.
        if leader.save_orders.boundary.last_step().is_none() || matches!(outcome, Err(Fault::Model(_))) {
            let last_step = if outcome.is_ok() { job.spec.steps } else { u64::MAX };
            leader.reporter.report_output(&*model.engine(), last_step).await;
        }
        outcome
    }

    async fn train_and_save(
        &self,
        engine: Arc<dyn Engine>,
        inherited: Inherited,
        leader: &mut LeaderLink,
    ) -> Result<(), Fault> {
        let (Self { host, mesh, lot, .. }, reporter) = (self, leader.reporter.clone());
        let (communicator, lots) = (mesh.communicator(TRAIN_CHANNEL), host.lots.lock().clone());
        let start_saver =
            async |assignment| Saver::start(host, assignment, mesh.communicator(SAVE_CHANNEL)).await;
        let (origin, early_saver) = match inherited {
            Some(inheritance) => (Origin::Inherited(inheritance), None),
            None => {
                let assignment = reporter.assignment.wait().await;
                recover(host, assignment, &communicator, leader, start_saver(assignment)).await?
            }
        };
        let ((computed, mut to_save), (begun, has_begun)) =
            (mpsc::channel(UNSAVED_STEPS_MAX), oneshot::channel());
        // One permit is the predecessor's, until the leader says that its last step is saved.
        let unsaved = Arc::new(Semaphore::new(UNSAVED_STEPS_MAX - 1));
        let resident = host.resident.lock().clone();
        let training = Training {
            lots: (lots.clone(), lot.open.clone()),
            engine,
            role: self.role.clone(),
            communicator: communicator.clone(),
            origin,
            resident,
            tamper: host.config.machine.tamper,
            save_orders: leader.save_orders.clone(),
            reporter: reporter.clone(),
            will: self.will.clone(),
            unsaved: unsaved.clone(),
            begun,
            computed,
        };
        let (control, of_findings) = (lot.clone(), reporter.clone());
        let training = move |compute| control.attend(train(training, compute), of_findings);
        let training = async { host.train(|compute| lot.meter.clone().measure(compute, training)).await? };
        let saving = async {
            let assignment = reporter.assignment.wait().await;
            unsaved.add_permits(1);
            lots.forget_shares_up_to(assignment.saved_step);
            let has_served = early_saver.is_some();
            let mut saver = match early_saver {
                Some(saver) => saver,
                None => start_saver(assignment).await,
            };
            let Ok(begun) = has_begun.await else { return Ok(()) };
            begun.check_against(assignment)?;
            deliver(host, assignment, begun.late).await?;
            // Until then the links are needed for the lost experts.
            if !has_served && begun.experts_served.await.is_ok() {
                reporter.report(Report::Serving).await;
                saver.restore_copies(begun.lent).await?;
            } else {
                drop(begun.lent);
            }
            while let Some((output, permit)) = to_save.recv().await {
                let output = output?;
                if planted(Bug::LotFreedByTheUpdate) {
                    lots.forget_up_to(output.step);
                    lots.forget_shares_up_to(output.step);
                }
                let (step, commit_ack) = (output.step, saver.save(output, leader).await?);
                drop(permit);
                lots.forget_shares_up_to(step);
                if let Some(commit_ack) = commit_ack {
                    lots.forget_up_to(commit_ack.step);
                    saver.collect(&commit_ack).await;
                }
            }
            Ok(())
        };
        let wind_up = || match self.role.placement.parallelism.has_whole_layers() {
            true => lot.open.wind_up(),
            false => communicator.cut_off(),
        };
        // A lost peer is reported at once, and the trainer goes on with its lot until the leader has answered.
        let saving = async {
            let outcome = tokio::select! {
                biased;
                outcome = saving => outcome,
                error = lot.open.cut_off() => Err(link_fault(&self.role.members, &error)),
            };
            if let Err(fault @ (Fault::Closed(_) | Fault::Cut(_))) = &outcome
                && lot.open.is_open()
            {
                tracing::info!("winding up the group's work: {fault}");
                wind_up();
                reporter.report_failure(fault.clone()).await;
                return std::future::pending().await;
            }
            outcome
        };
        let mut training = pin!(training.fuse());
        let both = try_join(saving, &mut training);
        tokio::select! {
            biased;
            () = lot.interruption.cancelled() => wind_up(),
            outcome = both => return outcome.map(drop),
        }
        select(training, pin!(lot.open.closed())).await;
        Ok(())
    }
}

impl Begun {
    fn check_against(&self, Assignment { saved_step, sources, .. }: &Assignment) -> Result<(), Fault> {
        let is_as_saved =
            |it: &Source| self.late.contains(it.index) || self.hashes.get(&it.index) == Some(&it.hash);
        if self.step == *saved_step && sources.iter().all(is_as_saved) {
            return Ok(());
        }
        Err(Fault::Refused(format!("it began from another state than that of the saved step {saved_step}")))
    }
}

/// Reads the chunks of `sources` into `resident`, apart from those that it has as they were saved. If the generation ends
/// meanwhile, the next one finds them there.
pub(super) async fn load(
    host: &Host,
    files: FileClient,
    job: &Arc<Job>,
    sources: &[Source],
    resident: &Resident,
) -> Result<(), Fault> {
    let reader = &ChunkReader::new(files, host.config.machine.platform, job.clone());
    let mut reads = Vec::new();
    for source in sources {
        reads.push(async move {
            if reader.is_as_saved(source, resident.get(source.index)).await? {
                return Ok(());
            }
            let read = reader.read(source.clone());
            resident.insert(source.index, beside_the_pass(host, reader.bytes_of(source.index), read).await?);
            Ok(())
        });
    }
    read_all(host, reads).await
}

/// Reads the chunks of which a successor has inherited only the working copies, beside its first step.
async fn deliver(host: &Host, assignment: &Assignment, late: Arc<LateChunks>) -> Result<(), Fault> {
    let platform = host.config.machine.platform;
    let (reader, mut reads) =
        (&ChunkReader::new(host.files.clone(), platform, assignment.job.clone()), Vec::new());
    for source @ &Source { index, hash, .. } in assignment.sources.iter().filter(|it| late.contains(it.index))
    {
        let late = late.clone();
        reads.push(async move {
            let chunk = reader.read(source.clone()).await?;
            tracing::debug!(target: "hand_over", stage = "has read");
            Ok(platform.compute(async move { late.deliver(index, &chunk, hash) }).await?)
        });
    }
    read_all(host, reads).await
}

async fn read_all(host: &Host, reads: Vec<impl Future<Output = Result<(), ReadError>>>) -> Result<(), Fault> {
    let chunks = stream::iter(reads).buffer_unordered(host.config.info.threads.max(READS_AT_ONCE_MIN));
    chunks.try_collect().await.map_err(|error| match error {
        ReadError::File(_, FileError::Unreachable(host, _)) => Fault::Cut(host),
        ReadError::Crashed(crash) => crash_fault(crash),
        other => Fault::Unreadable(other.to_string()),
    })
}

async fn train(training: Training, compute: Compute) -> Result<(), Fault> {
    let Training {
        engine,
        role,
        communicator,
        origin,
        resident,
        lots: (lots, open),
        tamper,
        save_orders,
        reporter,
        will,
        unsaved,
        begun,
        computed,
    } = training;
    let Role {
        mesh_id,
        job,
        data_roots,
        members,
        placement,
        rank,
        logs_gradients,
        confirm_step,
        ranks_on_probation,
        ..
    } = role;
    let fault = |error| train_fault(&members, error);
    let data = job.open_data(&data_roots).map_err(|error| Fault::Data(error.to_string()))?;
    let starting =
        Trainer::start(engine.clone(), job.clone(), data, communicator, placement, compute, origin);
    let mut trainer = starting.await.map_err(fault)?;
    engine.begin_output();
    trainer.set_checks(Checks { seed: mesh_id, confirm_step, ranks_on_probation, tamper });
    trainer.leave_state_in(resident);
    trainer.keep_lots(lots, open, mesh_id).await.map_err(fault)?;
    trainer.announce_updates(save_orders.computed_step.clone());
    trainer.set_boundary(save_orders.boundary.clone());
    if logs_gradients {
        trainer.log_gradients();
    }
    let (first, (served, experts_served)) = (trainer.last_step(), oneshot::channel());
    let _serving = AbortOnDropHandle::new(tokio::spawn(trainer.experts_served().map(|()| served.send(()))));
    // If the saver has ended, this future is about to be dropped.
    let _ = begun.send(Begun {
        step: first,
        hashes: trainer.chunk_hashes().clone(),
        lent: if logs_gradients && first > 0 { trainer.lend_chunks() } else { Vec::new() },
        late: Arc::new(trainer.late_chunks()),
        experts_served,
    });

    // The last step, until the saver may have it.
    let mut held: Option<(StepEnding, OwnedSemaphorePermit)> = None;
    let mut last: Option<Computed> = None;
    for number in first + 1..=job.spec.steps {
        let quiet = trainer.next_lull();
        let step = async {
            let waiting_since = Instant::now();
            let permit = unsaved.clone().acquire_owned().await.expect("the semaphore is never closed");
            trainer.note_save_wait(waiting_since.elapsed());
            tracing::debug!(target: "step", rank, begins = number);
            (trainer.step_ahead().await, permit)
        };
        let mut step = pin!(maybe_done(step));
        if let Some((ending, permit)) = held.take() {
            let output = match select(ending, &mut step).await {
                Either::Left((output, _)) => output,
                Either::Right(((), ending)) => ending.await,
            };
            let output = output.map_err(fault)?;
            // Both would use the network at once, and the next step cannot begin without its weights. A generation's first
            // step does not wait for that, since faults may leave it little time.
            if number > first + 2 {
                tokio::select! {
                    biased;
                    () = &mut step => {}
                    () = quiet => {}
                    () = save_orders.given() => {}
                }
            }
            // If the saver has ended, this future is about to be dropped.
            let _ = computed.send((Ok(output), permit)).await;
        }
        step.as_mut().await;
        let (ending, permit) = step.take_output().expect("it has ended");
        match ending.map_err(fault) {
            Ok(ending) if number == job.spec.steps || save_orders.boundary.last_step().is_some() => {
                last = Some((Ok(ending.await.map_err(fault)?), permit));
            }
            Ok(ending) => held = Some((ending, permit)),
            Err(diverged @ Fault::Diverged { .. }) => last = Some((Err(diverged), permit)),
            Err(other) => return Err(other),
        }
        reporter.report_output(&*engine, number).await;
        if last.is_some() {
            break;
        }
    }
    if matches!(last, Some((Ok(_), _))) && save_orders.boundary.last_step().is_some() {
        will.execute(trainer).await.map_err(fault)?;
    }
    // No update will follow that the saver could wait for.
    save_orders.computed_step.send_replace(u64::MAX);
    if let Some(last) = last {
        let _ = computed.send(last).await;
    }
    Ok(())
}
