//! The API's client: one method for each route.
//!
//! A parameter `id` is only ever taken as an id. A parameter `job` is what a user typed: an id, a name, or what
//! [`by_id`] gives.

pub(crate) mod transport;

use std::env;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use reqwest::{Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
pub use transport::{ClientConfig, ClientError};
use trimtab_model::weights::{ExportFile, ShardWriter};

use self::transport::{Call, Transport};
use crate::api::{
    Archived, Credentials, DeleteQuery, DropsPage, DropsQuery, EXPECTED_HASH_HEADER, EXPORTED_STEP_HEADER,
    Estimate, ExportQuery, FieldsPage, FieldsQuery, ForkRequest, HostStatus, JobReport, JobStatus, LogsPage,
    LogsQuery, NewLimits, NewSequencer, NewUser, OptionalTicket, PruneQuery, Pruned, QueueEntry,
    ROUNDED_BASE_HEADER, ReadmitQuery, ReroutedPage, Reservation, RestoreQuery, Role, SpeedsQuery, StepsPage,
    StepsQuery, Submission, Ticket, UserStatus, Verification, VerifyQuery, WAS_DELETED, by_id,
};
use crate::sweep::{Sweep, SweepRun, proposed_id_suffix};
use crate::token::{Token, random_hex};

/// Long enough for a new server to take the lead, or for a pool to be restarted.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The timeout of requests that are answered from memory and the metadata store. A frozen server delays a
/// client by this much.
const QUICK: Duration = Duration::from_secs(5);
/// For requests that read the hosts' disks.
const SLOW: Duration = Duration::from_secs(30);
const JOB_ID_BYTES: usize = 5;
const TICKET_BYTES: usize = 8;

type Answer<T> = Result<T, ClientError>;

/// What the server says about a file of an export.
pub struct Exported {
    /// The step that it is of.
    pub step: u64,
    /// See [`ROUNDED_BASE_HEADER`].
    pub rounded_base_weight: Option<String>,
    /// See [`EXPECTED_HASH_HEADER`].
    pub expected_hash: Option<String>,
}

impl Exported {
    fn of(headers: &reqwest::header::HeaderMap) -> Answer<Self> {
        let text = |name| headers.get(name).and_then(|it| it.to_str().ok()).map(str::to_owned);
        Ok(Self {
            step: serde_json::from_str(&text(EXPORTED_STEP_HEADER).unwrap_or_default())?,
            rounded_base_weight: text(ROUNDED_BASE_HEADER),
            expected_hash: text(EXPECTED_HASH_HEADER),
        })
    }
}

/// A client of a pool that retries through outages. It is cheap to clone.
#[derive(Clone)]
pub struct Client {
    transport: Transport,
}

impl Client {
    /// Checks the settings. Nothing is sent yet.
    pub fn new(config: ClientConfig) -> Answer<Self> {
        Ok(Self { transport: Transport::new(config, TIMEOUT)? })
    }

    /// Uses `TRIMTAB_URL` (one or more, with commas between), `TRIMTAB_TOKEN`, `TRIMTAB_CA` and `TRIMTAB_PLAIN_HTTP`.
    pub fn from_env() -> Answer<Self> {
        let required = |name| {
            env::var(name).ok().filter(|value| !value.is_empty()).ok_or_else(|| {
                ClientError::Settings(format!(
                    "{name} is not set; give the --dir of a local cluster, or set TRIMTAB_URL and TRIMTAB_TOKEN"
                ))
            })
        };
        Self::new(ClientConfig {
            urls: required("TRIMTAB_URL")?.split(',').map(str::to_owned).collect(),
            token: required("TRIMTAB_TOKEN")?.into(),
            authority: env::var_os("TRIMTAB_CA").filter(|path| !path.is_empty()).map(Into::into),
            sends_plain_http: env::var_os("TRIMTAB_PLAIN_HTTP").is_some_and(|value| value == "1"),
        })
    }

    /// The same client, giving up on an outage after `timeout`. Zero tries once.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        let mut client = self.clone();
        client.transport.timeout = timeout;
        client
    }

    /// Queues a job exactly once, even if the request has to be retried.
    pub async fn submit(&self, mut submission: Submission) -> Answer<JobStatus> {
        submission.id.get_or_insert_with(fresh_job_id);
        self.check_job("jobs", &submission, SpeedsQuery::default()).await
    }

    /// Queues a job that has `sweep.keys`, unless its sweep has it already. `known` are that sweep's jobs so far.
    pub async fn submit_to_sweep(&self, submission: Submission, known: &[SweepRun]) -> Answer<JobStatus> {
        let suffix = proposed_id_suffix(&submission);
        let id = known.iter().map(|run| run.job.id.clone()).find(|id| id.ends_with(&suffix));
        let id = id.unwrap_or_else(|| format!("{:.7}{suffix}", fresh_job_id()));
        self.submit(Submission { id: Some(id), ..submission }).await
    }

    /// Queues a fork of the job `id`, once, however often the request has to be sent.
    pub async fn fork(&self, id: &str, mut request: ForkRequest) -> Answer<JobStatus> {
        request.id.get_or_insert_with(fresh_job_id);
        self.long_task(&["jobs", &by_id(id), "fork"], |call| call.json(&request)).await
    }

    /// Checks a job as `submit` would, and says what it needs. Queues nothing.
    pub async fn estimate(&self, submission: &Submission, speeds: SpeedsQuery) -> Answer<Estimate> {
        self.check_job("estimates", submission, speeds).await
    }

    async fn check_job<T: DeserializeOwned>(
        &self,
        route: &str,
        submission: &Submission,
        speeds: SpeedsQuery,
    ) -> Answer<T> {
        // Reading a large model's weights takes the server minutes. A ticket that is not needed does no harm.
        let ticket = OptionalTicket {
            ticket: submission.job_file.contains("[init]").then(|| random_hex(TICKET_BYTES)),
        };
        let call = Call { method: Method::POST, path: &[route], timeout: SLOW };
        let fill_in = |request: RequestBuilder| request.query(&speeds).query(&ticket).json(submission);
        Ok(serde_json::from_slice(&self.transport.send(call, fill_in).await?)?)
    }

    /// Every job, oldest first.
    pub async fn queue(&self) -> Answer<Vec<QueueEntry>> {
        self.ask(Method::GET, &["jobs"], QUICK).await
    }

    /// One job, by id or by a name that only it has.
    pub async fn status(&self, job: &str) -> Answer<JobStatus> {
        self.ask(Method::GET, &["jobs", job], QUICK).await
    }

    /// A job's recent drops and balance, its copies, and warnings.
    pub async fn report(&self, id: &str) -> Answer<JobReport> {
        self.ask(Method::GET, &["jobs", &by_id(id), "report"], SLOW).await
    }

    /// A page of saved steps.
    pub async fn steps(&self, id: &str, query: StepsQuery) -> Answer<StepsPage> {
        self.page(&["jobs", &by_id(id), "steps"], &query).await
    }

    /// A page of some fields of saved steps. `names` has commas between them.
    pub async fn fields(&self, id: &str, query: StepsQuery, names: &str) -> Answer<FieldsPage> {
        let (path, names) = (&["jobs", &by_id(id), "fields"], FieldsQuery { names: names.to_owned() });
        let call = Call { method: Method::GET, path, timeout: SLOW };
        Ok(serde_json::from_slice(&self.transport.send(call, |it| it.query(&query).query(&names)).await?)?)
    }

    /// The newest lines of a job's log.
    pub async fn logs(&self, id: &str, query: LogsQuery) -> Answer<LogsPage> {
        self.page(&["jobs", &by_id(id), "logs"], &query).await
    }

    /// A page of dropped assignments.
    pub async fn drops(&self, id: &str, query: DropsQuery) -> Answer<DropsPage> {
        self.page(&["jobs", &by_id(id), "drops"], &query).await
    }

    /// A page of rerouted assignments.
    pub async fn rerouted(&self, id: &str, query: DropsQuery) -> Answer<ReroutedPage> {
        self.page(&["jobs", &by_id(id), "rerouted"], &query).await
    }

    /// Writes one file of an export to `path`.
    pub async fn export(
        &self,
        id: &str,
        file: ExportFile,
        query: ExportQuery,
        path: &Path,
    ) -> Answer<Exported> {
        let call =
            Call { method: Method::GET, path: &["jobs", &by_id(id), "export", file.name()], timeout: SLOW };
        let headers = self
            .transport
            .save(call, |request| request.query(&query), path, || file.is_whole_at(path))
            .await?;
        Exported::of(&headers)
    }

    /// Downloads the weights into `folder`, in shards of at most `shard_bytes_max` if there are more. The tensors in the file
    /// `untrained` join them.
    pub async fn export_weights(
        &self,
        id: &str,
        query: ExportQuery,
        folder: &Path,
        shard_bytes_max: u64,
        untrained: Option<&Path>,
    ) -> Answer<Exported> {
        let name = ExportFile::Weights.name();
        let call = Call { method: Method::GET, path: &["jobs", &by_id(id), "export", name], timeout: SLOW };
        let (path, create) = (folder.join(name), || ShardWriter::create(folder, shard_bytes_max, untrained));
        let saved = self.transport.save_in(
            call,
            |request| request.query(&query),
            &path,
            create,
            ShardWriter::is_whole,
        );
        let (headers, writer) = saved.await?;
        writer.finish().map_err(|error| ClientError::Unwritable { path, error })?;
        Exported::of(&headers)
    }

    /// Holds a job at its saved step, and frees its hosts.
    pub async fn pause(&self, job: &str) -> Answer<JobStatus> {
        self.ask(Method::POST, &["jobs", job, "pause"], QUICK).await
    }

    /// Queues a paused job again.
    pub async fn resume(&self, job: &str) -> Answer<JobStatus> {
        self.ask(Method::POST, &["jobs", job, "resume"], QUICK).await
    }

    /// Stops a job for good. Its saved steps remain.
    pub async fn cancel(&self, job: &str) -> Answer<JobStatus> {
        self.ask(Method::POST, &["jobs", job, "cancel"], QUICK).await
    }

    /// Gives a job so many hosts before any user's share. 0 ends its reservation.
    pub async fn reserve(&self, job: &str, hosts: usize) -> Answer<JobStatus> {
        self.put(&["jobs", job, "reservation"], &Reservation { hosts }).await
    }

    /// The jobs of a user's sweep, with their held-out losses.
    pub async fn sweep(&self, user: &str, name: &str) -> Answer<Sweep> {
        self.ask(Method::GET, &["sweeps", user, name], SLOW).await
    }

    /// Cancels those of them that have not ended, and lists those.
    pub async fn cancel_sweep(&self, user: &str, name: &str) -> Answer<Vec<JobStatus>> {
        self.ask(Method::POST, &["sweeps", user, name, "cancel"], SLOW).await
    }

    /// Deletes a job that has ended, and frees its space. This call has no timeout while the job is being archived.
    /// Returns whether its files stay until hosts that are away let it be archived.
    pub async fn delete(&self, id: &str, mut query: DeleteQuery) -> Answer<bool> {
        query.ticket = Some(random_hex(TICKET_BYTES));
        let is_listed = async {
            Ok(self.queue().await?.iter().any(|entry| match entry {
                QueueEntry::Confirmed(job) => job.id.as_str() == id,
                QueueEntry::Unconfirmed(job) => job.id.as_str() == id,
            }))
        };
        // A job that is deleted by force need not have had a status, so only the pool knows whether there was one.
        let existed = |message: &str| !query.force || message.ends_with(WAS_DELETED);
        Ok(self.remove(&["jobs", &by_id(id)], &query, existed, is_listed).await? == StatusCode::OK)
    }

    /// Verifies a job's files, history and newest step. This call has no timeout.
    pub async fn verify(&self, id: &str, query: VerifyQuery) -> Answer<Verification> {
        self.long_task(&["jobs", &by_id(id), "verify"], |call| call.query(&query)).await
    }

    /// Copies a job to the pool's archive now.
    pub async fn archive(&self, id: &str) -> Answer<Archived> {
        self.long_task(&["jobs", &by_id(id), "archive"], |call| call).await
    }

    /// Brings a job from the archive into the pool, under its own id or a new one.
    pub async fn restore(
        &self,
        archived: &str,
        query: &RestoreQuery,
        job: Option<&Submission>,
    ) -> Answer<JobStatus> {
        let fill_in = |call: RequestBuilder| job.into_iter().fold(call.query(query), RequestBuilder::json);
        self.long_task(&["archive", archived, "restore"], fill_in).await
    }

    /// Deletes from the pool's archive what later steps have superseded.
    pub async fn prune(&self, query: PruneQuery) -> Answer<Pruned> {
        self.long_task(&["archive", "prune"], |call| call.query(&query)).await
    }

    /// Every host that the pool knows.
    pub async fn hosts(&self) -> Answer<Vec<HostStatus>> {
        self.ask(Method::GET, &["hosts"], QUICK).await
    }

    /// Starts moving work and copies off a host, or with `false` takes the host back in.
    pub async fn drain(&self, host: &str, drain: bool) -> Answer<HostStatus> {
        self.ask(if drain { Method::PUT } else { Method::DELETE }, &["hosts", host, "drain"], QUICK).await
    }

    /// Succeeds if a server leads, even one that knows too little to answer anything else.
    pub async fn reach_leader(&self) -> Answer<()> {
        self.ask::<NewSequencer>(Method::GET, &["sequencer"], QUICK).await.map(drop)
    }

    /// Lets a quarantined host train again.
    pub async fn readmit(&self, host: &str) -> Answer<HostStatus> {
        // No later attempt may end a quarantine that has begun since the first.
        let findings = self.hosts().await?.iter().find(|known| known.id == host).map(|known| known.findings);
        let call = Call { method: Method::DELETE, path: &["hosts", host, "quarantine"], timeout: QUICK };
        let answer = self.transport.send(call, |request| request.query(&ReadmitQuery { findings })).await?;
        Ok(serde_json::from_slice(&answer)?)
    }

    /// Forgets a host that is gone for good.
    pub async fn forget_host(&self, host: &str) -> Answer<()> {
        let is_listed = || async { Answer::Ok(self.hosts().await?.iter().any(|known| known.id == host)) };
        let existed = is_listed().await?;
        self.remove(&["hosts", host], &(), |_| existed, is_listed()).await.map(drop)
    }

    /// Every user.
    pub async fn users(&self) -> Answer<Vec<UserStatus>> {
        self.ask(Method::GET, &["users"], QUICK).await
    }

    /// Adds a user, and gives the token.
    pub async fn add_user(&self, user: &str, role: Role) -> Answer<Credentials> {
        self.post(&["users"], &NewUser { user: user.into(), role, secret: Some(Token::fresh_secret()) }).await
    }

    /// Changes a user's weight or caps.
    pub async fn set_limits(&self, user: &str, limits: &NewLimits) -> Answer<UserStatus> {
        self.put(&["users", user, "limits"], limits).await
    }

    /// Revokes a user's token. The user's jobs go on.
    pub async fn revoke_user(&self, user: &str) -> Answer<()> {
        let is_listed = || async { Answer::Ok(self.users().await?.iter().any(|known| known.user == user)) };
        let existed = is_listed().await?;
        self.remove(&["users", user], &(), |_| existed, is_listed()).await.map(drop)
    }

    async fn page<T: DeserializeOwned>(&self, path: &[&str], query: &impl Serialize) -> Answer<T> {
        let call = Call { method: Method::GET, path, timeout: SLOW };
        Ok(serde_json::from_slice(&self.transport.send(call, |request| request.query(query)).await?)?)
    }

    async fn ask<T: DeserializeOwned>(&self, method: Method, path: &[&str], timeout: Duration) -> Answer<T> {
        Ok(serde_json::from_slice(
            &self.transport.send(Call { method, path, timeout }, |request| request).await?,
        )?)
    }

    async fn put<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Answer<T> {
        let call = Call { method: Method::PUT, path, timeout: QUICK };
        Ok(serde_json::from_slice(&self.transport.send(call, |request| request.json(body)).await?)?)
    }

    async fn post<T: DeserializeOwned>(&self, path: &[&str], body: &impl Serialize) -> Answer<T> {
        let call = Call { method: Method::POST, path, timeout: SLOW };
        Ok(serde_json::from_slice(&self.transport.send(call, |request| request.json(body)).await?)?)
    }

    /// Begins a task under a new ticket, and waits for its result.
    async fn long_task<T: DeserializeOwned>(
        &self,
        path: &[&str],
        fill_in: impl Fn(RequestBuilder) -> RequestBuilder,
    ) -> Answer<T> {
        let ticket = Ticket { ticket: random_hex(TICKET_BYTES) };
        let call = Call { method: Method::POST, path, timeout: SLOW };
        Ok(serde_json::from_slice(
            &self.transport.send(call, |request| fill_in(request.query(&ticket))).await?,
        )?)
    }

    /// If the thing `existed`, given the refusal's message, and a later try finds it gone, an earlier one whose answer was lost took effect.
    /// If it did not, the name is wrong, and an outage must not make that look like success. A 404 may also be a proxy's own,
    /// so it counts only if the pool then says that the thing `is_listed` no longer.
    async fn remove(
        &self,
        path: &[&str],
        query: &impl Serialize,
        existed: impl Fn(&str) -> bool,
        is_listed: impl Future<Output = Answer<bool>>,
    ) -> Answer<StatusCode> {
        let tries = AtomicU32::new(0);
        let count = |request: RequestBuilder| {
            tries.fetch_add(1, Ordering::Relaxed);
            request.query(query)
        };
        match self.transport.status(Call { method: Method::DELETE, path, timeout: SLOW }, count).await {
            Err(ClientError::Refused { status: 404, message })
                if existed(&message) && tries.load(Ordering::Relaxed) > 1 =>
            {
                if is_listed.await? {
                    Err(ClientError::Refused { status: 404, message })
                } else {
                    Ok(StatusCode::NO_CONTENT)
                }
            }
            answer => answer,
        }
    }
}

