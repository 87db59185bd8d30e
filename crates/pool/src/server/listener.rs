//! Accepts HTTP connections.
//!
//! Invariants:
//! - Connections and their requests run on one thread of their own, so no number of them takes a thread that commits steps.
//!   A task that a request spawns, and a socket that it opens, belong to the server's runtime, since training may come to need them.
//! - Plain HTTP is served on loopback only. There it may share a port with TLS.
//! - The number of connections is bounded, and one that stalls in its handshake or its headers is closed.
//! - At that bound a new connection replaces one that the leader has yet to serve, so strangers cannot keep users out.
//!   Nor can a user, whose own connections are replaced first once they are the majority.
//! - A connection whose client has stopped reading is closed too, because its response holds memory and may
//!   pin a saved step.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::{AbortHandle, JoinSet, LocalSet, spawn_local};
use tokio::time::sleep;
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;
use trimtab_net::awake::timeout;

use super::tls::Tls;
use super::users::bearer;
use crate::api::REVISION_HEADER;

const CONNECTIONS_MAX: usize = 2048;
/// For the TLS handshake, for a request's headers, and for an idle connection.
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
/// The first byte that a TLS client sends, with which no HTTP request begins.
const TLS_HANDSHAKE: u8 = 22;
const HEADER_BYTES_MAX: usize = 32 << 10;
/// How long a client may read nothing of an answer.
const WRITE_TIMEOUT: Duration = Duration::from_secs(30);
/// The longest that a connection may stay open, which bounds a client that reads very slowly.
const CONNECTION_AGE_MAX: Duration = Duration::from_secs(3600);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `router` over TLS, and `plain` without it, until dropped. It returns only if its thread cannot start, or has crashed.
pub(super) async fn serve(
    listener: TcpListener,
    tls: watch::Receiver<Tls>,
    plain: Option<Router>,
    router: Router,
) -> std::io::Error {
    let (runtime, (mut running, ended)) = (Handle::current(), oneshot::channel::<()>());
    let run = move || {
        runtime.block_on(LocalSet::new().run_until(async {
            tokio::select! {
                () = running.closed() => {}
                _ = spawn_local(accept(listener, tls, plain, router, CONNECTIONS_MAX)) => {}
            }
        }));
    };
    if let Err(error) = std::thread::Builder::new().name("api".into()).spawn(run) {
        return error;
    }
    let _ = ended.await;
    std::io::Error::other("the API's thread has crashed")
}

/// The hash of the first token with which a request on a connection has succeeded.
type Holder = Arc<OnceLock<[u8; blake3::OUT_LEN]>>;

