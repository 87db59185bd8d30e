//! Every collective against its definition, for awkward sizes.

use bytes::Bytes;
use futures::future::join_all;
use trimtab_net::collectives::{Communicator, Mesh, MeshErrorKind, Tag};

const SIZES: [usize; 13] = [1, 2, 3, 4, 5, 7, 8, 11, 13, 17, 23, 32, 67];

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

fn tag(index: usize) -> Tag {
    Tag { sequence: 0, kind: 0, indices: [index as u32; 3] }
}

#[tokio::test]
async fn messages_are_matched_by_their_tags_in_any_order() {
    join_all(Communicator::in_process(5).await.into_iter().map(async |member| {
        let parts = |from, to, index| vec![part(from, to + index), Bytes::new(), part(index, from)];
        for (peer, index) in (0..5).flat_map(|peer| (0..3).map(move |index| (peer, index))) {
            member.send(peer, tag(index), parts(member.rank(), peer, index)).unwrap();
        }
        for (peer, index) in (0..5).flat_map(|peer| (0..3).map(move |index| (peer, index))).rev() {
            assert_eq!(member.receive(peer, tag(index)).await.unwrap(), parts(peer, member.rank(), index));
        }
    }))
    .await;
}

#[tokio::test]
async fn sums_are_exact() {
    for (size, length) in SIZES.into_iter().flat_map(|size| [0, 1, 3000].map(|length| (size, length))) {
        let total = sum_of(size, length);
        join_all(Communicator::in_process(size).await.into_iter().map(async |member| {
            let mut values = vector(member.rank(), length);
            member.all_reduce(&mut values).await.unwrap();
            assert!(values == total, "size {size}, length {length}");
        }))
        .await;
    }
}

#[tokio::test]
async fn trees_keep_the_order_of_ranks() {
    for size in SIZES {
        let all: Vec<Bytes> = (0..size).map(|rank| part(rank, 1)).collect();
        join_all(Communicator::in_process(size).await.into_iter().map(async |member| {
            let own = part(member.rank(), 1);
            assert_eq!(member.gather(own.clone()).await.unwrap(), (member.rank() == 0).then(|| all.clone()));
            assert_eq!(member.all_gather(own.clone()).await.unwrap(), all);
            assert_eq!(member.broadcast(own).await.unwrap(), all[0]);
        }))
        .await;
    }
}

#[tokio::test]
async fn a_large_mesh_needs_few_links() {
    let meshes = Mesh::in_process(211).await;
    join_all(meshes.iter().map(async |mesh| mesh.communicator(0).all_reduce(&mut [1]).await.unwrap())).await;
    assert!(meshes.iter().all(|mesh| mesh.links() <= 17));
}

#[tokio::test]
async fn members_that_disagree_fail_instead_of_misreading() {
    let [a, b] = Communicator::in_process(2).await.try_into().ok().unwrap();
    let (mut one, mut two) = ([1], [1, 2]);
    let (short, long) = tokio::join!(a.all_reduce(&mut one), b.all_reduce(&mut two));
    assert!([short.unwrap_err().kind, long.unwrap_err().kind].contains(&MeshErrorKind::Protocol));

    let [a, b] = Communicator::in_process(2).await.try_into().ok().unwrap();
    let (sum, _) = tokio::join!(a.all_reduce(&mut one), b.gather(trimtab_net::collectives::pack(&[1])));
    assert_eq!(sum.unwrap_err().kind, MeshErrorKind::Protocol);

    let [a, b] = Communicator::in_process(2).await.try_into().ok().unwrap();
    [0, 0, 1].into_iter().for_each(|index| b.send(0, tag(index), Vec::new()).unwrap());
    assert_eq!(a.receive(1, tag(1)).await.unwrap_err().kind, MeshErrorKind::Protocol);
}

#[test]
fn a_solo_communicator_needs_no_runtime() {
    futures::executor::block_on(async {
        let (member, mut values) = (Communicator::solo(), vector(0, 20_000));
        member.send(0, tag(0), vec![part(1, 2)]).unwrap();
        assert_eq!(member.receive(0, tag(0)).await.unwrap(), [part(1, 2)]);
        member.all_reduce(&mut values).await.unwrap();
        assert!(values == vector(0, 20_000));
    });
}
