//! Turns the copies that an inventory lacks into repairs for the queue.
//!
//! Invariants:
//! - A copy keeps the target that it was first given while that is fit for it, since a generation may count on that.
//! - Content that forks share travels once. Its other names become links.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_job::placement::SavePlan;

use crate::inventory::{Inventory, link_key};
use crate::state::jobs::assign::{PlannedCopies, Restored};
use crate::state::repair::routes::{Route, Router, bundles};
use crate::state::repair::shortages::Progress;
use crate::state::{Event, JobEntry};
use crate::tasks::repair::copier::{Action, Name, Work};
use crate::tasks::repair::needs::{self, Wanted};
use crate::tasks::term::Term;
use trimtab_replication::queue::{Rank, Repair, Urgency};

/// A file that should have so many copies.
pub(super) struct Want<'a> {
    pub wanted: Wanted<'a>,
    pub copies: usize,
    /// If the leader has it.
    pub content: Option<&'a File>,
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
    term.copier.add(repairs(term, &Arc::new(inventory.of_job(job)), wants));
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
    inventory: &Arc<Inventory>,
    wants: impl Iterator<Item = Want<'a>>,
) -> Vec<Repair<Work>> {
    let contents = lacking_contents(inventory, wants);
    let holders = Vec::from_iter(contents.iter().map(|it| inventory.holders(it.first().file).intact));
    let with_log = contents.iter().map(|it| it.first().shard.filter(|_| it.urgency() == Urgency::NewestStep));
    let mut bundles = bundles(holders.iter().map(Vec::as_slice).zip(with_log));
    bundles.sort_by_cached_key(|it| (contents[it[0]].urgency(), Reverse(contents[it[0]].first().file.step)));

    let (mut router, mut fitness) = (Router::new(inventory), BTreeMap::new());
    let (mut repairs, mut bytes_on_route) = (Vec::new(), BTreeMap::<_, u64>::new());
    for bundle in bundles {
        let (first, intact) = (&contents[bundle[0]], &holders[bundle[0]]);
        let (job, files) = (&first.first().file.job, || bundle.iter().map(|&it| contents[it].first().file));
        let planned = files()
            .find_map(|file| Some(term.copier.queue().destination(file, inventory.begun_at)?.to_vec()));
        let unfitness = match first.urgency() {
            Urgency::NewestStep => {
                &fitness.entry(job).or_insert_with(|| unfitness_for_logs(term, inventory, job))[..]
            }
            _ => &[],
        };
        let preference = |host: usize| match &planned {
            Some(planned) if planned.contains(&inventory.hosts[host].peer.id) => 0,
            _ => 1 + unfitness.get(host).unwrap_or(&0),
        };
        let route =
            router.route(files().map(|file| file.bytes).sum(), intact, first.names[0].copies, &preference);
        for content in bundle.iter().map(|&index| &contents[index]) {
            let bytes = bytes_on_route.entry((job, route.source, route.targets.clone())).or_default();
            repairs.push(content.repair(term, inventory, route.clone(), *bytes));
            *bytes += content.first().file.bytes;
        }
    }
    repairs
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
    /// A further name, which has all its copies.
    twin: Option<&'a FileId>,
}

fn lacking_contents<'a>(inventory: &Inventory, wants: impl Iterator<Item = Want<'a>>) -> Vec<Content<'a>> {
    let open_hosts = inventory.hosts.iter().filter(|host| !host.draining).count();
    let (mut contents, mut whole) = (BTreeMap::new(), Vec::new());
    for want in wants {
        let file = want.wanted.file;
        if !inventory.needs_repair(file, want.copies) {
            whole.push(file);
        } else if (want.content.is_some() || inventory.holders(file).have_its_content())
            && inventory.lasting_holders(file).len() < open_hosts
        {
            // Names with other holders are repaired apart, since one of those may be unable to send.
            let content = contents.entry((link_key(file), inventory.holders(file).intact));
            content.or_insert(Content { names: Vec::new(), twin: None }).names.push(want);
        }
    }
    let lacking = BTreeSet::from_iter(contents.keys().map(|(key, _)| *key));
    let twins = whole.into_iter().map(|file| (link_key(file), file)).filter(|(key, _)| lacking.contains(key));
    let twins = BTreeMap::from_iter(twins);
    for ((key, _), Content { names, twin }) in &mut contents {
        *twin = twins.get(key).copied();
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

    fn repair(
        &self,
        term: &Term,
        inventory: &Arc<Inventory>,
        route: Route,
        bytes_ahead: u64,
    ) -> Repair<Work> {
        let has_its_copies =
            !self.names.iter().any(|name| inventory.lacks_a_copy(name.wanted.file, name.copies));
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
        let work = Work { inventory: inventory.clone(), route, action };
        work.ranked(Rank { has_its_copies, urgency: self.urgency(), bytes_ahead })
    }
}
