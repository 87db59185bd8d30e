//! The order in which a user wrote the keys of the tables within `model.args`, which parsing loses.
//!
//! Invariant: tables are listed as `in_order` in `python/trimtab/torch/_arguments.py` visits them. Each comes before those
//! within it, and those follow by the sorted names of their keys.

use std::collections::BTreeMap;

use toml::de::{DeTable, DeValue};

use crate::parse::is_replaced;

/// The number of a text, and a byte in it.
type Position = (usize, usize);

/// A value, of which only the places of its keys are kept.
#[derive(Default)]
struct Written {
    keys: BTreeMap<String, (Position, Written)>,
    items: Vec<Written>,
}

impl Written {
    fn of(value: &DeValue, text: usize) -> Self {
        let mut written = Self::default();
        match value {
            DeValue::Table(table) => {
                for (key, value) in table {
                    let value = Self::of(value.get_ref(), text);
                    // A table's header may follow those of the tables within it.
                    let first = value.keys.values().map(|it| it.0).fold((text, key.span().start), Ord::min);
                    written.keys.insert(key.get_ref().to_string(), (first, value));
                }
            }
            DeValue::Array(items) => {
                written.items.extend(items.iter().map(|it| Self::of(it.get_ref(), text)))
            }
            _ => {}
        }
        written
    }

    /// As in a Python dictionary, a key that is set again keeps its place.
    fn at(&mut self, dotted_key: &str, text: usize) -> &mut Self {
        dotted_key.split('.').fold(self, |table, name| {
            &mut table.keys.entry(name.trim().into()).or_insert_with(|| ((text, 0), Self::default())).1
        })
    }

    fn set(&mut self, dotted_key: &str, value: Self, text: usize) {
        if is_replaced(dotted_key) {
            *self.at(dotted_key, text) = value;
            return;
        }
        value
            .keys
            .into_iter()
            .for_each(|(name, (_, value))| self.set(&format!("{dotted_key}.{name}"), value, text));
    }

    fn list_tables_within(&self, orders: &mut Vec<Vec<String>>) {
        for value in self.keys.values().map(|it| &it.1).chain(&self.items) {
            let mut names = Vec::from_iter(value.keys.keys().cloned());
            names.sort_by_key(|name| value.keys[name].0);
            orders.extend((names.len() > 1).then_some(names));
            value.list_tables_within(orders);
        }
    }
}

/// The keys of each table with more than one, or nothing if all are sorted. The texts must have been parsed before.
pub(crate) fn key_order(job_file: &str, overrides: &[String]) -> Vec<Vec<String>> {
    let file = DeTable::parse(job_file).map(|table| Written::of(&DeValue::Table(table.into_inner()), 0));
    let (mut job, mut orders) = (file.unwrap_or_default(), Vec::new());
    for ((key, value), text) in overrides.iter().filter_map(|it| it.split_once('=')).zip(1..) {
        // What does not parse is a bare word.
        let value = DeValue::parse(value.trim()).map(|value| Written::of(value.get_ref(), text));
        job.set(&Vec::from_iter(key.split('.').map(str::trim)).join("."), value.unwrap_or_default(), text);
    }
    job.at("model.args", 0).list_tables_within(&mut orders);
    if orders.iter().all(|names| names.is_sorted()) { Vec::new() } else { orders }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_have_the_order_of_the_file_and_then_of_the_overrides() {
        let file = "[model.args]\nz = { b = 1, a = 2 }\nlist = [{ y = 1, x = 1 }]\n[model.args.t.d]\nk = 1\n[model.args.t]\nc = 1";
        let order = |file, overrides: &[&str]| {
            let orders = key_order(file, &Vec::from_iter(overrides.iter().map(|it| it.to_string())));
            Vec::from_iter(orders.iter().map(|names| names.concat())).join(" ")
        };
        assert_eq!(order(file, &[]), "yx dc ba");
        assert_eq!(order(file, &["model={ seq_len = 32 }"]), "yx dc ba");
        assert_eq!(order(file, &["model={ args = { t = { b = 1, a = 1 } } }"]), "ba");
        assert_eq!(order(file, &["model.args.z.b=word", "model.args.z.A=1"]), "yx dc baA");
        assert_eq!(order(file, &["model.args.t={ c = 1, d = 1 }", "model.args.list=1"]), "cd ba");
        assert_eq!(order("model.args = { z = 1, table = { a = 1, b = 1 } }", &[]), "");
    }
}
