//! Deciding when to ping a peer and when to give up on it.
//!
//! Only a link on which a message is awaited is judged, so an idle mesh sends nothing unless it is kept warm.
//! Time is counted in the supervisor's own ticks, so a process that was itself frozen or starved does not wake up
//! and blame others.

use crate::Timeouts;

/// The ticks in [`Timeouts::silence`].
pub(super) const TIMEOUT_TICKS: u32 = 12;
const STARVATION_TICKS: u32 = TIMEOUT_TICKS * Timeouts::DEFAULT.starvation().as_secs() as u32
    / Timeouts::DEFAULT.silence().as_secs() as u32;
const PING_TICKS: u32 = 3;
const ECHO_TICKS: u32 = 5;
/// Ten seconds by default: well within the time for which networks remember an idle path.
const WARM_TICKS: u32 = 20;

/// What happened on a link since the last tick.
pub(super) struct Observation {
    pub awaited: bool,
    pub kept_warm: bool,
    pub heard: bool,
    pub inside_frame: bool,
    /// Whether the peer has answered on another connection.
    pub echoed: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Fine,
    Ping,
    /// The peer's pings are stuck behind a long message of its own, so answer them unasked.
    Reassure,
    /// The ping is overdue, so ask on another connection.
    AskForEcho,
    Silent,
}

#[derive(Default)]
pub(super) struct Liveness {
    quiet_ticks: u32,
    /// Those of them since the last echo.
    unanswered_ticks: u32,
    idle_ticks: u32,
    receiving_ticks: u32,
}

impl Liveness {
    pub fn tick(&mut self, seen: Observation) -> Verdict {
        self.quiet_ticks = if seen.awaited && !seen.heard { self.quiet_ticks + 1 } else { 0 };
        self.unanswered_ticks = if seen.echoed { 0 } else { self.quiet_ticks.min(self.unanswered_ticks + 1) };
        self.idle_ticks = if seen.kept_warm && !seen.heard { self.idle_ticks % WARM_TICKS + 1 } else { 0 };
        self.receiving_ticks =
            if seen.inside_frame { self.receiving_ticks + u32::from(seen.heard) } else { 0 };
        if self.unanswered_ticks >= TIMEOUT_TICKS || self.quiet_ticks >= STARVATION_TICKS {
            Verdict::Silent
        } else if self.quiet_ticks >= ECHO_TICKS && self.unanswered_ticks >= PING_TICKS {
            Verdict::AskForEcho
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
