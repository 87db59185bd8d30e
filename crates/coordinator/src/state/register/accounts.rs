//! The users of the pool and the hashes of their tokens.
//!
//! Invariant: tokens are only added and revoked, and a revocation is never undone. Two copies therefore merge
//! in any order, and an old copy cannot bring a token back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_metastore::budget::TOKENS_BYTES_MAX;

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

    /// Whether they take their whole share of the register. A revocation only makes them shorter.
    pub fn is_full(&self) -> bool {
        let account_bytes = |account: &Account| account.user.len() + r#"{"user":"","is_admin":false}"#.len();
        let entry_bytes = |(hash, account): (&String, &Option<Account>)| {
            hash.len() + r#""":,"#.len() + account.as_ref().map_or("null".len(), account_bytes)
        };
        self.0.iter().map(entry_bytes).sum::<usize>() >= TOKENS_BYTES_MAX
    }

    /// Does nothing if there is no room, if the user has another token, or if this one was revoked.
    pub(super) fn add(&mut self, token_hash: blake3::Hash, account: &Account) {
        if !self.is_full() && self.all().all(|other| other.user != account.user) {
            self.0.entry(token_hash.to_string()).or_insert_with(|| Some(account.clone()));
        }
    }

    pub(super) fn revoke(&mut self, user: &str) {
        self.0.values_mut().for_each(|entry| drop(entry.take_if(|account| account.user == user)));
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

    #[test]
    #[should_panic(expected = "revoked tokens keep their room for good")]
    fn a_pool_that_has_revoked_all_its_tokens_may_issue_another() {
        let revoked = (0..6000_u32).map(|number| (blake3::hash(&number.to_le_bytes()).to_string(), None));
        let (mut accounts, token) = (Accounts(revoked.collect()), blake3::hash(b"token"));
        accounts.add(token, &Account { user: "ada".into(), is_admin: false });
        assert!(accounts.find(token).is_some(), "revoked tokens keep their room for good");
    }
}
