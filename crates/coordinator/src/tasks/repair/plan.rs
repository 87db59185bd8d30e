//! Turns the copies that an inventory lacks into repairs for the queue.
//!
//! Invariants:
//! - A copy keeps the target that it was first given while that is fit for it, since a generation may count on that.
//! - A last copy goes from the leaver that has least to send, to the stable host that has lagged least and gets least.
//! - Content that forks share travels once. Its other names become links.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::placement::SavePlan;

use crate::inventory::{Inventory, link_key};
use crate::state::jobs::assign::{PlannedCopies, Restored};
use crate::state::shortages::Progress;
use crate::state::{Event, JobEntry, State};
use crate::tasks::repair::copier::{Action, Name, Purpose, Work};
use crate::tasks::repair::needs::{self, Wanted};
use crate::tasks::term::Term;
use trimtab_replication::disks::{Disk, Disks};
use trimtab_replication::priorities::AtRisk;
use trimtab_replication::queue::{Rank, Repair, Urgency};
use trimtab_replication::routes::{Lack, Route, Router, bundles};
use trimtab_replication::rule::Risk;

/// A file that should have so many copies.
pub(super) struct Want<'a> {
    pub wanted: Wanted<'a>,
    pub copies: usize,
    /// If the leader has it.
    pub content: Option<&'a File>,
}

/// The sources and the target of the copies that an earlier leader or a pass had under way.
pub(super) type Arrivals = BTreeMap<FileId, (Vec<HostId>, HostId)>;

impl<'a> Want<'a> {
    pub fn of(file: &'a FileId, urgency: Urgency, copies: usize) -> Self {
        Self { wanted: Wanted { file, shard: None, urgency }, copies, content: None }
    }
}

/// Queues the copies that the step lacks from which a generation is about to start, without waiting for a pass.
pub(crate) fn repair_newest_step(term: &Arc<Term>, job: &JobId, restored: &Restored) -> PlannedCopies {
    let Restored { record, inventory, manifest, .. } = restored;
    let copies = record.submission.job.spec.save.copies;
    let newest = record.saved.iter().zip(manifest);
    let mut wanted =
        Vec::from_iter(newest.flat_map(|(saved, it)| needs::of_newest_step(&saved.manifest, it)));
    wanted.retain(|it| inventory.needs_repair(it.file, copies));
    if wanted.is_empty() {
        return PlannedCopies::default();
    }
    let mut bytes_by_holders: BTreeMap<_, u64> = BTreeMap::new();
    for Wanted { file, .. } in wanted.iter().filter(|it| inventory.lacks_a_copy(it.file, copies)) {
        *bytes_by_holders.entry(inventory.holders(file).intact).or_default() += file.bytes;
    }
    if !bytes_by_holders.is_empty() {
        term.handle(Event::Repair(job, Progress::Lacks(bytes_by_holders.values().sum())));
    }
    let wants = wanted.iter().map(|&wanted| Want { wanted, copies, content: None });
    term.copier.add(repairs(term, &Arc::new(inventory.of_job(job)), wants, Purpose::Pass));
    let queue = term.copier.queue();
    let targets = |Wanted { file, .. }| {
        let hosts = queue.destination(file, inventory.begun_at)?.iter().filter_map(|id| inventory.host(id));
        Some((file.clone(), hosts.map(|host| host.peer.clone()).collect()))
    };
    PlannedCopies {
        targets: wanted.into_iter().filter_map(targets).collect(),
        sent_bytes_max: bytes_by_holders.into_values().max().unwrap_or(0),
    }
}

