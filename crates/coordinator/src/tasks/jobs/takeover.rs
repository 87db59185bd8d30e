//! The first step that a leader commits for a generation which it has adopted.
//!
//! Invariant: the disks have listed every new file of that step, with all its copies. No leader was watching while they were
//! written, so a holder may have come back empty, or a leader may have removed them behind a fence that the store has forgotten.

use std::sync::Arc;

use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};

use crate::state::jobs::generation::Generation;
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::jobs::planning::saved_at;
use crate::tasks::term::Term;

/// Says whether the step `name` may be committed, and finds out when the one before it was saved.
pub(super) async fn check_first_step(term: &Arc<Term>, generation: &mut Generation, name: &FileId) -> bool {
    let (copies, is_in_the_record, ends_a_recovery) = {
        let entry = &term.state().jobs[&name.job];
        (
            entry.record.submission.job.spec.save.copies,
            entry.record.has_saved(name),
            entry.live.interruption.as_ref().is_some_and(|it| !it.is_only_a_change_of_leader()),
        )
    };
    if is_in_the_record && !ends_a_recovery || planted(Bug::TrustsAnAdoptedStep) {
        return true;
    }
    let holders = Vec::from_iter(generation.sessions.keys().cloned());
    let inventory = term.inventory_that_needs(&name.job, &holders).await;
    let Ok(manifest) = read_manifest(&inventory, name).await else { return false };
    if let Some(previous) = manifest.previous.as_ref().filter(|_| ends_a_recovery)
        && let Ok(previous) = read_manifest(&inventory, previous).await
    {
        generation.saved_at = saved_at(term, &name.job, Some(&previous), &inventory).await;
    }
    let mut written = manifest.files().chain([name]).filter(|file| file.step > name.previous_saved_step());
    is_in_the_record || written.all(|file| !inventory.are_too_few(&inventory.holders(file).intact, copies))
}
