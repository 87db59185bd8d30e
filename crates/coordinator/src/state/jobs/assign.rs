//! Builds the assignment of each host of a new generation. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use trimtab_checkpoint::files::{FileId, Peer, Source};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::saved::{Manifest, Site, Spread, drop_log, history, scattered_copysets};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;
use trimtab_job::placement::{Chunks, Content, HostShape, OwnerHint, Placement, SavePlan};
use trimtab_protocol::{Assignment, DropLogEnd, Head, HostInfo, LastRank, Role};

use crate::inventory::{HostInventory, Inventory};
use crate::record::JobRecord;
use crate::state::jobs::generation::Plan;
use crate::state::jobs::partners::{Log, as_safe_as, copysets_of_chunks};
use crate::state::jobs::stable_room;
use trimtab_replication::disks::{Disk, Disks};

/// The copies of the saved step that repair is about to make.
#[derive(Default)]
pub(crate) struct PlannedCopies {
    pub targets: BTreeMap<FileId, Vec<Peer>>,
    /// The most that one host has to send.
    pub sent_bytes_max: u64,
}

impl PlannedCopies {
    /// A log may count on these, since its owner lists the disks before each save, and sends a snapshot if one has not come.
    fn added_to(&self, source: &Source) -> Source {
        let mut source = source.clone();
        for extent in source.extents_mut() {
            let targets = self.targets.get(&extent.file).map_or(&[][..], Vec::as_slice);
            extent.holders.retain(|holder| !targets.contains(holder));
            extent.holders.extend_from_slice(targets);
        }
        source
    }
}

