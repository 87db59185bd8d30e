//! Does work whose size users choose on one thread for each user, so that decisions go on meanwhile.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, TryRecvError, channel};
use std::time::Duration;

use tokio::time::Instant;

/// The default has no threads, and does all work at once.
pub(crate) struct Workers<T> {
    wait: Option<Duration>,
    /// By user.
    busy: BTreeMap<String, Receiver<T>>,
    results: Vec<T>,
}

impl<T> Default for Workers<T> {
    fn default() -> Self {
        Self { wait: None, busy: BTreeMap::new(), results: Vec::new() }
    }
}

impl<T: Send + 'static> Workers<T> {
    /// [`Self::start`] takes no longer than `wait`.
    pub fn on_threads(wait: Duration) -> Self {
        Self { wait: Some(wait), ..Self::default() }
    }

    /// Begins to go through each user's batch. That of a user who is busy, or who gets no thread, is dropped.
    pub fn start<'a>(
        &mut self,
        batches: impl Iterator<Item = (&'a str, impl Iterator<Item = T> + Send + 'static)>,
    ) {
        let Some(wait) = self.wait else { return self.results.extend(batches.flat_map(|(_, batch)| batch)) };
        let idle = batches.filter(|(user, _)| !self.busy.contains_key(*user));
        let started = Vec::from_iter(idle.filter_map(|(user, mut batch)| {
            let (sender, receiver) = channel();
            let work = move || batch.try_for_each(|result| sender.send(result));
            std::thread::Builder::new().name("sizing".into()).spawn(work).ok()?;
            Some((user.to_owned(), receiver))
        }));
        let began = Instant::now();
        for (user, receiver) in started {
            while let Ok(result) = receiver.recv_timeout(wait.saturating_sub(began.elapsed())) {
                self.results.push(result);
            }
            self.busy.insert(user, receiver);
        }
    }

    /// What has been finished since the last call. It never waits.
    pub fn take_results(&mut self) -> Vec<T> {
        self.busy.retain(|_, receiver| {
            loop {
                match receiver.try_recv() {
                    Ok(result) => self.results.push(result),
                    Err(error) => break error == TryRecvError::Empty,
                }
            }
        });
        std::mem::take(&mut self.results)
    }
}
