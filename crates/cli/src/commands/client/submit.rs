//! `trimtab submit`, and the job file arguments that `trimtab run` shares.

use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use trimtab_engine_torch::sandbox::{Contents, Environment, Isolation, Limits, Sandbox, SandboxError};
use trimtab_job::JobSpec;
use trimtab_launcher::cluster::{Folder, Layout, NamedPython};
use trimtab_launcher::failure::{BadInput, Failure, Outcome};
use trimtab_model::torch::{Asked, Code, STOCK_CODE, TorchJob};
use trimtab_pool::api::{JobStatus, Submission};

use super::follow::until_done;
use super::{ClientError, ID_PREFIX, Pool, note_if_stopped};
use crate::commands::dry_run::DryRun;
use crate::hub::{CACHE_VARIABLE, HubName};
use crate::output::Output;
use crate::process::memory;
use crate::session::Session;

/// A job file, and changes to it.
#[derive(Clone, Default, clap::Args)]
pub struct JobFile {
    /// The job file; docs/reference/job-file.md lists its keys
    #[arg(value_name = "JOB.toml")]
    pub path: PathBuf,
    /// How many hosts to train on, in place of the job's `hosts`
    #[arg(long, value_name = "N")]
    pub hosts: Option<usize>,
    /// Set a key of the job file, as in model.experts=512
    #[arg(long = "set", value_name = "KEY=VALUE")]
    sets: Vec<String>,
    /// For the Python package: a table in `model.args` had keys that were not strings
    #[arg(long, hide = true)]
    other_keys: bool,
    /// Whether its own model may be built here without a sandbox.
    #[arg(skip)]
    pub may_run_unconfined: bool,
    /// A pipe cannot be read twice.
    #[arg(skip)]
    text: OnceLock<String>,
    /// The override of an `init.path` that has been fetched from the hub.
    #[arg(skip)]
    fetched: OnceLock<String>,
    /// The overrides that stand in for a folder at `init.path` which is gone.
    #[arg(skip)]
    of_lost_folder: OnceLock<Vec<String>>,
    /// The `init.path` of the job that this one goes on with.
    #[arg(skip)]
    begun_from: OnceLock<PathBuf>,
}

impl JobFile {
    /// Also returns the code that `model.code` names. Its model is built with the one of `pythons` that the job names,
    /// or else with `python3`. The trial of a job that `is_admitted` leaves out the checks that earlier versions lacked.
    pub fn read(&self, pythons: &[NamedPython], is_admitted: bool) -> Outcome<(JobSpec, Option<Code>)> {
        let (mut spec, code, asked) = self.read_unprobed(false)?;
        if let Some(code) = &code {
            self.probe_own_model(&mut spec, code, pythons, Asked { is_admitted, ..asked })?;
        }
        Ok((spec, code))
    }

    /// The job's name, if it has a model of its own.
    pub fn name_of_own_model(&self) -> Option<String> {
        let (spec, code, _) = self.read_unprobed(false).ok()?;
        code.map(|_| spec.name)
    }

    /// The same file, with further settings.
    pub(super) fn with(&self, sets: Vec<String>) -> Self {
        Self { sets: [self.sets.clone(), sets].concat(), ..self.clone() }
    }

    /// What queues it as a new job.
    pub(super) fn submission(&self) -> Outcome<Submission> {
        let (spec, code) = self.read(&[], false)?;
        self.to_submission(None, spec, code)
    }

    pub(super) fn text(&self) -> Outcome<&String> {
        match self.text.get() {
            Some(text) => Ok(text),
            None => JobSpec::read_text(&self.path).map(|text| self.text.get_or_init(|| text)).bad_input(),
        }
    }

    pub(super) fn parse(&self) -> Outcome<JobSpec> {
        JobSpec::parse_file(&self.path, self.text()?, &self.overrides()).bad_input()
    }

    fn overrides(&self) -> Vec<String> {
        let hosts = self.hosts.map(|hosts| format!("hosts={hosts}"));
        let of_folder = self.of_lost_folder.get().into_iter().flatten().chain(self.fetched.get());
        self.sets.iter().chain(&hosts).chain(of_folder).cloned().collect()
    }

    pub fn name(&self) -> Outcome<String> {
        JobSpec::name_in(self.text()?, &self.overrides()).bad_input()
    }