/// A repair for each of `wants` that needs one, can be read, and has somewhere to go.
pub(super) fn repairs<'a>(
    term: &Term,
    inventory: &'a Arc<Inventory>,
    wants: impl Iterator<Item = Want<'a>>,
    purpose: Purpose,
) -> Vec<Repair<Work>> {
    let contents = lacking_contents(inventory, wants);
    let holders = Vec::from_iter(contents.iter().map(|it| inventory.holders(it.first().file).intact));
    let with_log = contents.iter().map(|it| it.first().shard.filter(|_| it.urgency() == Urgency::NewestStep));
    let mut bundles = bundles(holders.iter().map(Vec::as_slice).zip(with_log));
    bundles.sort_by_cached_key(|it| {
        let (urgency, file) = (contents[it[0]].urgency(), contents[it[0]].first().file);
        (urgency, &file.job, Reverse(file.step))
    });

    let (mut router, mut preferred_for) = (Router::new(inventory.disks()), None);
    let (mut repairs, mut bytes_on_route) = (Vec::new(), BTreeMap::<_, u64>::new());
    for bundle in bundles {
        let (first, intact) = (&contents[bundle[0]], &holders[bundle[0]]);
        let (job, files) = (&first.first().file.job, || bundle.iter().map(|&it| contents[it].first().file));
        let planned = files().find_map(|file| {
            let queue = term.copier.queue();
            let hosts = queue.destination(file, inventory.begun_at)?;
            Some(Vec::from_iter(hosts.iter().filter_map(|id| inventory.index_of(id))))
        });
        let with_logs = (first.urgency() == Urgency::NewestStep).then_some(job);
        if std::mem::replace(&mut preferred_for, with_logs) != with_logs {
            router.prefer(with_logs.map_or_else(Vec::new, |job| unfitness_for_logs(term, inventory, job)));
        }
        let route = router.route(Lack {
            bytes: files().map(|file| file.bytes).sum(),
            copies: first.names[0].copies,
            holders: &inventory.lasting_holders(first.first().file),
            sources: &preferably(intact, |host| !inventory.hosts[host].in_backoff),
            planned: &planned.unwrap_or_default(),
        });
        for content in bundle.iter().map(|&index| &contents[index]) {
            let bytes = bytes_on_route.entry((job, route.source, route.targets.clone())).or_default();
            let lacks_a_copy =
                content.names.iter().any(|it| inventory.lacks_a_copy(it.wanted.file, it.copies));
            let rank = Rank::new(
                if lacks_a_copy { Risk::Short } else { Risk::Misplaced },
                content.urgency(),
                *bytes,
            );
            repairs.push(content.work(term, inventory, route.clone(), purpose.clone()).ranked(rank));
            *bytes += content.first().file.bytes;
        }
    }
    repairs
}

