//! Every collective against its definition, for awkward sizes.

use bytes::Bytes;
use futures::future::join_all;
use trimtab_collectives::{Lane, Mesh, MeshErrorKind, MeshOptions, Route, Summing};

const SIZES: [usize; 13] = [1, 2, 3, 4, 5, 7, 8, 11, 13, 17, 23, 32, 67];

async fn meshes(size: usize, route: Route) -> Vec<Mesh> {
    Mesh::in_process(size, MeshOptions { route, ..MeshOptions::default() }).await
}

/// Of many lengths, empty included.
fn part(from: usize, to: usize) -> Bytes {
    format!("{from}>{to};").repeat((from * 7 + to * 3) % 5).into()
}

/// Of every width, so that some sums wrap.
fn vector(rank: usize, length: usize) -> Vec<i64> {
    let value = |index: usize| ((rank * 31 + index + 1) as i64).wrapping_mul(0x2545_f491_4f6c_dd1d);
    (0..length).map(|index| value(index) >> (index / 40 % 64)).collect()
}

fn sum_of(ranks: usize, length: usize) -> Vec<i64> {
    (0..ranks).fold(vec![0; length], |sum, rank| {
        sum.iter().zip(vector(rank, length)).map(|(a, b)| a.wrapping_add(b)).collect()
    })
}

async fn check_all_to_all(lane: &mut Lane) {
    let (rank, size) = (lane.rank(), lane.size());
    let incoming = lane.all_to_all((0..size).map(|to| part(rank, to)).collect()).await.unwrap();
    assert_eq!(incoming.len(), size);
    for (from, bytes) in incoming.iter().enumerate() {
        assert_eq!(*bytes, part(from, rank), "size {size}");
        assert!(from == rank || bytes.is_empty() || bytes.as_ptr().addr() % 8 == 0);
    }
}

#[tokio::test]
async fn all_to_all_delivers_the_same_by_every_route() {
    for size in SIZES {
        for route in [Route::Direct, Route::TwoHop, Route::Hubs] {
            let meshes = meshes(size, route).await;
            join_all(meshes.iter().map(async |mesh| {
                let mut lane = mesh.lane(0);
                check_all_to_all(&mut lane).await;
                check_all_to_all(&mut lane).await;
            }))
            .await;
        }
    }
}

#[tokio::test]
async fn a_scan_is_right_however_short_the_last_block_and_keeps_to_the_links_opened_ahead() {
    for size in (1..=40).chain([65, 66, 81, 127, 257, 259, 321]) {
        join_all(meshes(size, Route::TwoHop).await.iter().map(async |mesh| {
            mesh.open_links();
            let (mut lane, opened) = (mesh.lane(0), mesh.links());
            let scan = lane.scan(&vector(lane.rank(), 2)).await.unwrap();
            assert_eq!((scan.before, scan.total), (sum_of(lane.rank(), 2), sum_of(size, 2)), "size {size}");
            check_all_to_all(&mut lane).await;
            lane.all_gather(Bytes::new()).await.unwrap();
            assert_eq!(mesh.links(), opened, "size {size}");
        }))
        .await;
    }
}

#[tokio::test]
async fn heads_sum_and_scan_in_few_messages_and_keep_to_the_links_opened_ahead() {
    let options = MeshOptions { route: Route::TwoHop, summing: Summing::Heads, ..MeshOptions::default() };
    for size in (1..=40).chain([65, 127, 128, 129, 145, 257, 273]) {
        let sent = join_all(Mesh::in_process(size, options).await.iter().map(async |mesh| {
            mesh.open_links();
            let (mut lane, opened) = (mesh.lane(0), mesh.links());
            let mut values = vector(lane.rank(), 3);
            let scan = lane.scan(&values).await.unwrap();
            assert_eq!((scan.before, scan.total), (sum_of(lane.rank(), 3), sum_of(size, 3)), "size {size}");
            lane.all_reduce(&mut values).await.unwrap();
            assert_eq!((values, mesh.links()), (sum_of(size, 3), opened), "size {size}");
            lane.stats().messages_sent as usize
        }))
        .await;
        assert!(size < 65 || sent.iter().sum::<usize>() < 2 * 3 * size, "size {size}");
    }
}

#[tokio::test]
async fn parts_of_a_mesh_trade_apart_by_every_route_and_keep_to_the_links_opened_ahead() {
    for (size, stride) in [(2, 2), (9, 1), (17, 2), (35, 4), (67, 4), (70, 8)] {
        for route in [Route::Direct, Route::TwoHop, Route::Hubs] {
            join_all(meshes(size, route).await.iter().map(async |mesh| {
                let mut lane = mesh.lane(0);
                lane.open_links_among(stride);
                let (rank, opened) = (lane.rank(), mesh.links());
                let among = (rank % stride..size).step_by(stride);
                let outgoing = among.clone().map(|to| part(rank, to)).collect();
                let incoming = lane.all_to_all_among(stride, outgoing, None).await.unwrap();
                assert!(incoming.into_iter().eq(among.map(|from| part(from, rank))), "{route:?} at {size}");
                assert_eq!(mesh.links(), opened, "{route:?} at {size}");
            }))
            .await;
        }
    }
}

