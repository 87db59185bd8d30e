//! The users of the pool and the hashes of their tokens.
//!
//! Invariants:
//! - A revocation is never undone, and counts in whichever revision it is found.
//! - Of the revisions with one origin, only the newest has the tokens in force. An earlier one may have a token that was never confirmed, and that no
//!   later revocation of its user could name.
//! - A revision leaves out the revocations that its checkpoint has. In case that file is lost, no earlier revision then adds a token.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trimtab_metastore::budget::TOKENS_BYTES_MAX;

/// A new checkpoint is written once a revision lists more.
pub(super) const REVOCATIONS_PER_CHECKPOINT: usize = 2048;

/// The hashes of revoked tokens.
pub(crate) type Revocations = BTreeSet<String>;

/// What one token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Whose it is.
    pub user: String,
    /// Whether it may do everything.
    pub is_admin: bool,
}

/// Every token that was ever issued, by its hash; `None` once it is revoked.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Accounts(BTreeMap<String, Option<Account>>);

impl Accounts {
    pub fn find(&self, token_hash: blake3::Hash) -> Option<&Account> {
        self.0.get(token_hash.to_hex().as_str())?.as_ref()
    }

    /// Whether it is in force or revoked.
    pub fn has(&self, token_hash: blake3::Hash) -> bool {
        self.0.contains_key(token_hash.to_hex().as_str())
    }

    /// Of the tokens that are in force.
    pub fn token_hashes(&self) -> Vec<blake3::Hash> {
        self.0
            .iter()
            .filter(|(_, account)| account.is_some())
            .filter_map(|(hash, _)| hash.parse().ok())
            .collect()
    }

    pub fn all(&self) -> impl Iterator<Item = &Account> {
        self.0.values().flatten()
    }

    pub fn revocations(&self) -> impl Iterator<Item = &String> {
        self.0.iter().filter(|(_, account)| account.is_none()).map(|(hash, _)| hash)
    }

    pub fn without(&self, revocations: &Revocations) -> Self {
        let others = self.0.iter().filter(|(hash, _)| !revocations.contains(*hash));
        Self(others.map(|(hash, account)| (hash.clone(), account.clone())).collect())
    }

    /// Whether they take their whole share of the register. A revocation only makes them shorter.
    pub fn is_full(&self) -> bool {
        let account_bytes = |account: &Account| account.user.len() + r#"{"user":"","is_admin":false}"#.len();
        let entry_bytes = |(hash, account): (&String, &Option<Account>)| {
            hash.len() + r#""":,"#.len() + account.as_ref().map_or("null".len(), account_bytes)
        };
        self.0.iter().map(entry_bytes).sum::<usize>() >= TOKENS_BYTES_MAX
    }

    /// Does nothing if the user has another token, or if this one was revoked.
    pub(super) fn add(&mut self, token_hash: blake3::Hash, account: &Account) {
        if self.all().all(|other| other.user != account.user) {
            self.0.entry(token_hash.to_string()).or_insert_with(|| Some(account.clone()));
        }
    }

    pub(super) fn revoke(&mut self, user: &str) {
        self.0.values_mut().for_each(|entry| drop(entry.take_if(|account| account.user == user)));
    }

    pub(super) fn add_revocations<'a>(&mut self, hashes: impl IntoIterator<Item = &'a String>) {
        self.0.extend(hashes.into_iter().map(|hash| (hash.clone(), None)));
    }

    /// Drops the tokens in force that a `later` list lacks, which were either revoked or never confirmed.
    pub(super) fn limit_to(&mut self, later: &Self) {
        self.0.retain(|hash, account| account.is_none() || later.0.contains_key(hash));
    }

    pub fn merge(&mut self, other: &Self) {
        for (hash, theirs) in &other.0 {
            let ours = self.0.entry(hash.clone()).or_insert_with(|| theirs.clone());
            ours.take_if(|_| theirs.is_none());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revocation_wins_whichever_copy_has_it() {
        let (token, ada) = (blake3::hash(b"token"), Account { user: "ada".into(), is_admin: false });
        let mut old = Accounts::default();
        let other = blake3::hash(b"other");
        [token, token, other].into_iter().for_each(|token| old.add(token, &ada));
        assert_eq!((old.find(token), old.find(other)), (Some(&ada), None));
        let mut new = old.clone();
        new.revoke("ada");
        new.add(token, &ada);
        assert_eq!(new.find(token), None);

        new.merge(&old);
        old.merge(&new);
        assert_eq!((old.find(token), new.find(token)), (None, None));
    }
}
