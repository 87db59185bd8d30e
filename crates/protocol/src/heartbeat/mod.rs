//! How a host and the leader know that the other is alive, without the leader hearing from every host.
//!
//! A few hosts, the *sentries*, trade heartbeats with the leader. Every other host is a *ward*, and trades them with
//! one sentry. A sentry tells the leader how long ago it heard each ward, and each ward how long ago it heard the leader.
//!
//! Invariants:
//! - A sentry only ever gives good news. When that stops, for any reason, the ward and the leader beat directly, over the
//!   connection that they have kept for orders. So no sentry can have a host dropped, and no new path is waited for.
//! - A sentry passes on only what it has heard itself.
//! - None of this runs on a thread that computes.
//!
//! `pulse` has the rules for one end. `coordinator/sentries.rs` gives out the posts, and `host/watch.rs` mans them.

mod pulse;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
pub use pulse::BEATS_PER_SILENCE;
use pulse::{Pulse, Signal};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, sleep_until},
};
use trimtab_net::{Receiver, Sender};

use crate::MESSAGE_BYTES_MAX;

/// From a sentry: the session of each ward, and how long ago it was heard.
pub type Roll = Vec<(u64, Duration)>;

#[derive(Serialize, Deserialize)]
enum Frame<T> {
    Beat,
    Message(T),
    Echo(u64),
    Ping,
    Roll(Roll),
}

/// What the other end had to say.
pub enum Heard<T> {
    Message(T),
    Roll(Roll),
}

/// One end of the connection between a host and the leader.
pub struct Heart {
    pulse: Mutex<Pulse>,
    /// Only the newest is worth sending.
    roll: Mutex<Option<Roll>>,
    has_news: Notify,
}

impl Heart {
    pub fn new(silence: Duration) -> Arc<Self> {
        let pulse = Pulse::new(silence, Instant::now()).into();
        Arc::new(Self { pulse, roll: Mutex::default(), has_news: Notify::new() })
    }

    /// When the other end itself was last heard.
    pub fn heard_at(&self) -> Instant {
        self.pulse.lock().heard_at()
    }

    /// Takes a sentry's word that the other end was alive then.
    pub fn vouch(&self, alive_at: Instant) {
        self.pulse.lock().vouch(alive_at, Instant::now());
    }

    /// Ends the connection within a silence unless it works, whatever a sentry says.
    pub fn check(&self) {
        if self.pulse.lock().check(Instant::now()) {
            self.has_news.notify_one();
        }
    }

    pub fn call_roll(&self, roll: Roll) {
        *self.roll.lock() = Some(roll);
        self.has_news.notify_one();
    }

    /// Sends `outbox` in order, and whatever else is due. Ends when either end does.
    pub async fn send<T: Serialize + Sync>(&self, mut sender: Sender, mut outbox: mpsc::Receiver<T>) {
        loop {
            let signal_at = self.pulse.lock().signal_at(Instant::now());
            let frame = tokio::select! {
                biased;
                message = outbox.recv() => {
                    let Some(message) = message else { return };
                    self.pulse.lock().count_message(Instant::now());
                    Some(Frame::Message(message))
                }
                () = self.has_news.notified() => self.take_due(),
                () = sleep_until(signal_at) => self.take_due(),
            };
            let Some(frame) = frame else { continue };
            if sender.send(&frame, Bytes::new()).await.is_err() {
                return;
            }
            self.pulse.lock().note_sent(Instant::now());
        }
    }

    fn take_due<T>(&self) -> Option<Frame<T>> {
        self.roll.lock().take().map(Frame::Roll).or_else(|| {
            Some(match self.pulse.lock().take_signal(Instant::now())? {
                Signal::Beat => Frame::Beat,
                Signal::Echo(count) => Frame::Echo(count),
                Signal::Ping => Frame::Ping,
            })
        })
    }

    /// The next thing that the other end says, or `None` once it is gone.
    pub async fn receive<T: DeserializeOwned>(&self, receiver: &mut Receiver) -> Option<Heard<T>> {
        receiver.set_patience(None);
        // Bytes that have arrived are read before anybody is judged.
        let mut judge_at = Instant::now();
        loop {
            let frame = tokio::select! {
                biased;
                frame = receiver.receive(MESSAGE_BYTES_MAX) => Some(frame.ok()?.0),
                () = sleep_until(judge_at) => None,
            };
            let now = Instant::now();
            match &frame {
                Some(Frame::Echo(count)) => self.pulse.lock().hear_echo(*count, now),
                Some(other) => self.hear(now, matches!(other, Frame::Message(_) | Frame::Ping)),
                // A long message on a slow link is a sign of life too, and its sender needs one.
                None => {
                    if let Some(at) = receiver.partly_heard_at().filter(|at| *at > self.heard_at()) {
                        self.hear(at, false);
                    }
                }
            }
            match frame {
                Some(Frame::Message(message)) => return Some(Heard::Message(message)),
                Some(Frame::Roll(roll)) => return Some(Heard::Roll(roll)),
                _ => judge_at = self.pulse.lock().judge(now)?,
            }
        }
    }

    fn hear(&self, at: Instant, ends_message: bool) {
        if self.pulse.lock().hear(at, ends_message) {
            self.has_news.notify_one();
        }
    }
}
