//! One host's part in one generation: load the saved step, then train and save side by side.
//!
//! Invariants:
//! - Starting, resuming, resizing, preemption and recovery all take this one path.
//! - Training is never more than `UNSAVED_STEPS_MAX` ahead of the saver.
//! - A step that diverges is reported only after every step before it has been through the saver.

use std::{collections::BTreeMap, pin::pin, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot},
    time::Instant,
};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::{FileError, Source};
use trimtab_checkpoint::saved::HashedChunk;
use trimtab_engine_native::NativeEngine;
use trimtab_job::Job;
use trimtab_model::Engine;
use trimtab_net::collectives::{Communicator, Mesh};

use super::faults::{crash_fault, train_fault};
use super::leader_link::{LeaderLink, OutputLink};
use super::vitals::{self, ComputeMeter};
use super::{Host, saver::Saver};
use crate::chunk_reader::{ChunkReader, ReadError};
use crate::save_orders::SaveOrders;
use trimtab_protocol::{Assignment, Fault, Report};
use trimtab_train::{Checkpoint, Checks, Compute, Resident, StepOutput, Trainer};

const TRAIN_CHANNEL: u8 = 0;
const SAVE_CHANNEL: u8 = 1;
/// One step being saved, and the next being computed.
const UNSAVED_STEPS_MAX: usize = 2;
/// A host with more threads reads a chunk on each.
const READS_AT_ONCE_MIN: usize = 4;

/// A step on its way to the saver, or why it diverged. The permit is returned once it is saved.
type Computed = (Result<StepOutput, Fault>, OwnedSemaphorePermit);

/// What a trainer starts from.
struct Start {
    chunks: BTreeMap<u32, Bytes>,
    resident: Resident,
    checks: Checks,
    save_orders: SaveOrders,
    /// Says when this host's experts are at work. With a gradient log, it also lends the saved step's chunks to the saver.
    serving: oneshot::Sender<Vec<HashedChunk>>,
}

/// Does this host's part, and then waits to be dropped.
pub(super) async fn run(host: Arc<Host>, assignment: Assignment, leader: LeaderLink) {
    let (generation, reports) = (leader.generation.clone(), leader.reports.clone());
    // Peers would notice a panic by the mesh closing, but a job on one host has none.
    if AbortOnDropHandle::new(tokio::spawn(take_part(host, assignment, leader))).await.is_err() {
        let _ = reports.send((generation, Report::Failed(Fault::Panicked))).await;
    }
}

async fn take_part(host: Arc<Host>, assignment: Assignment, mut leader: LeaderLink) {
    let assignment = Arc::new(assignment);
    let Assignment { mesh_id, rank, members, .. } = &*assignment;
    let addresses = members.iter().map(|member| member.address.to_string()).collect();
    let mesh = Mesh::join(
        &host.config.endpoint,
        &host.mesh_listener,
        *mesh_id,
        *rank,
        addresses,
        host.config.info.mesh_options(),
    );
    mesh.open_links();
    let meter = ComputeMeter::default();
    let outside = assignment.state_copysets.iter().flatten().filter(|peer| !members.contains(peer));
    *host.outside_meters.lock() = outside.map(|peer| (peer.id.clone(), Default::default())).collect();
    let reporting = vitals::report(leader.generation.clone(), leader.reports.clone(), &mesh, &meter, &host);
    let answering = leader.save_orders.clone().answer(leader.generation.clone(), leader.reports.clone());
    let outcome = tokio::select! {
        biased;
        outcome = test_and_train(&host, &assignment, &mesh, &meter, &mut leader) => outcome,
        never = reporting => match never {},
        never = answering, if *rank == 0 => match never {},
    };
    if let Err(fault) = outcome {
        tracing::info!(job = %assignment.generation.job, generation = assignment.generation.number, "giving up the generation: {fault}");
        let is_over_limit = matches!(fault, Fault::OverLimit(_));
        leader.report(Report::Failed(fault)).await;
        if is_over_limit {
            // The mesh must not take in any more of what peers send.
            return;
        }
    }
    // The mesh stays until the order to stop: peers may still be reading the last commit ack from it.
    std::future::pending().await
}

