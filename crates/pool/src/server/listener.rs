//! Accepts HTTP connections.
//!
//! Invariants:
//! - Connections and their requests run on one thread of their own, so no number of them takes a thread that commits steps.
//!   A task that a request spawns, and a socket that it opens, belong to the server's runtime, since training may come to need them.
//! - Plain HTTP is served on loopback only. There it may share a port with TLS.
//! - The number of connections is bounded, and one that stalls in its handshake or its headers is closed.
//! - A connection whose client has stopped reading is closed too, because its response holds memory and may
//!   pin a saved step.

use std::pin::Pin;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio::task::{JoinSet, LocalSet, spawn_local};
use tokio::time::{sleep, timeout};
use tokio_io_timeout::TimeoutStream;
use tokio_rustls::TlsAcceptor;

use super::tls::Tls;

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

/// Serves `router` until dropped. It returns only if its thread cannot start, or has crashed.
pub(super) async fn serve(
    listener: TcpListener,
    tls: watch::Receiver<Tls>,
    allows_plain: bool,
    router: Router,
) -> std::io::Error {
    let (runtime, (mut running, ended)) = (Handle::current(), oneshot::channel::<()>());
    let run = move || {
        runtime.block_on(LocalSet::new().run_until(async {
            tokio::select! {
                () = running.closed() => {}
                _ = spawn_local(accept(listener, tls, allows_plain, router)) => {}
            }
        }));
    };
    if let Err(error) = std::thread::Builder::new().name("api".into()).spawn(run) {
        return error;
    }
    let _ = ended.await;
    std::io::Error::other("the API's thread has crashed")
}

async fn accept(listener: TcpListener, tls: watch::Receiver<Tls>, allows_plain: bool, router: Router) -> ! {
    let mut connections = JoinSet::new();
    loop {
        while connections.try_join_next().is_some() {}
        if connections.len() >= CONNECTIONS_MAX {
            connections.join_next().await;
        }
        match listener.accept().await {
            Ok((stream, _)) => {
                let serving = open(stream, tls.borrow().acceptor.clone(), allows_plain, router.clone());
                connections.spawn_local(timeout(CONNECTION_AGE_MAX, serving));
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection to the API: {error}");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn open(stream: TcpStream, tls: TlsAcceptor, allows_plain: bool, router: Router) {
    let _ = stream.set_nodelay(true);
    let mut first = [0];
    let Ok(Ok(1)) = timeout(OPENING_TIMEOUT, stream.peek(&mut first)).await else { return };
    let stream = with_write_timeout(stream);
    if allows_plain && first != [TLS_HANDSHAKE] {
        return serve_http(stream, router).await;
    }
    if let Ok(Ok(stream)) = timeout(OPENING_TIMEOUT, tls.accept(stream)).await {
        serve_http(stream, router).await;
    }
}

fn with_write_timeout<Stream: AsyncRead + AsyncWrite>(stream: Stream) -> Pin<Box<TimeoutStream<Stream>>> {
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_TIMEOUT));
    Box::pin(stream)
}

async fn serve_http(stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static, router: Router) {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(OPENING_TIMEOUT)
        .max_buf_size(HEADER_BYTES_MAX)
        // One read can fill the buffer beyond its size, so that alone is no exact limit.
        .max_header_size(HEADER_BYTES_MAX)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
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
            true,
            router,
        ));
        client.write_all(b"GET / HTTP/1.1\r\nHost: pool\r\nConnection: close\r\n\r\n").await.unwrap();
        let mut answer = String::new();
        client.read_to_string(&mut answer).await.unwrap();
        assert!(answer.ends_with("ran"), "{answer}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_connection_whose_client_stops_reading_is_closed() {
        let router = Router::new().route("/", axum::routing::get(async || vec![0_u8; 1 << 20]));
        let ((mut client, server), start) = (tokio::io::duplex(1024), Instant::now());
        client.write_all(b"GET / HTTP/1.1\r\nHost: pool\r\n\r\n").await.unwrap();
        timeout(2 * WRITE_TIMEOUT, serve_http(with_write_timeout(server), router)).await.unwrap();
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
            serve_http(server, router).await;
            let mut answer = String::new();
            client.read_to_string(&mut answer).await.unwrap();
            assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{bytes} bytes got {answer}");
        }
    }
}
