//! Finding a host, or a team of them, on which `verify` can compute a saved step again.
//!
//! Invariants:
//! - The leader computes nothing itself, and no job's own code runs on its machine.
//! - A recomputation waits only for others of the same user's jobs.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::saved::Manifest;
use trimtab_job::Job;
use trimtab_job::placement::{MemoryNeed, Placement, footprint};
use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::recompute::{Answer, Request, Team, WHOLE_BOUNDS_PROTOCOL, ask};

use crate::api::reading::{SavedStep, garbled};
use crate::api::verify::is_inherited;
use crate::error::LeaderError;
use crate::state::jobs::assign::{mesh_id, sources_by_rank};
use crate::state::{Session, State};
use crate::tasks::jobs::loadable::read_manifest;

const HOSTS_ASKED_MAX: usize = 8;
/// A job that would need more than this on one host gets a team, if enough hosts are idle.
const ALONE_BYTES_MAX: u64 = 4 << 30;

/// For each user, the lock that the recomputations of their jobs take in turn.
#[derive(Default)]
pub(crate) struct Turns {
    by_user: Mutex<BTreeMap<String, Weak<tokio::sync::Mutex<()>>>>,
    /// The teams so far, each of which needs a mesh of its own.
    teams: AtomicU64,
}

impl Turns {
    fn of(&self, user: &str) -> Arc<tokio::sync::Mutex<()>> {
        let mut turns = self.by_user.lock();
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
    let (memory_bytes, last_step) = (memory_need(saved, 1).await?.bytes(1), manifest.step);
    let request = Request {
        job,
        data_roots: term.config.data_roots.clone(),
        reference: submission.reference,
        saved_step,
        sources,
        last_step,
        memory_bytes,
        team: None,
        split_layers: Default::default(),
    };
    let digest = on_any_hosts(saved, request).await?;
    if digest != manifest.digest()
        && has_side_work(saved.job())
        && !saved.job().spec.result_needs_protocol(WHOLE_BOUNDS_PROTOCOL)
        && may_have_split_bounds(saved, saved_step).await.map_err(|error| error.to_string())?
    {
        return Err(format!(
            "it gives the digest {digest}, but it was saved before release 0.2.0, when a model with a shared expert \
             could get other bits on several hosts than on one"
        ));
    }
    Ok(digest)
}

/// On another thread, since the job's owner chooses how long this takes.
async fn memory_need(saved: &SavedStep, hosts: usize) -> Result<MemoryNeed, String> {
    let job = saved.job().clone();
    let need = saved.leader.term.config.platform.compute(async move { footprint(&job, hosts).memory });
    need.await.map_err(|_| "the job's size could not be worked out".into())
}

fn has_side_work(job: &Job) -> bool {
    !job.runs_code() && job.spec.model.shared_experts > 0
}

/// Whether a step had several hosts before [`WHOLE_BOUNDS_PROTOCOL`], for all that its record shows.
fn may_be_split(record: &[u8]) -> serde_json::Result<bool> {
    #[derive(Deserialize)]
    struct Record {
        #[serde(default)]
        host_speed: BTreeMap<String, IgnoredAny>,
        /// Every record has it since release 0.2.0. Nothing tells those of the two releases before it apart.
        inherited_load: Option<IgnoredAny>,
    }
    serde_json::from_slice(record).map(|it: Record| it.inherited_load.is_none() && it.host_speed.len() != 1)
}

/// The same for any of the steps after `saved_step`.
async fn may_have_split_bounds(saved: &SavedStep, saved_step: u64) -> Result<bool, LeaderError> {
    let (manifest, mut step) = (saved.manifest(), saved_step);
    while step < manifest.step {
        for entry in saved.entries_up_to(&manifest.records, step + 1, (manifest.step - step) as usize).await?
        {
            step += 1;
            if may_be_split(&entry).map_err(|error| garbled(step, error))? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

async fn on_any_hosts(saved: &SavedStep, request: Request) -> Answer {
    let (term, manifest, memory_bytes) = (&saved.leader.term, saved.manifest(), request.memory_bytes);
    let hosts = Vec::from_iter(
        candidates(&term.state(), &request, manifest)
            .filter(|it| it.info.memory_bytes >= memory_bytes)
            .take(HOSTS_ASKED_MAX)
            .map(|it| (it.info.peer.clone(), it.gone.clone())),
    );
    if hosts.is_empty() || memory_bytes > ALONE_BYTES_MAX {
        match in_a_team(saved, &request).await {
            Some(answer) if answer.is_ok() || hosts.is_empty() => return answer,
            _ => {}
        }
    }
    let suitable = if request.job.runs_code() { "an idle host that can run its code" } else { "a host" };
    let mut why = format!(
        "that takes {suitable}, with {} MB of memory, or as many idle hosts as the job needs",
        memory_bytes >> 20
    );
    for (peer, gone) in hosts {
        why = match ask_host(saved, &peer, &gone, &request).await {
            Ok(digest) => return Ok(digest),
            Err(why) => why,
        };
    }
    Err(why)
}

/// Shares the work of `whole` among idle hosts. `None` if those cannot hold the job.
async fn in_a_team(saved: &SavedStep, whole: &Request) -> Option<Answer> {
    let (term, job) = (&saved.leader.term, whole.job.clone());
    let wanted = crate::hosts_wanted(&job);
    let need = memory_need(saved, wanted).await.ok()?;
    let suits = |it: &&Session| is_idle(it) && it.info.memory_bytes >= need.bytes(it.info.threads);
    let mut by_protocol = BTreeMap::<u32, Vec<_>>::new();
    for Session { protocol, info, gone, .. } in
        candidates(&term.state(), whole, saved.manifest()).filter(suits)
    {
        by_protocol.entry(*protocol).or_default().push((info.clone(), gone.clone()));
    }
    by_protocol.retain(|&protocol, _| protocol >= WHOLE_BOUNDS_PROTOCOL || !has_side_work(&job));
    let (protocol, mut hosts) = by_protocol.into_iter().max_by_key(|(_, hosts)| hosts.len())?;
    hosts.truncate(wanted);
    // A host that always errs in the same way should not get the same work again.
    hosts.reverse();
    let shapes = Some(crate::host_shapes(hosts.iter().map(|(info, _)| info))).filter(|it| it.len() > 1)?;
    let plan = async move {
        let need = footprint(&job, shapes.len()).memory;
        let fits = shapes.iter().all(|host| host.memory_bytes >= need.bytes(host.threads as usize));
        fits.then(|| (need, Arc::new(Placement::fresh(&Job::clone(&job).for_hosts_of(protocol), shapes))))
    };
    let (need, placement) = term.config.platform.compute(plan).await.ok()??;

    let number = saved.leader.recomputing.teams.fetch_add(1, Relaxed);
    let mesh_id = mesh_id(term.id, format_args!("verify/{number}"));
    let members: Arc<[_]> = hosts.iter().map(|(info, _)| info.peer.clone()).collect();
    let sources = sources_by_rank(whole.sources.clone(), &placement, &members);
    let shared = Request { sources: Vec::new(), memory_bytes: need.bytes(1), ..whole.clone() };
    let answers = hosts.iter().zip(sources).enumerate().map(|(rank, ((info, gone), sources))| {
        let team = Some(Team { mesh_id, rank, members: members.clone(), placement: placement.clone() });
        let request = Request { sources, team, ..shared.clone() };
        async move { ask_host(saved, &info.peer, gone, &request).await }
    });
    // The first answer is the digest or a failure, and hanging up ends the others' work.
    FuturesUnordered::from_iter(answers).next().await
}

async fn ask_host(saved: &SavedStep, peer: &Peer, gone: &CancellationToken, request: &Request) -> Answer {
    match gone.run_until_cancelled(ask(&saved.leader.term.config.endpoint, &peer.address, request)).await {
        Some(Ok(answer)) => answer.map_err(|refusal| format!("host {} could not: {refusal}", peer.id)),
        Some(Err(_)) | None => Err(format!("host {} was lost meanwhile", peer.id)),
    }
}

fn is_idle(session: &Session) -> bool {
    session.generation.is_none() && session.info.threads > 0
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
            let may_run = is_idle(session) && session.info.python.refusal(&request.job).is_none();
            may_run || !request.job.runs_code()
        }));
    sessions.retain(|session| session.can_read(&request.job));
    sessions.sort_by_key(|Session { info, generation, .. }| {
        let is_in_backoff = state.hosts[&info.peer.id].backoff.active(tokio::time::Instant::now()).is_some();
        (
            is_in_backoff,
            info.threads == 0,
            step.contributors.contains_key(&info.peer.id),
            generation.is_some(),
        )
    });
    sessions.into_iter()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_earlier_step_of_several_hosts_is_in_doubt() {
        let host_speed = [("a".into(), 1.0), ("b".into(), 1.0)].into();
        let todays =
            serde_json::to_vec(&trimtab_job::StepRecord { host_speed, ..Default::default() }).unwrap();
        assert!(!may_be_split(&todays).unwrap());
        assert!(may_be_split(br#"{"host_speed": {"a": 1.0, "b": 1.0}}"#).unwrap());
        assert!(!may_be_split(br#"{"host_speed": {"a": 1.0}}"#).unwrap());
    }

    /// A known issue. This is all that either release before 0.2.0 says of a step's hosts.
    #[test]
    #[should_panic(expected = "it is taken for a step of 1e2aad9c")]
    fn a_step_of_79db17ff_is_in_no_doubt() {
        let record = br#"{"host_speed": {"a": 1.0, "b": 1.0}}"#;
        assert!(!may_be_split(record).unwrap(), "it is taken for a step of 1e2aad9c");
    }
}
