//! One term of a leader, which owns the leader's [`State`].
//!
//! Tasks do the I/O, and say what happened with an [`Event`]. The state decides what follows, as a list of [`Order`]s, and
//! [`Term::handle`] carries those out. Everybody may read the state, and nobody else can change it.
//!
//! Invariants:
//! - Events are handled one at a time. Their orders go out in the same order, so a host never gets a stop before its start.
//! - Handling an event never waits, and the state is never borrowed across an await.
//! - A task that an order has started ends with the term. If it fails or panics, the term ends.

use std::collections::BTreeSet;
use std::future::poll_fn;
use std::ops::Deref;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use tokio::sync::{Notify, RwLock, watch};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;
use trimtab_checkpoint::files::{Continuity, FileClient};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};

use crate::config::CoordinatorConfig;
use crate::error::Deposed;
use crate::inventory::{HostInventory, Inventory, LastListings};
use crate::state::{Duty, Event, Order, State, Task};
use crate::store::{POLL, TermStore};
use crate::tasks::election::{self, Tenure};
use crate::tasks::health::{self, links};
use crate::tasks::jobs::{driver, hung_data, hung_disks, planning};
use crate::tasks::repair::copier::{self, Copier};
use crate::tasks::repair::hand_over;
use crate::tasks::repair::log_copies::LogCopies;

pub(crate) struct Term {
    pub id: u128,
    pub config: Arc<CoordinatorConfig>,
    pub files: FileClient,
    state: Mutex<State>,
    control: watch::Sender<()>,
    progress: watch::Sender<()>,
    /// Asks the repairer for a pass soon.
    pub repair: Notify,
    /// The repairer has dealt with what was garbage at this time.
    pub collected_as_of: Mutex<Option<Instant>>,
    /// Asks for the handover to be written.
    pub handover: Notify,
    pub copier: Copier,
    last_listings: LastListings,
    /// Imports hold this for reading, and a sweep for writing.
    pub imports: Arc<RwLock<()>>,
    /// The imports in the register that this term has put there. No earlier term can add their records.
    pub own_imports: Mutex<BTreeSet<JobId>>,
    pub log_copies: Mutex<LogCopies>,
    pub over: CancellationToken,
    pub store: TermStore,
    pub tenure: watch::Receiver<Tenure>,
}

impl Term {
    pub fn new(
        id: u128,
        config: Arc<CoordinatorConfig>,
        tenure: watch::Receiver<Tenure>,
        store: TermStore,
        state: State,
    ) -> Self {
        let (files, over) = (FileClient::new(config.endpoint.clone(), None), store.over.clone());
        let (control, progress, repair, imports, own_imports, log_copies) = Default::default();
        Self {
            id,
            config,
            files,
            state: state.into(),
            control,
            progress,
            repair,
            collected_as_of: Mutex::default(),
            handover: Notify::new(),
            copier: Copier::default(),
            last_listings: LastListings::default(),
            imports,
            own_imports,
            log_copies,
            over,
            store,
            tenure,
        }
    }

    /// Gives `event` to the state, and carries out the orders that follow. Returns those that are for the sender.
    pub fn handle(self: &Arc<Self>, event: Event<'_>) -> Vec<Duty> {
        let (mut state, mut duties) = (self.state.lock(), Vec::new());
        // A panic would leave the state half changed.
        let ends_the_term = self.over.clone().drop_guard();
        for order in state.handle(event) {
            match order {
                Order::Tell(host, order) => _ = state.session(&host).map(|it| it.tell(order)),
                Order::Relay(host, report) => _ = state.session(&host).map(|it| it.relay(report)),
                Order::Announce => self.announce(),
                Order::ShowProgress => self.progress.send_replace(()),
                Order::Repair => self.repair.notify_one(),
                Order::WriteHandover => self.handover.notify_one(),
                Order::Start(task) => drop(tokio::spawn(self.clone().run(task))),
                Order::Next(duty) => duties.push(duty),
            }
        }
        ends_the_term.disarm();
        duties
    }

    async fn run(self: Arc<Self>, task: Task) {
        let ends_the_term = self.over.clone().drop_guard();
        let work = async {
            match task {
                Task::Drive(job, duties) => driver::drive(&self, &job, duties).await?,
                Task::PlanSuccessor(draft) => planning::plan_successor(&self, draft).await,
                Task::Release(generation, rank_0, waits) => {
                    copier::release(&self, &generation, &rank_0, waits).await
                }
                Task::HandOver => hand_over::run(&self).await,
                Task::ProbeJoining(job) => links::verify_joining(&self, &job).await,
                Task::ProbeData(job, host, occasion) => hung_data::probe(&self, &job, &host, occasion).await,
                Task::ProbeDisk(job, host) => hung_disks::probe(&self, &job, &host).await,
                Task::Checkups(case) => health::follow(&self, &case).await,
                Task::TestCapacity(test) => test.run(&self).await,
                Task::TestLink(test) => test.run(&self).await,
                Task::TestDisks(test) => test.run(&self).await,
                Task::TestLoading(test) => test.run(&self).await,
            }
            Ok::<_, Deposed>(())
        };
        tokio::select! {
            biased;
            () = self.over.cancelled() => {}
            outcome = work => if outcome.is_ok() { ends_the_term.disarm(); },
        }
    }

