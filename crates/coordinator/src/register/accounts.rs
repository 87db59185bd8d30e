//! The users of the pool and the hashes of their tokens.
//!
//! A revoked token leaves a tombstone. From time to time a *horizon* replaces all of those: a token that was issued before
//! that revision, and is not listed, has been revoked.
//!
//! Invariants:
//! - Tokens are only added and revoked, a revocation is never undone, and the horizon only rises. Two copies therefore merge
//!   in any order, and an old copy cannot bring a token back.
//! - The horizon is the number of a confirmed revision. Every later leader knows that one, so it issues no token before it.
//! - A token depends on the horizon of its time, so none can be issued again once its tombstone has gone.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::metastore::budget::TOKENS_BYTES_MAX;
use crate::record::is_zero;

/// So many tombstones take a fifth of the tokens' share.
const TOMBSTONES_MAX: usize = 1024;

/// What one token stands for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Whose it is.
    pub user: String,
    /// Whether it may do everything.
    pub is_admin: bool,
}

/// A token that is in force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Issued {
    #[serde(flatten)]
    account: Account,
    /// The newest revision when it was issued. Earlier versions did not note it.
    #[serde(default, skip_serializing_if = "is_zero")]
    after: u64,
    /// The horizon that it was made with.
    #[serde(default, skip_serializing_if = "is_zero")]
    horizon: u64,
}

