//! The `/metrics` route, in Prometheus's text format.
//!
//! Each scrape is computed from the leader's current view, so it shows only saved steps and nothing of
//! deleted jobs. There are no series for single experts or hosts, and a job has series only while it has
//! hosts or is in trouble. The number of series therefore stays small for any size of pool and queue.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use prometheus::{GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use strum::VariantArray;
use trimtab_coordinator::{HostView, JobView};

use super::Server;
use super::error::ApiError;
use crate::api::{HostState, JobState, StepRecord, User};

const JOB_LABELS: [&str; 3] = ["id", "name", "user"];

/// A name, its help text, and how to read it.
type Figure<Of> = (&'static str, &'static str, fn(&Of) -> Option<f64>);

const OF_A_JOB: [Figure<JobView>; 7] = [
    ("job_saved_step", "The newest saved step.", |job| Some(job.saved_step as f64)),
    ("job_last_step", "The step at which the job is done.", |job| Some(job.submission.job.spec.steps as f64)),
    ("job_hosts", "Hosts that the job has.", |job| Some(job.hosts.len() as f64)),
    ("job_generation", "Rises with every start, recovery and resize.", |job| Some(job.generation as f64)),
    ("job_copies_wanted", "Copies that each saved file should have.", |job| {
        Some(job.copies.as_ref()?.wanted as f64)
    }),
    ("job_copies_fewest", "Copies of the worst-off saved file.", |job| {
        Some(job.copies.as_ref()?.fewest as f64)
    }),
    ("job_files_short_of_copies", "Saved files with too few copies.", |job| {
        Some(job.copies.as_ref()?.files_short as f64)
    }),
];

const OF_THE_NEWEST_STEP: [Figure<StepRecord>; 10] = [
    ("job_saved_timestamp_seconds", "When the newest step was saved.", |step| Some(step.saved_at)),
    ("job_step_tokens", "Tokens in a step.", |step| Some(step.tokens as f64)),
    ("job_loss", "Training loss of the newest saved step, in nats.", |step| Some(step.loss)),
    ("job_loss_spiking", "1 while that loss is far above the usual.", |step| {
        Some(step.spike.is_some_and(|spike| spike.last_step.is_none()).into())
    }),
    ("job_loss_spike_step", "The first step of the latest spike, or 0.", |step| {
        Some(step.spike.map_or(0.0, |spike| spike.first_step as f64))
    }),
    ("job_gradient_norm", "Its gradient's norm, before clipping.", |step| Some(step.gradient_norm)),
    ("job_dropped_ratio", "The share of its assignments that were dropped.", |step| {
        Some(step.dropped_share())
    }),
    ("job_rerouted_ratio", "The share that went to another expert, because theirs was full.", |step| {
        Some(step.rerouted_share())
    }),
    ("job_busiest_host_ratio", "Its busiest host's load over the mean.", |step| Some(step.busiest_host())),
    ("job_hottest_expert_ratio", "Its hottest expert's demand over its share.", |step| {
        Some(step.hottest_expert())
    }),
];

/// Give Prometheus the pool's figures, and those of the jobs that the caller may read
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "text/plain")))]
pub(super) async fn metrics(
    State(server): State<Server>,
    caller: User,
) -> Result<impl IntoResponse, ApiError> {
    let leader = server.leader()?;
    let (mut jobs, scrape) = (leader.jobs(), Scrape::default());
    jobs.iter_mut().for_each(|job| job.copies = leader.copies(&job.id));
    let is_shown = |job: &&JobView| {
        let is_active = matches!(job.state, JobState::Running | JobState::Stalled);
        let lacks_copies = job.copies.as_ref().is_some_and(|copies| copies.files_short > 0);
        (is_active || lacks_copies) && job.is_current && caller.must_own(&job.submission.user).is_ok()
    };
    let text = scrape
        .add_pool(&jobs, &leader.hosts())
        .and_then(|()| scrape.add_jobs(&Vec::from_iter(jobs.iter().filter(is_shown))))
        .and_then(|()| TextEncoder.encode_to_string(&scrape.0.gather()))
        .map_err(ApiError::internal)?;
    Ok(([(header::CONTENT_TYPE, TEXT_FORMAT)], text))
}

