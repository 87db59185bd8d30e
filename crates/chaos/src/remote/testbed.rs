//! A testbed whose machines belong to the program that started us, `audit/nemesis.py`.
//!
//! Each request is one line of JSON on stdout, and its answer is one line on stdin. Disks and etcd are read directly.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use serde::Deserialize;
use serde_json::{Value, json};
use trimtab_metastore::{Etcd, EtcdMember, EtcdTls, MetaStore};

use super::program::{Program, now_s};
use crate::nemesis::{Ailment, Disruption, Files, Layout, Node, Order, Recorder, Testbed, Trigger};

/// The servers' default `--pool`.
const KEY_PREFIX: &str = "trimtab";
const STORE_TIMEOUT: Duration = Duration::from_secs(1);
const OWN: &str = "the audit controls its own folder and processes";

/// Where the pool is.
#[derive(Deserialize)]
pub struct Site {
    /// Its shape.
    pub layout: Layout,
    /// Each node's `--dir`.
    pub disks: Vec<PathBuf>,
    store_urls: Vec<String>,
    /// The authority, our certificate and its key.
    store_tls: [PathBuf; 3],
}

/// Hosts, servers and three members of etcd.
pub struct RemoteTestbed {
    site: Site,
    program: Program,
    recorder: Recorder,
    runtime: tokio::runtime::Runtime,
    store: Etcd,
}

impl RemoteTestbed {
    /// For a pool that runs the job of `recorder`.
    pub fn new(site: Site, program: Program, recorder: Recorder) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let [authority, certificate, key] = site.store_tls.clone();
        let tls = EtcdTls { authority, certificate, key };
        let members = site.store_urls.iter().map(|url| EtcdMember::new(url, Some(&tls)));
        let store = runtime
            .block_on(async { anyhow::Ok(Etcd::new(members.collect::<Result<_, _>>()?, KEY_PREFIX)) })?;
        Ok(Self { site, program, recorder, runtime, store })
    }
}

fn ask(request: Value) -> Value {
    tracing::info!("{request}");
    println!("{request}");
    let answer = std::io::stdin().lines().next().expect("the audit answers every request");
    serde_json::from_str(&answer.expect(OWN)).expect("the audit answers in JSON")
}

fn read_tree(root: &Path, folder: &Path, files: &mut Files) {
    for path in fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path()) {
        let name = path.strip_prefix(root).expect("it was found there").to_string_lossy().into_owned();
        if path.is_dir() {
            read_tree(root, &path, files);
        } else if let Ok(bytes) = fs::read(&path) {
            files.insert(name, bytes.into());
        }
    }
}

impl Testbed for RemoteTestbed {
    fn layout(&self) -> Layout {
        self.site.layout
    }

    fn recorder(&self) -> &Recorder {
        &self.recorder
    }

    fn now_s(&self) -> f64 {
        now_s()
    }

    fn wait(&mut self, ms: u64) {
        sleep(Duration::from_millis(ms));
    }

    fn order(&mut self, order: Order, limit_ms: u64) -> bool {
        let (job, layout) = (self.recorder.job(), self.site.layout);
        let words = match order {
            Order::Pause => format!("pause {job}"),
            Order::Resume => format!("resume {job}"),
            Order::Drain(host) => format!("drain {}", layout.name(host)),
            Order::Undrain(host) => format!("drain {} --undo", layout.name(host)),
        };
        let mut command = self.program.command(&words.split(' ').collect::<Vec<_>>());
        let (mut child, began) = (command.stdout(Stdio::null()).spawn().expect(OWN), Instant::now());
        while child.try_wait().expect(OWN).is_none() && began.elapsed() < Duration::from_millis(limit_ms) {
            self.wait(20);
        }
        child.kill().and_then(|()| child.wait()).expect(OWN).success()
    }

    fn disrupt(&mut self, nodes: &[Node], disruption: Disruption) {
        ask(json!({ "do": "disrupt", "nodes": nodes, "disruption": disruption }));
    }

    fn await_trigger(
        &mut self,
        Trigger { phase, skip, disruption, victim }: Trigger,
        limit_ms: u64,
    ) -> Option<Node> {
        let request = json!({ "do": "await_trigger", "phase": phase, "skip": skip, "disruption": disruption, "victim": victim, "limit_ms": limit_ms });
        ask(request).as_u64().map(|victim| victim as Node)
    }

    fn revive(&mut self, node: Node) {
        ask(json!({ "do": "revive", "node": node }));
    }

    fn record(&self, key: &str) -> Option<Vec<u8>> {
        self.runtime
            .block_on(async { tokio::time::timeout(STORE_TIMEOUT, self.store.get(key)).await })
            .ok()?
            .ok()?
    }

    fn cut(&mut self, pairs: &[(Node, Node)]) {
        ask(json!({ "do": "cut", "pairs": pairs, "times": 1 }));
    }

    fn mend(&mut self, pairs: &[(Node, Node)]) {
        ask(json!({ "do": "cut", "pairs": pairs, "times": -1 }));
    }

    fn files(&self, node: Node) -> Files {
        let (disk, mut files) = (&self.site.disks[node], Files::new());
        read_tree(disk, disk, &mut files);
        files
    }

    fn replace_files(&mut self, node: Node, files: Files) {
        let (disk, old) = (&self.site.disks[node], self.files(node));
        // A member of the store is told from its copy by its inodes, so it gets new ones, as from a backup.
        let afresh = self.site.layout.store().contains(&node);
        if afresh {
            fs::remove_dir_all(disk).expect(OWN);
        }
        for name in old.keys().filter(|name| !afresh && !files.contains_key(*name)) {
            fs::remove_file(disk.join(name)).expect(OWN);
        }
        for (name, bytes) in files.iter().filter(|(name, bytes)| afresh || old.get(*name) != Some(bytes)) {
            let path = disk.join(name);
            fs::create_dir_all(path.parent().unwrap_or(disk))
                .and_then(|()| fs::write(&path, bytes))
                .expect(OWN);
        }
    }

    fn note_replaced_members(&mut self, members: &[Node]) {
        ask(json!({ "do": "replaced_disks", "nodes": members }));
    }

    fn await_voters(&mut self, victim: Node) {
        ask(json!({ "do": "await_voters", "victim": victim }));
    }

    fn set_ailing(&mut self, node: Node, ailment: Ailment, is_ailing: bool) -> bool {
        ask(json!({ "do": "set_ailing", "node": node, "ailment": ailment, "is_ailing": is_ailing })) == true
    }

    fn set_full(&mut self, host: Node, full: bool) {
        ask(json!({ "do": "set_full", "host": host, "full": full }));
    }
}
