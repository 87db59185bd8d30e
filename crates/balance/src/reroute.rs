//! Gives an assignment whose expert is full to the token's best expert that has room.
//!
//! The rule is sequential: [`reroute`] takes assignments in canonical order, and each sees the room that all earlier ones
//! have left. So it is causal, it does not depend on the hosts, and it moves only the choices of tokens that would have lost one.
//!
//! Hosts apply it in parallel, each to its own parts of that order, from a guess of the room at the start of each part.
//! [`stale_parts`] finds the parts whose guess made a difference. The first of those then gets the true room, so the
//! guesses end after at most as many tries as there are parts, with the result of the sequential rule.

use crate::GroupLimit;

/// Takes consecutive tokens' assignments out of `room_e`, choice after choice, and returns how many it rerouted.
///
/// The best expert is that of the greatest `score + bias` among those that the token has not chosen, and the lower one
/// wins a tie. Under a `limit`, the token's experts stay within as many groups as it allows, if possible in groups
/// that have room for its later choices too. An assignment that finds no room keeps its expert, which drops it.
pub fn reroute(
    scores_te: &[f32],
    bias_e: &[f32],
    limit: Option<GroupLimit>,
    chosen_tk: &mut [u32],
    room_e: &mut [u64],
) -> u64 {
    let (tokens, mut rerouted) = (scores_te.len() / bias_e.len(), 0);
    let top_k = (chosen_tk.len() / tokens.max(1)).max(1);
    assert!(room_e.len() == bias_e.len() && chosen_tk.len() * bias_e.len() == scores_te.len() * top_k);
    for (scores_e, chosen_k) in scores_te.chunks_exact(bias_e.len()).zip(chosen_tk.chunks_exact_mut(top_k)) {
        let mut is_refused_k = Vec::from_iter(chosen_k.iter().map(|&expert| room_e[expert as usize] == 0));
        if let Some(limit) =
            limit.filter(|it| it.leaves_full_groups && it.moves_whole_tokens && is_refused_k.contains(&true))
        {
            give_up_binding_choices(limit, chosen_k, room_e, &mut is_refused_k);
        }
        for choice in 0..top_k {
            if is_refused_k[choice] {
                let (experts, is_new) = (bias_e.len(), |expert| !chosen_k.contains(&expert));
                let best_within = |limit: GroupLimit, wanted| {
                    let binds =
                        |&at: &usize| if limit.leaves_full_groups { !is_refused_k[at] } else { at != choice };
                    let bound = (0..top_k).filter(binds).map(|at| chosen_k[at]);
                    let free = (0..experts as u32).filter(|&it| room_e[it as usize] > 0 && is_new(it));
                    let is_open_g = limit.open_groups(experts, bound, free, wanted);
                    let is_allowed = |it| is_new(it) && is_open_g[it as usize / (experts / limit.groups)];
                    best_with_room(scores_e, bias_e, room_e, is_allowed)
                };
                let best = match limit {
                    Some(limit) if limit.leaves_full_groups => {
                        let refused = is_refused_k[choice..].iter().filter(|&&it| it).count();
                        best_within(limit, refused).or_else(|| best_within(limit, 1))
                    }
                    Some(limit) => best_within(limit, 1),
                    None => best_with_room(scores_e, bias_e, room_e, is_new),
                };
                let Some(best) = best else { continue };
                is_refused_k[choice] = false;
                chosen_k[choice] = best;
                rerouted += 1;
            }
            room_e[chosen_k[choice] as usize] -= 1;
        }
    }
    rerouted
}

/// If some groups have room for all of a token's choices, it gives up those that would keep it out of all such groups.
/// Its better choices stay first.
fn give_up_binding_choices(limit: GroupLimit, chosen_k: &[u32], room_e: &[u64], is_refused_k: &mut [bool]) {
    let (experts, mut staying) = (room_e.len(), Vec::new());
    let open_groups = |staying: &[u32]| {
        let free = (0..experts as u32).filter(|it| room_e[*it as usize] > 0 && !staying.contains(it));
        limit.open_groups(experts, staying.iter().copied(), free, chosen_k.len() - staying.len())
    };
    if !open_groups(&[]).contains(&true) {
        return;
    }
    for (&expert, is_refused) in chosen_k.iter().zip(is_refused_k).filter(|(_, is_refused)| !**is_refused) {
        match open_groups(&staying)[expert as usize / (experts / limit.groups)] {
            true => staying.push(expert),
            false => *is_refused = true,
        }
    }
}

fn best_with_room(
    scores_e: &[f32],
    bias_e: &[f32],
    room_e: &[u64],
    is_allowed: impl Fn(u32) -> bool,
) -> Option<u32> {
    let (mut best, mut best_value) = (None, f32::NEG_INFINITY);
    for (expert, ((score, bias), &room)) in (0..).zip(scores_e.iter().zip(bias_e).zip(room_e)) {
        // This also turns NaN into a value that beats no expert at all.
        let value = (score + bias).max(f32::MIN);
        if value > best_value && room > 0 && is_allowed(expert) {
            (best, best_value) = (Some(expert), value);
        }
    }
    best
}

/// A run of the canonical order that one host reroutes.
#[derive(Clone, Debug)]
pub struct ReroutedPart {
    /// Each expert's assignments, dropped ones included.
    pub counts_e: Vec<u64>,
    /// The room at its start from which those counts came. `None` if it has not been rerouted.
    pub guessed_room_e: Option<Vec<u64>>,
}

/// The indices of the consecutive `parts` that must be rerouted again, if `room_e` is left before the first. Each of
/// them gets a new guess, from the present counts of those before it. Once there are none, all counts are final.
pub fn stale_parts(room_e: &[u64], parts: &mut [ReroutedPart]) -> Vec<usize> {
    let (mut room_e, mut stale) = (room_e.to_vec(), Vec::new());
    for (index, part) in parts.iter_mut().enumerate() {
        let is_harmless = |(expert, (&count, &room)): (usize, (&u64, &u64))| {
            let guess = part.guessed_room_e.as_ref().map_or(u64::MAX, |guess_e| guess_e[expert]);
            // A wrong guess changes nothing if the expert refuses no assignment, under the guess or in truth.
            guess == room || (count < guess && count <= room)
        };
        if !part.counts_e.iter().zip(&room_e).enumerate().all(is_harmless) {
            part.guessed_room_e = Some(room_e.clone());
            stale.push(index);
        }
        room_e.iter_mut().zip(&part.counts_e).for_each(|(room, &count)| *room = room.saturating_sub(count));
    }
    stale
}
