//! A pass on whole layers goes on without a host, and what runs again changes no bit.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use trimtab_job::placement::Bucket;
use trimtab_numerics::Random;

use super::*;
use crate::dealing::Units;
use crate::exec::Address;

#[path = "no_room.rs"]
mod no_room;

const KEYS: [&str; 6] = [
    "parallelism.whole_layers=true",
    "steps=2",
    "eval.every=100",
    "tokens_per_step=576",
    "parallelism.microbatch_tokens=24",
    "parallelism.partition_tokens=192",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fate {
    Killed,
    /// The others are told that it is out, and it goes on.
    Suspected,
    /// It has a notice, and all the time that it needs.
    Leaves,
    /// It has a notice, and is killed after so many further crossings.
    LeavesLate(usize),
}

/// It befalls the victim when all hosts together have passed on hidden states or their gradients so many times.
#[derive(Clone, Copy, Debug)]
struct Loss {
    victim: usize,
    crossings: usize,
    fate: Fate,
}

/// Hosts that keep their shares from one generation to the next.
struct Pool<'a> {
    fixture: &'a Fixture,
    lots: Vec<Lots>,
    threads: usize,
    generations: u128,
    ranks_on_probation: Vec<usize>,
    /// The rank that computes every unit wrongly.
    faulty: Option<usize>,
    /// The messages of the last generation, with their senders.
    sent: Arc<Mutex<Vec<(usize, Address)>>>,
}

fn no_lots() -> Lots {
    Lots::new(1 << 30, Duration::from_secs(3600))
}

impl<'a> Pool<'a> {
    fn new(fixture: &'a Fixture, hosts: usize, threads: usize) -> Self {
        let lots = (0..hosts).map(|_| no_lots()).collect();
        Self {
            fixture,
            lots,
            threads,
            generations: 0,
            ranks_on_probation: Vec::new(),
            faulty: None,
            sent: Arc::default(),
        }
    }

    /// Also returns the count of crossings.
    async fn start(&mut self) -> (Cluster, Vec<OpenLot>, watch::Receiver<usize>) {
        let mut cluster = self.fixture.start(self.lots.len(), self.threads, None).await;
        assert_eq!(
            Some(cluster.trainers[0].context.has_whole_layers()),
            self.fixture.job.spec.parallelism.whole_layers
        );
        cluster.check(None, self.faulty.map(|rank| (rank, super::cross_check::ALWAYS_WRONG)));
        let (open, crossings) =
            (Vec::from_iter(self.lots.iter().map(|_| OpenLot::default())), watch::Sender::new(0));
        (self.generations, self.sent) = (self.generations + 1, Arc::default());
        for (from, trainer) in cluster.trainers.iter_mut().enumerate() {
            let (sent, crossings) = (self.sent.clone(), crossings.clone());
            trainer.context.checks.ranks_on_probation.clone_from(&self.ranks_on_probation);
            trainer.peers.tamper = Some(Arc::new(move |_, address, _| {
                sent.lock().push((from, address));
                if matches!(address, Address::Hidden(..) | Address::HiddenGradients(..)) {
                    crossings.send_modify(|count| *count += 1);
                }
            }));
        }
        let hosts = cluster.trainers.iter_mut().zip(&self.lots).zip(&open);
        let keep = hosts
            .map(|((trainer, lots), open)| trainer.keep_lots(lots.clone(), open.clone(), self.generations));
        try_join_all(keep).await.unwrap();
        (cluster, open, crossings.subscribe())
    }

    /// By span.
    async fn replicas(&self) -> Vec<Vec<usize>> {
        let cluster = self.fixture.start(self.lots.len(), 0, None).await;
        let context = &cluster.trainers[0].context;
        let of_span = |span: &trimtab_job::placement::Span| {
            context.replicas(span.layers.start, 1).iter().map(|it| it.rank).collect()
        };
        context.holders.spans.iter().map(of_span).collect()
    }

