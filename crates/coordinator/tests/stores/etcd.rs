//! Records on three real etcd members: the contract, and members that freeze or die.

use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use rustix::process::{Pid, Signal, kill_process};
use tokio::net::TcpSocket;
use trimtab_coordinator::metastore::{Etcd, EtcdMember, MetaStore};

use crate::contract::{holds_for, settled_swap};

struct Cluster {
    members: Vec<Child>,
    urls: Vec<String>,
    _reserved_ports: Vec<TcpSocket>,
    _folder: tempfile::TempDir,
}

impl Cluster {
    async fn start() -> Self {
        Self::start_with(&[]).await
    }

    async fn start_with(flags: &[&str]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let ports: Vec<_> = (0..6).map(|_| TcpSocket::new_v4().unwrap()).collect();
        let reserve = |socket: &TcpSocket| {
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.set_reuseaddr(true).unwrap();
            format!("http://{}", socket.local_addr().unwrap())
        };
        let mut urls: Vec<_> = ports.iter().map(reserve).collect();
        let peers = urls.split_off(3);
        let start = |index: usize| {
            Command::new("etcd")
                .current_dir(folder.path())
                .arg(format!("--name=e{index}"))
                .arg(format!("--initial-cluster=e0={},e1={},e2={}", peers[0], peers[1], peers[2]))
                .args(["--listen-client-urls", &urls[index], "--advertise-client-urls", &urls[index]])
                .args(["--listen-peer-urls", &peers[index], "--initial-advertise-peer-urls", &peers[index]])
                .args(flags)
                .stderr(Stdio::null())
                .spawn()
                .expect("etcd is on PATH; ./test.sh installs it")
        };
        let cluster =
            Self { members: (0..3).map(start).collect(), urls, _reserved_ports: ports, _folder: folder };
        assert!(settled_swap(&cluster.store("other"), "ready", None, Some(b"yes")).await);
        cluster
    }

    fn store(&self, prefix: &str) -> Etcd {
        Etcd::new(self.urls.iter().map(|url| EtcdMember::new(url, None).unwrap()).collect(), prefix)
    }

    fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.members[member]), signal).unwrap();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for member in &mut self.members {
            let _ = member.kill().and_then(|()| member.wait());
        }
    }
}

#[tokio::test]
async fn keeps_the_contract() {
    let cluster = Cluster::start().await;
    holds_for(Arc::new(cluster.store("pool"))).await;
}

#[tokio::test]
async fn any_one_member_may_freeze_or_die_but_a_minority_answers_nothing() {
    let cluster = Cluster::start().await;
    let store = cluster.store("pool");
    assert!(settled_swap(&store, "count", None, Some(&[0])).await);
    // Each in turn, so that both the leader and the member in use get frozen.
    for member in 0..3u8 {
        cluster.signal(member.into(), Signal::STOP);
        assert!(settled_swap(&store, "count", Some(&[member]), Some(&[member + 1])).await);
        cluster.signal(member.into(), Signal::CONT);
    }
    cluster.signal(0, Signal::KILL);
    assert!(settled_swap(&store, "count", Some(&[3]), Some(&[4])).await);

    cluster.signal(1, Signal::STOP);
    let (read, swap) = tokio::join!(store.get("count"), store.swap("count", Some(&[4]), Some(&[5])));
    assert!(read.is_err() && swap.is_err(), "{read:?} {swap:?}");
    cluster.signal(1, Signal::CONT);
    assert!(settled_swap(&store, "after", None, Some(b"healed")).await);
    assert!(matches!(store.get("count").await.unwrap().as_deref(), Some([4 | 5])));
}

#[tokio::test]
async fn a_list_that_takes_many_pages_is_whole() {
    let cluster = Cluster::start().await;
    let store = cluster.store("pool");
    let entry = |index: usize| {
        (format!("jobs/{index:03}"), vec![index as u8; if index % 60 == 20 { 1 << 20 } else { 9 }])
    };
    let entries = Vec::from_iter((0..200).map(entry));
    for (key, value) in &entries {
        assert!(settled_swap(&store, key, None, Some(value)).await);
    }
    assert!(store.list("jobs/").await.unwrap() == entries);
}

#[tokio::test]
async fn a_cluster_that_was_full_takes_writes_again_once_it_has_compacted() {
    let flags = ["--quota-backend-bytes=8000000", "--auto-compaction-retention=5s"];
    let cluster = Cluster::start_with(&flags).await;
    let store = cluster.store("pool");
    for round in 0_u32.. {
        let Ok(old) = store.get("long").await else { continue };
        let swapped = store.swap("long", old.as_deref(), Some(&round.to_le_bytes().repeat(150_000))).await;
        if swapped.is_err_and(|error| error.0.contains("space exceeded")) {
            break;
        }
    }
    assert!(settled_swap(&store, "after", None, Some(b"there is room")).await);
}
