//! A nemesis for notices that overlap with restarts, pauses, lost leaders, damage and narrow links. Any host may be struck.
//!
//! Invariants:
//! - The disk of each host with a notice is destroyed when that exits, or else when its notice ends. The spot hosts' follow.
//! - One stable host keeps its disk, and the leavers' links are just wide enough for what must then be left.
//! - A host that exits before its notice ends must leave everything behind, whatever its link.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};

use tracing_subscriber::filter::Targets;
use trimtab_checkpoint::files::FileId;
use trimtab_coordinator::DesiredState;

use super::job_id;
use super::saved::{Disks, Extent, saved_step};
use crate::history::{Promise, Violation};
use crate::nemesis::{Ailment, Disruption, Files, Node, Testbed};
use crate::rng::Rng;
use crate::sim::{Outcome, Scenario, Scripted, Simulator};

const NOTICE_MS: u64 = 25_000;
const LOOK_EVERY_MS: u64 = 10;
/// The first event of a seed may come so long before the notices.
const LEAD_MS: u64 = 3000;
const HEARD_WITHIN_MS: u64 = 500;
/// A pool may need so long to notice a fault, or its end.
const REACTION_MS: u64 = 8000;
/// The simulated links count whole milliseconds for each packet, so wider ones would be narrower than they should.
const KBIT_PER_S_MAX: u64 = 1000;
/// Heartbeats and listings need a part of any link.
const KBIT_PER_S_MIN: u64 = 100;
/// A connection and the messages about a file take about so much of a link.
const FILE_OVERHEAD_BYTES: u64 = 500;
const LONG_HISTORY_STEPS: u64 = 32;

/// What overlaps with the notices.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Overlap {
    /// Staying hosts are killed, and come back with their disks.
    Crash,
    /// One has had a notice of its own just before, and comes back with its disk.
    Restart,
    Pause,
    /// No host reaches any server.
    ServersCutOff,
    LeaderRestart,
    /// Every server is killed, and none comes back.
    NoLeader,
    /// The leavers' disks take longer for a sync than a listing may.
    SlowSyncs,
    /// A staying host gets a notice a little later, and goes for good.
    FurtherNotice,
    /// A staying copy has damage that nobody has found.
    Damage,
    /// The servers cannot call a host that can call them.
    Firewall,
}

const OVERLAPS: [Overlap; 8] = [
    Overlap::Crash,
    Overlap::Restart,
    Overlap::Pause,
    Overlap::ServersCutOff,
    Overlap::LeaderRestart,
    Overlap::FurtherNotice,
    Overlap::Damage,
    Overlap::Firewall,
];
const FURTHER_OVERLAPS: [Overlap; 2] = [Overlap::NoLeader, Overlap::SlowSyncs];
/// The seeds before this one draw none of those, and so keep their scenes.
const FURTHER_OVERLAPS_FROM_SEED: u64 = 100_000;

#[derive(Clone, Copy, PartialEq)]
enum Scene {
    Random,
    LongHistory,
}

#[derive(Clone, Debug)]
enum Event {
    Notices,
    FurtherNotice(Node),
    Disrupt(Vec<Node>, Disruption),
    Revive(Vec<Node>),
    Cut(Vec<(Node, Node)>),
    Mend(Vec<(Node, Node)>),
}

struct Notices<'a, 'b> {
    cluster: &'a mut Scripted<'b>,
    rng: Rng,
    scene: Scene,
    jobs: Vec<&'static str>,
    is_running: bool,
    leavers: Vec<Node>,
    /// The first is stable, and keeps its disk.
    others: Vec<Node>,
    notice_ms: u64,
    overlaps: Vec<Overlap>,
    /// By their times, of which that of the notices is [`LEAD_MS`].
    events: Vec<(u64, Event)>,
    /// When the notice of each host ends that has not gone yet.
    deadlines_s: BTreeMap<Node, f64>,
    gone: BTreeSet<Node>,
    /// What the links can carry.
    owed: Extent,
    link: Option<Ailment>,
}

