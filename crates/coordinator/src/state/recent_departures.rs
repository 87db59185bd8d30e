//! Which hosts have left lately, and how. It is only for people to read. No I/O.

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use trimtab_checkpoint::HostId;

use crate::state::State;
use crate::state::jobs::recoveries::push_bounded;

/// A fleet of 128 spot hosts loses so many in most of a day.
const DEPARTURES_MAX: usize = 128;

/// One time that a host left the pool.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct Departure {
    /// Its id.
    pub host: String,
    /// When it was last heard, in Unix seconds.
    pub at: u64,
    /// How it left.
    pub how: Leaving,
    /// Whether it was a spot host.
    pub spot: bool,
}

/// How a host left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Leaving {
    /// It had been given notice.
    Notice,
    /// An administrator had drained it.
    Drain,
    /// Without warning.
    Lost,
}

impl State {
    /// Call it while the host still has the session with this `number`.
    pub(super) fn note_departure(&mut self, id: &HostId, number: u64, heard_at: Instant) {
        // A host that has only given up a leader which stood still has not left the pool.
        let Some(host) = self.hosts.get(id).filter(|host| host.leader_woke_at.is_none()) else { return };
        let Some(session) = host.session.as_ref().filter(|session| session.number == number) else { return };
        let how = match (host.draining, session.notice) {
            (true, _) => Leaving::Drain,
            (_, Some(_)) => Leaving::Notice,
            _ => Leaving::Lost,
        };
        let departure =
            Departure { host: id.to_string(), at: self.unix_ms(heard_at) / 1000, how, spot: host.is_spot() };
        push_bounded(&mut self.departures, departure, DEPARTURES_MAX);
    }
}
