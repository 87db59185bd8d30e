//! Running jobs: granting hosts, forming generations, committing steps, and recovering from faults.
//!
//! `schedule` orders one `driver` task for each job that it has granted hosts. The driver does the I/O: it calls `restore` to
//! find the saved step, plans a `generation` with the help of `assign`, and commits its steps through `records`.
//! `fence` keeps a step that is passed over from coming back.
//!
//! `suitability` says which hosts a job could use, to train or to keep its copies.
//!
//! `conclusion` decides what follows from a commit or from the end of a generation. It asks `blame` whom to leave out, or
//! `health` if a link was the cause, and `own_code` before either for a job with its own code, which `uploads` stores.
//! `following` stops a job whose fault moves with it from host to host, and `hung_data` finds out when it has healed.
//! `hung_disks` keeps all jobs from waiting twice for a host that does not list its files.
//! `recoveries` notes what that cost, and `handover` passes the grants on to the next leader.

mod adoption;
pub(crate) mod assign;
pub(crate) mod blame;
mod conclusion;
pub(crate) mod driver;
pub(crate) mod fence;
pub(crate) mod following;
pub(crate) mod full_disks;
pub(crate) mod generation;
pub(crate) mod handover;
pub(crate) mod hung_data;
pub(crate) mod hung_disks;
mod job_files;
pub(crate) mod output;
pub(crate) mod own_code;
pub(crate) mod quota;
mod ranks;
pub(crate) mod records;
mod recoveries;
pub(crate) mod restore;
pub(crate) mod schedule;
pub(crate) mod suitability;
mod uploads;

use std::{convert::Infallible, sync::Arc, time::Duration};

use tokio::time::{sleep, timeout};
use trimtab_protocol::vitals::VITALS_EVERY;

use crate::health::links;
use crate::term::{Event, Term};

const TICK: Duration = Duration::from_millis(250);
/// Hosts often join or leave together, so the scheduler waits this long to handle them in one decision.
const SETTLE: Duration = Duration::from_millis(10);

/// Runs the jobs until the term ends.
pub(crate) async fn run(term: &Arc<Term>) -> Infallible {
    let schedule = async {
        let mut changes = term.changes();
        loop {
            term.handle(Event::Tick);
            if timeout(TICK, changes.changed()).await.is_ok() {
                sleep(SETTLE).await;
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
