//! Hedged reads: when a holder is late, the next one is asked as well, and the first good answer is taken.
//!
//! Invariants:
//! - A read fails only once every holder has failed. A late holder is never given up, since it may have the only copy.
//! - A holder that another has overtaken is asked last for a while, so a hung disk delays one read and not each.

use std::{collections::BTreeMap, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{FileError, Peer};
use crate::HostId;

/// A holder is late after this, plus a second for each megabyte. In a recovery many hosts read from the same few, and
/// asking sooner would send large chunks twice.
const LATE_AFTER: Duration = Duration::from_secs(2);
const ASKED_LAST_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Hedging {
    overtaken_at: Mutex<BTreeMap<HostId, Instant>>,
}

impl Hedging {
    /// Reads `bytes` from the first of `holders` that answers well.
    pub async fn first_good<'a, T, Read: Future<Output = Result<T, FileError>>>(
        &self,
        holders: &'a [Peer],
        bytes: u64,
        read: impl Fn(&'a Peer) -> Read,
    ) -> Result<T, FileError> {
        let late_after = LATE_AFTER + Duration::from_micros(bytes);
        let (mut unasked, mut failure) = (self.in_order(holders).into_iter(), FileError::NoCopy);
        let (mut reads, mut awaited) = (FuturesUnordered::new(), Vec::new());
        loop {
            if let Some(peer) = unasked.next() {
                let answer = read(peer);
                reads.push(async move { (peer, answer.await) });
                awaited.push(peer);
            }
            let (peer, answer) = tokio::select! {
                biased;
                answered = reads.next() => match answered {
                    Some(answered) => answered,
                    None => return Err(failure),
                },
                () = sleep(late_after), if unasked.len() > 0 => continue,
            };
            match answer {
                Ok(value) => {
                    let overtaken = awaited.into_iter().take_while(|earlier| earlier.id != peer.id);
                    self.overtaken_at.lock().extend(overtaken.map(|late| (late.id.clone(), Instant::now())));
                    return Ok(value);
                }
                // An unreachable holder may still have the data, so that error is the more useful one to report.
                Err(_) if matches!(failure, FileError::Unreachable(..)) => {}
                Err(error) => failure = error,
            }
            awaited.retain(|other| other.id != peer.id);
        }
    }

    fn in_order<'a>(&self, holders: &'a [Peer]) -> Vec<&'a Peer> {
        let (mut overtaken_at, mut holders) = (self.overtaken_at.lock(), Vec::from_iter(holders));
        overtaken_at.retain(|_, at| at.elapsed() < ASKED_LAST_FOR);
        holders.sort_by_key(|peer| overtaken_at.contains_key(&peer.id));
        holders
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::BlobStoreError;

    /// Each holder is a name, the seconds that it takes, and whether it has the file. Returns who answered, and when.
    async fn read(hedging: &Hedging, holders: &[(&str, u64, bool)]) -> (Option<String>, u64) {
        let peer = |(name, ..): &(&str, _, _)| Peer { id: name.parse().unwrap(), address: "".into() };
        let (peers, began) = (Vec::from_iter(holders.iter().map(peer)), Instant::now());
        let answer = async |asked: &Peer| {
            let (name, seconds, has_it) = holders[peers.iter().position(|peer| peer == asked).unwrap()];
            sleep(Duration::from_secs(seconds)).await;
            has_it
                .then(|| name.to_owned())
                .ok_or(FileError::Refused(asked.id.clone(), BlobStoreError::Absent))
        };
        (hedging.first_good(&peers, 0, answer).await.ok(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn a_hung_holder_delays_one_read_by_seconds_and_is_preferred_again_later() {
        let (hedging, hung) = (Hedging::default(), [("a", 20, false), ("b", 0, true)]);
        assert_eq!(read(&hedging, &hung).await, (Some("b".into()), 2));
        assert_eq!(read(&hedging, &hung).await, (Some("b".into()), 0));
        sleep(ASKED_LAST_FOR).await;
        assert_eq!(read(&hedging, &[("a", 1, true), ("b", 0, true)]).await, (Some("a".into()), 1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_holder_of_the_only_copy_is_awaited() {
        let hedging = Hedging::default();
        assert_eq!(read(&hedging, &[("a", 15, true), ("b", 0, false)]).await, (Some("a".into()), 15));
        assert_eq!(read(&hedging, &[("a", 15, false), ("b", 0, false)]).await, (None, 15));
        assert_eq!(read(&hedging, &[]).await, (None, 0));
    }
}
