//! A scratch folder with data and a small job, and ways to run `trimtab` in it.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::Value;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_trimtab");
/// No test measures speed. This only turns a hang into a failure.
const TIMEOUT: Duration = Duration::from_secs(240);

/// Seven experts, so that 3 hosts do not divide them and 8 are more than they.
const JOB: &str = r#"
name = "small"
steps = 12
tokens_per_step = 1024
model = { layers = 2, hidden = 16, heads = 2, seq_len = 16, experts = 7, top_k = 2, expert_width = 16 }
optimizer = { lr = 0.01, warmup_steps = 2 }
eval = { tokens = 256 }
data.path = "data"
"#;

pub struct Workspace {
    root: tempfile::TempDir,
    pub environment: BTreeMap<&'static str, String>,
}

/// How a command ended.
#[derive(Debug)]
pub struct Ended {
    pub status: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

/// An entry of `cluster.json`.
#[derive(Clone, Debug, Deserialize)]
pub struct Process {
    pub id: String,
    pub role: String,
    pub pid: u32,
    pub address: String,
    pub dir: PathBuf,
    pub argv: Vec<String>,
}

#[derive(Deserialize)]
pub struct Listing {
    pub url: String,
    pub token: String,
    pub processes: Vec<Process>,
}

/// A child that does not outlive its test.
pub struct Background(pub Child);

impl Workspace {
    pub fn new() -> Self {
        let root = tempfile::tempdir().unwrap();
        trimtab_data::write_synthetic(&root.path().join("data"), 64, &[("a", 60_000), ("b", 30_000)])
            .unwrap();
        fs::write(root.path().join("job.toml"), JOB).unwrap();
        // Many tests write their requests by hand. The program speaks TLS all the same.
        let environment = [("TRIMTAB_THREADS", "1"), ("TRIMTAB_ALLOW_PLAIN_HTTP", "1")];
        Self { root, environment: environment.map(|(name, value)| (name, value.to_owned())).into() }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// `program` with the words of `line`, in the workspace.
    pub fn command(&self, program: &str, line: &str) -> Command {
        let mut command = Command::new(program);
        command.args(line.split_whitespace()).current_dir(self.root.path()).envs(&self.environment);
        command.stdin(Stdio::null());
        command
    }

    pub fn try_run(&self, line: &str) -> Ended {
        let mut command = self.command("timeout", &format!("--signal=KILL {}", TIMEOUT.as_secs()));
        let output = command.arg(PROGRAM).args(line.split_whitespace()).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(!stderr.contains("panicked"), "{line}: {stderr}");
        Ended { status: output.status.code(), stdout, stderr }
    }

    /// Runs a command that must succeed, and gives what it prints under `--json`.
    pub fn run(&self, line: &str) -> Vec<Value> {
        let ended = self.try_run(&format!("{line} --json"));
        assert_eq!(ended.status, Some(0), "{line}: {}", ended.stderr);
        ended.records()
    }

    /// Starts a command, and gives what it prints under `--json` as that comes.
    pub fn start(&self, line: &str) -> (Background, impl Iterator<Item = Value> + use<>) {
        let mut command = self.command(PROGRAM, &format!("{line} --json"));
        fs::create_dir_all(self.path("commands/logs")).unwrap();
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(self.path("commands/logs/stderr.log"))
            .unwrap();
        let mut child = command.stdout(Stdio::piped()).stderr(log).spawn().unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let (sender, records) = std::sync::mpsc::sync_channel(1 << 16);
        std::thread::spawn(move || lines.map_while(Result::ok).try_for_each(|line| sender.send(line)));
        let records = std::iter::from_fn(move || records.recv_timeout(TIMEOUT).ok());
        (Background(child), records.map(|line| serde_json::from_str(&line).unwrap()))
    }

    /// The digests of a one-host run with these arguments: the oracle for every other.
    pub fn solo_digests(&self, arguments: &str) -> Vec<String> {
        digests(&self.run(&format!("run job.toml --dir solo --hosts 1 {arguments}")))
    }

    pub fn listing(&self, dir: &str) -> Listing {
        serde_json::from_slice(&fs::read(self.path(dir).join("cluster.json")).unwrap()).unwrap()
    }

    pub fn process(&self, dir: &str, id: &str) -> Process {
        self.listing(dir).processes.into_iter().find(|process| process.id == id).unwrap()
    }

    /// Waits until `cluster.json` names a live successor to `dead`.
    pub fn successor(&self, dir: &str, dead: &Process) -> Process {
        let successor =
            || Some(self.process(dir, &dead.id)).filter(|now| now.pid != dead.pid && is_alive(now.pid));
        wait_for(&format!("{} to come back", dead.id), successor)
    }

    /// Every live process whose command line mentions the cluster's folder, listed or not.
    pub fn survivors(&self, dir: &str) -> Vec<u32> {
        let folder = self.root.path().canonicalize().unwrap().join(dir).display().to_string();
        let pids =
            fs::read_dir("/proc").unwrap().filter_map(|entry| entry.ok()?.file_name().to_str()?.parse().ok());
        let mentions = |pid: &u32| {
            fs::read(format!("/proc/{pid}/cmdline"))
                .is_ok_and(|line| String::from_utf8_lossy(&line).contains(&folder))
        };
        pids.filter(mentions).collect()
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        for entry in fs::read_dir(self.root.path()).unwrap().flatten() {
            if entry.path().join("control").exists() {
                let _ = self.command(PROGRAM, "cluster down --dir").arg(entry.path()).output();
            }
            if std::thread::panicking() {
                print_logs(&entry.path().join("logs"));
            }
        }
    }
}

fn print_logs(folder: &Path) {
    for log in fs::read_dir(folder).into_iter().flatten().flatten() {
        let text = fs::read_to_string(log.path()).unwrap_or_default();
        let lines: Vec<_> = text.lines().collect();
        println!("--- {}\n{}", log.path().display(), lines[lines.len().saturating_sub(25)..].join("\n"));
    }
}

impl Ended {
    pub fn records(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

impl Process {
    /// The value that its command line gives this flag.
    pub fn flag(&self, name: &str) -> &str {
        self.argv.iter().skip_while(|word| *word != name).nth(1).expect("it has that flag")
    }

    /// Kills it, and waits until it is dead.
    pub fn kill(&self) {
        signal(self.pid, Signal::KILL);
        wait_until(&format!("{} to die", self.id), || !is_alive(self.pid));
    }

    /// Starts it as a person would: from `argv` alone, in another folder.
    pub fn start_by_hand(&self, workspace: &Workspace) -> Background {
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(workspace.path(&format!("pool/logs/{}.log", self.id)));
        let mut command = Command::new(&self.argv[0]);
        Background(command.args(&self.argv[1..]).current_dir("/").stderr(log.unwrap()).spawn().unwrap())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Each record's digest, having checked that they are steps 1, 2, 3 and so on.
pub fn digests(records: &[Value]) -> Vec<String> {
    let digest = |(record, step): (&Value, u64)| {
        assert_eq!(record["step"], step);
        record["digest"].as_str().unwrap().to_owned()
    };
    records.iter().zip(1..).map(digest).collect()
}

/// After `STOP` it returns only once no thread runs, since a signal takes effect some time after it is sent.
pub fn signal(pid: u32, signal: Signal) {
    let send = || kill_process(Pid::from_raw(pid as i32).unwrap(), signal).is_ok();
    let deadline = Instant::now() + TIMEOUT;
    while send() && signal == Signal::STOP && has_running_thread(pid) {
        assert!(Instant::now() < deadline, "process {pid} does not stop");
        sleep(Duration::from_micros(200));
    }
}

/// One that the kernel holds in a call does not count, because it stops before it returns from that.
fn has_running_thread(pid: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut statuses = threads.filter_map(|thread| fs::read_to_string(thread.path().join("status")).ok());
    statuses.any(|status| status.contains("State:\tR") || status.contains("State:\tS"))
}

/// A port on which a server may listen. It stays bound, so that the kernel gives it to nobody else.
pub fn reserved_port() -> u16 {
    let socket = Box::leak(Box::new(tokio::net::TcpSocket::new_v4().unwrap()));
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket.local_addr().unwrap().port()
}

/// A zombie has an empty command line.
pub fn is_alive(pid: u32) -> bool {
    fs::read(format!("/proc/{pid}/cmdline")).is_ok_and(|line| !line.is_empty())
}

pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        sleep(Duration::from_millis(20));
    }
}

pub fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    wait_for(what, || holds().then_some(()));
}
