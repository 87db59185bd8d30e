//! Hidden states on their way from the token holders of one span to those of the next, and their gradient on its way back.
//!
//! Invariants:
//! - They travel exactly, so where a pipeline is cut cannot change a bit. If the engine has rounded them to bfloat16, that
//!   takes half the bytes.
//! - Something comes back in an evaluation too, so no stage is ever ahead by more than the microbatches in flight.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join_all;
use trimtab_job::placement::TokenHolder;

use crate::TrainError;
use crate::batch::{Batch, Direction};
use crate::error::garbled;
use crate::exec::{Address, Place};

/// One microbatch at the start of a span, as one of the token holders on either side sees it.
pub(crate) struct Boundary<'a> {
    pub batch: &'a Batch<'a>,
    pub microbatch: usize,
    /// The first layer above it.
    pub layer: usize,
    pub holder: &'a TokenHolder,
}

impl Boundary<'_> {
    /// Where microbatches are dealt, chooses the host on the upper side.
    pub async fn deal(&self) -> Result<(), TrainError> {
        let Some(dealing) = &self.batch.dealing else { return Ok(()) };
        dealing.deal_on(self.batch).await
    }

    /// Sends the [`pack`]ed values of each of the holder's chunks to the host that has that chunk on the other side.
    pub async fn send(&self, direction: Direction, by_chunk: Vec<Bytes>) -> Result<(), TrainError> {
        let mut parts = by_chunk.into_iter();
        let (address, [_, to]) = self.crossing(direction);
        if let (Some(dealing), Direction::Backward, true) =
            (&self.batch.dealing, direction, self.batch.is_training)
            && !dealing.may_send_gradient(self.batch).await?
        {
            return Ok(());
        }
        self.partners_in(to).try_for_each(|(rank, chunks)| {
            self.batch.peers.send(rank, address, parts.by_ref().take(chunks.len()).collect())
        })?;
        match (&self.batch.dealing, direction) {
            (Some(dealing), Direction::Forward) => dealing.note_sent(self.batch, self.place()).await,
            _ => Ok(()),
        }
    }

    /// Waits for the values of each of the holder's chunks.
    pub async fn receive(&self, direction: Direction) -> Result<Vec<Bytes>, TrainError> {
        let (Batch { context, layout, peers, .. }, (address, [from, _])) =
            (self.batch, self.crossing(direction));
        let sequence_bytes = layout.seq_len * context.model().hidden * size_of::<f32>();
        let receive = async |(rank, chunks): (usize, Range<usize>)| {
            let parts = peers.receive(rank, address).await?;
            let expected = chunks.map(|index| layout.chunk(self.microbatch, index).len() * sequence_bytes);
            let fits = |(bytes, part): (usize, &Bytes)| [bytes, bytes / 2].contains(&part.len());
            if expected.len() == parts.len() && expected.zip(&parts).all(fits) {
                Ok(parts)
            } else {
                Err(garbled(rank))
            }
        };
        let by_chunk = try_join_all(self.partners_in(from).map(receive)).await?.concat();
        self.batch.dealing.iter().try_for_each(|it| it.note_received(self.batch, self.place(), direction))?;
        Ok(by_chunk)
    }

    /// Call it when the gradient from above has passed the layers below.
    pub fn note_used(&self) -> Result<(), TrainError> {
        let Some(dealing) = &self.batch.dealing else { return Ok(()) };
        dealing.note_used(self.batch)
    }

    /// In an evaluation, tells the hosts below that the head has scored the holder's chunks.
    pub async fn report_scored(&self) -> Result<(), TrainError> {
        self.send(Direction::Backward, Vec::new()).await
    }

    /// Waits for the same from the hosts above.
    pub async fn wait_until_scored(&self) -> Result<(), TrainError> {
        let (address, [from, _]) = self.crossing(Direction::Backward);
        let ranks = Vec::from_iter(self.partners_in(from).map(|(rank, _)| rank));
        try_join_all(ranks.into_iter().map(|rank| self.batch.peers.receive(rank, address))).await.map(drop)
    }

    fn place(&self) -> Place {
        Place { microbatch: self.microbatch, layer: self.layer }
    }

    /// The message's address, the layer that it leaves, and the layer that it goes to.
    fn crossing(&self, direction: Direction) -> (Address, [usize; 2]) {
        let at = self.place();
        match direction {
            Direction::Forward => (Address::Hidden(at), [self.layer - 1, self.layer]),
            Direction::Backward => (Address::HiddenGradients(at), [self.layer, self.layer - 1]),
        }
    }

    /// Each host that has some of the holder's chunks in `layer`, with those chunks.
    fn partners_in(&self, layer: usize) -> std::vec::IntoIter<(usize, Range<usize>)> {
        let mine = &self.holder.chunks;
        if let Some(dealing) = &self.batch.dealing {
            return vec![(dealing.partner(self.batch, layer < self.layer), mine.clone())].into_iter();
        }
        let shared =
            |it: &TokenHolder| (it.rank, it.chunks.start.max(mine.start)..it.chunks.end.min(mine.end));
        let holders = self.batch.token_holders.of(self.microbatch, layer);
        Vec::from_iter(holders.iter().map(shared).filter(|(_, chunks)| !chunks.is_empty())).into_iter()
    }
}

/// Leaves out the low halves of the values if all of those are zero.
pub(crate) fn pack(values: Vec<f32>) -> Bytes {
    let are_halves = |run: &[f32]| run.iter().fold(0, |bits, value| bits | value.to_bits()) as u16 == 0;
    match values.chunks(1024).all(are_halves) {
        true => {
            Bytes::from_owner(Values(values.iter().map(|value| (value.to_bits() >> 16) as u16).collect()))
        }
        false => Bytes::from_owner(Values(values)),
    }
}

/// The `count` values that [`pack`] was given.
pub(crate) fn unpack(packed: &[u8], count: usize) -> Vec<f32> {
    if packed.len() == count * size_of::<f32>() {
        return bytemuck::pod_collect_to_vec(packed);
    }
    packed
        .as_chunks()
        .0
        .iter()
        .map(|&half| f32::from_bits(u32::from(u16::from_ne_bytes(half)) << 16))
        .collect()
}

/// Lends its values to a message without a copy.
struct Values<Value>(Vec<Value>);

impl<Value: bytemuck::Pod> AsRef<[u8]> for Values<Value> {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_come_back_exactly_and_take_half_the_bytes_only_if_all_are_bfloat16() {
        for (last, bytes_each) in
            [(-0.0, 2), (f32::INFINITY, 2), (1.0 + f32::EPSILON, 4), (f32::from_bits(1 << 15), 4)]
        {
            let values = Vec::from_iter((0..3000).map(|it| (it % 200) as f32 - 99.5).chain([last]));
            let packed = pack(values.clone());
            assert_eq!(packed.len(), bytes_each * values.len());
            let bits = |values: &[f32]| Vec::from_iter(values.iter().map(|value| value.to_bits()));
            assert_eq!(bits(&unpack(&packed, values.len())), bits(&values));
        }
    }
}
