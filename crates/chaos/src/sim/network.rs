//! A simulated network with the manners of TCP.
//!
//! - Bytes arrive in order, late, and in other chunks than they were written in. A full window blocks the writer.
//! - A cut loses nothing and says nothing: what was sent arrives when it heals. Connecting needs both directions.
//! - A killed process's connections are closed for it. One that lost power is silent until its machine is back,
//!   and then answers with a reset. A frozen process's machine still accepts connections and buffers bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use trimtab_net::{Listener, Network, Stream};

use super::world::{Death, Life, World};
use crate::nemesis::{Ailment, Node};

const RETRANSMIT_MS: u64 = 200;
/// Connections take turns on a narrow link, each with this much.
const PACKET_BYTES: usize = 1500;

/// The address at which the process on `node` listens.
pub fn address(node: Node) -> String {
    format!("node{node}:1")
}

/// The state of the wires.
#[derive(Default)]
pub struct Conditions {
    /// Pairs (from, to) between which nothing passes. A pair is listed once for each fault that cuts it.
    pub cuts: Vec<(Node, Node)>,
    /// Pairs (from, to) of which the first can open no connection to the second.
    pub barred: BTreeSet<(Node, Node)>,
    /// Machines without power.
    pub dark: BTreeSet<Node>,
    /// Pairs (lower, higher) that have yet to connect, and how long that will take.
    pub strangers: BTreeMap<(Node, Node), u64>,
    /// What is wrong with the machines' links.
    pub ailments: Vec<(Node, Ailment)>,
    /// What each connection may have waiting at a narrow link, if that is more than a packet.
    pub queued_bytes: usize,
    /// When each narrow link will have passed what it has taken, by machine and by whether it is the way out.
    free_at_ms: BTreeMap<(Node, bool), u64>,
    latency_ms_max: u64,
    window_bytes: usize,
    listeners: BTreeMap<Node, (Life, mpsc::UnboundedSender<SimStream>)>,
    pipes: Vec<Weak<Mutex<Pipe>>>,
    burying: bool,
}

/// The wires between all machines. Cheap to clone.
#[derive(Clone)]
pub struct Links {
    world: World,
    conditions: Arc<Mutex<Conditions>>,
}

impl Links {
    /// Whole wires.
    pub fn new(world: &World, latency_ms_max: u64, window_bytes: usize) -> Self {
        let conditions = Conditions { latency_ms_max, window_bytes, ..Conditions::default() };
        Self { world: world.clone(), conditions: Arc::new(Mutex::new(conditions)) }
    }

    /// Reads or changes the conditions.
    pub fn with<T>(&self, change: impl FnOnce(&mut Conditions) -> T) -> T {
        change(&mut self.conditions.lock())
    }

    /// Whether what `from` sends now fails to reach `to`.
    pub fn is_cut(&self, from: Node, to: Node) -> bool {
        self.with(|wires| wires.dark.contains(&to) || wires.cuts.contains(&(from, to)))
    }

    /// The time that one delivery takes.
    pub fn latency_ms(&self) -> u64 {
        let most = self.with(|wires| wires.latency_ms_max);
        self.world.roll(|rng| rng.any_scale(most))
    }

    /// Resets about one connection in `odds`, as a firewall might.
    pub fn reset_some(&self, odds: usize) {
        for pipe in self.pipes().iter().filter(|_| self.world.roll(|rng| rng.one_in(2 * odds))) {
            reset(pipe);
        }
    }

    /// Resets every connection between `node` and the machines that are `others`.
    pub fn reset_between(&self, node: Node, others: &[Node]) {
        for pipe in self.pipes() {
            let (from, to) = pipe.lock().ends();
            if from == node && others.contains(&to) {
                reset(&pipe);
            }
        }
    }

    /// The open connections of these pairs (from, to) carry nothing for a while. New ones work.
    pub fn starve(&self, pairs: &[(Node, Node)], for_ms: u64) {
        for pipe in self.pipes().iter().filter(|pipe| pairs.contains(&pipe.lock().ends())) {
            pipe.lock().starved_until_ms = self.world.now_ms() + for_ms;
        }
    }

