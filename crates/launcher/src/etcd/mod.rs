//! Runs one etcd member, and sees to it that a disk which may have forgotten something never votes.
//!
//! Raft is safe only while a member remembers every write that it acknowledged. etcd cannot tell that its
//! disk was wiped or restored from a backup, so this wrapper decides before every start:
//!
//! 1. If the [`disk`] is surely the one that we last voted with, we go on with it.
//! 2. If the others have a majority without us, our disk is not needed. We give up our seat, join as a
//!    learner with an empty disk, and get a vote once we have caught up.
//! 3. If the only doubt is that the machine has restarted, we go on with the disk: this is a power cut.
//!    Were it a snapshot after all, the hosts would notice that the store has gone back.
//! 4. Otherwise we stand by. Once *every* member stands by, so that no write can be in flight, the one with
//!    the longest log founds the cluster anew and the rest follow rule 2. That covers the first start,
//!    the loss of two disks, and the loss of all three, which gives an empty store.

mod disk;
mod log;
mod member;
mod process;
mod standby;

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use tokio::time::{Instant, sleep};
use trimtab_metastore::{EtcdMember, EtcdTls, MetaStoreError, Seat};

use self::disk::{Age, Disk};
pub use self::member::Member;
use self::process::{Etcd, Start, check_surroundings};
use self::standby::Standby;
use crate::failure::{BadInput, Failure, Outcome};
use crate::process::presence::Claim;

const POLL: Duration = Duration::from_millis(100);
/// How long members that are all up get to elect a leader, before we conclude that they cannot.
const ELECTION_WAIT: Duration = Duration::from_secs(4);
/// How long a learner waits for a majority that has gone, before it stands by.
const LEARNER_PATIENCE: Duration = Duration::from_secs(10);

/// One member's settings.
pub struct Config {
    pub me: Member,
    pub others: Vec<Member>,
    pub dir: std::path::PathBuf,
    pub tls: Option<EtcdTls>,
    pub endpoint: trimtab_net::Endpoint,
    /// More flags for etcd itself.
    pub flags: Vec<String>,
    /// Told which process is etcd.
    pub claim: Option<Claim>,
}

/// Runs the member until etcd is killed, or cannot start even with an empty disk.
pub async fn run(config: Config) -> Outcome {
    let connect =
        |member: &Member| EtcdMember::new(&member.client_url(&config), config.tls.as_ref()).bad_input();
    let wrapper = Wrapper {
        me: connect(&config.me)?,
        others: config.others.iter().map(connect).collect::<Outcome<_>>()?,
        disk: Disk::open(&config.dir, &config.me)?,
        config: &config,
    };
    check_surroundings(&config)?;
    loop {
        let Some(mut etcd) = wrapper.start().await? else { continue };
        tokio::select! {
            ending = etcd.ended() => match ending? {
                // By itself: it has found its disk damaged, or its seat gone.
                ending if ending.code().is_some() => {
                    check_surroundings(&config)?;
                    tracing::warn!("etcd failed ({ending}); giving up this disk");
                }
                ending => return Err(ended(ending)),
            },
            () = wrapper.stranded() => tracing::warn!("every other member has lost its disk; standing by with them"),
        }
        wrapper.disk.distrust()?;
        etcd.stop(&config).await?;
    }
}

struct Wrapper<'a> {
    config: &'a Config,
    disk: Disk,
    me: EtcdMember,
    others: Vec<EtcdMember>,
}

