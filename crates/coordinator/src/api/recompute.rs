//! Finding a host on which `verify` can compute a saved step again.
//!
//! Invariants:
//! - The leader computes nothing itself, and no job's own code runs on its machine.
//! - A recomputation waits only for others of the same user's jobs.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trimtab_checkpoint::saved::Manifest;
use trimtab_job::placement::footprint;
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::recompute::{Answer, Request, ask};

use crate::api::reading::SavedStep;
use crate::api::verify::is_inherited;
use crate::state::{Session, State};
use crate::tasks::jobs::loadable::read_manifest;

const HOSTS_ASKED_MAX: usize = 8;

/// For each user, the lock that the recomputations of their jobs take in turn.
#[derive(Default)]
pub(crate) struct Turns(Mutex<BTreeMap<String, Weak<tokio::sync::Mutex<()>>>>);

impl Turns {
    fn of(&self, user: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.0.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(user).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(user.to_owned(), Arc::downgrade(&turn));
        turn
    }
}

/// The digest of the saved step computed afresh, or why that cannot be done.
pub(super) async fn recompute(saved: &SavedStep) -> Answer {
    let (term, job, manifest) = (&saved.leader.term, saved.job().clone(), saved.manifest());
    if is_inherited(saved) {
        return Err("it was computed by the job that this one is a fork of".into());
    }
    if manifest.numerics != NUMERICS_VERSION {
        return Err("it was computed by another version of the arithmetic".into());
    }
    let submission = term.state().jobs[&saved.manifest_id().job].record.submission.clone();
    let is_its_first = submission.initial_step.as_ref().is_some_and(|it| it.manifest == *saved.manifest_id());
    if is_its_first && manifest.previous.is_none() && manifest.step > 1 {
        return Err("it was restored without an earlier step to compute it from".into());
    }
    let turn = saved.leader.recomputing.of(&submission.user);
    let _turn = turn.lock().await;

    let (saved_step, sources) = match &manifest.previous {
        Some(id) => (id.step, saved.sources_of(id, &read_manifest(&saved.inventory, id).await?)),
        None => (0, Vec::new()),
    };
    let (memory_bytes, last_step) = (footprint(&job, 1).memory.bytes(1), manifest.step);
    let request = Request {
        job,
        data_roots: term.config.data_roots.clone(),
        reference: submission.reference,
        saved_step,
        sources,
        last_step,
        memory_bytes,
    };

    let hosts = Vec::from_iter(
        candidates(&term.state(), &request, manifest).map(|it| (it.info.peer.clone(), it.gone.clone())),
    );
    let suitable = if request.job.runs_code() { "an idle host that can run its code" } else { "a host" };
    let mut why = format!("that takes {suitable}, with {} MB of memory", memory_bytes >> 20);
    for (peer, gone) in hosts {
        why = match gone.run_until_cancelled(ask(&term.config.endpoint, &peer.address, &request)).await {
            Some(Ok(Ok(digest))) => return Ok(digest),
            Some(Ok(Err(refusal))) => format!("host {} could not: {refusal}", peer.id),
            Some(Err(_)) | None => format!("host {} was lost meanwhile", peer.id),
        };
    }
    Err(why)
}

/// The hosts to ask, the best first. One that helped compute the step is a poorer judge of it than one that did not.
fn candidates<'a>(
    state: &'a State,
    request: &Request,
    step: &Manifest,
) -> impl Iterator<Item = &'a Session> + use<'a> {
    let trusted = state.hosts.iter().filter(|(id, _)| !state.register.quarantine().holds(id));
    let mut sessions =
        Vec::from_iter(trusted.filter_map(|(_, host)| host.session.as_ref()).filter(|session| {
            let is_idle = session.generation.is_none() && session.info.threads > 0;
            let may_run = is_idle && session.info.python.refusal(&request.job).is_none();
            session.info.memory_bytes >= request.memory_bytes && (may_run || !request.job.runs_code())
        }));
    sessions.sort_by_key(|Session { info, generation, .. }| {
        let is_in_backoff = state.hosts[&info.peer.id].backoff.active(tokio::time::Instant::now()).is_some();
        (
            is_in_backoff,
            info.threads == 0,
            step.contributors.contains_key(&info.peer.id),
            generation.is_some(),
        )
    });
    sessions.into_iter().take(HOSTS_ASKED_MAX)
}