/// A repair for each of the `files` that leavers are to send, in that order. Those that have begun are among them, without a route.
pub(super) fn hand_overs(
    term: &Term,
    inventory: &Arc<Inventory>,
    files: &[AtRisk],
    arrivals: &Arrivals,
) -> Vec<Repair<Work>> {
    let places = BTreeMap::from_iter(files.iter().map(|it| &it.file).zip(0..));
    let place =
        |content: &Content<'_>| content.names.iter().map(|it| places[it.wanted.file]).min().unwrap_or(0);
    let mut contents =
        lacking_contents(inventory, files.iter().map(|it| Want::of(&it.file, it.urgency, it.copies)));
    contents.sort_by_cached_key(place);
    let indices = |ids: &[HostId]| Vec::from_iter(ids.iter().filter_map(|id| inventory.index_of(id)));
    // A host in backoff will do if no stable one is trusted.
    let has_trusted = inventory.hosts.iter().any(|it| it.stays() && !it.is_spot && !it.in_backoff);
    let disk = |host: usize| {
        let disk = inventory.disk(host);
        Disk { is_open: disk.is_open || !has_trusted && inventory.hosts[host].stays(), ..disk }
    };
    let mut router = Router::for_last_copies(Disks::of((0..inventory.hosts.len()).map(disk)));
    {
        let queue = term.copier.queue();
        let lags = inventory.hosts.iter().map(|host| queue.rescues().lags_to(&host.peer.id).min(255) as u8);
        router.prefer(lags.collect());
        for (sender, target, bytes) in queue.rescues().loads() {
            let targets = inventory.index_of(target).into_iter().collect();
            router.add(&Route { source: inventory.index_of(sender), targets }, bytes);
        }
    }
    let mut repairs = Vec::new();
    for mut content in contents {
        let place = place(&content);
        let &AtRisk { risk, urgency, ref leavers, is_paced, .. } = &files[place];
        // A holder that is being drained may get its notice a moment after the others.
        let goes = |id: &HostId| leavers.contains(id) || inventory.host(id).is_some_and(|it| it.draining);
        let arrival = (content.names.iter().enumerate().filter(|_| risk.is_of_a_last_copy()))
            .find_map(|(index, name)| Some((index, arrivals.get(name.wanted.file)?)))
            .filter(|(_, (from, _))| from.first().is_some_and(goes));
        content.names.swap(0, arrival.map_or(0, |(index, _)| index));
        let (file, queue) = (content.first().file, term.copier.queue());
        let is_linked =
            content.twin.is_some_and(|twin| safety(inventory, twin).0 > safety(inventory, file).0);
        let (lagging, has_failed) = (queue.rescues().lagging_sender(file), queue.rescues().has_failed(file));
        // The same order joins that copy, and sends nothing twice.
        let arrival = arrival.map(|(_, route)| route).filter(|_| lagging.is_none() && !has_failed);
        let mut sources = indices(arrival.map_or(leavers, |(from, _)| &from[..1]));
        // The leader and its clients read from the first holder.
        sources.reverse();
        if risk == Risk::LeftOnSpotHosts && arrival.is_none() && lagging.is_none() && !has_failed {
            // The spot hosts that stay have no deadline, and an idle leaver helps them.
            let staying =
                inventory.lasting_holders(file).into_iter().filter(|&it| !inventory.hosts[it].in_backoff);
            sources = Some(Vec::from_iter(staying)).filter(|it| !it.is_empty()).unwrap_or(sources);
        }
        let route = match content.names.iter().any(|it| queue.has_begun(it.wanted.file, inventory.begun_at)) {
            true => Route::default(),
            false => router.route(Lack {
                bytes: if is_linked { 0 } else { file.bytes },
                copies: if is_linked { 0 } else { content.names[0].copies },
                holders: &inventory.lasting_holders(file),
                sources: &preferably(&sources, |host| lagging != Some(&inventory.hosts[host].peer.id)),
                planned: &arrival.map_or_else(Vec::new, |(_, to)| indices(std::slice::from_ref(to))),
            }),
        };
        let has_one_source = arrival.map_or(!has_failed, |(from, _)| from.len() == 1);
        drop(queue);
        let purpose = Purpose::Notice { is_only_source: risk.is_of_a_last_copy() && has_one_source };
        let repair =
            content.work(term, inventory, route, purpose).ranked(Rank::new(risk, urgency, place as u64));
        let lacks_reports = repair.targets.first().is_some_and(|id| !reports_arrivals(&term.state(), id));
        repairs.push(Repair {
            leavers: leavers.clone(),
            is_paced: is_paced && !is_linked,
            lacks_reports,
            is_joined: arrival.is_some(),
            ..repair
        });
    }
    repairs
}

/// Whether a host says which copies are on their way to it, and how much of each has arrived.
pub(super) fn reports_arrivals(state: &State, host: &HostId) -> bool {
    const ARRIVALS_PROTOCOL: u32 = 16;
    state.session(host).is_some_and(|it| it.protocol >= ARRIVALS_PROTOCOL)
}

/// Those of the `hosts` that are fit, or else all.
fn preferably(hosts: &[usize], is_fit: impl Fn(usize) -> bool) -> Vec<usize> {
    let fit = Vec::from_iter(hosts.iter().copied().filter(|&host| is_fit(host)));
    if fit.is_empty() { hosts.to_vec() } else { fit }
}