impl Scenario {
    /// A small pool for [`Simulator::run_notices`].
    pub fn for_notices(seed: u64) -> Self {
        let rng = &mut Rng::new(seed, "pool for notices");
        let stable = rng.pick(&[1, 2, 3, 3, 3, 4, 5]);
        let spot_hosts = if stable == 1 { 1 + rng.index(2) } else { rng.pick(&[0, 0, 1, 2]) };
        let mut scenario = Self { spot_hosts, ..Self::clean(rng.pick(&[0, 0, 0, 13, 14])) };
        (scenario.layout.host_count, scenario.layout.copies) = (stable + spot_hosts, 2);
        (scenario.layout.server_count, scenario.layout.racks) = (rng.pick(&[1, 2]), rng.pick(&[1, 1, 2]));
        scenario.hosts_wanted = rng.pick(&[2, 2, stable + spot_hosts]);
        scenario.snapshot_every = rng.pick(&[None, None, Some(4)]);
        (scenario.weather.phase_ms_max, scenario.weather.window_bytes) = (100, 8 << 10);
        (scenario.weather.network_ms_max, scenario.weather.disk_ms_max) =
            (rng.pick(&[1, 2]), rng.pick(&[1, 5]));
        scenario
    }
}

impl Simulator {
    /// Runs one seed of overlapping notices. The scenario's own faults are ignored.
    pub fn run_notices(&self, seed: u64, scenario: &Scenario, log: &Targets) -> Outcome {
        self.run_scene(seed, scenario, Scene::Random, log)
    }

    /// The same, but the links can carry only the state of a paused job with a long drop log.
    pub fn run_notices_after_a_long_history(&self, seed: u64, scenario: &Scenario, log: &Targets) -> Outcome {
        self.run_scene(seed, scenario, Scene::LongHistory, log)
    }

    fn run_scene(&self, seed: u64, scenario: &Scenario, scene: Scene, log: &Targets) -> Outcome {
        let mut rng = Rng::new(seed, "notices");
        let shapes: [&[&str]; 3] = [
            &["model.expert_width=128"],
            &["model.expert_width=128", "save.keep_every=0", "save.rollback_share=0"],
            // Its drop log soon outgrows its state.
            &["model.top_k=6", "balance.capacity_factor=0.1", "tokens_per_step=1024", "save.keep_every=0"],
        ];
        let settings = match scene {
            Scene::Random => [rng.pick(&shapes), &["eval.every=0"]].concat(),
            Scene::LongHistory => [shapes[0], shapes[2], &["eval.every=0"]].concat(),
        };
        let (mut cluster, world, _listening) = self.start_script(seed, scenario, &settings, log);
        let mut notices = Notices {
            cluster: &mut cluster,
            rng,
            scene,
            jobs: vec!["job"],
            is_running: true,
            leavers: Vec::new(),
            others: Vec::new(),
            notice_ms: NOTICE_MS,
            overlaps: match seed < FURTHER_OVERLAPS_FROM_SEED {
                true => OVERLAPS.to_vec(),
                false => [&OVERLAPS[..], &FURTHER_OVERLAPS].concat(),
            },
            events: vec![(LEAD_MS, Event::Notices)],
            deadlines_s: BTreeMap::new(),
            gone: BTreeSet::new(),
            owed: Extent::Everything,
            link: None,
        };
        let verdict = catch_unwind(AssertUnwindSafe(|| notices.run()));
        let verdict = verdict.unwrap_or_else(|_| Err(Promise::Recovers.broken("a process panicked".into())));
        let mut violations = std::mem::take(&mut cluster.violations);
        violations.extend(verdict.err());
        Outcome::of_a_script(violations, &world)
    }
}

impl Notices<'_, '_> {
    fn run(&mut self) -> Result<(), Violation> {
        self.train();
        self.choose_leavers();
        self.overlaps = self.rng.shuffled(std::mem::take(&mut self.overlaps));
        self.overlaps.truncate(self.rng.pick(&[0, 1, 1, 1, 2, 2, 3]));
        if self.scene == Scene::LongHistory {
            self.overlaps.clear();
        } else if self.overlaps.iter().all(|&it| it == Overlap::Damage)
            && !self.is_running
            && self.rng.one_in(3)
        {
            self.notice_ms = 2000;
        }
        // A restart takes time, so it must be over before anything is damaged.
        self.overlaps.sort_by_key(|&it| it != Overlap::Restart);
        self.overlaps.clone().into_iter().for_each(|overlap| self.plan(overlap));
        self.events.sort_by_key(|(at_ms, _)| std::cmp::Reverse(*at_ms));
        tracing::info!("{:?} of {:?} leave amid {:?}", self.leavers, self.others, self.overlaps);
        let (mut now_ms, last_ms) = (self.events.last().map_or(0, |it| it.0), self.events[0].0);
        while !self.events.is_empty() || !self.deadlines_s.is_empty() {
            while let Some((_, event)) = self.events.pop_if(|(at_ms, _)| *at_ms <= now_ms) {
                self.strike(event, last_ms);
            }
            let step = self.cluster.committed_step();
            self.cluster.wait(LOOK_EVERY_MS);
            // The leader may commit a step before it hears of the notices.
            if self.link.is_some()
                && now_ms < LEAD_MS + HEARD_WITHIN_MS
                && self.cluster.committed_step() != step
            {
                self.narrow_links(last_ms);
            }
            now_ms += LOOK_EVERY_MS;
            for (host, ends_s) in self.deadlines_s.clone() {
                if self.cluster.has_exited(host) {
                    self.take_disk(host, ends_s)?;
                }
            }
        }
        // The fresh copy of a damaged file may be on a spot host.
        if !self.overlaps.contains(&Overlap::Damage) {
            self.cluster.spot_hosts().for_each(|host| self.destroy(host));
        }
        self.check(self.owed, |_| true, |_| true, "after all notices")
    }

