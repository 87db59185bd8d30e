//! A cluster of real processes, each in its own network namespace with its own disk, and the nemesis's handles on it.
//!
//! A cut of power is `kill -9` behind a silenced link. Unsynced writes survive it, so only the simulator, and
//! real machines, can show a missing `fsync`.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, Stdio};
use std::sync::{Arc, mpsc};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process_group};
use trimtab_job::JobSpec;
use trimtab_metastore::{Etcd, MetaStore};

use super::namespaces;
use super::program::now_s;
use super::site::Site;
use crate::nemesis::{Ambush, Blow, Files, Layout, Node, Order, Phase, Testbed, Witness};

const BALLAST: &str = "ballast";
const CHORES_EVERY: Duration = Duration::from_millis(5);
/// A signal takes effect a moment after it is sent, and a system call in progress still ends.
const SIGNAL_SETTLES: Duration = Duration::from_millis(30);
const STORE_PATIENCE: Duration = Duration::from_secs(1);
const OWN: &str = "the runner controls its own namespaces and folder";

/// What the threads that read the logs share with the bed.
struct Aim {
    ambush: Option<Ambush>,
    groups: Vec<Option<Pid>>,
    sprung: mpsc::Sender<Node>,
}

/// Hosts, servers and three members of etcd.
pub struct Bed {
    /// Hosts and servers that ended though nobody struck them.
    pub crashes: Vec<String>,
    site: Site,
    witness: Witness,
    children: Vec<Option<Child>>,
    aim: Arc<Mutex<Aim>>,
    victims: mpsc::Receiver<Node>,
    dark: BTreeSet<Node>,
    full: BTreeSet<Node>,
    runtime: tokio::runtime::Runtime,
    store: Etcd,
}

fn signal_for(blow: Blow) -> Signal {
    if blow == Blow::Freeze { Signal::STOP } else { Signal::KILL }
}

impl Aim {
    /// To the whole group, since a member of the store is two processes.
    fn signal(&self, node: Node, signal: Signal) {
        if let Some(group) = self.groups[node] {
            let _ = kill_process_group(group, signal);
        }
    }
}

impl Bed {
    /// Starts every process, and submits the job.
    pub fn start(site: Site, spec: &JobSpec) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let store = runtime.block_on(async { site.store() })?;
        let (nodes, (sprung, victims)) = (site.layout.all(), mpsc::channel());
        let mut bed = Self {
            crashes: Vec::new(),
            site,
            witness: Witness::new("unsubmitted".parse()?, spec.steps),
            children: nodes.clone().map(|_| None).collect(),
            aim: Arc::new(Mutex::new(Aim { ambush: None, groups: vec![None; nodes.len()], sprung })),
            victims,
            dark: BTreeSet::new(),
            full: BTreeSet::new(),
            runtime,
            store,
        };
        nodes.rev().try_for_each(|node| bed.boot(node))?;
        bed.witness = Witness::new(bed.site.program().submit(spec, bed.site.folder())?, spec.steps);
        Ok(bed)
    }

    fn boot(&mut self, node: Node) -> io::Result<()> {
        let log = File::options().create(true).append(true).open(self.site.log(node))?;
        let mut command = self.site.command(node);
        let mut child = command.process_group(0).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
        self.aim.lock().groups[node] = Some(Pid::from_child(&child));
        let (aim, stderr) = (self.aim.clone(), child.stderr.take().expect("it was piped"));
        thread::spawn(move || read_log(node, stderr, log, &aim));
        self.children[node] = Some(child);
        Ok(())
    }

    fn pairs_from(&self, node: Node) -> Vec<(Node, Node)> {
        self.site.layout.all().map(|other| (node, other)).collect()
    }

    /// Does a supervisor's work, and keeps full disks full as their hosts collect garbage.
    fn do_chores(&mut self) {
        for node in self.site.layout.all() {
            let Some(ending) = self.children[node].as_mut().and_then(|child| child.try_wait().ok()?) else {
                continue;
            };
            // `trimtab etcd` asks to be run again when etcd refuses its disk.
            if !self.site.layout.store().contains(&node) {
                self.crashes.push(format!("{} ended with {ending}", self.site.layout.name(node)));
            }
            self.aim.lock().signal(node, Signal::KILL);
            self.boot(node).expect(OWN);
        }
        for &host in &self.full {
            if let Ok(mut ballast) =
                File::options().create(true).append(true).open(self.site.disk(host).join(BALLAST))
            {
                while ballast.write_all(&[0; 1 << 16]).is_ok() {}
            }
        }
    }
}

/// Copies a process's log to its file, and springs the ambush from the marker itself, so that no time is lost.
fn read_log(node: Node, stderr: ChildStderr, mut log: File, aim: &Mutex<Aim>) {
    let mut killed = false;
    for line in BufReader::new(stderr).lines().map_while(Result::ok) {
        let name = line.split_once("phase=\"").and_then(|(_, rest)| rest.split('"').next());
        let Some(phase) = name.and_then(Phase::parse) else {
            let _ = writeln!(log, "{line}");
            continue;
        };
        if killed {
            let _ = writeln!(log, "{line} <- before the kill landed");
        }
        let aim = &mut *aim.lock();
        if let Some((victim, blow)) = Ambush::springs(&mut aim.ambush, node, phase) {
            // A machine that is to go dark is held still until its link is silenced.
            aim.signal(victim, if blow == Blow::Kill { Signal::KILL } else { Signal::STOP });
            let _ = aim.sprung.send(victim);
            killed = victim == node && blow == Blow::Kill;
            let _ = writeln!(log, "{line} <- the ambush springs");
        }
    }
}