/// The assignments by rank.
pub(crate) fn assignments(
    Plan { id: generation, hosts, full_hosts, trainers, protocol, prepared, .. }: &Plan,
    restored: &Restored,
    planned_copies: &PlannedCopies,
    term: u128,
    data_roots: &trimtab_job::DataRoots,
) -> Vec<Assignment> {
    let Restored { record, inventory, manifest, shown_records } = restored;
    let hosts = Vec::from_iter(hosts.iter().filter_map(|(id, _)| inventory.host(id)));
    let trainers = Vec::from_iter(trainers.iter().map(|(info, last)| (info, last.as_ref())));
    let size = trainers.len();
    let job = &record.submission.job;
    let members: Arc<[Peer]> = hosts[..size].iter().map(|host| host.peer.clone()).collect();
    let mut sites: Vec<Site<'_>> = hosts.iter().map(|host| host.site()).collect();
    if planted(Bug::TrustsSpotHosts) {
        sites.iter_mut().for_each(|site| site.is_spot = false);
    }
    let has_spot_hosts = sites[..size].iter().any(|site| site.is_spot);
    let mut plan = if has_spot_hosts { SavePlan::on_spot_hosts(job, size) } else { SavePlan::new(job, size) };
    let sources = manifest.iter().flat_map(|it| inventory.chunk_sources(it));
    let mut sources = Vec::from_iter(sources);
    let (mesh_id, placement) = match prepared {
        Some(role) => (role.mesh_id, role.placement.clone()),
        None => (
            mesh_id(term, format_args!("{} {}", generation.job, generation.number)),
            placement(
                &job.to_plan_after(record.saved_step()).for_hosts_of(*protocol),
                &generation.job,
                &trainers,
                &sources,
            ),
        ),
    };
    // A successor's leavers stay until it has read, and training no longer needs their links.
    let is_leaver =
        |host: &&HostInventory| prepared.is_some() && (host.draining || host.has_notice) && !host.in_backoff;
    let leavers = BTreeSet::from_iter(inventory.hosts.iter().filter(is_leaver).map(|host| &host.peer));
    sources
        .iter_mut()
        .flat_map(Source::extents_mut)
        .for_each(|it| it.holders.sort_by_key(|it| !leavers.contains(it)));
    let mut sources = sources_by_rank(sources, &placement, &members);
    let (chunks, copies) = (Chunks::of(job), job.spec.save.copies);
    let mut copysets = scattered_copysets(&sites, size, copies, plan.copysets);
    let room_of = |id: &HostId| inventory.index_of(id).map_or(0, |host| inventory.room_bytes(host));
    let mut room_bytes = Vec::from_iter(hosts.iter().map(|host| room_of(&host.peer.id)));
    let lacks_slack = stable_room::is_tight(&copysets, plan, &sites, &room_bytes);
    let is_tight = has_spot_hosts && lacks_slack;
    if is_tight {
        // This generation's files will take the place of these.
        let trained = sources.iter().flatten().filter(|source| !chunks.is_frozen(source.index));
        let site_of = BTreeMap::from_iter(hosts.iter().map(|host| &host.peer).zip(0..));
        for extent in trained.flat_map(Source::extents) {
            for &site in extent.holders.iter().filter_map(|peer| site_of.get(peer)) {
                room_bytes[site] += extent.range.end - extent.range.start;
            }
        }
        plan = plan.spread_finely(size, sites.iter().filter(|site| !site.is_spot).count());
        copysets = scattered_copysets(&sites, size, copies, plan.copysets);
        stable_room::deal_by_room(&mut copysets, &sites, &room_bytes, copies);
    }
    let writable: BTreeMap<&Peer, usize> =
        copysets.iter().flatten().flatten().map(|&site| (&hosts[site].peer, site)).collect();
    let log_sites = |source: &Source, copyset: &[usize]| log_holders(source, &writable, copyset, &sites);
    let logs_of = |(sources, planned): (&Vec<Source>, &Vec<Vec<usize>>)| {
        Vec::from_iter(sources.iter().map(|source| Log {
            bytes: match chunks.get(source.index) {
                Some(Content::Model(id)) => chunks.description().size_of(id).state_bytes(),
                _ => 0,
            },
            holders: log_sites(&planned_copies.added_to(source), &planned[0]),
        }))
    };
    // Chunks that keep their partners may take more of a disk than admission has asked for.
    let of_chunks = match plan.has_log() && !lacks_slack {
        true => {
            copysets_of_chunks(&sites, &copysets, &Vec::from_iter(sources.iter().zip(&copysets).map(logs_of)))
        }
        false => vec![Vec::new(); size],
    };
    let mut rollback_bytes = BTreeMap::<&Peer, u64>::new();
    for (of_chunks, planned) in of_chunks.iter().zip(&copysets) {
        let sets = if of_chunks.is_empty() { planned } else { of_chunks };
        let bytes = plan.rollback_bytes() * planned.len() as u64 / sets.len() as u64;
        sets.iter()
            .flatten()
            .for_each(|&site| *rollback_bytes.entry(&hosts[site].peer).or_default() += bytes);
    }
    let has_room_for_rollback = inventory.hosts.iter().enumerate().all(|(index, host)| {
        let share_bytes = job.spec.save.rollback_share() * inventory.room_bytes(index) as f64;
        rollback_bytes.get(&host.peer).is_none_or(|&bytes| bytes as f64 <= share_bytes)
    });
    let peers = |copyset: &Vec<usize>| copyset.iter().map(|&site| hosts[site].peer.clone()).collect();
    let mut head = record.saved.as_ref().zip(manifest.as_ref()).map(|(saved, manifest)| {
        let open =
            history::still_unsealed(&manifest.records).iter().chain(history::still_open(&manifest.drops));
        let open_segments =
            open.map(|segment| (segment.file.clone(), inventory.readable_from(&segment.file))).collect();
        let is_kept = record.submission.keeps(manifest.step);
        Head { id: saved.manifest.clone(), manifest: manifest.clone(), is_kept, open_segments }
    });
    let drop_log_end = |rank: usize| {
        let log =
            manifest.iter().find_map(|manifest| manifest.drop_logs.get(rank)).map_or(&[][..], Vec::as_slice);
        let open = drop_log::still_open(log).iter().map(|file| (file.clone(), inventory.readable_from(file)));
        DropLogEnd { bytes: log.iter().map(|file| file.bytes).sum(), open_files: open.collect() }
    };
    let keepers = hosts.iter().map(|host| &host.peer.id).chain(full_hosts.iter().map(|(id, _)| id));
    let keepers = Vec::from_iter(keepers.filter_map(|id| inventory.index_of(id)));
    let disks = Disks::of(keepers.iter().map(|&host| Disk {
        is_open: writable.contains_key(&inventory.hosts[host].peer),
        ..inventory.disk(host)
    }));
    let keepers = Vec::from_iter(keepers.iter().map(|&host| &inventory.hosts[host]));
    let is_copied = |chunk: u32| chunks.is_frozen(chunk) || is_tight && plan.has_log();
    let copied = sources.iter().flatten().filter(|source| is_copied(source.index));
    let copied = Vec::from_iter(copied.map(|source| planned_copies.added_to(source)));
    // A log grows, so it stays on a host that has been full only if that has room for a save's entries.
    let may_stay = |chunk: u32, disk: usize| {
        disk < hosts.len()
            || chunks.is_frozen(chunk)
            || room_of(&keepers[disk].peer.id) > plan.logged_bytes * size as u64
    };
    let holders_by_chunk = stable_room::holders_by_chunk(&copied, &keepers, disks, copies, may_stay);
    let holders_to_go_on = |source: &Source, copyset: &[usize]| {
        let Some(chosen) = holders_by_chunk.get(&source.index) else {
            return Some(peers(&log_sites(source, copyset))).filter(|it: &Vec<Peer>| !it.is_empty());
        };
        let copies = copyset.len();
        let found = Spread::of(chosen.iter().map(|host| host.site()), copies);
        let planned = Spread::of(copyset.iter().map(|&site| sites[site]), copies);
        found.covers(&planned).then(|| chosen.iter().map(|host| host.peer.clone()).collect())
    };
    let assign = |(rank, copysets): (usize, &Vec<Vec<usize>>)| Assignment {
        generation: generation.clone(),
        role: Role {
            mesh_id,
            job: job.clone(),
            data_roots: data_roots.clone(),
            members: members.clone(),
            placement: placement.clone(),
            rank,
            logs_gradients: plan.has_log(),
            confirm_step: None,
            ranks_on_probation: Vec::new(),
            reference: record.submission.reference.clone(),
        },
        save_plan: plan,
        has_room_for_rollback,
        copyset: peers(&copysets[0]),
        state_copysets: of_chunks[rank].iter().chain(copysets).map(peers).collect(),
        log_holders: (sources[rank].iter().filter(|_| plan.builds_on_earlier_files()))
            .map(|source| planned_copies.added_to(source))
            .filter_map(|it| Some((it.index, holders_to_go_on(&it, &copysets[0])?)))
            .collect(),
        saved_step: record.saved_step(),
        saved_manifest: record.saved.as_ref().map(|saved| saved.manifest.clone()),
        sources: std::mem::take(&mut sources[rank]),
        drop_log: drop_log_end(rank),
        head: head.take(),
        submission: if rank == 0 {
            record.submission.to_file(&generation.job).bytes().clone()
        } else {
            Bytes::new()
        },
        shown_records: if rank == 0 { shown_records.clone() } else { Vec::new() },
        times_quarantined: Vec::new(),
        awaits_repair_for: Default::default(),
        follows_a_fault: false,
        findings: 0,
        may_follow_a_pass: false,
        copies_logs: is_tight,
        earlier_members: BTreeMap::new(),
    };
    copysets.iter().enumerate().map(assign).collect()
}