async fn accept(
    listener: TcpListener,
    tls: watch::Receiver<Tls>,
    plain: Option<Router>,
    router: Router,
    connections_max: usize,
) -> ! {
    let (mut tasks, mut connections) = (JoinSet::new(), Vec::<(IpAddr, Holder, AbortHandle)>::new());
    loop {
        match listener.accept().await {
            Ok((stream, peer)) => {
                while tasks.try_join_next().is_some() {}
                connections.retain(|(.., task)| !task.is_finished());
                if tasks.len() >= connections_max {
                    if let Some(index) = to_close(&connections) {
                        connections.remove(index).2.abort();
                    }
                    tasks.join_next().await;
                }
                let (acceptor, holder) = (tls.borrow().acceptor.clone(), Holder::default());
                let serving = open(stream, acceptor, plain.clone(), router.clone(), holder.clone());
                connections.push((
                    peer.ip(),
                    holder,
                    tasks.spawn_local(timeout(CONNECTION_AGE_MAX, serving)),
                ));
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection to the API: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// A connection of a user who has over half of all, or else one of a stranger, or else one of the user who has the most.
fn to_close<Task>(connections: &[(IpAddr, Holder, Task)]) -> Option<usize> {
    let user = oldest_of_the_busiest(connections.iter().map(|(_, holder, _)| holder.get()));
    let stranger = oldest_of_the_busiest(connections.iter().map(|it| it.1.get().is_none().then_some(it.0)));
    user.filter(|(count, _)| 2 * count > connections.len()).or(stranger).or(user).map(|(_, index)| index)
}

/// How often the most frequent key occurs, and its first place.
fn oldest_of_the_busiest<Key: Ord>(keys: impl Iterator<Item = Option<Key>>) -> Option<(usize, usize)> {
    let mut counts = BTreeMap::new();
    for (index, key) in keys.enumerate().filter_map(|(index, key)| Some((index, key?))) {
        counts.entry(key).or_insert((0, std::cmp::Reverse(index))).0 += 1;
    }
    counts.into_values().max().map(|(count, first)| (count, first.0))
}

async fn open(stream: TcpStream, tls: TlsAcceptor, plain: Option<Router>, router: Router, holder: Holder) {
    let _ = stream.set_nodelay(true);
    let mut first = [0];
    let Ok(Ok(1)) = timeout(OPENING_TIMEOUT, stream.peek(&mut first)).await else { return };
    let stream = with_write_timeout(stream);
    if let Some(plain) = plain.filter(|_| first != [TLS_HANDSHAKE]) {
        return serve_http(stream, plain, holder).await;
    }
    if let Ok(Ok(stream)) = timeout(OPENING_TIMEOUT, tls.accept(stream)).await {
        serve_http(stream, router, holder).await;
    }
}

fn with_write_timeout<Stream: AsyncRead + AsyncWrite>(stream: Stream) -> Pin<Box<TimeoutStream<Stream>>> {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    Box::pin(stream)
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    holder: Holder,
) {
    let routes = TowerToHyperService::new(router);
    let service = service_fn(move |request: axum::http::Request<_>| {
        // A standby checks no token itself. Of the leader's own routes, only this one needs none.
        let needs_token = request.uri().path() != "/v1/authority";
        let token = bearer(request.headers()).filter(|_| needs_token).map(|it| blake3::hash(it.as_bytes()));
        let (answer, holder) = (routes.call(request), holder.clone());
        async move {
            answer.await.inspect(|answer| {
                let is_served =
                    answer.status().is_success() && answer.headers().contains_key(REVISION_HEADER);
                if let Some(token) = token.filter(|_| is_served) {
                    holder.get_or_init(|| token.into());
                }
            })
        }
    });
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(OPENING_TIMEOUT)
        .max_buf_size(HEADER_BYTES_MAX)
        // One read can fill the buffer beyond its size, so that alone is no exact limit.
        .max_header_size(HEADER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), service);
    if let Err(error) = connection.await {
        tracing::debug!("an API connection ended: {error}");
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::time::Instant;

    use super::*;

    #[tokio::test]
    async fn a_request_that_keeps_its_thread_busy_stops_no_task_of_the_server() {
        let waits_for_a_task = async || {
            let (done, is_done) = std::sync::mpsc::channel();
            tokio::spawn(async move { done.send(()) });
            is_done.recv_timeout(Duration::from_secs(60)).map_or("starved", |()| "ran")
        };
        let router = Router::new().route("/", axum::routing::get(waits_for_a_task));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        tokio::spawn(serve(
            listener,
            watch::channel(Tls::derive(&trimtab_net::Secret::generate()).unwrap()).1,
            Some(router.clone()),
            router,
        ));
        client.write_all(b"GET / HTTP/1.1\r\nHost: pool\r\nConnection: close\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("ran"), "{answer}");
    }

    #[tokio::test]
    async fn strangers_who_hold_every_free_connection_keep_no_user_out() {
        let router = Router::new()
            .route("/user", axum::routing::get(async || ([(REVISION_HEADER, "1")], "")))
            .route("/stranger", axum::routing::get(std::future::pending::<()>));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, tls) =
            (listener.local_addr().unwrap(), Tls::derive(&trimtab_net::Secret::generate()).unwrap());
        let ask = async |client: &mut TcpStream| {
            client
                .write_all(b"GET /user HTTP/1.1\r\nHost: pool\r\nAuthorization: Bearer ada\r\n\r\n")
                .await
                .unwrap();
            let mut answer = Vec::new();
            while !answer.ends_with(b"\r\n\r\n") {
                answer.push(client.read_u8().await.unwrap());
            }
        };
        let clients = async {
            let (mut earlier, mut strangers) = (TcpStream::connect(address).await.unwrap(), Vec::new());
            ask(&mut earlier).await;
            for _ in 0..20 {
                let mut stranger = TcpStream::connect(address).await.unwrap();
                stranger.write_all(b"GET /stranger HTTP/1.1\r\nHost: pool\r\n\r\n").await.unwrap();
                strangers.push(stranger);
            }
            ask(&mut TcpStream::connect(address).await.unwrap()).await;
            ask(&mut earlier).await;
        };
        let tasks = LocalSet::new();
        tasks.spawn_local(accept(listener, watch::channel(tls).1, Some(router.clone()), router, 4));
        tasks.run_until(timeout(Duration::from_secs(60), clients)).await.unwrap();
        let [near, far] = [[127, 0, 0, 1], [127, 0, 0, 2]].map(IpAddr::from);
        assert_eq!(to_close(&[near, far, far].map(|address| (address, Holder::default(), ()))), Some(1));
    }

    #[tokio::test]
    async fn a_user_who_holds_every_connection_keeps_no_other_out() {
        let router = Router::new().route("/", axum::routing::get(async || ([(REVISION_HEADER, "1")], "")));
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, tls) =
            (listener.local_addr().unwrap(), Tls::derive(&trimtab_net::Secret::generate()).unwrap());
        let ask = async |client: &mut TcpStream, token: &str| {
            let request = format!("GET / HTTP/1.1\r\nHost: pool\r\nAuthorization: Bearer {token}\r\n\r\n");
            client.write_all(request.as_bytes()).await.unwrap();
            let mut answer = Vec::new();
            while !answer.ends_with(b"\r\n\r\n") {
                answer.push(client.read_u8().await.unwrap());
            }
        };
        let clients = async {
            let mut held = Vec::new();
            let mut hold = async || {
                held.push(TcpStream::connect(address).await.unwrap());
                ask(held.last_mut().unwrap(), "ada").await;
            };
            for _ in 0..4 {
                hold().await;
            }
            // It has yet to send a request when the next ones come.
            let mut other = TcpStream::connect(address).await.unwrap();
            for _ in 0..8 {
                hold().await;
            }
            ask(&mut other, "bo").await;
        };
        let tasks = LocalSet::new();
        tasks.spawn_local(accept(listener, watch::channel(tls).1, Some(router.clone()), router, 4));
        tasks.run_until(timeout(Duration::from_secs(60), clients)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_whose_client_stops_reading_is_closed() {
        let router = Router::new().route("/", axum::routing::get(async || vec![0_u8; 1 << 20]));
        let ((mut client, server), start) = (tokio::io::duplex(1024), Instant::now());
        client.write_all(b"GET / HTTP/1.1\r\nHost: pool\r\n\r\n").await.unwrap();
        timeout(2 * WRITE_TIMEOUT, serve_http(with_write_timeout(server), router, Holder::default()))
            .await
            .unwrap();
        assert!(start.elapsed() >= WRITE_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn headers_are_refused_exactly_beyond_their_limit() {
        let (most, too_many) = (HEADER_BYTES_MAX, HEADER_BYTES_MAX + 1);
        for (bytes, status) in [(most, 200), (40_000, 431), (too_many, 431), (100_000, 431)] {
            let router = Router::new().route("/", axum::routing::get(async || ""));
            let (mut client, server) = tokio::io::duplex(1 << 20);
            let start = "GET / HTTP/1.1\r\nHost: pool\r\nConnection: close\r\nPadding: ";
            let request = format!("{start}{}\r\n\r\n", "a".repeat(bytes - start.len() - 4));
            client.write_all(request.as_bytes()).await.unwrap();
            serve_http(server, router, Holder::default()).await;
            let mut answer = String::new();
            client.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{bytes} bytes got {answer}");
        }
    }
}
