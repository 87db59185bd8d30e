//! A value that the waves of a step hold one after another, in order.
//!
//! It is how canonical order survives concurrency: whichever wave is ready first, a later one sees the value
//! only as every earlier one left it.

use std::ops::{Deref, DerefMut};

use tokio::sync::{Mutex, MutexGuard, watch};

pub(super) struct Baton<T> {
    value: Mutex<T>,
    /// How many waves have passed it on.
    passed: watch::Sender<usize>,
}

/// The baton in one wave's hand. Dropping it passes it on.
pub(super) struct Held<'a, T> {
    value: MutexGuard<'a, T>,
    passed: &'a watch::Sender<usize>,
}

impl<T> Baton<T> {
    pub fn new(value: T) -> Self {
        Self { value: Mutex::new(value), passed: watch::Sender::new(0) }
    }

    /// Waits until `wave` waves have had it. A number past the last wave sees the final value, any number of times.
    pub async fn take(&self, wave: usize) -> Held<'_, T> {
        let reached = self.passed.subscribe().wait_for(|&passed| passed >= wave).await.is_ok();
        assert!(reached, "the sender lives as long as the baton");
        Held { value: self.value.lock().await, passed: &self.passed }
    }

    pub fn into_inner(self) -> T {
        self.value.into_inner()
    }
}

impl<T> Deref for Held<'_, T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T> DerefMut for Held<'_, T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.value
    }
}

impl<T> Drop for Held<'_, T> {
    fn drop(&mut self) {
        self.passed.send_modify(|passed| *passed += 1);
    }
}