/// A job's own model must pass its self-test first. In the job's first generation that is all that the hosts do.
async fn test_and_train(
    host: &Arc<Host>,
    assignment: &Arc<Assignment>,
    mesh: &Mesh,
    meter: &ComputeMeter,
    leader: &mut LeaderLink,
) -> Result<(), Fault> {
    let Some(model) = host.engines.own_model(&host.config, &assignment.job).await? else {
        return train_and_save(
            host,
            Arc::new(NativeEngine::new(assignment.job.native())),
            assignment,
            mesh,
            meter,
            leader,
        )
        .await;
    };
    let work = async {
        let Some(reference) = &assignment.reference else {
            leader.report(Report::SelfTested(model.self_test().await?)).await;
            // The model stays warm for as long as the slowest host takes.
            return std::future::pending().await;
        };
        model.reproduce(reference).await?;
        train_and_save(host, model.engine(), assignment, mesh, meter, leader).await
    };
    let outcome = work.await.map_err(|fault| model.explain(fault));
    let last_step = if outcome.is_ok() { assignment.job.spec.steps } else { u64::MAX };
    leader.output().report(&*model.engine(), last_step).await;
    outcome
}

async fn train_and_save(
    host: &Arc<Host>,
    engine: Arc<dyn Engine>,
    assignment: &Arc<Assignment>,
    mesh: &Mesh,
    meter: &ComputeMeter,
    leader: &mut LeaderLink,
) -> Result<(), Fault> {
    tracing::debug!(target: "phase", step = assignment.saved_step, phase = "recover");
    let resident = Resident::default();
    let mut in_memory = std::mem::replace(&mut *host.resident.lock(), resident.clone()).take();
    let still_owned = assignment.sources.iter().filter_map(|source| in_memory.remove_entry(&source.index));
    still_owned.for_each(|(index, chunk)| resident.insert(index, chunk));
    drop(in_memory);
    load(host, &assignment.job, &assignment.sources, &resident).await?;
    tracing::debug!(step = assignment.saved_step, chunks = assignment.sources.len(), "loaded the saved step");
    leader.give_way_to_repair().await;
    let chunks = resident.take();
    let (serving, is_serving) = oneshot::channel();
    let start = Start {
        serving,
        chunks,
        resident,
        save_orders: leader.save_orders.clone(),
        checks: Checks {
            seed: assignment.mesh_id,
            confirm_step: assignment.confirm_step,
            ranks_on_probation: assignment.ranks_on_probation.clone(),
            tamper: host.config.machine.tamper,
        },
    };

    let (computed, mut to_save) = mpsc::channel::<Computed>(UNSAVED_STEPS_MAX);
    let (assigned, communicator) = (assignment.clone(), mesh.communicator(TRAIN_CHANNEL));
    let printed = leader.output();
    let training = move |compute| train(engine, assigned, communicator, compute, start, computed, printed);
    let training = async { host.train(|compute| meter.clone().measure(compute, training)).await? };
    let saving = async {
        let mut saver = Saver::start(host, assignment, mesh.communicator(SAVE_CHANNEL)).await;
        // Until then the links are needed for the lost experts.
        if let Ok(chunks) = is_serving.await {
            leader.report(Report::Serving).await;
            saver.restore_copies(chunks).await?;
        }
        while let Some((output, permit)) = to_save.recv().await {
            let commit_ack = saver.save(output?, leader).await?;
            drop(permit);
            if let Some(commit_ack) = commit_ack {
                saver.collect(&commit_ack).await;
            }
        }
        Ok(())
    };
    futures::try_join!(saving, training).map(drop)
}

