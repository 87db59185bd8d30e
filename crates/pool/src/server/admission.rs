//! Admission control: the checks that a job must pass before it is queued.

use std::path::{Path, PathBuf};

use bytesize::ByteSize;
use trimtab_coordinator::{HostState, HostView, JobView, Leader, host_shapes};
use trimtab_data::{DataError, DataRoots, Dataset, is_private, is_s3};
use trimtab_job::placement::{HostShape, JobBytes, footprint};
use trimtab_job::{Job, JobSpec, Upload};
use trimtab_model::torch::Code;

use super::Server;
use super::data_roots::{check_all_bound, check_bound, check_unambiguous, resolve};
use super::error::ApiError;
use super::stable_room::check_stable_room;
use super::sweep_members::check_same_sample;
use super::sweeps::is_in_sweep;
use crate::api::{Role, Submission, User};

/// A job that does not say how many hosts it wants gets the pool, up to this many.
const DEFAULT_HOSTS_MAX: usize = 8;
/// Admission checks at most this many tokens, so as not to keep the client waiting. Hosts check every page
/// that they read in any case.
const CHECKED_TOKENS_MAX: u64 = 1 << 30;

/// Parses a job file, binds it to its data, and refuses it if it could never run here. Writes nothing.
///
/// This reads the user's files and plans the job, so it must run within the user's budget.
pub(super) fn admit(
    server: &Server,
    leader: &Leader,
    caller: &User,
    Submission { id, job_file, code, probe }: Submission,
) -> Result<(Job, Dataset), ApiError> {
    check_may_submit(server, caller)?;
    // `Leader::submit` checks that a job with this id is the same job, and lets no submission create a fork.
    let known_id = id.as_ref().and_then(|id| leader.uid_of(id).ok());
    let earlier = known_id.as_ref().and_then(|id| leader.job(id).ok());
    let own = earlier.as_ref().filter(|view| caller.must_own(&view.submission.user).is_ok());
    let mut spec = parse_again(&server.data_roots, &job_file, own.map(|view| &view.submission.job.spec))?;
    if spec.fork.is_some() && known_id.as_ref().is_none_or(|id| leader.is_unused(id)) {
        leader.check_informed()?;
        if !known_id.is_some_and(|id| leader.has_steps_without_a_job(&id)) {
            spec = spec.refuse_fork()?;
        }
    }
    let code = code.map(Code::try_from).transpose().map_err(ApiError::invalid)?;
    spec.attach(code.as_ref(), probe).map_err(ApiError::invalid)?;
    let upload = code.map(|code| Upload { code, is_trusted: caller.role == Role::Admin });
    // The checks that follow would tell something of that job.
    if let Some(view) = earlier.as_ref().filter(|view| caller.must_own(&view.submission.user).is_err()) {
        return Err(ApiError::conflict(format!(
            "the id {} belongs to another job; submit under a new id",
            view.shown_id
        )));
    }
    let (view, earlier) = (earlier.as_ref(), earlier.as_ref().map(|view| &*view.submission.job));
    view.into_iter().try_for_each(|view| check_same_sample(view, &spec))?;
    let hosts_so_far = earlier.and_then(|job| job.spec.hosts).map(|hosts| hosts.max(spec.min_hosts()));
    spec.hosts.get_or_insert(hosts_so_far.unwrap_or_else(|| default_hosts(leader, &spec)));
    if spec.fork.is_some() && earlier.is_none() {
        // A lost fork comes with a new trial's probe, and not with its parent's.
        spec.accept_running_as_written();
    }
    let checked = data_of_its_sweep(leader, caller, &spec);
    let (mut job, data) = bind(&server.data_roots, spec, upload, earlier, &checked)?;
    if view.is_some_and(|view| view.saved_step == 0) {
        job.spec.check_has_its_folder(job.vocab, data.opener())?;
    }
    // During a rolling upgrade all data is in doubt, and a warning that some host cannot read must not keep jobs out.
    if leader.hosts().iter().any(|host| host.protocol.is_some_and(|protocol| protocol < 16)) {
        job.spec.data.doubt = None;
    }
    check_fits(leader, &job, view, server.archive.is_some())?;
    add_second_copy(leader, &mut job);
    Ok((job, data))
}

/// The hosts that could train, as the planner sees them.
pub(super) fn shapes(leader: &Leader) -> Vec<HostShape> {
    host_shapes(trainers(leader).iter().filter_map(|host| host.info.as_ref()))
}

