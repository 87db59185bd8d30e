//! Running jobs: forming generations, committing steps, and recovering from faults.
//!
//! Each job that has hosts has one `driver`. It calls `restore` to find the saved step, gets a generation from `planning`, and
//! commits its steps through `records`. `fence` keeps a step that is passed over from coming back, and `handover` passes the
//! grants on to the next leader. `takeover` checks the first step of a generation that another leader began.

pub(crate) mod driver;
pub(crate) mod fence;
pub(crate) mod handover;
pub(crate) mod hung_data;
pub(crate) mod hung_disks;
pub(crate) mod loadable;
pub(crate) mod planning;
pub(crate) mod records;
pub(crate) mod restore;
pub(crate) mod submissions;
mod takeover;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trimtab_protocol::vitals::VITALS_EVERY;

use crate::state::Event;
use crate::tasks::health::links;
use crate::tasks::term::Term;

const TICK: Duration = Duration::from_millis(250);
/// Hosts often join or leave together, so the scheduler waits this long to handle them in one decision.
const SETTLE: Duration = Duration::from_millis(10);
/// A decision looks at every host, so a larger pool gathers more changes for each.
const SETTLE_PER_HOST: Duration = Duration::from_micros(50);
/// It looks at every unfinished job too, and commits wait meanwhile. So it is followed by a rest of so many times its length.
const REST_PER_DECISION: u32 = 15;
const REST_MAX: Duration = Duration::from_secs(1);
/// In a pool with more jobs than this, a new one waits for the next of those decisions.
pub(crate) const JOBS_DECIDED_AT_ONCE_MAX: usize = 128;

/// Runs the jobs until the term ends.
pub(crate) async fn run(term: &Arc<Term>) -> Infallible {
    let schedule = async {
        let mut changes = term.changes();
        loop {
            let began_at = Instant::now();
            term.handle(Event::Tick);
            if term.state().jobs.len() > JOBS_DECIDED_AT_ONCE_MAX {
                sleep((REST_PER_DECISION * began_at.elapsed()).min(REST_MAX)).await;
            }
            if timeout(TICK, changes.changed()).await.is_ok() {
                let hosts = term.state().hosts.len() as u32;
                sleep((SETTLE_PER_HOST * hosts).clamp(SETTLE, TICK)).await;
            }
        }
    };
    let look = async {
        loop {
            sleep(VITALS_EVERY).await;
            term.handle(Event::Look);
        }
    };
    tokio::select! {
        biased;
        never = schedule => never,
        never = look => never,
        never = links::recheck(term) => never,
        never = handover::keep(term) => never,
    }
}
