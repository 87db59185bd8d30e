//! The hosts that are set aside, as one leader hands them to the next. No I/O.
//!
//! Invariants:
//! - It is only a hint. A slow host is tested afresh, and no penalty is longer than it could have been under one leader.
//! - Dead links and hung disks are not in it, since a new leader finds those before it gives their hosts to a job.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::HostId;

use crate::state::health::Case;
use crate::state::health::backoff::Penalty;
use crate::state::{Order, State, Task};

/// Of each kind, so that the store's record stays small.
const ENTRIES_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SetAside {
    cases: Vec<Case>,
    penalties: BTreeMap<HostId, Penalty>,
}

impl SetAside {
    /// `now_s` is the Unix time.
    pub fn of(state: &State, now_s: f64) -> Self {
        let now = Instant::now();
        let penalties =
            state.hosts.iter().filter_map(|(id, host)| Some((host.backoff.penalty(now, now_s)?, id)));
        Self {
            cases: state.cases.iter().take(ENTRIES_MAX).cloned().collect(),
            penalties: penalties.take(ENTRIES_MAX).map(|(penalty, id)| (id.clone(), penalty)).collect(),
        }
    }

    pub fn has_the_hosts_of(&self, other: &Self) -> bool {
        self.cases.iter().map(|case| &case.hosts).eq(other.cases.iter().map(|case| &case.hosts))
            && self.penalties.keys().eq(other.penalties.keys())
    }

    /// Spot hosts are known only once they have connected, so this waits until the pool has gathered.
    pub fn restore(self, state: &mut State, now_s: f64) {
        for (id, penalty) in self.penalties {
            state.hosts.entry(id).and_modify(|host| host.backoff.inherit(penalty, Instant::now(), now_s));
        }
        for mut case in self.cases {
            case.hosts.retain(|id| state.hosts.contains_key(id));
            if !case.hosts.is_empty() && state.jobs.contains_key(&case.job) {
                case.open(state);
                state.order([Order::Start(Task::Checkups(case))]);
            }
        }
    }
}
