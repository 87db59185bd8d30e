//! Running jobs: granting hosts, forming generations, committing steps, and recovering from faults.
//!
//! [`run`] starts one `driver` task for each job that `schedule` has granted hosts. The driver calls `restore` to
//! find the saved step, starts a `generation` with the help of `ranks` and `assign`, commits its steps through
//! `records`, and asks `blame` whom to leave out when the generation fails.

mod assign;
pub(crate) mod blame;
mod driver;
mod generation;
mod ranks;
pub(crate) mod records;
pub(crate) mod restore;
pub(crate) mod schedule;
mod verdict;

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

use crate::election::store::Deposed;
use crate::jobs::schedule::reschedule;
use crate::term::Term;

const TICK: Duration = Duration::from_millis(250);
/// Hosts tend to come and go together, and one decision serves them all.
const SETTLE: Duration = Duration::from_millis(10);

/// Keeps grants current, and a driver running for each.
pub(crate) async fn run(term: &Arc<Term>) -> Result<Infallible, Deposed> {
    let mut changes = term.control.subscribe();
    let mut drivers = JoinSet::new();
    loop {
        reschedule(term);
        for (id, entry) in &mut term.state.lock().jobs {
            if !entry.live.grant.is_empty() && !entry.live.driven {
                entry.live.driven = true;
                drivers.spawn(driver::drive(term.clone(), id.clone()));
            }
        }
        while let Some(ended) = drivers.try_join_next() {
            ended.map_err(|_panic| term.depose())??;
        }
        if timeout(TICK, changes.changed()).await.is_ok() {
            sleep(SETTLE).await;
        }
    }
}