    /// Begins the first step, and plays the leader. Each host hears of each loss at a time of its own.
    async fn lose(&mut self, losses: &[Loss], seed: u64) {
        let (cluster, open, crossings) = self.start().await;
        // Each rank that is out, or else has a notice.
        let (out, heard) = (&watch::Sender::new(BTreeSet::new()), &AtomicUsize::new(0));
        let take_part = async |(rank, (mut trainer, open)): (usize, (Trainer, OpenLot))| {
            let fate = async {
                let Some(loss) = losses.iter().find(|it| it.victim == rank) else {
                    return std::future::pending().await;
                };
                drop(crossings.clone().wait_for(|&count| count >= loss.crossings).await);
                match loss.fate {
                    Fate::Killed => return,
                    Fate::Suspected => out.send_modify(|out| _ = out.insert((rank, true))),
                    Fate::Leaves | Fate::LeavesLate(_) => {
                        out.send_modify(|out| _ = out.insert((rank, false)))
                    }
                }
                let end =
                    if let Fate::LeavesLate(more) = loss.fate { loss.crossings + more } else { usize::MAX };
                drop(crossings.clone().wait_for(|&count| count >= end).await);
            };
            let hear = async {
                let mut news = out.subscribe();
                while news.changed().await.is_ok() {
                    for _ in 0..Random::new(seed, "delay").bits(heard.fetch_add(1, Relaxed) as u64) % 40 {
                        tokio::task::yield_now().await;
                    }
                    let (out, leavers): (Vec<_>, Vec<_>) =
                        news.borrow_and_update().iter().copied().partition(|it| it.1);
                    if !open.is_open() {
                        break;
                    }
                    let ranks = leavers.iter().map(|it| it.0).collect();
                    open.ask_to_leave(Notices { step: Some(1), ranks, may_end_in_time: false });
                    open.leave_out(&Vec::from_iter(out.iter().map(|it| it.0).filter(|&it| it != rank)));
                }
            };
            tokio::select! {
                biased;
                () = fate => self.lots[rank].forget_shares_up_to(u64::MAX),
                () = hear => {}
                outcome = trainer.step() => assert!(matches!(outcome, Ok(_) | Err(TrainError::Mesh(_))), "{:?}", outcome.err()),
            }
            drop(trainer);
            out.send_modify(|out| _ = out.insert((rank, true)));
        };
        let all = join_all(cluster.trainers.into_iter().zip(open).enumerate().map(take_part));
        tokio::time::timeout(Duration::from_secs(600), all).await.expect("the pass has hung");
    }

    /// Returns the step's digest, and whether this generation has computed nothing of it.
    async fn finish(&mut self) -> (String, bool) {
        let mut saved = self.start().await.0.step().await.unwrap();
        saved.record.inherited_load.clear();
        (saved.digest(), self.count(|address| matches!(address, Address::Dispatch(..))) == 0)
    }

    fn count(&self, is_it: impl Fn(Address) -> bool) -> usize {
        self.sent.lock().iter().filter(|(_, address)| is_it(*address)).count()
    }
}

/// Its first step takes one pass.
fn fixture(keys: &[&str]) -> Fixture {
    Fixture::new(&[&KEYS, keys].concat())
}

async fn oracle(fixture: &Fixture) -> String {
    fixture.start(1, 0, None).await.step().await.unwrap().digest()
}

/// Compares a job's digest after random losses with so many kinds of `fates`, and says whether the next generation has computed nothing.
async fn is_spared(keys: &[&str], fates: usize, seed: u64, draw: impl Fn(u64, usize) -> usize) -> bool {
    let fixture = fixture(keys);
    let mut pool = Pool::new(&fixture, 9 + draw(20, 8), draw(21, 3));
    let crossings = 2 * (pool.replicas().await.len() - 1) * fixture.job.batch_layout().microbatches;
    let loss = |index| Loss {
        victim: draw(30 + index, pool.lots.len()),
        crossings: 1 + draw(40 + index, crossings),
        fate: [Fate::Killed, Fate::Suspected, Fate::Leaves, Fate::LeavesLate(draw(60 + index, 9))]
            [draw(50 + index, fates)],
    };
    let losses = Vec::from_iter((0..=draw(22, 3) as u64).map(loss));
    println!("seed {seed}: {keys:?} on {} hosts with {losses:?}", pool.lots.len());
    pool.lose(&losses, seed).await;
    let (digest, was_spared) = pool.finish().await;
    assert_eq!(digest, oracle(&fixture).await);
    was_spared
}

/// `TRIMTAB_JOBS=2000` runs more of them.
#[tokio::test]
async fn random_jobs_keep_their_digest_whichever_hosts_are_lost_or_suspected_and_whenever() {
    lose_hosts_of_random_jobs(2).await;
}

#[tokio::test]
async fn so_they_do_if_some_of_those_hosts_have_a_notice() {
    lose_hosts_of_random_jobs(4).await;
}

