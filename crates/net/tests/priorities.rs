//! The order in which messages cross a narrow link, on a paused clock. The last rank sends, and so dials.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use trimtab_net::collectives::Priority::{Bulk, Control};
use trimtab_net::collectives::{Communicator, Mesh, MeshErrorKind, MeshListener, MeshOptions, Tag};
use trimtab_net::{Endpoint, InMemory, Listener, Network, PAYLOAD_ALIGNMENT, Purpose, Secret, Stream};

const SENDER: usize = 8;
const MB: usize = 1_000_000;
/// The link carries 50 MB a second.
const TIME_PER_MB: Duration = Duration::from_millis(20);

/// All that diallers write passes through one queue of any length.
#[derive(Default)]
struct Narrow {
    inner: InMemory,
    delay: Duration,
    free_at: Mutex<Option<Instant>>,
    writes: AtomicUsize,
    loses_all_for_rank_0: AtomicBool,
    flips_a_bit: AtomicBool,
}

struct Shared(Arc<Narrow>);

#[async_trait]
impl Network for Shared {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        let (mut far_reader, mut far_writer) = tokio::io::split(self.0.inner.connect(address).await?);
        let (stream, near) = tokio::io::duplex(MB);
        let (mut near_reader, mut near_writer) = tokio::io::split(near);
        let (queue, mut queued) = mpsc::unbounded_channel();
        let (link, is_rank_0) = (self.0.clone(), address == "0");
        tokio::spawn(async move { tokio::io::copy(&mut far_reader, &mut near_writer).await });
        tokio::spawn(async move {
            let mut buffer = vec![0; 64 << 10];
            while let Ok(read @ 1..) = near_reader.read(&mut buffer).await {
                link.writes.fetch_add(1, Relaxed);
                buffer[read / 2] ^= u8::from(link.flips_a_bit.swap(false, Relaxed));
                let mut free_at = link.free_at.lock();
                let begins = free_at.unwrap_or_else(Instant::now).max(Instant::now());
                let passed = *free_at.insert(begins + TIME_PER_MB * read as u32 / MB as u32);
                if !(is_rank_0 && link.loses_all_for_rank_0.load(Relaxed)) {
                    let _ = queue.send((passed + link.delay, buffer[..read].to_vec()));
                }
            }
        });
        tokio::spawn(async move {
            while let Some((due, bytes)) = queued.recv().await {
                sleep_until(due).await;
                far_writer.write_all(&bytes).await?;
            }
            far_writer.shutdown().await
        });
        Ok(Box::new(stream))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.0.inner.listen(address).await
    }
}

/// The sender's links are up.
async fn members(delay_ms: u64) -> (Arc<Narrow>, Vec<Communicator>) {
    let link = Arc::new(Narrow { delay: Duration::from_millis(delay_ms), ..Narrow::default() });
    let endpoint = Endpoint::new(Arc::new(Shared(link.clone())), Secret::generate(), false);
    let (addresses, mut members) = (Vec::from_iter((0..=SENDER).map(|rank| rank.to_string())), Vec::new());
    for (rank, address) in addresses.iter().enumerate() {
        let listener = MeshListener::default();
        tokio::spawn(listener.clone().serve(endpoint.listen(address).await.unwrap()));
        let mesh = Mesh::join(&endpoint, &listener, 1, rank, addresses.clone(), MeshOptions::default());
        members.push(mesh.communicator(0));
    }
    members[SENDER].open_links(0..SENDER);
    sleep(Duration::from_secs(1)).await;
    (link, members)
}

fn tag(sequence: u64) -> Tag {
    Tag { sequence, kind: 0, indices: [0; 3] }
}

/// Sends `mb` to each of `peers`, and returns how many megabytes the link could have carried until all have it.
async fn send(members: &[Communicator], peers: std::ops::Range<usize>, order: u64, mb: usize) -> f64 {
    let (began, part) = (Instant::now(), Bytes::from(vec![7; mb * MB]));
    let priority = if mb == 0 { Control } else { Bulk(order) };
    join_all(peers.map(async |peer| {
        members[SENDER].send_with(priority, peer, tag(order), vec![part.clone()]).unwrap();
        assert!(members[peer].receive(SENDER, tag(order)).await.unwrap()[0] == part);
    }))
    .await;
    began.elapsed().div_duration_f64(TIME_PER_MB)
}