impl Issued {
    /// The length of its JSON.
    fn bytes(&self) -> usize {
        let field_bytes = |name: &str, number: u64| {
            number.checked_ilog10().map_or(0, |log| r#","":"#.len() + name.len() + log as usize + 1)
        };
        r#"{"user":"","is_admin":false}"#.len()
            + self.account.user.len()
            + field_bytes("after", self.after)
            + field_bytes("horizon", self.horizon)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Accounts {
    /// By their hashes; `None` is a tombstone.
    #[serde(rename = "accounts")]
    tokens: BTreeMap<String, Option<Issued>>,
    #[serde(rename = "tokens_horizon", default, skip_serializing_if = "is_zero")]
    horizon: u64,
}

impl Accounts {
    pub fn find(&self, token_hash: blake3::Hash) -> Option<&Account> {
        Some(&self.tokens.get(token_hash.to_hex().as_str())?.as_ref()?.account)
    }

    pub fn all(&self) -> impl Iterator<Item = &Account> {
        self.tokens.values().flatten().map(|issued| &issued.account)
    }

    /// The horizon that the user's token was made with, or that a new one must be.
    pub fn horizon_for(&self, user: &str) -> u64 {
        let issued = self.tokens.values().flatten().find(|issued| issued.account.user == user);
        issued.map_or(self.horizon, |issued| issued.horizon)
    }

    /// Whether they take their whole share of the register. A revocation only makes them shorter.
    pub fn is_full(&self) -> bool {
        let entry_bytes = |(hash, issued): (&String, &Option<Issued>)| {
            hash.len() + r#""":,"#.len() + issued.as_ref().map_or("null".len(), Issued::bytes)
        };
        self.tokens.iter().map(entry_bytes).sum::<usize>() >= TOKENS_BYTES_MAX
    }

    /// Whether the tombstones should give up their room.
    pub fn needs_compaction(&self) -> bool {
        let tombstones = self.tokens.values().filter(|issued| issued.is_none()).count();
        tombstones >= TOMBSTONES_MAX || tombstones > 0 && self.is_full()
    }

    /// Issues a token that was made with `horizon`, `after` the revision with that number. Does nothing if there is no room,
    /// if the user has another token, or if this one was revoked or may have been.
    pub(super) fn add(&mut self, token_hash: blake3::Hash, account: &Account, horizon: u64, after: u64) {
        if !self.is_full() && horizon == self.horizon && self.all().all(|other| other.user != account.user) {
            let issued = Issued { account: account.clone(), after, horizon };
            self.tokens.entry(token_hash.to_string()).or_insert(Some(issued));
        }
    }

    pub(super) fn revoke(&mut self, user: &str) {
        self.tokens.values_mut().for_each(|entry| drop(entry.take_if(|issued| issued.account.user == user)));
    }

    /// Drops the tombstones that the `confirmed` revision with this `number` has. Their tokens were all issued before it.
    pub(super) fn compact(&mut self, confirmed: &Self, number: u64) {
        if number > self.horizon {
            self.tokens.retain(|hash, _| confirmed.tokens.get(hash) != Some(&None));
            self.horizon = number;
        }
    }

    /// Whether the horizon stands for this token's tombstone.
    fn has_dropped(&self, hash: &str, issued: &Issued) -> bool {
        issued.after < self.horizon && !self.tokens.contains_key(hash)
    }

    /// An old copy brings its tombstones back, until the next compaction, since they do not say when their tokens were issued.
    pub fn merge(&mut self, other: &Self) {
        for (hash, theirs) in &other.tokens {
            if theirs.as_ref().is_some_and(|theirs| self.has_dropped(hash, theirs)) {
                continue;
            }
            let ours = self.tokens.entry(hash.clone()).or_insert_with(|| theirs.clone());
            match (ours, theirs) {
                // Two leaders have each got an attempt at one request.
                (Some(ours), Some(theirs)) => ours.after = ours.after.max(theirs.after),
                (ours, _) => *ours = None,
            }
        }
        self.tokens.retain(|hash, ours| ours.as_ref().is_none_or(|ours| !other.has_dropped(hash, ours)));
        self.horizon = self.horizon.max(other.horizon);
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
        [token, token, other].into_iter().for_each(|token| old.add(token, &ada, 0, 1));
        assert_eq!((old.find(token), old.find(other)), (Some(&ada), None));
        let mut new = old.clone();
        new.revoke("ada");
        new.add(token, &ada, 0, 2);
        assert_eq!(new.find(token), None);

        new.merge(&old);
        old.merge(&new);
        assert_eq!((old.find(token), new.find(token)), (None, None));
    }

    #[test]
    fn a_pool_that_has_revoked_all_its_tokens_may_issue_another() {
        let revoked = (0..6000_u32).map(|number| (blake3::hash(&number.to_le_bytes()).to_string(), None));
        let (mut accounts, token) =
            (Accounts { tokens: revoked.collect(), horizon: 0 }, blake3::hash(b"token"));
        assert!(accounts.needs_compaction());
        accounts.compact(&accounts.clone(), 1);
        accounts.add(token, &Account { user: "ada".into(), is_admin: false }, 1, 1);
        assert!(accounts.find(token).is_some(), "revoked tokens keep their room for good");
    }

    fn add(accounts: &mut Accounts, user: &str, horizon: u64, after: u64) {
        let account = Account { user: user.into(), is_admin: false };
        accounts.add(blake3::hash(user.as_bytes()), &account, horizon, after);
    }

    fn users(accounts: &Accounts) -> Vec<&str> {
        let mut users = Vec::from_iter(accounts.all().map(|account| account.user.as_str()));
        users.sort_unstable();
        users
    }

    /// The compaction reaches too few disks, and the next leader issues and revokes tokens without having heard of it.
    #[test]
    fn a_compaction_neither_revives_nor_revokes_a_token_in_whatever_order_copies_are_found() {
        let mut old = Accounts::default();
        ["kept", "revoked"].into_iter().for_each(|user| add(&mut old, user, 0, 1));
        let mut confirmed = old.clone();
        confirmed.revoke("revoked");
        let (mut compacted, mut next) = (confirmed.clone(), confirmed.clone());
        compacted.compact(&confirmed, 3);
        assert_eq!(compacted.tokens.len(), 1);
        ["new", "brief"].into_iter().for_each(|user| add(&mut next, user, 0, 3));
        let mut last = next.clone();
        last.revoke("brief");

        let copies = [&old, &compacted, &next, &last];
        for code in 0..4_usize.pow(5) {
            let order = Vec::from_iter((0..5).map(|place| code >> (2 * place) & 3));
            let mut merged = Accounts::default();
            order.iter().for_each(|&copy| merged.merge(copies[copy]));
            let has = |copy| order.contains(&copy);
            let expected = [
                ("brief", has(2) && !has(3)),
                ("kept", true),
                ("new", has(2) || has(3)),
                ("revoked", order == [0; 5]),
            ];
            let expected = Vec::from_iter(expected.iter().filter(|it| it.1).map(|it| it.0));
            assert_eq!(users(&merged), expected, "{order:?}");
        }
    }

    #[test]
    fn a_token_from_before_the_horizon_is_not_issued_again_and_a_later_tombstone_stays() {
        let mut accounts = Accounts::default();
        add(&mut accounts, "ada", 0, 1);
        accounts.revoke("ada");
        let confirmed = accounts.clone();
        add(&mut accounts, "bo", 0, 2);
        let with_bo = accounts.clone();
        accounts.revoke("bo");
        accounts.compact(&confirmed, 2);
        add(&mut accounts, "ada", 0, 2);
        accounts.merge(&with_bo);
        assert!(users(&accounts).is_empty());
    }

    #[test]
    fn tokens_are_counted_with_the_length_that_they_have() {
        for (after, horizon) in [(0, 0), (9, 0), (1_000_000, 999)] {
            let issued = Issued { account: Account { user: "ada".into(), is_admin: false }, after, horizon };
            assert_eq!(issued.bytes(), crate::metastore::encode(&issued).len());
        }
    }
}
