//! Times this host's link, disk or processor for the leader. Hanging up ends the test.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;
use trimtab_checkpoint::files::Disk;
use trimtab_engine_torch::sandbox::descendants_cpu_seconds;
use trimtab_net::{Connection, ConnectionError, Endpoint, Purpose};
use trimtab_protocol::checkup::{MESSAGE_BYTES_MAX, Request, TEST_BYTES_MAX, Test};
use trimtab_train::COMPUTE_NICE;

use crate::Machine;

/// Long enough that the kernel's favour for a thread that has just woken does not count.
const SPIN_FOR: Duration = Duration::from_millis(200);
/// The kernel rounds another process's user time and its system time to a hundredth of a second each.
const ROUNDING_S: f64 = 0.02;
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
            Test::Loader => time_loader(machine).await,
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

/// A job's code with many threads starves the test's thread on a healthy host too. So what that code got of the processor
/// meanwhile counts instead, if it is more.
async fn time_loader(machine: Machine) -> Option<f64> {
    if !machine.platform.compute_thread {
        return Some(1.0);
    }
    let used_s = || machine.platform.compute(async { descendants_cpu_seconds() });
    let (began, before_s) = ((machine.clocks.wall)(), used_s().await.ok()?);
    let of_its_thread = time_processor(machine, 1, 0).await?;
    let job_s = (used_s().await.ok()? - before_s - ROUNDING_S).max(0.0);
    let of_the_job = ((machine.clocks.wall)() - began).as_secs_f64() / job_s;
    Some(of_its_thread.min(of_the_job.max(1.0)))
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

#[cfg(test)]
mod tests {
    use std::process::Command;

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    /// The test's thread shares one core with 20 busy children, whatever else runs there.
    #[tokio::test]
    async fn a_host_is_not_slow_for_the_processor_time_that_its_job_takes() {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let spin = |_| Command::new("sh").args(["-c", "while kill -0 $PPID; do :; done"]).spawn().unwrap();
        let children = Vec::from_iter((0..20).map(spin));
        let (mut with_the_job, mut thread_alone) = (f64::INFINITY, f64::INFINITY);
        for _ in 0..10 {
            with_the_job = with_the_job.min(time_loader(Machine::REAL).await.unwrap());
            thread_alone = thread_alone.min(time_processor(Machine::REAL, 1, 0).await.unwrap());
        }
        for mut child in children {
            child.kill().and_then(|()| child.wait()).unwrap();
        }
        assert!(3.0 * with_the_job < thread_alone, "{with_the_job} and {thread_alone}");
    }
}