    /// Has the jobs save some steps. One stable host may get its first files only in the hand-over.
    fn train(&mut self) {
        let stable = self.cluster.spot_hosts().start;
        self.cluster.answers_while_computing = true;
        let newcomer = (stable > 2 && self.rng.one_in(3)).then_some(stable - 1);
        // A pool that expects it begins nothing without it.
        self.cluster.wait_until("the job is listed", |it| it.job("job").is_some());
        self.cluster.disrupt(newcomer.as_slice(), Disruption::Kill);
        let steps =
            if self.scene == Scene::LongHistory { LONG_HISTORY_STEPS } else { self.rng.within(3..=24) };
        self.cluster.wait_until("it saves", |it| it.committed_step() >= Some(steps));
        self.is_running = self.scene == Scene::Random && self.rng.one_in(2);
        if !self.is_running {
            self.pause("job");
            if self.rng.one_in(2) {
                self.cluster.submit("small", "bob", &["save.keep_every=0", "eval.every=0"]);
                self.cluster.poll_until("it saves", 10, |it| saved_step(&**it, "small").is_some());
                self.pause("small");
                self.jobs.push("small");
            }
            self.cluster.wait(self.rng.pick(&[1000, 15_000]));
        }
        newcomer.into_iter().for_each(|host| self.cluster.revive(host));
        self.others.extend(newcomer);
        self.cluster.wait(self.rng.pick(&[100, 1000]));
    }

    fn pause(&mut self, job: &'static str) {
        let pause = move |leader: trimtab_coordinator::Leader| async move {
            leader.set_desired_state(&job_id(job), DesiredState::Pause).await
        };
        self.cluster.ask(60_000, pause).expect("a sound pool pauses a job");
    }

    /// One or all holders of a file, or every host but one.
    fn choose_leavers(&mut self) {
        let (hosts, stable) = (self.cluster.layout().hosts(), self.cluster.spot_hosts().start);
        let disks = Disks::of(&**self.cluster);
        let files =
            Vec::from_iter(self.needed(&disks, Extent::State).into_iter().filter(|it| it.kind.is_state()));
        let holders = disks.holders(&self.rng.pick(&files));
        let mut leavers = self.rng.shuffled(holders);
        match self.rng.index(4) {
            _ if self.scene == Scene::LongHistory => {}
            0 => leavers.truncate(1),
            1 => leavers = hosts.clone().collect(),
            _ => {}
        }
        let candidates = self.others.iter().copied().chain(self.rng.shuffled(0..stable));
        let keeper = candidates.min_by_key(|host| leavers.contains(host)).expect("a pool has a stable host");
        leavers.retain(|&host| host != keeper);
        if leavers.is_empty() {
            leavers.extend(disks.holders(&files[0]).into_iter().find(|&host| host != keeper));
        }
        let rest = self.rng.shuffled(hosts.filter(|host| *host != keeper && !leavers.contains(host)));
        (self.leavers, self.others) = (leavers, [vec![keeper], rest].concat());
    }

