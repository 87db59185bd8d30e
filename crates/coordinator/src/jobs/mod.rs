//! Running jobs: granting hosts, forming generations, committing steps, and recovering from faults.
//!
//! [`run`] starts one `driver` task for each job that `schedule` has granted hosts. The driver calls `restore` to
//! find the saved step, starts a `generation` with the help of `assign`, commits its steps through
//! `records`, and asks `blame` whom to leave out when the generation fails, or `health` if a link was the cause.
//! `following` stops a job whose fault moves with it from host to host, and `hung_data` finds out when it has healed.
//! For a job with its own code, `own_code` is asked before `blame`, and `uploads` stores that code.
//! `recoveries` notes what that cost, and `handover` passes the grants on to the next leader.

mod adoption;
pub(crate) mod assign;
pub(crate) mod blame;
mod driver;
pub(crate) mod following;
pub(crate) mod full_disks;
mod generation;
pub(crate) mod handover;
mod hung_data;
pub(crate) mod output;
pub(crate) mod own_code;
mod ranks;
pub(crate) mod records;
mod recoveries;
pub(crate) mod restore;
pub(crate) mod schedule;
mod uploads;

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};
use trimtab_checkpoint::JobId;

use crate::election::store::Deposed;
use crate::health::{self, links};
use crate::jobs::schedule::reschedule;
use crate::term::Term;

const TICK: Duration = Duration::from_millis(250);
/// Hosts often join or leave together, so the scheduler waits this long to handle them in one decision.
const SETTLE: Duration = Duration::from_millis(10);

/// Runs the jobs until the term ends.
pub(crate) async fn run(term: &Arc<Term>) -> Result<Infallible, Deposed> {
    futures::try_join!(follow_policy(term), health::run(term), links::recheck(term), handover::keep(term))
        .map(|(never, ..)| never)
}

/// Keeps grants current, a driver running for each, and probes running for the hosts that are to join one.
async fn follow_policy(term: &Arc<Term>) -> Result<Infallible, Deposed> {
    let mut changes = term.control.subscribe();
    let mut tasks = JoinSet::new();
    loop {
        reschedule(term);
        for (id, entry) in &mut term.state.lock().jobs {
            if !entry.live.grant.is_empty() && !entry.live.driven {
                entry.live.driven = true;
                tasks.spawn(driver::drive(term.clone(), id.clone()));
            }
        }
        start_probes(term, &mut tasks);
        while let Some(ended) = tasks.try_join_next() {
            ended.map_err(|_panic| term.depose())??;
        }
        if timeout(TICK, changes.changed()).await.is_ok() {
            sleep(SETTLE).await;
        }
    }
}

fn start_probes(term: &Arc<Term>, tasks: &mut JoinSet<Result<(), Deposed>>) {
    let state = &mut *term.state.lock();
    let is_due = |id: &&JobId| !state.jobs[*id].live.is_probing && !links::unverified(state, id).is_empty();
    for id in state.jobs.keys().filter(is_due).cloned().collect::<Vec<_>>() {
        state.job(&id).live.is_probing = true;
        tasks.spawn(links::verify_joining(term.clone(), id));
    }
}
