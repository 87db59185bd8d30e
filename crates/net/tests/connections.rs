//! What strangers, damaged bytes and stalls can do to a connection.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};
use trimtab_net::{
    Acceptor, Connection, ConnectionError, Endpoint, InMemory, Network, Purpose, Receiver, Secret, Sender,
    Stream, Tcp,
};

const SECRET: Secret = Secret::from_bytes([1; 32]);
const OTHER_SECRET: Secret = Secret::from_bytes([2; 32]);
const GREETING_BYTES: usize = 45;
const LONG_TIME: Duration = Duration::from_secs(600);

fn member(network: &InMemory, encrypt: bool) -> Endpoint {
    Endpoint::new(Arc::new(network.clone()), SECRET, encrypt)
}

async fn admits_nobody(acceptor: &mut Acceptor) -> bool {
    timeout(LONG_TIME, acceptor.next()).await.is_err()
}

/// A connection made through a relay, which is then handed to the test.
struct Tapped {
    dialler: Connection,
    listener: Connection,
    from_dialler: Box<dyn Stream>,
    to_listener: Box<dyn Stream>,
    dialler_said: Vec<u8>,
}

async fn tapped(network: &InMemory, acceptor: &mut Acceptor, encrypt: bool) -> Tapped {
    let mut tap = network.listen("tap").await.unwrap();
    let endpoint = member(network, encrypt);
    let dial = tokio::spawn(async move { endpoint.dial("tap", Purpose::Files).await });
    let mut from_dialler = tap.accept().await.unwrap();
    let mut to_listener = network.connect(acceptor.address()).await.unwrap();
    let mut dialler_said = Vec::new();
    while !dial.is_finished() {
        let said = drain(&mut from_dialler).await;
        to_listener.write_all(&said).await.unwrap();
        dialler_said.extend(said);
        from_dialler.write_all(&drain(&mut to_listener).await).await.unwrap();
    }
    let (dialler, listener) = (dial.await.unwrap().unwrap(), acceptor.next().await.1);
    Tapped { dialler, listener, from_dialler, to_listener, dialler_said }
}

/// All that arrives before the paused clock has to move.
async fn drain(stream: &mut Box<dyn Stream>) -> Vec<u8> {
    let mut bytes = Vec::new();
    let _ = timeout(Duration::from_millis(1), stream.read_to_end(&mut bytes)).await;
    bytes
}

/// The bytes of one frame, and a raw stream into a receiver.
async fn frame_and_target(head: &str, payload: &[u8], encrypt: bool) -> (Vec<u8>, Box<dyn Stream>, Receiver) {
    let network = InMemory::default();
    let mut acceptor = member(&network, false).listen("host").await.unwrap();
    let mut tap = tapped(&network, &mut acceptor, encrypt).await;
    let (mut sender, _receiver) = tap.dialler.split();
    sender.send(&head, Bytes::copy_from_slice(payload)).await.unwrap();
    (drain(&mut tap.from_dialler).await, tap.to_listener, tap.listener.split().1)
}

fn on_paused_clock<T>(test: impl Future<Output = T>) -> T {
    tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .unwrap()
        .block_on(test)
}

async fn over_tcp(dialler_encrypts: bool, listener_encrypts: bool) -> (Sender, Receiver) {
    let endpoint = |encrypt| Endpoint::new(Arc::new(Tcp), SECRET, encrypt);
    let mut acceptor = endpoint(listener_encrypts).listen("127.0.0.1:0").await.unwrap();
    let purpose = Purpose::Mesh { id: u128::MAX, from: usize::MAX, to: usize::MAX, knock: true };
    let dialled = endpoint(dialler_encrypts).dial(acceptor.address(), purpose).await.unwrap();
    let (stated, accepted) = acceptor.next().await;
    assert_eq!(stated, purpose);
    // As a host hands it to its job's process.
    let (socket, must_encrypt) = accepted.into_socket().unwrap();
    assert_eq!(must_encrypt, dialler_encrypts || listener_encrypts);
    let adopted = endpoint(listener_encrypts).adopt(socket, purpose, must_encrypt).unwrap();
    let (dialled, adopted) = tokio::try_join!(dialled.open(), adopted.open()).unwrap();
    (dialled.0, adopted.1)
}

