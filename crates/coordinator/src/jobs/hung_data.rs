//! Keeps a job off a host on which it got stuck, for as long as reading its data there does not return.
//!
//! The stuck process has been killed, so nothing on the host shows whether the cause has gone. Finding that out by
//! training would stop the whole job again, and could take hosts from another job for nothing. So once a read has hung
//! where the job got stuck, the hosts that it does not have are probed too before it may use them.
//! Invariant: a job has at most one probe on a host, and only while it wants hosts.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::data_probe::{Request, ask};

use crate::jobs::suitability::offers;
use crate::term::{Event, Live, Order, State, Task, Term};

const WHY: &str = "reading the job's data does not return there; mend its file system";
/// A probe that takes this long is taken to hang.
const TICK: Duration = Duration::from_secs(4);
/// A mount that has been replaced never answers the old read, so a probe is begun afresh after so many ticks.
const TICKS_PER_PROBE: u32 = 4;

/// Why a host is probed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    StuckHere,
    HungElsewhere,
}

pub(crate) async fn probe(term: &Arc<Term>, job: &JobId, host: &HostId, occasion: Occasion) {
    let mut has_hung = false;
    let next = || next_probe(&term.state(), job, host);
    'probes: while let Some((address, request)) = next() {
        let mut answer = std::pin::pin!(ask(&term.config.endpoint, &address, &request));
        for _ in 0..TICKS_PER_PROBE {
            match timeout(TICK, &mut answer).await {
                Ok(Ok(())) => break 'probes,
                Ok(Err(_)) => {
                    sleep(TICK).await;
                    break;
                }
                Err(_) if has_hung || occasion == Occasion::HungElsewhere => {}
                Err(_) => {
                    has_hung = true;
                    term.handle(Event::DataHung(job));
                }
            }
            term.handle(Event::DataUnread(job, host));
        }
    }
    term.handle(Event::DataProbeEnded(job, host));
}

impl State {
    pub fn start_data_probe(&mut self, job: &JobId, host: &HostId, occasion: Occasion) {
        if self.job(job).live.data_probes.insert(host.clone()) {
            self.order([Order::Start(Task::ProbeData(job.clone(), host.clone(), occasion))]);
        }
    }

    pub fn probe_data_on_other_hosts(&mut self, job: &JobId) {
        for host in offers(self, Instant::now()).into_iter().map(|offer| offer.id) {
            let live = &mut self.job(job).live;
            if !live.grant.contains(&host) && !live.data_probes.contains(&host) {
                live.avoid_for_hung_data(&host);
                self.start_data_probe(job, &host, Occasion::HungElsewhere);
            }
        }
    }
}

impl Live {
    pub fn avoid_for_hung_data(&mut self, host: &HostId) {
        self.avoid.insert(host.clone(), (Instant::now() + 3 * TICK, WHY.into()));
    }

    pub fn end_data_probe(&mut self, host: &HostId) {
        self.data_probes.remove(host);
        // If the data was never the cause, the host stays left out for as long as it was meant to.
        if self.avoid.get(host).is_some_and(|(_, why)| why == WHY) {
            self.avoid.remove(host);
        }
    }
}

/// `None` once the host has gone, or the job has no more use for it.
fn next_probe(state: &State, job: &JobId, host: &HostId) -> Option<(Arc<str>, Request)> {
    let record = &state.jobs.get(job).filter(|entry| entry.record.wants_hosts())?.record;
    let address = state.session(host)?.info.peer.address.clone();
    Some((address, Request { job: record.submission.job.clone(), step: record.saved_step() + 1 }))
}