/// The id of the mesh that `term` forms for this `purpose`.
pub(crate) fn mesh_id(term: u128, purpose: std::fmt::Arguments<'_>) -> u128 {
    let name = blake3::hash(format!("{term} {purpose}").as_bytes());
    u128::from_le_bytes(*name.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

/// Chunks stay with their owners as far as they can, and otherwise go where `sources` has them on a disk.
pub(super) fn placement(
    job: &Job,
    id: &JobId,
    trainers: &[(&HostInfo, Option<&LastRank>)],
    sources: &[Source],
) -> Arc<Placement> {
    let hints = owner_hints(id, trainers, sources);
    let hint = |chunk| hints.get(&chunk).cloned().unwrap_or_default();
    Arc::new(Placement::new(job, host_shapes(trainers.iter().map(|&(info, _)| info)), hint))
}

/// What placement needs to know of each host. Hosts share a machine if they listen on the same one, in one failure domain.
pub fn host_shapes<'a>(hosts: impl Iterator<Item = &'a HostInfo>) -> Vec<HostShape> {
    let (mut racks, mut machines) = (BTreeMap::new(), BTreeMap::new());
    let shape = |info: &'a HostInfo| {
        let machine =
            info.peer.address.rsplit_once(':').map_or(&*info.peer.address, |(machine, _port)| machine);
        let (next_rack, next_machine) = (racks.len() as u32, machines.len() as u32);
        HostShape {
            rack: *racks.entry(&info.domain).or_insert(next_rack),
            machine: *machines.entry((&info.domain, machine)).or_insert(next_machine),
            threads: info.threads as u32,
            memory_bytes: info.memory_bytes,
            is_spot: info.is_spot,
        }
    };
    hosts.map(shape).collect()
}

