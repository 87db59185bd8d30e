//! Measures the processor time of a leader whose thousands of hosts come and go.
//!
//! ```text
//! cargo run --release --example crowd -- [hosts=4000] [stable=40] [notice=30] [step=20] [seconds=60] [every=1]
//! ```
//!
//! The leader is the shipped coordinator, with an embedded store, in a process of its own. One job of ocean's shape wants all
//! hosts, and takes `step` seconds a step. Every `every` seconds, or never with 0, a spot host gets so much `notice`, and a new one
//! joins. The hosts are stand-ins in this process, which compute nothing and reach each other through pipes. Each process needs
//! about four open files for each host.

mod disk;
mod host;
mod training;

use std::collections::{BTreeMap, VecDeque};
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::Peer;
use trimtab_coordinator::{CoordinatorConfig, FairShare, Role};
use trimtab_job::{Job, JobSpec};
use trimtab_net::{Endpoint, InMemory, Platform, Secret, Tcp};

type Outcome<T = ()> = Result<T, Box<dyn std::error::Error + Send + Sync>>;

const INLINE: Platform = Platform { compute_thread: false, ..Platform::REAL };
const DEFAULTS: [(&str, u64); 6] =
    [("hosts", 4000), ("stable", 40), ("notice", 30), ("step", 20), ("seconds", 60), ("every", 1)];
/// The kernel counts processor time in these.
const TICKS_PER_S: f64 = 100.0;
const BUSIEST_WINDOW_S: usize = 10;

