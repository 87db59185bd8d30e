//! A value that a forked process makes anew, as a worker of PyTorch's `DataLoader` must.
//!
//! A child has its parent's sockets, but none of its threads. It takes no lock here that such a thread could have held.

use std::process;
use std::sync::OnceLock;

pub(super) struct PerProcess<T> {
    pid: u32,
    value: T,
    /// Only a descendant sets this, in its own copy of the memory.
    of_child: OnceLock<Box<Self>>,
}

impl<T> PerProcess<T> {
    pub fn new(value: T) -> Self {
        Self { pid: process::id(), value, of_child: OnceLock::new() }
    }

    pub fn get(&self, make: impl Fn() -> T) -> &T {
        if self.pid == process::id() {
            return &self.value;
        }
        self.of_child.get_or_init(|| Box::new(Self::new(make()))).get(make)
    }
}
