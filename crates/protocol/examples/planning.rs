//! Times what a generation's plan costs the leader and each host, by the number of hosts.
//!
//! ```text
//! cargo run --release --example planning
//! ```
//!
//! The job has ocean's shape, with 16,384 tokens and one expert a layer for each host. Each line has the milliseconds of
//! the worst of three runs, and a hash of the result.

use std::fmt::Debug;
use std::time::Instant;

use trimtab_checkpoint::saved::{Site, scattered_copysets};
use trimtab_job::placement::{
    Chunks, Holders, HostShape, LoadModel, Parallelism, Placement, Schedule, Speeds, TokenHolders,
};
use trimtab_job::{Job, JobSpec};

fn time<T: Debug>(what: &str, hosts: usize, work: impl Fn() -> T) {
    let runs = [(); 3].map(|()| (Instant::now(), work(), Instant::now()));
    let worst_ms =
        runs.iter().map(|(began, _, ended)| 1e3 * (*ended - *began).as_secs_f64()).fold(0.0, f64::max);
    let hash = blake3::hash(format!("{:?}", runs[0].1).as_bytes());
    println!("{what:34} {hosts:5} hosts {worst_ms:9.2} ms  {:.8}", hash.to_hex());
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for hosts in [128_usize, 1000, 4000] {
        for (what, per_rack, stable) in
            [("a rack each", 1, hosts), ("two racks", hosts / 2, hosts), ("99% spot", 40, hosts / 100)]
        {
            let racks = Vec::from_iter((0..hosts).map(|host| format!("rack{}", host / per_rack)));
            let sites = Vec::from_iter(
                racks.iter().zip(0..).map(|(domain, host)| Site { domain, is_spot: host >= stable }),
            );
            time(&format!("leader: 8 copysets, {what}"), hosts, || scattered_copysets(&sites, hosts, 2, 8));
        }

        let size = hosts.next_power_of_two();
        let keys = [format!("tokens_per_step={}", size << 14), format!("model.experts={size}")];
        let spec = JobSpec::parse(include_str!("../../../bench/ocean.toml"), &keys)?;
        let job = Job { spec, vocab: 32_768, data_digest: blake3::hash(b""), upload: None };
        let shapes = Vec::from_iter(
            HostShape::uniform(hosts, 1, 8).into_iter().map(|it| HostShape { memory_bytes: 28 << 30, ..it }),
        );
        time("leader: groups", hosts, || Parallelism::choose(&job, &shapes).groups);
        time("leader: groups and owners", hosts, || Placement::fresh(&job, shapes.clone()).owners);
        let placement = Placement::fresh(&job, shapes);
        time("leader: each host's chunks", hosts, || placement.chunks_by_owner());

        let (chunks, speeds, layout) =
            (Chunks::of(&job), Speeds::of_placement(&placement), job.batch_layout());
        time("a host, once: holders", hosts, || {
            Holders::new(&placement, &chunks, &speeds).of_layer(0, 0).to_vec()
        });
        let holders = Holders::new(&placement, &chunks, &speeds);
        time("a host, each step: schedule", hosts, || {
            let schedule = Schedule::new(
                &layout,
                |_| LoadModel::of(&job.spec),
                &placement.parallelism.groups,
                &speeds,
                1,
            );
            TokenHolders::new(&layout, &schedule, &holders, &speeds, |_| 1).routing_leader(0, 0)
        });
    }
    Ok(())
}
