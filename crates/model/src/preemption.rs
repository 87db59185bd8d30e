//! Lets a short task that other hosts wait for run in the middle of a long one, on the same thread.
//!
//! A dense stage can take a second, and a routing round a millisecond. An engine that never calls
//! [`preemption_point`] is only slower. No result depends on what runs there.

use std::cell::Cell;

type Handler = Box<dyn Fn()>;

thread_local!(static HANDLER: Cell<Option<Handler>> = const { Cell::new(None) });

/// From now on, `handler` runs at the calling thread's preemption points, except at those inside itself.
pub fn set_preemption_handler(handler: impl Fn() + 'static) {
    HANDLER.set(Some(Box::new(handler)));
}

/// Call it every few milliseconds in a dense stage, with no lock held. The engine may be called again from here.
pub fn preemption_point() {
    if let Some(handler) = HANDLER.take() {
        handler();
        HANDLER.set(Some(handler));
    }
}
