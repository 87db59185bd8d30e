//! Hosts that have no room beside their pass. It gives way or waits, and the result is the same.

use super::*;
use crate::Charge;

const LINE: [&str; 2] = ["model.layers=3", REROUTE];
const HOSTS: usize = 12;

/// Leaves these hosts no memory for a single visit, until it is dropped.
fn crowd(pool: &Pool, ranks: impl IntoIterator<Item = usize>) -> Vec<Charge> {
    ranks.into_iter().map(|rank| pool.lots[rank].charges().charge(u64::MAX / 100 * 99)).collect()
}

fn runs(pool: &Pool) -> usize {
    pool.count(|address| matches!(address, Address::Grant(at) if at.layer == 0))
}

#[tokio::test(start_paused = true)]
async fn a_pass_without_room_waits_until_the_last_steps_share_is_freed() {
    let fixture = fixture(&LINE);
    let (oracle, mut pool) = (fixture.digests(1).await, Pool::new(&fixture, HOSTS, 0));
    let (_crowd, (mut cluster, ..)) = (crowd(&pool, 0..HOSTS), pool.start().await);
    assert_eq!(cluster.step().await.unwrap().digest(), oracle[0]);
    let (mut second, runs_before) = (Box::pin(cluster.step()), runs(&pool));
    assert!(tokio::time::timeout(Duration::from_secs(600), &mut second).await.is_err());
    assert_eq!(runs(&pool), runs_before);
    pool.lots.iter().for_each(|lots| lots.forget_shares_up_to(1));
    assert_eq!(second.await.unwrap().digest(), oracle[1]);
}

#[tokio::test(start_paused = true)]
async fn a_load_waits_until_a_pass_without_room_has_ended() {
    let fixture = fixture(&LINE);
    let mut pool = Pool::new(&fixture, HOSTS, 0);
    let (_crowd, (mut cluster, open, mut crossings)) = (crowd(&pool, [1]), pool.start().await);
    let load = async {
        drop(crossings.wait_for(|&count| count > 0).await);
        assert!(pool.lots[2].charges().try_charge(1).is_some());
        pool.lots[1].charges().await_charge(1).await;
        assert!(!open[1].is_open());
    };
    tokio::join!(cluster.step(), load).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_heir_without_room_refuses_and_only_if_all_do_the_leavers_work_runs_again() {
    let fixture = fixture(&[&LINE[..], &["parallelism.microbatches_in_flight=2"]].concat());
    let (oracle, microbatches) = (oracle(&fixture).await, fixture.job.batch_layout().microbatches);
    for crowded in [7..HOSTS, 0..HOSTS] {
        let mut pool = Pool::new(&fixture, HOSTS, 0);
        let _crowd = crowd(&pool, crowded.clone());
        pool.lose(&[Loss { victim: 4, crossings: 4 * microbatches, fate: Fate::Leaves }], 0).await;
        let sent = pool.sent.lock().clone();
        assert!(crowded.clone().any(|rank| sent.contains(&(rank, Address::StripeAnswer))));
        assert!(!crowded.clone().any(|rank| sent.contains(&(rank, Address::Receipt))));
        assert_eq!(runs(&pool) <= microbatches + 2, crowded.len() < HOSTS, "{} runs", runs(&pool));
        assert_eq!(pool.finish().await, (oracle.clone(), true));
    }
}

#[tokio::test(start_paused = true)]
async fn shares_that_leave_no_room_for_the_rest_of_their_step_go_to_their_owners_and_still_count() {
    let fixture = fixture(&LINE);
    let (oracle, microbatches) = (oracle(&fixture).await, fixture.job.batch_layout().microbatches);
    for crowded in [0..1, 2..7, 0..HOSTS] {
        let mut pool = Pool::new(&fixture, HOSTS, 0);
        pool.start().await.0.step().await.unwrap();
        pool.lots[4] = no_lots();
        let _crowd = crowd(&pool, crowded.clone());
        assert_eq!(pool.finish().await, (oracle.clone(), false));
        assert!(runs(&pool) < microbatches, "{} runs", runs(&pool));
        for rank in (0..HOSTS).filter(|&rank| rank != 4) {
            assert_eq!(pool.lots[rank].packed_chunks().len(), if crowded.contains(&rank) { 1 } else { 2 });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn replays_after_a_late_loss_add_to_the_sums_that_were_sealed_and_not_beside_them() {
    let fixture = fixture(&LINE);
    let (oracle, replicas) = (oracle(&fixture).await, Pool::new(&fixture, HOSTS, 0).replicas().await);
    let all = 2 * (replicas.len() - 1) * fixture.job.batch_layout().microbatches;
    for (span, left) in (1..replicas.len()).flat_map(|span| [(span, 1), (span, 2), (span, 4)]) {
        let (mut pool, victim) = (Pool::new(&fixture, HOSTS, 0), replicas[span][replicas[span].len() / 2]);
        pool.lose(&[Loss { victim, crossings: all - left, fate: Fate::Killed }], 0).await;
        for chunks in pool.lots.iter().flat_map(Lots::packed_chunks) {
            assert_eq!(BTreeSet::from_iter(&chunks).len(), chunks.len(), "span {span}: {chunks:?}");
        }
        assert_eq!(pool.finish().await.0, oracle);
    }
}

#[tokio::test(start_paused = true)]
async fn the_plan_has_room_for_the_stewards_book() {
    let wide = ["model.layers=2", "model.experts=96", "model.expert_width=2", "tokens_per_step=1152"];
    for keys in [
        &[][..],
        &[REROUTE],
        &["balance.capacity_factor=inf"],
        &["parallelism.partition_tokens=48"],
        &["balance.slices=48"],
    ] {
        let fixture = fixture(&[&wide[..], keys].concat());
        let mut pool = Pool::new(&fixture, 4, 0);
        pool.start().await.0.step().await.unwrap();
        let (bytes, planned) = (pool.lots[0].book_bytes(), trimtab_job::placement::book_bytes(&fixture.job));
        assert!(planned / 4 <= bytes && bytes <= planned, "{keys:?}: {bytes} of {planned}");
    }
}