/// The data of the unfinished jobs in a job's sweep. Reading it again for each of them would take minutes.
fn data_of_its_sweep(leader: &Leader, caller: &User, spec: &JobSpec) -> Vec<(PathBuf, blake3::Hash)> {
    let Some(sweep) = &spec.sweep else { return Vec::new() };
    let mut views = leader.jobs();
    views.retain(|view| !view.state.has_ended() && is_in_sweep(view, &caller.user, &sweep.name));
    views
        .iter()
        .map(|view| view.submission.job.known_data())
        .map(|(path, digest)| (path.into(), digest))
        .collect()
}

fn bind(
    roots: &DataRoots,
    mut spec: JobSpec,
    upload: Option<Upload>,
    earlier: Option<&Job>,
    checked: &[(PathBuf, blake3::Hash)],
) -> Result<(Job, Dataset), ApiError> {
    let data = open_checked(roots, "data.path", &spec.data.path, earlier, checked)?;
    spec.find_eval_sets(|key, path| {
        open_checked(roots, key, path, earlier, &[]).map(|set| set.path().to_owned())
    })?;
    // The folder that a job is bound to may be gone.
    let mut earlier_spec = earlier.map(|job| job.spec.clone());
    let bound = Vec::from_iter(earlier_spec.iter_mut().flat_map(JobSpec::paths_mut));
    for (key, path) in spec.paths_mut().filter(|it| it.0.starts_with("init.") && !bound.contains(it)) {
        *path = resolve(roots, key, path)?;
        if is_private(&path.canonicalize().unwrap_or_default()) {
            return Err(ApiError::forbidden(format!("`{key}` holds the initial weights of another job")));
        }
    }
    let job = Job { upload, ..Job::bind_again(spec, &data, earlier)? };
    check_all_bound(roots, &job, earlier)?;
    Ok((job, data))
}

/// Parses a submitted job file, with the keys that it leaves to its `init.path`.
pub(super) fn parse(roots: &DataRoots, job_file: &str) -> Result<JobSpec, ApiError> {
    parse_again(roots, job_file, None)
}

fn parse_again(roots: &DataRoots, job_file: &str, earlier: Option<&JobSpec>) -> Result<JobSpec, ApiError> {
    for (key, named) in JobSpec::named_paths(job_file, &[]).iter().filter(|it| it.0.starts_with("init.")) {
        check_unambiguous(roots, key, named)?;
    }
    let find = |named: &Path| resolve(roots, "init.path", named).ok();
    let settings = earlier.and_then(|it| it.settings_for_a_lost_folder(job_file, &[], &roots.opener(), find));
    Ok(JobSpec::parse_with_folder(job_file, &settings.unwrap_or_default(), &roots.opener(), find)?)
}

/// Binds the job file of an archived job that has lost its indices. Its manifests will tell whether it is the right one.
pub(super) fn bind_archived(roots: &DataRoots, given: Submission) -> Result<Job, ApiError> {
    let mut spec = parse(roots, &given.job_file)?;
    let code = given.code.map(Code::try_from).transpose().map_err(ApiError::invalid)?;
    spec.attach(code.as_ref(), given.probe).map_err(ApiError::invalid)?;
    if spec.fork.is_some() {
        spec.accept_running_as_written();
    }
    Ok(bind(roots, spec, code.map(|code| Upload { code, is_trusted: false }), None, &[])?.0)
}

pub(super) fn check_may_submit(server: &Server, caller: &User) -> Result<(), ApiError> {
    if server.data_roots.is_empty() && caller.role != Role::Admin {
        return Err(ApiError::forbidden(
            "this pool has no --data-root, so only administrators may submit; ask one to set it",
        ));
    }
    Ok(())
}

fn default_hosts(leader: &Leader, spec: &JobSpec) -> usize {
    trainers(leader).len().min(DEFAULT_HOSTS_MAX).max(spec.min_hosts())
}

fn trainers(leader: &Leader) -> Vec<HostView> {
    leader.hosts().into_iter().filter(trains).collect()
}

fn trains(host: &HostView) -> bool {
    host.info.as_ref().is_some_and(|info| info.threads > 0)
}

