//! Rerouting equals the plainest reading of its rule, however the tokens are shared among hosts.

use std::collections::BTreeSet;

use proptest::prelude::*;
use trimtab_balance::{GroupLimit, ReroutedPart, reroute, stale_parts, top_k};
use trimtab_numerics::Random;

#[derive(Debug)]
struct Layer {
    scores_te: Vec<f32>,
    bias_e: Vec<f32>,
    limit: Option<GroupLimit>,
    top_k: usize,
    chosen_tk: Vec<u32>,
    room_e: Vec<u64>,
}

/// Scores lie on a coarse grid, so that ties are common. The room is from half to twice what the tokens need.
fn layers() -> impl Strategy<Value = Layer> {
    (2..5usize, 2..6usize, 1..5usize, 1..120usize, any::<u64>()).prop_map(
        |(groups, size, k, tokens, seed)| {
            let (experts, k) = (groups * size, k.min(groups * size - 1));
            let draw = |purpose, len: usize, below: usize| {
                (0..len as u64).map(move |index| Random::new(seed, purpose).below(index, below as u64))
            };
            let grid = |purpose, len| Vec::from_iter(draw(purpose, len, 16).map(|it| it as f32 / 16.0));
            let (scores_te, bias_e) = (grid("scores", tokens * experts), grid("bias", experts));
            let mut chosen_tk = vec![0; tokens * k];
            top_k(&scores_te, &bias_e, k, &mut chosen_tk);
            let limit = (seed % 3 == 0 && k < groups).then_some(GroupLimit {
                groups,
                top_groups: k,
                ranks_by_best: false,
                leaves_full_groups: false,
                moves_whole_tokens: false,
            });
            let limit = limit.map(|limit| GroupLimit { top_groups: 1.max(limit.top_groups - 1), ..limit });
            let room_e = draw("room", experts, 1 + (1 + seed as usize % 4) * tokens * k / experts).collect();
            Layer { scores_te, bias_e, limit, top_k: k, chosen_tk, room_e }
        },
    )
}

impl Layer {
    fn naive(&self) -> (Vec<u32>, Vec<u64>) {
        let (mut chosen_tk, mut room_e, experts) =
            (self.chosen_tk.clone(), self.room_e.clone(), self.bias_e.len());
        for (chosen_k, scores_e) in chosen_tk.chunks_mut(self.top_k).zip(self.scores_te.chunks(experts)) {
            let value = |expert: u32| scores_e[expert as usize] + self.bias_e[expert as usize];
            let mut ranked = Vec::from_iter(0..experts as u32);
            ranked.sort_by(|&a, &b| value(b).total_cmp(&value(a)));
            for choice in 0..self.top_k {
                let is_within_limit = |expert: u32, limit: GroupLimit| {
                    let group = |expert: &u32| *expert as usize / (experts / limit.groups);
                    let others = [&chosen_k[..choice], &chosen_k[choice + 1..]].concat();
                    let used = BTreeSet::from_iter(others.iter().map(group));
                    used.contains(&group(&expert)) || used.len() < limit.top_groups
                };
                let others = ranked.iter().copied().filter(|&expert| {
                    !chosen_k.contains(&expert) && self.limit.is_none_or(|it| is_within_limit(expert, it))
                });
                let taker = [chosen_k[choice]].into_iter().chain(others).find(|&it| room_e[it as usize] > 0);
                if let Some(taker) = taker {
                    chosen_k[choice] = taker;
                    room_e[taker as usize] -= 1;
                }
            }
        }
        (chosen_tk, room_e)
    }

