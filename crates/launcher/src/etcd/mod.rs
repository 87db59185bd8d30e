//! Runs one etcd member, and sees to it that a disk which may have forgotten something never votes.
//!
//! Raft is safe only while a member remembers every write that it acknowledged. etcd cannot tell that its
//! disk was wiped or restored from a backup, so this wrapper decides before every start:
//!
//! 1. If the `disk` is surely the one that we last ran on, and its `raft_index` has not gone back, we go on with it.
//! 2. If the others have a majority without us, our disk is not needed. We remove our membership, join as a
//!    learner with an empty disk, and are promoted once we have caught up.
//! 3. If the only doubt is that the machine has restarted, we go on with the disk: this is a power cut.
//!    Were it a snapshot after all, the hosts would notice that the store has gone back.
//! 4. Otherwise we go on `standby`, where we do not vote. If every member does so with an empty disk, one starts a
//!    new cluster. If any disk has data, the majority is lost, and the members wait for `trimtab recover-etcd`.
//!    The newest disk's `snapshot` then becomes the new cluster. The other members follow rule 2.
//!
//! Only etcd's flags, its gRPC API and its own tools are used. Its files are moved, copied and listed, but never interpreted.

mod alone;
mod disk;
mod log_marker;
mod member;
mod process;
mod raft_index;
pub(crate) mod room;
pub(crate) mod snapshot;
mod standby;
mod unlisted;

use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use tokio::time::{Instant, sleep};
use trimtab_metastore::{EtcdMember, EtcdTls, MemberInfo, MetaStoreError};
use trimtab_net::awake::Stopwatch;

pub use self::disk::RECOVERY_REQUEST;
use self::disk::{Age, Disk};
pub use self::member::Member;
use self::process::{Etcd, Start, check_can_run, check_nothing_is_refused};
use self::standby::{Contents, Next, Standby, Status};
use crate::failure::{BadInput, Failure, Outcome};
use crate::process::presence::Claim;

const POLL: Duration = Duration::from_millis(100);
/// How long members that are all up get to elect a leader, before we conclude that they cannot.
const ELECTION_WAIT: Duration = Duration::from_secs(4);
/// How long another member's learner may be down before we take its place.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(10);
/// How often a voting member checks that it still is one.
const VOTER_POLL: Duration = Duration::from_secs(1);
/// With some member on standby, a majority that has been away for this long is taken to be lost if an operator says so.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(10);
/// The pause after a join has failed doubles up to the second, which gives another member time to take the learner's place.
const JOIN_PAUSE_FIRST: Duration = Duration::from_millis(500);
const JOIN_PAUSE_MAX: Duration = Duration::from_secs(16);
const SEAL_RENEWAL: Duration = Duration::from_millis(500);
const MAJORITY_LOST: &str = "etcd has lost its majority: too many disks are empty, copies or moved. \
    Run `trimtab recover-etcd --dir DIR` on one member, as docs/operations/etcd.md describes";

/// One member's settings.
pub struct Config {
    /// This member.
    pub me: Member,
    /// The rest of its cluster.
    pub others: Vec<Member>,
    /// Its own folder.
    pub dir: std::path::PathBuf,
    /// For clients and peers alike.
    pub tls: Option<EtcdTls>,
    /// Through which members that cannot vote tell each other what they have.
    pub endpoint: trimtab_net::Endpoint,
    /// More flags for etcd itself.
    pub flags: Vec<String>,
    /// Told which process is etcd.
    pub claim: Option<Claim>,
}

/// Runs the member until etcd is killed, or cannot start a new cluster.
pub async fn run(config: Config) -> Outcome {
    check_nothing_is_refused(&config)?;
    let connect =
        |member: &Member| EtcdMember::new(&member.client_url(&config), config.tls.as_ref()).bad_input();
    let wrapper = Wrapper {
        me: connect(&config.me)?,
        others: config.others.iter().map(connect).collect::<Outcome<_>>()?,
        disk: Disk::open(&config.dir, &config.me)?,
        config: &config,
    };
    let turn = room::take_turn(&config).await;
    check_can_run(&config)?;
    drop(turn);
    snapshot::find_tool()?;
    let mut join_pause = JOIN_PAUSE_FIRST;
    loop {
        let Some(start) = wrapper.prepare().await? else { continue };
        let (is_joining, is_alone) =
            (matches!(start, Start::Join { .. }), matches!(start, Start::New | Start::Restored));
        // Otherwise a crash just after the start would leave files that are much newer than the seals.
        (0..2).try_for_each(|turn| wrapper.disk.renew_seal(turn))?;
        let mut etcd = Etcd::start(&config, &wrapper.disk.data(), start)?;
        let mut has_voted = false;
        tokio::select! {
            ending = etcd.ended() => match ending? {
                // By itself: it has found its disk damaged, or its membership gone, or could not reach the others to join them.
                ending if ending.code().is_some() && (has_voted || !is_alone) => {
                    etcd.check_had_room(&config)?;
                    alone::check_settings(&config).await?;
                    tracing::warn!("etcd failed ({ending}); giving up this disk");
                }
                ending => {
                    wrapper.disk.note_end()?;
                    return Err(ended(ending));
                }
            },
            reason = wrapper.watch(is_alone, &mut has_voted) => tracing::warn!("{}; giving up this disk", reason?),
            never = wrapper.renew_seals() => never,
            never = raft_index::follow(&wrapper.me, &wrapper.disk) => never,
            never = unlisted::remove(&config, &wrapper.me, &wrapper.others) => never,
        }
        wrapper.disk.unseal()?;
        etcd.stop(&config).await?;
        if has_voted {
            join_pause = JOIN_PAUSE_FIRST;
        } else if is_joining {
            // It has acknowledged nothing without a log, and what it has left must not pass for data that needs recovery.
            if !wrapper.disk.data().join("member/wal").exists() {
                std::fs::remove_dir_all(wrapper.disk.data().join("member")).ok();
            }
            sleep(join_pause).await;
            join_pause = JOIN_PAUSE_MAX.min(2 * join_pause);
        }
    }
}

