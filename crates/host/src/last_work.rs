//! What a host remembers of its latest generation, so that its next leader can adopt it.
//!
//! Invariants:
//! - A leader gets a generation's reports only once it has started or adopted that generation.
//! - A finding is kept until a leader has noted it, whatever becomes of its generation and of the job's process.
//! - A prepared step is kept until its commit is acknowledged, so an adoption repeats it exactly if rank 0 still waits.

use std::collections::VecDeque;

use tokio::time::Instant;
use trimtab_protocol::{Assignment, Fault, GenerationId, LastRank, Order, Report, Running};

/// The leader holds back only the newest lines too.
const OUTPUTS_KEPT: usize = 64;
/// An earlier leader knows no [`Report::Found`].
const FINDINGS_PROTOCOL: u32 = 17;

#[derive(Default)]
pub(crate) struct LastWork {
    pub rank: Option<LastRank>,
    /// `None` once it was told to stop.
    current: Option<Current>,
    /// At most one of each generation.
    findings: Vec<(GenerationId, Fault)>,
    /// That of the connection to the present leader.
    protocol: u32,
}

struct Current {
    running: Running,
    /// Whether the present leader knows of it.
    is_led: bool,
    /// The latest time after which it finished a computation, or else when it began.
    worked_at: Instant,
    last_step: Option<u64>,
    prepared: Option<Report>,
    is_serving: bool,
    fault: Option<Fault>,
    outputs: VecDeque<Output>,
}

struct Output {
    lines: Vec<String>,
    step: u64,
    was_sent: bool,
}

impl LastWork {
    pub fn running(&self) -> Option<&Running> {
        Some(&self.current.as_ref()?.running)
    }

    pub fn worked_at(&self) -> Option<Instant> {
        Some(self.current.as_ref()?.worked_at)
    }

    /// Whether a leader could still save some of its work.
    pub fn is_training(&self) -> bool {
        self.current.as_ref().is_some_and(|it| it.running.is_adoptable && it.fault.is_none())
    }

    pub fn begin(&mut self, assignment: &Assignment) {
        let (generation, rank) = (assignment.generation.clone(), assignment.rank);
        self.rank =
            Some(LastRank { generation, rank, owned_chunks: assignment.placement.owned_by(rank).collect() });
        self.current = Some(Current {
            running: assignment.running(),
            is_led: true,
            worked_at: Instant::now(),
            last_step: None,
            prepared: None,
            is_serving: false,
            fault: None,
            outputs: VecDeque::new(),
        });
    }

    pub fn end(&mut self) {
        self.current = None;
    }

    /// Returns the reports that a new leader gets at once.
    pub fn meet_leader(&mut self, protocol: u32) -> Vec<(GenerationId, Report)> {
        self.protocol = protocol;
        let findings = self.findings.iter().filter(|_| protocol >= FINDINGS_PROTOCOL);
        findings.map(|(id, fault)| (id.clone(), Report::Found(fault.clone()))).collect()
    }

    pub fn lose_leader(&mut self) {
        self.current.iter_mut().for_each(|current| current.is_led = false);
    }

    pub fn note_order(&mut self, order: &Order) {
        match order {
            Order::Start(assignment) => self.begin(assignment),
            Order::Stop(id) | Order::Interrupt(id) if self.of(id).is_some() => self.end(),
            Order::Noted(id) => self.findings.retain(|(found_in, _)| found_in != id),
            Order::Committed(id, _) => self.of(id).into_iter().for_each(|current| current.prepared = None),
            _ => {}
        }
    }

    /// Says whether the report is to be sent now.
    pub fn note_report(&mut self, id: &GenerationId, report: &Report) -> bool {
        if let Report::Found(fault) = report {
            let is_new = !self.findings.iter().any(|(found_in, _)| found_in == id);
            self.findings.extend(is_new.then(|| (id.clone(), fault.clone())));
            return is_new && self.protocol >= FINDINGS_PROTOCOL;
        }
        let Some(current) = self.of(id) else { return true };
        match report {
            Report::Prepared { .. } => current.prepared = Some(report.clone()),
            Report::LastStep(step) => current.last_step = Some(*step),
            Report::Serving => current.is_serving = true,
            Report::Failed(fault) => {
                let first = current.fault.get_or_insert_with(|| fault.clone());
                current.running.is_adoptable &= !matches!(first, Fault::Cut(_) | Fault::Closed(_));
            }
            Report::Output(lines, step) => {
                if current.outputs.len() == OUTPUTS_KEPT {
                    current.outputs.pop_front();
                }
                current.outputs.push_back(Output {
                    lines: lines.clone(),
                    step: *step,
                    was_sent: current.is_led,
                });
            }
            Report::Vitals(vitals) if vitals.compute.finished_calls > 0 => {
                let began_at = Instant::now().checked_sub(vitals.elapsed);
                current.worked_at = began_at.map_or(current.worked_at, |at| at.max(current.worked_at));
            }
            _ => {}
        }
        current.is_led
    }

    /// The reports to repeat for a leader that has `saved_step`, or `None` if the generation is not running.
    pub fn adopt(&mut self, id: &GenerationId, saved_step: u64) -> Option<Vec<Report>> {
        let Current { is_led, last_step, prepared, is_serving, fault, outputs, .. } = self.of(id)?;
        *is_led = true;
        outputs.retain(|output| !output.was_sent || output.step > saved_step);
        outputs.iter_mut().for_each(|output| output.was_sent = true);
        let mut reports = Vec::from_iter(outputs.iter().map(|it| Report::Output(it.lines.clone(), it.step)));
        reports.extend(last_step.map(Report::LastStep));
        // From this order the leader learns whether a step has had to wait for it.
        reports.extend(prepared.clone());
        reports.extend((*is_serving && fault.is_none()).then_some(Report::Serving));
        reports.extend(fault.clone().map(Report::Failed));
        Some(reports)
    }

    fn of(&mut self, id: &GenerationId) -> Option<&mut Current> {
        self.current.as_mut().filter(|current| current.running.generation == *id)
    }
}