/// Reads the chunks of `sources` into `resident`, apart from those that it has as they were saved. If the generation ends
/// meanwhile, the next one finds them there.
pub(super) async fn load(
    host: &Host,
    job: &Arc<Job>,
    sources: &[Source],
    resident: &Resident,
) -> Result<(), Fault> {
    let reader = &ChunkReader::new(host.files.clone(), host.config.machine.platform, job.clone());
    let mut reads = Vec::new();
    for source in sources {
        reads.push(async move {
            let chunk = reader.read(source.clone(), resident.get(source.index)).await;
            chunk.map(|chunk| resident.insert(source.index, chunk))
        });
    }
    let chunks = stream::iter(reads).buffer_unordered(host.config.info.threads.max(READS_AT_ONCE_MIN));
    chunks.try_collect().await.map_err(|error| match error {
        ReadError::File(_, FileError::Unreachable(host, _)) => Fault::Cut(host),
        ReadError::Crashed(crash) => crash_fault(crash),
        other => Fault::Unreadable(other.to_string()),
    })
}

async fn train(
    engine: Arc<dyn Engine>,
    assignment: Arc<Assignment>,
    communicator: Communicator,
    compute: Compute,
    Start { chunks, resident, checks, save_orders, serving }: Start,
    computed: mpsc::Sender<Computed>,
    printed: OutputLink,
) -> Result<(), Fault> {
    let Assignment { job, members, placement, saved_step, sources, .. } = &*assignment;
    let fault = |error| train_fault(members, error);
    let data = job.open_data(&assignment.data_roots).map_err(|error| Fault::Data(error.to_string()))?;
    let hashes: BTreeMap<_, _> = sources.iter().map(|source| (source.index, source.hash)).collect();
    let saved = (*saved_step > 0).then_some(Checkpoint { step: *saved_step, chunks, hashes });
    let starting = Trainer::start(
        engine.clone(),
        job.clone(),
        data,
        communicator,
        placement.clone(),
        compute,
        saved.into(),
    );
    let mut trainer = starting.await.map_err(fault)?;
    trainer.set_checks(checks);
    trainer.leave_state_in(resident);
    trainer.announce_updates(save_orders.computed_step.clone());
    let has_log = assignment.save_plan.has_log();
    if has_log {
        trainer.log_gradients();
    }
    let lent = if has_log && *saved_step > 0 { trainer.lend_chunks() } else { Vec::new() };
    let _serving =
        AbortOnDropHandle::new(tokio::spawn(trainer.experts_served().map(|()| serving.send(lent).ok())));

    let unsaved = Arc::new(Semaphore::new(UNSAVED_STEPS_MAX));
    // The last step's output, until the saver may have it.
    let mut held: Option<Computed> = None;
    for number in *saved_step + 1..=job.spec.steps {
        let waiting_since = Instant::now();
        let permit = unsaved.clone().acquire_owned().await.expect("the semaphore is never closed");
        trainer.note_save_wait(waiting_since.elapsed());
        let quiet = trainer.next_lull();
        let mut step = pin!(trainer.step());
        // Both would use the network at once, and the next step cannot begin without its weights. A generation's first
        // step does not wait for that, since faults may leave it little time.
        let may_wait = held.is_some() && number > *saved_step + 2;
        let early = tokio::select! {
            biased;
            output = &mut step, if may_wait => Some(output),
            () = quiet, if may_wait => None,
            () = save_orders.given(), if may_wait => None,
            else => None,
        };
        if let Some(held) = held.take() {
            // If the saver has ended, this future is about to be dropped.
            let _ = computed.send(held).await;
        }
        let output = match early {
            Some(output) => output,
            None => step.await,
        };
        match output.map_err(fault) {
            Err(other) if !matches!(other, Fault::Diverged { .. }) => return Err(other),
            output => held = Some((output, permit)),
        }
        printed.report(&*engine, number).await;
        if matches!(held, Some((Err(_), _))) {
            break;
        }
    }
    // No update will follow that the saver could wait for.
    save_orders.computed_step.send_replace(u64::MAX);
    if let Some(held) = held {
        let _ = computed.send(held).await;
    }
    Ok(())
}