async fn lose_hosts_of_random_jobs(fates: usize) {
    let choices: [&[&[&str]]; 8] = [
        &[&["model.layers=1"], &["model.layers=3"], &["model.layers=4", "model.dense_layers=1"]],
        &[&[], &["model.tie_embeddings=true"]],
        &[&[], &["parallelism.partition_tokens=576"], &["parallelism.microbatch_tokens=48"]],
        &[&[], &[REROUTE], &[REROUTE, "balance.capacity_factor=1.25"], &["balance.capacity_factor=inf"]],
        &[&[], &[], &["balance.controller='aux'"], &["balance.controller='none'"]],
        &[&[], &[], &[LORA]],
        &[&[], &["parallelism.microbatches_in_flight=2"], &["parallelism.microbatches_in_flight=9"]],
        &[&[], &["checks.one_in=32"]],
    ];
    let (jobs, mut survived) = (std::env::var("TRIMTAB_JOBS").map_or(24, |it| it.parse().unwrap()), 0);
    for seed in 0..jobs {
        let draw = |index, count: usize| Random::new(seed, "replay").bits(index) as usize % count;
        let mut keys = Vec::from_iter(
            (0..).zip(choices).flat_map(|(at, of_key)| of_key[draw(at, of_key.len())]).copied(),
        );
        survived += u64::from(is_spared(&keys, fates, seed, draw).await);
        // A pass that checks so many units keeps no finished work, so only its digest is compared.
        if keys.pop_if(|key| *key == "checks.one_in=32").is_some() {
            is_spared(&[&keys[..], &["checks.one_in=16"]].concat(), fates, seed, draw).await;
        }
    }
    println!("{survived} of {jobs} were spared");
    assert!(2 * survived >= jobs, "{survived}");
}

#[tokio::test(start_paused = true)]
async fn a_loss_costs_only_that_hosts_microbatches_and_none_goes_back_below_its_layer() {
    let fixture = fixture(&["model.layers=3", REROUTE]);
    let (oracle, replicas) = (oracle(&fixture).await, Pool::new(&fixture, 12, 0).replicas().await);
    let microbatches = fixture.job.batch_layout().microbatches;
    for (span, fate) in (0..replicas.len()).flat_map(|span| [(span, Fate::Killed), (span, Fate::Suspected)]) {
        let (mut pool, victim) = (Pool::new(&fixture, 12, 0), replicas[span][replicas[span].len() / 2]);
        pool.lose(&[Loss { victim, crossings: 4 * microbatches, fate }], 0).await;
        let runs = pool.count(|address| matches!(address, Address::Grant(at) if at.layer == 0));
        let returns =
            pool.count(|address| matches!(address, Address::HiddenGradients(at, ..) if at.layer == 1));
        assert!(microbatches < runs && runs < 2 * microbatches, "{runs} runs in span {span}");
        assert!(replicas[0].contains(&victim) || returns <= microbatches, "{returns} in span {span}");
        assert_eq!(pool.finish().await, (oracle.clone(), true), "{fate:?} in span {span}");
    }
}

