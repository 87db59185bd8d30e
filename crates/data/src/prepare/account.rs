//! What became of a source's records and of their values.
//!
//! - Each record is counted once, as read or as left out. Each value that is neither rendered nor heeded is named.
//! - An account is bounded, and does not depend on the order of its entries, and so not on the number of cores.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use serde::Serialize;

use super::splits;

const NAMES_MAX: usize = 64;

/// What was read of one source.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Account {
    /// The number of records that were stored, by the field that decided their layout.
    pub read: BTreeMap<String, u64>,
    /// The number of the others, by the reason, which completes "records that".
    pub left_out: BTreeMap<String, u64>,
    /// The number of stored records in which no token has a loss.
    pub without_a_loss: u64,
    /// What some record has, and training never sees.
    pub ignored: BTreeSet<String>,
    /// Whether more is ignored than is named.
    pub ignores_more: bool,
    /// What seems wrong with the source as a whole. Each completes "its".
    pub warnings: Vec<String>,
}

#[derive(Default)]
struct Entries {
    account: Account,
    splits: BTreeSet<&'static str>,
    /// The keys that are 0 in some record, and those that are neither 0 nor 1 in some.
    zeros: BTreeSet<String>,
    classes: BTreeSet<String>,
}

/// An account that is being kept, by any number of threads.
pub(super) struct Ledger(Option<Mutex<Entries>>);

/// For a look at records that are read again later.
pub(super) static NO_LEDGER: Ledger = Ledger(None);

impl Ledger {
    pub fn new() -> Self {
        Self(Some(Mutex::default()))
    }

    fn enter(&self, entry: impl FnOnce(&mut Entries)) {
        if let Some(Ok(mut entries)) = self.0.as_ref().map(Mutex::lock) {
            entry(&mut entries);
        }
    }

    pub fn read(&self, field: &str) {
        self.enter(|it| count(&mut it.account.read, field));
    }

    pub fn leave_out(&self, reason: &str) {
        self.enter(|it| count(&mut it.account.left_out, reason));
    }

    pub fn check_has_a_loss(&self, tokens: &[(u32, bool)]) {
        if !tokens.iter().any(|(_, has_loss)| *has_loss) {
            self.enter(|it| it.account.without_a_loss += 1);
        }
    }

    pub fn ignore_key(&self, key: &str) {
        self.ignore(quoted(key));
    }

    pub fn ignore(&self, what: String) {
        self.enter(|Entries { account, .. }| {
            if account.ignored.insert(what) && account.ignored.len() > NAMES_MAX {
                account.ignores_more = account.ignored.pop_last().is_some();
            }
        });
    }

    pub fn warn(&self, warning: String) {
        self.enter(|it| it.account.warnings.push(warning));
    }

    /// Of a record that says itself which split it belongs to.
    pub fn see_split(&self, name: &str) {
        self.enter(|it| it.splits.extend(splits::by_word(name)));
    }

    /// Only the whole source shows whether a number under `key` names a class, or says if the example is good.
    pub fn see_class_or_flag(&self, key: &str, number: f64) {
        if number != 1.0 {
            self.enter(|it| if number == 0.0 { &mut it.zeros } else { &mut it.classes }.extend([key.into()]));
        }
    }

    /// An error completes a sentence that starts with the source.
    pub fn close(self, asked_split: Option<&str>) -> Result<Account, String> {
        let Entries { account, splits, zeros, classes } =
            self.0.and_then(|it| it.into_inner().ok()).unwrap_or_default();
        if splits.len() > 1 && asked_split != Some(splits::ALL) {
            return Err(format!(
                r#"has records of the splits {splits:?}, by their "split"; write a file for each, or give --split all"#
            ));
        }
        match zeros.difference(&classes).next() {
            Some(key) => Err(format!(
                "has only 0 and 1 under {key:?}, so 0 may mark a bad example; remove such records, or that key"
            )),
            None => Ok(account),
        }
    }
}

pub(super) fn quoted(key: &str) -> String {
    format!("{:?}", format!("{key:.80}"))
}

fn count(counts: &mut BTreeMap<String, u64>, name: &str) {
    match counts.get_mut(name) {
        Some(count) => *count += 1,
        None => drop(counts.insert(name.into(), 1)),
    }
}
