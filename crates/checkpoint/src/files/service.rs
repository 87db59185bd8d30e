//! A host's file service, which handles one request at a time on each connection.
//!
//! Every request is idempotent. During a long request the service sends keepalives, so a client can tell a
//! slow disk from a dead host.

use std::future::poll_fn;
use std::task::Poll;
use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::time::timeout;
use trimtab_net::Connection;

use super::compression::compress;
use super::messages::{Envelope, FILE_BYTES_MAX, Reply, Request};
use super::precedence::Reader;
use super::rooms::{Place, TURN_SILENCE_MAX, Use};
use super::{BlobStore, BlobStoreError, DiskLimit, File, FileClient, Replay};

const WORKING_NOTICE: Duration = Duration::from_secs(1);
/// A hand-over judges its pace by these.
const COPYING_NOTICE: Duration = Duration::from_millis(200);
const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection that nobody has used for this long is closed.
const IDLE: Duration = Duration::from_secs(300);

/// Answers requests until the connection ends.
pub async fn serve(
    connection: Connection,
    blob_store: BlobStore,
    client: FileClient,
    replay: Arc<dyn Replay>,
) {
    let (mut sender, mut receiver) = connection.split();
    receiver.set_timeout(Some(IDLE));
    let mut place: Option<Place> = None;
    while let Ok(((host, limit, request), payload)) = receiver.receive::<Envelope>(FILE_BYTES_MAX).await {
        let asks_for_a_turn = matches!(request, Request::Turn(..)) && host == *blob_store.host();
        receiver.set_timeout(Some(if asks_for_a_turn { TURN_SILENCE_MAX } else { IDLE }));
        sender.set_timeout(Some(if place.is_some() { TURN_SILENCE_MAX } else { SEND_TIMEOUT }));
        if let (Request::Turn(used_for, job, bytes), true) = (&request, asks_for_a_turn) {
            let place = place.get_or_insert_with(|| client.rooms.place(*used_for, job, *bytes));
            let reply = timeout(WORKING_NOTICE, place).await.map_or(Reply::Queued, |()| Reply::Done);
            match sender.send(&reply, Bytes::new()).await {
                Ok(()) => continue,
                Err(_) => return,
            }
        }
        let _turn = place.take();
        let arrival = match &request {
            Request::Copy(id, holders, is_last_copy) => {
                Some(client.arrivals.join((id.clone(), holders.clone()), *is_last_copy, &client))
            }
            _ => None,
        };
        let notices_apart = if arrival.is_some() { COPYING_NOTICE } else { WORKING_NOTICE };
        let reader = match &request {
            Request::Read(id, _, reader) if id.kind.is_state() => Some(*reader),
            _ => None,
        };
        let is_last_copy = matches!(request, Request::Read(_, _, Reader::LastCopy));
        client.claim.note_read(reader);
        let work = async {
            if host != *blob_store.host() {
                return (Reply::WrongHost, Bytes::new());
            }
            client.claim.await_turn(reader).await;
            let answer = answer(&blob_store, &client, &*replay, limit, request, payload).await;
            answer.unwrap_or_else(|error| (Reply::Failed(error), Bytes::new()))
        };
        let mut work = std::pin::pin!(work);
        loop {
            // The caller of a last copy hears at once that its link is free.
            let awaited = arrival.as_ref().filter(|it| it.is_last_copy() && !it.is_whole());
            let news = poll_fn(|context| match work.as_mut().poll(context) {
                Poll::Pending if awaited.is_some_and(|it| it.is_whole()) => Poll::Ready(None),
                outcome => outcome.map(Some),
            });
            let finished = timeout(notices_apart, news).await.ok().flatten();
            let is_last = finished.is_some();
            let progress = || match &arrival {
                Some(arrival) => arrival.received_bytes(),
                None if is_last_copy => 0,
                None => blob_store.file_count(),
            };
            let (reply, payload) = finished.unwrap_or_else(|| match progress() {
                0 => (Reply::Working, Bytes::new()),
                count => (Reply::Progress(count), Bytes::new()),
            });
            if matches!(reply, Reply::Compressed)
                && sender.send(&Reply::Progress(payload.len() as u64), Bytes::new()).await.is_err()
            {
                return;
            }
            let is_listing = matches!(reply, Reply::Listed(_) | Reply::Changed(_) | Reply::Named(_));
            let claim = client.claim.clone();
            let pause = move || {
                claim.note_read(reader.filter(|_| is_last));
                claim.pause(reader)
            };
            let send = async move { Ok(sender.send_paced(&reply, payload, &pause).await.map(|()| sender)) };
            // Encoding a listing takes long too.
            let sent = if is_listing { blob_store.compute(send).await } else { send.await };
            let Ok(Ok(idle)) = sent else {
                // The next leader needs the same copy, and a notice may be too short to send it again.
                if arrival.is_some() && !is_last {
                    work.await;
                }
                return;
            };
            sender = idle;
            if is_last {
                break;
            }
        }
    }
}

