//! Keeps a job off a host for as long as reading its data there fails or does not return.
//!
//! The stuck process has been killed, so nothing on the host shows whether the cause has gone. Finding that out by
//! training would stop the whole job again, and could take hosts from another job for nothing. So once a read has hung
//! where the job got stuck, or a host has refused the data, the hosts that it does not have are probed too before it may use them.
//! Invariant: a job has at most one probe on a host, and only while it wants hosts.

use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::Fault;
use trimtab_protocol::data_probe::{Request, ask};

use crate::jobs::suitability::offers;
use crate::term::{Event, Live, Order, State, Task, Term};

const WHY: &str = "reading the job's data does not return there; mend its file system";
const UNTESTED: &str = "it has yet to show that it can read the job's data, which another host could not";
/// Each probe starts a process, so the pause after a refusal doubles up to this.
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// A probe that takes this long is taken to hang.
const TICK: Duration = Duration::from_secs(4);
/// A mount that has been replaced never answers the old read, so a probe is begun afresh after so many ticks.
const TICKS_PER_PROBE: u32 = 4;

/// Why a host is probed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    StuckHere,
    RefusedHere,
    UnreadElsewhere,
}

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

impl State {
    pub fn start_data_probe(&mut self, job: &JobId, host: &HostId, occasion: Occasion) {
        if let Entry::Vacant(probe) = self.job(job).live.data_probes.entry(host.clone()) {
            probe.insert((occasion == Occasion::UnreadElsewhere).then(|| UNTESTED.into()));
            self.order([Order::Start(Task::ProbeData(job.clone(), host.clone(), occasion))]);
        }
    }

    pub fn probe_data_on_other_hosts(&mut self, job: &JobId) {
        for host in offers(self, Instant::now()).into_iter().map(|offer| offer.id) {
            if !self.jobs[job].live.grant.contains(&host) {
                self.start_data_probe(job, &host, Occasion::UnreadElsewhere);
            }
        }
    }
}

impl Live {
    /// The host stays out until its probe passes, and no longer. If the first passes, the data was not the cause, and the
    /// host stays out for as long as it was meant to.
    pub fn note_unread_data(&mut self, host: &HostId, why: String) {
        self.avoid.remove(host);
        self.data_probes.insert(host.clone(), Some(why));
    }
}

/// `None` once the host has gone, or the job has no more use for it.
fn next_probe(term: &Term, job: &JobId, host: &HostId) -> Option<(Arc<str>, Request)> {
    let (state, data_roots) = (term.state(), term.config.data_roots.clone());
    let record = &state.jobs.get(job).filter(|entry| entry.record.wants_hosts())?.record;
    let address = state.session(host)?.info.peer.address.clone();
    Some((address, Request { job: record.submission.job.clone(), data_roots, step: record.saved_step() + 1 }))
}