/// Refuses a job that does not suit this pool's hosts. It is `earlier` submitted again, if there is one.
pub(super) fn check_fits(
    leader: &Leader,
    job: &Job,
    earlier: Option<&JobView>,
    has_archive: bool,
) -> Result<(), ApiError> {
    job.spec.check_cost().map_err(ApiError::invalid)?;
    let hosts = trainers(leader);
    if job.spec.save.copies < copies_min(leader.hosts().iter().filter(is_lasting)) {
        return Err(ApiError::invalid(
            "`save.copies` is 1: set it to 2 or more, since this pool has the hosts",
        ));
    }
    // Servers are upgraded before hosts, so the hosts tell whether every process can read the job.
    let is_behind =
        |host: &HostView| host.protocol.is_some_and(|protocol| Some(protocol) < job.spec.protocol_needed());
    if let Some(host) = leader.hosts().into_iter().find(is_behind) {
        let problem = format!(
            "host {} runs an earlier release, which cannot read this job; upgrade every host first",
            host.id
        );
        return Err(ApiError::invalid(problem));
    }
    check_can_run_code(job, &hosts)?;
    let disks = with_freed_room(leader.hosts(), leader.bytes_being_freed());
    // What a job has saved is part of what fills the disks.
    if earlier.is_none_or(|view| view.saved_step == 0) {
        check_stable_room(JobBytes::new(job, 1).stable_bytes(has_archive), &disks)?;
    }
    let free_bytes = disks.iter().filter(|host| trains(host)).filter_map(|host| host.free_bytes).max();
    check_room(job, earlier, &shapes(leader), free_bytes, has_archive).map_err(ApiError::invalid)
}

/// Shares out among the stable `hosts` the room that deleted jobs are about to leave. Each gets a part by what it stores.
/// A job waits until it is really there.
fn with_freed_room(mut hosts: Vec<HostView>, freed_bytes: u64) -> Vec<HostView> {
    let stored_bytes: u64 = hosts.iter().filter(|host| !host.is_spot).map(|host| host.stored_bytes).sum();
    let freed_share = (freed_bytes as f64 / stored_bytes.max(1) as f64).min(1.0);
    for host in hosts.iter_mut().filter(|host| !host.is_spot) {
        let bytes = host.stored_bytes.min((freed_share * host.stored_bytes as f64) as u64);
        host.stored_bytes -= bytes;
        host.free_bytes = host.free_bytes.map(|free_bytes| free_bytes.saturating_add(bytes));
    }
    hosts
}

/// Gives a job a second copy if two stable hosts could keep one each, whether or not they train.
pub(super) fn add_second_copy(leader: &Leader, job: &mut Job) {
    let holders = leader
        .hosts()
        .iter()
        .filter(|host| is_lasting(host) && !host.info.as_ref().is_some_and(|it| it.is_spot))
        .count();
    job.spec.save.copies = job.spec.save.copies.max(holders.min(2));
}

fn is_lasting(host: &&HostView) -> bool {
    !matches!(host.state, HostState::Draining | HostState::Drained)
}

/// The fewest that a job may ask for. `run --hosts 1` asks for one, however many disks its folder has.
fn copies_min<'a>(hosts: impl Iterator<Item = &'a HostView>) -> usize {
    // A disconnected host may come back.
    let may_train = |host: &&HostView| host.info.as_ref().is_none_or(|info| info.threads > 0);
    hosts.filter(may_train).count().clamp(1, 2)
}

/// Makes a job that another pool has admitted keep this pool's rules. It is not refused, since its steps may be all that is
/// wanted, and a job that no host suits stalls with the reason. Its result stays the same.
pub(super) fn admit_restored(roots: &DataRoots, leader: &Leader, job: &mut Job) {
    let hosts = leader.hosts();
    let copies_max = Some(hosts.iter().filter(is_lasting).count()).filter(|&count| count > 0);
    let wanted = default_hosts(leader, &job.spec);
    job.spec.hosts.get_or_insert(wanted);
    let copies = &mut job.spec.save.copies;
    *copies = (*copies).min(copies_max.unwrap_or(usize::MAX)).max(copies_min(hosts.iter()));
    add_second_copy(leader, job);
    // Only a job of one host is valid with one copy.
    if job.spec.save.copies == 1 {
        job.spec.hosts = Some(1);
    }
    job.spec.save.min_racks = job.spec.save.min_racks.map(|racks| racks.min(job.spec.save.copies));
    // A job may always read the folders that it is bound to. Its digests tell whether the one of that name is the same.
    let mut folder = job.spec.base.as_ref().and_then(|base| base.folder());
    let paths = job.spec.paths_mut().map(|(_, path)| path).chain(&mut folder);
    for path in paths.filter(|path| !roots.allow(path)) {
        if let Some(root) = roots.iter().min_by_key(|root| is_s3(root)) {
            *path = root.join(path.file_name().filter(|name| !is_private(name.as_ref())).unwrap_or_default());
        }
    }
    if let Some((base, folder)) = job.spec.base.as_mut().zip(folder) {
        base.move_to(&folder);
    }
}

