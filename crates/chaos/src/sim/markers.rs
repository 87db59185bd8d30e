//! Listens to the runtime's `tracing` events: phase markers fire triggers, and all else can be printed.

use std::fmt::{self, Write};
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

use super::process::running;
use super::world::{Death, World};
use crate::nemesis::{Disruption, Layout, Node, Phase, Trigger};

/// What passes between the markers and the cluster.
#[derive(Default)]
pub struct Aim {
    /// The trigger that waits.
    pub trigger: Option<Trigger>,
    /// The disruption that is due.
    pub fired: Option<(Node, Disruption)>,
    entered: bool,
}

impl Aim {
    /// Whether a phase has been entered since the last call.
    pub fn take_entered(&mut self) -> bool {
        mem::take(&mut self.entered)
    }
}

/// Watches the phase markers.
pub struct Markers(pub Arc<Mutex<Aim>>);

impl<S: Subscriber> Layer<S> for Markers {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut phase = None;
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            if field.name() == "phase" {
                phase = Phase::parse(format!("{value:?}").trim_matches('"'));
            }
        });
        let (Some(phase), Some(life)) = (phase, running()) else { return };
        let aim = &mut *self.0.lock();
        aim.entered = true;
        let Some((victim, disruption)) = Trigger::fires(&mut aim.trigger, life.node, phase) else { return };
        aim.fired = Some((victim, disruption));
        // Either this very instant, or once the process has done all that it can without waiting.
        if victim == life.node && disruption != Disruption::Freeze && life.world.roll(|rng| rng.one_in(2)) {
            life.end(Death::from(disruption));
        }
    }
}

/// Prints each event with the simulated time and the process.
pub struct Printer(pub World, pub Layout);

impl<S: Subscriber> Layer<S> for Printer {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let who = running().map_or("--".to_owned(), |life| self.1.name(life.node));
        let mut line = format!("{:8.3} {who}", self.0.now_s());
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| {
            let _ = match field.name() {
                "message" => write!(line, " {value:?}"),
                name => write!(line, " {name}={value:?}"),
            };
        });
        eprintln!("{line}");
    }
}