/// For each host, how much less fit it is than others to go on with the job's gradient logs.
///
/// Those that keep its state already are best. A new member needs its link to load, and the job writes to no others.
fn unfitness_for_logs(term: &Term, inventory: &Inventory, job: &JobId) -> Vec<u8> {
    let grant = {
        let JobEntry { record, live } = &term.state().jobs[job];
        let has_spot_hosts = live.grant.iter().any(|id| inventory.host(id).is_some_and(|host| host.is_spot));
        let plan = if has_spot_hosts { SavePlan::on_spot_hosts } else { SavePlan::new };
        let job = &record.submission.job;
        // Frozen weights always lie in earlier files, and matching their patterns can take seconds.
        if live.grant.is_empty()
            || !(job.spec.freezes_weights() || plan(job, live.grant.len()).builds_on_earlier_files())
        {
            return Vec::new();
        }
        live.grant.clone()
    };
    let state = inventory.files(job).filter(|file| file.kind.is_state());
    let keepers = BTreeSet::from_iter(state.flat_map(|file| inventory.holders(file).intact));
    let unfitness = |host: usize| {
        2 * u8::from(!keepers.contains(&host))
            + u8::from(
                !keepers.contains(&host) && grant.binary_search(&inventory.hosts[host].peer.id).is_err(),
            )
    };
    (0..inventory.hosts.len()).map(unfitness).collect()
}

/// The bytes of a file, under all the names that need repair and have the same holders.
struct Content<'a> {
    /// The one that is to have the most copies is first.
    names: Vec<Want<'a>>,
    /// A further name, which is safer.
    twin: Option<&'a FileId>,
}

/// On how many trusted hosts `file` stays: the stable ones, all, and their failure domains.
fn safety(inventory: &Inventory, file: &FileId) -> (usize, usize, usize) {
    let holders = inventory.lasting_holders(file).into_iter().map(|host| &inventory.hosts[host]);
    let trusted = holders.filter(|host| !host.in_backoff);
    let domains = BTreeSet::from_iter(trusted.clone().map(|host| &host.domain));
    (trusted.clone().filter(|host| !host.is_spot).count(), trusted.count(), domains.len())
}

fn lacking_contents<'a>(inventory: &'a Inventory, wants: impl Iterator<Item = Want<'a>>) -> Vec<Content<'a>> {
    let open_hosts = inventory.hosts.iter().filter(|host| !host.draining).count();
    let mut contents = BTreeMap::new();
    for want in wants {
        let file = want.wanted.file;
        if inventory.needs_repair(file, want.copies)
            && (want.content.is_some() || inventory.is_readable(file))
            && inventory.lasting_holders(file).len() < open_hosts
        {
            // Names with other holders are repaired apart, since one of those may be unable to send.
            let content = contents.entry((link_key(file), inventory.holders(file).intact));
            content.or_insert(Content { names: Vec::new(), twin: None }).names.push(want);
        }
    }
    let mut safest = BTreeMap::from_iter(contents.iter().map(|((key, _), it)| (*key, it.first().file)));
    for file in inventory.jobs.values().flat_map(BTreeMap::keys).take_while(|_| !contents.is_empty()) {
        if let Some(safest) = safest.get_mut(&link_key(file))
            && safety(inventory, file) > safety(inventory, safest)
        {
            *safest = file;
        }
    }
    for ((key, _), Content { names, twin }) in &mut contents {
        *twin =
            Some(safest[key]).filter(|it| safety(inventory, it) > safety(inventory, names[0].wanted.file));
        names.sort_by_key(|name| Reverse(name.copies));
    }
    contents.into_values().collect()
}

impl<'a> Content<'a> {
    fn first(&self) -> Wanted<'a> {
        self.names[0].wanted
    }

    fn urgency(&self) -> Urgency {
        self.names.iter().map(|name| name.wanted.urgency).fold(self.first().urgency, Ord::min)
    }

    fn work(&self, term: &Term, inventory: &Arc<Inventory>, route: Route, purpose: Purpose) -> Work {
        let name = |&Want { wanted: Wanted { file, urgency, .. }, copies, content }: &Want<'_>| Name {
            file: file.clone(),
            copies,
            content: content.cloned(),
            only_in_generation: match urgency {
                Urgency::Unknown => term.state().jobs.get(&file.job).map(|entry| entry.record.generation),
                _ => None,
            },
        };
        let action = Action::Copy { names: self.names.iter().map(name).collect(), twin: self.twin.cloned() };
        Work { inventory: inventory.clone(), route, action, purpose }
    }
}