    /// The state, to read. Events wait for as long as it is borrowed.
    pub fn state(&self) -> impl Deref<Target = State> {
        self.state.lock()
    }

    /// Fires when hosts come or go, or desired states or grants change.
    pub fn changes(&self) -> watch::Receiver<()> {
        self.control.subscribe()
    }

    /// Fires when anything that a client could see changes.
    pub fn progress(&self) -> watch::Receiver<()> {
        self.progress.subscribe()
    }

    /// The hosts that are connected now, as an inventory without files.
    pub fn present_hosts(&self) -> Inventory {
        let (state, now) = (self.state(), Instant::now());
        let hosts = state.hosts.values().filter_map(|host| {
            let session = host.session.as_ref()?;
            Some(HostInventory {
                peer: session.info.peer.clone(),
                session: session.number,
                domain: session.info.domain.clone(),
                is_spot: session.info.is_spot,
                // A stable host may only be restarting, so its copies stay.
                draining: host.draining || session.info.is_spot && session.notice.is_some(),
                has_notice: session.notice.is_some(),
                in_backoff: host.backoff.active(now).is_some(),
                free_bytes: u64::MAX,
                listed_bytes: 0,
                file_count: host.file_count,
                continuity: Continuity::default(),
                fencing_token: 0,
                is_unlisted: !host.is_listed,
                is_sealed: false,
                gone: session.gone.clone(),
            })
        });
        let mut inventory = Inventory::of_hosts(hosts.collect(), self.files.clone());
        inventory.pool_size = state.pool_size();
        inventory.unheard_disk = state.unheard_disk();
        inventory.stable_host_count = state.stable_host_count();
        inventory.last_listings = self.last_listings.clone();
        inventory.trusted_revision = state.register.trusted_revision();
        inventory
    }

    /// Asks every connected host for the files of one job, or of all, and notes how full its disk is.
    pub async fn inventory(self: &Arc<Self>, job: Option<&JobId>) -> Inventory {
        self.take_inventory(job, (&[], 0), false).await
    }

    /// The same, for a job that cannot start without these `hosts`, so that they get the full time even in backoff.
    pub async fn inventory_that_needs(self: &Arc<Self>, job: &JobId, hosts: &[HostId]) -> Inventory {
        let granted = self.state().jobs.get(job).map_or(0, |entry| entry.live.grant.len());
        self.take_inventory(Some(job), (hosts, granted), false).await
    }

    /// The same, for a caller that will rely on the copies that it counts. No removal that was decided earlier, by this leader
    /// or another, can take any of them.
    pub async fn fencing_inventory(self: &Arc<Self>, job: Option<&JobId>) -> Inventory {
        self.take_inventory(job, (&[], 0), true).await
    }

    async fn take_inventory(
        self: &Arc<Self>,
        job: Option<&JobId>,
        (needed, granted): (&[HostId], usize),
        fences: bool,
    ) -> Inventory {
        // A slow host may have the only copy of what a blocked job lacks.
        let is_patient = self.state().jobs.values().any(|entry| entry.live.blocked.is_some());
        let wants_names = job.is_some() || !self.state().has_confirmed_every_job();
        let is_needed = |host: &HostId| is_patient || needed.contains(host);
        // Only the listings wait longer. Nothing else that a recovery asks of a host has it left out.
        let inventory =
            self.present_hosts().among(granted).fill(job, is_needed, fences, wants_names).await.among(0);
        self.handle(Event::Inventoried(&inventory, job));
        let state = self.state();
        self.last_listings.lock().retain(|host, _| state.hosts.contains_key(host));
        inventory
    }

    /// Wakes everything that acts on the state, and everyone who watches it.
    pub fn announce(&self) {
        self.control.send_replace(());
        self.progress.send_replace(());
    }

    /// How many hosts the pool should have.
    pub fn known_hosts(&self) -> usize {
        self.state().pool_size()
    }

    /// Whether the lease has lapsed, and the hosts have not yet confirmed that no other server led meanwhile.
    pub fn has_lapsed(&self) -> bool {
        let lapses = self.tenure.borrow().lapses();
        !self.state().register.has_cleared(lapses) && !planted(Bug::TrustsAnOldLease)
    }

    /// Whether this term held the lease at some instant during the call.
    pub async fn holds_lease(&self) -> bool {
        election::holder(&*self.config.store).await == Some(self.id)
    }

    /// Returns once it is known that no other server has led since this term began.
    pub async fn await_clearance(&self) {
        while self.has_lapsed() {
            sleep(POLL).await;
        }
    }

    /// Drops `work` as soon as the lease has lapsed, so that it sends nothing more.
    pub async fn unless_lapsed(&self, work: impl Future<Output = ()>) {
        let mut work = pin!(work);
        poll_fn(|context| if self.has_lapsed() { Poll::Ready(()) } else { work.as_mut().poll(context) })
            .await;
    }

    pub fn depose(&self) -> Deposed {
        self.over.cancel();
        Deposed
    }
}
