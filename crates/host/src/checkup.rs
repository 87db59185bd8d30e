//! Times this host's link, disk or processor for the leader. Hanging up ends the test.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use trimtab_checkpoint::files::Disk;
use trimtab_net::{Connection, ConnectionError, Endpoint, Purpose};
use trimtab_protocol::checkup::{MESSAGE_BYTES_MAX, Request, TEST_BYTES_MAX, Test};
use trimtab_train::COMPUTE_NICE;

use crate::Machine;

/// Long enough that the kernel's favour for a thread that has just woken does not count.
const SPIN_FOR: Duration = Duration::from_millis(200);
/// The scrubber removes a file with this ending, if a test leaves it behind.
const SCRATCH_SUFFIX: &str = "checkup.partial";

/// Serves a connection that was made for [`Purpose::Checkup`]. Tests that overlap need different `number`s.
pub(crate) async fn serve(
    connection: Connection,
    number: u64,
    endpoint: &Endpoint,
    disk: &dyn Disk,
    machine: Machine,
) -> Result<(), ConnectionError> {
    let (mut sender, mut receiver) = connection.split();
    let test = loop {
        match receiver.receive(MESSAGE_BYTES_MAX).await? {
            (Request::Echo, payload) => sender.send(&(), payload).await?,
            (Request::Run(test), _) => break test,
        }
    };
    let run = async {
        match test {
            Test::Link { peer, round_trips, bytes } => time_link(endpoint, &peer, round_trips, bytes).await,
            Test::Disk { bytes } => time_disk(disk, &format!("{number}.{SCRATCH_SUFFIX}"), bytes).await,
            Test::Processor { threads } => time_processor(machine, threads, COMPUTE_NICE as u8).await,
            Test::Loader => time_processor(machine, 1, 0).await,
        }
    };
    tokio::select! {
        biased;
        seconds = run => sender.send(&seconds, Bytes::new()).await,
        hung_up = receiver.receive::<()>(0) => hung_up.map(drop),
    }
}

/// Bytes that no file system or tunnel can compress.
fn filler(length: usize) -> Bytes {
    let mut bytes = vec![0; length.min(TEST_BYTES_MAX)];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes.into()
}

async fn time_link(endpoint: &Endpoint, peer: &str, round_trips: usize, bytes: usize) -> Option<f64> {
    let (mut sender, mut receiver) = endpoint.dial(peer, Purpose::Checkup).await.ok()?.split();
    let (payload, began) = (filler(bytes), Instant::now());
    for payload in std::iter::repeat_n(payload, round_trips) {
        sender.send(&Request::Echo, payload).await.ok()?;
        receiver.receive::<()>(MESSAGE_BYTES_MAX).await.ok()?;
    }
    Some(began.elapsed().as_secs_f64())
}

async fn time_disk(disk: &dyn Disk, name: &str, bytes: usize) -> Option<f64> {
    let (content, began) = (filler(bytes), Instant::now());
    let write = async {
        disk.write(name, content).await?;
        disk.sync(name).await?;
        disk.sync_folder().await
    };
    let seconds = write.await.ok().map(|()| began.elapsed().as_secs_f64());
    let _ = disk.remove(name).await;
    seconds
}

async fn time_processor(machine: Machine, threads: usize, nice: u8) -> Option<f64> {
    if !machine.platform.compute_thread {
        return Some(1.0);
    }
    let (clocks, compute_nice) = (machine.clocks, machine.platform.compute_nice + nice);
    let spin = move || async move {
        let (wall, processor) = ((clocks.wall)(), (clocks.thread)());
        while (clocks.wall)() < wall + SPIN_FOR {
            std::hint::spin_loop();
        }
        ((clocks.thread)() - processor).div_duration_f64((clocks.wall)() - wall)
    };
    let spinners = (0..threads.max(1)).map(|_| machine.with_nice(compute_nice).platform.compute(spin()));
    let shares = futures::future::try_join_all(spinners).await.ok()?;
    Some(shares.len() as f64 / shares.iter().sum::<f64>())
}