/// The experts are full long before the step's end, so they have nothing to do for its last microbatches.
#[tokio::test(start_paused = true)]
async fn a_visit_that_is_given_up_is_in_no_list_even_if_its_experts_have_kept_no_rows() {
    let fixture = fixture(&["model.layers=3", "balance.capacity_factor=0.5", REROUTE]);
    let (oracle, replicas) = (oracle(&fixture).await, Pool::new(&fixture, 12, 0).replicas().await);
    let all = 2 * (replicas.len() - 1) * fixture.job.batch_layout().microbatches;
    for (span, left) in (1..replicas.len()).flat_map(|span| [(span, 12), (span, 24), (span, 36)]) {
        let (mut pool, victim) = (Pool::new(&fixture, 12, 0), replicas[span][replicas[span].len() / 2]);
        pool.lose(&[Loss { victim, crossings: all - left, fate: Fate::Killed }], 0).await;
        assert_eq!(
            pool.finish().await,
            (oracle.clone(), true),
            "span {span}, {left} crossings before the end"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn without_its_steward_or_a_layers_last_replica_the_step_begins_again() {
    let fixture = fixture(&["model.layers=3"]);
    let (oracle, replicas) = (oracle(&fixture).await, Pool::new(&fixture, 8, 0).replicas().await);
    for victims in [&[0][..], &replicas[2]] {
        let mut pool = Pool::new(&fixture, 8, 0);
        let loss = |&victim: &usize| Loss { victim, crossings: 60, fate: Fate::Killed };
        pool.lose(&Vec::from_iter(victims.iter().map(loss)), 0).await;
        assert_eq!(pool.finish().await, (oracle.clone(), false));
    }
}

#[tokio::test(start_paused = true)]
async fn a_host_with_a_notice_costs_only_what_it_holds_unless_one_of_its_heirs_is_lost() {
    let fixture = fixture(&["model.layers=3", "parallelism.microbatches_in_flight=2", REROUTE]);
    let (oracle, microbatches) = (oracle(&fixture).await, fixture.job.batch_layout().microbatches);
    let leaver = Loss { victim: 4, crossings: 4 * microbatches, fate: Fate::Leaves };
    let heir = Loss { victim: 7, crossings: 5 * microbatches, fate: Fate::Killed };
    for (losses, is_heir_lost_later) in [(&[leaver][..], false), (&[leaver], true), (&[leaver, heir], false)]
    {
        let mut pool = Pool::new(&fixture, 12, 0);
        pool.lose(losses, 0).await;
        let runs = pool.count(|address| matches!(address, Address::Grant(at) if at.layer == 0));
        assert!(pool.sent.lock().contains(&(heir.victim, Address::Receipt)));
        assert_eq!(runs <= microbatches + 2, losses.len() == 1, "{runs} runs");
        if is_heir_lost_later {
            pool.lots[heir.victim] = no_lots();
        }
        assert_eq!(pool.finish().await, (oracle.clone(), !is_heir_lost_later));
    }
}

#[tokio::test(start_paused = true)]
async fn a_stripe_that_exists_twice_counts_once_and_stands_in_for_no_other() {
    let fixture = fixture(&["model.layers=3", "parallelism.microbatches_in_flight=2", REROUTE]);
    let (oracle, microbatches) = (oracle(&fixture).await, fixture.job.batch_layout().microbatches);
    for (doubled, lost) in (0..4).flat_map(|it| [(it, None), (it, Some((it + 1) % 4))]) {
        let mut pool = Pool::new(&fixture, 12, 0);
        pool.lose(&[Loss { victim: 4, crossings: 4 * microbatches, fate: Fate::Leaves }], 0).await;
        let heirs =
            Vec::from_iter((0..12).filter(|&rank| pool.sent.lock().contains(&(rank, Address::Receipt))));
        assert!(heirs.len() == 4 && pool.lots[heirs[doubled]].copy_stripes_to(&pool.lots[1]));
        lost.into_iter().for_each(|it| pool.lots[heirs[it]] = no_lots());
        assert_eq!(pool.finish().await, (oracle.clone(), lost.is_none()), "{doubled} and {lost:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_heir_that_leaves_passes_its_stripe_on() {
    let fixture = fixture(&["model.layers=3", "parallelism.microbatches_in_flight=2", REROUTE]);
    let (mut pool, microbatches) = (Pool::new(&fixture, 12, 0), fixture.job.batch_layout().microbatches);
    let leave = |(victim, turn)| Loss { victim, crossings: turn * microbatches, fate: Fate::Leaves };
    pool.lose(&[(4, 4), (7, 5)].map(leave), 0).await;
    let runs = pool.count(|address| matches!(address, Address::Grant(at) if at.layer == 0));
    assert!(pool.sent.lock().contains(&(7, Address::Receipt)) && runs <= microbatches + 4, "{runs} runs");
    assert_eq!(pool.finish().await, (oracle(&fixture).await, true));
}

/// The head's hosts stand still until the first span has the whole step, and then one of its replicas does, for a minute.
#[tokio::test(start_paused = true)]
async fn others_repeat_the_first_visits_of_a_replica_that_stands_still() {
    let keys = ["model.layers=3", "tokens_per_step=2304", "parallelism.microbatches_in_flight=96"];
    let fixture =
        fixture(&[&keys[..], &["parallelism.partition_tokens=24", "balance.capacity_factor=inf"]].concat());
    let mut pool = Pool::new(&fixture, 12, 0);
    let ((mut cluster, ..), began) = (pool.start().await, tokio::time::Instant::now());
    let of_the_slow =
        |is_it: fn(Address) -> bool| pool.sent.lock().iter().filter(|it| it.0 == 1 && is_it(it.1)).count();
    let step = async |trainer: &mut Trainer| {
        let (rank, mut step) = (trainer.context.rank, Box::pin(trainer.step()));
        let stands_still = std::future::poll_fn(|_| {
            if rank >= 9 && pool.count(|it| matches!(it, Address::Hidden(..))) > 0 {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        });
        tokio::select! {
            biased;
            () = tokio::time::sleep_until(began + Duration::from_secs(10)), if rank == 1 => {}
            () = stands_still => {}
            output = &mut step => return output.unwrap(),
        }
        tokio::time::sleep_until(began + Duration::from_secs(if rank == 1 { 80 } else { 20 })).await;
        step.await.unwrap()
    };
    let outputs = join_all(cluster.trainers.iter_mut().map(step)).await;
    let [forward, backward] = [
        of_the_slow(|it| matches!(it, Address::Hidden(..))),
        of_the_slow(|it| matches!(it, Address::OutputGradients(..))),
    ];
    assert!(backward <= 12 && forward > 12, "{forward} and {backward}");
    assert_eq!(cluster.save(outputs).unwrap().digest(), oracle(&fixture).await);
}

/// The first span's two replicas stand still in turn, so the head's hand their gradients now to one and now to the other. They are
/// so many that each has a single credit with either.
#[tokio::test(start_paused = true)]
async fn gradients_that_are_handed_back_and_forth_do_not_wait_for_each_others_credits() {
    let model = ["model.layers=1", "model.hidden=4", "model.expert_width=1", "tokens_per_step=4608"];
    let flow = [
        "parallelism.microbatches_in_flight=96",
        "parallelism.partition_tokens=24",
        "balance.capacity_factor=inf",
    ];
    let fixture = fixture(&[&model[..], &flow].concat());
    let mut placement = Placement::clone(&fixture.start(2, 0, None).await.trainers[0].context.placement);
    placement.hosts = HostShape::uniform(12, 3, 1);
    placement.parallelism.groups[0] = (1..12).chain([0]).collect();
    placement.parallelism.stage_load_max = f64::INFINITY;
    let (mut cluster, began) = (fixture.start_with(placement, 0, None).await, tokio::time::Instant::now());
    let [first, head] = [0, 1].map(|layer| cluster.trainers[0].context.replicas(layer, 1).len());
    assert!(first == 2 && head >= trimtab_job::placement::WAITING_GRADIENTS, "{first} and {head}");
    let step = async |trainer: &mut Trainer| {
        let (rank, mut step) = (trainer.context.rank, Box::pin(trainer.step()));
        while [1, 2].contains(&rank) {
            tokio::time::sleep(Duration::from_millis(50)).await;
            let stands_still = began.elapsed().as_secs() / 2 % 2 == rank as u64 % 2;
            if !stands_still && let Poll::Ready(output) = futures::poll!(&mut step) {
                return output.unwrap();
            }
        }
        step.await.unwrap()
    };
    let steps = join_all(cluster.trainers.iter_mut().map(step));
    let outputs = tokio::time::timeout(Duration::from_secs(600), steps).await.expect("the pass has hung");
    assert_eq!(cluster.save(outputs).unwrap().digest(), oracle(&fixture).await);
}

/// Each generation loses a host in the middle of the first pass that it computes.
#[tokio::test(start_paused = true)]
async fn a_step_of_several_attempts_goes_on_from_its_newest() {
    let fixture = fixture(&["model.layers=3", "optimizer.kind='muon'"]);
    let mut alone = fixture.start(1, 0, None).await;
    let oracle = alone.step().await.unwrap().digest();
    let attempts = 1 + alone.trainers[0].attempts.keys().map(|key| key.1).max().unwrap();
    assert!(attempts > 1);
    let (mut pool, crossings) = (Pool::new(&fixture, 12, 0), 4 * fixture.job.batch_layout().microbatches);
    for victim in (4..).take(attempts as usize) {
        pool.lose(&[Loss { victim, crossings, fate: Fate::Killed }], 0).await;
        pool.lots[victim] = no_lots();
    }
    assert_eq!(pool.finish().await, (oracle, true));
}

#[tokio::test(start_paused = true)]
async fn a_host_makes_up_for_its_excess_load_in_the_next_generation() {
    let fixture = fixture(&["model.layers=3"]);
    let mut pool = Pool::new(&fixture, 12, 0);
    let excess_rows = 3.0 * fixture.job.batch_layout().tokens() as f64;
    pool.lots[5].note_excess_rows(excess_rows);
    let record = pool.start().await.0.step().await.unwrap().record;
    assert!(record.layers.iter().all(|layer| layer.host_load["h5"] == 0));
    assert!((1.0..excess_rows).contains(&pool.lots[5].excess_rows()));
}

/// Its neighbours in the ring are killed before the faulty host has any work, so nobody sees a sample of it, nor it of another.
#[tokio::test(start_paused = true)]
async fn no_work_counts_that_has_passed_a_host_which_was_never_checked() {
    let fixture = fixture(&["model.layers=3"]);
    let mut pool = Pool::new(&fixture, 16, 0);
    let [previous, faulty, checker, ..] = pool.replicas().await[2][..] else {
        panic!("it has too few replicas")
    };
    pool.faulty = Some(faulty);
    pool.lose(&[previous, checker].map(|victim| Loss { victim, crossings: 1, fate: Fate::Killed }), 0).await;
    pool.faulty = None;
    assert_eq!(pool.finish().await, (oracle(&fixture).await, false));
}

#[tokio::test(start_paused = true)]
async fn a_pass_with_a_host_on_probation_outlives_all_but_that_host_and_its_checker() {
    let fixture = fixture(&["model.layers=3", REROUTE]);
    let (oracle, replicas) = (oracle(&fixture).await, Pool::new(&fixture, 16, 0).replicas().await);
    let [_, doubted, checker, fellow, ..] = replicas[1][..] else { panic!("it has too few replicas") };
    let crossings = 3 * fixture.job.batch_layout().microbatches;
    let killed = [replicas[0][1], fellow, replicas[2][1], doubted, checker].map(|it| (it, Fate::Killed));
    for (victim, fate) in killed.into_iter().chain([(doubted, Fate::Leaves)]) {
        let mut pool = Pool::new(&fixture, 16, 0);
        pool.ranks_on_probation.push(doubted);
        pool.lose(&[Loss { victim, crossings, fate }], 0).await;
        let is_checked = fate == Fate::Leaves || ![doubted, checker].contains(&victim);
        assert_eq!(pool.finish().await, (oracle.clone(), is_checked), "{victim} is {fate:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn any_plan_finishes_a_step_from_complete_shares() {
    let keys = ["model.layers=3", "parallelism.whole_layers=false"];
    let (fixture, in_groups) = (fixture(&keys[..1]), fixture(&keys));
    let (mut pool, crossings) = (Pool::new(&fixture, 12, 0), 4 * fixture.job.batch_layout().microbatches);
    pool.lose(&[Loss { victim: 4, crossings, fate: Fate::Killed }], 0).await;
    pool.lots.remove(4);
    pool.fixture = &in_groups;
    assert_eq!(pool.finish().await, (oracle(&fixture).await, true));
}

#[test]
fn lists_are_refused_if_any_one_microbatch_is_missing_or_repeated_in_any_one_of_them() {
    let model = fixture(&["model.layers=2", "model.tie_embeddings=true"]).job.description();
    let stages = (0..model.stages.len()).map(|layer| (Bucket::Stage(layer).index(), layer));
    let experts = (0..model.moe_layers()).map(|layer| (Bucket::Experts(layer).index(), layer));
    let tied = (Bucket::Stage(model.head_stage).index(), model.moe_layers());
    let keys = BTreeSet::from_iter(stages.chain(experts).chain([tied]));
    let hosts =
        [vec![0, 2], vec![3, 1]].map(|list| Units(keys.iter().map(|&key| (key, list.clone())).collect()));
    assert_eq!(Units::check(&model, 4, hosts.iter()), Ok(()));
    for (key, [host, place]) in
        keys.iter().flat_map(|key| [[0, 0], [0, 1], [1, 0], [1, 1]].map(|it| (key, it)))
    {
        let (mut missing, mut repeated) = (hosts.clone(), hosts.clone());
        let microbatch = missing[host].0.get_mut(key).unwrap().remove(place);
        repeated[1 - host].0.get_mut(key).unwrap().push(microbatch);
        for (lists, times) in [(missing, 0), (repeated, 2)] {
            let refusal = Units::check(&model, 4, lists.iter()).unwrap_err();
            assert!(refusal.ends_with(&format!("microbatch {microbatch} {times} times")), "{refusal}");
        }
    }
}
