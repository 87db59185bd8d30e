//! A job's process as a real child of its host, and both ends of the two sockets between them.
//!
//! The child's standard input is a stream that carries its settings, and then messages both ways. Its standard output
//! is a datagram socket. The host sends mesh calls over that, and the child only its last words, if it runs out of
//! memory. The pool's secret is among the settings, so it shows in no list of processes.

use std::future::{poll_fn, ready};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net;
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use rustix::net::RecvFlags;
use rustix::process::{Signal, getpid, kill_process};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::{UnixDatagram, UnixStream};
use tokio::sync::mpsc::error::SendError;
use trimtab_checkpoint::files::LocalDisk;
use trimtab_net::awake::timeout;
use trimtab_net::{Connection, Endpoint, Receiver, Sender, Tcp};
use trimtab_protocol::{HostInfo, MESSAGE_BYTES_MAX};

use super::{Channels, Death, HostEnds, JobConfig, Leftovers, channels, mesh_calls, work};
use crate::Machine;
use crate::PythonConfig;

/// After either end has hung up, the process has this long to remove its temporary files and exit. It waits for no thread.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

/// How to start a job's process.
#[derive(Clone)]
pub struct JobProgram {
    /// A command whose process calls [`serve_parent`], and dies with this one.
    pub command: fn() -> Command,
    /// The memory that the process may allocate.
    pub memory_limit_bytes: u64,
    /// The folder of the host's disk.
    pub folder: PathBuf,
    /// How much of that disk may be used, if not all. The process writes its own copies there itself.
    pub capacity_bytes: Option<u64>,
}

/// The first message to a job's process.
#[derive(Serialize, Deserialize)]
pub struct Settings {
    /// The host that it works for.
    pub info: HostInfo,
    /// See [`JobProgram::memory_limit_bytes`].
    pub memory_limit_bytes: u64,
    /// See [`Machine::with_nice`].
    pub compute_nice: u8,
    folder: PathBuf,
    capacity_bytes: Option<u64>,
    secret: String,
    encrypt: bool,
    python: PythonConfig,
}

/// In the host: starts the process, and carries its messages until either end hangs up.
pub(super) async fn run(
    program: JobProgram,
    config: JobConfig,
    channels: Channels,
    leftovers: Leftovers,
) -> Death {
    let outcome = start_and_relay(program, config, channels, leftovers).await;
    outcome.unwrap_or_else(|error| Death::Crashed(error.to_string()))
}

async fn start_and_relay(
    program: JobProgram,
    config: JobConfig,
    channels: Channels,
    leftovers: Leftovers,
) -> io::Result<Death> {
    let JobProgram { command, memory_limit_bytes, folder, capacity_bytes } = program;
    let memory_limit_bytes = leftovers.leave_of(memory_limit_bytes);
    let ((stream, stdin), (datagrams, stdout)) = (UnixStream::pair()?, UnixDatagram::pair()?);
    let mut command = tokio::process::Command::from(command());
    command.stdin(OwnedFd::from(stdin.into_std()?)).stdout(OwnedFd::from(stdout.into_std()?));
    let mut child = command.kill_on_drop(true).spawn()?;
    let _until_it_is_killed = leftovers.watch(child.id());
    // It holds the child's ends of the sockets.
    drop(command);

    let (secret, encrypt) = config.endpoint.credentials();
    let (secret, compute_nice) = (secret.expose(), config.machine.platform.compute_nice);
    let JobConfig { info, python, .. } = config;
    let settings =
        Settings { info, memory_limit_bytes, compute_nice, folder, capacity_bytes, secret, encrypt, python };
    let (mut sender, receiver) = halves(stream);
    let Channels { mut inbox, mut calls, outbox } = channels;
    let pass_orders = async {
        if sender.send(&settings, Bytes::new()).await.is_ok() {
            send_all(|context| inbox.poll_recv(context), sender).await;
        }
    };
    let pass_calls = async {
        while let Some(call) = calls.recv().await {
            // The dialler sees its connection close.
            let _ = mesh_calls::send(&datagrams, call).await;
        }
    };
    tokio::select! {
        biased;
        () = receive_all(receiver, |message| outbox.send(message)) => {}
        () = pass_orders => {}
        () = pass_calls => {}
        _ = child.wait() => {}
    }
    let status = timeout(EXIT_TIMEOUT, child.wait()).await??;
    let mut last_words = [0; size_of::<u64>()];
    Ok(match rustix::net::recv(&datagrams, &mut last_words, RecvFlags::DONTWAIT) {
        Ok((length, _)) if length == size_of::<u64>() => {
            Death::OverLimit { needed_bytes: u64::from_le_bytes(last_words), limit_bytes: memory_limit_bytes }
        }
        _ => death_by(status),
    })
}

