//! A mesh among late, busy, slow, dead and cut-off members, on a paused clock.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};
use trimtab_net::collectives::{
    Communicator, Mesh, MeshError, MeshErrorKind, MeshListener, MeshOptions, Tag,
};
use trimtab_net::{Endpoint, InMemory, Listener, Network, Secret, Stream, Tcp};

const SECRET: Secret = Secret::from_bytes([1; 32]);

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// A network in which what diallers send, so the higher rank of each pair, can be lost or slowed.
#[derive(Clone, Default)]
struct Flawed {
    inner: InMemory,
    cut: Arc<AtomicBool>,
    slow: Arc<AtomicBool>,
    slow_to_connect: Arc<AtomicBool>,
    carried_bytes: Arc<AtomicUsize>,
}

#[async_trait]
impl Network for Flawed {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        if self.slow_to_connect.load(Relaxed) {
            sleep(seconds(9)).await;
        }
        let (mut far_reader, mut far_writer) = tokio::io::split(self.inner.connect(address).await?);
        let (stream, near) = tokio::io::duplex(1 << 20);
        let (mut near_reader, mut near_writer) = tokio::io::split(near);
        tokio::spawn(async move {
            tokio::io::copy(&mut far_reader, &mut near_writer).await?;
            near_writer.shutdown().await
        });
        let flaws = self.clone();
        tokio::spawn(async move {
            let mut buffer = vec![0; 16 << 10];
            while let read @ 1.. = near_reader.read(&mut buffer).await? {
                if flaws.slow.load(Relaxed) {
                    sleep(seconds(1)).await;
                }
                if !flaws.cut.load(Relaxed) {
                    flaws.carried_bytes.fetch_add(read, Relaxed);
                    far_writer.write_all(&buffer[..read]).await?;
                }
            }
            if flaws.cut.load(Relaxed) { Ok(()) } else { far_writer.shutdown().await }
        });
        Ok(Box::new(stream))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.inner.listen(address).await
    }
}

/// Processes that listen, and have not joined yet.
struct Hosts {
    endpoint: Endpoint,
    addresses: Vec<String>,
    mesh_listeners: Vec<MeshListener>,
}

impl Hosts {
    async fn listening(network: impl Network, wanted: &[&str]) -> Self {
        let endpoint = Endpoint::new(Arc::new(network), SECRET, false);
        let (mut addresses, mut mesh_listeners) = (Vec::new(), Vec::new());
        for address in wanted {
            let (acceptor, mesh_listener) =
                (endpoint.listen(address).await.unwrap(), MeshListener::default());
            addresses.push(acceptor.address().to_owned());
            tokio::spawn(mesh_listener.clone().serve(acceptor));
            mesh_listeners.push(mesh_listener);
        }
        Self { endpoint, addresses, mesh_listeners }
    }

    fn join(&self, rank: usize) -> Mesh {
        self.join_mesh(1, rank)
    }

    fn join_mesh(&self, id: u128, rank: usize) -> Mesh {
        Mesh::join(
            &self.endpoint,
            &self.mesh_listeners[rank],
            id,
            rank,
            self.addresses.clone(),
            MeshOptions::default(),
        )
    }
}

/// Two members whose link is up.
async fn linked_pair() -> (Flawed, [Mesh; 2]) {
    let network = Flawed::default();
    let hosts = Hosts::listening(network.clone(), &["a", "b"]).await;
    let meshes = [hosts.join(0), hosts.join(1)];
    assert_eq!(join_all(meshes.iter().map(|mesh| count(mesh.communicator(3)))).await, [Ok(2); 2]);
    (network, meshes)
}

async fn count(member: Communicator) -> Result<i64, MeshError> {
    let mut members = [1];
    member.all_reduce(&mut members).await.map(|()| members[0])
}

fn error<T>(peer: usize, kind: MeshErrorKind) -> Result<T, MeshError> {
    Err(MeshError { peer, kind })
}