    /// Reroutes parts of so many tokens at once until none is stale. Returns the choices, and the number of tries.
    fn in_parallel(&self, part_tokens: usize) -> (Vec<u32>, usize) {
        let experts = self.bias_e.len();
        let counts = |chosen: &[u32]| {
            Vec::from_iter((0..experts as u32).map(|it| chosen.iter().filter(|&&e| e == it).count() as u64))
        };
        let scores = Vec::from_iter(self.scores_te.chunks(part_tokens * experts));
        let first = Vec::from_iter(self.chosen_tk.chunks(part_tokens * self.top_k).map(<[u32]>::to_vec));
        let unrouted = |chosen: &Vec<u32>| ReroutedPart { counts_e: counts(chosen), guessed_room_e: None };
        let (mut chosen, mut parts) = (first.clone(), Vec::from_iter(first.iter().map(unrouted)));
        for tries in 0..=parts.len() {
            let stale = stale_parts(&self.room_e, &mut parts);
            if stale.is_empty() {
                return (chosen.concat(), tries);
            }
            for part in stale {
                chosen[part].clone_from(&first[part]);
                let mut room_e = parts[part].guessed_room_e.clone().unwrap();
                reroute(scores[part], &self.bias_e, self.limit, &mut chosen[part], &mut room_e);
                parts[part].counts_e = counts(&chosen[part]);
            }
        }
        panic!("more tries than parts");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn it_matches_a_sort_of_every_token(layer in layers()) {
        let (mut chosen_tk, mut room_e) = (layer.chosen_tk.clone(), layer.room_e.clone());
        let rerouted = reroute(&layer.scores_te, &layer.bias_e, layer.limit, &mut chosen_tk, &mut room_e);
        prop_assert_eq!(rerouted as usize, chosen_tk.iter().zip(&layer.chosen_tk).filter(|(a, b)| a != b).count());
        prop_assert_eq!((chosen_tk, room_e), layer.naive());
    }

    #[test]
    fn parts_in_parallel_reach_the_sequential_result(layer in layers(), part_tokens in 1..40usize) {
        prop_assert_eq!(layer.in_parallel(part_tokens).0, layer.naive().0);
    }

    #[test]
    fn so_they_do_if_tokens_leave_full_groups(mut layer in layers(), part_tokens in 1..40usize, moves_whole_tokens: bool) {
        let groups = (2..).find(|groups| layer.bias_e.len() % groups == 0).unwrap();
        layer.limit = Some(GroupLimit { groups, top_groups: 1 + part_tokens % (groups - 1), moves_whole_tokens, ..ONE_OF_THREE });
        let mut chosen_tk = layer.chosen_tk.clone();
        reroute(&layer.scores_te, &layer.bias_e, layer.limit, &mut chosen_tk, &mut layer.room_e.clone());
        prop_assert_eq!(layer.in_parallel(part_tokens).0, chosen_tk);
    }

    #[test]
    fn a_token_loses_a_choice_only_if_no_allowed_groups_have_room_for_all(
        room_e in prop::collection::vec(0..2u64, 15),
        (top_groups, first_k) in (1..4usize).prop_flat_map(|groups| {
            let of_the_first_groups = Vec::from_iter(0..3 * groups as u32);
            (Just(groups), prop::sample::subsequence(of_the_first_groups, 1..=3 * groups).prop_shuffle())
        }),
        scores_e in prop::collection::vec(0.0..1f32, 15),
    ) {
        let (limit, mut chosen_k) = (GroupLimit { groups: 5, top_groups, ..ONE_OF_THREE }, first_k.clone());
        reroute(&scores_e, &[0.0; 15], Some(limit), &mut chosen_k, &mut room_e.clone());
        let mut room_g = Vec::from_iter(room_e.chunks(3).map(|it| it.iter().sum::<u64>() as usize));
        room_g.sort_unstable();
        let could_fit = room_g.iter().rev().take(top_groups).sum::<usize>() >= first_k.len();
        prop_assert_eq!(chosen_k.iter().all(|&it| room_e[it as usize] > 0), could_fit);
        prop_assert_eq!(BTreeSet::from_iter(&chosen_k).len(), first_k.len());
        chosen_k.retain(|&it| room_e[it as usize] > 0);
        prop_assert!(BTreeSet::from_iter(chosen_k.iter().map(|it| it / 3)).len() <= top_groups);
    }

    #[test]
    fn one_full_expert_takes_one_try_and_none_takes_none(layer in layers(), part_tokens in 1..40usize) {
        let mut layer = Layer { room_e: vec![1000; layer.bias_e.len()], ..layer };
        prop_assert_eq!(layer.in_parallel(part_tokens).1, 0);
        layer.room_e[layer.chosen_tk[0] as usize] = 0;
        prop_assert_eq!(layer.in_parallel(part_tokens).1, 1);
    }
}

#[test]
fn scores_that_are_not_finite_still_find_distinct_experts() {
    for bad in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY] {
        let mut chosen_k = [0, 1];
        assert_eq!(reroute(&[bad; 4], &[0.0; 4], None, &mut chosen_k, &mut [0, 0, 5, 5]), 2);
        assert_eq!(chosen_k, [2, 3]);
    }
}

const ONE_OF_THREE: GroupLimit = GroupLimit {
    groups: 3,
    top_groups: 1,
    ranks_by_best: false,
    leaves_full_groups: true,
    moves_whole_tokens: true,
};

fn experts_of_a_token_in_the_first_group(mut room_e: [u64; 6]) -> [u32; 2] {
    let mut chosen_k = [0, 1];
    reroute(&[0.6, 0.5, 0.4, 0.3, 0.2, 0.1], &[0.0; 6], Some(ONE_OF_THREE), &mut chosen_k, &mut room_e);
    chosen_k
}

#[test]
fn a_token_leaves_a_full_group_for_the_best_that_takes_all_its_choices() {
    assert_eq!(experts_of_a_token_in_the_first_group([0, 0, 1, 1, 1, 1]), [2, 3]);
    assert_eq!(experts_of_a_token_in_the_first_group([0, 0, 1, 0, 1, 1]), [4, 5]);
    assert_eq!(experts_of_a_token_in_the_first_group([0, 0, 1, 0, 1, 0]), [2, 1]);
}

#[test]
fn nothing_is_dropped_while_another_group_has_room() {
    assert_eq!(experts_of_a_token_in_the_first_group([1, 0, 1, 1, 1, 1]), [2, 3]);
}

#[test]
fn in_an_earlier_job_a_choice_that_has_room_stays() {
    let (limit, mut chosen_k) = (GroupLimit { moves_whole_tokens: false, ..ONE_OF_THREE }, [0, 1]);
    reroute(&[0.5; 6], &[0.0; 6], Some(limit), &mut chosen_k, &mut [1, 0, 1, 1, 1, 1]);
    assert_eq!(chosen_k, [0, 1]);
}
