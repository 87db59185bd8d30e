//! Listens to the runtime's `tracing` events: phase markers fire triggers, and all else can be printed.

use std::collections::BTreeMap;
use std::fmt::{self, Write};
use std::mem;
use std::sync::Arc;

use parking_lot::Mutex;
use tracing::field::Field;
use tracing::{Event, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

use super::process::running;
use super::world::{Death, Life, World};
use crate::nemesis::{Disruption, Layout, Node, Phase, Trigger};

/// What passes between the markers and the cluster.
#[derive(Default)]
pub struct Aim {
    /// The trigger that waits.
    pub trigger: Option<Trigger>,
    /// The disruption that is due.
    pub fired: Option<(Node, Disruption)>,
    entered: bool,
    /// Whether the stages are those of deliveries, and not of hand-overs.
    pub is_at_deliveries: bool,
    /// How many stages the hosts have passed.
    pub stages: usize,
    /// The disruption that waits until that count is passed.
    pub at_stage: Option<(usize, Node, Disruption)>,
    pub waste: Waste,
    /// The hosts that have been told that they may leave.
    pub let_go: Vec<Node>,
    pub newest_step_begun: u64,
    /// The phases that each host has entered since rank 0 last began a step.
    pub phases: BTreeMap<Node, Vec<Phase>>,
    pub survivals: Survivals,
    /// How often a pass has waited for the memory of the last step's share.
    pub memory_waits: usize,
    /// For each host of whole layers, the fewest replicas that any of its layers had when its last pass began.
    pub fewest_replicas: BTreeMap<Node, usize>,
    /// When any host last began such a pass.
    pub pass_began_ms: u64,
}

/// Work that a job would not have done without faults. It means nothing if there are several jobs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waste {
    /// The generations that have loaded a saved step.
    pub restarts: usize,
    /// How often a step was begun that had been begun before.
    pub repeated_steps: usize,
}

/// How often steps on whole layers have outlived their generations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Survivals {
    /// Passes were finished from complete shares.
    pub finished: usize,
    /// Passes ran again for only what the shares lacked.
    pub completed: usize,
}

impl Aim {
    /// Whether a phase has been entered since the last call.
    pub fn take_entered(&mut self) -> bool {
        mem::take(&mut self.entered)
    }

    fn fire(&mut self, running: &Life, victim: Node, disruption: Disruption) {
        self.fired = Some((victim, disruption));
        // Either this very instant, or once the process has done all that it can without waiting.
        if victim == running.node
            && disruption != Disruption::Freeze
            && running.world.roll(|rng| rng.one_in(2))
        {
            running.end(Death::from(disruption));
        }
    }
}

/// Watches the phase markers.
pub struct Markers(pub Arc<Mutex<Aim>>);

impl<S: Subscriber> Layer<S> for Markers {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let (mut phase, mut step_begun, mut is_rank_0, mut is_stage) = (None, None, false, false);
        let mut has_all_shares = None;
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| match field.name() {
            "has_all_shares" => has_all_shares = format!("{value:?}").parse::<bool>().ok(),
            "phase" => phase = Phase::parse(format!("{value:?}").trim_matches('"')),
            "begins" => step_begun = format!("{value:?}").parse::<u64>().ok(),
            "rank" => is_rank_0 = format!("{value:?}") == "0",
            "fewest_replicas" => {
                let count = format!("{value:?}").parse::<usize>().ok();
                if let Some((life, count)) = running().zip(count) {
                    let aim = &mut *self.0.lock();
                    aim.fewest_replicas.insert(life.node, count);
                    aim.pass_began_ms = life.world.now_ms();
                }
            }
            "waits_for_memory_in" => self.0.lock().memory_waits += 1,
            "stage" => is_stage = true,
            "may_leave" => self.0.lock().let_go.extend(running().map(|life| life.node)),
            _ => {}
        });
        let Some(life) = running() else { return };
        let aim = &mut *self.0.lock();
        aim.waste.restarts += usize::from(is_rank_0 && phase == Some(Phase::Recover));
        aim.survivals.finished += usize::from(is_rank_0 && has_all_shares == Some(true));
        aim.survivals.completed += usize::from(is_rank_0 && has_all_shares == Some(false));
        if let Some(step) = step_begun.filter(|_| is_rank_0) {
            aim.waste.repeated_steps += usize::from(step <= aim.newest_step_begun);
            aim.newest_step_begun = step.max(aim.newest_step_begun);
            aim.phases.clear();
        }
        aim.stages +=
            usize::from(is_stage && aim.is_at_deliveries == (event.metadata().target() == "delivery"));
        if let Some((_, victim, disruption)) = aim.at_stage.take_if(|(stage, ..)| *stage < aim.stages) {
            return aim.fire(&life, victim, disruption);
        }
        let Some(phase) = phase else { return };
        aim.entered = true;
        aim.phases.entry(life.node).or_default().push(phase);
        if let Some((victim, disruption)) = Trigger::fires(&mut aim.trigger, life.node, phase) {
            aim.fire(&life, victim, disruption);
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
