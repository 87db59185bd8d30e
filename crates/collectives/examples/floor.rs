//! The floor under a step's time: its exchanges alone, with no arithmetic.
//!
//! ```text
//! floor --local 128                                              processes on this machine
//! floor --rank $RANK --size 128 --addresses 'host{rank}:7400'    one on each machine
//! ```
//!
//! Rank 0 prints one JSON object for each measurement. A sample is the slowest member's time from a barrier
//! to the end of the operation; the defaults are the sizes of a tide step.

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use clap::Parser;
use trimtab_collectives::{Lane, Mesh, MeshListener, MeshOptions, Route};
use trimtab_net::{Endpoint, Secret, Tcp};

#[derive(Clone, Parser)]
struct Options {
    /// Start this many members on this machine.
    #[arg(long)]
    local: Option<usize>,
    #[arg(long, required_unless_present = "local")]
    rank: Option<usize>,
    /// A comma-separated list, or with --size one pattern in which {rank} or {port} (20000 + rank) varies.
    #[arg(long, value_delimiter = ',', default_value = "127.0.0.1:{port}")]
    addresses: Vec<String>,
    #[arg(long)]
    size: Option<usize>,
    /// Any of auto, direct, two-hop and hubs; each is measured in turn.
    #[arg(long, value_delimiter = ',', default_value = "auto")]
    routes: Vec<Route>,
    #[arg(long)]
    encrypt: bool,
    #[arg(long, default_value_t = 5)]
    samples: usize,
    /// What one member sends in one all-to-all of a step.
    #[arg(long, default_value_t = 8 << 20)]
    row_bytes: usize,
    /// Counts in one of a step's short sums.
    #[arg(long, default_value_t = 512)]
    counts: usize,
    /// Values in the dense gradient.
    #[arg(long, default_value_t = 1 << 18)]
    dense: usize,
}

#[derive(Clone, Copy, Debug)]
enum Operation {
    AllToAll { bytes: usize },
    AllReduce { values: usize, bits: u32 },
    Scan { values: usize },
}

fn main() -> Result<()> {
    let options = Options::parse();
    match options.local {
        Some(size) if options.rank.is_none() => start_members(size),
        // As in a host, one thread does the I/O and another awaits the lane.
        _ => tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()?
            .block_on(run(options)),
    }
}

fn start_members(size: usize) -> Result<()> {
    let (program, secret) = (std::env::current_exe()?, Secret::generate().expose());
    let start = |rank: usize| {
        let mut command = Command::new(&program);
        command
            .args(std::env::args().skip(1))
            .arg(format!("--rank={rank}"))
            .env("TRIMTAB_SECRET", &secret)
            .spawn()
    };
    let members = (0..size).map(start).collect::<Result<Vec<_>, _>>()?;
    let statuses = members.into_iter().map(|mut member| member.wait()).collect::<Result<Vec<_>, _>>()?;
    ensure!(statuses.iter().all(|status| status.success()), "a member failed");
    Ok(())
}

async fn run(options: Options) -> Result<()> {
    let rank = options.rank.context("give --rank")?;
    let expand = |rank: usize| {
        options.addresses[0]
            .replace("{rank}", &rank.to_string())
            .replace("{port}", &(20_000 + rank).to_string())
    };
    let size = options.size.or(options.local);
    let addresses = size.map_or(options.addresses.clone(), |size| (0..size).map(expand).collect());
    let secret =
        std::env::var("TRIMTAB_SECRET").context("set TRIMTAB_SECRET to the same value for every member")?;
    let endpoint = Endpoint::new(Arc::new(Tcp), secret.parse()?, options.encrypt);
    let port = addresses[rank].rsplit(':').next().unwrap_or_default();
    let interface = if options.local.is_some() { "127.0.0.1" } else { "0.0.0.0" };
    let mesh_listener = MeshListener::default();
    tokio::spawn(mesh_listener.clone().serve(endpoint.listen(&format!("{interface}:{port}")).await?));

    for (id, &route) in (0..).zip(&options.routes) {
        // Members are started by hand, so some may be a long time coming.
        let long = Duration::from_secs(120);
        let settings =
            MeshOptions { heartbeat_timeout: long, join_timeout: long, route, ..MeshOptions::default() };
        let mesh = Mesh::join(&endpoint, &mesh_listener, id, rank, addresses.clone(), settings);
        let mut lane = mesh.lane(0);
        for (name, operations) in measurements(&options) {
            let (first, samples, sent_bytes) = measure(&mut lane, &operations, options.samples).await?;
            let report = serde_json::json!({
                "name": name, "hosts": lane.size(), "route": route, "encrypt": options.encrypt,
                "first_seconds": first, "median_seconds": samples[samples.len() / 2],
                "worst_seconds": samples.last(), "sent_bytes": sent_bytes, "links": mesh.links(),
            });
            if rank == 0 {
                println!("{report}");
            }
        }
        lane.all_reduce(&mut []).await?;
        mesh.close().await;
    }
    Ok(())
}

fn measurements(options: &Options) -> Vec<(&'static str, Vec<Operation>)> {
    let rows = Operation::AllToAll { bytes: options.row_bytes };
    let counts = Operation::AllReduce { values: options.counts, bits: 10 };
    let places = Operation::Scan { values: 8 * options.counts };
    let dense = Operation::AllReduce { values: options.dense, bits: 38 };
    // Two layers, each with eight slices, a scan, and two exchanges forward and two back.
    let layer = [vec![counts; 8], vec![places], vec![rows; 4]].concat();
    vec![
        ("empty all_to_all", vec![Operation::AllToAll { bytes: 0 }]),
        ("rows all_to_all", vec![rows]),
        ("counts all_reduce", vec![counts]),
        ("places scan", vec![places]),
        ("dense all_reduce", vec![dense]),
        ("step", [layer.repeat(2), vec![dense]].concat()),
    ]
}

/// The first sample, which may open links; the others, sorted; and the bytes that this member sent in one.
async fn measure(lane: &mut Lane, operations: &[Operation], samples: usize) -> Result<(f64, Vec<f64>, u64)> {
    let (mut seconds, mut sent_bytes) = (Vec::new(), 0);
    for _ in 0..=samples.max(1) {
        lane.all_reduce(&mut []).await?;
        let (started, before) = (Instant::now(), lane.stats());
        for &operation in operations {
            perform(lane, operation).await?;
        }
        let own = started.elapsed().as_secs_f64();
        sent_bytes = lane.stats().bytes_sent - before.bytes_sent;
        let all = lane.gather(own.to_le_bytes().to_vec().into()).await?.unwrap_or_default();
        let each = all.iter().filter_map(|bytes| bytes.first_chunk().copied()).map(f64::from_le_bytes);
        seconds.push(each.fold(own, f64::max));
    }
    let first = seconds.remove(0);
    seconds.sort_by(f64::total_cmp);
    Ok((first, seconds, sent_bytes))
}

async fn perform(lane: &mut Lane, operation: Operation) -> Result<()> {
    let numbers = |values: usize, bits: u32| -> Vec<i64> {
        (1..=values as i64).map(|index| index.wrapping_mul(0x2545_f491_4f6c_dd1d) >> (64 - bits)).collect()
    };
    match operation {
        Operation::AllToAll { bytes } => {
            let part = Bytes::from(vec![1; bytes / lane.size()]);
            lane.all_to_all(vec![part; lane.size()]).await?;
        }
        Operation::AllReduce { values, bits } => lane.all_reduce(&mut numbers(values, bits)).await?,
        Operation::Scan { values } => drop(lane.scan(&numbers(values, 10)).await?),
    }
    Ok(())
}