fn read_tree(root: &Path, folder: &Path, files: &mut Files) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let name = path.strip_prefix(root).expect("it was found there").to_string_lossy().into_owned();
        if path.is_dir() {
            read_tree(root, &path, files);
        } else if name != BALLAST
            && let Ok(bytes) = fs::read(&path)
        {
            files.insert(name, bytes.into());
        }
    }
}

impl Testbed for Bed {
    fn layout(&self) -> Layout {
        self.site.layout
    }

    fn witness(&self) -> &Witness {
        &self.witness
    }

    fn now_s(&self) -> f64 {
        now_s()
    }

    fn wait(&mut self, ms: u64) {
        let until = Instant::now() + Duration::from_millis(ms);
        while Instant::now() < until {
            self.do_chores();
            sleep(CHORES_EVERY);
        }
    }

    fn order(&mut self, order: Order, limit_ms: u64) -> bool {
        let (job, layout) = (self.witness.job(), self.site.layout);
        let words = match order {
            Order::Pause => format!("pause {job}"),
            Order::Resume => format!("resume {job}"),
            Order::Drain(host) => format!("drain {}", layout.name(host)),
            Order::Undrain(host) => format!("drain {} --undo", layout.name(host)),
        };
        let mut command = self.site.program().command(&words.split(' ').collect::<Vec<_>>());
        let (mut child, began) = (command.stdout(Stdio::null()).spawn().expect(OWN), Instant::now());
        while child.try_wait().expect(OWN).is_none() && began.elapsed() < Duration::from_millis(limit_ms) {
            self.wait(20);
        }
        child.kill().and_then(|()| child.wait()).expect(OWN).success()
    }

    fn strike(&mut self, nodes: &[Node], blow: Blow) {
        tracing::info!("{blow:?} {:?}", self.site.layout.names(nodes));
        if blow == Blow::CutPower {
            nodes.iter().for_each(|&node| self.aim.lock().signal(node, Signal::STOP));
            let darkened: Vec<Node> = nodes.iter().copied().filter(|&node| self.dark.insert(node)).collect();
            self.cut(&darkened.into_iter().flat_map(|node| self.pairs_from(node)).collect::<Vec<_>>());
        }
        nodes.iter().for_each(|&node| self.aim.lock().signal(node, signal_for(blow)));
        for &node in nodes.iter().filter(|_| blow != Blow::Freeze) {
            self.aim.lock().groups[node] = None;
            self.children[node].take().map(|mut child| child.wait()).transpose().expect(OWN);
        }
        // A killed host has been waited for, and its peers' recovery is over in less time than this.
        if blow == Blow::Freeze || nodes.iter().any(|node| self.site.layout.store().contains(node)) {
            sleep(SIGNAL_SETTLES);
        }
    }

    fn ambush(&mut self, ambush: Ambush, limit_ms: u64) -> Option<Node> {
        self.aim.lock().ambush = Some(ambush);
        let victim = self.victims.recv_timeout(Duration::from_millis(limit_ms)).ok();
        self.aim.lock().ambush = None;
        victim.or_else(|| self.victims.try_recv().ok()).inspect(|&victim| self.strike(&[victim], ambush.blow))
    }

    fn revive(&mut self, node: Node) {
        if self.dark.remove(&node) {
            self.mend(&self.pairs_from(node));
        }
        match self.children[node] {
            Some(_) => self.aim.lock().signal(node, Signal::CONT),
            None => self.boot(node).expect(OWN),
        }
    }

    fn record(&self, key: &str) -> Option<Vec<u8>> {
        let answer =
            self.runtime.block_on(async { tokio::time::timeout(STORE_PATIENCE, self.store.get(key)).await });
        answer.ok()?.ok()?
    }

    fn cut(&mut self, pairs: &[(Node, Node)]) {
        namespaces::set_cut(pairs, true).expect(OWN);
    }

    fn mend(&mut self, pairs: &[(Node, Node)]) {
        namespaces::set_cut(pairs, false).expect(OWN);
    }

    fn files(&self, node: Node) -> Files {
        let (disk, mut files) = (self.site.disk(node), Files::new());
        read_tree(&disk, &disk, &mut files);
        files
    }

    fn replace_files(&mut self, node: Node, files: Files) {
        let (disk, old) = (self.site.disk(node), self.files(node));
        // A member of the store is told from its copy by its inodes, so it gets new ones, as from a backup.
        let afresh = self.site.layout.store().contains(&node);
        if afresh {
            fs::remove_dir_all(&disk).expect(OWN);
        }
        for name in old.keys().filter(|name| !afresh && !files.contains_key(*name)) {
            fs::remove_file(disk.join(name)).expect(OWN);
        }
        for (name, bytes) in files.iter().filter(|(name, bytes)| afresh || old.get(*name) != Some(bytes)) {
            let path: PathBuf = disk.join(name);
            fs::create_dir_all(path.parent().unwrap_or(&disk))
                .and_then(|()| fs::write(&path, bytes))
                .expect(OWN);
        }
    }

    fn set_full(&mut self, host: Node, full: bool) {
        if full {
            self.full.insert(host);
            self.do_chores();
        } else if self.full.remove(&host) {
            fs::remove_file(self.site.disk(host).join(BALLAST)).expect(OWN);
        }
    }
}