impl Wrapper<'_> {
    /// Starts etcd by the first rule that applies. `None` asks for another try.
    async fn start(&self) -> Outcome<Option<Etcd>> {
        let age = self.disk.age();
        if age != Age::Current
            && let Some((helper, seats)) = self.majority_after_election().await
        {
            return self.rejoin(helper, &seats).await;
        }
        if age != Age::Unknown {
            tracing::info!("going on with the disk that we last voted with");
            self.disk.note_boot()?;
            // Members that start together would each wait seconds for the others' answer.
            let compare = self.majority().await.is_some();
            return Ok(Some(Etcd::start(self.config, self.disk.data(), Start::Resume { compare })?));
        }
        let position = self.disk.log().position();
        tracing::info!(
            "this disk is empty or of unknown age; waiting for a majority, or for every other member"
        );
        let standby = Standby::begin(self.config, position).await?;
        loop {
            if self.majority().await.is_some() {
                return Ok(None);
            }
            if standby::positions(self.config)
                .await
                .is_some_and(|others| standby::founds(self.config, position, &others))
            {
                drop(standby);
                return self.found(position.is_some()).await.map(Some);
            }
            sleep(POLL).await;
        }
    }

    /// Another member that has a majority behind it, and the seats as it knows them.
    async fn majority(&self) -> Option<(&EtcdMember, Vec<Seat>)> {
        let ask = |other| async move { EtcdMember::seats(other).await.map(|seats| (other, seats)) }.boxed();
        if self.others.is_empty() {
            return None;
        }
        select_ok(self.others.iter().map(ask)).await.ok().map(|(answer, _)| answer)
    }

    /// Our own end may have cost the others their leader, so enough of them get time to choose a new one.
    async fn majority_after_election(&self) -> Option<(&EtcdMember, Vec<Seat>)> {
        let deadline = Instant::now() + ELECTION_WAIT;
        loop {
            let majority = self.majority().await;
            let listening =
                futures::future::join_all(self.config.others.iter().map(Member::is_listening)).await;
            let could_elect = 2 * listening.into_iter().filter(|&up| up).count() > self.others.len() + 1;
            if majority.is_some() || !could_elect || Instant::now() > deadline {
                return majority;
            }
            sleep(POLL).await;
        }
    }

    async fn rejoin(&self, helper: &EtcdMember, seats: &[Seat]) -> Outcome<Option<Etcd>> {
        let (seat, seats) = match self.trade_seat(helper, seats).await? {
            Ok(answer) => answer,
            Err(refusal) => {
                tracing::debug!("cannot join yet: {refusal}");
                sleep(POLL).await;
                return Ok(None);
            }
        };
        tracing::info!("joining with an empty disk, and no vote until it has caught up");
        self.disk.set_aside()?;
        let mut etcd = Etcd::start(self.config, self.disk.data(), Start::Join { seat, seats })?;
        let is_promoted = tokio::select! {
            ending = etcd.ended() => return Err(ended(ending?)),
            is_promoted = self.win_vote(seat) => is_promoted,
        };
        if !is_promoted {
            etcd.stop(self.config).await?;
            return Ok(None);
        }
        self.disk.trust()?;
        self.disk.discard_previous();
        tracing::info!("caught up, and voting");
        Ok(Some(etcd))
    }

    /// Gives up our seat, if we have one, and asks for a learner's.
    async fn trade_seat(
        &self,
        helper: &EtcdMember,
        seats: &[Seat],
    ) -> Outcome<Result<(u64, Vec<Seat>), MetaStoreError>> {
        let peer_url = self.config.me.peer_url(self.config);
        let is_ours = |seat: &Seat| seat.name == self.config.me.id || seat.peer_urls.contains(&peer_url);
        for seat in seats {
            // etcd has room for one learner, and one that died would keep it for ever.
            let is_abandoned = seat.is_learner && !is_ours(seat) && self.is_abandoned(seat).await;
            if (is_ours(seat) || is_abandoned)
                && let Err(refusal) = helper.remove(seat.id).await
            {
                // The disk stays trusted: if the seat is still ours, the others may need our vote.
                return Ok(Err(refusal));
            }
        }
        self.disk.distrust()?;
        Ok(helper.add_learner(&peer_url).await)
    }

    async fn is_abandoned(&self, seat: &Seat) -> bool {
        let holder =
            self.config.others.iter().find(|other| seat.peer_urls.contains(&other.peer_url(self.config)));
        let Some(holder) = holder else { return false };
        let deadline = Instant::now() + LEARNER_PATIENCE;
        while !holder.is_listening().await {
            if Instant::now() > deadline {
                return true;
            }
            sleep(POLL).await;
        }
        false
    }

    /// Asks for promotion until etcd agrees that we have caught up. Gives up if the seat or the majority goes.
    async fn win_vote(&self, seat: u64) -> bool {
        let mut majority_seen = Instant::now();
        while majority_seen.elapsed() < LEARNER_PATIENCE {
            if let Some((helper, seats)) = self.majority().await {
                majority_seen = Instant::now();
                match seats.iter().find(|known| known.id == seat) {
                    None => return false,
                    Some(ours) if !ours.is_learner => return true,
                    // A seat gets its name once its holder runs and follows the leader.
                    Some(ours) if !ours.name.is_empty() && helper.promote(seat).await.is_ok() => return true,
                    Some(_) => {}
                }
            } else if self.me.probe().await.is_ok() {
                return true;
            }
            sleep(POLL).await;
        }
        false
    }

    async fn found(&self, has_data: bool) -> Outcome<Etcd> {
        tracing::warn!(
            "founding the cluster {}",
            if has_data { "anew from this disk, the newest" } else { "with an empty store" }
        );
        if has_data {
            self.disk.log().commit_all()?;
        } else {
            self.disk.set_aside()?;
        }
        let mut etcd =
            Etcd::start(self.config, self.disk.data(), if has_data { Start::Refound } else { Start::Found })?;
        let settle_in = async {
            // A refounded cluster remembers our old address, which may have changed.
            let peer_url = self.config.me.peer_url(self.config);
            loop {
                if let Ok(seats) = self.me.seats().await
                    && let Some(ours) = seats.iter().find(|seat| seat.name == self.config.me.id)
                    && (ours.peer_urls.contains(&peer_url)
                        || self.me.relocate(ours.id, &peer_url).await.is_ok())
                {
                    break;
                }
                sleep(POLL).await;
            }
        };
        tokio::select! {
            ending = etcd.ended() => {
                let ending = ending?;
                if ending.code().is_some() {
                    check_surroundings(self.config)?;
                    // Or this disk would win every round, and fail every time.
                    self.disk.set_aside()?;
                }
                return Err(ended(ending));
            }
            () = settle_in => self.disk.trust()?,
        }
        Ok(etcd)
    }

    /// Ends when we have no majority and never will, because every other member stands by.
    async fn stranded(&self) {
        loop {
            sleep(10 * POLL).await;
            if !self.others.is_empty()
                && self.me.probe().await.is_err()
                && standby::positions(self.config).await.is_some()
                && self.me.probe().await.is_err()
            {
                return;
            }
        }
    }
}

fn ended(status: std::process::ExitStatus) -> Failure {
    Failure::other(format!("etcd ended ({status}); start this command again"))
}