#[tokio::test]
async fn hubs_take_few_messages_and_are_chosen_for_hundreds_on_one_machine() {
    let forced = (1..=20).chain([33, 65, 129]).map(|size| (size, Route::Hubs));
    for (size, route) in forced.chain([(257, Route::Auto), (273, Route::Auto)]) {
        let total = sum_of(size, 17_000);
        let sent = join_all(meshes(size, route).await.iter().map(async |mesh| {
            mesh.open_links();
            let (mut lane, opened) = (mesh.lane(0), mesh.links());
            check_all_to_all(&mut lane).await;
            let mut values = vector(lane.rank(), total.len());
            lane.all_reduce(&mut values).await.unwrap();
            assert!(values == total, "size {size}");
            let sent = lane.stats().messages_sent as usize;
            assert_eq!(lane.scan(&[1]).await.unwrap().before, [lane.rank() as i64]);
            lane.all_gather(Bytes::new()).await.unwrap();
            assert_eq!(mesh.links(), opened, "size {size}");
            sent
        }))
        .await;
        assert!(sent.iter().sum::<usize>() <= (9 + 3) * size, "size {size}");
    }
}

#[tokio::test]
async fn sums_are_exact_for_short_and_long_vectors() {
    for size in SIZES {
        for length in [0, 1, 3000, 20_001] {
            let total = sum_of(size, length);
            join_all(Lane::in_process(size).await.into_iter().map(async |mut lane| {
                let mut values = vector(lane.rank(), length);
                let scan = lane.scan(&values).await.unwrap();
                assert!(scan.total == total && scan.before == sum_of(lane.rank(), length), "size {size}");
                lane.all_reduce(&mut values).await.unwrap();
                assert!(values == total, "size {size}, length {length}");
            }))
            .await;
        }
    }
}

#[tokio::test]
async fn trees_keep_the_order_of_ranks() {
    for size in SIZES {
        let all: Vec<Bytes> = (0..size).map(|rank| part(rank, 1)).collect();
        join_all(Lane::in_process(size).await.into_iter().map(async |mut lane| {
            let own = part(lane.rank(), 1);
            assert_eq!(lane.gather(own.clone()).await.unwrap(), (lane.rank() == 0).then(|| all.clone()));
            assert_eq!(lane.all_gather(own.clone()).await.unwrap(), all);
            assert_eq!(lane.broadcast(own).await.unwrap(), all[0]);
        }))
        .await;
    }
}

#[tokio::test]
async fn neighbours_exchange_without_the_rest() {
    let lanes = Lane::in_process(9).await;
    join_all(lanes.into_iter().skip(3).take(3).map(async |mut lane| {
        let rank = lane.rank();
        let incoming = lane.exchange_with([5, 3, 4].map(|to| (to, part(rank, to))).into()).await.unwrap();
        assert_eq!(incoming, [5, 3, 4].map(|from| part(from, rank)));
    }))
    .await;
}

#[tokio::test]
async fn a_large_mesh_needs_few_links_and_a_long_sum_few_bytes() {
    let (size, length) = (211, 20_000);
    let meshes = meshes(size, Route::Auto).await;
    let tasks = meshes.iter().map(|mesh| mesh.lane(0)).map(|mut lane| {
        tokio::spawn(async move {
            lane.all_reduce(&mut vec![i64::MAX / 1000; length]).await.unwrap();
            assert!(lane.stats().bytes_sent < 2 * 8 * length as u64);
            check_all_to_all(&mut lane).await;
            assert_eq!(lane.scan(&[1]).await.unwrap().before, [lane.rank() as i64]);
            lane.all_gather(Bytes::new()).await.unwrap();
        })
    });
    join_all(tasks).await.into_iter().for_each(Result::unwrap);
    assert!(meshes.iter().all(|mesh| mesh.links() < size / 3));
}

#[tokio::test]
async fn members_that_disagree_fail_instead_of_misreading() {
    let [mut a, mut b] = Lane::in_process(2).await.try_into().ok().unwrap();
    let (mut one, mut two) = ([1], [1, 2]);
    let (short, long) = tokio::join!(a.all_reduce(&mut one), b.all_reduce(&mut two));
    assert!([short.unwrap_err().kind, long.unwrap_err().kind].contains(&MeshErrorKind::Protocol));

    let [mut a, mut b] = Lane::in_process(2).await.try_into().ok().unwrap();
    let (sum, scan) = tokio::join!(a.all_reduce(&mut one), b.scan(&[1]));
    assert!([sum.unwrap_err().kind, scan.unwrap_err().kind].contains(&MeshErrorKind::Protocol));
}

#[test]
fn a_solo_lane_needs_no_runtime() {
    futures::executor::block_on(async {
        let mut lane = Lane::solo();
        check_all_to_all(&mut lane).await;
        let mut values = vector(0, 20_000);
        lane.all_reduce(&mut values).await.unwrap();
        assert!(values == vector(0, 20_000));
    });
}
