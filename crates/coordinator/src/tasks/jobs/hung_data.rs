//! Asks a host to read a job's data, until that works or no longer matters.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_net::awake::timeout;
use trimtab_protocol::Fault;
use trimtab_protocol::data_probe::{Request, ask};

use crate::state::Event;
use crate::state::jobs::hung_data::Occasion;
use crate::tasks::term::Term;

const WHY: &str = "reading the job's data does not return there; mend its file system";
/// Each probe starts a process, so the pause after a refusal doubles up to this.
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A probe that takes this long is taken to hang.
const TICK: Duration = Duration::from_secs(4);
/// A mount that has been replaced never answers the old read, so a probe is begun afresh after so many ticks.
const TICKS_PER_PROBE: u32 = 4;

pub(crate) async fn probe(term: &Arc<Term>, job: &JobId, host: &HostId, occasion: Occasion) {
    let (mut has_hung, mut pause) = (false, TICK);
    let next = || next_probe(term, job, host);
    'probes: while let Some((address, request)) = next() {
        let mut answer = std::pin::pin!(ask(&term.config.endpoint, &address, &request));
        for _ in 0..TICKS_PER_PROBE {
            match timeout(TICK, &mut answer).await {
                Ok(Ok(Ok(()))) => break 'probes,
                Ok(Ok(Err(why))) => {
                    term.handle(Event::DataUnread(job, host, Fault::Data(why).to_string()));
                    sleep(pause).await;
                    pause = PAUSE_MAX.min(2 * pause);
                    break;
                }
                Ok(Err(_)) => {
                    sleep(TICK).await;
                    break;
                }
                Err(_) if has_hung || occasion != Occasion::StuckHere => {}
                Err(_) => {
                    has_hung = true;
                    term.handle(Event::DataHung(job));
                }
            }
            term.handle(Event::DataUnread(job, host, WHY.into()));
        }
    }
    term.handle(Event::DataProbeEnded(job, host));
}

/// `None` once the host has gone, or the job has no more use for it.
fn next_probe(term: &Term, job: &JobId, host: &HostId) -> Option<(Arc<str>, Request)> {
    let (state, data_roots) = (term.state(), term.config.data_roots.clone());
    let record = &state.jobs.get(job).filter(|entry| entry.record.wants_hosts())?.record;
    let address = state.session(host)?.info.peer.address.clone();
    Some((address, Request { job: record.submission.job.clone(), data_roots, step: record.saved_step() + 1 }))
}
