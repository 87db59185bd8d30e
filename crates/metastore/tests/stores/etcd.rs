//! Records on three real etcd members: the contract, and members that freeze or die.

use std::os::unix::fs::FileExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tokio::net::TcpSocket;
use trimtab_metastore::{Etcd, EtcdMember, MetaStore};

use crate::contract::{holds_for, settled_swap};

struct Cluster {
    members: Vec<Child>,
    urls: Vec<String>,
    _reserved_ports: Vec<TcpSocket>,
    folder: tempfile::TempDir,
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
        let cluster = Self { members: (0..3).map(start).collect(), urls, _reserved_ports: ports, folder };
        assert!(settled_swap(&cluster.store("other"), "ready", None, Some(b"yes")).await);
        cluster
    }

    fn store(&self, prefix: &str) -> Etcd {
        Etcd::new(self.urls.iter().map(|url| EtcdMember::new(url, None).unwrap()).collect(), prefix)
    }

    /// Changes `0.003` into `0.007` in a running member's file, once that has it.
    async fn flip_a_bit(&self, member: usize) {
        let path = self.folder.path().join(format!("e{member}.etcd/member/snap/db"));
        let file = std::fs::File::options().write(true).open(&path).unwrap();
        // A member serves a value from its memory until it has written a later one.
        for (marker, store) in [("first marker", "first"), ("second marker", "second")] {
            let (store, key) = (self.store(store), member.to_string());
            let marker = format!("{marker} {member}");
            assert!(settled_swap(&store, &key, None, Some(marker.as_bytes())).await);
            while !std::fs::read(&path).unwrap().windows(marker.len()).any(|it| it == marker.as_bytes()) {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
        }
        let bytes = std::fs::read(&path).unwrap();
        for (place, _) in bytes.windows(5).enumerate().filter(|(_, it)| it == b"0.003") {
            file.write_all_at(b"7", place as u64 + 4).unwrap();
        }
    }

    /// A member's other threads go on answering until one of them has run to take the signal, so a stop is awaited.
    fn signal(&self, member: usize, signal: Signal) {
        let pid = Pid::from_child(&self.members[member]);
        kill_process(pid, signal).unwrap();
        if signal == Signal::STOP {
            assert!(waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
        }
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

async fn settled_get(store: &Etcd, key: &str) -> Vec<u8> {
    loop {
        if let Ok(value) = store.get(key).await {
            return value.unwrap();
        }
    }
}

#[tokio::test]
async fn a_value_that_is_damaged_on_one_member_is_read_from_another_and_its_swap_is_not_denied() {
    let (cluster, value) = (Cluster::start().await, br#"{"lr":0.003}"#);
    assert!(settled_swap(&cluster.store("pool"), "job", None, Some(value)).await);
    cluster.flip_a_bit(0).await;
    // A new client begins with the first member.
    assert_eq!(settled_get(&cluster.store("pool"), "job").await, value);
    assert!(cluster.store("pool").list("").await.iter().flatten().all(|(_, listed)| listed == value));

    let store = cluster.store("pool");
    let _ = store.get("sound").await;
    assert_ne!(store.swap("job", Some(value), Some(b"{}")).await, Ok(false));
}

#[tokio::test]
async fn a_value_that_is_damaged_on_every_member_cannot_be_decoded_and_can_be_replaced() {
    let cluster = Cluster::start().await;
    let store = cluster.store("pool");
    assert!(settled_swap(&store, "job", None, Some(br#"{"lr":0.003}"#)).await);
    for member in 0..3 {
        cluster.flip_a_bit(member).await;
    }
    let damaged = settled_get(&store, "job").await;
    assert!(serde_json::from_slice::<serde_json::Value>(&damaged).is_err());
    assert!(settled_swap(&store, "job", Some(&damaged), Some(b"{}")).await);
}

#[tokio::test]
async fn a_value_that_an_earlier_version_stored_without_a_checksum_is_read_and_swapped() {
    let cluster = Cluster::start().await;
    let put =
        || Command::new("etcdctl").args(["--endpoints", &cluster.urls[0], "put", "pool/job", "{}"]).output();
    while !put().unwrap().status.success() {}
    let store = cluster.store("pool");
    assert_eq!(settled_get(&store, "job").await, b"{}");
    assert!(settled_swap(&store, "job", Some(b"{}"), Some(b"[]")).await);
}
