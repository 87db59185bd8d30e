//! Finding a place where `verify` can compute a saved step again.
//!
//! Invariants:
//! - The leader computes nothing itself, and no job's own code runs on its machine.
//! - A recomputation waits only for others of the same user's jobs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use trimtab_job::placement::footprint;
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::recompute::{Answer, Request, ask};

use crate::api::reading::SavedStep;
use crate::api::verify::is_inherited;
use crate::jobs::restore::read_manifest;
use crate::jobs::schedule::offers;
use crate::term::Term;

const HOSTS_ASKED_MAX: usize = 3;
/// A process may take twice its estimate, and this much more.
const SLACK_BYTES: u64 = 64 << 20;

/// Shares the server's machine between users.
#[derive(Default)]
pub(crate) struct Budget {
    turns: Mutex<BTreeMap<String, Weak<tokio::sync::Mutex<()>>>>,
    reserved_bytes: AtomicU64,
}

struct Reservation<'a>(&'a Budget, u64);

impl Budget {
    /// The lock that `user`'s recomputations take in turn.
    fn turn_of(&self, user: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.turns.lock();
        turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = turns.get(user).and_then(Weak::upgrade).unwrap_or_default();
        turns.insert(user.to_owned(), Arc::downgrade(&turn));
        turn
    }

    /// All users together get a quarter more than `user_bytes_max`, so that the largest job leaves room for others.
    fn reserve(&self, bytes: u64, user_bytes_max: u64) -> Option<Reservation<'_>> {
        let total_max = user_bytes_max.saturating_add(user_bytes_max / 4);
        let add = |reserved: u64| reserved.checked_add(bytes).filter(|&total| total <= total_max);
        self.reserved_bytes.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Reservation(self, bytes))
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.reserved_bytes.fetch_sub(self.1, Relaxed);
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
    let submission = term.with_job(&saved.manifest_id().job, |entry| entry.record.submission.clone());
    let turn = saved.leader.recomputing.turn_of(&submission.user);
    let _turn = turn.lock().await;

    let (saved_step, sources) = match &manifest.previous {
        Some(id) => (id.step, saved.sources_of(id, &read_manifest(&saved.inventory, id).await?)),
        None => (0, Vec::new()),
    };
    let needed_bytes = footprint(&job, 1).memory_bytes;
    let request =
        Request { job, reference: submission.reference, saved_step, sources, last_step: manifest.step };

    let server_bytes = term.config.memory_bytes;
    let limit_bytes = needed_bytes.saturating_mul(2).saturating_add(SLACK_BYTES).min(server_bytes);
    let needed_mb = needed_bytes >> 20;
    let why_not_here = if request.job.runs_code() {
        format!("that takes an idle host that can run its code, with {needed_mb} MB of memory")
    } else if needed_bytes > server_bytes {
        format!(
            "it needs {needed_mb} MB of memory, the server has {}, and no idle host has enough",
            server_bytes >> 20
        )
    } else if let Some(_reserved) = saved.leader.recomputing.reserve(limit_bytes, server_bytes) {
        return (term.config.recomputer)(request, limit_bytes).await;
    } else {
        format!("it needs {needed_mb} MB of memory, which other users' checks are taking; try again later")
    };
    on_an_idle_host(term, &request, needed_bytes).await.unwrap_or(Err(why_not_here))
}

/// `None` if no host is both idle and suitable.
async fn on_an_idle_host(term: &Term, request: &Request, needed_bytes: u64) -> Option<Answer> {
    let idle: Vec<_> = {
        let state = term.state.lock();
        let offers = offers(&state, tokio::time::Instant::now());
        (offers.iter().filter_map(|offer| state.hosts[&offer.id].session.as_ref()))
            .filter(|session| session.generation.is_none() && session.info.memory_bytes >= needed_bytes)
            .filter(|session| session.info.python.refusal(&request.job).is_none())
            .map(|session| (session.info.peer.clone(), session.gone.clone()))
            .take(HOSTS_ASKED_MAX)
            .collect()
    };
    let mut why = None;
    for (peer, gone) in idle {
        why =
            Some(match gone.run_until_cancelled(ask(&term.config.endpoint, &peer.address, request)).await {
                Some(Ok(Ok(digest))) => return Some(Ok(digest)),
                Some(Ok(Err(refusal))) => format!("host {} could not: {refusal}", peer.id),
                Some(Err(_)) | None => format!("host {} was lost meanwhile", peer.id),
            });
    }
    why.map(Err)
}
