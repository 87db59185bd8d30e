//! Changing a token changes the route, drop and output of no token before it in canonical order.

use trimtab_balance::capacity;

use super::super::packs::Division;
use super::super::step::Limits;
use super::super::wave::Wave;
use super::*;

/// All that happened to one token on its way up through the layers.
#[derive(Clone, Debug, Default, PartialEq)]
struct Fate {
    experts: Vec<u32>,
    /// Layer and expert.
    dropped: Vec<(usize, u32)>,
    output_bits: Vec<u32>,
}

/// The next step's forward pass, with the token at index `changed` replaced. Gives each token's fate.
async fn forward(trainer: &mut Trainer, changed: Option<usize>) -> Vec<Fate> {
    let (model, geometry) = (trainer.job.spec.model.clone(), trainer.geometry);
    let division = Division::new(geometry, trainer.districts, &trainer.pace.pack_shares());
    let mut tracks = std::mem::take(&mut trainer.tracks);
    let read = |sequence, tokens: &mut [u32]| {
        let source = trainer.batches.read(trainer.state.step + 1, sequence, tokens);
        if let Some(token) = changed.filter(|token| token / geometry.seq_len == sequence) {
            tokens[token % geometry.seq_len] ^= 1;
        }
        source
    };
    let limits =
        Limits { capacity: capacity(1.0, geometry.tokens() as u64, model.top_k, model.experts), spill: true };
    let sums = trainer.zeroed_sums(&division);
    let go_up = async |mut wave: Wave| {
        wave.read_packs(read).unwrap();
        for layer in 0..model.layers {
            wave.layer_forward(layer, limits, &sums).await.unwrap();
        }
    };
    join_all(trainer.waves(&mut tracks, &division).map(go_up)).await;
    trainer.tracks = tracks;

    let mut fates = vec![Fate::default(); geometry.tokens()];
    for drop in sums.ledger.into_inner().drops {
        fates[drop.token as usize].dropped.push((drop.layer as usize, drop.expert));
    }
    for pack in trainer.packs() {
        let fates = &mut fates[pack.sequences.start * geometry.seq_len..];
        for layer in &pack.layers {
            fates
                .iter_mut()
                .zip(layer.experts.chunks(model.top_k))
                .for_each(|(fate, chosen)| fate.experts.extend(chosen));
        }
        for (fate, output) in fates.iter_mut().zip(pack.stream.chunks(model.hidden)) {
            fate.output_bits = output.iter().map(|value| value.to_bits()).collect();
        }
    }
    fates
}

#[tokio::test]
async fn a_token_affects_nothing_before_it() {
    let in_groups = ["balance.count_lag=2", "balance.group_tokens=600"];
    for overrides in [&[][..], &in_groups, &["balance.steer.nudge=\"counts\""], &["exchange.waves=1"]] {
        let fixture = Fixture::new(overrides);
        let mut cluster = fixture.start(1, 1, None).await;
        for _ in 0..3 {
            cluster.step().await.unwrap();
        }
        let (trainer, geometry) = (&mut cluster.trainers[0], fixture.job.geometry());
        let mut canonical: Vec<usize> = (0..geometry.tokens()).collect();
        canonical.sort_by_key(|token| geometry.slice_of(token / geometry.seq_len));

        let original = forward(trainer, None).await;
        assert!(original.iter().any(|fate| !fate.dropped.is_empty()));
        let mut steered_others = false;
        for (order, &changed) in canonical.iter().enumerate().skip(5).step_by(89) {
            let fates = forward(trainer, Some(changed)).await;
            for &earlier in &canonical[..order] {
                assert_eq!(fates[earlier], original[earlier], "token {changed} changed token {earlier}");
            }
            assert_ne!(fates[changed], original[changed]);
            let elsewhere = |token: &usize| token / geometry.seq_len != changed / geometry.seq_len;
            let rerouted = |token: usize| fates[token].experts[..2] != original[token].experts[..2];
            steered_others |= (0..fates.len()).filter(elsewhere).any(rerouted);
        }
        // In the first layer only the controller links sequences, so a leak through it would have shown.
        assert!(steered_others, "{overrides:?}");
    }
}
