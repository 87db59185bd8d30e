//! The task that owns a member's links: it starts them, hands them incoming connections and watches them.
//! When it ends, because the mesh failed or was dropped, every connection closes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use futures::FutureExt;
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::task::AbortOnDropHandle;

use super::establish::Caller;
use super::link::{Link, Signal};
use super::listener::Registration;
use super::liveness::{Liveness, Observation, TIMEOUT_TICKS, Verdict};
use super::{Member, MeshError, MeshErrorKind, pump};
use crate::Connection;

struct Supervisor {
    member: Arc<Member>,
    caller: Arc<Caller>,
    links: BTreeMap<usize, Supervised>,
}

struct Supervised {
    link: Arc<Link>,
    liveness: Liveness,
    incoming: Option<oneshot::Sender<Connection>>,
    /// The echo that is under way.
    echo: Option<AbortOnDropHandle<bool>>,
    _task: AbortOnDropHandle<()>,
}

pub(super) fn run(member: Arc<Member>, caller: Caller, mut calls: Registration) -> impl Future<Output = ()> {
    let mut supervisor =
        Supervisor { member: member.clone(), caller: Arc::new(caller), links: BTreeMap::new() };
    async move {
        let mut ticks = interval(member.options.timeouts.silence() / TIMEOUT_TICKS);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while member.spares(member.rank) {
            if member.failure.initialized() {
                supervisor.links.retain(|&peer, _| member.spares(peer));
            }
            tokio::select! {
                biased;
                () = member.changed.notified() => supervisor.follow_changes(),
                (peer, connection) = calls.next() => supervisor.answer(peer, connection),
                _ = ticks.tick() => supervisor.watch(),
            }
        }
    }
}

impl Supervisor {
    fn follow_changes(&mut self) {
        self.start_new_links();
        let broken = Vec::from_iter(self.member.broken.borrow().keys().copied());
        broken.iter().for_each(|peer| drop(self.links.remove(peer)));
    }

    fn start_new_links(&mut self) {
        for link in self.member.take_unstarted() {
            let (sender, incoming) = oneshot::channel();
            let task =
                tokio::spawn(serve_link(self.member.clone(), self.caller.clone(), link.clone(), incoming));
            let supervised = Supervised {
                link,
                liveness: Liveness::default(),
                incoming: Some(sender),
                echo: None,
                _task: AbortOnDropHandle::new(task),
            };
            self.links.insert(supervised.link.peer, supervised);
        }
    }

    /// A knock comes without a connection, and only starts the link from this side.
    fn answer(&mut self, peer: usize, connection: Option<Connection>) {
        if peer >= self.member.size || peer == self.member.rank || self.member.link(peer).is_err() {
            return;
        }
        self.start_new_links();
        if let Some(connection) = connection
            && let Some(incoming) = self.links.get_mut(&peer).and_then(|link| link.incoming.take())
        {
            drop(incoming.send(connection));
        }
    }

    fn watch(&mut self) {
        for Supervised { link, liveness, echo, .. } in self.links.values_mut() {
            let seen = Observation {
                awaited: link.is_awaited(),
                kept_warm: link.is_kept_warm(),
                heard: link.activity.heard.swap(false, Relaxed),
                inside_frame: link.activity.inside_frame.load(Relaxed),
                echoed: matches!(
                    echo.take_if(|it| it.is_finished()).and_then(FutureExt::now_or_never),
                    Some(Ok(true))
                ),
            };
            if seen.heard {
                link.echo.lock().note_heard();
            }
            match liveness.tick(seen) {
                Verdict::Fine => {}
                Verdict::Ping => link.signal(Signal::Ping),
                Verdict::Reassure => link.signal(Signal::Pong),
                Verdict::AskForEcho => {
                    if let Some(ask) = self.member.echo.get().filter(|_| echo.is_none()) {
                        *echo = Some(AbortOnDropHandle::new(tokio::spawn(ask(link.peer))));
                    }
                }
                Verdict::Silent => {
                    self.member.fail(MeshError { peer: link.peer, kind: MeshErrorKind::Silent });
                }
            }
        }
    }
}

impl Drop for Supervisor {
    /// If the runtime shuts down, communicators on other threads must not wait for ever.
    fn drop(&mut self) {
        self.member.fail(MeshError { peer: self.member.rank, kind: MeshErrorKind::Closed });
    }
}

async fn serve_link(
    member: Arc<Member>,
    caller: Arc<Caller>,
    link: Arc<Link>,
    incoming: oneshot::Receiver<Connection>,
) {
    let outcome = match caller.establish(link.peer, incoming).await {
        Ok((sender, receiver)) => pump::run(&link, &member.uplink, sender, receiver).await,
        Err(kind) => Err(kind),
    };
    if let Err(kind) = outcome {
        member.fail(MeshError { peer: link.peer, kind });
    }
    link.end();
}
