//! Each assignment is processed exactly once or logged as dropped, or else the step is refused.

use super::*;

/// A row of [`JOB`] on the wire: a tag and 20 values of bf16.
const ROW_BYTES: usize = 44;
/// All-to-alls in a wave of [`JOB`].
const EXCHANGES: usize = 8;

/// Damages the parcel that a host sends to rank 0 in one of its all-to-alls.
#[derive(Default)]
pub(crate) struct Tamper {
    exchanges_to_spare: usize,
    damage: Option<fn(&mut Vec<u8>)>,
}

impl Tamper {
    pub fn apply(&mut self, mut parcels: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        match self.exchanges_to_spare.checked_sub(1) {
            Some(left) => self.exchanges_to_spare = left,
            None => self.damage.take().into_iter().for_each(|damage| damage(&mut parcels[0])),
        }
        parcels
    }
}

#[tokio::test]
async fn a_row_lost_or_repeated_in_any_exchange_gets_the_step_refused() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |parcel| drop(parcel.drain(..ROW_BYTES)),
        |parcel| *parcel = [&parcel[..ROW_BYTES], parcel].concat(),
        |parcel| parcel.copy_within(..ROW_BYTES, ROW_BYTES),
    ];
    let fixture = Fixture::new(&[]);
    for (wave, exchanges_to_spare) in (0..2 * EXCHANGES).map(|at| (at / EXCHANGES, at % EXCHANGES)) {
        for (kind, damage) in damages.into_iter().enumerate() {
            let mut cluster = fixture.start(3, 1, None).await;
            cluster.trainers[1].tracks[wave].peers.tamper =
                Tamper { exchanges_to_spare, damage: Some(damage) };
            let error = cluster.step().await.err();
            let refused = matches!(error, Some(TrainError::Refused(_)));
            assert!(refused, "damage {kind} in exchange {exchanges_to_spare} of wave {wave} gave {error:?}");
        }
    }
}

#[tokio::test]
async fn a_replica_that_has_drifted_gets_the_step_refused() {
    let mut cluster = Fixture::new(&[]).start(3, 1, None).await;
    // Rank 0 is the odd one, and its own checksums pass, as after a wrong update.
    let Trainer { state, kernels, .. } = &mut cluster.trainers[0];
    state.dense.weights[77] += 1e-6;
    state.seal();
    kernels.model.load_dense(&state.dense.weights, &mut kernels.dense);
    let error = cluster.step().await.err().unwrap();
    assert!(matches!(&error, TrainError::Corrupt { rank: 0, what } if what.contains("replica")), "{error}");
}

#[tokio::test]
async fn drops_equal_an_independent_recount() {
    for zones in ["exchange.zones=1", "exchange.zones=4"] {
        recount_drops(&Fixture::new(&["eval.every=100", "exchange.district_hosts=2", zones])).await;
    }
}

async fn recount_drops(fixture: &Fixture) {
    let (geometry, capacity) = (fixture.job.geometry(), (1800 * 2usize).div_ceil(7));
    let mut cluster = fixture.start(5, 1, None).await;
    for step in 1..=3 {
        let saved = cluster.step().await.unwrap();
        let mut expected = Vec::new();
        for layer in 0..2 {
            let mut packs: Vec<_> = cluster.trainers.iter().flat_map(Trainer::packs).collect();
            packs.sort_by_key(|pack| pack.sequences.start);
            let choices = packs.iter().flat_map(|pack| pack.layers[layer].experts.iter().copied());
            let mut assignments: Vec<(usize, u32)> =
                choices.enumerate().map(|(at, expert)| (at / 2, expert)).collect();
            assignments.sort_by_key(|(token, _)| geometry.slice_of(token / geometry.seq_len));
            let (mut queued, before) = ([0; 7], expected.len());
            for (token, expert) in assignments {
                queued[expert as usize] += 1;
                if queued[expert as usize] > capacity {
                    let (layer, token) = (layer as u32, token as u64);
                    expected.push(DropRecord { step, layer, token, expert, reason: DropReason::Capacity });
                }
            }
            assert_eq!(saved.record.layers[layer].demand, queued.map(|demand| demand as u64));
            assert_eq!(saved.record.layers[layer].dropped as usize, expected.len() - before);
        }
        expected.sort();
        assert!(!expected.is_empty());
        assert_eq!(read_ledger(step, &saved.ledger).unwrap(), expected);
    }
}
