//! What a leader leaves in the store so that the next one carries on with the same schedule.
//!
//! Invariants:
//! - The record is only a hint. It may be missing, old or written by a deposed leader, and then some jobs change hosts.
//! - It is written when a grant changes, a host is set aside or a job cannot be loaded, and otherwise twice a minute, never for each step.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_metastore::{MetaStore, MetaStoreError, decode, encode};

use crate::cause;
use crate::state::health::set_aside::SetAside;
use crate::state::jobs::takeover::CHANGE_OF_LEADER;
use crate::state::lacked::Lacked;
use crate::state::recent_departures::Departure;
use crate::state::{Event, Interruption, JobEntry, State};
use crate::store::TermStore;
use crate::tasks::term::Term;

const KEY: &str = "schedule";
const POLL: Duration = Duration::from_millis(500);
/// Users' recent use and jobs' usual steps change all the time, and slowly.
const POLICY_SAVED_EVERY: Duration = Duration::from_secs(30);
/// Only so many jobs pass on what has interrupted them, so that the record stays small.
const CAUSES_MAX: usize = 128;
/// Likewise for the names of the hosts that jobs have lacked.
const LACKED_NAMES_MAX: usize = 1024;

#[derive(Default, Serialize, Deserialize)]
struct Handover {
    jobs: BTreeMap<JobId, Running>,
    policy: serde_json::Value,
    /// Each job's usual seconds between saved steps, and on how many hosts. A host may be slow already when the next
    /// leader begins to time them.
    #[serde(default)]
    usual_steps: BTreeMap<JobId, (f64, usize)>,
    /// The steps in each of those saves, if there are several. The job file may have changed since.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    steps_per_save: BTreeMap<JobId, u64>,
    /// For each job with an interruption, its saved step and the Unix time at which the fault struck.
    #[serde(default)]
    faults: BTreeMap<JobId, (u64, f64)>,
    #[serde(default)]
    lacked: BTreeMap<JobId, Lacked>,
    #[serde(default)]
    set_aside: SetAside,
    /// Only those of stable hosts, since nothing durable names a spot host that has gone.
    #[serde(default)]
    departures: VecDeque<Departure>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Running {
    hosts: Vec<HostId>,
    /// What has kept it from saving a step, if anything.
    interruption: Option<String>,
}

impl Handover {
    fn of(term: &Term) -> Self {
        let (state, now_s) = (term.state(), (term.config.platform.unix_time_s)());
        let mut causes = 0..CAUSES_MAX;
        let running = state.jobs.iter().filter_map(|(id, entry)| {
            let hosts = entry.live.incumbents().to_vec();
            let interruption = entry.live.interruption.as_ref().filter(|_| entry.record.wants_hosts());
            let mut interruption = interruption.and_then(|it| causes.next().map(|_| it.cause.clone()));
            interruption.iter_mut().for_each(|it| cause::shorten(it, cause::BRIEF_BYTES_MAX));
            (!hosts.is_empty() || interruption.is_some())
                .then(|| (id.clone(), Running { hosts, interruption }))
        });
        let usual_steps =
            state.jobs.iter().filter_map(|(id, entry)| Some((id.clone(), entry.live.health.usual_step()?)));
        let usual_steps = BTreeMap::from_iter(usual_steps);
        let intervals = usual_steps.keys().map(|id| (id.clone(), save_interval(&state.jobs[id])));
        let steps_per_save = intervals.filter(|(_, steps)| *steps > 1).collect();
        let faults = state.jobs.iter().filter_map(|(id, JobEntry { record, live })| {
            let dated = live.interruption.as_ref().filter(|it| !it.is_undated || it.handed_over.is_some());
            let began_at = dated?.began_at(record.saved_step());
            Some((id.clone(), (record.saved_step(), now_s - began_at.elapsed().as_secs_f64())))
        });
        let mut room = LACKED_NAMES_MAX;
        let lacked = state.jobs.iter().filter_map(|(id, JobEntry { record, live })| {
            let size = Some(live.lacked.size(record.saved_step()))
                .filter(|&size| size > 0 && record.wants_hosts())?;
            room = room.checked_sub(1 + size)?;
            Some((id.clone(), live.lacked.clone()))
        });
        Self {
            lacked: lacked.collect(),
            set_aside: SetAside::of(&state, now_s),
            departures: state.departures.iter().filter(|it| !it.spot).cloned().collect(),
            jobs: running.collect(),
            policy: state.policy.snapshot(),
            usual_steps,
            steps_per_save,
            faults: faults.take(CAUSES_MAX).collect(),
        }
    }
}

fn save_interval(entry: &JobEntry) -> u64 {
    entry.record.submission.job.spec.save.mean_interval_steps().ceil() as u64
}

/// Takes up what the last leader left. The jobs must have been loaded.
pub(crate) async fn load(store: &dyn MetaStore, state: &mut State, now_s: f64) -> Result<(), MetaStoreError> {
    let Handover { jobs, policy, usual_steps, steps_per_save, faults, lacked, set_aside, departures } =
        decode(store.get(KEY).await?.as_deref()).unwrap_or_default();
    state.policy.restore(policy);
    (state.inherited_set_aside, state.departures) = (set_aside, departures);
    state.note_handed_over(&lacked);
    state.jobs.values_mut().for_each(|entry| entry.live.lacked = entry.live.lacked_in_handover.clone());
    for (id, Running { hosts, interruption }) in jobs {
        if let Some(entry) = state.jobs.get_mut(&id).filter(|entry| entry.record.wants_hosts()) {
            let is_current = steps_per_save.get(&id).copied().unwrap_or(1) == save_interval(entry);
            if let Some(&usual) = usual_steps.get(&id).filter(|_| is_current) {
                entry.live.health.inherit_usual_step(usual);
            }
            let cause = interruption.unwrap_or_else(|| CHANGE_OF_LEADER.into());
            let handed_over = faults.get(&id).and_then(|&(step, at_s)| {
                Some((step, Instant::now().checked_sub(Duration::try_from_secs_f64(now_s - at_s).ok()?)?))
            });
            (entry.live.inherited, entry.live.interruption) =
                (hosts, Some(Interruption { handed_over, is_undated: true, ..Interruption::now(cause) }));
        }
    }
    Ok(())
}

/// Keeps the record current.
pub(super) async fn keep(term: &Arc<Term>) -> Infallible {
    let (mut written, mut written_at) = (Handover::of(term), Instant::now());
    // What this term has found so far is not in the store yet.
    written.lacked.clear();
    loop {
        let _ = timeout(POLL, term.handover.notified()).await;
        let current = Handover::of(term);
        let has_drifted = current.policy != written.policy
            || current.usual_steps != written.usual_steps
            || current.departures != written.departures;
        let policy_is_due = has_drifted && written_at.elapsed() >= POLICY_SAVED_EVERY;
        let steps = |it: &Handover| Vec::from_iter(it.faults.values().map(|(step, _)| *step));
        // A store that does not answer is the election's concern.
        if (current.jobs != written.jobs
            || steps(&current) != steps(&written)
            || current.lacked != written.lacked
            || !current.set_aside.has_the_hosts_of(&written.set_aside)
            || policy_is_due)
            && write(&term.store, &current).await == Ok(true)
        {
            term.handle(Event::LackedHandedOver(&current.lacked));
            (written, written_at) = (current, Instant::now());
        }
    }
}

async fn write(store: &TermStore, handover: &Handover) -> Result<bool, MetaStoreError> {
    let new = encode(handover);
    store.pool_rate.pace(new.len()).await;
    store.inner.swap(KEY, store.inner.get(KEY).await?.as_deref(), Some(&new)).await
}