struct Wrapper<'a> {
    config: &'a Config,
    disk: Disk,
    me: EtcdMember,
    others: Vec<EtcdMember>,
}

impl Wrapper<'_> {
    /// Readies the disk by the first rule that applies, and says how to start etcd. `None` asks for another try.
    async fn prepare(&self) -> Outcome<Option<Start>> {
        let age = self.disk.age();
        if age != Age::Current
            && let Some((voter, members)) = self.majority_after_election().await
        {
            return self.rejoin(voter, &members).await;
        }
        if age == Age::Unknown {
            return self.stand_by().await;
        }
        if let Some(why) = raft_index::doubt(self.config, &self.disk).await? {
            tracing::warn!("{why}; giving up this disk");
            self.disk.unseal()?;
            return Ok(None);
        }
        tracing::info!("going on with the disk that we last ran on");
        self.disk.note_boot()?;
        // Members that start together would each wait seconds for the others' answer.
        Ok(Some(Start::Resume { compare: self.majority().await.is_some() }))
    }

    /// Rule 4. Gives `None` once the others have a majority.
    async fn stand_by(&self) -> Outcome<Option<Start>> {
        tracing::info!(
            "this disk is empty or of unknown age; waiting for a majority, or for every other member"
        );
        let mut contents = if self.disk.holds_nothing() { Contents::Nothing } else { Contents::Unread };
        let status = |contents| Status { contents, is_recovery_requested: self.disk.is_recovery_requested() };
        let standby = Standby::begin(self.config, status(contents)).await?;
        let mut has_warned = false;
        while self.majority().await.is_none() {
            standby.status.send_replace(status(contents));
            let mut all = vec![(self.config.me.id.as_str(), status(contents))];
            all.extend(standby::others(self.config).await);
            match if all.len() > self.others.len() { standby::decide(&all) } else { Next::AwaitOthers } {
                Next::AwaitOperator if !std::mem::replace(&mut has_warned, true) => {
                    tracing::error!("{MAJORITY_LOST}");
                }
                Next::AwaitOperator | Next::AwaitOthers => {}
                Next::TakeSnapshot => {
                    snapshot::find_tool()?;
                    check_can_run(self.config)?;
                    // A seal that names an earlier address would hold again if the member moved back.
                    self.disk.unseal()?;
                    contents = snapshot::save(self.config, &self.disk.data()).await?;
                    tracing::warn!("recovering; this disk holds: {contents:?}");
                }
                Next::StartCluster => return self.start_cluster(contents).await.map(Some),
            }
            sleep(POLL).await;
        }
        Ok(None)
    }

    async fn start_cluster(&self, contents: Contents) -> Outcome<Start> {
        if let Contents::Snapshot { revision } = contents {
            tracing::warn!("starting a new cluster from this disk's snapshot, at revision {revision}");
            self.disk.replace(Some(&snapshot::restore(self.config).await?))?;
            Ok(Start::Restored)
        } else {
            tracing::warn!("starting a new cluster with an empty store");
            self.disk.replace(None)?;
            self.disk.note_founding()?;
            Ok(Start::New)
        }
    }

    /// Another member that has a majority behind it, and the members as it knows them.
    async fn majority(&self) -> Option<(&EtcdMember, Vec<MemberInfo>)> {
        let ask =
            |other| async move { EtcdMember::members(other).await.map(|members| (other, members)) }.boxed();
        if self.others.is_empty() {
            return None;
        }
        select_ok(self.others.iter().map(ask)).await.ok().map(|(answer, _)| answer)
    }

    /// Our own end may have cost the others their leader, so enough of them get time to choose a new one.
    async fn majority_after_election(&self) -> Option<(&EtcdMember, Vec<MemberInfo>)> {
        let mut waited = Stopwatch::for_limit(ELECTION_WAIT);
        loop {
            let majority = waited.time(self.majority()).await;
            let listening =
                futures::future::join_all(self.config.others.iter().map(Member::is_listening)).await;
            let could_elect = 2 * listening.into_iter().filter(|&up| up).count() > self.others.len() + 1;
            if majority.is_some() || !could_elect || waited.elapsed() > ELECTION_WAIT {
                return majority;
            }
            sleep(POLL).await;
        }
    }

    /// Rule 2. A learner's disk is sealed at once, because its promotion may take effect without our hearing of it.
    async fn rejoin(&self, voter: &EtcdMember, members: &[MemberInfo]) -> Outcome<Option<Start>> {
        match self.replace_membership(voter, members).await? {
            Ok((id, members)) => {
                tracing::info!("joining with an empty disk, and no vote until it has caught up");
                self.disk.replace(None)?;
                Ok(Some(Start::Join { id, members }))
            }
            Err(refusal) => {
                tracing::debug!("cannot join yet: {refusal}");
                sleep(POLL).await;
                Ok(None)
            }
        }
    }

    /// Removes our member, if there is one, and adds a learner in its place.
    async fn replace_membership(
        &self,
        voter: &EtcdMember,
        members: &[MemberInfo],
    ) -> Outcome<Result<(u64, Vec<MemberInfo>), MetaStoreError>> {
        let peer_url = self.config.me.peer_url(self.config);
        let is_ours =
            |member: &MemberInfo| member.name == self.config.me.id || member.peer_urls.contains(&peer_url);
        for member in members {
            // etcd has room for one learner, and one that died would keep it for ever.
            let is_abandoned = member.is_learner && !is_ours(member) && self.is_abandoned(member).await;
            if (is_ours(member) || is_abandoned)
                && let Err(refusal) = voter.remove(member.id).await
            {
                // The disk stays sealed: if we are still a member, the others may need our vote.
                return Ok(Err(refusal));
            }
        }
        self.disk.unseal()?;
        Ok(voter.add_learner(&peer_url).await)
    }

    async fn is_abandoned(&self, member: &MemberInfo) -> bool {
        let holder =
            self.config.others.iter().find(|other| member.peer_urls.contains(&other.peer_url(self.config)));
        let Some(holder) = holder else { return false };
        let mut waited = Stopwatch::for_limit(LEARNER_TIMEOUT);
        while !holder.is_listening().await {
            if waited.elapsed() > LEARNER_TIMEOUT {
                return true;
            }
            sleep(POLL).await;
        }
        false
    }

    /// Has a learner promoted, and then watches over the member. Ends, with the reason, if its disk can never vote again.
    async fn watch(&self, is_alone: bool, has_voted: &mut bool) -> Outcome<&'static str> {
        let peer_url = self.config.me.peer_url(self.config);
        let (mut majority_seen, mut has_warned) = (Instant::now(), false);
        loop {
            // Only a voter with a majority behind it answers a probe.
            if self.me.probe().await.is_ok() {
                if !std::mem::replace(has_voted, true) {
                    tracing::info!("caught up, and voting");
                }
                alone::discard_scratch(self.config);
                self.disk.clean_up()?;
                (majority_seen, has_warned) = (Instant::now(), false);
                sleep(VOTER_POLL).await;
                continue;
            }
            if let Some((voter, members)) = self.majority().await {
                majority_seen = Instant::now();
                match members.iter().find(|member| member.peer_urls.contains(&peer_url)) {
                    None => return Ok("the others have a majority that we are no member of"),
                    // A learner gets its name once it runs and follows the leader. etcd refuses while it is behind.
                    Some(ours) if ours.is_learner && !ours.name.is_empty() => {
                        drop(voter.promote(ours.id).await)
                    }
                    Some(_) => {}
                }
            } else if *has_voted || !is_alone {
                // A new cluster's first member is excepted: it is a majority by itself, and only slow to start.
                let waiting = standby::others(self.config).await;
                let is_requested = self.disk.is_recovery_requested()
                    || waiting.iter().any(|(_, status)| status.is_recovery_requested);
                let most_wait = 2 * waiting.len() > self.others.len();
                // Fewer are enough to end a majority while another member is still a learner.
                let may_be_lost =
                    most_wait || !waiting.is_empty() && majority_seen.elapsed() > MAJORITY_TIMEOUT;
                if may_be_lost && is_requested && self.me.probe().await.is_err() {
                    return Ok("the majority is lost, and recovery was requested");
                }
                if most_wait
                    && majority_seen.elapsed() > ELECTION_WAIT
                    && !std::mem::replace(&mut has_warned, true)
                {
                    tracing::error!("{MAJORITY_LOST}");
                }
            }
            sleep(POLL).await;
        }
    }

    async fn renew_seals(&self) -> ! {
        let mut turn = 0;
        loop {
            sleep(SEAL_RENEWAL).await;
            if let Err(error) = self.disk.renew_seal(turn) {
                tracing::debug!("cannot renew a seal: {error}");
            }
            turn += 1;
        }
    }
}

fn ended(status: std::process::ExitStatus) -> Failure {
    Failure::other(format!("etcd ended ({status}); start this command again"))
}