    /// Drops a dead process and closes its connections, oldest first. Left to tokio, the order would depend on
    /// the ids of its tasks, and so on whatever else this program has run.
    pub fn bury(&self, node: Node, process: impl Sized) {
        let pipes = self.pipes();
        self.with(|wires| wires.burying = true);
        drop(process);
        self.with(|wires| wires.burying = false);
        for pipe in &pipes {
            let (from, to) = pipe.lock().ends();
            if from == node {
                self.send_end(pipe);
            }
            if to == node {
                self.abandon(pipe);
            }
        }
    }

    fn pipes(&self) -> Vec<Arc<Mutex<Pipe>>> {
        self.with(|wires| wires.pipes.iter().filter_map(Weak::upgrade).collect())
    }

    /// Only then do bytes wait on the sender's machine.
    fn is_narrow(&self, pipe: &Pipe) -> bool {
        let narrows = |(node, ailment): &(Node, Ailment)| {
            matches!(ailment, Ailment::NarrowLink { .. }) && [pipe.from.node, pipe.to.node].contains(node)
        };
        self.with(|wires| wires.ailments.iter().any(narrows))
    }

    fn send_end(&self, shared: &Arc<Mutex<Pipe>>) {
        let mut pipe = shared.lock();
        if let Some(held_bytes) = pipe.held_bytes.filter(|_| !pipe.lingers && self.is_narrow(&pipe)) {
            let sent_bytes = pipe.arrived_bytes + held_bytes;
            pipe.bytes.truncate(sent_bytes);
        }
        if !std::mem::replace(&mut pipe.end_sent, true) {
            self.transmit(shared, &mut pipe, self.latency_ms());
        }
    }

    fn abandon(&self, shared: &Arc<Mutex<Pipe>>) {
        let mut pipe = shared.lock();
        pipe.abandoned = true;
        // A writer that waits for room keeps probing, and so draws the reset.
        if !pipe.bytes.is_empty() {
            self.transmit(shared, &mut pipe, self.latency_ms());
        }
    }

    /// Forgets the listeners, whose waiting connections hold the wires themselves.
    pub fn close(&self) {
        drop(self.with(|wires| std::mem::take(&mut wires.listeners)));
    }

    fn pair(&self, near: &Life, far: &Life) -> (SimStream, SimStream) {
        let pipe = |from: &Life, to: &Life| Arc::new(Mutex::new(Pipe::new(from.clone(), to.clone())));
        let (there, back) = (pipe(near, far), pipe(far, near));
        there.lock().opposite = Arc::downgrade(&back);
        back.lock().opposite = Arc::downgrade(&there);
        self.with(|wires| {
            wires.pipes.retain(|pipe| pipe.strong_count() > 0);
            wires.pipes.extend([&there, &back].map(Arc::downgrade));
        });
        let near = SimStream { links: self.clone(), outgoing: there.clone(), incoming: back.clone() };
        (near, SimStream { links: self.clone(), outgoing: back, incoming: there })
    }

    fn transmit(&self, shared: &Arc<Mutex<Pipe>>, pipe: &mut Pipe, delay_ms: u64) {
        if !std::mem::replace(&mut pipe.delivery_due, true) {
            let (links, shared) = (self.clone(), shared.clone());
            self.world.after(delay_ms, move || links.deliver(&shared));
        }
    }

    /// How many of `bytes` the ailing links between two machines take now, and how long they keep them.
    fn hold_up(&self, from: Node, to: Node, mut bytes: usize) -> (usize, u64) {
        let (now_ms, mut held_ms) = (self.world.now_ms(), 0);
        for (node, ailment) in self.with(|wires| wires.ailments.clone()) {
            match ailment {
                Ailment::DelayedLink { delay_ms } if node == from => held_ms += delay_ms,
                Ailment::LossyLink { percent } if node == to => {
                    let losses = (0..8).take_while(|_| self.world.roll(|rng| rng.index(100)) < percent);
                    held_ms += losses.map(|earlier| RETRANSMIT_MS << earlier).sum::<u64>();
                }
                Ailment::NarrowLink { kbit_per_s } if node == from || node == to => self.with(|wires| {
                    bytes = bytes.min(PACKET_BYTES.max(wires.queued_bytes));
                    let free_at_ms = wires.free_at_ms.entry((node, node == from)).or_default();
                    *free_at_ms = now_ms.max(*free_at_ms) + (8 * bytes as u64).div_ceil(kbit_per_s);
                    held_ms += *free_at_ms - now_ms;
                }),
                _ => {}
            }
        }
        (bytes, held_ms)
    }

