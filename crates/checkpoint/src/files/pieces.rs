//! A last copy that arrives in pieces, so that all its holders can send it together.
//!
//! Invariants:
//! - Each holder sends the next piece that nobody else is sending. Only a piece that is late travels twice.
//! - Only the whole file has a hash. If that is wrong, the pieces of the holders whose copies are damaged are read again from others.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::{File, FileClient, FileId, Peer};

/// A piece is one part in so many of what is left. So there are few requests, and yet the holders end together.
const PIECE_DIVISOR: u64 = 5;
const PIECE_BYTES_MIN: u64 = 8 << 10;
const PIECE_BYTES_MAX: u64 = 16 << 20;
/// A holder that has nothing else to send waits so long for another's piece, or twice as long as it would take itself.
const LATE_AFTER_MIN: Duration = Duration::from_secs(1);

pub(super) struct Pieces {
    id: FileId,
    assembly: Mutex<Assembly>,
    /// Tells of each piece that has arrived or failed.
    changes: watch::Sender<()>,
    /// Locked while the content is checked.
    file: tokio::sync::Mutex<Option<File>>,
}

struct Assembly {
    content: Vec<u8>,
    pieces: Vec<Piece>,
    damaged_holders: BTreeSet<Peer>,
}

struct Piece {
    range: Range<u64>,
    /// Each counts what it has received.
    readers: Vec<Weak<FileClient>>,
    came_from: Option<Peer>,
}

impl Piece {
    fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn is_unclaimed(&self) -> bool {
        self.came_from.is_none() && self.readers.iter().all(|it| it.strong_count() == 0)
    }
}

impl Pieces {
    pub fn of(id: FileId) -> Self {
        let (mut pieces, mut start) = (Vec::new(), 0);
        while start < id.bytes {
            let bytes = ((id.bytes - start) / PIECE_DIVISOR).clamp(PIECE_BYTES_MIN, PIECE_BYTES_MAX);
            let end = id.bytes.min(start + bytes / PIECE_BYTES_MIN * PIECE_BYTES_MIN);
            pieces.push(Piece { range: start..end, readers: Vec::new(), came_from: None });
            start = end;
        }
        let assembly = Assembly { content: Vec::new(), pieces, damaged_holders: BTreeSet::new() };
        Self { id, assembly: assembly.into(), changes: watch::Sender::new(()), file: None.into() }
    }

    /// Reads from all `holders` at once, until the file is whole. If they fail, those that have helped send the rest.
    pub async fn fetch(&self, client: &FileClient, holders: &[Peer]) -> Option<File> {
        let (mut holders, mut failed) = (BTreeSet::from_iter(holders.iter().cloned()), BTreeSet::new());
        while !holders.is_empty() {
            let read =
                async |holder: &Peer| (!self.read_from(client, holder, true).await).then(|| holder.clone());
            failed.extend(join_all(holders.iter().map(read)).await.into_iter().flatten());
            if let Some(file) = self.checked(client).await {
                return Some(file);
            }
            holders.extend(self.assembly.lock().pieces.iter().filter_map(|it| it.came_from.clone()));
            holders.retain(|holder| !failed.contains(holder));
        }
        None
    }

    /// Reads the pieces from `holder` that nobody else has begun.
    pub async fn help(&self, client: &FileClient, holder: &Peer) {
        self.read_from(client, holder, false).await;
    }

    pub fn received_bytes(&self) -> u64 {
        let received = |piece: &Piece| match piece.came_from {
            Some(_) => piece.bytes(),
            None => {
                let readers = piece.readers.iter().filter_map(Weak::upgrade);
                readers.map(|it| it.received_bytes(piece.bytes())).max().unwrap_or(0).min(piece.bytes())
            }
        };
        self.assembly.lock().pieces.iter().map(received).sum()
    }

