//! Fences off the steps that a leader passes over.
//!
//! Another term may have committed or adopted a job's next step in a store that has forgotten it, and the store may go back
//! to that moment. The step is then taken back only if the register shows that a later generation had fenced it.
//!
//! Invariants:
//! - Before such a step's files are removed, the job's record has a later generation and a revision on the disks says so.
//! - A job is fenced before it is shown, whether or not it can get hosts or be loaded. If too few disks take that revision, the
//!   job is shown and the revision is tried again. Hiding the job for longer would not keep the store from going back.
//! - An adopted generation passes over no step, since it has only one manifest for each. It is fenced if it ends without a commit.
//! - A term that has fenced a job or committed a step of it need not do so again, until its lease lapses or it finds a loss.
//! - A job that waits keeps a later step that may have been shown. If its saved step cannot be loaded, a later one may be
//!   all that it has, and so can still be adopted after the fence.

use std::sync::Arc;

use futures::future::try_join_all;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::Kind;
use trimtab_checkpoint::saved::adoptable;

use crate::error::Deposed;
use crate::inventory::Inventory;
use crate::newcomers::Newcomers;
use crate::record::JobRecord;
use crate::state::Event;
use crate::state::register::Change;
use crate::tasks::jobs::loadable::loadable;
use crate::tasks::jobs::records;
use crate::tasks::jobs::restore::restore;
use crate::tasks::term::Term;

/// Gives the job a generation in which nothing has run, if its record is still `record`. Returns that number.
/// Unless its saved step `is_loadable`, no generation will take that number, and the next step can still be adopted.
pub(crate) async fn raise_generation(
    term: &Arc<Term>,
    id: &JobId,
    record: &JobRecord,
    is_loadable: bool,
    newcomers: Newcomers,
    inventory: &Inventory,
) -> Result<Option<u64>, Deposed> {
    let (number, oldest_unfenced) = {
        let state = term.state();
        let listed = state.register.generation(id).max(record.generation);
        let is_unused =
            state.jobs[id].live.unused_generation == Some(listed) && record.idle_generations.is_none();
        // The number exceeds every generation on the disks too, in case the store has lost some.
        let of_steps = inventory.files(id).filter(|file| file.kind != Kind::Submission);
        let least = if is_unused { listed } else { listed.max(state.register.last_generation(id)) + 1 };
        let number = of_steps.map(|file| file.generation + 1).fold(least, u64::max);
        (number, record.oldest_unfenced(listed))
    };
    let raise = |now: Option<&JobRecord>| {
        let now = now.filter(|now| *now == record && now.wants_hosts())?;
        let idle_generations = (!is_loadable).then_some(oldest_unfenced..number);
        Some(JobRecord { generation: number, idle_generations, newcomers, ..now.clone() })
    };
    if !records::update(term, id, raise).await? {
        return Ok(None);
    }
    term.handle(Event::Register(Change::GenerationRaised(id, number)));
    Ok(Some(number))
}

/// Raises the generation of each job that needs a fence and has no driver. [`witness_again`] then publishes those.
///
/// [`witness_again`]: crate::tasks::register::witness::witness_again
pub(crate) async fn fence_idle_jobs(term: &Arc<Term>, inventory: &Inventory) -> Result<(), Deposed> {
    term.handle(Event::Register(Change::FencesBegin));
    let ids = {
        let state = term.state();
        Vec::from_iter(state.jobs.keys().filter(|id| state.needs_a_fence(id, inventory)).cloned())
    };
    try_join_all(ids.iter().map(|id| fence_if_idle(term, id, inventory))).await.map(drop)
}

async fn fence_if_idle(term: &Arc<Term>, id: &JobId, inventory: &Inventory) -> Result<(), Deposed> {
    let turn = term.state().jobs[id].live.turn.clone();
    let Ok(_turn) = turn.try_lock() else { return Ok(()) };
    let record = term.state().jobs[id].record.clone();
    if !adoptable(inventory.files(id), record.saved_step(), record.oldest_unfenced(0)).is_empty() {
        // A record that has just been found current may adopt a step that it could not before.
        restore(term, id).await?;
    }
    let record = term.state().jobs[id].record.clone();
    let is_loadable = match &record.saved {
        Some(saved) => loadable(term, &record.submission.job, &saved.manifest, inventory).await.is_ok(),
        None => true,
    };
    if term.state().needs_a_fence(id, inventory) {
        raise_generation(term, id, &record, is_loadable, record.newcomers.clone(), inventory).await?;
    }
    Ok(())
}
