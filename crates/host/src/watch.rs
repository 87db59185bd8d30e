//! A host's post in the pool's heartbeats, as a ward or as a sentry. See [`trimtab_protocol::heartbeat`].
//!
//! Invariants:
//! - A post ends with the connection to the leader that gave it.
//! - A sentry answers only the wards that its leader has named, so one whose session has ended soon finds out.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use trimtab_net::{Connection, ConnectionError, Endpoint, Purpose};

use super::Host;
use trimtab_protocol::heartbeat::{BEATS_PER_SILENCE, Heart};
use trimtab_protocol::{Post, Ticket};

const WORD_BYTES_MAX: usize = 64;
/// A little more often than beats, so that a roll takes the place of each.
const ROLLS_PER_SILENCE: u32 = BEATS_PER_SILENCE + 1;

/// What a sentry knows.
pub(super) struct Lookout {
    leader: Arc<Heart>,
    /// When each ward was last heard.
    wards: Mutex<BTreeMap<Ticket, Option<Instant>>>,
}

/// The post that one connection to the leader has given this host.
pub(super) struct Watch {
    lookout: Arc<Lookout>,
    duty: Option<AbortOnDropHandle<()>>,
}

impl Watch {
    pub fn new(host: &Host, leader: Arc<Heart>) -> Self {
        let lookout = Arc::new(Lookout { leader, wards: Mutex::default() });
        *host.lookout.lock() = Arc::downgrade(&lookout);
        Self { lookout, duty: None }
    }

    pub fn take_up(&mut self, host: &Host, post: Post) {
        let (lookout, silence) = (self.lookout.clone(), host.config.info.silence);
        let mut wards = self.lookout.wards.lock();
        let before = std::mem::take(&mut *wards);
        let duty = match post {
            Post::Sentry(tickets) => {
                wards.extend(
                    tickets.into_iter().map(|ticket| (ticket, before.get(&ticket).copied().flatten())),
                );
                tokio::spawn(call_rolls(lookout, silence))
            }
            Post::Ward { sentry, ticket } => tokio::spawn(report(
                host.config.endpoint.clone(),
                sentry,
                ticket,
                lookout.leader.clone(),
                silence,
            )),
        };
        self.duty = Some(AbortOnDropHandle::new(duty));
    }
}

async fn call_rolls(lookout: Arc<Lookout>, silence: Duration) {
    loop {
        let age = |(ticket, heard_at): (&Ticket, &Option<Instant>)| {
            Some((ticket.session, heard_at.as_ref()?.elapsed()))
        };
        lookout.leader.call_roll(lookout.wards.lock().iter().filter_map(age).collect());
        sleep(silence / ROLLS_PER_SILENCE).await;
    }
}

/// A sentry's side: answers each beat of a ward with the time since the leader was heard.
pub(super) async fn answer(lookout: Weak<Lookout>, connection: Connection, silence: Duration) {
    let (mut sender, mut receiver) = connection.split();
    receiver.set_patience(Some(silence));
    while let Ok((ticket, _)) = receiver.receive::<Ticket>(WORD_BYTES_MAX).await {
        let age = lookout.upgrade().and_then(|lookout| {
            *lookout.wards.lock().get_mut(&ticket)? = Some(Instant::now());
            Some(lookout.leader.heard_at().elapsed())
        });
        let Some(age) = age else { return };
        if sender.send(&age, Bytes::new()).await.is_err() {
            return;
        }
    }
}

/// A ward's side. While the sentry cannot be reached the leader is heard directly, so there is no hurry.
async fn report(endpoint: Endpoint, sentry: Arc<str>, ticket: Ticket, leader: Arc<Heart>, silence: Duration) {
    let beat = async || -> Result<Infallible, ConnectionError> {
        let (mut sender, mut receiver) = endpoint.dial(&sentry, Purpose::Watch).await?.split();
        receiver.set_patience(Some(silence));
        loop {
            let asked_at = Instant::now();
            sender.send(&ticket, Bytes::new()).await?;
            let (age, _) = receiver.receive(WORD_BYTES_MAX).await?;
            if let Some(alive_at) = asked_at.checked_sub(age) {
                leader.vouch(alive_at);
            }
            sleep_until(asked_at + silence / BEATS_PER_SILENCE).await;
        }
    };
    loop {
        let Err(error) = beat().await;
        tracing::debug!("no word from the sentry at {sentry}: {error}");
        sleep(silence / 4).await;
    }
}