#[tokio::test]
async fn large_and_empty_messages_cross_tcp_whoever_asks_for_encryption() {
    let large: Bytes = (0..9_000_001u32).map(|index| (index % 251) as u8).collect();
    for (dialler, listener) in [(false, false), (true, false), (false, true), (true, true)] {
        let (mut sender, mut receiver) = over_tcp(dialler, listener).await;
        for payload in [large.clone(), Bytes::new()] {
            let (sent, received) =
                tokio::join!(sender.send(&7u8, payload.clone()), receiver.receive::<u8>(1 << 24));
            assert!(sent.is_ok() && received.unwrap() == (7, payload));
        }
        drop(sender);
        assert!(matches!(receiver.receive::<u8>(1).await, Err(ConnectionError::Closed)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stranger_is_refused() {
    for encrypt in [false, true] {
        let network = InMemory::default();
        let mut acceptor = member(&network, encrypt).listen("host").await.unwrap();
        let stranger = Endpoint::new(Arc::new(network), OTHER_SECRET, false);
        assert!(matches!(stranger.dial("host", Purpose::Control).await, Err(ConnectionError::WrongSecret)));
        assert!(admits_nobody(&mut acceptor).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_recorded_handshake_cannot_be_replayed() {
    let network = InMemory::default();
    let mut acceptor = member(&network, false).listen("host").await.unwrap();
    let recording = tapped(&network, &mut acceptor, false).await.dialler_said;
    let mut replay = network.connect("host").await.unwrap();
    replay.write_all(&recording).await.unwrap();
    assert!(admits_nobody(&mut acceptor).await);
}

#[tokio::test(start_paused = true)]
async fn an_impostor_cannot_reflect_the_diallers_own_proof() {
    let network = InMemory::default();
    let mut impostor = network.listen("host").await.unwrap();
    let reflect = async {
        let mut stream = impostor.accept().await.unwrap();
        let greeting = drain(&mut stream).await;
        stream.write_all(&greeting).await.unwrap();
        let proof = drain(&mut stream).await;
        stream.write_all(proof.last_chunk::<32>().unwrap()).await.unwrap();
        stream
    };
    let endpoint = member(&network, false);
    let (dialled, _stream) = tokio::join!(endpoint.dial("host", Purpose::Control), reflect);
    assert!(matches!(dialled, Err(ConnectionError::WrongSecret)));
}

#[tokio::test(start_paused = true)]
async fn another_version_is_named() {
    let network = InMemory::default();
    let mut newer = network.listen("host").await.unwrap();
    let greet = async {
        let mut stream = newer.accept().await.unwrap();
        let mut greeting = drain(&mut stream).await;
        greeting[8..12].copy_from_slice(&999u32.to_le_bytes());
        stream.write_all(&greeting).await.unwrap();
    };
    let endpoint = member(&network, false);
    let (dialled, ()) = tokio::join!(endpoint.dial("host", Purpose::Control), greet);
    assert!(matches!(dialled, Err(ConnectionError::Version { theirs: 999, .. })));
}

#[tokio::test(start_paused = true)]
async fn mute_strangers_neither_block_members_nor_stay() {
    let network = InMemory::default();
    let _acceptor = member(&network, false).listen("host").await.unwrap();
    let mut mutes = Vec::new();
    for _ in 0..600 {
        mutes.push(network.connect("host").await.unwrap());
    }
    assert!(member(&network, false).dial("host", Purpose::Control).await.is_ok());
    for mute in &mut mutes {
        assert_eq!(timeout(LONG_TIME, mute.read(&mut [0])).await.unwrap().unwrap(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn encryption_hides_the_payload() {
    let text = b"the weights of expert seventeen";
    for encrypt in [false, true] {
        let (frame, mut target, mut receiver) = frame_and_target("", text, encrypt).await;
        assert_eq!(frame.windows(text.len()).any(|window| window == text), !encrypt);
        target.write_all(&frame).await.unwrap();
        assert_eq!(receiver.receive::<String>(100).await.unwrap().1, text[..]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_frame_over_the_limit_is_refused_before_its_body_comes() {
    let (frame, mut target, mut receiver) = frame_and_target("", &[0; 1000], false).await;
    target.write_all(&frame[..16]).await.unwrap();
    assert!(matches!(
        receiver.receive::<String>(1000).await,
        Err(ConnectionError::TooLarge { bytes: 1001, .. })
    ));
}

#[tokio::test(start_paused = true)]
async fn timeout_counts_from_the_last_byte_and_survives_cancelling() {
    let (frame, mut target, mut receiver) = frame_and_target("slow", &[5; 40], false).await;
    receiver.set_timeout(Some(Duration::from_secs(3)));
    let _trickle = tokio::spawn(async move {
        for byte in frame {
            sleep(Duration::from_secs(2)).await;
            target.write_all(&[byte]).await.unwrap();
        }
        target
    });
    let mut receive_in_snatches = async || {
        for _ in 0..1000 {
            if let Ok(outcome) = timeout(Duration::from_millis(700), receiver.receive::<String>(100)).await {
                return outcome;
            }
        }
        panic!("neither a message nor a time-out");
    };
    assert_eq!(receive_in_snatches().await.unwrap().0, "slow");
    assert!(matches!(receive_in_snatches().await, Err(ConnectionError::TimedOut(_))));
}

proptest! {
    #[test]
    fn a_frame_survives_any_chunking_and_is_aligned(
        head in ".{0,20}", payload in vec(any::<u8>(), 1..20_000), chunk_bytes in 1..3000usize,
    ) {
        let received = on_paused_clock(async {
            let (frame, mut target, mut receiver) = frame_and_target(&head, &payload, false).await;
            let write = async {
                for chunk in frame.chunks(chunk_bytes) {
                    target.write_all(chunk).await.unwrap();
                    tokio::task::yield_now().await;
                }
            };
            tokio::join!(receiver.receive::<String>(30_000), write).0.unwrap()
        });
        prop_assert_eq!(received.1.as_ptr().addr() % 8, 0);
        prop_assert_eq!(received, (head, payload.into()));
    }

    #[test]
    fn any_damaged_byte_is_caught(payload in vec(any::<u8>(), 0..60), at: prop::sample::Index, flip in 1..=255u8) {
        let received = on_paused_clock(async {
            let (mut frame, mut target, mut receiver) = frame_and_target("head", &payload, false).await;
            *at.get_mut(&mut frame) ^= flip;
            target.write_all(&frame).await.unwrap();
            receiver.receive::<String>(usize::MAX).await
        });
        prop_assert!(matches!(received, Err(ConnectionError::Corrupt)));
    }

    #[test]
    fn well_formed_lengths_before_noise_yield_no_message(
        head_bytes: u32, payload_bytes: u64, shift in 0..64u32, noise in vec(any::<u8>(), 0..200),
    ) {
        let (head_bytes, payload_bytes) = (head_bytes >> shift.min(31), payload_bytes >> shift | 1);
        let lengths = [&head_bytes.to_le_bytes()[..], &payload_bytes.to_le_bytes()].concat();
        let frame = [&lengths[..], &crc32fast::hash(&lengths).to_le_bytes(), &noise].concat();
        let received = on_paused_clock(async {
            let (_, mut target, mut receiver) = frame_and_target("", &[], false).await;
            target.write_all(&frame).await.unwrap();
            receiver.receive::<()>(1 << 20).await
        });
        prop_assert!(received.is_err());
    }

    #[test]
    fn noise_after_any_part_of_a_real_greeting_is_never_admitted(
        real_bytes in 0..=GREETING_BYTES, encrypt: bool, noise in vec(any::<u8>(), 0..300),
    ) {
        let refused = on_paused_clock(async {
            let network = InMemory::default();
            let mut acceptor = member(&network, false).listen("host").await.unwrap();
            let real = tapped(&network, &mut acceptor, encrypt).await.dialler_said;
            let mut stranger = network.connect("host").await.unwrap();
            stranger.write_all(&[&real[..real_bytes], &noise].concat()).await.unwrap();
            admits_nobody(&mut acceptor).await
        });
        prop_assert!(refused);
    }
}