    /// Lets the file go on with the `earlier` job, although the folder from which that began may be gone.
    pub fn go_on_with(&self, earlier: &JobSpec) -> Outcome {
        let settings = earlier.settings_for_a_lost_folder_in(&self.path, self.text()?, &self.overrides());
        self.of_lost_folder.get_or_init(|| settings.unwrap_or_default());
        self.note_folder_of(earlier);
        Ok(())
    }

    fn note_folder_of(&self, earlier: &JobSpec) {
        if let Some(init) = &earlier.init {
            self.begun_from.get_or_init(|| init.path.clone());
        }
    }

    /// The job's `init.path`, if that is no folder here and could be a model's name on the hub.
    pub fn hub_name(&self) -> Outcome<Option<HubName>> {
        Ok(self.init_path()?.and_then(|path| HubName::of(&path)))
    }

    /// Whether `failure` may come from an outage of S3 that has ended. The job was then read without its `config.json`.
    pub fn may_have_missed_its_model(&self, failure: &Failure) -> bool {
        let (Failure::BadInput(error) | Failure::Other(error)) = failure;
        error.to_string().contains("`init.path` holds a ")
            && self.init_path().ok().flatten().is_some_and(|path| trimtab_data::is_s3(&path))
    }

    fn init_path(&self) -> Outcome<Option<PathBuf>> {
        JobSpec::init_path_of_file(&self.path, self.text()?, &self.overrides()).bad_input()
    }

    /// Makes the `attempt` again with the hub's model, if it has failed for lack of a folder at `init.path`. A relative
    /// path may be a folder that only the pool has, and that comes first.
    pub(super) async fn or_from_the_hub<T>(
        &self,
        output: Output,
        mut attempt: impl AsyncFnMut() -> Outcome<T>,
    ) -> Outcome<T> {
        let outcome = match attempt().await {
            Err(failure) if self.may_have_missed_its_model(&failure) => attempt().await,
            outcome => outcome,
        };
        let Err(Failure::BadInput(error) | Failure::Other(error)) = &outcome else { return outcome };
        let Ok(Some(name)) = self.hub_name() else { return outcome };
        let complaint = error.to_string();
        let says = |words| complaint.contains("init.path") && complaint.contains(words);
        let has_roots = says("is not a folder under");
        // Which keys a job may have depends on its model.
        let may_lack_its_model = || self.parse().is_err() && name.fetch().is_ok();
        if !(has_roots || says("cannot be read") || says("this machine can read") || may_lack_its_model()) {
            return outcome;
        } else if has_roots && std::env::var_os(CACHE_VARIABLE).is_none() {
            return Err(Failure::bad_input(format!(
                "{complaint}. To fetch a model of that name from the hub, set {CACHE_VARIABLE} to a folder there"
            )));
        }
        self.fetch(&name, output)?;
        attempt().await
    }

    /// Fetches that model, and has the job start from it.
    pub fn fetch(&self, name: &HubName, output: Output) -> Outcome {
        let start_from =
            |folder: &str| self.fetched.get_or_init(|| format!("init.path={}", toml::Value::from(folder)));
        let snapshot = match (name.fetch(), self.begun_from.get()) {
            // A job that has begun needs none of the files that a later release has come to fetch.
            (Err(_), Some(folder)) if name.is_pinned_to(folder) => {
                start_from(&folder.to_string_lossy());
                return Ok(());
            }
            (fetched, _) => fetched?,
        };
        let folder = snapshot.folder.display().to_string();
        start_from(&folder);
        // A model that cannot be trained is refused before its weights are fetched.
        self.parse()?;
        output.note(format_args!("`init.path` names a model on the hub, which is kept in {folder}"));
        snapshot.fetch_weights()
    }