    fn plan(&mut self, overlap: Overlap) {
        let (from_ms, length_ms) = (self.rng.within(0..=2 * LEAD_MS), self.rng.within(500..=6000));
        let (layout, until_ms) = (self.cluster.layout(), from_ms + length_ms);
        let mut struck = self.rng.shuffled(self.others.clone());
        struck.truncate(self.rng.pick(&[1, usize::MAX, usize::MAX]));
        match overlap {
            Overlap::Crash | Overlap::Pause => {
                let disruption =
                    if overlap == Overlap::Crash { Disruption::Kill } else { Disruption::Freeze };
                self.events.push((from_ms, Event::Disrupt(struck.clone(), disruption)));
                self.events.push((until_ms, Event::Revive(struck)));
            }
            Overlap::Restart => {
                let host = self.others[0];
                assert!(self.cluster.take_back(host, NOTICE_MS));
                self.cluster.poll_until("it exits", LOOK_EVERY_MS, |it| it.has_exited(host));
                self.events.push((LEAD_MS + length_ms, Event::Revive(vec![host])));
            }
            Overlap::ServersCutOff => {
                let pairs =
                    layout.hosts().flat_map(|host| layout.servers().map(move |server| (host, server)));
                let pairs = Vec::from_iter(pairs.flat_map(|(host, server)| [(host, server), (server, host)]));
                self.events.extend([(from_ms, Event::Cut(pairs.clone())), (until_ms, Event::Mend(pairs))]);
            }
            Overlap::LeaderRestart => {
                let leader = vec![self.cluster.leader()];
                self.events.push((from_ms, Event::Disrupt(leader.clone(), Disruption::Kill)));
                self.events.push((until_ms, Event::Revive(leader)));
            }
            Overlap::FurtherNotice | Overlap::Firewall if self.others.len() < 2 => {}
            Overlap::FurtherNotice => {
                let host = self.others.pop().expect("two are left");
                self.events.push((LEAD_MS + length_ms, Event::FurtherNotice(host)));
            }
            Overlap::Firewall => {
                let host = self.others.pop().expect("two are left");
                layout.servers().for_each(|server| self.cluster.bar_calls(server, host));
                self.cluster.reset_links(host, &Vec::from_iter(layout.servers()));
            }
            Overlap::NoLeader => {
                self.events.push((from_ms, Event::Disrupt(layout.servers().collect(), Disruption::Kill)));
            }
            Overlap::SlowSyncs | Overlap::Damage => {}
        }
    }

    fn strike(&mut self, event: Event, last_ms: u64) {
        match event {
            Event::Notices => {
                if self.overlaps.contains(&Overlap::Damage) {
                    self.damage_a_copy();
                }
                for &host in self.leavers.iter().filter(|_| self.overlaps.contains(&Overlap::SlowSyncs)) {
                    self.cluster.set_ailing(host, Ailment::SlowDisk { sync_ms: 10_000 }, true);
                }
                if self.scene == Scene::LongHistory {
                    self.owed = Extent::State;
                    self.narrow_links(last_ms);
                } else if self.notice_ms == NOTICE_MS && !self.rng.one_in(4) {
                    self.owed = self.rng.pick(&[Extent::State, Extent::Everything]);
                    self.narrow_links(last_ms);
                }
                self.leavers.clone().into_iter().for_each(|host| self.give_notice(host));
            }
            Event::FurtherNotice(host) => {
                self.cluster.revive(host);
                self.give_notice(host);
            }
            Event::Disrupt(nodes, disruption) => {
                let nodes = self.without_leavers(nodes);
                self.cluster.disrupt(&nodes, disruption);
            }
            Event::Revive(nodes) => {
                self.without_leavers(nodes).into_iter().for_each(|it| self.cluster.revive(it))
            }
            Event::Cut(pairs) => self.cluster.cut(&pairs),
            Event::Mend(pairs) => self.cluster.mend(&pairs),
        }
    }

    /// A host that is struck may have got a further notice meanwhile.
    fn without_leavers(&self, mut nodes: Vec<Node>) -> Vec<Node> {
        nodes.retain(|node| !self.deadlines_s.contains_key(node) && !self.gone.contains(node));
        nodes
    }

    fn give_notice(&mut self, host: Node) {
        assert!(self.cluster.take_back(host, self.notice_ms));
        self.deadlines_s.insert(host, self.cluster.now_s() + self.notice_ms as f64 / 1e3);
    }

    /// Flips a bit of a copy whose file a leaver has too.
    fn damage_a_copy(&mut self) {
        let disks = Disks::of(&**self.cluster);
        let copies = self.needed(&disks, Extent::State).into_iter().filter_map(|file| {
            let holders = disks.holders(&file);
            let staying = holders.iter().copied().find(|host| !self.leavers.contains(host))?;
            holders.iter().any(|host| self.leavers.contains(host)).then(|| (staying, file.to_string()))
        });
        let Some((host, name)) = self.rng.shuffled(copies).pop() else { return };
        tracing::info!("damage to {name} on h{host}");
        self.cluster.recorder().excuse([name.clone()]);
        let mut files = self.cluster.files(host);
        let mut content = files[&name].to_vec();
        content[self.rng.index(files[&name].len())] ^= 1;
        files.insert(name, content.into());
        self.cluster.replace_files(host, files);
    }