    fn deliver(&self, shared: &Arc<Mutex<Pipe>>) {
        let mut pipe = shared.lock();
        let (from, to) = (pipe.from.node, pipe.to.node);
        pipe.delivery_due = false;
        if pipe.was_reset || pipe.from.death() == Some(Death::PowerLost) {
            return;
        }
        let is_starved = self.world.now_ms() < pipe.starved_until_ms;
        if is_starved || self.is_cut(from, to) || (pipe.abandoned && self.is_cut(to, from)) {
            return self.transmit(shared, &mut pipe, RETRANSMIT_MS);
        }
        if pipe.abandoned {
            drop(pipe);
            return reset(shared);
        }
        let in_flight = pipe.bytes.len() - pipe.arrived_bytes;
        let in_flight = match pipe.held_bytes.take() {
            Some(held_bytes) => held_bytes,
            None => match self.hold_up(from, to, in_flight) {
                (_, 0) => in_flight,
                (held_bytes, delay_ms) => {
                    pipe.held_bytes = Some(held_bytes);
                    return self.transmit(shared, &mut pipe, delay_ms);
                }
            },
        };
        pipe.arrived_bytes +=
            self.world.roll(|rng| if rng.one_in(8) { rng.index(in_flight + 1) } else { in_flight });
        self.world.trace((from, to, pipe.arrived_bytes));
        if pipe.arrived_bytes < pipe.bytes.len() {
            self.transmit(shared, &mut pipe, self.latency_ms());
        } else {
            pipe.end_arrived = pipe.end_sent;
        }
        pipe.wake_reader();
    }
}

/// One direction of a connection.
struct Pipe {
    from: Life,
    to: Life,
    opposite: Weak<Mutex<Pipe>>,
    /// Written and not yet read; the first `arrived_bytes` may be.
    bytes: VecDeque<u8>,
    arrived_bytes: usize,
    /// Those that an ailing link has kept, and that the next delivery brings.
    held_bytes: Option<usize>,
    delivery_due: bool,
    starved_until_ms: u64,
    /// Whether all its bytes are sent even after the writer has gone.
    lingers: bool,
    end_sent: bool,
    end_arrived: bool,
    /// The reader is gone, so the next delivery is answered by a reset.
    abandoned: bool,
    was_reset: bool,
    reader: Option<Waker>,
    writer: Option<Waker>,
}

impl Pipe {
    fn new(from: Life, to: Life) -> Self {
        Self {
            from,
            to,
            opposite: Weak::new(),
            bytes: VecDeque::new(),
            arrived_bytes: 0,
            held_bytes: None,
            delivery_due: false,
            starved_until_ms: 0,
            lingers: true,
            end_sent: false,
            end_arrived: false,
            abandoned: false,
            was_reset: false,
            reader: None,
            writer: None,
        }
    }

    fn ends(&self) -> (Node, Node) {
        (self.from.node, self.to.node)
    }

    fn wake_reader(&mut self) {
        wake(self.reader.take(), &self.to);
    }

    fn wake_writer(&mut self) {
        wake(self.writer.take(), &self.from);
    }
}

fn wake(waker: Option<Waker>, life: &Life) {
    if let Some(waker) = waker {
        life.world.rouse(life.node);
        waker.wake();
    }
}

fn reset(pipe: &Arc<Mutex<Pipe>>) {
    let opposite = pipe.lock().opposite.upgrade();
    for pipe in [Some(pipe), opposite.as_ref()].into_iter().flatten() {
        let mut pipe = pipe.lock();
        pipe.was_reset = true;
        pipe.wake_reader();
        pipe.wake_writer();
    }
}

struct SimStream {
    links: Links,
    outgoing: Arc<Mutex<Pipe>>,
    incoming: Arc<Mutex<Pipe>>,
}