async fn answer(
    blob_store: &BlobStore,
    client: &FileClient,
    replay: &dyn Replay,
    limit: Option<DiskLimit>,
    request: Request,
    payload: Bytes,
) -> Result<(Reply, Bytes), BlobStoreError> {
    if matches!(request, Request::List(_, true) | Request::ListChanges(_, true, _)) {
        blob_store.fence_removals().await;
    }
    match request {
        Request::Read(id, range, Reader::LastCopy) if id.kind.is_state() => {
            let content = blob_store.read(&id, range).await?;
            let work = async move {
                Ok(match compress(&content) {
                    Ok(compressed) if compressed.len() < content.len() => {
                        (Reply::Compressed, compressed.into())
                    }
                    _ => (Reply::Done, content),
                })
            };
            return blob_store.compute(work).await;
        }
        Request::Read(id, range, _) => return Ok((Reply::Done, blob_store.read(&id, range).await?)),
        Request::ListChanges(known, _, is_hasty) => {
            return Ok((Reply::Changed(blob_store.changes(known, is_hasty).await?), Bytes::new()));
        }
        Request::List(job, _) => {
            return Ok((Reply::Listed(blob_store.listing(job.as_ref()).await?), Bytes::new()));
        }
        Request::Name(job) => return Ok((Reply::Named(blob_store.names(job.as_ref()).await?), Bytes::new())),
        Request::Put(id) => {
            blob_store
                .put(&File::checked_in_pieces(&id, payload).await.ok_or(BlobStoreError::Damaged)?, limit)
                .await?
        }
        Request::Link(from, to) => blob_store.link(&from, &to).await?,
        Request::Check(id) => blob_store.check(&id).await?,
        Request::Remove(ids, fencing_token) => blob_store.remove_all(&ids, fencing_token).await?,
        Request::Replay(sources, name) => {
            let _turn =
                OptionFuture::from(name.as_ref().map(|it| client.rooms.turn(Use::Replay, &it.job, it.bytes)))
                    .await;
            let content = replay.replay(payload, sources).await?;
            if let Some(name) = name {
                blob_store
                    .put(
                        &File::checked_in_pieces(&name, content).await.ok_or(BlobStoreError::Diverges)?,
                        limit,
                    )
                    .await?;
            }
        }
        Request::ReadReplayed(source) => {
            return Ok((Reply::Done, replay.replay(payload, vec![source]).await?));
        }
        Request::Copy(id, holders, is_last_copy) => {
            let _turn = client.rooms.turn(Use::Copy, &id.job, if is_last_copy { 0 } else { id.bytes }).await;
            let arrival = client.arrivals.join((id, holders), is_last_copy, client);
            blob_store.put(arrival.file().await.ok_or(BlobStoreError::Absent)?, limit).await?;
        }
        Request::Help(id, holder) => {
            if let Some(pieces) = client.arrivals.pieces_of(&id) {
                Box::pin(pieces.help(client, &holder)).await;
            }
        }
        Request::Arrivals => return Ok((Reply::Arriving(client.arrivals.routes()), Bytes::new())),
        Request::Turn(..) | Request::Echo => return Ok((Reply::Done, payload)),
    }
    Ok((Reply::Done, Bytes::new()))
}