#[derive(Default)]
struct Scrape(Registry);

impl Scrape {
    fn add_pool(&self, jobs: &[JobView], hosts: &[HostView]) -> prometheus::Result<()> {
        let count = self.gauge("jobs", "Jobs in each state.", &["state"])?;
        for state in JobState::VARIANTS {
            count
                .with_label_values(&[state.to_string()])
                .set(jobs.iter().filter(|job| job.state == *state).count() as f64);
        }
        let count = self.gauge("hosts", "Hosts in each state.", &["state"])?;
        for state in HostState::VARIANTS {
            count
                .with_label_values(&[state.to_string()])
                .set(hosts.iter().filter(|host| host.state == *state).count() as f64);
        }
        let stored_bytes: u64 = hosts.iter().map(|host| host.stored_bytes).sum();
        self.single("stored_bytes", "Saved files on all hosts, copies included.", stored_bytes as f64)?;
        hosts.iter().filter_map(|host| host.free_bytes).min().map_or(Ok(()), |free_bytes| {
            self.single(
                "fullest_disk_free_bytes",
                "Free space on the host that has least.",
                free_bytes as f64,
            )
        })
    }

    fn add_jobs(&self, jobs: &[&JobView]) -> prometheus::Result<()> {
        for (name, help, read) in OF_A_JOB {
            self.per_job(name, help, jobs, read)?;
        }
        for (name, help, read) in OF_THE_NEWEST_STEP {
            self.per_job(name, help, jobs, |job| read(job.latest.as_ref()?))?;
        }
        let labels_and = |extra| [&JOB_LABELS[..], &[extra]].concat();
        let state = self.gauge("job_state", "1 for the state that the job is in.", &labels_and("state"))?;
        let work =
            self.gauge("job_step_seconds", "Where the newest step's time went.", &labels_and("work"))?;
        let labels = [&JOB_LABELS[..], &["waits_for", "host"]].concat();
        let overdue = self.gauge("job_overdue", "1 while the job's step is past its deadline.", &labels)?;
        for job in jobs {
            let [id, name, user] = labels_of(job);
            if let Some(stall) = &job.stall {
                let host = stall.host.as_ref().map_or("", |host| host.as_str());
                overdue.with_label_values(&[id, name, user, stall.waits_for, host]).set(1.0);
            }
            state.with_label_values(&[id, name, user, &job.state.to_string()]).set(1.0);
            for (kind, seconds) in job.latest.iter().flat_map(|step| step.seconds.parts()) {
                work.with_label_values(&[id, name, user, kind]).set(seconds);
            }
        }
        Ok(())
    }

    fn per_job(
        &self,
        name: &str,
        help: &str,
        jobs: &[&JobView],
        read: impl Fn(&JobView) -> Option<f64>,
    ) -> prometheus::Result<()> {
        let gauge = self.gauge(name, help, &JOB_LABELS)?;
        for (job, value) in jobs.iter().filter_map(|job| Some((job, read(job)?))) {
            gauge.with_label_values(&labels_of(job)).set(value);
        }
        Ok(())
    }

    fn single(&self, name: &str, help: &str, value: f64) -> prometheus::Result<()> {
        self.gauge(name, help, &[]).map(|gauge| gauge.with_label_values::<&str>(&[]).set(value))
    }

    fn gauge(&self, name: &str, help: &str, labels: &[&str]) -> prometheus::Result<GaugeVec> {
        let gauge = GaugeVec::new(Opts::new(name, help).namespace("trimtab"), labels)?;
        self.0.register(Box::new(gauge.clone()))?;
        Ok(gauge)
    }
}

fn labels_of(job: &JobView) -> [&str; 3] {
    [&job.shown_id, &job.submission.job.spec.name, &job.submission.user]
}