/// Random hexadecimal digits.
pub fn fresh_job_id() -> String {
    format!("j{}", random_hex(JOB_ID_BYTES))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    /// A client with 100 ms for an outage, of a server whose answer to each numbered attempt at an order has this status.
    async fn client(status: fn(u32) -> u16) -> Client {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let urls = vec![format!("http://{}", listener.local_addr().unwrap())];
        let attempts = Arc::new(AtomicU32::new(0));
        let answer = move |method: Method, uri: axum::http::Uri| async move {
            if uri.path() == "/v1/users" {
                return (StatusCode::OK, r#"[{"user": "ada", "role": "admin"}]"#);
            }
            if method.is_safe() {
                return (StatusCode::OK, r#"{"sequencer": "1-1"}"#);
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
            (StatusCode::from_u16(status(attempts.fetch_add(1, Ordering::Relaxed))).unwrap(), "")
        };
        tokio::spawn(async { axum::serve(listener, axum::Router::new().fallback(answer)).await });
        let config = ClientConfig {
            urls,
            token: crate::Token::from("secret".to_owned()),
            authority: None,
            sends_plain_http: true,
        };
        Client::new(config).unwrap().with_timeout(Duration::from_millis(100))
    }

    #[tokio::test]
    async fn a_404_after_a_lost_attempt_revokes_nobody_whom_the_pool_still_lists() {
        let client = client(|attempt| if attempt == 0 { 502 } else { 404 }).await.with_timeout(TIMEOUT);
        let revoked = client.revoke_user("ada").await;
        assert!(matches!(revoked, Err(ClientError::Refused { status: 404, .. })), "{revoked:?}");
    }

    /// N900. The refusal at the end only keeps a client that never gives up from hanging the test.
    #[tokio::test]
    async fn a_long_task_that_fails_each_time_it_is_begun_is_given_up() {
        let status = |attempt| if attempt < 200 { [202, 503][attempt as usize % 2] } else { 409 };
        let deleted = client(status).await.delete("j", DeleteQuery::default()).await;
        assert!(matches!(deleted, Err(ClientError::Unavailable { .. })), "{deleted:?}");
        let archived = client(status).await.archive("j").await.map(drop);
        assert!(matches!(archived, Err(ClientError::Unavailable { .. })), "{archived:?}");
    }

    #[tokio::test]
    async fn a_long_task_outlasts_the_timeout_and_a_few_changes_of_leader() {
        let status = |attempt| match attempt {
            60 | 120 | 180 | 240 => 503,
            300 => 204,
            _ => 202,
        };
        let client = client(status).await;
        client.delete("j", DeleteQuery::default()).await.unwrap();
    }
}