    /// If it `takes_late_ones`, it goes on until every piece is there. Returns false if the holder has failed.
    async fn read_from(&self, client: &FileClient, holder: &Peer, takes_late_ones: bool) -> bool {
        let (mut changes, mut is_late) = (self.changes.subscribe(), false);
        let (mut read_bytes, mut read_for) = (0, Duration::ZERO);
        loop {
            let reader = Arc::new(client.counting_anew(true));
            let (index, range, is_claimed) = {
                let Assembly { pieces, damaged_holders, .. } = &mut *self.assembly.lock();
                if damaged_holders.contains(holder) {
                    return false;
                }
                let missing =
                    || pieces.iter().position(|it| it.came_from.is_none()).filter(|_| takes_late_ones);
                let Some(index) = pieces.iter().position(Piece::is_unclaimed).or_else(missing) else {
                    return true;
                };
                let is_claimed = std::mem::take(&mut is_late) || pieces[index].is_unclaimed();
                pieces[index].readers.extend(is_claimed.then(|| Arc::downgrade(&reader)));
                (index, pieces[index].range.clone(), is_claimed)
            };
            let (bytes, began_at) = (range.end - range.start, Instant::now());
            let has_arrived = |_: &()| self.assembly.lock().pieces[index].came_from.is_some();
            if !is_claimed {
                let own_time = read_for.mul_f64(bytes as f64 / read_bytes.max(1) as f64);
                let is_over = |it: &()| has_arrived(it) || self.assembly.lock().pieces[index].is_unclaimed();
                is_late = timeout(LATE_AFTER_MIN.max(2 * own_time), changes.wait_for(is_over)).await.is_err();
                continue;
            }
            let outcome = tokio::select! {
                biased;
                _ = changes.wait_for(has_arrived) => continue,
                outcome = reader.read_unchecked(holder, &self.id, range) => outcome,
            };
            drop(reader);
            let piece = outcome.ok().filter(|it| it.len() as u64 == bytes);
            piece.iter().for_each(|piece| self.take_in(index, piece, holder));
            self.changes.send_replace(());
            if piece.is_none() {
                return false;
            }
            (read_bytes, read_for) = (read_bytes + bytes, read_for + began_at.elapsed());
        }
    }

    fn take_in(&self, index: usize, bytes: &[u8], holder: &Peer) {
        let Assembly { content, pieces, .. } = &mut *self.assembly.lock();
        let Piece { range, came_from: came_from @ None, .. } = &mut pieces[index] else { return };
        if content.is_empty() {
            *content = vec![0; self.id.bytes as usize];
        }
        content[range.start as usize..range.end as usize].copy_from_slice(bytes);
        *came_from = Some(holder.clone());
    }

    /// The file, if all its pieces are there and right.
    async fn checked(&self, client: &FileClient) -> Option<File> {
        let mut file = self.file.lock().await;
        if file.is_some() {
            return file.clone();
        }
        let (content, senders) = {
            let Assembly { content, pieces, .. } = &mut *self.assembly.lock();
            let senders = pieces.iter().map(|it| it.came_from.clone()).collect::<Option<BTreeSet<_>>>()?;
            (Bytes::from(std::mem::take(content)), senders)
        };
        *file = File::checked_in_pieces(&self.id, content.clone()).await;
        if file.is_none() {
            // The check also makes a holder mark its copy, so that the repairer replaces it.
            let check =
                async |holder: &Peer| client.check(holder, &self.id).await.err().map(|_| holder.clone());
            let damaged =
                BTreeSet::from_iter(join_all(senders.iter().map(check)).await.into_iter().flatten());
            let mut assembly = self.assembly.lock();
            assembly.damaged_holders.extend(if damaged.is_empty() { senders } else { damaged });
            let Assembly { pieces, damaged_holders, .. } = &mut *assembly;
            pieces.iter_mut().for_each(|it| drop(it.came_from.take_if(|it| damaged_holders.contains(it))));
            assembly.content = content.into();
        }
        file.clone()
    }
}
