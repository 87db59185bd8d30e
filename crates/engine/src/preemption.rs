//! Lets a short task that other hosts wait for run in the middle of a long one, on the same thread.
//!
//! A dense stage can take a second, and a routing round a millisecond. An engine that never calls
//! [`preemption_point`] is only slower. No result depends on what runs there.

use std::cell::OnceCell;

thread_local!(static HANDLER: OnceCell<Box<dyn Fn()>> = const { OnceCell::new() });

/// From now on, `handler` runs at the calling thread's preemption points, even at those inside itself. A thread keeps
/// its first handler.
pub fn set_preemption_handler(handler: impl Fn() + 'static) {
    HANDLER.with(|slot| drop(slot.set(Box::new(handler))));
}

/// Call it every few milliseconds in a dense stage, with no lock held. The engine may be called again from here.
pub fn preemption_point() {
    HANDLER.with(|slot| slot.get().map(|handler| handler()));
}