    /// Makes the leavers' links just wide enough for what is owed, from the `last_ms` of all events on.
    fn narrow_links(&mut self, last_ms: u64) {
        let is_calm = self.overlaps.iter().all(|it| matches!(it, Overlap::Firewall));
        let disks = Disks::of(&**self.cluster);
        // A leader cannot know of the copies on a host that is away.
        let is_safe =
            |host: &Node| is_calm && self.others.contains(host) && *host < self.cluster.spot_hosts().start;
        let mut files = Vec::from_iter(self.needed(&disks, self.owed));
        files.retain(|file| !disks.holders(file).iter().any(is_safe));
        files.sort_by_key(|file| std::cmp::Reverse(file.bytes));
        let state = self.needed(&disks, Extent::State);
        // A file has one sender, and the states, the history and the kept steps go one after the other.
        let mut loads = BTreeMap::<_, BTreeMap<Node, u64>>::new();
        for file in &files {
            let loads = loads
                .entry((state.contains(file), state.contains(file) || file.kind.is_state()))
                .or_default();
            let holders = disks.good_holders(file).into_iter().filter(|host| self.leavers.contains(host));
            if let Some(sender) = holders.min_by_key(|host| loads.get(host).copied()) {
                *loads.entry(sender).or_default() += file.bytes + FILE_OVERHEAD_BYTES;
            }
        }
        let lost_ms = if is_calm { 0 } else { last_ms - LEAD_MS + REACTION_MS };
        // A running job has the links too, until it is seen that they will not do.
        let percent = if self.is_running { 70 } else { 90 };
        let bytes: u64 = loads.values().filter_map(|it| it.values().max()).sum();
        let kbit_per_s = (800 * bytes).div_ceil(percent * (NOTICE_MS - lost_ms)).max(KBIT_PER_S_MIN);
        let link = (kbit_per_s <= KBIT_PER_S_MAX).then_some(Ailment::NarrowLink { kbit_per_s });
        for (link, is_ailing) in [(std::mem::replace(&mut self.link, link), false), (link, true)] {
            for (&host, link) in self.leavers.iter().zip(link.iter().cycle()) {
                self.cluster.set_ailing(host, *link, is_ailing);
            }
        }
    }

    fn needed(&self, disks: &Disks, extent: Extent) -> BTreeSet<FileId> {
        let steps = self.jobs.iter().filter_map(|job| saved_step(&**self.cluster, job));
        steps.flat_map(|newest| disks.needed_for(&newest, extent)).collect()
    }

    fn take_disk(&mut self, host: Node, ends_s: f64) -> Result<(), Violation> {
        self.deadlines_s.remove(&host);
        // A further host may have been told to leave in the moment of its notice.
        let is_fellow = |other: Node| self.leavers.contains(&other) && self.leavers.contains(&host);
        let gone = |other: Node| other == host || is_fellow(other);
        if self.cluster.now_s() + 1e-6 < ends_s {
            let (files, when) = (self.cluster.files(host), format!("when h{host} exited early"));
            self.check(Extent::Everything, |it| files.contains_key(&it.to_string()), |it| !gone(it), &when)?;
        }
        self.destroy(host);
        Ok(())
    }

    fn destroy(&mut self, host: Node) {
        self.gone.insert(host);
        self.cluster.disrupt(&[host], Disruption::CutPower);
        self.cluster.recorder().excuse(self.cluster.files(host).into_keys());
        self.cluster.replace_files(host, Files::new());
    }

    /// Fails unless each needed file that `matters` has a good copy on a host that `stays`.
    fn check(
        &self,
        extent: Extent,
        matters: impl Fn(&FileId) -> bool,
        stays: impl Fn(Node) -> bool,
        when: &str,
    ) -> Result<(), Violation> {
        let disks = Disks::of(&**self.cluster);
        let is_lost = |file: &FileId| matters(file) && !disks.good_holders(file).into_iter().any(&stays);
        let Some(file) = self.needed(&disks, extent).into_iter().find(is_lost) else { return Ok(()) };
        let (now_s, overlaps, owed) = (self.cluster.now_s(), &self.overlaps, self.owed);
        Err(Promise::EnoughCopies.broken(format!(
            "at {now_s}, {when}, no host that stays has {file}; {owed:?} is owed amid {overlaps:?}"
        )))
    }
}