impl AsyncRead for SimStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        into: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut pipe = self.incoming.lock();
        let count = pipe.arrived_bytes.min(into.remaining()).min(pipe.bytes.as_slices().0.len());
        if count > 0 || pipe.end_arrived {
            into.put_slice(&pipe.bytes.as_slices().0[..count]);
            pipe.bytes.drain(..count);
            pipe.arrived_bytes -= count;
            pipe.wake_writer();
            return Poll::Ready(Ok(()));
        }
        if pipe.was_reset {
            return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into()));
        }
        pipe.reader = Some(context.waker().clone());
        Poll::Pending
    }
}

impl AsyncWrite for SimStream {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut pipe = self.outgoing.lock();
        if pipe.was_reset || pipe.end_sent {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        let room = self.links.with(|wires| wires.window_bytes).saturating_sub(pipe.bytes.len());
        if room == 0 || pipe.from.death().is_some() {
            pipe.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        let count = room.min(bytes.len());
        pipe.bytes.extend(&bytes[..count]);
        self.links.transmit(&self.outgoing, &mut pipe, self.links.latency_ms());
        Poll::Ready(Ok(count))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.links.send_end(&self.outgoing);
        Poll::Ready(Ok(()))
    }
}

impl Drop for SimStream {
    fn drop(&mut self) {
        if !self.links.with(|wires| wires.burying) {
            self.links.send_end(&self.outgoing);
            self.links.abandon(&self.incoming);
        }
    }
}

/// The network, as one process sees it.
pub struct SimNetwork {
    /// The process.
    pub life: Life,
    /// The wires.
    pub links: Links,
}

impl SimNetwork {
    async fn open(&self, to: &str, lingers: bool) -> io::Result<Box<dyn Stream>> {
        let node = to.strip_prefix("node").and_then(|rest| rest.strip_suffix(":1")?.parse().ok());
        let node: Node = node.ok_or(io::ErrorKind::AddrNotAvailable)?;
        while self.links.is_cut(self.life.node, node)
            || self.links.is_cut(node, self.life.node)
            || self.links.with(|wires| wires.barred.contains(&(self.life.node, node)))
        {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        let pair = (node.min(self.life.node), node.max(self.life.node));
        if let Some(delay_ms) = self.links.with(|wires| wires.strangers.get(&pair).copied()) {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            self.links.with(|wires| wires.strangers.remove(&pair));
        }
        let (links, near) = (self.links.clone(), self.life.clone());
        let arrive = move || {
            let listener = links.with(|wires| wires.listeners.get(&node).cloned());
            Some(listener.and_then(|(far, backlog)| {
                let (ours, theirs) = links.pair(&near, &far);
                ours.outgoing.lock().lingers = lingers;
                near.world.rouse(node);
                backlog.send(theirs).is_ok().then_some(ours)
            }))
        };
        match self.life.call((self.links.latency_ms(), self.links.latency_ms()), arrive).await {
            Some(stream) => Ok(Box::new(stream)),
            None => Err(io::ErrorKind::ConnectionRefused.into()),
        }
    }
}

#[async_trait]
impl Network for SimNetwork {
    async fn connect(&self, to: &str) -> io::Result<Box<dyn Stream>> {
        self.open(to, true).await
    }

    async fn connect_without_linger(&self, to: &str) -> io::Result<Box<dyn Stream>> {
        self.open(to, false).await
    }

    async fn listen(&self, _: &str) -> io::Result<Box<dyn Listener>> {
        let (backlog, incoming) = mpsc::unbounded_channel();
        drop(self.links.with(|wires| wires.listeners.insert(self.life.node, (self.life.clone(), backlog))));
        Ok(Box::new(SimListener { node: self.life.node, incoming }))
    }
}

struct SimListener {
    node: Node,
    incoming: mpsc::UnboundedReceiver<SimStream>,
}

#[async_trait]
impl Listener for SimListener {
    fn address(&self) -> String {
        address(self.node)
    }

    async fn accept(&mut self) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(self.incoming.recv().await.ok_or(io::ErrorKind::NotConnected)?))
    }
}