    /// Builds the model in `model.code` here, so that no server has to run it, and mistakes show at once.
    fn probe_own_model(
        &self,
        spec: &mut JobSpec,
        code: &Code,
        pythons: &[NamedPython],
        asked: Asked,
    ) -> Outcome {
        let contents = Contents { code: code.clone(), support: trimtab_engine_torch::support_files() };
        let vocab = match spec.model.vocab {
            Some(vocab) => vocab,
            None => {
                trimtab_data::Dataset::open(&spec.data.path).map(|data| data.vocab()).map_err(|error| {
                    Failure::bad_input(format!(
                        "{error}; if only the pool has the data, set `model.vocab` to its vocabulary"
                    ))
                })?
            }
        };
        // The trial runs the job's schedules.
        if spec.epochs.is_some() {
            let data = trimtab_data::Dataset::open(&spec.data.path).map_err(|error| {
                Failure::bad_input(format!(
                    "{error}; if only the pool has the data, set `steps` in place of `epochs`"
                ))
            })?;
            spec.settle_epochs(&data).bad_input()?;
        }
        let torch = spec.torch.clone().unwrap_or_default();
        let python =
            pythons.iter().find(|it| it.name == torch.environment).map_or("python3".as_ref(), |it| &*it.path);
        let environment = Environment::inspect(python).bad_input()?;
        let memory_bytes = torch.memory_limit_bytes(memory::job_limit_bytes());
        let limits = Limits { memory_bytes, cores: 1 };
        // A class of transformers is part of what the user has installed.
        let is_trusted = self.may_run_unconfined || *code == Code::stock();
        let isolation = match Isolation::bubblewrap(&environment) {
            Err(_) if is_trusted => Isolation::None,
            found => found.map_err(no_sandbox)?,
        };
        let sandbox = Sandbox::new(environment, isolation, contents, limits).bad_input()?;
        spec.probe_model(vocab, |job| {
            trimtab_engine_torch::probe(&TorchJob { asked, ..job.clone() }, &sandbox)
        })
        .bad_input()
    }

    fn to_submission(
        &self,
        id: Option<String>,
        mut spec: JobSpec,
        code: Option<Code>,
    ) -> Outcome<Submission> {
        spec.make_paths_absolute(&self.path, self.text()?, &self.overrides()).bad_input()?;
        Ok(Submission::new(id, &spec, code))
    }

    fn read_unprobed(&self, has_id: bool) -> Outcome<(JobSpec, Option<Code>, Asked)> {
        let spec = self.parse()?;
        let mut spec = if has_id { spec } else { spec.refuse_fork().bad_input()? };
        let code = spec.pack_code().bad_input()?;
        let loads_weights = spec.init.is_some();
        Ok((spec, code, Asked { loads_weights, has_other_keys: self.other_keys, has_id, is_admitted: false }))
    }
}

/// Whether the pool has the job `id`, or steps of it that only submitting it again brings back.
async fn is_admitted(pool: &Pool, id: Option<&str>) -> bool {
    let Some(id) = id else { return false };
    let Ok(session) = pool.connect().await else { return false };
    match session.client.status(&format!("{ID_PREFIX}{id}")).await {
        Ok(_) => true,
        Err(ClientError::Refused { status: 410, message }) => message.contains("The disks still have steps"),
        Err(_) => false,
    }
}

/// Says which engine trains a job that has left that to its `init.path`.
pub fn note_engine(spec: &JobSpec, output: Output) {
    match spec.init.as_ref().map(|_| &spec.model.code) {
        Some(None) => output.note("the built-in engine trains the model in `init.path`"),
        Some(Some(code)) if code.as_os_str() == STOCK_CODE => output
            .note("the PyTorch engine trains the model in `init.path`, with its class from transformers"),
        _ => {}
    }
}

/// For the commands that build a job's own model before they send it to a pool.
#[derive(clap::Args)]
pub(super) struct Unconfined {
    /// Build a job's own model here even if this machine has no sandbox, and so with all your rights
    // It lets a machine without bubblewrap submit own models. There is no gain to measure. It is off because such code is often
    // a stranger's. Turn it on only for code that you trust. See journal/bugs/pytorch/unconfined-code-in-a-client.md.
    #[arg(long, env = "TRIMTAB_ALLOW_UNCONFINED_CODE", value_parser = clap::builder::FalseyValueParser::new())]
    allow_unconfined_code: bool,
}

impl Unconfined {
    pub fn is_allowed(&self, pool: &Pool) -> bool {
        self.allow_unconfined_code || pool.dir.as_deref().is_some_and(has_allowed_unconfined_code)
    }
}

/// Whether the local cluster in `dir` was told to run code without a sandbox.
pub fn has_allowed_unconfined_code(dir: &Path) -> bool {
    Folder::at(dir).and_then(|it| Layout::read(&it)).is_ok_and(|it| it.settings.local.allow_unconfined_code)
}

