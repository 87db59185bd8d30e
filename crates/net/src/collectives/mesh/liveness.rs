//! Deciding when to ping a peer and when to give up on it.
//!
//! Only a link on which a message is awaited is judged, so an idle mesh sends nothing unless it is kept warm.
//! Time is counted in the supervisor's own ticks, so a process that was itself frozen or starved does not wake up
//! and blame others.

/// The ticks in [`MeshOptions::heartbeat_timeout`](super::MeshOptions::heartbeat_timeout).
pub(super) const TIMEOUT_TICKS: u32 = 12;
const PING_TICKS: u32 = 3;
/// Ten seconds by default: well within the time for which networks remember an idle path.
const WARM_TICKS: u32 = 20;

/// What happened on a link since the last tick.
pub(super) struct Observation {
    pub awaited: bool,
    pub kept_warm: bool,
    pub heard: bool,
    pub inside_frame: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Fine,
    Ping,
    /// The peer's pings are stuck behind a long message of its own, so answer them unasked.
    Reassure,
    Silent,
}

#[derive(Default)]
pub(super) struct Liveness {
    quiet_ticks: u32,
    idle_ticks: u32,
    receiving_ticks: u32,
}

impl Liveness {
    pub fn tick(&mut self, seen: Observation) -> Verdict {
        self.quiet_ticks = if seen.awaited && !seen.heard { self.quiet_ticks + 1 } else { 0 };
        self.idle_ticks = if seen.kept_warm && !seen.heard { self.idle_ticks % WARM_TICKS + 1 } else { 0 };
        self.receiving_ticks =
            if seen.inside_frame { self.receiving_ticks + u32::from(seen.heard) } else { 0 };
        if self.quiet_ticks >= TIMEOUT_TICKS {
            Verdict::Silent
        } else if self.quiet_ticks == PING_TICKS || self.idle_ticks == WARM_TICKS {
            Verdict::Ping
        } else if self.receiving_ticks == PING_TICKS {
            self.receiving_ticks = 0;
            Verdict::Reassure
        } else {
            Verdict::Fine
        }
    }
}