/// Refuses a job's own code if there are hosts, and none of them may run it.
fn check_can_run_code(job: &Job, hosts: &[HostView]) -> Result<(), ApiError> {
    let refusals = hosts.iter().map(|host| Some((&host.id, host.info.as_ref()?.python.refusal(job)?)));
    let refusals = refusals.collect::<Option<Vec<_>>>().unwrap_or_default();
    // A host that lacks only a sandbox is the nearest miss.
    let nearest = refusals.into_iter().max_by_key(|(_, refusal)| refusal.is_for_want_of_a_sandbox());
    let Some((host, refusal)) = nearest else { return Ok(()) };
    let message = format!("no host can run `model.code`, such as host {host}: {refusal}");
    Err(if refusal.is_for_want_of_a_sandbox() {
        ApiError::forbidden(message)
    } else {
        ApiError::invalid(message)
    })
}

/// The data set that a job file has `named`. `earlier` is the job that is submitted again or forked, whose data may be in
/// the cache. Its tokens are read too, unless it has been `checked` or only gives a held-out sample.
pub(super) fn open_checked(
    roots: &DataRoots,
    key: &str,
    named: &Path,
    earlier: Option<&Job>,
    checked: &[(PathBuf, blake3::Hash)],
) -> Result<Dataset, ApiError> {
    let refusal = |error: DataError| ApiError::from(trimtab_job::JobError::from(error));
    let path = resolve(roots, key, named)?;
    let data = Dataset::open_again(&path, roots.opener(), earlier.and_then(|job| job.known_at(&path)))
        .map_err(refusal)?;
    check_bound(roots, key, data.path())?;
    let tokens: u64 = (0..data.source_names().len()).map(|source| data.train_tokens(source)).sum();
    if key == "data.path"
        && tokens <= CHECKED_TOKENS_MAX
        && !checked.contains(&(data.path().into(), data.digest()))
    {
        data.verify_before_training().map_err(refusal)?;
    }
    Ok(data)
}

/// What the steps that `job` has yet to keep will take, if it keeps them more often or on fewer `hosts` than it did `earlier`.
fn added_disk_bytes(job: &Job, earlier: &JobView, hosts: usize) -> u64 {
    let (before, now) = (earlier.submission.job.spec.save.keep_every, job.spec.save.keep_every);
    let has_no_fewer_hosts = hosts >= trimtab_coordinator::hosts_wanted(&earlier.submission.job);
    if now == 0 || (1..=now).contains(&before) && has_no_fewer_hosts {
        return 0;
    }
    let mut rest = job.clone();
    (rest.spec.fork, rest.spec.steps) = (None, job.spec.steps.saturating_sub(earlier.saved_step).max(1));
    let with_kept_steps = footprint(&rest, hosts).disk_bytes;
    rest.spec.save.keep_every = 0;
    with_kept_steps.saturating_sub(footprint(&rest, hosts).disk_bytes)
}

/// A job is refused if the hosts are too small for it, but not if there are too few, because more may join.
/// Nor is it refused for the records of steps that it may never reach, or for the disk space that it has taken itself.
/// `disk` is the most free space that any of them has.
pub fn check_room(
    job: &Job,
    earlier: Option<&JobView>,
    hosts: &[HostShape],
    disk: Option<u64>,
    has_archive: bool,
) -> Result<(), String> {
    let wanted = trimtab_coordinator::hosts_wanted(job);
    let (mut needs, begun) = (footprint(job, wanted), earlier.filter(|view| view.saved_step > 0));
    if begun.is_some() {
        needs.memory = trimtab_job::placement::memory_without_reserve(job, wanted);
    }
    let memory_on = |host: &HostShape| needs.memory.bytes(host.threads as usize);
    let nearest = hosts.iter().min_by_key(|host| memory_on(host).saturating_sub(host.memory_bytes));
    let mut memory_remedy = "lower `parallelism.microbatch_tokens`".to_owned();
    if let Some(threads @ 1..) =
        nearest.map(|host| needs.memory.threads_within(host.threads as usize, host.memory_bytes))
    {
        memory_remedy += &format!(", give the hosts --threads {threads}");
    }
    let disk_bytes =
        begun.map_or(needs.disk_needed_bytes(has_archive), |view| added_disk_bytes(job, view, wanted));
    let disk_words = if has_archive && begun.is_none() {
        "disk, with the steps that the archive holds on to"
    } else {
        "disk"
    };
    let limits = [
        ("memory", nearest.map_or(0, memory_on), nearest.map(|host| host.memory_bytes), &*memory_remedy),
        (disk_words, disk_bytes, disk, "raise `save.keep_every` or `balance.capacity_factor`"),
    ];
    for (what, needed, most, remedy) in limits {
        if let Some(most) = most.filter(|&most| most < needed) {
            return Err(format!(
                "the job does not fit: with `hosts` = {}, each needs {} of {what}, and no host offers more than {}; \
                 raise `hosts`, {remedy} or make the model smaller",
                wanted,
                ByteSize(needed),
                ByteSize(most)
            ));
        }
    }
    Ok(())
}