/// For each chunk, the rank that owned it in the job's latest generation, and the ranks that have it on their disks.
fn owner_hints(
    job: &JobId,
    trainers: &[(&HostInfo, Option<&LastRank>)],
    sources: &[Source],
) -> BTreeMap<u32, OwnerHint> {
    let mut hints: BTreeMap<u32, OwnerHint> = BTreeMap::new();
    let mut earlier: Vec<(&LastRank, u32)> =
        trainers.iter().zip(0..).filter_map(|(&(_, last), rank)| Some((last?, rank))).collect();
    earlier.retain(|(last, _)| last.generation.job == *job);
    earlier.sort_by_key(|(last, _)| last.generation.number);
    for (last, rank) in earlier {
        last.owned_chunks.iter().for_each(|&chunk| hints.entry(chunk).or_default().last_owner = Some(rank));
    }
    let ranks: BTreeMap<&Peer, u32> = trainers.iter().map(|(info, _)| &info.peer).zip(0..).collect();
    for source in sources {
        hints.entry(source.index).or_default().on_disk =
            source.holders().filter_map(|holder| ranks.get(holder).copied()).collect();
    }
    hints
}

/// Each owner reads its own chunks, from its own disk where it can.
pub(crate) fn sources_by_rank(
    sources: Vec<Source>,
    placement: &Placement,
    members: &[Peer],
) -> Vec<Vec<Source>> {
    let mut by_rank: Vec<Vec<Source>> = members.iter().map(|_| Vec::new()).collect();
    for mut source in sources {
        let Some(&owner) = placement.owners.get(source.index as usize) else { continue };
        let is_remote = |holder: &Peer| *holder != members[owner as usize];
        source.extents_mut().for_each(|extent| extent.holders.sort_by_key(is_remote));
        by_rank[owner as usize].push(source);
    }
    by_rank
}

/// The hosts on which a generation goes on with each file that it has not written.
pub(super) fn log_holders_by_file(assignments: &[Assignment]) -> BTreeMap<FileId, BTreeSet<HostId>> {
    let mut by_file = BTreeMap::<FileId, BTreeSet<HostId>>::new();
    for Assignment { sources, log_holders, .. } in assignments {
        for (source, holders) in sources.iter().filter_map(|it| Some((it, log_holders.get(&it.index)?))) {
            for extent in source.extents() {
                by_file
                    .entry(extent.file.clone())
                    .or_default()
                    .extend(holders.iter().map(|it| it.id.clone()));
            }
        }
    }
    by_file
}

/// The sites on which a chunk's log can go on. They have all of it, and keep it as safe as a `copyset` of its owner would.
/// There are none otherwise. `writable` has the site of each host that the generation writes to.
fn log_holders(
    source: &Source,
    writable: &BTreeMap<&Peer, usize>,
    copyset: &[usize],
    sites: &[Site<'_>],
) -> Vec<usize> {
    let mut holders = Vec::from_iter(source.holders().filter_map(|peer| writable.get(peer).copied()));
    holders.sort_by_key(|&site| site != copyset[0]);
    as_safe_as(copyset, &holders, sites).unwrap_or_default()
}

/// A job whose saved step can be loaded.
pub(crate) struct Restored {
    pub record: JobRecord,
    pub inventory: Inventory,
    /// `None` before the first step.
    pub manifest: Option<Manifest>,
    /// The records of the next steps, if clients have seen those and their files are out of reach.
    pub shown_records: Vec<Bytes>,
}