#[tokio::test(start_paused = true)]
async fn any_member_may_join_late_or_compute_for_long() {
    for late in 0..3 {
        let hosts = Hosts::listening(InMemory::default(), &["a", "b", "c"]).await;
        let counts = join_all((0..3).map(async |rank| {
            let delay = |count| sleep(seconds(if rank == late { count } else { 0 }));
            delay(25).await;
            let mesh = hosts.join(rank);
            delay(600).await;
            count(mesh.communicator(0)).await?;
            delay(600).await;
            count(mesh.communicator(1)).await
        }));
        assert_eq!(counts.await, [Ok(3); 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_member_that_never_joins_is_given_up_on_and_a_dead_one_sooner() {
    for rank in 0..2 {
        for (alive, wait) in [(true, seconds(30)..seconds(31)), (false, seconds(6)..seconds(9))] {
            let mut hosts = Hosts::listening(InMemory::default(), &["a", "b"]).await;
            if !alive {
                hosts.addresses[1 - rank] = "nobody".into();
            }
            let started = Instant::now();
            assert_eq!(
                count(hosts.join(rank).communicator(0)).await,
                error(1 - rank, MeshErrorKind::Unreachable)
            );
            assert!(wait.contains(&started.elapsed()), "{:?}", started.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_first_contact_in_a_large_mesh_may_be_slow() {
    for size in [64, 128] {
        let (network, names) =
            (Flawed::default(), (0..size).map(|rank| rank.to_string()).collect::<Vec<_>>());
        let hosts =
            Hosts::listening(network.clone(), &names.iter().map(String::as_str).collect::<Vec<_>>()).await;
        network.slow_to_connect.store(true, Relaxed);
        let count_in = async |id| {
            let meshes: Vec<Mesh> = (0..size).map(|rank| hosts.join_mesh(id, rank)).collect();
            join_all(meshes.iter().map(|mesh| count(mesh.communicator(0)))).await
        };
        assert_eq!(count_in(1).await, vec![Ok(size as i64); size]);

        sleep(seconds(1)).await;
        let started = Instant::now();
        assert!(count_in(2).await.iter().all(Result::is_err));
        assert!(started.elapsed() < seconds(9), "{:?}", started.elapsed());

        sleep(seconds(60)).await;
        assert_eq!(count_in(3).await, vec![Ok(size as i64); size]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_silent_peer_is_waited_for_only_while_it_echoes_in_a_mesh_of_any_size() {
    for (size, echoes_for, wait) in
        [(2, 0, 5..9), (128, 0, 5..9), (2, 12, 15..20), (2, 99, 20..24), (128, 99, 20..24)]
    {
        let (network, names) = (Flawed::default(), Vec::from_iter((0..size).map(|rank| rank.to_string())));
        let hosts =
            Hosts::listening(network.clone(), &Vec::from_iter(names.iter().map(String::as_str))).await;
        let meshes = Vec::from_iter((0..size).map(|rank| hosts.join(rank)));
        let count_all = |channel| join_all(meshes.iter().map(move |mesh| count(mesh.communicator(channel))));
        assert!(count_all(0).await.iter().all(Result::is_ok));
        network.cut.store(true, Relaxed);
        let started = Instant::now();
        for mesh in &meshes {
            mesh.ask_for_echoes(move |_| async move { started.elapsed() < seconds(echoes_for) });
        }
        assert!(count_all(1).await.iter().any(Result::is_err));
        assert!(wait.contains(&started.elapsed().as_secs()), "{size}, {echoes_for}: {:?}", started.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn a_one_way_cut_is_found_by_whoever_waits_and_fails_every_channel() {
    for waiter in 0..2 {
        let (network, meshes) = linked_pair().await;
        network.cut.store(true, Relaxed);
        let started = Instant::now();
        let outcomes = join_all([0, 1].map(|channel| count(meshes[waiter].communicator(channel)))).await;
        assert_eq!(outcomes, [error(1 - waiter, MeshErrorKind::Silent); 2]);
        assert!((seconds(5)..seconds(7)).contains(&started.elapsed()));
        assert_eq!(count(meshes[waiter].communicator(2)).await, outcomes[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_is_not_silent_and_an_idle_one_carries_nothing() {
    let (network, meshes) = linked_pair().await;
    let before = network.carried_bytes.load(Relaxed);
    sleep(seconds(100)).await;
    assert_eq!(network.carried_bytes.load(Relaxed), before);

    network.slow.store(true, Relaxed);
    let sizes = join_all(meshes.iter().map(async |mesh| {
        Ok::<_, MeshError>(mesh.communicator(0).all_gather(vec![1; 3 << 20].into()).await?.concat().len())
    }));
    assert_eq!(sizes.await, [Ok(6 << 20); 2]);
}

#[tokio::test(start_paused = true)]
async fn a_link_opened_ahead_is_never_idle_for_long() {
    let (network, meshes) = linked_pair().await;
    meshes[0].open_links();
    for _ in 0..5 {
        let before = network.carried_bytes.load(Relaxed);
        sleep(seconds(12)).await;
        assert!(network.carried_bytes.load(Relaxed) > before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_death_reaches_every_member_without_a_timeout() {
    let mut meshes = Mesh::in_process(24).await;
    assert_eq!(join_all(meshes.iter().map(|mesh| count(mesh.communicator(0)))).await, [Ok(24); 24]);
    meshes.remove(5);
    let outcomes =
        timeout(seconds(1), join_all(meshes.iter().map(|mesh| count(mesh.communicator(1))))).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.unwrap_err().kind == MeshErrorKind::Closed));
}

#[tokio::test(start_paused = true)]
async fn what_a_peer_sent_before_leaving_is_still_read() {
    let (_, [reader, leaver]) = linked_pair().await;
    leaver.communicator(0).gather("last words".into()).await.unwrap();
    leaver.close().await;
    let member = reader.communicator(0);
    assert_eq!(member.gather(Bytes::new()).await.unwrap().unwrap()[1], "last words");
    assert_eq!(member.gather(Bytes::new()).await, error(1, MeshErrorKind::Closed));
}

#[tokio::test(start_paused = true)]
async fn messages_that_nobody_has_asked_for_block_no_others_and_are_bounded() {
    for (message_bytes, messages) in [(0, 2000), (8 << 20, 12)] {
        let (_, [root, leaf]) = linked_pair().await;
        let ahead = leaf.communicator(1);
        for _ in 0..messages {
            ahead.gather(vec![0; message_bytes].into()).await.unwrap();
        }
        assert_eq!(join_all([count(root.communicator(0)), count(leaf.communicator(0))]).await, [Ok(2); 2]);
        let behind = root.communicator(1);
        for _ in 0..messages {
            assert_eq!(behind.gather(Bytes::new()).await.unwrap().unwrap()[1].len(), message_bytes);
        }
    }
    let (_, [root, leaf]) = linked_pair().await;
    let runaway = leaf.communicator(1);
    for sequence in 0..1 << 19 {
        let _ = runaway.send(0, Tag { sequence, kind: 0, indices: [0; 3] }, Vec::new());
        if sequence % 4096 == 0 {
            sleep(seconds(1)).await;
        }
    }
    assert_eq!(count(root.communicator(0)).await, error(1, MeshErrorKind::Protocol));
}

#[tokio::test(start_paused = true)]
async fn only_the_bytes_that_wait_for_a_receiver_count_towards_their_bound() {
    const MESSAGES: u64 = 16;
    let part = Bytes::from(vec![0; (MeshOptions::default().unrequested_bytes_max / MESSAGES) as usize]);
    let (_, [root, leaf]) = linked_pair().await;
    let (behind, ahead) = (root.communicator(1), leaf.communicator(1));
    let tag = |sequence| Tag { sequence, kind: 0, indices: [0; 3] };
    let send = async |sequences: std::ops::Range<u64>| {
        sequences.for_each(|sequence| ahead.send(0, tag(sequence), vec![part.clone()]).unwrap());
        sleep(seconds(1)).await;
    };
    send(0..MESSAGES).await;
    let (waiting, late) = (root.communicator(0), leaf.communicator(0));
    // The link is full. It still delivers what is asked for, and each message that is taken makes room for another.
    assert_eq!(join_all([count(waiting), count(late)]).await, [Ok(2); 2]);
    behind.receive(1, tag(0)).await.unwrap();
    send(MESSAGES..MESSAGES + 1).await;
    assert!(behind.send(1, tag(0), Vec::new()).is_ok());

    ahead.send(0, tag(MESSAGES + 1), vec![vec![0].into()]).unwrap();
    sleep(seconds(1)).await;
    assert_eq!(behind.receive(1, tag(1)).await.map(drop), error(1, MeshErrorKind::Overrun));
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_collective_cannot_be_followed() {
    let (_, meshes) = linked_pair().await;
    let member = meshes[0].communicator(0);
    assert!(timeout(seconds(1), member.all_reduce(&mut [1])).await.is_err());
    assert_eq!(member.all_reduce(&mut [1]).await, error(0, MeshErrorKind::Protocol));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn communicators_run_over_tcp_from_threads_that_have_no_runtime() {
    let hosts = Hosts::listening(Tcp, &["127.0.0.1:0"; 5]).await;
    let meshes: Vec<Mesh> = (0..5).map(|rank| hosts.join(rank)).collect();
    let work = async |member: Communicator| {
        for round in 0..20 {
            let incoming =
                member.all_gather(vec![round + member.rank() as u8; 100_000].into()).await.unwrap();
            assert!((round..).zip(incoming).all(|(byte, part)| part == vec![byte; 100_000]));
        }
    };
    std::thread::scope(|scope| {
        for member in meshes.iter().flat_map(|mesh| [mesh.communicator(0), mesh.communicator(1)]) {
            scope.spawn(move || futures::executor::block_on(work(member)));
        }
    });
}

#[tokio::test(start_paused = true)]
async fn a_tolerant_member_loses_links_singly_and_hears_nothing_from_one_that_it_has_excluded() {
    let hosts = Hosts::listening(InMemory::default(), &["a", "b", "c", "d"]).await;
    let mut members = Vec::from_iter((0..4).map(|rank| hosts.join(rank).communicator(0)));
    assert_eq!(join_all(members.iter().cloned().map(count)).await, [Ok(4); 4]);
    let (member, tag) = (members[0].clone(), Tag { sequence: 0, kind: 0, indices: [0; 3] });
    member.set_tolerant(true);
    members.pop();
    assert_eq!(member.receive(3, tag).await, error(3, MeshErrorKind::Closed));
    let outages = member.outages(&[]).await;
    assert_eq!(outages, [MeshError { peer: 3, kind: MeshErrorKind::Closed }]);
    assert!(timeout(seconds(60), member.exclusion(3)).await.is_err());

    [2, 3].into_iter().for_each(|peer| member.exclude(peer));
    member.exclusion(3).await;
    assert_eq!(member.outages(&outages).await, []);
    members[1..].iter().for_each(|other| other.send(0, tag, Vec::new()).unwrap());
    sleep(seconds(1)).await;
    assert_eq!(member.receive(1, tag).await, Ok(Vec::new()));
    assert_eq!(member.receive(2, tag).await, error(2, MeshErrorKind::Closed));
    assert_eq!(members[2].receive(0, tag).await, error(0, MeshErrorKind::Closed));

    member.set_tolerant(false);
    assert_eq!(member.send(1, tag, Vec::new()), error(2, MeshErrorKind::Closed));
}
