//! One host's part of a lot. It is plain bytes, so any host can keep it and bring it into a later generation.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::PassKey;
use crate::TrainError;
use crate::accounting::Accounts;
use crate::error::garbled;
use crate::exec::{Place, decode, encode};
use crate::replicas::PackedSum;
use crate::routing::{Speculation, Told};

/// Names a job's process on one host: its first generation, and its rank there.
pub(super) type Author = (u128, usize);

/// The rows that each has put through experts, by layer.
pub(super) type Loads = BTreeMap<Author, Vec<u64>>;

/// The token accounts of a part's microbatches, and what their routing leaders have told other groups.
pub(super) type Ledger = (Accounts, Vec<(Place, Told)>);

/// It is the same in all parts of a lot, and differs from every other lot's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct LotId {
    pub generation: u128,
    pub pass: u64,
    pub group: usize,
    /// How many of the group's it includes, unless it was closed at the end of the pass.
    pub turns: Option<usize>,
}

/// What a host tells the others about a part.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Label {
    pub lot: LotId,
    pub key: PassKey,
    /// The hosts of that group, and the place among them of the one that made this part.
    pub parts: usize,
    pub position: usize,
    /// The microbatches whose work on that host is in the part.
    pub finished: Vec<usize>,
    /// Those of the group's that it gave up or never began.
    pub unfinished: Vec<usize>,
    /// Where the ledger's routing messages belong.
    pub led: Vec<Place>,
    /// The buckets in which it has sums, ascending.
    pub buckets: Vec<usize>,
    pub loads: Loads,
    pub speculation: Speculation,
}

pub(super) struct Part {
    pub label: Label,
    /// An encoded [`Ledger`].
    pub ledger: Bytes,
    /// By bucket.
    pub sums: Vec<Vec<PackedSum>>,
}

impl Part {
    pub fn with_sums(mut self, sums: Vec<Vec<PackedSum>>) -> Self {
        self.label.buckets = (0..sums.len()).filter(|&bucket| !sums[bucket].is_empty()).collect();
        Self { sums, ..self }
    }

    pub fn bytes(&self) -> usize {
        self.ledger.len() + self.sums.iter().flatten().map(|sum| sum.bytes.len()).sum::<usize>()
    }

    pub fn to_message(&self) -> Vec<Bytes> {
        let header = encode(&(&self.label, Vec::from_iter(self.sums.iter().map(Vec::len))));
        [vec![header, self.ledger.clone()], PackedSum::to_message(self.sums.iter().flatten())].concat()
    }

    pub fn from_message(from: usize, message: Vec<Bytes>) -> Result<Self, TrainError> {
        let [header, ledger, sums @ ..] = &message[..] else { return Err(garbled(from)) };
        let (label, counts): (Label, Vec<usize>) = decode(from, header)?;
        let mut all = PackedSum::from_message(from, sums)?.into_iter();
        if counts.iter().sum::<usize>() != all.len() {
            return Err(garbled(from));
        }
        let sums = counts.into_iter().map(|count| all.by_ref().take(count).collect()).collect();
        Ok(Self { label, ledger: ledger.clone(), sums })
    }
}

pub(super) fn add_loads(sums: &mut Loads, loads: &Loads) {
    for (author, rows_l) in loads {
        let sums_l = sums.entry(*author).or_insert_with(|| vec![0; rows_l.len()]);
        sums_l.iter_mut().zip(rows_l).for_each(|(sum, rows)| *sum += rows);
    }
}