fn death_by(status: ExitStatus) -> Death {
    let from_outside = [Signal::KILL, Signal::TERM, Signal::INT, Signal::HUP].map(Signal::as_raw);
    match status.signal() {
        Some(signal) if from_outside.contains(&signal) => Death::Killed(signal),
        _ => Death::Crashed(status.to_string()),
    }
}

/// In the child: works for the host until that hangs up. `prepare` applies the settings to the process.
#[inline(never)] // Like the box, this keeps callers from compiling the future again.
pub fn serve_parent(
    prepare: fn(&Settings) -> Machine,
) -> futures::future::LocalBoxFuture<'static, io::Result<()>> {
    Box::pin(work_for_parent(prepare))
}

async fn work_for_parent(prepare: fn(&Settings) -> Machine) -> io::Result<()> {
    let stream = UnixStream::from_std(net::UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?))?;
    let datagrams =
        UnixDatagram::from_std(net::UnixDatagram::from(io::stdout().as_fd().try_clone_to_owned()?))?;
    let (sender, mut receiver) = halves(stream);
    let (settings, _) = receiver.receive::<Settings>(MESSAGE_BYTES_MAX).await.map_err(io::Error::other)?;
    let machine = prepare(&settings);
    let Settings { info, folder, capacity_bytes, secret, encrypt, python, .. } = settings;
    let endpoint = Endpoint::new(Arc::new(Tcp), secret.parse().map_err(io::Error::other)?, encrypt);
    let disk = LocalDisk::new(folder).with_capacity(capacity_bytes);
    let disk = Arc::new(disk.with_release(machine.release_thread_memory));
    let config = JobConfig { info, endpoint: endpoint.clone(), disk, machine, python };

    let (HostEnds { orders, calls, mut messages }, channels) = channels();
    let take_calls = async {
        loop {
            let _ = calls.send(mesh_calls::receive(&datagrams, &endpoint).await?).await;
        }
    };
    tokio::select! {
        biased;
        () = receive_all(receiver, |order| ready(orders.send(order))) => Ok(()),
        failure = take_calls => failure,
        () = work::serve(config, channels) => Ok(()),
        () = send_all(|context| messages.poll_recv(context), sender) => Ok(()),
    }
}

/// In the child: tells the host that the process would have held `needed_bytes`, and ends it. This takes no lock and
/// allocates nothing, so the allocator may call it.
pub fn end_over_limit(needed_bytes: u64) -> ! {
    let _ = rustix::io::write(rustix::stdio::stdout(), &needed_bytes.to_le_bytes());
    let _ = kill_process(getpid(), Signal::KILL);
    std::process::abort()
}

/// Neither half has a timeout, because the supervisor counts heartbeats.
fn halves(stream: UnixStream) -> (Sender, Receiver) {
    let (mut sender, mut receiver) = Connection::local(stream).split();
    sender.set_timeout(None);
    receiver.set_timeout(None);
    (sender, receiver)
}

async fn send_all<T: Serialize + Sync>(
    mut next: impl FnMut(&mut Context<'_>) -> Poll<Option<T>>,
    mut sender: Sender,
) {
    while let Some(message) = poll_fn(&mut next).await
        && sender.send(&message, Bytes::new()).await.is_ok()
    {}
}

async fn receive_all<T: DeserializeOwned, Sent: Future<Output = Result<(), SendError<T>>>>(
    mut receiver: Receiver,
    queue: impl Fn(T) -> Sent,
) {
    while let Ok((message, _)) = receiver.receive(MESSAGE_BYTES_MAX).await
        && queue(message).await.is_ok()
    {}
}
