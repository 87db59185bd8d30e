//! The times for which a job has lacked copies, and how long its training gives way to their repair. No I/O.
//!
//! Invariants:
//! - A shortage ends only when an inventory that was begun after it was noticed counts every copy.
//! - However slow repair is, training gives way so briefly that the experts can serve again within 30 s of a fault.

use std::collections::VecDeque;
use std::time::Duration;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{self as protocol, GenerationId};

use crate::state::jobs::recoveries::push_bounded;
use crate::state::{Order, State, health};

const SHORTAGES_KEPT: usize = 16;
/// A host that was last heard longer ago than this is not taken for the cause of a new shortage.
const CAUSE_AGE_MAX: Duration = Duration::from_secs(15);
/// From a fault. The rest of the 30 s is for the first forward pass.
const GIVES_WAY_MAX: Duration = Duration::from_secs(14);
/// A sender that is slower than this is ailing, and not worth waiting for.
const SENT_BYTES_PER_S_MIN: f64 = 250e3;

/// A time for which a job lacked copies. Its seconds count from the loss of a host, or else from when it was noticed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Shortage {
    /// The saved step when it began.
    pub step: u64,
    /// What the repairer has copied.
    pub copied_bytes: u64,
    /// Until the latest copy of a file that the job needs to go on.
    pub newest_step_seconds: Option<f64>,
    /// Until every file was found to have all its copies, once that is so.
    pub seconds: Option<f64>,
}

/// A job's shortages in this term.
#[derive(Default)]
pub(crate) struct Shortages {
    /// Oldest first.
    pub latest: VecDeque<Shortage>,
    /// When the last of them began and when it was noticed, unless it has ended.
    open: Option<(Instant, Instant)>,
    ended_at: Option<Instant>,
}

/// What the repairer has found or done.
pub(crate) enum Progress<'a> {
    /// Files of so many bytes lack a copy.
    Lacks(u64),
    Copied {
        bytes: u64,
        is_of_newest_step: bool,
        source: Option<&'a HostId>,
    },
    /// An inventory that was begun at this time has counted every copy.
    Whole(Instant),
    /// This host, which is rank 0 of that generation, need not give way any longer.
    MayTrain(&'a HostId, &'a GenerationId),
}

impl State {
    pub(in crate::state) fn note_repair(&mut self, job: &JobId, progress: Progress<'_>) {
        let (step, now) = (self.jobs[job].shown_record().saved_step(), Instant::now());
        match (progress, self.jobs[job].live.shortages.open) {
            (Progress::Lacks(bytes), None) => {
                let lost_at = self.latest_loss().filter(|at| now - *at < CAUSE_AGE_MAX);
                let shortages = &mut self.job(job).live.shortages;
                let began_at = lost_at.filter(|at| Some(*at) > shortages.ended_at).unwrap_or(now);
                shortages.open = Some((began_at, now));
                let shortage = Shortage { step, copied_bytes: 0, newest_step_seconds: None, seconds: None };
                push_bounded(&mut shortages.latest, shortage, SHORTAGES_KEPT);
                tracing::info!(%job, "short of copies: repairing at least {}", ByteSize(bytes));
            }
            (Progress::Copied { bytes, is_of_newest_step, source }, Some((began_at, noticed_at))) => {
                if let Some(host) = source.and_then(|source| self.hosts.get_mut(source)) {
                    let until = now + (now - noticed_at).min(health::WINDOW);
                    host.sends_repairs_until = host.sends_repairs_until.max(Some(until));
                }
                if let Some(shortage) = self.job(job).live.shortages.latest.back_mut() {
                    shortage.copied_bytes += bytes;
                    if is_of_newest_step {
                        shortage.newest_step_seconds = Some((now - began_at).as_secs_f64());
                    }
                }
            }
            (Progress::Whole(seen_at), Some((began_at, noticed_at))) if noticed_at <= seen_at => {
                let (shortages, seconds) =
                    (&mut self.job(job).live.shortages, (now - began_at).as_secs_f64());
                (shortages.open, shortages.ended_at) = (None, Some(seen_at));
                if let Some(shortage) = shortages.latest.back_mut() {
                    shortage.seconds = Some(seconds);
                    let newest = shortage
                        .newest_step_seconds
                        .map(|it| format!(", the newest step's within {it:.1} s"));
                    let (bytes, newest) = (ByteSize(shortage.copied_bytes), newest.unwrap_or_default());
                    tracing::info!(%job, "all copies are back after {seconds:.1} s; repair copied {bytes}{newest}");
                }
            }
            (Progress::MayTrain(host, generation), _) => {
                if self.session(host).is_some_and(|session| session.is_in(generation)) {
                    self.order([Order::Tell(host.clone(), protocol::Order::Repaired(generation.clone()))]);
                }
            }
            (Progress::Lacks(_) | Progress::Copied { .. } | Progress::Whole(_), _) => {}
        }
    }

    /// How long a new generation may leave the links to repair, if one host has so many bytes of its saved step to send.
    pub(in crate::state) fn time_for_repair(&self, job: &JobId, sent_bytes: u64) -> Duration {
        let interruption = self.jobs[job].live.interruption.as_ref();
        let fault_at = interruption.and_then(|it| Some(it.began_at).max(self.latest_loss()));
        let left = GIVES_WAY_MAX.saturating_sub(fault_at.map_or(Duration::ZERO, |at| at.elapsed()));
        left.min(Duration::from_secs_f64(sent_bytes as f64 / SENT_BYTES_PER_S_MIN))
    }

    fn latest_loss(&self) -> Option<Instant> {
        self.hosts.values().filter_map(|host| host.lost_at).max()
    }
}