#[tokio::test(start_paused = true)]
async fn a_message_overtakes_later_priorities_for_all_peers_and_the_link_stays_full() {
    let (_, members) = members(1).await;
    let (all, (control, urgent)) = tokio::join!(send(&members, 0..SENDER, 9, 4), async {
        sleep(5 * TIME_PER_MB).await;
        (send(&members, 0..1, 0, 0).await, send(&members, 0..1, 1, 3).await)
    });
    assert!(control < 1.5 && urgent < 4.5 && all < 36.0, "{control} {urgent} {all}");
}

#[tokio::test(start_paused = true)]
async fn the_window_grows_to_fill_a_long_link() {
    let (_, members) = members(100).await;
    send(&members, 0..SENDER, 0, 6).await;
    let took = send(&members, 0..SENDER, 1, 5).await;
    // The delay alone is worth 5 MB.
    assert!(took < 47.0, "{took}");
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_returns_no_mark_does_not_stop_the_others() {
    let (link, members) = members(1).await;
    link.loses_all_for_rank_0.store(true, Relaxed);
    members[SENDER].send_with(Bulk(0), 0, tag(0), vec![vec![0; MB].into()]).unwrap();
    let took = send(&members, 1..SENDER, 1, 2).await;
    assert!(took < 21.0, "{took}");
}

#[tokio::test(start_paused = true)]
async fn a_file_gives_way_for_as_long_as_the_mesh_has_a_backlog() {
    let (link, members) = members(1).await;
    let endpoint = Endpoint::new(Arc::new(Shared(link)), Secret::generate(), false);
    let mut acceptor = endpoint.listen("disk").await.unwrap();
    let (mut sender, _) = endpoint.dial("disk", Purpose::Files).await.unwrap().split();
    let (_, mut receiver) = acceptor.next().await.1.split();
    let began = Instant::now();
    let (tokens, ()) = tokio::join!(send(&members, 0..SENDER, 0, 1), async {
        sleep(TIME_PER_MB).await;
        let pause = || members[SENDER].has_backlog().then_some(TIME_PER_MB);
        sender.send_paced(&(), vec![0; 40 * MB].into(), &pause).await.unwrap();
        receiver.receive::<()>(usize::MAX).await.unwrap();
    });
    let all = began.elapsed().div_duration_f64(TIME_PER_MB);
    assert!(tokens < 13.0 && all < 53.0, "{tokens} {all}");
}

#[tokio::test(start_paused = true)]
async fn short_messages_for_one_peer_share_a_write() {
    let (link, members) = members(1).await;
    let before = link.writes.load(Relaxed);
    join_all((0..100).map(|order| send(&members, 0..1, order, 0))).await;
    assert_eq!(link.writes.load(Relaxed), before + 1);
}

#[tokio::test(start_paused = true)]
async fn messages_that_cut_into_each_other_arrive_whole_and_aligned() {
    let (_, members) = members(1).await;
    let message = |number: u64| {
        let part = |bytes: u64| Bytes::from_iter((0..bytes).map(|at| (at % 251 + number) as u8));
        vec![part(number), part(0), part(number * 70_001), part(number * number * 1_003), part(3)]
    };
    for number in (0..30).rev() {
        members[SENDER].send_with(Bulk(number), 0, tag(number), message(number)).unwrap();
        sleep(TIME_PER_MB / 4).await;
    }
    for number in 0..30 {
        let parts = members[0].receive(SENDER, tag(number)).await.unwrap();
        assert!(parts == message(number));
        assert!(parts.iter().all(|it| it.is_empty() || it.as_ptr().addr().is_multiple_of(PAYLOAD_ALIGNMENT)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_piece_fails_the_mesh() {
    let (link, members) = members(1).await;
    members[SENDER].send_with(Bulk(0), 0, tag(0), vec![vec![0; 4 * MB].into()]).unwrap();
    sleep(TIME_PER_MB).await;
    link.flips_a_bit.store(true, Relaxed);
    assert_eq!(members[0].receive(SENDER, tag(0)).await.unwrap_err().kind, MeshErrorKind::Protocol);
}