pub fn no_sandbox(error: SandboxError) -> Failure {
    Failure::bad_input(format!(
        "{error}; to run the model's code without a sandbox, and with all your rights, add --allow-unconfined-code"
    ))
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    job: JobFile,
    #[command(flatten)]
    pool: Pool,
    /// Return as soon as the job is queued
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    dry_run: DryRun,
    /// The job's id. With one, running this command twice queues one job [default: random]
    #[arg(long)]
    id: Option<String>,
    #[command(flatten)]
    unconfined: Unconfined,
}

pub async fn run(mut args: Args, output: Output) -> Outcome {
    args.pool.is_for_a_dry_run = args.dry_run.is_asked;
    args.job.may_run_unconfined = args.unconfined.is_allowed(&args.pool);
    // The server knows the keys of a lost folder, but a class of transformers is built here.
    let folder = JobSpec::init_path_of_file(&args.job.path, args.job.text()?, &args.job.overrides());
    if let (Some(id), Ok(Some(_))) =
        (&args.id, folder.map(|it| it.filter(|it| !it.join("config.json").exists())))
        && let Ok(session) = args.pool.connect().await
        && let Ok(report) = session.client.report(id).await
        && let Ok(earlier) = JobSpec::parse_saved(&report.job_file)
    {
        match earlier.model.code {
            Some(_) => args.job.go_on_with(&earlier)?,
            None => args.job.note_folder_of(&earlier),
        }
    }
    args.job.or_from_the_hub(output, async || submit(&args, output).await).await
}

async fn submit(args: &Args, output: Output) -> Outcome {
    let (mut spec, code, asked) = args.job.read_unprobed(args.id.is_some())?;
    if let Some(code) = &code {
        let unprobed = spec.clone();
        if let Err(refusal) = args.job.probe_own_model(&mut spec, code, &[], asked.clone()) {
            // An earlier version, whose trial refused less, may have begun the job.
            spec = unprobed;
            if !is_admitted(&args.pool, args.id.as_deref()).await
                || args
                    .job
                    .probe_own_model(&mut spec, code, &[], Asked { is_admitted: true, ..asked })
                    .is_err()
            {
                return Err(refusal);
            }
        }
    }
    let submission = args.job.to_submission(args.id.clone(), spec.clone(), code)?;
    let session = args.pool.connect().await?;
    if args.dry_run.is_asked {
        let estimate = session.client.estimate(&submission, args.dry_run.speeds()).await?;
        note_engine(&spec, output);
        return args.dry_run.show(&estimate, output);
    }
    let job = session.client.submit(submission).await?;
    // The job is queued whatever becomes of this request.
    let report = session.client.with_timeout(std::time::Duration::ZERO).report(&job.id).await;
    let report = report.map(|report| super::for_folder(report, session.folder()));
    report.iter().flat_map(|it| &it.warnings).for_each(|it| output.note(format_args!("warning: {it}")));
    note_engine(&spec, output);
    show_queued(session, &args.pool, &job, args.no_wait, output).await
}

/// The submission of a job that has been admitted before.
pub(super) fn read_admitted(
    path: PathBuf,
    sets: Vec<String>,
    may_run_unconfined: bool,
) -> Outcome<Submission> {
    let file = JobFile { path, sets, may_run_unconfined, ..Default::default() };
    let (mut spec, code, asked) = file.read_unprobed(true)?;
    if let Some(code) = &code {
        file.probe_own_model(&mut spec, code, &[], Asked { is_admitted: true, ..asked })?;
    }
    file.to_submission(None, spec, code)
}

/// Says that `job` is queued, and follows it if that is wanted and possible.
pub(super) async fn show_queued(
    mut session: Session,
    pool: &Pool,
    job: &JobStatus,
    no_wait: bool,
    output: Output,
) -> Outcome {
    let follow = pool.suggest(&format!("steps {} --follow", job.id));
    if no_wait || session.stopped {
        output.result(job, &job.id)?;
        output.note(format_args!("{} is queued. To follow it: {follow}", job.name));
        note_if_stopped(&session, [job], output);
        return Ok(());
    }
    output.note(format_args!(
        "{} is queued as {}. Ctrl-C leaves it running; to come back: {follow}",
        job.name, job.id
    ));
    let folder = session.folder().map(ToOwned::to_owned);
    until_done(&session.client.clone(), Some(&mut session), folder.as_deref(), job, output).await
}