/// What the stand-ins share.
struct Crowd {
    leader: String,
    tcp: Endpoint,
    pipes: Endpoint,
    step_time: Duration,
    disks: Mutex<BTreeMap<HostId, Weak<disk::MemoryDisk>>>,
    copysets: Mutex<BTreeMap<HostId, Vec<Peer>>>,
    saved_step: watch::Sender<u64>,
    generation: AtomicU64,
    /// The one that has been told to hand over.
    ending_generation: AtomicU64,
    /// The hosts that have lost their leader.
    dropped: AtomicU64,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Outcome {
    let mut settings = BTreeMap::from(DEFAULTS);
    for argument in std::env::args().skip(1).filter(|it| it != "lead") {
        let (key, value) = argument.split_once('=').ok_or("arguments are KEY=NUMBER")?;
        *settings.get_mut(key).ok_or("there is no such key")? = value.parse()?;
    }
    let settings = DEFAULTS.map(|(key, _)| settings[key]);
    if std::env::args().any(|it| it == "lead") { lead(settings).await } else { measure(settings).await }
}

/// Takes the secret from its standard input, prints its address, and leads until that input ends.
async fn lead([hosts, stable, ..]: [u64; 6]) -> Outcome {
    let (folder, secret) = (tempfile::tempdir()?, std::io::stdin().lines().next().ok_or("no secret")??);
    let endpoint = Endpoint::new(Arc::new(Tcp), secret.parse()?, false);
    let acceptor = endpoint.listen("127.0.0.1:0").await?;
    let address = acceptor.address().to_owned();
    let config = CoordinatorConfig {
        server_id: "s0".into(),
        api_url: String::new(),
        nonce: 1,
        expected_hosts: stable as usize,
        trains: true,
        data_roots: Default::default(),
        store: Arc::new(trimtab_metastore::Embedded::open(&folder.path().join("store"))?),
        endpoint,
        policy: Box::new(|| Box::new(FairShare::default())),
        platform: Platform::REAL,
        seal_bytes: trimtab_host::Machine::REAL.seal_bytes,
    };
    let (role, mut roles) = watch::channel(Role::Electing);
    tokio::spawn(trimtab_coordinator::serve(config, acceptor, role));
    roles.changed().await?;
    println!("{address}");

    let path = folder.path().join("data");
    let data = trimtab_data::write_synthetic(&path, 256, &[("text", 4_000_000)])?;
    let keys = [
        format!("hosts={hosts}"),
        format!("tokens_per_step={}", 8192 * hosts.next_power_of_two()),
        format!("data.path={path:?}"),
    ];
    let job = Job::bind(JobSpec::parse(include_str!("../../../../bench/ocean.toml"), &keys)?, &data)?;
    let Role::Leading(leader) = roles.wait_for(|role| matches!(role, Role::Leading(_))).await?.clone() else {
        unreachable!()
    };
    tokio::spawn(async move {
        while leader.hosts().len() < hosts as usize {
            sleep(Duration::from_secs(1)).await;
        }
        while let Err(error) = leader.submit(&"ocean".parse().expect("a valid id"), "ada", job.clone()).await
        {
            eprintln!("{error}");
            sleep(Duration::from_secs(1)).await;
        }
    });
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    Ok(())
}

async fn measure([hosts, stable, notice, step, seconds, every]: [u64; 6]) -> Outcome {
    let mut command = Command::new(std::env::current_exe()?);
    let mut leader = command
        .args(std::env::args().skip(1))
        .arg("lead")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let (secret, mut input) = (Secret::generate(), leader.stdin.take().ok_or("no input")?);
    writeln!(input, "{}", secret.expose())?;
    let (disks, copysets, saved_step, generation, ending_generation, dropped) = Default::default();
    let crowd = Arc::new(Crowd {
        leader: BufReader::new(leader.stdout.take().ok_or("no output")?)
            .lines()
            .next()
            .ok_or("no leader")??,
        tcp: Endpoint::new(Arc::new(Tcp), secret.clone(), false),
        pipes: Endpoint::new(Arc::new(InMemory::default()), secret, false),
        step_time: Duration::from_secs(step),
        disks,
        copysets,
        saved_step,
        generation,
        ending_generation,
        dropped,
    });
    let mut notices = VecDeque::new();
    for number in 0..hosts {
        notices.push_back(join(&crowd, number, number >= stable, Duration::from_secs(notice)));
        sleep(Duration::from_millis(1)).await;
    }
    println!("{hosts} hosts: {:.2} s of processor time while they joined", processor_s(leader.id())?);
    let _stable = Vec::from_iter(notices.drain(..stable as usize));
    let mut saved_step = crowd.saved_step.subscribe();
    tokio::time::timeout(Duration::from_secs(60 + step), saved_step.changed())
        .await
        .map_err(|_| "no step is saved")??;

    let counts = || {
        [*crowd.saved_step.borrow(), crowd.generation.load(Relaxed), written_bytes(leader.id()).unwrap_or(0)]
    };
    let (began, before, mut used_s) = (Instant::now(), counts(), vec![processor_s(leader.id())?]);
    for second in 0..seconds {
        if second.checked_rem(every) == Some(0) {
            notices.pop_front();
            notices.push_back(join(&crowd, hosts + second, true, Duration::from_secs(notice)));
        }
        sleep_until(began + Duration::from_secs(second + 1)).await;
        used_s.push(processor_s(leader.id())?);
    }
    let [steps, generations, bytes] = std::array::from_fn(|index| counts()[index] - before[index]);
    let cores = |used_s: &[f64]| (used_s[used_s.len() - 1] - used_s[0]) / (used_s.len() - 1) as f64;
    let busiest = used_s.windows(BUSIEST_WINDOW_S + 1).map(cores).fold(0.0, f64::max);
    println!(
        "{hosts} hosts: {:.2} cores, {busiest:.2} in the busiest {BUSIEST_WINDOW_S} s; {:.1} MB/s written; {steps} steps in \
         {generations} new generations; {} hosts dropped",
        cores(&used_s),
        bytes as f64 / 1e6 / seconds as f64,
        crowd.dropped.load(Relaxed)
    );
    drop(input);
    leader.wait()?;
    Ok(())
}

/// Starts a host. It gets its `notice` when the result is dropped, and vanishes when that has run out.
fn join(crowd: &Arc<Crowd>, number: u64, is_spot: bool, notice: Duration) -> oneshot::Sender<()> {
    let (crowd, (stays, goes)) = (crowd.clone(), oneshot::channel());
    let goes = futures::FutureExt::shared(async move { goes.await.map_or(notice, |()| notice) });
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = async { sleep(goes.clone().await).await } => {}
            Err(_) = host::run(crowd.clone(), number as usize, is_spot, goes.clone()) => { crowd.dropped.fetch_add(1, Relaxed); }
        }
    });
    stays
}

fn processor_s(pid: u32) -> Outcome<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    // After the name come eleven other fields, and then the times in user and kernel mode.
    let times = stat.rsplit_once(')').ok_or("no name")?.1.split_whitespace().skip(11).take(2);
    Ok(times.map(str::parse::<f64>).sum::<Result<f64, _>>()? / TICKS_PER_S)
}

/// To sockets and to files.
fn written_bytes(pid: u32) -> Option<u64> {
    let counts = std::fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counts.lines().find_map(|line| line.strip_prefix("wchar: "))?.parse().ok()
}
