//! How a generation that is no successor comes by its state, beside whatever an earlier one is still computing.
//!
//! Invariant: its trainer begins only once every host has loaded, and the earlier trainer on this host has ended.

use std::convert::Infallible;

use futures::future::{OptionFuture, try_join3};
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;
use trimtab_net::collectives::Communicator;
use trimtab_protocol::{Assignment, Fault, Report};
use trimtab_train::{Checkpoint, Origin, Resident};

use crate::faults::link_fault;
use crate::generation::load;
use crate::leader_link::{LeaderLink, Reporter};
use crate::saver::Saver;
use crate::winding_up::{Pass, WindingUp};
use crate::{Host, roll_call};

/// Loads the saved step. If a pass goes on meanwhile, the experts serve and lost copies are replaced without waiting for its end,
/// and the saver that has done so is returned.
pub(super) async fn recover<'a>(
    host: &Host,
    assignment: &Assignment,
    communicator: &Communicator,
    leader: &mut LeaderLink,
    start_saver: impl Future<Output = Saver<'a>>,
) -> Result<(Origin, Option<Saver<'a>>), Fault> {
    let Assignment { saved_step: step, sources, awaits_repair_for, .. } = assignment;
    tracing::debug!(target: "phase", step, rank = assignment.rank, phase = "recover");
    let (resident, awaits_repair_until) =
        (take_over_memory(host, assignment), Instant::now() + *awaits_repair_for);
    host.lots.lock().forget_shares_up_to(*step);
    let (goes_on, pass) = call_the_roll(host, assignment, communicator).await?;
    tracing::debug!(target: "recovery", goes_on, "has called the roll");
    let leaving =
        leave_when_told(host, pass.as_ref(), leader.lot.has_notice.clone(), leader.reporter.clone());
    let loading = async {
        let missing = sources.iter().filter(|source| resident.get(source.index).is_none());
        load(host, host.files.loading(missing), &assignment.job, sources, &resident).await?;
        tracing::debug!(target: "recovery", step, chunks = sources.len(), "loaded the saved step");
        let mut saver = OptionFuture::from(goes_on.then_some(start_saver)).await;
        if let Some(saver) = saver.as_mut().filter(|_| assignment.logs_gradients) {
            let chunks = sources.iter().filter_map(|it| Some((it.index, resident.get(it.index)?, it.hash)));
            saver.restore_copies(chunks.collect()).await?;
        }
        if Instant::now() < awaits_repair_until {
            let _ = timeout_at(awaits_repair_until, leader.is_repaired.wait_for(|it| *it)).await;
        }
        Ok(saver)
    };
    let serving = async {
        OptionFuture::from(pass.as_ref().map(Pass::serves)).await;
        tracing::debug!(target: "recovery", goes_on, "has waited for its pass to serve");
        OptionFuture::from(goes_on.then(|| leader.reporter.report(Report::Serving))).await;
        Ok(())
    };
    let ending = async { OptionFuture::from(pass.as_ref().map(Pass::end)).await.unwrap_or(Ok(())) };
    let ready = async {
        let (saver, (), ()) = try_join3(loading, ending, serving).await?;
        // The last generation's groups go on until every host is ready. Its trainer must then end, since it shares the state.
        communicator.all_reduce(&mut []).await.map_err(|error| link_fault(&assignment.members, &error))?;
        Ok(saver)
    };
    let saver = tokio::select! {
        biased;
        never = leaving => match never {},
        saver = ready => saver?,
    };
    let called_in = host.winding_up.lock().as_ref().map(WindingUp::call_in);
    OptionFuture::from(called_in).await;
    *host.winding_up.lock() = None;
    tracing::debug!(target: "recovery", "all hosts are ready");
    let hashes = sources.iter().map(|source| (source.index, source.hash)).collect();
    let saved = (*step > 0).then(|| Checkpoint { step: *step, chunks: resident.take(), hashes });
    Ok((saved.into(), saver))
}

/// Tells the leader when a host with a notice has nothing of the step any more, or never had. It goes on with the generation, which
/// may yet save the step.
async fn leave_when_told(
    host: &Host,
    pass: Option<&Pass>,
    has_notice: CancellationToken,
    reporter: Reporter,
) -> Infallible {
    has_notice.cancelled().await;
    OptionFuture::from(pass.map(Pass::left)).await;
    if !host.lots.lock().has_shares() {
        reporter.report(Report::Failed(Fault::Closed(host.config.info.peer.id.clone()))).await;
    }
    std::future::pending().await
}

/// Reads a chunk of so many `bytes` once an earlier generation's pass has room for it, or has ended.
pub(super) async fn beside_the_pass<T>(host: &Host, bytes: u64, read: impl Future<Output = T>) -> T {
    /// A chunk whose log is replayed is in memory so many times for a moment.
    const COPIES_WHILE_READ: u64 = 3;
    let Some(open) = host.winding_up.lock().as_ref().map(|it| it.control.open.clone()) else {
        return read.await;
    };
    let charges = host.lots.lock().charges();
    let mut memory = match charges.try_charge(COPIES_WHILE_READ * bytes) {
        Some(memory) => memory,
        None => {
            // A replica group would go on until every host has loaded.
            open.call_in();
            charges.await_charge(COPIES_WHILE_READ * bytes).await
        }
    };
    let chunk = read.await;
    memory.shrink_to(bytes);
    if let Some(winding_up) = host.winding_up.lock().as_mut() {
        winding_up.loaded.push(memory);
    }
    chunk
}

/// Keeps those of the chunks in memory that this host still owns.
fn take_over_memory(host: &Host, Assignment { sources, .. }: &Assignment) -> Resident {
    let resident = Resident::default();
    let mut in_memory = std::mem::replace(&mut *host.resident.lock(), resident.clone()).take();
    let still_owned = sources.iter().filter_map(|source| in_memory.remove_entry(&source.index));
    still_owned.for_each(|(index, chunk)| resident.insert(index, chunk));
    resident
}

/// Says whether a pass goes on, and returns it if this host is in it.
async fn call_the_roll(
    host: &Host,
    assignment: &Assignment,
    communicator: &Communicator,
) -> Result<(bool, Option<Pass>), Fault> {
    if !assignment.calls_the_roll() {
        return Ok((false, None));
    }
    let answer = host.winding_up.lock().as_ref().and_then(|it| it.answer(assignment));
    let verdict = roll_call::take(communicator, &assignment.members, answer).await?;
    if let Some(verdict) = verdict.as_ref().filter(|_| assignment.rank == 0) {
        tracing::info!(job = %assignment.generation.job, "the pass goes on without {} of its hosts", verdict.out.len());
    }
    let pass = host
        .winding_up
        .lock()
        .as_mut()
        .filter(|it| it.has_whole_layers())
        .and_then(|it| it.obey(verdict.as_ref()));
    Ok((verdict.is_some_and(|it| !it.out.contains(&0)), pass))
}
